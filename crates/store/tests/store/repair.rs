//! One decayed file is replaced from a peer's versions, however differently the two are cleaned up.

use std::cell::RefCell;
use std::collections::BTreeSet;

use daybook_disk::Disk;
use daybook_format::{KeyRange, Position, probe};
use daybook_store::{FileId, Options, Progress, Reader, Remedy, Repair, Result, Store, StoreError};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::harness::{Node, check_all, check_some, drain};
use crate::model::Model;

/// Flips a bit in a random table, or removes it, and has the scrub find that.
pub fn spoil(node: &Node, model: &mut Model) -> Option<FileId> {
    let is_table = |(file, _): &(FileId, u64)| {
        node.disk.read(&file.to_string()).unwrap().unwrap().starts_with(b"daytabl")
    };
    let tables = Vec::from_iter(node.store.export().files().filter(is_table));
    let &(file, bytes) = tables.choose(&mut model.random)?;
    node.disk.flip_bit(&file.to_string(), model.random.random_range(0..bytes), 3);
    while node.store.damage().is_none() {
        _ = node.store.scrub_step();
    }
    if model.random.random_bool(0.2) {
        node.disk.remove(&file.to_string()).unwrap();
    }
    assert_eq!(node.store.remedy().unwrap(), Some(Remedy::Repair(file)));
    Some(file)
}

/// Calls `meanwhile` before each parcel or step, and returns the bytes that were fetched.
pub fn repair_from(
    (store, donor): (&Store, &Store),
    file: FileId,
    mut meanwhile: impl FnMut(),
) -> Result<Option<(Repair, usize)>> {
    let (donation, mut fetched) = (donor.donate(1), 0);
    let Some(mut repair) = store.begin_repair(file, donation.terms())? else { return Ok(None) };
    while !repair.is_complete() {
        meanwhile();
        if let Some(wanted) = repair.wanted() {
            let (parcel, _) = donation.parcel(wanted)?;
            fetched += parcel.len();
            repair.take(&parcel)?;
        }
        repair.step()?;
    }
    Ok(Some((repair, fetched)))
}

fn unless_decayed(outcome: Result<()>) {
    assert!(outcome.as_ref().err().is_none_or(StoreError::is_decay), "{outcome:?}");
}

/// Three stores merge and clean up at their own pace, and repair files from each other.
fn repairs(seed: u64) {
    let mut model = Model::new(seed);
    model.horizon_moves = [0.03, 0.01, 0.0][seed as usize / 3 % 3];
    model.deletes = 0.4;
    let mut nodes = [0, 1, 2].map(|number| {
        // Only the first cleans up, unless an ordinary merge does.
        let cleanup_delay = Options::tiny().cleanup_delay * [1, 1000, 1000][number];
        let fan_in = [3, 5, 8][number];
        Node::with(seed + number as u64, Options { cleanup_delay, fan_in, ..Options::tiny() })
    });
    for _ in 0..60 {
        model.append_random(8);
        for node in &mut nodes {
            let steps = [0, 10, 100][model.random.random_range(0..3)];
            (0..steps).for_each(|_| node.step(&mut model).unwrap());
        }
        let number = model.random.random_range(0..3);
        let others = [1, 2].map(|step| (number + step) % 3);
        let [node, donor] =
            nodes.get_disjoint_mut([number, others[model.random.random_range(0..2)]]).unwrap();
        let Some(file) = spoil(node, &mut model) else { continue };
        let (before, stores) = (node.store.view(), (node.store.clone(), donor.store.clone()));
        while node.store.damage().is_some() {
            let meanwhile = || {
                unless_decayed(node.step(&mut model));
                unless_decayed(check_some(&node.store.view(), &mut model));
                donor.step(&mut model).unwrap();
            };
            match repair_from((&stores.0, &stores.1), file, meanwhile) {
                Ok(Some((repair, _))) => repair.install().unwrap(),
                Ok(None) => node.apply(&model, 10),
                Err(StoreError::BeyondTip { .. }) => donor.apply(&model, 10),
                Err(error) => panic!("{error}"),
            }
        }
        // A view from before goes on from the new files, unless the horizon has moved.
        match check_all(&before, &model) {
            outcome if before.horizon() == node.store.view().horizon() => outcome.unwrap(),
            outcome => unless_decayed(outcome),
        }
        drop((before, stores));
        if model.random.random_bool(0.5) {
            node.disk.lose_power();
            node.reopen();
        }
        check_all(&node.store.view(), &model).unwrap();
        (0..5).for_each(|_| check_some(&node.store.view(), &mut model).unwrap());
    }
    for node in &mut nodes {
        node.settle(&mut model);
        while node.store.scrub_step().unwrap() == Progress::Worked {}
        check_all(&node.store.view(), &model).unwrap();
        node.assert_tidy();
    }
}

#[test]
fn no_answer_is_wrong_during_or_after_a_repair() {
    (0..27).for_each(repairs);
    let reached = BTreeSet::from_iter(probe::take_reached().into_keys());
    for path in ["waits-for-horizon", "reaches-other-runs", "inside-a-merge", "installed"] {
        assert!(reached.contains(&*format!("repair-{path}")), "{path} is not among {reached:?}");
    }
}

