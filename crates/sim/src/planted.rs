//! Proving the checkers: with any one known bug planted, some random seed must fail.

use std::ops::Range;

use daybook_format::probe;

use crate::{
    BROKEN_LINK_SEEDS, CACHED_SEEDS, FIRST_ARCHIVED_SEED, FIRST_SQL_SEED, FIRST_WITNESSED_SEED,
    OLD_READS_SEEDS, REPAIR_SEEDS, SITE_SEEDS, campaign, run,
};

/// Every name that the log, the store and the projection pass to [`probe::planted`].
pub const PLANTED_BUGS: &[&str] = &include!(concat!(env!("OUT_DIR"), "/planted_bugs.rs"));

const OF_CACHES: &[&str] = &include!(concat!(env!("OUT_DIR"), "/bugs_of_caches.rs"));

#[derive(Clone, Debug)]
pub struct Catch {
    pub seed: u64,
    pub violation: String,
}

/// Where the seeds begin that can meet this bug.
pub fn first_seed_for(bug: &str) -> u64 {
    match bug.split_once('-') {
        _ if OF_CACHES.contains(&bug) => CACHED_SEEDS.start,
        Some(("witness", _)) => FIRST_WITNESSED_SEED,
        Some(("excuse", _)) => crate::EXCUSED_SEEDS.start,
        Some(("trim", _)) => FIRST_ARCHIVED_SEED,
        Some(("link" | "silence", _)) => BROKEN_LINK_SEEDS.start,
        Some(("repair", _)) => REPAIR_SEEDS.start,
        Some(("site", _)) => SITE_SEEDS.start,
        Some(("sql", _)) => FIRST_SQL_SEED,
        Some(("reads", _)) => OLD_READS_SEEDS.start,
        _ => 0,
    }
}

/// The bug that is planted on this thread, for the threads that work for it.
pub(crate) fn planted_here() -> &'static str {
    PLANTED_BUGS.iter().copied().find(|bug| probe::planted(bug)).unwrap_or_default()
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
