//! Backups that have been cut: hollow parts, and the base that stands for their entries.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use daybook_archive::bucket::Bucket;
use daybook_archive::{
    Archive, ArchiveError, Copies, Damage, End, Extent, Keyring, Objects, Place, Scrub, StoredBase,
    Writer, blocking, claim,
};
use daybook_backup::{Added, BackupError, Saved, add_archives, back_up};
use daybook_disk::{RealDisk, SimDisk};
use daybook_evidence::verify::{Against, StoredRows, check_log};
use daybook_evidence::{LogCopy, LogFolder, Replay, ReplayError};
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{Hash, Position};
use daybook_proof::{Entries, Kept, Tree, Walk};
use daybook_store::View;
use rand::Rng;

use crate::cut_log::{Base, CutLog};
use crate::made::{CLUSTER, Site, TODAY, part};

const PART_BYTES: usize = 2000;

fn keys(site: &Site) -> Keyring {
    Keyring::of_backups(site.seed)
}

fn with_writer<T>(
    site: &Site,
    log: &CutLog,
    work: impl FnOnce(&Writer<'_, Place, CutLog>) -> T,
) -> T {
    work(&Writer { objects: &site.place(), log, keys: &keys(site), part_bytes: PART_BYTES })
}

fn save(site: &Site, log: &CutLog) -> Result<Added, BackupError> {
    with_writer(site, log, |writer| back_up(writer, TODAY, Extent::All, |_| {}))
}

fn open(site: &Site) -> Saved {
    site.opened(keys(site)).unwrap()
}

fn store_base(writer: &Writer<'_, impl Objects, CutLog>, base: &Base) -> Result<(), ArchiveError> {
    let stored = blocking(StoredBase::create(writer, base.index.clone()))?;
    (1..).zip(&base.pieces).try_for_each(|(number, piece)| blocking(stored.put(number, piece)))
}

/// Calls `between` after each part.
fn hollow(site: &Site, log: &CutLog, mut between: impl FnMut()) {
    let mut after = Position::ORIGIN;
    while after < LoggedCut::reach(log.cut) {
        after = with_writer(site, log, |writer| blocking(writer.hollow(after))).unwrap();
        between();
    }
}

/// A backup of 200 entries and their cut at 100, with nothing hollowed yet.
fn before_hollowing() -> (Site, CutLog) {
    let site = Site::new();
    let mut log = CutLog::new(site.seed, 1);
    log.append_random(200);
    save(&site, &log).unwrap();
    log.commit_cut(Base::of(&log, Position::new(100)));
    save(&site, &log).unwrap();
    (site, log)
}

fn hollowed() -> (Site, CutLog) {
    let (site, log) = before_hollowing();
    hollow(&site, &log, || {});
    (site, log)
}

fn files(site: &Site, folder: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(site.file(folder)).unwrap().map(|file| file.unwrap().path());
    let mut files = Vec::from_iter(files.filter(|it| it.is_file() && !it.ends_with("sampled")));
    files.sort();
    files
}

fn contents(site: &Site) -> Vec<Vec<u8>> {
    let names = [files(site, ""), files(site, "base")].concat();
    names.iter().map(|path| fs::read(path).unwrap()).collect()
}

/// The positions of the entries that it still has.
fn kept_entries(log: &dyn LogCopy) -> Vec<u64> {
    let (mut walk, mut kept) = (Walk::new(log, Default::default()), Vec::new());
    while let Some(found) = walk.next_kept(log.last()).unwrap() {
        if let Kept::Entries(it) = found {
            kept.extend(it.before.position.next().get()..=it.after.position.get());
        }
    }
    kept
}

fn assert_is_cut(saved: &Saved, log: &CutLog) {
    let cut = LoggedCut::reach(log.cut).get();
    assert_eq!(kept_entries(saved), Vec::from_iter((1..=1).chain(cut + 1..=log.last().get())));
    let against = Against { checkpoints: &log.checkpoints, other: Some(log) };
    let found = check_log(saved, against).unwrap();
    assert_eq!((found.cut, found.checkpointed, found.compared), (log.cut, log.last(), log.last()));
}

fn replay(log: &dyn LogCopy, position: Position) -> Result<Replay, ReplayError> {
    Replay::run(log, position, Arc::new(SimDisk::new(0)))
}

/// Of every retained version, and of every stamp as far as both have it.
fn digests(views: [&View; 2], cut: Position) -> [Hash; 2] {
    [0, 1].map(|own| {
        let view = views[own].comparable_with(views[1 - own].cut()).unwrap();
        let mut digest = view.digest(view.tip().position, view.horizon().max(cut)).unwrap();
        std::iter::repeat_with(|| digest.step().unwrap()).flatten().next().unwrap()
    })
}

fn tree_of(log: &dyn LogCopy) -> Tree {
    let mut tree = Tree::open(Arc::new(SimDisk::new(0)));
    while tree.size() < log.last() {
        tree.grow(log, log.last()).unwrap();
    }
    tree
}

fn assert_same_proofs(saved: &Saved, log: &CutLog) {
    let (mut ours, mut whole, last) = (tree_of(saved), tree_of(log), log.last());
    for checkpoint in &log.checkpoints {
        let size = checkpoint.size;
        assert_eq!(ours.root(saved, size).unwrap(), checkpoint.root);
        let proofs = |tree: &mut Tree, log: &dyn Entries| {
            let consistency = tree.consistency_proof(log, size, last).unwrap();
            (
                consistency,
                tree.inclusion_proof(log, size, last).unwrap(),
                tree.leaf(log, size).unwrap(),
            )
        };
        assert_eq!(proofs(&mut ours, saved), proofs(&mut whole, log), "size {size}");
    }
}

/// Checks the new store against the whole log, and against the new log and the backup that it rests on.
fn assert_restores(site: &Site, log: &CutLog, name: &str, position: Position) {
    let restored = site.restore(name, Some(position.get())).unwrap();
    let cut = log.cut.unwrap().cut;
    assert_eq!((restored.tip, restored.floor), (log.tip_at(position), cut.position()));
    let folder = |node: &str| {
        Arc::new(RealDisk::read_only(site.new_home(name).folder().join(node)).unwrap())
    };
    let rows = StoredRows::open(folder("proj1")).unwrap();
    assert_eq!((rows.findings.tip, rows.findings.cut), (restored.tip, cut.position()));
    rows.compare(log, Arc::new(SimDisk::new(0))).unwrap();

    let mut heir = LogFolder::open(folder("log1")).unwrap().unwrap();
    add_archives(&mut heir, &*folder("log1"), keys(site), None).unwrap();
    let checkpoints = &log.checkpoints[..position.get() as usize];
    let repeated = LoggedCut { cluster: restored.config.cluster, cut, entry: position.next() };
    assert_eq!(check_log(&heir, Against { checkpoints, other: None }).unwrap().cut, Some(repeated));
    rows.compare(&heir, Arc::new(SimDisk::new(0))).unwrap();
    let horizon = replay(&heir, heir.last()).unwrap().later.latest();
    let stored = daybook_store::Reader::get(&horizon, daybook_format::key::HORIZON).unwrap();
    assert_eq!(stored.unwrap().value, cut.position().get().to_be_bytes()[..]);
}

/// Cuts a random history twice, where `choose` says. Every retained answer and every proof must be
/// unchanged after each.
fn cut_twice(seed: u64, choose: impl Fn(&mut CutLog) -> Position) {
    let site = Site::new();
    let mut log = CutLog::new(site.seed, seed);
    for round in 0..2 {
        for _ in 0..2 {
            let count = log.random.random_range(2..130);
            log.append_random(count);
            save(&site, &log).unwrap();
        }
        let cut = choose(&mut log);
        let base = Base::of(&open(&site), cut);
        assert!(base == Base::of(&log, cut), "an earlier cut changed the base, with seed {seed}");
        with_writer(&site, &log, |writer| store_base(writer, &base)).unwrap();
        let logged = log.commit_cut(base);
        log.append_random(10);
        save(&site, &log).unwrap();
        log.base = None;
        hollow(&site, &log, || open(&site).check().unwrap());
        log.is_hollow = true;

        let saved = open(&site);
        assert_is_cut(&saved, &log);
        assert_same_proofs(&saved, &log);
        for position in (cut.get()..=log.last().get()).map(Position::new) {
            let [ours, whole] =
                [&saved as &dyn LogCopy, &log].map(|it| replay(it, position).unwrap());
            let [ours_digest, whole_digest] = digests([&ours.view, &whole.view], cut);
            assert_eq!((ours.root, ours_digest), (whole.root, whole_digest), "at {position}");
        }
        assert!(matches!(replay(&saved, cut.previous()), Err(ReplayError::Destroyed { .. })));
        let refusal = site.restore("none", Some(cut.previous().get())).unwrap_err();
        assert!(matches!(refusal, BackupError::Archive(ArchiveError::BelowCut { .. })));
        let between = log.any_position(cut, logged.entry);
        for (number, position) in [cut, between, log.last()].into_iter().enumerate() {
            assert_restores(&site, &log, &format!("new-{round}-{number}"), position);
        }
    }
}

fn any_later_position(log: &mut CutLog) -> Position {
    log.any_position(LoggedCut::reach(log.cut).plus(2), log.last())
}

#[test]
fn cuts_at_random_positions_change_no_retained_answer_and_no_proof() {
    (2..4).for_each(|seed| cut_twice(seed, any_later_position));
}

#[test]
fn a_cut_of_one_entry_changes_no_retained_answer_and_no_proof() {
    cut_twice(0, |log| if log.cut.is_none() { Position::new(2) } else { any_later_position(log) });
}

#[test]
fn cuts_at_the_last_entry_change_no_retained_answer_and_no_proof() {
    cut_twice(1, |log| log.last());
}

#[test]
fn nothing_is_hollowed_without_a_cut_its_whole_base_and_the_logs_own_history() {
    let (site, mut log) = before_hollowing();
    let before = site.contents();
    let try_first =
        |log: &CutLog| with_writer(&site, log, |it| blocking(it.hollow(Position::ORIGIN)));
    let cut = log.cut.take();
    assert!(matches!(try_first(&log), Err(ArchiveError::NoCut)));

    let mut other = CutLog::new(site.seed, 2);
    other.append_random(200);
    other.commit_cut(Base::of(&other, Position::new(100)));
    assert!(matches!(try_first(&other), Err(ArchiveError::OtherHistory(_))));

    let mut base = log.base.take().unwrap();
    log.cut = cut;
    assert!(matches!(try_first(&log), Err(ArchiveError::Unmended { .. })));
    base.pieces[2][7] ^= 1;
    log.base = Some(base);
    assert!(matches!(try_first(&log), Err(ArchiveError::OtherBase(_))));
    assert!(before.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));
    assert_eq!(open(&site).cut().unwrap(), None);
}

