//! Snapshots that sessions keep between statements. Each keeps alive the store's tail and files of
//! its moment.
//!
//! A waiting transaction moves on to the newest ones. A cursor cannot, nor can a transaction that
//! has written and been passed by the horizon, or a report that waits for a seat. Those are pins,
//! and their total has a limit.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use daybook_catalog::RoleId;
use daybook_lock::Mutex;
use daybook_queue::Wait;
use daybook_runtime::{sleep, spawn_blocking};
use daybook_store::{Outdated, View};
use daybook_value::{Result, SqlError};

use crate::Engine;

pub(crate) const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Keep it for as long as its view is held.
pub(crate) struct Pin {
    view: View,
    /// It has outlasted its statement. One that runs is bounded by its thread and its time.
    is_left: AtomicBool,
    is_too_old: AtomicBool,
    is_given_up: AtomicBool,
}

impl Pin {
    /// Its query has been told to stop, so its session must not be ended for it meanwhile.
    pub fn give_up(&self) {
        self.is_given_up.store(true, Relaxed);
    }
}

/// One session's.
#[derive(Default)]
pub(crate) struct Pins(Mutex<Vec<Weak<Pin>>>);

impl Pins {
    pub fn add(&self, view: &View) -> Arc<Pin> {
        let (is_left, is_too_old, is_given_up) = Default::default();
        let pin = Arc::new(Pin { view: view.clone(), is_left, is_too_old, is_given_up });
        let mut pins = self.0.lock();
        pins.retain(|pin| pin.strong_count() > 0);
        pins.push(Arc::downgrade(&pin));
        pin
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().iter().all(|pin| pin.strong_count() == 0)
    }

    fn live(&self) -> Vec<Arc<Pin>> {
        let pins = self.0.lock();
        pins.iter().filter_map(Weak::upgrade).filter(|pin| !pin.is_given_up.load(Relaxed)).collect()
    }

    /// Call between statements.
    pub fn leave(&self) {
        self.live().iter().for_each(|pin| pin.is_left.store(true, Relaxed));
    }

    /// After an error, the session must end.
    pub fn check(&self) -> Result<()> {
        if !self.live().iter().any(|pin| pin.is_too_old.load(Relaxed)) {
            return Ok(());
        }
        let message = "open cursors and transactions keep too much old data on this projection, \
                       and this session's are the oldest of the role that keeps most";
        Err(SqlError::limit(message).with_hint("Close cursors, and end transactions, sooner."))
    }
}

impl Engine {
    /// Never returns.
    pub(crate) async fn limit_pins(&self) {
        loop {
            sleep(REVIEW_INTERVAL).await;
            let engine = self.clone();
            _ = spawn_blocking(move || engine.mark_oldest_pins()).await;
        }
    }

    /// Marks pins until the rest are within the limits. Their sessions end at their next review.
    pub fn mark_oldest_pins(&self) {
        let mut by_role = BTreeMap::<RoleId, Vec<Arc<Pin>>>::new();
        for caller in self.0.callers.all() {
            let is_in_line = || {
                let ticket = caller.activity.lock().ticket.upgrade();
                ticket.is_some_and(|it| matches!(it.wait(), Some(Wait::Seat | Wait::Room(_))))
            };
            for pin in caller.pins.live() {
                if (pin.is_left.load(Relaxed) || is_in_line()) && !pin.is_too_old.load(Relaxed) {
                    by_role.entry(caller.role).or_default().push(pin);
                }
            }
        }
        if by_role.is_empty() {
            return;
        }
        let (options, store) = (&self.0.options, self.0.projection.store());
        let disk_limit = options.pinned_disk_bytes + 2 * store.stats().disk_bytes;
        let newest = store.view();
        loop {
            let all = newest.outdated_in(by_role.values().flatten().map(|pin| &pin.view));
            let excess: fn(Outdated) -> u64 = match all {
                _ if all.memory_bytes > options.pinned_memory_bytes => |it| it.memory_bytes,
                _ if all.disk_bytes > disk_limit => |it| it.disk_bytes,
                _ => return,
            };
            let held = |pins: &[Arc<Pin>]| newest.outdated_in(pins.iter().map(|pin| &pin.view));
            let Some(pins) = by_role.values_mut().max_by_key(|pins| excess(held(pins))) else {
                return;
            };
            let oldest = pins.iter().map(|pin| pin.view.tip().position).min();
            let ended = pins.extract_if(.., |pin| Some(pin.view.tip().position) == oldest);
            ended.for_each(|pin| pin.is_too_old.store(true, Relaxed));
        }
    }
}
