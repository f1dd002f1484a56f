//! What a scan's policies mean for `history()` and `diff()`.

use daybook_catalog::Lineage;
use daybook_format::{KeyRange, Op, Position};
use daybook_store::{Cursor, Reader, VersionRef};
use daybook_value::Result;

use super::eras::{Era, Spliced, moved};
use super::past::{Ends, Past};
use super::{Row, ScanPlan};
use crate::Env;
use crate::bind::lacks_column;
use crate::tree::Scan;

impl Scan {
    /// Refuses a span from `start` on, if the table has since lacked a column that a policy uses.
    pub(super) fn check_span(&self, start: Position, env: &Env) -> Result<()> {
        let Some(guard) = self.guard.as_ref().filter(|it| !it.places.is_empty()) else {
            return Ok(());
        };
        let lineage = &Past::of(&self.table, env)?.lineage;
        let created = lineage.definitions().first().map(|(_, table)| table);
        let Some(first) = lineage.at(start.max(env.reader.horizon())).or(created) else {
            return Ok(());
        };
        let used = guard.places.iter().map(|&place| &self.table.columns[place]);
        let Some(last) = { used }.rfind(|it| first.place_of_cell(it.cell).is_none()) else {
            return Ok(());
        };
        let added = lineage.first(|table| table.place_of_cell(last.cell).is_some());
        Err(lacks_column(&self.table, &last.name)
            .with_hint(format!("Start history() or diff() at position {added} or later.")))
    }
}

impl ScanPlan {
    /// A change between two states, as it is between the rows of them that the policies admit. The
    /// result has yet to be admitted itself.
    pub(super) fn visible_change<'v>(
        &self,
        change: &VersionRef<'v>,
        (ends, old): (&Ends, &'v mut Vec<u8>),
        row: &mut Row,
        env: &Env,
    ) -> Result<VersionRef<'v>> {
        if change.op == Op::Insert || change.op == Op::Delete && !self.admits(change, row, env)? {
            return Ok(*change);
        }
        let lineage = &Past::of(&self.scan.table, env)?.lineage;
        let mut gone = *change;
        if change.op == Op::Update {
            let first = lineage.at(ends.from).unwrap_or(&ends.table);
            let key = moved(&KeyRange::single(change.key), first.space()).start;
            match env.reader.snapshot_at(ends.from)?.get(&key)? {
                Some(found) if self.admits(&found.with_key(&key), row, env)? => {
                    if self.admits(change, row, env)? {
                        return Ok(*change);
                    }
                    found.value[..].clone_into(old);
                }
                _ => return Ok(VersionRef { op: Op::Insert, ..*change }),
            }
            gone.value = old;
        }
        let position = self.left_sight(change.key, (ends, lineage), row, env)?;
        Ok(VersionRef { op: Op::Delete, position, ..gone })
    }

    /// The entry that ended the key's last admitted version. Later ones are about hidden rows alone.
    fn left_sight(
        &self,
        key: &[u8],
        (ends, lineage): (&Ends, &Lineage),
        row: &mut Row,
        env: &Env,
    ) -> Result<Position> {
        let (eras, last) = (Era::all(lineage, ends.to), env.reader.snapshot_at(ends.to)?);
        let first = eras.partition_point(|era| era.ended.is_some_and(|it| it <= ends.from));
        let mut history = Spliced::new(&eras[first..], &KeyRange::single(key), &last)?;
        let (mut left, mut is_in_sight) = (ends.to, true);
        while let Some(version) = history.next()? {
            row.tick(env)?;
            if version.position > ends.from {
                left = if is_in_sight { version.position } else { left };
                is_in_sight = version.op != Op::Delete && self.admits(&version, row, env)?;
            }
        }
        Ok(left)
    }
}
