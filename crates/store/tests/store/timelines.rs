//! A short span of an old run costs what was written in it.

use daybook_format::{ClusterVersion, KeyRange, Op, Position};
use daybook_store::{Options, Progress, Reader};

use crate::harness::{Node, check_some, drain};
use crate::model::{Model, key_of};
use crate::vetting::vet;

fn in_version(seed: u64, version: ClusterVersion) -> Model {
    let mut model = Model::new(seed);
    model.append([(daybook_format::key::VERSION.into(), (Op::Insert, vec![version.0]))].into());
    model
}

#[test]
fn every_short_span_has_the_models_versions() {
    for seed in 0..12 {
        let options = Options { file_bytes: 768 << (seed % 4), ..Options::tiny() };
        let (mut node, mut model) =
            (Node::with(seed, options), in_version(seed, ClusterVersion::SIXTH));
        model.horizon_moves = (seed % 2) as f64 / 1000.0;
        model.append_random(900);
        node.catch_up(&mut model).unwrap();
        node.reopen();
        let (view, tip) = (node.store.view(), node.applied());
        for after in (view.horizon().get()..tip.get()).map(Position::new) {
            let through = after.plus(1 + after.get() % 23).min(tip);
            for range in [model.any_range(), KeyRange::all()] {
                let found = drain(view.latest().diff(&range, after, through)).unwrap();
                assert_eq!(found, model.diff(&range, after, through));
                let found = drain(view.latest().history_within(&range, after, through)).unwrap();
                assert_eq!(found, model.writes(&range, after, through));
            }
        }
        (0..100).for_each(|_| check_some(&view, &mut model).unwrap());
        while node.store.scrub_step().unwrap() == Progress::Worked {}
        vet(&node, &node.store.export(), None, &node).unwrap();
    }
}

#[test]
fn from_the_sixth_version_a_short_diff_reads_little_of_a_run_whose_keys_came_in_any_order() {
    const ROWS: u32 = 40_000;
    let [before, after] = [ClusterVersion::CORRECTED, ClusterVersion::SIXTH].map(|version| {
        let sizes = Options { tail_bytes: 64 << 20, file_bytes: 256 << 10, ..Options::tiny() };
        let (node, mut model) = (Node::with(1, sizes), in_version(1, version));
        for row in 0..ROWS {
            let value = row.to_le_bytes().to_vec();
            model.append([(key_of(256, row * 7919 % ROWS), (Op::Insert, value))].into());
        }
        for entries in [1, usize::MAX] {
            node.apply(&model, entries);
            node.store.flush().unwrap();
        }
        let (reads, from) = (node.store.stats().reads, Position::new(20_000));
        let found = node.store.view().latest().diff_of_rows(&KeyRange::all(), from, from.plus(10));
        assert_eq!(drain(found).unwrap().len(), 10);
        node.store.stats().reads - reads
    });
    assert!(after < 150 && before > 10 * after, "{before} reads, and then {after}");
}
