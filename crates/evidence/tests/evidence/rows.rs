use std::sync::Arc;

use daybook_disk::{Disk, SimDisk};
use daybook_evidence::verify::{Fault, StoredRows};
use daybook_format::Time;
use daybook_store::{Options, Store};

use crate::forge::{History, at, row_forgeries, settle};

fn truth() -> History {
    History::new(600, 100, 10).with_horizon(250)
}

fn verify(stored: &History, truth: &History, log: &History) -> Result<u64, Fault> {
    let (store, disk) = stored.store(truth, 37, Options::tiny());
    settle(&store);
    let contents = || Vec::from_iter(disk.list().unwrap().iter().map(|it| disk.read(it).unwrap()));
    let before = contents();
    let outcome = StoredRows::open(disk.clone())?.compare(&log.log(), Arc::new(SimDisk::new(3)));
    assert!(contents() == before, "verifying wrote to the folder");
    outcome
}

#[test]
fn true_rows_match_a_replay_however_they_were_merged() {
    let truth = truth();
    assert_eq!(verify(&truth, &truth, &truth).unwrap(), 100 + 351);
}

#[test]
fn forged_rows_under_the_true_chain_hash_are_named_by_position() {
    let truth = truth();
    for (forged, expected) in row_forgeries(&truth) {
        let fault = verify(&forged, &truth, &truth).unwrap_err();
        assert!(
            matches!(fault, Fault::Rows { position, .. } if position == at(expected)),
            "{expected}: {fault}"
        );
    }
}

#[test]
fn a_forged_horizon_another_history_and_a_short_log_do_not_pass() {
    let (truth, hiding) = (truth(), History::new(600, 100, 10).with_horizon(500));
    let fault = verify(&hiding, &truth, &truth).unwrap_err();
    assert!(matches!(fault, Fault::Head { what: "retention horizon", .. }), "{fault}");
    let fault = verify(&truth, &hiding, &truth).unwrap_err();
    assert!(matches!(fault, Fault::Head { what: "chain hash", .. }), "{fault}");
    let fault = verify(&truth, &truth, &truth.edited(|deeds| deeds.truncate(9))).unwrap_err();
    assert!(fault.to_string().starts_with("the log ends at position 10"), "{fault}");
}

#[test]
fn damage_to_any_file_is_named_without_a_log() {
    let truth = truth();
    let (_, sound) = truth.store(&truth, 300, Options::default());
    for file in sound.list().unwrap() {
        let (flipped, lost) = (sound.copy(1), sound.copy(1));
        assert!(flipped.flip_bit(&file, 20, 1));
        lost.remove(&file).unwrap();
        for disk in [flipped, lost] {
            let fault = StoredRows::open(Arc::new(disk)).err().expect(&file).to_string();
            assert!(fault.contains(&file), "{file}: {fault}");
        }
    }
}

#[test]
fn a_store_that_stops_anywhere_in_its_first_flush_is_sound() {
    let (truth, disk) = (truth(), Arc::new(SimDisk::new(1)));
    let store = Store::open(disk.clone(), Options::tiny()).unwrap();
    store.apply(&truth.batch(0..600), truth.tips()[600]).unwrap();
    let mut has_seen_tables = false;
    while store.durable().position == at(0) {
        has_seen_tables |= disk.list().unwrap().iter().any(|name| name.ends_with(".run"));
        StoredRows::open(Arc::new(disk.copy(1))).unwrap();
        store.flush_step(Time(1)).unwrap();
    }
    assert!(has_seen_tables);
}
