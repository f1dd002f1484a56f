//! How one key's row differs between two positions.

use std::collections::BTreeMap;

use daybook_format::{Op, Position};
use daybook_store::VersionRef;

use super::holders::Holder;
use super::{ByKey, Visit};
use crate::exec::decode::Held;
use crate::exec::past::Ends;
use crate::exec::{Flow, Halt, Row};

impl ByKey<'_> {
    /// The key has at most one row at the second end, and at the first too unless it came later.
    /// Then a row is paired with itself, or with the only one that had its key. Any other is deleted.
    pub(super) fn diff(
        &self,
        holders: &[Holder],
        ends: &Ends,
        row: &mut Row,
        visit: &mut Visit,
    ) -> Flow {
        // Each old row has the position at which it last gave up the key.
        let (mut olds, mut new, mut last_change) = (Vec::new(), None, Position::ORIGIN);
        let mut writes = 0;
        for holder in holders {
            let (mut old, mut left) = (None, Position::ORIGIN);
            self.versions_of(holder, row, |version, row| {
                writes += usize::from(version.position > ends.from);
                match (version.position <= ends.from, version.until) {
                    _ if version.op == Op::Delete => {}
                    _ if !self.plan.admits(&version.get(), row, self.env)? => {}
                    (true, None) => {}
                    (true, Some(until)) => (old, left) = (Some(version.clone()), until),
                    (false, Some(until)) => left = until,
                    (false, None) => new = Some(version.clone()),
                }
                Ok(())
            })?;
            olds.extend(old.map(|old| (old, left)));
            last_change = last_change.max(left);
        }
        if let [(_, left)] = &mut olds[..] {
            *left = last_change;
        }
        let new = new.as_ref().map(Held::get);
        let own = new.and_then(|new| olds.iter().position(|(old, _)| old.get().key == new.key));
        let paired = own.or((new.is_some() && olds.len() == 1).then_some(0));
        let paired = paired.map(|place| olds.remove(place).0);
        for (old, position) in &olds {
            visit(&VersionRef { position: *position, op: Op::Delete, ..old.get() }, None, row)?;
        }
        let Some(new) = new else { return Ok(()) };
        let op = match paired {
            Some(old) if ends.table.is_same_row(new.key, old.get().value, new.value) => {
                return Ok(());
            }
            Some(_) => Op::Update,
            None => Op::Insert,
        };
        let position = match ends.passes_idle_writes && writes > 1 {
            true => self.same_since(&new, holders, ends, row)?,
            false => new.position,
        };
        visit(&VersionRef { op, position, ..new }, None, row)
    }

    /// The entry since which the key has had `new`'s values without a break.
    fn same_since(
        &self,
        new: &VersionRef,
        holders: &[Holder],
        ends: &Ends,
        row: &mut Row,
    ) -> Result<Position, Halt> {
        // The start of each stretch with those values, by its end.
        let mut starts = BTreeMap::new();
        for holder in holders {
            self.versions_of(holder, row, |held, _| {
                let version = held.get();
                // Until the key was valid, a row was only itself.
                if let Some(until) =
                    held.until.filter(|&it| it > self.since || version.key == new.key)
                    && version.position > ends.from
                    && ends.table.is_same_row(new.key, version.value, new.value)
                {
                    let start = starts.remove(&version.position).unwrap_or(version.position);
                    starts.insert(until, start);
                }
                Ok(())
            })?;
        }
        let mut position = new.position;
        while let Some(start) = starts.remove(&position) {
            position = start;
        }
        Ok(position)
    }
}
