//! Records of reads leave at the floor, and nothing else does.

use daybook_format::{KeyRange, Op, Position, key, probe, reads};
use daybook_store::{Progress, Reader, StoreError, View};

use crate::harness::{Node, digest, drain};
use crate::model::Model;
use crate::vetting::vet;

fn batch_key(time: u64, number: u64) -> Vec<u8> {
    [&reads::batches().start[..], [time, 7, number].map(u64::to_be_bytes).as_flattened()].concat()
}

/// Batches among rows, with a late batch, a gap and a claim. Then the floor passes half of the log.
fn append(model: &mut Model, batches: u64) -> Position {
    for number in 1..=batches {
        model.append_random(2);
        let time = model.last().tip.position.get();
        let key = match number % 16 {
            3 => batch_key(time, 0),
            5 => b"\0\0\0\x04\xffproj1".to_vec(),
            7 => batch_key(time / 2, time),
            _ => batch_key(time, number),
        };
        let value = Vec::from_iter((0..40).flat_map(|it| (time * 977 + it).pow(3).to_le_bytes()));
        model.append([(key, (Op::Update, value))].into());
    }
    let floor = Position::new(model.last().tip.position.get() / 2);
    model.append([(reads::FLOOR.into(), (Op::Update, key::horizon_value(floor).into()))].into());
    floor
}

fn check(view: &View, model: &Model) {
    let mut expected = model.history(&KeyRange::all(), view.horizon(), view.tip().position);
    let moved = expected.iter().rfind(|row| row.0 == reads::FLOOR);
    let floor = moved.and_then(|row| key::horizon_from(&row.3)).unwrap_or_default();
    assert_eq!(view.reads_floor(), floor);
    expected.retain(|row| !reads::has_left(&row.0, row.1, floor));
    assert_eq!(drain(view.latest().history(&KeyRange::all())).unwrap(), expected);
}

fn stored_through(node: &Node, floor: Position) -> usize {
    let stored = drain(node.store.view().latest().scan(&reads::batches())).unwrap();
    stored.iter().filter(|row| reads::has_left(&row.0, row.1, floor)).count()
}

#[test]
fn batches_leave_runs_that_merge_no_more_and_every_store_agrees() {
    for seed in 0..12 {
        let (mut model, mut node, mut other) =
            (Model::new(seed), Node::new(seed), Node::new(seed + 1));
        model.horizon_moves *= (seed % 2) as f64;
        for _ in 0..4 {
            append(&mut model, 60);
            node.settle(&mut model);
            other.catch_up(&mut model).unwrap();
            let views = [&node, &other].map(|it| it.store.view());
            views.iter().for_each(|view| check(view, &model));
            let [one, two] = views.map(|it| digest(&it, it.tip().position, it.horizon()));
            assert_eq!(one, two);
            vet(&node, &node.store.export(), None, &other).unwrap();
        }

        let (before, floor) = (node.store.stats(), node.applied());
        let (export, old) = (other.store.export(), node.store.view());
        assert!(stored_through(&node, floor) > 50);
        model
            .append([(reads::FLOOR.into(), (Op::Update, key::horizon_value(floor).into()))].into());
        node.settle(&mut model);
        assert_eq!(stored_through(&node, floor), 0);
        assert!(node.store.stats().disk_bytes < before.disk_bytes * 3 / 4);
        [&old, &node.store.view()].into_iter().for_each(|view| check(view, &model));
        vet(&other, &export, None, &node).unwrap();
        drop(old);
        node.settle(&mut model);
        while node.store.scrub_step().unwrap() == Progress::Worked {}
        node.assert_tidy();
    }
    assert!(probe::take_reached().contains_key("reads-dropped-from-table"));
}

#[test]
fn a_power_cut_at_any_step_loses_only_what_the_durable_floor_has_passed() {
    for changes in (0..).step_by(3) {
        let (mut node, mut model) = (Node::new(changes), Model::new(3));
        (0..3).for_each(|_| _ = append(&mut model, 20));
        node.disk.crash_after(changes);
        let idle = |node: &mut Node, model: &mut _| (0..300).try_for_each(|_| node.step(model));
        if node.catch_up(&mut model).and_then(|()| idle(&mut node, &mut model)).is_ok() {
            break;
        }
        node.disk.lose_power();
        node.reopen();
        check(&node.store.view(), &model);
        node.settle(&mut model);
        check(&node.store.view(), &model);
        node.assert_tidy();
    }
    assert!(probe::take_reached().contains_key("reads-dropped-from-table"));
}

#[test]
fn a_batch_that_came_and_left_is_not_taken_for_one_that_never_came() {
    let (mut node, mut model) = (Node::new(1), Model::new(1));
    model.horizon_moves = 0.0;
    model.append_random(1);
    node.settle(&mut model);
    let old = node.store.view().latest();
    let floor = append(&mut model, 60);
    node.settle(&mut model);
    let (view, key) = (node.store.view(), batch_key(3, 1));
    assert_eq!(
        (
            view.latest().get(&key).unwrap(),
            model.writes(&KeyRange::single(&key), old.position(), floor).len()
        ),
        (None, 1)
    );
    assert!(view.written_since(old.position(), &key).unwrap().is_some());
    let range = KeyRange { end: batch_key(4, 1), ..reads::batches() };
    assert!(view.range_written_since(old.position(), &range).unwrap().is_some());
    assert_eq!(view.written_since(floor, &key).unwrap(), None);

    let renewed = old.renewed(&view).unwrap();
    let kept = renewed.view().check_reads_kept(Position::ORIGIN, old.position());
    assert!(matches!(kept, Err(StoreError::ReadsLeft { .. })));
}
