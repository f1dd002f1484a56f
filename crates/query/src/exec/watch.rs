//! Whether a scan would have noticed a change to one row of its table.
//!
//! It would not if its filter rejects the row both before and after, or if every column that the
//! statement takes from the row is the same. A transaction that scanned a busy table can then
//! commit without running again.

use std::sync::Arc;

use daybook_store::{Snapshot, Version, VersionRef, Watch};
use daybook_value::{Result, Value};

use super::decode::Decoder;
use crate::expr::{all_true, slots_of};
use crate::tree::Scan;
use crate::{Context, Env, Expr, Slots};

/// A scan of live rows, with all that its filter needs once the statement has ended.
pub(super) struct ScanWatch {
    scan: Scan,
    /// The conditions, from the first, that need nothing but the row and the parameters. One that
    /// comes after any other is left out, since that other might fail first.
    filter: Vec<Expr>,
    /// Reads what the statement takes from a row, and what any of its conditions tests.
    decoder: Decoder,
    params: Vec<Value>,
    settings: daybook_value::Context,
}

impl ScanWatch {
    /// `used` has the slots that later steps read.
    pub fn of(scan: &Scan, filter: &[Expr], used: &Slots, env: &Env) -> Arc<dyn Watch> {
        let own: Slots = scan.slots.all().collect();
        let is_closed = |condition: &&Expr| {
            condition.slots().is_subset(&own)
                && !condition.any(|term| matches!(term, Expr::Host { .. } | Expr::Subquery { .. }))
        };
        Arc::new(Self {
            scan: scan.clone(),
            filter: filter.iter().take_while(is_closed).cloned().collect(),
            decoder: Decoder::new(scan, &(used | &slots_of(filter))),
            params: env.params.to_vec(),
            settings: env.context.settings.clone(),
        })
    }

    /// What the scan takes from a key's row: nothing if it has none, or the filter rejects it.
    fn taken(&self, key: &[u8], row: Option<&Version>, env: &Env) -> Result<Option<Vec<Value>>> {
        let Some(Version { position, op, value }) = row else { return Ok(None) };
        let mut values = vec![Value::Null; self.scan.slots.first + self.scan.slots.width()];
        let version = VersionRef { key, position: *position, op: *op, value };
        self.decoder.read(&self.scan, &version, None, &mut values, env)?;
        Ok(all_true(&self.filter, &values, env)?.then_some(values))
    }
}

impl Watch for ScanWatch {
    fn notices(&self, key: &[u8], rows: [Option<&Version>; 2], later: &Snapshot) -> bool {
        let context = Context::new(&self.settings);
        let env = Env::new(later, &self.params, &context);
        match rows.map(|row| self.taken(key, row, &env)) {
            [Ok(None), Ok(None)] => false,
            [Ok(Some(old)), Ok(Some(new))] => !old.iter().zip(&new).all(|(a, b)| a.is_identical(b)),
            _ => true,
        }
    }
}
