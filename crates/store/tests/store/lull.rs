//! What a burst leaves is merged once it is over, and not while it lasts.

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
