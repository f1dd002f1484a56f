//! `INSERT ... SELECT ... AS OF`. Its query reads a snapshot of the past, with the schema of that
//! day, and so conflicts with nothing. The rest of the statement is about the present.

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_store::Snapshot;
use daybook_value::Result;

use crate::engine::Shared;

/// What the query reads, in every run of its transaction.
pub struct Past {
    pub snapshot: Snapshot,
    pub catalog: Arc<Catalog>,
}

impl Past {
    pub fn new(shared: &Shared, snapshot: Snapshot) -> Result<Self> {
        Ok(Self { catalog: shared.catalogs.of(&snapshot)?, snapshot })
    }
}
