//! Many seeds, on every core.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;

use crate::Report;

/// Runs `one` for each seed, and passes the reports to `each` in order of seed, until it
/// returns `false`.
pub fn campaign(
    seeds: Range<u64>,
    one: impl Fn(u64) -> Report + Sync,
    mut each: impl FnMut(u64, Report) -> bool,
) {
    let next = AtomicU64::new(seeds.start);
    let (sender, reports) = mpsc::channel();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            let (sender, next, one) = (sender.clone(), &next, &one);
            scope.spawn(move || {
                let mut seed = next.fetch_add(1, Ordering::Relaxed);
                while seed < seeds.end && sender.send((seed, one(seed))).is_ok() {
                    seed = next.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        drop(sender);
        let (mut early, mut due) = (std::collections::BTreeMap::new(), seeds.start);
        for (seed, report) in reports {
            early.insert(seed, report);
            while let Some(report) = early.remove(&due) {
                if !each(due, report) {
                    return;
                }
                due += 1;
            }
        }
    });
}
