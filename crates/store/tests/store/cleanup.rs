//! Cleanup frees disk, and nobody can tell from an answer how far it has got.

use std::time::Duration;

use daybook_format::{KeyRange, Op, Position};
use daybook_store::{Options, Progress, Reader};
use rand::{Rng, RngCore};

use crate::harness::{Node, check_all, check_some, drain};
use crate::model::{Model, key_of};

fn filled(options: Options, keys: u32) -> (Node, Model) {
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    (model.horizon_moves, model.keys) = (0.0, keys);
    model.append_random(2000);
    node.settle(&mut model);
    (node, model)
}

#[test]
fn moving_only_the_horizon_frees_the_disk_once_readers_let_go() {
    let (mut node, mut model) = filled(Options::tiny(), 20);
    let (before, reader) = (node.disk.used_bytes(), node.store.view());
    let horizon = model.last().tip.position;
    model.move_horizon(horizon);
    node.settle(&mut model);
    assert_eq!(node.store.stats().cleaned, horizon);
    assert_eq!(reader.horizon(), Position::ORIGIN);
    check_all(&reader, &model).unwrap();

    drop(reader);
    node.settle(&mut model);
    assert!(node.disk.used_bytes() < before / 5, "{} of {before} bytes", node.disk.used_bytes());
    check_all(&node.store.view(), &model).unwrap();
    node.assert_tidy();
}

#[test]
fn a_renewed_snapshot_holds_no_old_file_and_answers_as_before() {
    let (mut node, mut model) = filled(Options::tiny(), 20);
    model.append_random(10);
    node.apply(&model, 10);
    let old = node.store.view().latest();
    model.append_random(2000);
    node.settle(&mut model);
    let newest = node.store.view();
    let held = newest.outdated_in([old.view(), old.view()]);
    assert!(held.memory_bytes > 0 && held.disk_bytes > 0, "{held:?}");
    assert_eq!(held, newest.outdated_in([old.view()]));
    let renewed = old.renewed(&newest).unwrap();
    assert_eq!(newest.outdated_in([renewed.view()]), Default::default());
    assert_eq!(renewed.view().tip(), old.view().tip());
    check_all(renewed.view(), &model).unwrap();
    (0..200).for_each(|_| check_some(renewed.view(), &mut model).unwrap());
    assert!(newest.latest().renewed(old.view()).is_none());
}

#[test]
fn a_cursor_outlives_its_snapshot_and_a_cleanup() {
    let (mut node, mut model) = filled(Options::tiny(), 20);
    let (all, tip) = (KeyRange::all(), node.applied());
    let cursor = node.store.view().latest().history(&all);
    model.move_horizon(tip);
    node.settle(&mut model);
    assert_eq!(drain(cursor).unwrap(), model.history(&all, Position::ORIGIN, tip));
}

#[test]
fn rewriting_everything_needs_little_spare_disk() {
    let (mut node, mut model) = filled(Options { file_bytes: 4 << 10, ..Options::tiny() }, 5000);
    model.move_horizon(model.last().tip.position);
    node.apply(&model, 1);
    node.store.flush().unwrap();
    let (before, versions) = (node.disk.used_bytes(), node.store.stats().disk_versions);
    node.disk.set_capacity(Some(before + before / 4));
    node.store.merge_step(node.now).unwrap();
    node.now = node.now + Duration::from_secs(3600);
    while node.store.merge_step(node.now).unwrap() == Progress::Worked {
        check_some(&node.store.view(), &mut model).unwrap();
    }
    assert_eq!(node.store.stats().cleaned, model.last().horizon);
    assert!(node.store.stats().disk_versions > versions / 2, "most versions should still be live");
    assert!(node.disk.used_bytes() > before / 4, "the output alone should overfill the spare room");
}

