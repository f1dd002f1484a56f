//! Which runs to merge next.

use std::sync::Arc;

use daybook_format::{Position, probe};

use crate::Options;
use crate::layout::Layout;
use crate::run::Run;

/// For small runs, which cost little to rewrite, and for old ones, whose filters may not fit in
/// memory, so that each can cost a lookup a read from the disk.
const NARROW_FAN_IN: usize = 4;

/// In a lull, a middle tier merges when it is this many times short of full. What a burst has left
/// is then not merged in the middle of the next, and reads have fewer runs to ask.
const LULL_DISCOUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Small(u32),
    Middle(u32),
    Old(u32),
}

/// A run's tier, and how many runs of that tier to merge.
fn tier(versions: u64, options: &Options) -> (Tier, usize) {
    let narrow = NARROW_FAN_IN.min(options.fan_in);
    let level = |floor: u64, fan_in: usize| (versions / floor.max(1)).checked_ilog(fan_in as u64);
    if let Some(level) = level(options.old_run_versions, narrow) {
        (Tier::Old(level), narrow)
    } else if let Some(level) = level(options.small_run_versions, options.fan_in) {
        (Tier::Middle(level), options.fan_in)
    } else {
        (Tier::Small(level(1, narrow).unwrap_or(0)), narrow)
    }
}

/// Where the newest run that is not small ends. It stands still during a lull.
pub fn end_of_burst(layout: &Layout, options: &Options) -> Option<Position> {
    let newest = layout.runs.iter().rfind(|run| run.tally.versions >= options.small_run_versions);
    newest.map(|run| run.meta.span.last)
}

/// The youngest full tier among adjacent runs.
///
/// A run counts as being in the highest tier of any run after it. So small runs that a burst has
/// left between large ones go with the next merge of those, and cannot pile up.
fn full_tier<'r>(runs: &'r [Arc<Run>], in_lull: bool, options: &Options) -> Option<&'r [Arc<Run>]> {
    let mut rest = runs;
    while let Some(newest) = rest.last() {
        let (level, fan_in) = tier(newest.tally.versions, options);
        let higher = rest.iter().rposition(|run| tier(run.tally.versions, options).0 > level);
        let (older, group) = rest.split_at(higher.map_or(0, |index| index + 1));
        let enough = match level {
            Tier::Middle(_) if in_lull => (fan_in / LULL_DISCOUNT).max(2),
            _ => fan_in,
        };
        if group.len() >= enough {
            return Some(&group[..group.len().min(2 * fan_in)]);
        }
        rest = older;
    }
    None
}

/// Runs to merge so that reads have fewer to ask.
pub fn tiers<'l>(
    layout: &'l Layout,
    busy: impl Fn(&Run) -> bool,
    in_lull: bool,
    options: &Options,
) -> Option<&'l [Arc<Run>]> {
    let runs = &layout.runs;
    runs.rsplit(|run| busy(run)).find_map(|free| full_tier(free, in_lull, options)).or_else(|| {
        // Applying has paused, so no tier will fill by itself.
        let stuck = runs.len() >= options.max_runs && !runs.iter().any(|run| busy(run));
        stuck.then(|| {
            probe::reached("store-too-many-runs");
            &runs[runs.len() - options.fan_in..]
        })
    })
}