#[test]
fn a_backup_that_has_not_been_cut_restores_everything_and_its_heir_is_not_bound() {
    let (site, log) = before_hollowing();
    assert_eq!(site.restore("early", Some(50)).unwrap().tip, log.tip_at(Position::new(50)));
    let restored = site.restore("late", None).unwrap();
    assert_eq!((restored.floor, restored.cut), (Position::ORIGIN, Position::ORIGIN));
    assert_ne!(restored.config.cluster, log.cut.unwrap().cluster);
}

#[test]
fn a_hollow_part_that_no_cut_covers_is_damage() {
    let (site, mut log) = hollowed();
    let marker = site.file(&format!("cut-{:020}", 100));
    let is = |expected: Damage| {
        let found = |error| matches!(error, BackupError::Archive(ArchiveError::Damaged { damage, .. }) if damage == expected);
        assert!(found(site.checked().map(drop).unwrap_err()), "{expected:?}");
        assert!(found(site.restore("none", None).unwrap_err()), "{expected:?}");
    };
    fs::remove_file(&marker).unwrap();
    is(Damage::Uncovered);
    assert!(open(&site).check_unopened(None).is_err());

    // One who has the archive's key claims a cut that the named entry does not make.
    let true_cut = log.cut.unwrap();
    for entry in [true_cut.entry.previous(), true_cut.entry.plus(50)] {
        with_writer(&site, &log, |it| blocking(it.rest_on(LoggedCut { entry, ..true_cut })))
            .unwrap();
        is(Damage::Unlogged);
        fs::remove_file(&marker).unwrap();
    }

    // A cluster that knows of no cut leaves the part as evidence.
    log.cut = None;
    let before = contents(&site);
    assert!(save(&site, &log).unwrap_err().to_string().contains("no cut in the log"));
    assert!(contents(&site) == before);
}

