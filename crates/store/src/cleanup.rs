//! When to rewrite the oldest runs without what the horizon has passed.
//!
//! Refusals follow the horizon, so putting a cleanup off changes no answer. It costs only disk.

use std::sync::Arc;
use std::time::Duration;

use daybook_format::{Position, Time, probe};

use crate::Result;
use crate::garbage::{Garbage, Gauge};
use crate::layout::Layout;
use crate::run::Run;
use crate::store::Shared;

/// A cleanup pays once it would drop this share of the versions, and so rewrites nine for each.
const LEAST_VERSIONS: f64 = 0.1;
/// Or this share of the bytes, which a few large rows can reach. The runs are then 1.15 times their cleaned size.
const LEAST_BYTES: f64 = 0.13;

/// A cleanup waits up to this long for each version that it rewrites: about fifty times what the
/// rewriting costs. The more garbage it has, the less it waits.
const WAIT_MICROS_PER_VERSION: f64 = 20.0;
/// The share of garbage at which a cleanup stops waiting.
const URGENT_SHARE: f64 = 0.5;

/// The rest between two measurements is this share of that wait, and at least
/// [`REST_MICROS_PER_BYTE`] for each byte that the first read.
const REST_SHARE: f64 = 1.0 / 64.0;
const REST_MICROS_PER_BYTE: u64 = 1;

#[derive(Default)]
pub struct Cleaner {
    /// Since when the horizon has been waiting for a cleanup to start.
    dirty_since: Option<Time>,
    measuring: Option<(Scope, Gauge)>,
    measured: Option<(Scope, Garbage)>,
    /// No measurement begins before this.
    rests_until: Time,
}

/// What a measurement is about.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Scope {
    /// Where the last cleanup had got to.
    cleaned: Position,
    /// Where this one would get to.
    horizon: Position,
    /// How many versions it would read. A merge that drops some changes this.
    versions: u64,
}

impl Cleaner {
    /// Goes on with a measurement. Returns whether there was one.
    pub fn measure(&mut self, now: Time) -> Result<bool> {
        let Some((scope, mut gauge)) = self.measuring.take() else { return Ok(false) };
        match gauge.step()? {
            None => self.measuring = Some((scope, gauge)),
            Some(garbage) => {
                let for_versions = scope.versions as f64 * WAIT_MICROS_PER_VERSION * REST_SHARE;
                let micros = (for_versions as u64).max(garbage.read_bytes * REST_MICROS_PER_BYTE);
                self.rests_until = now + Duration::from_micros(micros);
                self.measured = Some((scope, garbage));
            }
        }
        Ok(true)
    }

    /// The oldest runs, if it is time to rewrite them. It may begin a measurement instead.
    pub fn due<'l>(
        &mut self,
        store: &Shared,
        layout: &'l Layout,
        busy: impl Fn(&Run) -> bool,
        now: Time,
    ) -> Option<&'l [Arc<Run>]> {
        let is_dirty = layout.head.horizon > layout.cleaned;
        self.dirty_since = is_dirty.then(|| self.dirty_since.unwrap_or(now));
        let waited = now.since(self.dirty_since?);
        if waited < store.options.cleanup_delay {
            return None;
        }
        let (runs, scope) = reached(layout, busy)?;
        let bytes: u64 = runs.iter().flat_map(|run| &run.tables).map(|it| it.meta.file.bytes).sum();
        if bytes > store.options.free_cleanup_bytes && !self.pays(scope, waited) {
            let is_known = self.measured.is_some_and(|(measured, _)| measured == scope);
            let may_have_garbage = runs.iter().any(|run| run.supersedes > 0);
            if may_have_garbage && !is_known && self.measuring.is_none() && now >= self.rests_until
            {
                self.measuring =
                    Some((scope, Gauge::new(store.durable_view(), runs, scope.horizon)));
            }
            return None;
        }
        probe::reached("store-cleanup-started");
        *self = Self::default();
        Some(runs)
    }

    fn pays(&self, scope: Scope, waited: Duration) -> bool {
        let Some((measured, garbage)) = self.measured else { return false };
        if measured.cleaned != scope.cleaned || measured.horizon > scope.horizon {
            return false;
        }
        // Versions that have joined the runs since count as live. Any that have left were garbage.
        let kept = (measured.versions as f64 / scope.versions as f64).min(1.0);
        let left = 1.0 - (scope.versions as f64 / measured.versions as f64).min(1.0);
        let [of_versions, of_bytes] =
            [garbage.of_versions, garbage.of_bytes].map(|it| it * kept - left);
        let urgency = of_versions.max(of_bytes) / URGENT_SHARE;
        (of_versions >= LEAST_VERSIONS || of_bytes >= LEAST_BYTES)
            && waited.as_micros() as f64
                >= WAIT_MICROS_PER_VERSION * scope.versions as f64 * (1.0 - urgency)
    }
}

/// The oldest runs that the horizon has reached, as far as they are free, if cleaning them would get further than before.
fn reached(layout: &Layout, busy: impl Fn(&Run) -> bool) -> Option<(&[Arc<Run>], Scope)> {
    let (cleaned, horizon) = (layout.cleaned, layout.head.horizon);
    let count = layout.runs.iter().take_while(|run| run.meta.span.first <= horizon && !busy(run));
    let runs = &layout.runs[..count.count()];
    // A follower lacks the oldest runs, so its cleanup could never end.
    let is_whole = runs.first()?.meta.span.first == Position::ORIGIN.next();
    let horizon = runs.last()?.meta.span.last.min(horizon);
    let versions = runs.iter().map(|run| run.tally.versions).sum();
    (is_whole && horizon > cleaned).then_some((runs, Scope { cleaned, horizon, versions }))
}
