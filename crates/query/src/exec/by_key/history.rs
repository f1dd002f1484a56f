//! One key's history, from those of its holders.

use daybook_catalog::{Index, Table, defined_by};
use daybook_format::{Entry, Op, Position, Space};
use daybook_store::{Reader, VersionRef};
use daybook_value::Result;
use parking_lot::Mutex;

use super::holders::Holder;
use super::{ByKey, Visit};
use crate::Env;
use crate::exec::decode::Held;
use crate::exec::{Flow, Row};

impl ByKey<'_> {
    pub(super) fn history(&self, holders: &[Holder], row: &mut Row, visit: &mut Visit) -> Flow {
        // A delete waits for the next version, which ends it or takes its place.
        let mut deleted: Option<Held> = None;
        let mut take = |next: &Held, row: &mut Row| {
            let mut version = next.get();
            match deleted.take() {
                Some(it) if it.position == next.position && next.position > self.since => {
                    version.op = Op::Update
                }
                Some(it) => visit(&it.get(), Some(next.position), row)?,
                None => {}
            }
            if next.op == Op::Delete {
                deleted = Some(next.clone());
                return Ok(());
            }
            if next.position <= self.after {
                if !self.shows_start() {
                    return Ok(());
                }
                if version.position > self.start {
                    version.op = self.op_at_horizon(&version)?;
                }
            }
            visit(&version, next.until, row)
        };
        if let [only] = holders {
            self.versions_of(only, row, &mut take)?;
        } else {
            let mut all = Vec::new();
            for holder in holders {
                self.versions_of(holder, row, |version, _| {
                    all.push(version.clone());
                    Ok(())
                })?;
            }
            all.sort_by_key(|version| (version.position, version.op != Op::Delete));
            all.iter().try_for_each(|version| take(version, row))?;
        }
        deleted.map_or(Ok(()), |last| visit(&last.get(), None, row))
    }

    /// The `_op` that 0.4.0 gives in place of `initial`, and that its receipts hold. What came before
    /// this version has expired. If its entry gave the row its key, the index still says whether
    /// another row had it.
    fn op_at_horizon(&self, version: &VersionRef) -> Result<Op> {
        let lineage = &self.past.lineage;
        let first =
            lineage.at(self.after).filter(|_| self.plan.wants_op && self.since <= self.after);
        let Some((table, index)) = first.and_then(|table| Some((table, table.added_key()?))) else {
            return Ok(version.op);
        };
        let key = table.entry_key(index, version.key, version.value)?;
        let entry = self.reader().snapshot_at(self.after)?.get(&key)?;
        Ok(match entry.filter(|entry| entry.position == version.position).map(|entry| entry.op) {
            Some(Op::Insert) if version.op == Op::Update => {
                let age = &self.past.index_age;
                let is_older = version.position > self.since
                    || !age.was_unfinished(table, index, version.position, self.env)?
                        && age.is_older(index.space, version.position, self.env)?;
                if is_older { Op::Insert } else { Op::Update }
            }
            Some(op) => op,
            None => version.op,
        })
    }
}

/// An entry that updates a row and inserts its index entry has either changed the row's key, or built
/// the index. Once the definitions of that time have expired, only the log knows which.
#[derive(Default)]
pub(in crate::exec) struct IndexAge(Mutex<Known>);

#[derive(Default)]
struct Known {
    built_at: Option<Position>,
    is_older_than: Option<Position>,
    /// The index was still not valid after this entry.
    unfinished_through: Position,
    is_end_found: bool,
}

impl IndexAge {
    /// Whether the index is known not to have been valid before this log entry.
    fn was_unfinished(
        &self,
        table: &Table,
        index: &Index,
        position: Position,
        env: &Env,
    ) -> Result<bool> {
        let Some(start) = index.unfinished_at else { return Ok(false) };
        env.may_wait()?;
        let mut known = self.0.lock();
        known.unfinished_through = known.unfinished_through.max(start);
        while !known.is_end_found && known.unfinished_through.next() < position {
            env.check()?;
            let next = known.unfinished_through.next();
            let entry = env.context.host.entry(next)?;
            // Any other change of the table in between would have failed the build's last transaction.
            known.is_end_found = defined_by(&Entry::decode(&entry)?.body, table.id)?.is_some();
            if !known.is_end_found {
                known.unfinished_through = next;
            }
        }
        Ok(position <= known.unfinished_through.next())
    }

    /// Whether the index had entries before this log entry, which is one of those two kinds.
    fn is_older(&self, index: Space, position: Position, env: &Env) -> Result<bool> {
        env.may_wait()?;
        let mut known = self.0.lock();
        if known.built_at.is_none() && known.is_older_than.is_none_or(|it| position < it) {
            let entry = env.context.host.entry(position)?;
            // A change of key takes the old one away. A build only adds entries, and traces.
            let takes_away = Entry::decode(&entry)?.body.writes().any(|write| {
                let is_trace = write.key.ends_with(&[write.value, &[0]].concat());
                Space::of(write.key) == Some(index) && write.op != Op::Insert && !is_trace
            });
            *if takes_away { &mut known.is_older_than } else { &mut known.built_at } =
                Some(position);
        }
        Ok(known.built_at != Some(position))
    }
}