#[test]
fn whatever_is_lost_or_decays_is_mended_to_the_same_bytes_and_no_entry_comes_back() {
    let (site, log) = hollowed();
    let (before, names) = (contents(&site), [files(&site, ""), files(&site, "base")].concat());
    let of_cut = |path: &&PathBuf| fs::read(path).unwrap()[23] == 4;
    assert!(names.iter().filter(of_cut).count() > 8);
    for path in names.iter().filter(of_cut) {
        let mut bytes = fs::read(path).unwrap();
        // The version and the kind are among them.
        bytes[20..26].fill(0);
        fs::write(path, bytes).unwrap();
        assert!(site.checked().is_err(), "{path:?}");
        replay(&open(&site), log.last()).unwrap();
        assert_eq!(save(&site, &log).unwrap().checked.mended.len(), 1, "{path:?}");
        assert!(contents(&site) == before, "{path:?}");
    }
    let base = files(&site, "base");
    let marker = site.file(&format!("cut-{:020}", 100));
    for path in [&site.file(&part(1)), &marker, &base[0], &base[1], &base[base.len() - 1]] {
        fs::remove_file(path).unwrap();
        assert!(site.checked().is_err() && site.restore("none", None).is_err(), "{path:?}");
        assert_eq!(save(&site, &log).unwrap().checked.mended.len(), 1, "{path:?}");
        assert!(contents(&site) == before, "{path:?}");
    }
}

