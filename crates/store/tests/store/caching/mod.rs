//! Stores that take their older runs from another.

#[cfg(feature = "planted-bugs")]
mod planted;
mod site;

use std::sync::Arc;

use daybook_format::{KeyRange, Position};
use daybook_store::{Chunk, Options, Progress, Reader, Result, Store, StoreError, View};
use rand::Rng;

use crate::harness::{check_all, check_some, drain};
use site::Site;

#[derive(Debug, Default)]
struct Seen {
    answers: u32,
    refusals: u32,
    adoptions: u32,
    /// Reads while a reader still rested on an earlier snapshot.
    late_reads: u32,
    crashes: u32,
}

/// One random action.
fn stir(site: &mut Site, seen: &mut Seen) -> Result<()> {
    match site.model.random.random_range(0..1000) {
        0..6 => {
            let publisher = site.chance(0.2).into();
            site.publish(publisher);
        }
        6..18 => {
            let is_newest = site.chance(0.7);
            site.offer(is_newest)?;
        }
        18..24 => site.views.push(site.cache.store.view()),
        24..26 => site.views.clear(),
        26 => site.cache.disk.crash_after(site.model.random.random_range(0..30)),
        27 => site.cache.disk.set_capacity(Some(site.cache.disk.used_bytes() + 300)),
        28..40 => site.cache.disk.set_capacity(None),
        40..42 => site.cache.store.evict_all(),
        42..50 => _ = site.cache.disk.flip_bit("cache", site.model.random.random_range(0..2048), 0),
        50..60 => _ = site.cache.store.scrub_step()?,
        60..90 => {
            seen.late_reads += u32::from(site.cache.store.labels_in_use().len() > 2);
            *if site.read() { &mut seen.answers } else { &mut seen.refusals } += 1;
        }
        90..500 => site.full.iter_mut().for_each(|it| it.step(&mut site.model).unwrap()),
        _ => {
            let before = site.cache.store.label();
            site.cache.step(&mut site.model).inspect_err(|error| {
                assert!(
                    !matches!(error, StoreError::Unfetched { .. }),
                    "its own runs need a fetch"
                );
            })?;
            seen.adoptions += u32::from(site.cache.store.label() != before);
        }
    }
    Ok(())
}

fn faults(seed: u64, seen: &mut Seen) {
    let site = &mut Site::new(seed, 700);
    let mut archive = site.shelf.0.lock();
    let mut share = || [0.0, 0.003, 0.05][site.model.random.random_range(0..3)];
    (archive.failures, archive.lies, archive.is_never_sure) = (share(), share(), true);
    drop(archive);
    for _ in 0..3000 {
        let outcome = stir(site, seen);
        if site.cache.disk.has_crashed() {
            let durable = site.cache.store.durable().position;
            site.cache.disk.lose_power();
            site.cache.disk.set_capacity(None);
            site.reopen();
            site.check_disk();
            assert!(site.cache.applied() >= durable, "it lost what was durable");
            seen.crashes += 1;
        } else if let Err(error) = outcome {
            let passes =
                matches!(error, StoreError::DiskFull { .. } | StoreError::Unfetched { .. });
            assert!(passes, "a step failed: {error}");
        }
        site.delete_snapshots();
    }
    site.cache.disk.disarm();
    site.cache.disk.set_capacity(None);
    site.finish();
}

#[test]
fn under_faults_every_answer_is_the_models_or_is_refused_as_unfetched() {
    let mut seen = Seen::default();
    (0..150).for_each(|seed| faults(seed, &mut seen));
    let Seen { answers, refusals, adoptions, late_reads, crashes } = seen;
    assert!(
        [answers, refusals, adoptions, late_reads, crashes].iter().all(|&it| it > 100),
        "{seen:?}"
    );
}

/// It rests on a snapshot of the first 600 entries, and has applied 100 more.
fn resting(cache_bytes: u64) -> Site {
    let mut site = Site::new(2, 0);
    (site.cache_bytes, site.model.horizon_moves) = (cache_bytes, 0.0);
    site.reopen();
    assert!(site.cache.store.is_full(), "it would replay the whole log");
    site.model.append_random(600);
    site.full[0].settle(&mut site.model);
    site.publish(0);
    site.offer(true).unwrap();
    site.model.append_random(100);
    site.cache.settle(&mut site.model);
    assert_eq!(site.cache.store.cache_stats().unwrap().fetches, 0);
    site
}

#[test]
fn eviction_and_a_source_that_always_lies_change_no_answer() {
    for lies in [0.0, 1.0] {
        let mut site = resting(1024);
        site.shelf.0.lock().lies = lies;
        assert!((0..100).all(|_| site.read()));
        let stats = site.cache.store.cache_stats().unwrap();
        assert_eq!((stats.kept_bytes, stats.wrong_reads > 0), (1024, lies > 0.0));
        assert!(site.cache.disk.used_bytes() * 2 < site.full[0].disk.used_bytes());
    }
}

fn wrong_bytes_are_replaced() {
    let site = resting(1 << 22);
    site.shelf.0.lock().lies = 0.5;
    check_all(&site.cache.store.view(), &site.model).unwrap();
    site.shelf.0.lock().lies = 0.0;
    check_all(&site.cache.store.view(), &site.model).unwrap();
    site.shelf.0.lock().failures = 1.0;
    check_all(&site.cache.store.view(), &site.model).expect("it fetches again what it has kept");
}

#[test]
fn what_it_has_kept_is_right_and_answers_through_an_outage() {
    wrong_bytes_are_replaced();
}

