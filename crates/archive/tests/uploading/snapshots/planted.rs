//! Each way to lose data, planted, must break the invariant that guards against it.

use std::panic::{AssertUnwindSafe, catch_unwind};

use daybook_format::probe::plant;

use crate::world::World;

const SEEDS: u64 = 200;

/// Each seed that fails with the bug, and what it says.
fn failures(bug: &'static str, scenario: fn(&World)) -> impl Iterator<Item = (u64, String)> {
    plant(bug);
    (0..SEEDS).filter_map(move |seed| {
        let panic = catch_unwind(AssertUnwindSafe(|| scenario(&World::new(seed)))).err()?;
        let said = panic.downcast_ref::<String>().map(|it| &**it).or(panic.downcast_ref().copied());
        Some((seed, said.unwrap().into()))
    })
}

fn expect_first(mut failures: impl Iterator<Item = (u64, String)>, words: &str) {
    let (seed, said) = failures.next().expect("it was not caught");
    assert!(said.contains(words), "seed {seed} failed otherwise: {said}");
    println!("it was caught by seed {seed}");
}

fn expect_caught(bug: &'static str, scenario: fn(&World), words: &str) {
    expect_first(failures(bug, scenario), words);
}

#[test]
fn a_snapshot_that_is_not_compared() {
    expect_caught("snapshot-not-compared", super::faults, "is wrong");
}

#[test]
fn a_publisher_that_confirms_itself() {
    expect_caught("publisher-confirms-itself", super::faults, "is wrong");
}

#[test]
fn old_pieces_that_are_assumed_to_be_there() {
    expect_caught("old-pieces-assumed", super::losses, "lacks a file");
}

#[test]
fn a_drill_that_acts_on_its_parents_archive() {
    expect_caught("heir-acts-for-parent", super::heir, "changed its parent's archive");
}

#[test]
fn uploads_that_are_collected_before_they_are_listed() {
    expect_caught("unlisted-uploads-collected", super::faults, "a file");
}

#[test]
fn a_late_deletion_that_hits_a_reused_name() {
    expect_caught("names-reused", super::faults, "a file");
}

#[test]
fn a_stalled_publisher_that_is_not_fenced() {
    // That also hides its snapshot from a restore, which may show before any file is lost.
    let failures = failures("publisher-not-fenced", super::faults);
    expect_first(failures.filter(|it| !it.1.contains("would miss the newest")), "a file");
}

#[test]
fn a_parent_that_deletes_under_a_restore() {
    expect_caught("deleted-under-restore", super::faults, "lacks a file");
}

#[test]
fn a_deletion_that_does_not_wait_for_a_lease() {
    expect_caught("lease-ignored", super::faults, "lacks a file");
}

#[test]
fn a_cache_that_takes_no_lease() {
    expect_caught("cache-takes-no-lease", super::loans::tenancy, "lacks a file");
}

#[test]
fn a_deletion_whose_decision_is_not_yet_archived() {
    expect_caught("decision-not-archived", super::faults, "lacks a file");
}

#[test]
fn a_grace_that_runs_from_a_proposal_and_not_from_its_commit() {
    expect_caught("grace-from-proposal", |_| super::stalls(), "lacks a file");
}
