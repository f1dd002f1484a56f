use daybook_disk::Disk;
use daybook_evidence::LogCopy;
use daybook_evidence::verify::{Against, Fault, Span, check_log};
use daybook_format::protocol::Stretch;
use daybook_format::{Position, Tip};
use daybook_proof::{Entries, EntriesError, TreeFiles};

use crate::forge::{History, at, open};

fn truth() -> History {
    History::new(600, 100, 10)
}

fn span(first: u64, last: u64) -> Span {
    Span { first: at(first), last: at(last) }
}

/// Entries between the true log's stored hashes, in frames of 50 whose checksums all pass.
struct Reframed(History, Vec<Tip>);

impl Entries for Reframed {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let (first, end) =
            (after.get() as usize, (last.get() as usize).min((after.get() as usize / 50 + 1) * 50));
        Ok(Stretch { before: self.1[first], entries: self.0.batch(first..end), after: self.1[end] })
    }
}

impl LogCopy for Reframed {
    fn last(&self) -> Position {
        at(self.0.0.len() as u64)
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        Ok(())
    }
}

fn reframed(forged: History) -> Fault {
    check_log(&Reframed(forged, truth().tips()), Against::default()).unwrap_err()
}

#[test]
fn a_true_log_passes_and_says_how_far_each_witness_went() {
    let (truth, shorter) = (truth(), History(truth().0[..500].to_vec()));
    let checkpoints = &[truth.checkpoint(300), truth.checkpoint(0), truth.checkpoint(256)];
    let other = Reframed(shorter, truth.tips());
    let found = check_log(&truth.log(), Against { checkpoints, other: Some(&other) }).unwrap();
    assert_eq!((found.tip.position, found.stored_tree), (at(601), at(601)));
    assert_eq!((found.checkpointed, found.compared), (at(300), at(500)));
}

#[test]
fn a_copy_without_its_vote_confirms_nothing() {
    let disk = truth().edited(|deeds| deeds[0].actor = "forger").log_disk();
    disk.remove("vote").unwrap();
    let against = Against { checkpoints: &[], other: Some(&open(&disk)) };
    let fault = check_log(&truth().log(), against).unwrap_err();
    assert!(fault.to_string().contains("`vote`"), "{fault}");
}

#[test]
fn a_forger_who_mends_only_the_checksums_is_caught_by_the_log_alone() {
    let truth = truth();
    let altered = reframed(truth.edited(|deeds| deeds[400].writes[0].2[0] = b'!'));
    assert!(matches!(altered, Fault::Unchained(found) if found == span(401, 401)), "{altered}");
    let dropped = reframed(truth.edited(|deeds| drop(deeds.remove(411))));
    assert!(
        matches!(dropped, Fault::Misplaced { position, .. } if position == at(412)),
        "{dropped}"
    );
    let swapped = reframed(truth.edited(|deeds| deeds.swap(411, 412)));
    assert!(
        matches!(swapped, Fault::Misplaced { position, .. } if position == at(412)),
        "{swapped}"
    );
    let backdated = reframed(truth.edited(|deeds| deeds[411].time = 5));
    assert!(matches!(backdated, Fault::Backward(position) if position == at(412)), "{backdated}");
}

#[test]
fn a_forger_who_mends_the_chain_too_is_caught_by_the_stored_tree() {
    let truth = truth();
    let head = truth.log_disk().read(TreeFiles::HEAD).unwrap().unwrap();
    let fault = |forged: History| {
        let disk = forged.log_disk();
        disk.replace(TreeFiles::HEAD, &head).unwrap();
        check_log(&open(&disk), Against::default()).unwrap_err()
    };
    for (index, expected) in [(411, span(257, 512)), (555, span(556, 556))] {
        let found = fault(truth.edited(|deeds| deeds[index].actor = "doctor"));
        assert!(matches!(found, Fault::Tree { span, .. } if span == expected), "{found}");
    }
    let cut = fault(truth.edited(|deeds| deeds.truncate(300)));
    assert!(matches!(cut, Fault::Cut { last, .. } if last == at(301)), "{cut}");
}

#[test]
fn a_forger_who_mends_everything_is_caught_by_a_checkpoint_and_placed_by_another_copy() {
    let truth = truth();
    let forgeries = [
        ("alter", truth.edited(|deeds| deeds[411].writes[0].2[0] = b'!')),
        ("drop", truth.edited(|deeds| drop(deeds.remove(411))).renumbered()),
        ("reorder", truth.edited(|deeds| deeds.swap(411, 450)).renumbered()),
        ("insert", truth.edited(|deeds| deeds.insert(411, deeds[7].clone())).renumbered()),
        ("append", truth.edited(|deeds| deeds[411..].fill(truth.0[7].clone())).renumbered()),
        ("fork", truth.edited(|deeds| deeds[411..].iter_mut().for_each(|it| it.actor = "doctor"))),
    ];
    let checkpoints = &[truth.checkpoint(400), truth.checkpoint(420), truth.checkpoint(590)];
    let copy = truth.log();
    for (kind, forged) in forgeries {
        let forged = forged.log();
        check_log(&forged, Against::default()).expect("by itself it is consistent");
        let fault = check_log(&forged, Against { checkpoints, other: None }).unwrap_err();
        assert!(
            matches!(fault, Fault::Checkpoint(found) if found == span(401, 420)),
            "{kind}: {fault}"
        );
        let fault = check_log(&forged, Against { checkpoints, other: Some(&copy) }).unwrap_err();
        assert!(matches!(fault, Fault::Forked(found) if found == at(412)), "{kind}: {fault}");
    }
}

#[test]
fn a_log_that_is_cut_short_of_a_checkpoint_is_caught() {
    let truth = truth();
    let cut = truth.edited(|deeds| deeds.truncate(300)).log();
    let against = Against { checkpoints: &[truth.checkpoint(500)], other: None };
    let fault = check_log(&cut, against).unwrap_err().to_string();
    assert_eq!(fault, "entries are missing from position 302 on: a checkpoint covers 500");
}

#[test]
fn a_flipped_bit_or_a_lost_segment_is_named_by_its_file() {
    let sound = History::new(66_000, 100, 1).log_disk();
    let names = sound.list().unwrap();
    let files = [&names[3], "tree-1", TreeFiles::HEAD];
    for file in files {
        let disk = std::sync::Arc::new(sound.copy(1));
        assert!(disk.flip_bit(file, 200, 2));
        let fault = check_log(&open(&disk), Against::default()).unwrap_err().to_string();
        assert!(fault.contains(file), "{file}: {fault}");
    }
    for file in &files[..2] {
        let disk = std::sync::Arc::new(sound.copy(1));
        disk.remove(file).unwrap();
        let fault = check_log(&open(&disk), Against::default()).unwrap_err().to_string();
        assert!(fault.contains(file), "{file}: {fault}");
    }
}
