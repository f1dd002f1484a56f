//! What every part of a projection uses.

use std::sync::Arc;

use daybook_format::protocol::cut::Cut;
use daybook_format::{LogId, Position};
use daybook_lock::Mutex;
use daybook_store::Store;

use crate::desk::Desk;
use crate::{Config, Host, RebuildProgress};

/// Locks are taken in the order of the fields, and after any other.
pub(crate) struct Shared {
    pub config: Config,
    pub host: Arc<dyn Host>,
    pub store: Store,
    pub desk: Mutex<Desk>,
    pub gauges: Mutex<Gauges>,
    /// The latest cut that a log replica has said this projection is short of.
    pub missed_cut: Mutex<Option<Cut>>,
}

/// Copies of what `status` reports from behind the locks that are held for long.
#[derive(Clone, Copy)]
pub(crate) struct Gauges {
    pub source: LogId,
    pub source_commit: Option<Position>,
    pub apply_rate: u64,
    pub rebuild: Option<RebuildProgress>,
    pub lack_of_room: Option<crate::LackOfRoom>,
}
