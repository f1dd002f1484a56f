//! A query whose tables name different positions.
//!
//! It runs at the latest of them, like any query of the past. Each table that names an earlier one
//! is bound to that position's catalog, and its scans carry that position's snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::{Catalog, SearchPath};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError};
use sqlparser::tokenizer::Location;

use crate::tree::Scan;
use crate::{Edition, Env, ReadPoint};

/// Each may need a catalog of its own to be loaded.
const MAX_POSITIONS: usize = 100;

/// All that a query's clauses ask for but the latest, each with where its tables' names are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlierPoints(pub(crate) BTreeMap<ReadPoint, Vec<Location>>);

/// One of those, ready for [`crate::Binder::with_earlier`].
pub struct Earlier {
    pub(crate) names: Vec<Location>,
    pub(crate) snapshot: Arc<Snapshot>,
    pub(crate) catalog: Arc<Catalog>,
    /// The one that a query of this position alone would have.
    pub(crate) path: SearchPath,
}

impl EarlierPoints {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives them oldest first. `latest` is where the query runs. It may take long.
    pub fn open(
        self,
        latest: &Snapshot,
        edition: Edition,
        names_at: impl Fn(&Snapshot) -> Result<(Arc<Catalog>, SearchPath)>,
    ) -> Result<Vec<Earlier>> {
        if !self.is_empty() && !edition.is_corrected() {
            return Err(SqlError::unsupported(
                "reading several positions, before cluster version 6,",
            )
            .with_hint("Finish the upgrade of every member."));
        }
        if self.0.len() >= MAX_POSITIONS {
            let message = format!("a query may read at most {MAX_POSITIONS} positions");
            return Err(SqlError::limit(message));
        }
        let open = |(point, names)| {
            let position = match point {
                ReadPoint::AsOfTime(time) => latest.view().present_at(time)?,
                ReadPoint::AsOf(position) | ReadPoint::AtLeast(position) => position,
            };
            let snapshot = Arc::new(latest.snapshot_at(position)?);
            let (catalog, path) = names_at(&snapshot)?;
            Ok(Earlier { names, snapshot, catalog, path })
        };
        self.0.into_iter().map(open).collect()
    }
}

impl Scan {
    /// Every row and index entry of a live scan must come from here, and not from `env`.
    #[inline]
    pub fn reader<'r>(&'r self, env: &'r Env) -> &'r dyn Reader {
        self.earlier.as_deref().map_or(env.reader, |snapshot| snapshot)
    }
}
