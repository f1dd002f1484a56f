//! A caller's twin runs its request by the general path, as a shadow of the straight one.
//!
//! The twin has no effects: it is not among the sessions, counts in no metric, and its records of
//! reads are only kept for comparing.

use std::sync::Arc;

use daybook_evidence::read_log::Record;
use daybook_lock::Mutex;
use daybook_runtime::is_parallel;

use crate::caller::{Caller, Seat};

/// Whether shortcuts are checked against the plain way, as in debug builds and the simulator.
pub fn is_shadowing() -> bool {
    cfg!(debug_assertions) || !is_parallel()
}

#[derive(Default)]
pub(crate) struct Twinning {
    is_twin: bool,
    /// The records of the request under way, if it is to be compared.
    records: Mutex<Option<Vec<String>>>,
}

impl Caller {
    /// From now on both keep their records, until [`Caller::take_records`].
    pub fn twin(&self) -> Seat {
        let Self { engine, role, name, peer, key, seed, .. } = self;
        let twinning = Twinning { is_twin: true, records: Mutex::new(Some(Vec::new())) };
        *self.twinning.records.lock() = Some(Vec::new());
        Seat(Arc::new(Self { twinning, ..Self::new(engine, (*role, name), *peer, (*key, *seed)) }))
    }

    pub fn is_twin(&self) -> bool {
        self.twinning.is_twin
    }

    /// Call with each record that is about to be added.
    pub fn keep_to_compare(&self, record: &Record<'_>) {
        self.twinning.records.lock().iter_mut().for_each(|all| all.push(format!("{record:?}")));
    }

    pub fn take_records(&self) -> Vec<String> {
        self.twinning.records.lock().take().unwrap_or_default()
    }
}
