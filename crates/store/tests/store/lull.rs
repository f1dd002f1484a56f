//! What a burst leaves is flushed and merged once it is over, and less often while it lasts.

use daybook_store::{Options, Progress};

use crate::harness::{Node, check_all};
use crate::model::Model;

fn merge(node: &Node) {
    while node.store.merge_step(node.now).unwrap() == Progress::Worked {}
}

#[test]
fn a_part_filled_tier_merges_only_after_a_lull() {
    let options = Options {
        fan_in: 32,
        max_runs: 64,
        old_run_versions: u64::MAX,
        tail_bytes: 1 << 20,
        ..Options::tiny()
    };
    let lull = options.lull;
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    model.horizon_moves = 0.0;
    for runs in 1..=12 {
        model.append_random(20);
        node.apply(&model, 20);
        node.store.flush().unwrap();
        merge(&node);
        node.now = node.now + lull / 2;
        merge(&node);
        assert_eq!(node.store.runs(), runs);
    }
    node.now = node.now + lull / 2;
    merge(&node);
    assert_eq!(node.store.runs(), 1);
    check_all(&node.store.view(), &model).unwrap();
}

/// Applies this many entries in each interval, and returns the intervals that ended in a flush.
fn flushed_intervals(tail_bytes: usize, entries: &[usize]) -> Vec<usize> {
    let options =
        Options { burst_intervals: 4, small_run_versions: 30, tail_bytes, ..Options::tiny() };
    let (mut node, mut model) = (Node::with(1, options), Model::new(1));
    let flushes = |&interval: &usize| {
        let durable = node.store.durable();
        model.append_random(entries[interval]);
        node.apply(&model, entries[interval]);
        node.now = node.now + node.options.flush_interval;
        while node.store.flush_step(node.now).unwrap() == Progress::Worked {}
        node.store.durable() != durable
    };
    let flushed = (0..entries.len()).filter(flushes).collect();
    check_all(&node.store.view(), &model).unwrap();
    flushed
}

#[test]
fn a_burst_puts_flushes_off_until_it_ends_or_they_have_waited_their_longest() {
    assert_eq!(flushed_intervals(1 << 24, &[1; 4]), [0, 1, 2, 3]);
    assert_eq!(flushed_intervals(1 << 24, &[60; 10]), [0, 4, 8]);
    assert_eq!(flushed_intervals(1 << 24, &[1, 60, 60, 0, 1, 60, 1]), [0, 3, 4, 6]);
}

#[test]
fn a_burst_does_not_put_off_the_flush_of_a_tail_that_is_half_full() {
    assert_eq!(flushed_intervals(1 << 10, &[60; 4]), [0, 1, 2, 3]);
}

#[test]
fn the_tail_borrows_only_what_the_filters_leave() {
    let (tail_bytes, filter_bytes) = (1 << 10, 2 << 10);
    let options =
        Options { tail_bytes, borrowed_tail_bytes: tail_bytes, filter_bytes, ..Options::tiny() };
    let (node, mut model) = (Node::with(1, options), Model::new(1));
    let mut bounds = Vec::new();
    for _ in 0..30 {
        model.append_random(20);
        node.apply(&model, 20);
        let bound = node.store.stats().tail_bytes as f64 / node.store.tail_share();
        bounds.push(bound.round() as usize);
        node.store.flush().unwrap();
    }
    assert_eq!((bounds[0], bounds[29]), (2 * tail_bytes, tail_bytes));
    assert!(bounds.is_sorted_by(|earlier, later| earlier >= later), "{bounds:?}");
    assert!(bounds.iter().any(|bound| (tail_bytes + 1..2 * tail_bytes).contains(bound)));
}
