//! A base and the later entries answer as the whole log does, and keep nothing that had expired.

use std::collections::BTreeSet;

use daybook_format::protocol::cut::{BaseIndex, Cut};
use daybook_format::{ClusterId, KeyRange, Op, Position};
use daybook_store::{
    BaseLookup, BaseSizes, BaseWriter, Reader, Result, Stamp, StoreError, VettingError, View,
};
use rand::Rng;

use crate::harness::{Node, digest, drain};
use crate::model::{Model, key_of};
use crate::repair::{repair_from, spoil};
use crate::vetting::vet;

const SIZES: BaseSizes = BaseSizes { piece_bytes: 300, marked_entries: 70 };

struct Base {
    index: BaseIndex,
    pieces: Vec<Vec<u8>>,
}

impl Base {
    fn of(view: View, model: &Model, cut: Position, sizes: BaseSizes) -> Self {
        let mut writer = BaseWriter::at(view, model.entry(cut).tip, sizes).unwrap();
        let pieces = std::iter::from_fn(|| writer.next_piece().unwrap()).collect();
        Self { index: writer.finish().unwrap(), pieces }
    }

    fn piece(&self, number: u64) -> &[u8] {
        &self.pieces[number as usize - 1]
    }

    fn load_into(&self, node: &Node) -> Result<()> {
        let mut loader = node.store.load_base(self.index.clone())?;
        loader.wanted().try_for_each(|number| loader.take(self.piece(number)))?;
        loader.install()
    }

    fn look_up(&self, mut lookup: BaseLookup) -> BaseLookup {
        while let Some(number) = lookup.wanted() {
            lookup.take(self.piece(number)).unwrap();
        }
        lookup
    }
}

/// Adds entries, and moves the horizon to a random later position. Returns that.
fn go_on_to_a_cut(model: &mut Model) -> Position {
    model.horizon_moves = 0.02;
    let count = model.random.random_range(1..400);
    model.append_random(count);
    let earliest = model.last().horizon.next().min(model.last().tip.position);
    let cut = model.any_position(earliest, model.last().tip.position);
    model.move_horizon(cut);
    cut
}

fn commit(model: &mut Model, base: &Base) {
    model.append(
        [(Cut::KEY.to_vec(), (Op::Update, base.index.cut().value(ClusterId([1; 16]))))].into(),
    );
    model.horizon_moves = 0.0;
    model.append_random(40);
}

/// The stamp that a base must keep, worked out from the model.
fn kept_stamps(model: &Model, cut: Position) -> Vec<Stamp> {
    let live: BTreeSet<_> = model.scan(&KeyRange::all(), cut).iter().map(|row| row.1).collect();
    let kept = |entry: &crate::model::Entry| match entry.tip.position {
        position if position > cut || live.contains(&position) => entry.stamp.clone(),
        _ => Stamp { time: entry.stamp.time, ..Stamp::default() },
    };
    model.entries[1..].iter().map(kept).collect()
}

fn assert_answers(view: &View, model: &Model, cut: Position) {
    let (all, tip) = (KeyRange::all(), model.last().tip);
    assert_eq!((view.tip(), view.horizon(), view.cut()), (tip, cut, cut));
    for at in (cut.get()..=tip.position.get()).map(Position::new) {
        let snapshot = view.at(at).unwrap();
        let rows = model.scan(&all, at);
        assert_eq!(drain(snapshot.scan(&all)).unwrap(), rows, "rows at {at}");
        assert_eq!(drain(snapshot.history(&all)).unwrap(), model.history(&all, cut, at));
        assert_eq!(drain(snapshot.diff(&all, cut, at)).unwrap(), model.diff(&all, cut, at));
        for (key, position, ..) in rows.iter().step_by(5) {
            assert_eq!(snapshot.get(key).unwrap().map(|it| it.position), Some(*position));
            assert_eq!(snapshot.stamp(*position).unwrap(), model.entry(*position).stamp);
        }
    }
    let stamps = view.stamps(Position::ORIGIN).map(|it| it.unwrap().1);
    assert_eq!(Vec::from_iter(stamps), kept_stamps(model, cut));
}

#[test]
fn a_base_and_the_later_entries_answer_as_the_whole_log_does_through_two_cuts() {
    for seed in 0..12 {
        let (mut model, mut whole, mut made) = (Model::new(seed), Node::new(seed), Node::new(seed));
        for _ in 0..2 {
            let cut = go_on_to_a_cut(&mut model);
            whole.catch_up(&mut model).unwrap();
            made.settle(&mut model);
            let base = Base::of(whole.store.view(), &model, cut, SIZES);
            let in_one_pass = BaseSizes { marked_entries: 1 << 20, ..SIZES };
            let other = Base::of(made.store.view(), &model, cut, in_one_pass);
            assert!(base.index == other.index && base.pieces == other.pieces, "seed {seed}");
            commit(&mut model, &base);

            base.load_into(&made).unwrap();
            assert!(matches!(
                made.store.view().at(cut.previous()),
                Err(StoreError::BeforeHorizon { .. })
            ));
            made.disk.lose_power();
            made.reopen();
            made.catch_up(&mut model).unwrap();
            assert_answers(&made.store.view(), &model, cut);
            made.settle(&mut model);
            made.assert_tidy();
            assert_answers(&made.store.view(), &model, cut);
            while made.store.scrub_step().unwrap() == daybook_store::Progress::Worked {}

            whole.catch_up(&mut model).unwrap();
            vet(&made, &made.store.export(), None, &whole).unwrap();
            vet(&whole, &whole.store.export(), None, &made).unwrap();
            let [ours, theirs] = [&made, &whole].map(|it| it.store.view());
            let alike = |view: &View, other: &View| {
                digest(&view.comparable_with(other.cut()).unwrap(), view.tip().position, cut)
            };
            assert_eq!(alike(&ours, &theirs), alike(&theirs, &ours));
        }
    }
}

