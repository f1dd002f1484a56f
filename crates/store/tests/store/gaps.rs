//! Scans behind many deleted keys.

use std::collections::BTreeMap;

use daybook_format::{KeyRange, Op, Position, Space, probe};
use daybook_store::{Options, Progress, Reader};
use rand::Rng;

use crate::harness::{Node, drain};
use crate::model::Model;

fn job(number: u32) -> Vec<u8> {
    [Space(1).prefix(), number.to_be_bytes()].concat()
}

#[test]
fn scans_of_a_queue_jump_over_its_deleted_keys() {
    let options =
        Options { block_bytes: 128, blocks_per_page: 8, file_bytes: 16 << 10, ..Options::tiny() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    for number in 5..6000 {
        let mut writes = BTreeMap::from([(job(number), (Op::Insert, vec![1; 9]))]);
        // A few stay, and a few come back.
        if number % 1500 != 0 {
            writes.insert(job(number - 5), (Op::Delete, vec![1; 9]));
        }
        if number % 2500 == 0 {
            writes.insert(job(number / 2), (Op::Insert, vec![2; 9]));
        }
        model.append(writes);
    }
    let all = KeyRange::all();
    for step in 0.. {
        node.step(&mut model).unwrap();
        if step % 100 == 0 {
            let at = model.any_position(Position::ORIGIN, node.applied());
            assert_eq!(
                drain(node.store.view().at(at).unwrap().scan(&all)).unwrap(),
                model.scan(&all, at)
            );
        }
        if node.store.durable() == model.last().tip {
            break;
        }
    }
    let reads = |cursor: &dyn Fn() -> _| {
        let before = node.disk.reads();
        drain(cursor()).map(|_| node.disk.reads() - before).unwrap()
    };
    let latest = node.store.view().latest();
    let (jumping, walking) = (reads(&|| latest.scan(&all)), reads(&|| latest.history(&all)));
    assert!(jumping < walking / 2, "{jumping} reads against {walking}");
}

#[test]
fn the_first_scan_behind_deleted_keys_reads_little_even_after_a_restart() {
    const JOBS: u32 = 20_000;
    let options = Options { block_bytes: 128, file_bytes: 16 << 10, fan_in: 24, ..Options::tiny() };
    let options = Options { tail_bytes: 1 << 20, max_runs: 256, step_versions: 512, ..options };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    let mut write = |node: &mut Node, op, numbers: std::ops::Range<u32>| {
        model.append(numbers.map(|number| (job(number), (op, vec![1; 9]))).collect());
        node.apply(&model, 1);
        node.store.flush().unwrap();
        while node.store.flush_step(node.now).unwrap() == Progress::Worked {}
    };
    let heads = |node: &Node| {
        let before = node.disk.reads();
        let mut scan = node.store.view().latest().scan(&Space(1).range()).unwrap();
        let keys = [(); 2].map(|()| scan.next().unwrap().unwrap().key.to_vec());
        let reads = node.disk.reads() - before;
        // Stepping through the gap would take over 5,000.
        assert!(reads < 200, "{reads} reads");
        keys
    };
    write(&mut node, Op::Insert, 0..JOBS);
    for first in (0..JOBS - 1000).step_by(9500) {
        write(&mut node, Op::Delete, first..first + 9500);
    }
    node.disk.restart();
    node.reopen();
    assert_eq!(heads(&node), [job(JOBS - 1000), job(JOBS - 999)]);

    // A job that comes back cuts the gap in two, for as long as it stays.
    write(&mut node, Op::Insert, 9000..9001);
    (0..8).for_each(|more| write(&mut node, Op::Insert, JOBS + more..JOBS + more + 1));
    assert_eq!(heads(&node), [job(9000), job(JOBS - 1000)]);
    write(&mut node, Op::Delete, 9000..9001);
    assert_eq!(heads(&node), [job(JOBS - 1000), job(JOBS - 999)]);
}

#[test]
fn scans_match_the_model_as_gaps_are_made_filled_and_recovered() {
    const KEYS: u32 = 1500;
    for seed in 0..12 {
        let (mut node, mut model) = (Node::new(seed), Model::new(seed));
        for _ in 0..60 {
            let first = model.random.random_range(0..KEYS / 8) * 8 % KEYS;
            let count = [1, 40, 700][model.random.random_range(0..3)];
            let op = if model.random.random_bool(0.6) { Op::Delete } else { Op::Insert };
            model.append((first..first + count).map(|it| (job(it), (op, vec![1; 3]))).collect());
            model.horizon_moves = 0.2;
            model.append_random(1);
            if model.random.random_bool(0.1) {
                node.disk.lose_power();
                node.reopen();
            }
            for _ in 0..40 {
                (0..10).for_each(|_| node.step(&mut model).unwrap());
                let view = node.store.view();
                let at = match model.random.random_bool(0.7) {
                    true => node.applied(),
                    false => model.any_position(view.horizon(), node.applied()),
                };
                let [start, end] = [(); 2].map(|()| job(model.random.random_range(0..12) * 200));
                let range = if start < end { KeyRange { start, end } } else { KeyRange::all() };
                let found = drain(view.at(at).unwrap().scan(&range)).unwrap();
                assert!(found == model.scan(&range, at), "seed {seed}: {range:?} at {at}");
            }
        }
    }
    assert!(probe::take_reached().contains_key("store-survey-paused"));
}
