//! A store that the first release wrote. Its files are in `format-1/`, and are never made again.

use std::fs;
use std::path::Path;

use daybook_disk::Disk;
use daybook_format::{KeyRange, Op, Position, row};
use daybook_store::{Progress, Reader};

use crate::harness::{Node, drain};
use crate::model::{Model, key_of};

/// It was stopped in the middle of a merge, with this many entries applied.
const ENTRIES: u32 = 300;

fn append(model: &mut Model, numbers: std::ops::Range<u32>) {
    const PHRASES: [&str; 3] = ["warfarin 5 mg", "take one tablet twice a day", "with food"];
    for number in numbers {
        let mut value = Vec::new();
        row::put_cell(&mut value, Some(PHRASES[number as usize % 61 % 3].as_bytes()));
        row::put_integer(&mut value, (number / 61).into());
        row::put_cell(&mut value, Some(PHRASES[number as usize / 200 % 3].as_bytes()));
        let op = if number % 17 == 16 { Op::Delete } else { Op::Update };
        model.append([(key_of(1, number % 61), (op, value))].into());
    }
}

fn check(node: &Node, model: &Model) {
    let (view, all) = (node.store.view(), KeyRange::all());
    let (horizon, tip) = (view.horizon(), view.tip().position);
    while node.store.scrub_step().unwrap() == Progress::Worked {}
    assert_eq!(tip, model.last().tip.position);
    assert_eq!(drain(view.latest().history(&all)).unwrap(), model.history(&all, horizon, tip));
    for at in (horizon.get()..=tip.get()).step_by(23).map(Position::new) {
        let snapshot = view.at(at).unwrap();
        snapshot.stamp(at).unwrap();
        let stem = KeyRange::prefixed(&key_of(1, 2)[..8]);
        assert_eq!(drain(snapshot.scan(&stem)).unwrap(), model.scan(&stem, at));
        for (key, _, _, value) in model.scan(&all, at) {
            assert_eq!(snapshot.get(&key).unwrap().unwrap().value, value);
        }
    }
}

#[test]
fn it_opens_whole_finishes_its_merge_and_is_cleaned_up_with_newer_runs() {
    let (mut node, mut model) = (Node::new(1), Model::new(1));
    append(&mut model, 0..ENTRIES);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/format-1");
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let contents = fs::read(file.path()).unwrap();
        node.disk.replace(file.file_name().to_str().unwrap(), &contents).unwrap();
    }
    node.reopen();
    assert_eq!(node.store.stats().merges, 1);
    check(&node, &model);

    append(&mut model, ENTRIES..2 * ENTRIES);
    node.settle(&mut model);
    assert_eq!(node.store.stats().merges, 0);
    check(&node, &model);

    let horizon = Position::new(u64::from(ENTRIES) + 50);
    model.move_horizon(horizon);
    node.settle(&mut model);
    node.reopen();
    assert_eq!(node.store.stats().cleaned, horizon);
    check(&node, &model);
}
