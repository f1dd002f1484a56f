//! Each way for a cache to lose or misstate data, planted, must be caught.

use super::{Seen, faults, wrong_bytes_are_replaced};
use crate::planted::expect_caught_by;

fn expect_caught(bug: &'static str, words: &[&str]) {
    expect_caught_by(|seed| faults(seed, &mut Seen::default()), bug, words);
}

/// An answer differs from the model's, or an entry's stamp is gone.
const WRONG: &[&str] = &["left == right", "no run holds the stamp"];

#[test]
fn a_wrong_fetch_that_is_taken_for_damage() {
    expect_caught("cache-miss-is-damage", &["is damaged"]);
}

#[test]
fn fetched_bytes_that_are_not_checked() {
    expect_caught("cache-trusts-fetch", &["left == right", "out of range", "out of bounds"]);
}

#[test]
fn wrong_bytes_that_stay_in_the_cache() {
    expect_caught_by(|_| wrong_bytes_are_replaced(), "cache-keeps-wrong", &["fetches again"]);
}

#[test]
fn unpublished_versions_that_go_with_the_published() {
    expect_caught("cache-drops-unpublished", WRONG);
}

#[test]
fn an_older_snapshot_that_is_adopted() {
    expect_caught("cache-adopts-older", &["own runs need a fetch", "called damaged"]);
}

#[test]
fn an_own_run_that_needs_a_published_dictionary() {
    expect_caught("cache-borrows-dictionary", &["own runs need a fetch", "called damaged"]);
}

#[test]
fn a_merge_of_runs_that_are_being_replaced() {
    expect_caught("cache-merges-under-adoption", WRONG);
}

#[test]
fn a_snapshot_that_is_let_go_under_its_reader() {
    expect_caught("cache-forgets-readers", &["snapshot was deleted"]);
}
