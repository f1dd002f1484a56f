//! The backlog of the work that yields to clients.

use super::Page;
use crate::projection_driver::{ProjectionHandle, Work};

#[rustfmt::skip]
pub(super) fn of_projection(page: &mut Page, handle: &ProjectionHandle) {
    let (pace, put_off) = (&handle.pace, |work| handle.pace.put_off(work).as_secs_f64());
    page.flag("background_yielding", pace.is_burst(), "Whether merging, comparing and scrubbing are yielding to a burst of writes.");
    page.add("background_uncompared_seconds", pace.uncompared().as_secs_f64(), "How long the oldest entry that it has not compared with a peer's has waited.");
    page.add("background_merge_delay_seconds", put_off(Work::Merge), "How long bursts have put off the merges that are due.");
    page.add("background_pass_delay_seconds", put_off(Work::CompareOld), "How long bursts have put off the comparison of old rows.");
    page.add("background_scrub_delay_seconds", put_off(Work::Scrub), "How long bursts have put off the check of its files.");
}