#[test]
fn the_cache_does_not_grow_while_the_same_rows_are_rewritten() {
    let (mut node, mut model) = (Node::with(1, Options::default()), Model::new(1));
    let cached = Vec::from_iter((0..10).map(|round| {
        write(&mut model, if round == 0 { Op::Insert } else { Op::Update }, 0..2000, |_| 100);
        model.move_horizon(model.last().tip.position);
        settle_at_once(&mut node, &mut model);
        assert_eq!(node.store.stats().cleaned, model.last().horizon);
        let rows = node.store.view().latest();
        (0..2000).for_each(|number| assert!(rows.get(&key_of(1, number)).unwrap().is_some()));
        node.store.stats().cached_bytes
    }));
    assert!(cached.iter().all(|bytes| (200_000..cached[0] * 3 / 2).contains(bytes)), "{cached:?}");
}

/// 20,000 rows in one run, in a store that cleans up only when that pays. Row `n` has `size(n)` bytes.
fn old_store(seed: u64, size: impl Fn(u32) -> usize) -> (Node, Model) {
    let options = Options { free_cleanup_bytes: 0, ..Options::default() };
    let (mut node, mut model) = (Node::with(seed, options), Model::new(seed));
    (0..200).for_each(|it| write(&mut model, Op::Insert, it * 100..it * 100 + 100, &size));
    settle_at_once(&mut node, &mut model);
    (node, model)
}

fn write(model: &mut Model, op: Op, rows: impl Iterator<Item = u32>, size: impl Fn(u32) -> usize) {
    let mut row = |number| {
        let mut value = vec![0; size(number)];
        model.random.fill_bytes(&mut value);
        (key_of(1, number), (op, value))
    };
    let writes = rows.map(&mut row).collect();
    model.append(writes);
}

fn settle_at_once(node: &mut Node, model: &mut Model) {
    node.apply(model, usize::MAX / 2);
    node.store.flush().unwrap();
    node.settle(model);
}

#[test]
fn a_creeping_horizon_rewrites_about_nine_versions_for_each_that_it_drops() {
    for seed in 0..3 {
        let (mut node, mut model) = old_store(seed, |_| 40);
        // Most of the updates fall at one end of their run, or at the other.
        for round in 0..200 {
            let count = if (round < 40) == (seed == 0) { 50 } else { 15 };
            let rows = Vec::from_iter((0..count).map(|_| model.random.random_range(0..20_000)));
            write(&mut model, Op::Update, rows.into_iter(), |_| 40);
        }
        settle_at_once(&mut node, &mut model);
        let (end, mut cleanups) = (node.applied().get(), 0);
        for horizon in (205..=end).step_by(5) {
            let (before, horizon) = (node.store.stats(), Position::new(horizon));
            model.move_horizon(horizon);
            settle_at_once(&mut node, &mut model);
            let after = node.store.stats();
            if after.cleaned > before.cleaned {
                cleanups += 1;
                let dropped = after.dropped_versions - before.dropped_versions;
                let ratio = after.disk_versions as f64 / dropped as f64;
                assert!((6.0..12.0).contains(&ratio), "{ratio} rewritten for each one dropped");
            }
        }
        assert!(cleanups > 0);
        check_all(&node.store.view(), &model).unwrap();
    }
}

#[test]
fn a_few_large_rows_are_worth_a_cleanup_and_a_few_small_ones_are_not() {
    let is_scan = |number: u32| number.is_multiple_of(1000);
    let (mut node, mut model) = old_store(1, |it| if is_scan(it) { 100_000 } else { 40 });
    let mut delete = |first: u32| {
        write(&mut model, Op::Delete, (first..20_000).step_by(1000), |_| 0);
        model.move_horizon(model.last().tip.position);
        settle_at_once(&mut node, &mut model);
        node.store.stats()
    };
    let (small, large) = (delete(1), delete(0));
    assert_eq!((small.cleaned, small.dropped_versions), (Position::ORIGIN, 0));
    assert!(large.disk_bytes < small.disk_bytes / 2, "{small:?} {large:?}");
}
