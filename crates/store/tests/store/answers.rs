//! Answers while flushes, merges and cleanup go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use daybook_disk::Disk;
use daybook_format::{Batch, KeyRange, Op, Position, Space, Time, Tip, key, probe, row};
use daybook_store::{Options, Reader, Store, StoreError};
use rand::Rng;

use crate::harness::{Node, check_all, check_some, digest, drain};
use crate::model::{Model, key_of};

#[test]
fn new_and_old_views_match_the_model() {
    for seed in 0..30 {
        let mut options = Options::tiny();
        if seed % 2 == 1 {
            (options.block_bytes, options.file_bytes, options.fan_in) = (700, 3000, 5);
        }
        let (mut node, mut model) = (Node::with(seed, options), Model::new(seed));
        if seed % 4 == 0 {
            // Whole blocks of deleted keys, over rows that they must hide.
            (model.horizon_moves, model.deletes) = (0.0, 0.0);
            model.append_random(150);
            model.deletes = 0.9;
        }
        model.append_random(600);
        let mut old = node.store.view();
        while node.store.durable() != model.last().tip {
            node.step(&mut model).unwrap();
            match model.random.random_range(0..200) {
                0 => old = node.store.view(),
                1..8 => check_some(&old, &mut model).unwrap(),
                8..32 => check_some(&node.store.view(), &mut model).unwrap(),
                _ => {}
            }
        }
        drop(old);
        node.settle(&mut model);
        check_all(&node.store.view(), &model).unwrap();
        node.assert_tidy();
    }
    let reached = probe::take_reached();
    for path in ["store-merge-handed-over", "store-merge-ended", "store-cleanup-started"] {
        assert!(reached.contains_key(path), "{path} was never reached");
    }
}

#[test]
fn readers_on_other_threads_see_whole_batches() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(daybook_disk::RealDisk::new(folder.path()).unwrap());
    let options = Options { tail_bytes: 128 << 10, file_bytes: 16 << 10, ..Options::tiny() };
    let store = Store::open(disk, options).unwrap();
    let new_model = || {
        let mut model = Model::new(2);
        model.append_random(3000);
        model
    };
    let (model, done) = (new_model(), AtomicBool::new(false));
    let until_done = |work: &mut dyn FnMut(u64)| {
        (0..).take_while(|_| !done.load(Ordering::Relaxed)).for_each(|step| {
            work(step);
            std::thread::yield_now();
        });
    };
    std::thread::scope(|scope| {
        let flusher =
            scope.spawn(|| until_done(&mut |step| _ = store.flush_step(Time(step)).unwrap()));
        let merger =
            scope.spawn(|| until_done(&mut |step| _ = store.merge_step(Time(step * 100)).unwrap()));
        for _ in 0..2 {
            let (mut model, store) = (new_model(), &store);
            scope
                .spawn(move || until_done(&mut |_| check_some(&store.view(), &mut model).unwrap()));
        }
        while store.view().tip() != model.last().tip
            && !flusher.is_finished()
            && !merger.is_finished()
        {
            if !store.is_full() {
                let (batch, tip) = model.batch(store.view().tip().position, 3);
                store.apply(&batch, tip).unwrap();
            }
            std::thread::yield_now();
        }
        done.store(true, Ordering::Relaxed);
    });
    store.flush().unwrap();
    assert_eq!(store.durable(), model.last().tip);
    check_all(&store.view(), &model).unwrap();
}

#[test]
fn a_digest_depends_on_the_log_alone() {
    let mut model = Model::new(4);
    model.append_random(400);
    let (in_memory, mut merged) = (Node::new(1), Node::new(2));
    let (position, horizon) = (model.last().tip.position, model.last().horizon);
    in_memory.apply(&model, usize::MAX);
    model.horizon_moves = 0.0;
    model.append_random(50);
    merged.settle(&mut model);
    let expected = digest(&in_memory.store.view(), position, horizon);
    assert_eq!(digest(&merged.store.view(), position, horizon), expected);
    assert_ne!(digest(&merged.store.view(), position.next(), horizon), expected);

    let with_value = |value: &[u8]| {
        let (node, mut model) = (Node::new(1), Model::new(1));
        model.append([(key_of(1, 0), (Op::Insert, value.to_vec()))].into());
        node.apply(&model, 1);
        digest(&node.store.view(), Position::new(1), Position::ORIGIN)
    };
    assert_ne!(with_value(b"10 mg"), with_value(b"99 mg"));
}

