//! Proving the checkers: with any one known bug planted, some random seed must fail.

use std::ops::Range;

use daybook_format::probe;

use crate::{FIRST_WITNESSED_SEED, campaign, run};

/// Every name that the log, the store and the projection pass to [`probe::planted`].
pub const PLANTED_BUGS: &[&str] = &include!(concat!(env!("OUT_DIR"), "/planted_bugs.rs"));

#[derive(Clone, Debug)]
pub struct Catch {
    pub seed: u64,
    pub violation: String,
}

/// Where the seeds begin that can meet this bug.
pub fn first_seed_for(bug: &str) -> u64 {
    if bug.starts_with("trim-") {
        return crate::FIRST_ARCHIVED_SEED;
    }
    if bug.starts_with("witness-") { FIRST_WITNESSED_SEED } else { 0 }
}

/// Runs `story` with a bug planted on this thread. Without [`probe::CAN_PLANT`], nothing is.
pub fn with_bug<T>(bug: &'static str, story: impl FnOnce() -> T) -> T {
    probe::plant(bug);
    let result = story();
    probe::plant("");
    result
}

/// The first of `seeds` that fails with this bug and passes without it.
///
/// A missed time bound does not count: every planted bug must be seen to break a safety check.
pub fn hunt(bug: &'static str, seeds: Range<u64>) -> Option<Catch> {
    let mut caught = None;
    let one = |seed| with_bug(bug, || run(seed, false));
    campaign(seeds, one, |seed, report| {
        let violation = report.violation.filter(|violation| !violation.contains("healing"));
        caught = violation
            .filter(|_| run(seed, false).violation.is_none())
            .map(|violation| Catch { seed, violation });
        caught.is_none()
    });
    caught
}
