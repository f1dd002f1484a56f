//! A crash at every change to the disk.

use daybook_format::probe;

use crate::harness::{Node, check_all};
use crate::model::Model;

#[test]
fn every_crash_recovers_a_prefix_no_shorter_than_the_durable_one() {
    for changes in 0.. {
        let (mut node, mut model) = (Node::new(changes), Model::new(1));
        model.horizon_moves = 0.05;
        model.append_random(220);
        node.disk.crash_after(changes);
        if node.catch_up(&mut model).is_ok() {
            assert!(changes > 200, "only {changes} changes were tried");
            break;
        }
        let durable = node.store.durable();
        if changes % 3 == 0 {
            // The process restarts and works on, and then the power fails too.
            node.disk.restart();
            node.reopen();
            (0..changes % 20).for_each(|_| node.step(&mut model).unwrap());
        }
        node.disk.lose_power();
        node.reopen();
        assert!(node.applied() >= durable.position, "after {changes} changes");
        check_all(&node.store.view(), &model).unwrap();

        node.settle(&mut model);
        check_all(&node.store.view(), &model).unwrap();
        assert!(node.store.damage().is_none());
        node.assert_tidy();
    }
    assert!(probe::take_reached().contains_key("store-merge-resumed"));
}

#[test]
fn repeated_power_cuts_do_not_stop_progress() {
    for seed in 0..12 {
        let (mut node, mut model) = (Node::new(seed), Model::new(seed));
        model.append_random(500);
        node.disk.crash_after(40);
        for round in 0.. {
            if node.catch_up(&mut model).is_ok() {
                break;
            }
            assert!(round < 2000, "stuck at {:?}", node.store.stats());
            node.disk.lose_power();
            node.reopen();
            check_all(&node.store.view(), &model).unwrap();
            node.disk.crash_after(round % 7 * 20);
        }
    }
}