#[test]
fn a_busy_key_is_read_without_walking_its_history() {
    let options = Options { block_bytes: 256, file_bytes: 16 << 10, ..Options::default() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    for fills in 0..30_000u64 {
        model.append(
            [(key_of(1, u32::from(fills == 7)), (Op::Update, fills.to_le_bytes().to_vec()))].into(),
        );
    }
    node.apply(&model, usize::MAX);
    let in_memory = node.store.view();
    node.settle(&mut model);
    for at in [1, 9, 12_345, 30_000].map(Position::new) {
        let reads = node.disk.reads();
        for view in [&in_memory, &node.store.view()] {
            let (snapshot, all) = (view.at(at).unwrap(), KeyRange::all());
            assert_eq!(snapshot.get(&key_of(1, 0)).unwrap().unwrap().position, at);
            assert_eq!(drain(snapshot.scan(&all)).unwrap(), model.scan(&all, at));
        }
        assert!(node.disk.reads() - reads < 20, "{} reads", node.disk.reads() - reads);
    }
}

#[test]
fn long_prose_with_a_large_vocabulary_reads_back_exactly() {
    let (mut node, mut model) =
        (Node::with(1, Options { fan_in: 3, ..Options::default() }), Model::new(1));
    let mut text = Vec::new();
    for round in 0..900 {
        // Each version edits the one before, so that many are stored as changes.
        let words = if round % 100 == 0 { 900 } else { 3 };
        for _ in 0..words {
            let word =
                format!("{:0width$} ", model.random.random_range(0..400), width = round % 19);
            let place = model.random.random_range(0..=text.len());
            let place = if words > 3 { 0 } else { place };
            text.splice(place..place, word.bytes());
        }
        text.truncate(model.random.random_range(3000..30_000));
        let mut value = Vec::new();
        row::put_cell(&mut value, Some(&text));
        model.append([(key_of(1, round as u32 / 7), (Op::Update, value))].into());
        if round % 100 == 99 {
            node.settle(&mut model);
        }
    }
    assert!(node.store.stats().merged_bytes > 0);
    node.reopen();
    check_all(&node.store.view(), &model).unwrap();
}

#[test]
fn estimates_and_splits_are_near_the_truth() {
    let options = Options { block_bytes: 256, file_bytes: 16 << 10, ..Options::default() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    for number in 0..8000 {
        model.append([(key_of(1 + number % 2, 3 * number), (Op::Insert, vec![1; 20]))].into());
    }
    node.apply(&model, usize::MAX);
    let in_memory = node.store.view();
    node.settle(&mut model);
    for snapshot in [in_memory.latest(), node.store.view().latest()] {
        assert!((3000..5000).contains(&snapshot.estimate(&Space(1).range()).unwrap()));
        assert!(snapshot.estimate(&Space(3).range()).unwrap() < 100);
        for part in snapshot.split(&Space(1).range(), 4).unwrap() {
            assert!((500..1500).contains(&drain(snapshot.scan(&part)).unwrap().len()));
        }
    }
}

#[test]
fn a_bad_batch_changes_nothing() {
    let (node, mut model) = (Node::new(1), Model::new(1));
    model.append([(key::SCHEMA.to_vec(), (Op::Insert, Vec::new()))].into());
    model.append_random(9);
    let (late, tip) = model.batch(Position::new(1), 5);
    assert!(matches!(node.store.apply(&late, tip), Err(StoreError::OutOfOrder { .. })));
    let (whole, tip) = model.batch(Position::ORIGIN, 10);
    let torn = Batch::new(whole.bytes().slice(..whole.len_bytes() - 1));
    assert!(matches!(node.store.apply(&torn, tip), Err(StoreError::BadEntry { .. })));
    assert!(matches!(node.store.apply(&whole, Tip::ORIGIN), Err(StoreError::BadEntry { .. })));
    assert_eq!(node.store.view().tip(), Tip::ORIGIN);

    node.apply(&model, 10);
    assert_eq!(node.store.view().schema_changed(), Position::new(1));
    check_all(&node.store.view(), &model).unwrap();
}

#[test]
fn a_narrow_scan_is_right_in_a_growing_tail_and_reads_only_the_runs_that_have_its_stem() {
    let options = Options { small_run_versions: 1, ..Options::default() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    let patient = |number: u32| [Space(1).prefix(), number.reverse_bits().to_be_bytes()].concat();
    let check = |node: &Node, model: &mut Model, number| {
        let (view, range) = (node.store.view(), KeyRange::prefixed(&patient(number)));
        let at = model.any_position(Position::ORIGIN, view.tip().position);
        for at in [at, view.tip().position] {
            assert_eq!(drain(view.at(at).unwrap().scan(&range)).unwrap(), model.scan(&range, at));
        }
    };
    for round in 0..8 {
        for number in 200 * round..200 * (round + 1) {
            let entry =
                |rx: u8| ([patient(number), vec![rx; rx.into()]].concat(), (Op::Insert, vec![]));
            model.append((0..3).map(entry).collect());
            node.apply(&model, 1);
            // Some rounds scan often enough to have the tail sorted.
            if number % (1 + round * round) == 0 {
                check(&node, &mut model, number.saturating_sub(7));
            }
        }
        node.store.flush().unwrap();
    }
    node.reopen();
    (0..1600).for_each(|number| check(&node, &mut model, number));
    let reads = node.disk.reads();
    (0..1600).for_each(|number| check(&node, &mut model, number));
    assert_eq!(node.store.runs(), 8);
    assert!(node.disk.reads() - reads < 2 * 1600, "{} reads", node.disk.reads() - reads);
}

#[test]
fn runs_share_a_dictionary_until_the_vocabulary_changes() {
    let options = Options { fan_in: 3, small_run_versions: 1, ..Options::default() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    let mut dictionaries_after = |language: &str| {
        for _ in 0..9 {
            for _ in 0..1000 {
                let word = |_| format!("{language}{} ", model.random.random_range(0..20));
                let (text, mut value): (String, _) = ((0..8).map(word).collect(), Vec::new());
                row::put_cell(&mut value, Some(text.as_bytes()));
                model.append([(key_of(1, model.entries.len() as u32), (Op::Insert, value))].into());
            }
            node.apply(&model, usize::MAX);
            node.store.flush().unwrap();
        }
        node.settle(&mut model);
        node.reopen();
        check_all(&node.store.view(), &model).unwrap();
        let is_dictionary =
            |name: &String| node.disk.read(name).unwrap().unwrap().starts_with(b"daydict");
        node.run_files().into_iter().filter(is_dictionary).collect::<Vec<_>>()
    };
    let first = dictionaries_after("english");
    assert_eq!(first.len(), 1);
    assert_eq!(dictionaries_after("english"), first);
    assert!(dictionaries_after("welsh").iter().any(|name| *name != first[0]));
}
