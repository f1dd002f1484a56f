//! Keys that are longer than a block, and that compress to almost nothing.

use std::fs;
use std::path::Path;
use std::time::Duration;

use daybook_disk::Disk;
use daybook_format::{Op, Space};
use daybook_store::{Options, Progress, StoreError};

use crate::harness::{Node, check_all};
use crate::model::Model;

const KEY_BYTES: usize = 700;

fn options() -> Options {
    Options { tail_bytes: 1 << 20, block_bytes: 256, file_bytes: 4096, ..Options::tiny() }
}

fn padded(number: u32) -> String {
    format!("{number:<KEY_BYTES$}")
}

/// Writes each of the keys this many times.
fn update(model: &mut Model, keys: u32, times: u8, name: fn(u32) -> String) {
    for (time, number) in (0..times).flat_map(|time| (0..keys).map(move |it| (time, it))) {
        let key = [&Space(1).prefix(), name(number).as_bytes()].concat();
        let mut value = Vec::new();
        daybook_format::row::put_integer(&mut value, time.into());
        model.append([(key, (Op::Update, value))].into());
    }
}

fn flush(node: &Node, model: &Model) {
    node.apply(model, model.entries.len());
    node.store.flush().unwrap();
}

fn largest_file(node: &Node) -> u64 {
    let size = |name: &String| node.disk.open(name).unwrap().size().unwrap();
    node.run_files().iter().map(size).max().unwrap()
}

#[test]
fn flushes_and_merges_cut_a_table_by_its_size_with_its_index() {
    let names: [fn(u32) -> String; 2] = [padded, |number| format!("{number:>KEY_BYTES$}")];
    for name in names {
        let (mut node, mut model) = (Node::with(1, options()), Model::new(1));
        for _ in 0..3 {
            update(&mut model, 40, 90, name);
            flush(&node, &model);
            assert!(largest_file(&node) < 3 * 4096, "a flush made {}", largest_file(&node));
        }
        node.settle(&mut model);
        let stats = node.store.stats();
        assert!(stats.runs == 1 && largest_file(&node) < 4 * 4096, "{}", largest_file(&node));
        assert!(stats.disk_bytes < stats.disk_versions * KEY_BYTES as u64 / 10, "{stats:?}");
        check_all(&node.store.view(), &model).unwrap();
    }
}

/// The files in `long-keys/` are 0.3.0's, and are never made again. Its next merge made a table
/// of over 40 kB, which stands for 4 GiB here.
#[test]
fn a_store_whose_next_merge_was_too_large_opens_and_merges() {
    let options = Options { max_file_bytes: 4 * 4096, ..options() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    (0..3).for_each(|_| update(&mut model, 8, 3, padded));
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/long-keys");
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let contents = fs::read(file.path()).unwrap();
        node.disk.replace(file.file_name().to_str().unwrap(), &contents).unwrap();
    }
    node.reopen();
    assert_eq!(node.store.stats().runs, 3);
    check_all(&node.store.view(), &model).unwrap();
    node.settle(&mut model);
    assert_eq!(node.store.stats().runs, 1);
    check_all(&node.store.view(), &model).unwrap();
}

#[test]
fn a_merge_that_meets_the_limit_is_reported_and_put_off() {
    let (mut node, mut model) = (Node::with(1, options()), Model::new(1));
    for _ in 0..3 {
        update(&mut model, 8, 3, padded);
        flush(&node, &model);
    }
    node.options.max_file_bytes = 100;
    node.reopen();
    let step_until_error = |node: &Node| {
        let mut outcomes = std::iter::repeat_with(|| node.store.merge_step(node.now));
        let last = outcomes.find(|outcome| !matches!(outcome, Ok(Progress::Worked)));
        assert!(matches!(last, Some(Err(StoreError::TooLarge { .. }))), "{last:?}");
        node.store.stats().reads
    };
    let reads = step_until_error(&node);
    node.now = node.now + node.options.flush_interval * 100;
    assert_eq!(step_until_error(&node), reads);
    node.now = node.now + Duration::from_secs(3600);
    assert!(step_until_error(&node) > reads);
    assert!(node.store.damage().is_none());
    check_all(&node.store.view(), &model).unwrap();
}