#[test]
fn an_outage_stops_no_flush_merge_scrub_or_adoption() {
    let mut site = resting(1024);
    site.shelf.0.lock().failures = 1.0;
    site.full[1].settle(&mut site.model);
    site.publish(1);
    site.model.append_random(300);
    site.cache.settle(&mut site.model);
    site.offer(true).unwrap();
    site.cache.settle(&mut site.model);
    while site.cache.store.scrub_step().unwrap() == Progress::Worked {}
    assert_eq!(site.cache.store.cache_stats().unwrap().base.get(), 700);
    assert!(!site.read());
    site.finish();
}

/// Returns a view from before it moved to another store's files, and that view's label.
fn change_lender(site: &mut Site) -> (View, Vec<u8>) {
    let (view, label) = (site.cache.store.view(), site.cache.store.label().unwrap());
    site.model.append_random(100);
    site.full[1].settle(&mut site.model);
    site.publish(1);
    site.cache.settle(&mut site.model);
    site.offer(true).unwrap();
    site.cache.settle(&mut site.model);
    (view, label)
}

#[test]
fn a_read_whose_base_is_lost_at_any_fetch_goes_on_from_the_next() {
    let mut site = resting(512);
    let (view, label) = change_lender(&mut site);
    let mut cut_short = 0;
    for fetches in (0..1200).map(|round| round % 400) {
        for is_whole in [false, true].into_iter().filter(|it| !it || fetches % 10 == 0) {
            site.shelf.0.lock().dying = Some((label.clone(), fetches));
            match is_whole {
                true => check_all(&view, &site.model).unwrap(),
                false => check_some(&view, &mut site.model).unwrap(),
            }
            cut_short += u32::from(matches!(site.shelf.0.lock().dying, Some((_, 0))));
        }
    }
    assert!(cut_short > 200, "{cut_short}");
}

#[test]
fn a_read_whose_base_is_lost_is_refused_if_the_next_may_lack_its_versions() {
    let mut site = resting(512);
    site.model.horizon_moves = 0.2;
    let (view, label) = change_lender(&mut site);
    assert!(site.cache.store.view().horizon() > view.horizon());
    site.shelf.0.lock().dying = Some((label, 0));
    assert!(matches!(check_all(&view, &site.model), Err(StoreError::Unfetched { .. })));
}

#[test]
fn a_read_at_or_after_the_next_base_s_horizon_goes_on() {
    let mut site = resting(512);
    site.model.horizon_moves = 0.0;
    let (view, label) = (site.cache.store.view(), site.cache.store.label().unwrap());
    let (tip, all) = (view.tip().position, KeyRange::all());
    let horizon = Position::new(view.horizon().get().midpoint(tip.get()));
    site.model.move_horizon(horizon);
    change_lender(&mut site);
    assert!(horizon > view.horizon() && site.cache.store.view().horizon() == horizon);
    let mut cut_short = 0;
    for fetches in 0..300 {
        let (model, lose_base) =
            (&mut site.model, || site.shelf.0.lock().dying = Some((label.clone(), fetches % 30)));
        let (at, key) = (model.any_position(horizon, tip), model.any_key());
        let (from, snapshot) = (model.any_position(horizon, at), view.at(at).unwrap());
        lose_base();
        assert_eq!(drain(snapshot.scan(&all)).unwrap(), model.scan(&all, at));
        cut_short += u32::from(matches!(site.shelf.0.lock().dying, Some((_, 0))));
        let wanted = model.scan(&KeyRange::single(&key), at).pop();
        assert_eq!(snapshot.get(&key).unwrap().map(|it| it.position), wanted.map(|it| it.1));
        assert_eq!(snapshot.stamp(Position::new(1)).unwrap(), model.entry(Position::new(1)).stamp);
        lose_base();
        assert_eq!(drain(snapshot.diff(&all, from, at)).unwrap(), model.diff(&all, from, at));
    }
    assert!(cut_short > 100, "{cut_short}");

    site.shelf.0.lock().dying = Some((label, 0));
    let (below, latest) = (horizon.previous(), view.latest());
    for read in [view.at(below).unwrap().scan(&all), latest.diff(&all, below, tip)] {
        assert!(matches!(drain(read), Err(StoreError::Unfetched { .. })));
    }
}

#[test]
fn it_lends_only_sound_pages_that_it_has_kept() {
    let site = resting(1 << 22);
    let (export, cache) = (site.full[0].store.export(), &site.cache.store);
    let whole = |(file, bytes)| Chunk { file, offset: 3, length: bytes as u32 - 3 };
    let lent = |store: &Store| {
        let found = export.files().map(whole).filter_map(|it| Some((it, store.lend(it)?)));
        found.map(|(chunk, bytes)| assert_eq!(bytes, export.read(chunk).unwrap())).count()
    };
    assert_eq!(
        [&site.full[0].store, &site.full[1].store, cache].map(lent),
        [export.files().count(), 0, 0]
    );
    check_all(&cache.view(), &site.model).unwrap();
    assert!(lent(cache) > 0);
    (0..1 << 22).step_by(64).for_each(|at| _ = site.cache.disk.flip_bit("cache", at + 5, 0));
    assert_eq!(lent(cache), 0);
}

#[test]
fn it_cannot_pass_for_a_full_store() {
    let site = resting(1024);
    let manifest = site.cache.store.export().manifest();
    assert!(matches!(site.full[1].store.import(&manifest), Err(StoreError::Caching)));
    assert!(matches!(site.cache.store.published(&manifest, vec![]), Err(StoreError::Caching)));
    let opened = Store::open(Arc::new(site.cache.disk.copy(0)), Options::tiny());
    assert!(matches!(opened, Err(StoreError::Caching)));
}