/// Two stores of 600 entries, with no horizon.
fn settled_pair(model: &mut Model) -> [Node; 2] {
    model.horizon_moves = 0.0;
    model.append_random(600);
    [1, 2].map(|seed| {
        let mut node = Node::new(seed);
        node.settle(model);
        node
    })
}

fn wrong_donor(seed: u64) {
    let [mut model, mut other] = [2 + 3 * seed, 302 + 3 * seed].map(Model::new);
    let ([node, _], [donor, _]) = (settled_pair(&mut model), settled_pair(&mut other));
    let refusals = (0..10).filter(|_| {
        let mut node = Node { disk: node.disk.copy(0), store: node.store.clone(), ..Node::new(0) };
        node.reopen();
        let file = spoil(&node, &mut model).unwrap();
        let outcome = repair_from((&node.store, &donor.store), file, || {});
        matches!(outcome, Err(StoreError::BadTransfer { .. }))
    });
    // A file whose own stamps are unreadable has no tally to check.
    assert!(refusals.count() >= 7, "another log's versions were taken");
}

#[test]
fn versions_that_do_not_match_the_tally_are_refused() {
    wrong_donor(0);
}

#[test]
fn a_spoiled_parcel_is_refused() {
    let mut model = Model::new(2);
    let [node, donor] = settled_pair(&mut model);
    let (file, donation) = (spoil(&node, &mut model).unwrap(), donor.store.donate(1));
    let begin = || node.store.begin_repair(file, donation.terms()).unwrap().unwrap();
    let wanted = begin().wanted().unwrap().clone();
    let (parcel, _) = donation.parcel(&wanted).unwrap();
    for index in 8..parcel.len() {
        let mut spoiled = parcel.to_vec();
        spoiled[index] ^= 0xff;
        assert!(matches!(begin().take(&spoiled), Err(StoreError::BadTransfer { .. })), "{index}");
    }
    assert!(donor.store.donate(2).parcel(&wanted).is_err(), "another donation has answered");
}

#[test]
fn a_scan_waits_for_the_repair_and_goes_on() {
    thread_local!(static STORES: RefCell<Option<(Store, Store, FileId)>> = RefCell::default());
    let mut model = Model::new(2);
    let [node, donor] = settled_pair(&mut model);
    let file = spoil(&node, &mut model).unwrap();
    node.disk.remove(&file.to_string()).ok();
    let mut node = node;
    node.reopen();
    let (snapshot, all) = (node.store.view().latest(), KeyRange::all());
    assert!(check_all(snapshot.view(), &model).unwrap_err().is_decay());
    STORES.set(Some((node.store.clone(), donor.store.clone(), file)));
    node.store.wait_for_repairs(|is_over| {
        if let Some((store, donor, file)) = STORES.take() {
            assert!(!is_over());
            repair_from((&store, &donor), file, || {}).unwrap().unwrap().0.install().unwrap();
        }
        assert!(is_over());
        false
    });
    check_all(snapshot.view(), &model).unwrap();
    let expected = model.history(&all, Position::ORIGIN, snapshot.position());
    assert_eq!(drain(snapshot.history(&all)).unwrap(), expected);
    assert!(STORES.take().is_none());
}

#[test]
fn a_dictionary_is_written_again_from_memory_or_else_the_store_is_rebuilt() {
    let mut model = Model::new(2);
    let [mut node, _] = settled_pair(&mut model);
    let is_dictionary =
        |name: &String| node.disk.read(name).unwrap().unwrap().starts_with(b"daydict");
    let name = node.run_files().into_iter().find(is_dictionary).unwrap();
    for remedy in [None, Some(Remedy::Rebuild)] {
        node.disk.flip_bit(&name, 10, 0);
        if remedy.is_some() {
            node.reopen();
        }
        while node.store.damage().is_none() {
            _ = node.store.scrub_step();
        }
        assert_eq!(node.store.remedy().unwrap(), remedy);
        node.reopen();
        assert_eq!(check_all(&node.store.view(), &model).is_ok(), remedy.is_none());
    }
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use super::{repairs, wrong_donor};
    use crate::base::repairs_beside_a_base;
    use crate::planted::expect_caught_by;

    #[test]
    fn a_row_that_outlives_its_dropped_delete() {
        expect_caught_by(repairs, "repair-leaves-older-runs", &["left == right"]);
    }

    #[test]
    fn a_row_that_comes_back_under_a_dropped_delete() {
        expect_caught_by(repairs, "repair-leaves-later-runs", &["left == right"]);
    }

    #[test]
    fn a_donor_that_has_dropped_what_this_store_retains() {
        expect_caught_by(repairs, "repair-ahead-of-horizon", &["left == right", "its tally"]);
    }

    #[test]
    fn a_donor_of_another_base() {
        expect_caught_by(repairs_beside_a_base, "repair-from-any-base", &["another base"]);
    }

    #[test]
    fn a_tally_that_is_not_checked() {
        expect_caught_by(wrong_donor, "repair-ignores-tally", &["another log's"]);
    }
}