#[test]
fn a_full_part_that_arrives_late_is_reported() {
    let (site, log) = before_hollowing();
    let full = fs::read(site.file(&part(1))).unwrap();
    assert_eq!(save(&site, &log).unwrap().checked.full_parts, [].into());
    hollow(&site, &log, || {});
    assert_eq!(save(&site, &log).unwrap().checked.full_parts, [].into());
    fs::write(site.file(&part(1)), full).unwrap();
    assert_eq!(save(&site, &log).unwrap().checked.full_parts, [part(1)].into());
}

#[test]
fn a_new_or_lagging_backup_gets_the_leaves_and_the_base() {
    for (saved_before, is_hollow) in [(0, false), (0, true), (60, true)] {
        let site = Site::new();
        let mut log = CutLog::new(site.seed, 1);
        log.append_random(saved_before);
        if saved_before > 0 {
            save(&site, &log).unwrap();
        }
        log.append_random(200 - saved_before);
        log.commit_cut(Base::of(&log, Position::new(100)));
        log.is_hollow = is_hollow;
        save(&site, &log).unwrap();
        let kept = (1..=saved_before.max(1)).chain(101..=log.last().get());
        assert_eq!(kept_entries(&open(&site)), Vec::from_iter(kept));
        assert_restores(&site, &log, "new", log.last());
    }
}

fn bucket_of(log: &CutLog, keys: &Keyring, seed: u64, part_bytes: usize) -> Bucket {
    let objects = Bucket::new(seed);
    let (writer, mut end) = (Writer { objects: &objects, log, keys, part_bytes }, End::default());
    blocking(claim(&objects, CLUSTER)).unwrap();
    while end.tip.position < log.last() {
        blocking(writer.add(&mut end, log.last())).unwrap();
    }
    blocking(writer.publish(&mut end)).unwrap();
    objects
}

/// Returns whether it has been cut.
fn assert_whole(bucket: &Bucket, keys: &Keyring, log: &CutLog) -> bool {
    let archive = Archive::open(bucket.link(false, false), keys.clone()).unwrap();
    assert_eq!(archive.last().unwrap().after, log.tip_at(log.last()));
    archive.check_to(log.last()).unwrap();
    archive.cut().unwrap().is_some_and(|it| archive.check_base(&it.cut, || true).unwrap())
}

#[test]
fn an_archive_is_whole_wherever_faults_stop_its_hollowing_and_mends_another() {
    let (keys, mut stops) = (&Keyring::of_backups([7; 32]), 0);
    for seed in 0..20 {
        let mut log = CutLog::new([7; 32], seed);
        log.append_random(150);
        let cut = log.any_position(Position::new(2), log.last());
        log.commit_cut(Base::of(&log, cut));
        let logged = log.cut.take();
        let bucket = bucket_of(&log, keys, seed, 700);
        log.cut = logged;
        bucket.contents.lock().faults = 0.1;
        let (objects, mut after) = (&bucket.link(false, true), Position::ORIGIN);
        while after < cut {
            let writer = Writer { objects, log: &log, keys, part_bytes: 700 };
            after = blocking(writer.hollow(after)).inspect_err(|_| stops += 1).unwrap_or(after);
            bucket.contents.lock().deliver_one_late();
            assert!(assert_whole(&bucket, keys, &log) || after == Position::ORIGIN, "seed {seed}");
        }

        // Another archive cuts its parts elsewhere, and loses all that the cut has left.
        let other = bucket_of(&log, keys, seed, 1100);
        other.contents.lock().files.retain(|_, (bytes, _)| bytes[23] != 4);
        (log.base, log.is_hollow) = (None, true);
        let source = Archive::open(bucket.link(false, false), keys.clone()).unwrap();
        let copies = &Copies::new(&log, [source].into_iter());
        let writer = Writer { objects: &other, log: copies, keys, part_bytes: 1100 };
        blocking(Scrub::new(&writer, Extent::All).step(TODAY, Position::UNCOMMITTED)).unwrap();
        assert!(assert_whole(&other, keys, &log), "seed {seed}");
    }
    assert!(stops > 20, "faults stopped it only {stops} times");
}

#[test]
fn a_stray_file_with_a_markers_name_is_passed_over() {
    for (name, (site, log)) in [("full", before_hollowing()), ("hollow", hollowed())] {
        let cut = open(&site).cut().unwrap();
        fs::write(site.file(&format!("cut-{:020}", 120)), "not a marker").unwrap();
        site.checked().unwrap();
        assert_eq!(open(&site).cut().unwrap(), cut);
        site.restore(name, None).unwrap();
        save(&site, &log).unwrap();
    }
}
