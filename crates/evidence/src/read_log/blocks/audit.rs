//! Checking blocks against their batches, so that a replay trusts no projection's word for them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use daybook_format::{Batch, Entry, Op, Position, Write, key, reads};
use daybook_store::{Reader, Snapshot, StoreError};

use super::round::{Whole, between, list_of, with_records};
use super::{BlockError, Filter, Half, Ledger, List, Listed, Result, SPAN_MICROS, name_in};
use crate::read_log::batch::time_of;

/// Takes a log in order, from its start or from a cut.
pub struct BlockAudit {
    ledger: Ledger,
    /// The first entry that could hide a record.
    pub first_false: Option<Position>,
}

impl BlockAudit {
    /// For the entries that follow `rows`, which are empty or a cut's base.
    pub fn after(rows: &Snapshot) -> Result<Self, StoreError> {
        match Ledger::read(rows) {
            Ok(ledger) => Ok(Self { ledger, first_false: None }),
            Err(BlockError::Store(cause)) => Err(cause),
            Err(_) => Ok(Self { ledger: Ledger::default(), first_false: Some(rows.position()) }),
        }
    }

    /// `rows` has just applied the entries. It has the batches that they list until it is flushed.
    pub fn take(&mut self, entries: &Batch, rows: &Snapshot) -> Result<(), StoreError> {
        for Entry { header, body } in entries.entries().flat_map(|it| it.and_then(Entry::decode)) {
            let is_own = |it: &Write<'_>| matches!(it.key, [0, 0, 0, 4, 0xfa..=0xfd, ..]);
            let writes = Vec::from_iter(body.writes().filter(is_own));
            if self.first_false.is_none() && !writes.is_empty() {
                match self.is_true(&writes, header.position, rows) {
                    Ok(true) => {}
                    Err(BlockError::Store(cause)) => return Err(cause),
                    _ => self.first_false = Some(header.position),
                }
            }
        }
        Ok(())
    }

    fn is_true(&mut self, writes: &[Write<'_>], at: Position, rows: &Snapshot) -> Result<bool> {
        let mut values = BTreeMap::from_iter(writes.iter().map(|it| (it.key, it.value)));
        let new: Ledger = super::decode(values.remove(Ledger::KEY).unwrap_or_default())?;
        let floor = values.remove(reads::FLOOR).and_then(key::horizon_from);
        let batches = between(rows, self.ledger.listed, new.listed)?;
        let mut unlisted =
            BTreeMap::from_iter(batches.into_iter().map(|it| (it.0.key.clone(), it)));
        let mut number = self.ledger.blocks;
        let destroyed = self.ledger.listed.next()..=rows.view().cut();
        while let Some((key, list)) = values.pop_first() {
            let name = name_in(key)?.0;
            let filter = values.remove(&*Half::Filter.key(name)).unwrap_or_default();
            // A new number shows that it replaces no block.
            let is_new = key == Half::List.key(name) && name.ends_with(&number.to_be_bytes());
            if !is_new || !is_block_true(key, [list, filter], &mut unlisted, (rows, &destroyed))? {
                return Ok(false);
            }
            number += 1;
        }
        // No query is answered from what a cut has destroyed, so that needs no block.
        let cut = rows.view().destroyed_to()?;
        for (key, _) in unlisted.iter().filter(|(_, (batch, _))| batch.entry > cut) {
            if reads::may_leave(key) || rows.get(key)?.is_none_or(|it| it.position <= new.listed) {
                return Ok(false);
            }
        }
        let is_true = writes.iter().all(|write| write.op != Op::Delete)
            && (self.ledger.listed..at).contains(&new.listed)
            && floor <= Some(new.listed)
            && new.blocks == number;
        self.ledger = new;
        Ok(is_true)
    }
}

/// Takes its batches out of `unlisted`. If it lists some that a cut has `destroyed`, only the listing of
/// the others can be checked, and not its filter.
fn is_block_true(
    key: &[u8],
    [list, filter]: [&[u8]; 2],
    unlisted: &mut BTreeMap<Vec<u8>, Whole>,
    (rows, destroyed): (&Snapshot, &RangeInclusive<Position>),
) -> Result<bool> {
    let (first, list, filter) =
        (name_in(key)?.1, List::decode(key, list)?, Filter::decode(filter)?);
    let mut batches = Vec::new();
    for listed @ Listed { key, .. } in &list.batches {
        let whole = match unlisted.remove(key) {
            // Of a gap that was written twice, either store may have dropped the first version.
            None if !reads::may_leave(key) => {
                rows.get(key)?.map(|found| (listed.clone(), found.value.to_vec()))
            }
            found => found,
        };
        let is_in_span = (0..SPAN_MICROS).contains(&time_of(key)?.0.wrapping_sub(first.0));
        if whole.is_none() && is_in_span && destroyed.contains(&listed.entry) {
            continue;
        }
        let Some(whole) = whole.filter(|_| is_in_span) else { return Ok(false) };
        batches.push(whole);
    }
    if batches.len() < list.batches.len() {
        return Ok(batches.iter().all(|(kept, _)| list.batches.contains(kept)));
    }
    Ok(list == list_of(&batches)?
        && filter.first_entry <= list.first_entry()
        && with_records(&batches, |records| filter.covers(records))?)
}