pub fn repairs_beside_a_base(seed: u64) {
    let mut model = Model::new(seed);
    let [mut whole, mut made, mut alike] = [0, 1, 2].map(|number| Node::new(seed + number));
    let cut = go_on_to_a_cut(&mut model);
    whole.catch_up(&mut model).unwrap();
    let base = Base::of(whole.store.view(), &model, cut, SIZES);
    commit(&mut model, &base);
    [&made, &alike].iter().for_each(|node| base.load_into(node).unwrap());
    [&mut whole, &mut made, &mut alike].iter_mut().for_each(|node| node.settle(&mut model));
    for _ in 0..10 {
        let file = spoil(&made, &mut model).unwrap();
        let refused = repair_from((&made.store, &whole.store), file, || {});
        assert!(matches!(refused, Err(StoreError::BadTransfer { .. })), "another base was taken");
        let (repair, _) = repair_from((&made.store, &alike.store), file, || {}).unwrap().unwrap();
        repair.install().unwrap();
    }
    assert_answers(&made.store.view(), &model, cut);
}

#[test]
fn a_file_is_repaired_only_from_a_store_of_the_same_base() {
    (0..6).for_each(repairs_beside_a_base);
}

#[test]
fn a_search_of_the_pieces_finds_every_row_and_stamp() {
    for seed in 0..6 {
        let (mut model, mut node) = (Model::new(seed), Node::new(seed));
        let cut = go_on_to_a_cut(&mut model);
        node.catch_up(&mut model).unwrap();
        let (base, stamps) =
            (Base::of(node.store.view(), &model, cut, SIZES), kept_stamps(&model, cut));
        for key in (0..4).flat_map(|space| (0..150).map(move |number| key_of(space, number))) {
            let found = base.look_up(BaseLookup::of_key(base.index.clone(), &key)).version();
            assert_eq!(found, node.store.view().at(cut).unwrap().get(&key).unwrap());
        }
        for (position, stamp) in (1..=cut.get()).map(Position::new).zip(stamps) {
            let lookup = base.look_up(BaseLookup::of_stamp(base.index.clone(), position));
            assert_eq!(lookup.stamp(), Ok(stamp));
        }
    }
}

#[test]
fn an_altered_swapped_or_missing_piece_is_refused_and_changes_nothing() {
    let (mut model, mut node) = (Model::new(2), Node::new(2));
    model.append_random(300);
    model.move_horizon(model.last().tip.position);
    node.settle(&mut model);
    let base = Base::of(node.store.view(), &model, model.last().horizon, SIZES);
    for place in 0..base.pieces.len() {
        let (mut altered, mut swapped) = (base.pieces.clone(), base.pieces.clone());
        altered[place][9] ^= 1;
        swapped.swap(place, (place + 1) % base.pieces.len());
        for pieces in [altered, swapped] {
            let outcome = Base { index: base.index.clone(), pieces }.load_into(&node);
            assert!(matches!(outcome, Err(StoreError::BadTransfer { .. })), "piece {place}");
        }
    }
    let mut loader = node.store.load_base(base.index.clone()).unwrap();
    let wanted = Vec::from_iter(loader.wanted());
    wanted[..wanted.len() - 1].iter().for_each(|&it| loader.take(base.piece(it)).unwrap());
    assert!(matches!(loader.install(), Err(StoreError::BadTransfer { .. })));
    node.settle(&mut model);
    node.assert_tidy();
    assert_eq!(
        (node.store.view().cut(), node.store.durable()),
        (Position::ORIGIN, model.last().tip)
    );
}

#[test]
fn vetting_refuses_a_base_that_lacks_a_row_or_that_the_log_has_not_cut_at() {
    let (mut model, mut whole, mut made) = (Model::new(2), Node::new(1), Node::new(2));
    model.append_random(200);
    let cut = model.last().tip.position;
    model.move_horizon(cut);
    whole.catch_up(&mut model).unwrap();
    let base = Base::of(whole.store.view(), &model, cut, SIZES);
    base.load_into(&made).unwrap();
    let outcome = vet(&made, &made.store.export(), None, &whole);
    assert!(matches!(outcome, Err(VettingError::Differs("cuts"))), "{outcome:?}");

    commit(&mut model, &base);
    whole.catch_up(&mut model).unwrap();
    vet(&made, &made.store.export(), None, &whole).unwrap();
    let mut short = base;
    short.pieces.remove(3);
    short.index.pieces.remove(3);
    short.load_into(&made).unwrap();
    made.catch_up(&mut model).unwrap();
    let outcome = vet(&made, &made.store.export(), None, &whole);
    assert!(matches!(outcome, Err(VettingError::Differs("rows"))), "{outcome:?}");
}
