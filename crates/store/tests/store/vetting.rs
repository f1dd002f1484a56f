//! Vetting one store's files against another's versions.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::{
    BatchBuilder, Body, Header, Kind, Label, Op, Position, Term, Timestamp, Tip, Write,
};
use daybook_store::{Export, Options, Progress, StoreError, Vetting, VettingError};

use crate::harness::Node;
use crate::model::{Model, key_of};

pub fn vet(
    from: &Node,
    export: &Export,
    passed: Option<&Export>,
    by: &Node,
) -> Result<(), VettingError> {
    let (disk, passed) = (Arc::new(from.disk.clone()), passed.map(Export::manifest));
    let claim = (&export.manifest()[..], export.tip());
    let mut vetting = Vetting::new(disk, claim, passed.as_deref(), by.store.view())?;
    while vetting.step()? == Progress::Worked {}
    Ok(())
}

#[test]
fn a_sound_store_passes_wherever_its_merges_have_got_to_unless_the_horizon_is_past_it() {
    let (mut whole, mut partial, mut merging) = (0, 0, 0);
    for seed in 0..20 {
        let (mut model, mut publisher, mut other) =
            (Model::new(seed), Node::new(seed), Node::new(seed));
        let mut passed = None;
        for _ in 0..12 {
            model.append_random(25);
            publisher.catch_up(&mut model).unwrap();
            let export = publisher.store.export();
            merging += publisher.store.stats().merges;
            model.append_random(3);
            other.catch_up(&mut model).unwrap();
            match vet(&publisher, &export, passed.as_ref(), &other) {
                Err(VettingError::Own(StoreError::BeforeHorizon { .. })) => continue,
                outcome => outcome.unwrap(),
            }
            *if passed.replace(export).is_some() { &mut partial } else { &mut whole } += 1;
        }
    }
    assert!(whole == 20 && partial > 100 && merging > 0, "{whole} {partial} {merging}");
}

#[test]
fn one_changed_byte_in_a_new_file_fails() {
    let (mut model, mut publisher, mut other) = (Model::new(1), Node::new(1), Node::new(2));
    model.append_random(100);
    publisher.settle(&mut model);
    other.catch_up(&mut model).unwrap();
    let export = publisher.store.export();
    for (id, bytes) in export.files() {
        let (file, mut byte) = (publisher.disk.open(&id.to_string()).unwrap(), [0]);
        file.read_at(bytes / 2, &mut byte).unwrap();
        file.write_at(bytes / 2, &[byte[0] ^ 1]).unwrap();
        assert!(matches!(vet(&publisher, &export, None, &other), Err(VettingError::Theirs(_))));
        file.write_at(bytes / 2, &byte).unwrap();
    }
    vet(&publisher, &export, None, &other).unwrap();
}

/// Entry `odd` has another value, reason or key than its fellows, or writes nothing. The fifth kind is sound.
#[test]
fn one_misapplied_entry_fails_with_or_without_an_earlier_vetting() {
    let fill = |node: &Node, positions: std::ops::Range<u64>, odd: (u64, u8)| {
        for number in positions {
            let (position, time, mut entry) =
                (Position::new(number), Timestamp(number as i64), Vec::new());
            let is_odd = |kind| odd == (number, kind);
            let key = [0, 0, 1, 0, number as u8, u8::from(is_odd(0))];
            let write = Write {
                op: Op::Insert,
                key: &key,
                value: if is_odd(1) { b"99mg" } else { b"10mg" },
            };
            let label =
                Label { reason: if is_odd(2) { "slip" } else { "fill" }, ..Label::default() };
            Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut entry);
            Body::encode(label, Some(write).filter(|_| !is_odd(3)), &mut entry);
            let mut batch = BatchBuilder::default();
            batch.push(&entry);
            node.store.apply(&batch.finish(), Tip { position, ..Tip::ORIGIN }).unwrap();
        }
        node.store.flush().unwrap();
        node.store.export()
    };
    let other = Node::new(0);
    fill(&other, 1..50, (0, 0));
    for odd in [21, 30, 40].into_iter().flat_map(|at| (0..5).map(move |kind| (at, kind))) {
        let publisher = Node::new(1);
        let (passed, export) = (fill(&publisher, 1..21, odd), fill(&publisher, 21..41, odd));
        for passed in [None, Some(&passed)] {
            match vet(&publisher, &export, passed, &other) {
                Ok(()) => assert_eq!(odd.1, 4),
                Err(error) => assert!(matches!(error, VettingError::Differs(_)) && odd.1 < 4),
            }
        }
    }
}

/// One old run is cleaned up, before two that stay as they are and have nearly all the rows.
#[test]
fn only_the_spans_that_changed_are_read() {
    let options = Options { block_bytes: 256, ..Options::default() };
    let (mut model, mut publisher) = (Model::new(2), Node::with(1, options.clone()));
    let (other, mut horizon) = (Node::with(2, options), Position::ORIGIN);
    model.horizon_moves = 0.0;
    for entries in [100, 3000, 3000] {
        model.append_random(entries);
        publisher.apply(&model, entries);
        publisher.store.flush().unwrap();
        horizon = if entries == 100 { publisher.applied() } else { horizon };
    }
    let passed = publisher.store.export();
    model.move_horizon(horizon);
    other.apply(&model, 7000);
    publisher.settle(&mut model);
    assert_eq!(publisher.store.stats().cleaned, horizon);
    let export = publisher.store.export();
    let [whole, changed] = [None, Some(&passed)].map(|passed| {
        let before = publisher.disk.reads();
        vet(&publisher, &export, passed, &other).unwrap();
        publisher.disk.reads() - before
    });
    assert!(changed * 10 < whole, "{changed} reads, against {whole}");
}

/// The earlier snapshot is sound. The next has the same newer run, but an older one of another history.
#[test]
fn a_changed_old_run_is_compared_though_the_runs_after_it_have_passed() {
    // The horizon is at the origin, inside the old run, at its end, or inside the newer one.
    for (horizon, is_sound) in [0, 5, 10, 15].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let filled = |cut: usize, dose: &[u8]| {
            let (mut model, node) = (Model::new(1), Node::with(1, Options::default()));
            for number in 1..20 {
                let value = if number == 3 { dose } else { b"10mg" };
                model.append([(key_of(1, number), (Op::Insert, value.to_vec()))].into());
            }
            model.move_horizon(Position::new(horizon));
            for entries in [cut, 10 - cut, 10].into_iter().filter(|&it| it > 0) {
                let (batch, tip) = model.batch(node.applied(), entries);
                node.store.apply(&batch, Tip { position: tip.position, ..Tip::ORIGIN }).unwrap();
                node.store.flush().unwrap();
            }
            node
        };
        let (sound, publisher) =
            (filled(0, b"10mg"), filled(4, if is_sound { b"10mg" } else { b"99mg" }));
        let (passed, export) = (sound.store.export(), publisher.store.export());
        let files = |it: &Export| Vec::from_iter(it.files().map(|file| file.0));
        assert!(files(&export).iter().any(|it| files(&passed).contains(it)), "they share no run");
        match vet(&publisher, &export, Some(&passed), &sound) {
            Ok(()) => assert!(is_sound, "it passed with the horizon at {horizon}"),
            Err(error) => assert!(!is_sound && matches!(error, VettingError::Differs("rows"))),
        }
    }
}
