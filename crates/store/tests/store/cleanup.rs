//! Cleanup frees disk, and nobody can tell from an answer how far it has got.

use std::time::Duration;

use daybook_format::{KeyRange, Position};
use daybook_store::{Options, Progress, Reader};

use crate::harness::{Node, check_all, check_some, drain};
use crate::model::Model;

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
