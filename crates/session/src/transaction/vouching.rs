//! A record of version 1 or 2 may not say which writes `ROLLBACK TO` undid. Its entry does.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::spaces;
use daybook_format::{KeyRange, Op, Position, Space};
use daybook_projection::Transaction;
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;

use super::run::{Attempt, Earlier};
use super::{Order, Work};
use crate::job::Pace;
use crate::request::Marks;
use crate::statement::Action;
use crate::syntax::Command;

impl Work {
    /// Whether its statements, run just before an entry, write exactly what that did. False if that
    /// state has expired. They run only briefly, so that none draws a value or has any other effect.
    pub(super) async fn would_write_entry(&self, entry: Position) -> Result<bool> {
        let latest = self.caller.engine.0.projection.view().latest();
        if entry.previous() < latest.horizon() {
            return Ok(false);
        }
        let steps = self
            .steps
            .iter()
            .filter(|step| step.order.job.call.is_write() || step.order.changes_savepoints());
        let steps: Vec<_> = steps.map(|step| (step.order.clone(), step.result.is_ok())).collect();
        let caller = Arc::clone(&self.caller);
        let compare = move || {
            let before = Transaction::new(latest.snapshot_at(entry.previous())?);
            let mut run = Attempt::new(&caller.engine.0, before, Arc::default())?;
            run.earlier = Earlier::Nothing(Marks::default());
            let touched = rehearse(&mut run, &steps);
            // A statement that was stopped says nothing about the entry.
            daybook_value::interrupt::check()?;
            let Some(touched) = touched else { return Ok(false) };
            let after = latest.snapshot_at(entry)?;
            for space in touched {
                if !has_same_writes(&run.txn, &after, &space.range())? {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        self.caller.on_thread(compare).await?
    }
}

/// Gives the spaces that the statements write to, even if that is undone. `None` unless each
/// succeeds or fails as it comes with.
fn rehearse(run: &mut Attempt, steps: &[(Order, bool)]) -> Option<BTreeSet<Space>> {
    let range = KeyRange {
        start: spaces::FIRST_USER.prefix().to_vec(),
        end: vec![u8::MAX; Space::PREFIX_BYTES + 1],
    };
    let mut touched = BTreeSet::new();
    let mut note = |run: &Attempt| {
        touched.extend(run.txn.own_keys(&range).iter().filter_map(|(key, _)| Space::of(key)));
    };
    for (order, has_succeeded) in steps {
        if matches!(order.job.call.action(), Action::Command(Command::RollbackTo(_))) {
            note(run);
        }
        if run.perform(order, Pace::Brief).transpose()?.is_ok() != *has_succeeded {
            return None;
        }
    }
    note(run);
    Some(touched)
}

/// Whether a transaction's writes in `range` are those of the last entry of a snapshot.
fn has_same_writes(txn: &Transaction, after: &Snapshot, range: &KeyRange) -> Result<bool> {
    let (entry, mut own) = (after.position(), txn.own_keys(range).into_iter());
    let mut versions = after.history_within(range, entry.previous(), entry)?;
    while let Some(version) = versions.next()? {
        if version.position != entry {
            continue;
        }
        let is_live = version.op != Op::Delete;
        let value = txn.get(version.key)?.map(|own| own.value);
        if own.next() != Some((version.key.to_vec(), is_live))
            || value.as_deref() != is_live.then_some(version.value)
        {
            return Ok(false);
        }
    }
    Ok(own.next().is_none())
}
