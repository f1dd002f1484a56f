//! A period's batches in key order, from the store or, if they have left it, from the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use daybook_format::{Entry, KeyRange, Position, Timestamp, reads};
use daybook_query::Bounds;
use daybook_store::{Cursor, Reader, Snapshot, VersionRef};
use daybook_value::{Result, SqlError, SqlState};

use super::batch::{keys_during, starts_during, time_of};
use super::blocks::{Filter, Groups, Half, INVALID, Ledger, List, Listed, name_in};
use super::readers::Sieve;
use super::{ReadLogRows, Stored};

/// How many entries are asked of the log at once.
const FETCHED_TOGETHER: usize = 32;

pub struct Batch {
    pub key: Vec<u8>,
    pub entry: Position,
    pub value: Bytes,
}

impl From<VersionRef<'_>> for Batch {
    fn from(VersionRef { key, position, value, .. }: VersionRef<'_>) -> Self {
        Self { key: key.to_vec(), entry: position, value: Bytes::copy_from_slice(value) }
    }
}

enum Pending {
    Listed(Listed),
    Unlisted(Batch),
}

pub struct Batches<'a> {
    rows: &'a ReadLogRows<'a>,
    /// Where blocks are read. They never change, and may be later than the position that is read.
    latest: Snapshot,
    keys: KeyRange,
    positions: RangeInclusive<i64>,
    /// Of what was written up to here it gives only the gaps, as a store made from a base would.
    cut: Position,
    /// Over the filters if there is a sieve, and otherwise over the lists. No block that it has yet
    /// to give has a batch from before the time.
    blocks: Option<(Box<dyn Cursor>, Timestamp)>,
    /// Over the batches that no block lists yet, likewise.
    unlisted: Option<(Box<dyn Cursor>, Timestamp)>,
    pending: BTreeMap<Vec<u8>, Pending>,
    ready: VecDeque<Batch>,
}

impl<'a> Batches<'a> {
    /// At least those with a record of these times and positions.
    pub fn new(
        rows: &'a ReadLogRows<'a>,
        (times, positions): (RangeInclusive<i64>, RangeInclusive<i64>),
        cut: Position,
        has_sieve: bool,
    ) -> Result<Self> {
        let (view, keys) = (rows.snapshot.view(), keys_during(&times));
        let (latest, half) =
            (view.with_blocks(), if has_sieve { Half::Filter } else { Half::List });
        let blocks = latest.scan(&half.during(&starts_during(&times)))?;
        let unlisted = rows.snapshot.scan_after(&keys, Ledger::of(view)?.listed.max(cut))?;
        let [blocks, unlisted] = [blocks, unlisted].map(|it| Some((it, Timestamp(i64::MIN))));
        let (pending, ready) = (gaps_up_to(rows.snapshot, &keys, cut)?, VecDeque::new());
        Ok(Self { rows, latest, keys, positions, cut, blocks, unlisted, pending, ready })
    }

    /// It passes over batches in which the sieve would list nobody.
    pub fn next(&mut self, mut sieve: Option<&mut Sieve<'_>>) -> Result<Option<Batch>> {
        loop {
            while let Some(batch) = self.ready.pop_front() {
                if self.may_have_read(&Stored::new(&batch.key, &batch.value)?.positions) {
                    return Ok(Some(batch));
                }
            }
            let mut chosen = Vec::new();
            while chosen.len() < FETCHED_TOGETHER
                && let Some(next) = self.choose(sieve.as_deref_mut())?
            {
                chosen.push(next);
            }
            if chosen.is_empty() {
                return Ok(None);
            }
            self.fetch(chosen)?;
        }
    }

    fn may_have_read(&self, read: &RangeInclusive<u64>) -> bool {
        let [least, most] = [self.positions.start(), self.positions.end()].map(|&it| it.max(0));
        self.positions == Bounds::ALL || *read.end() >= least as u64 && *read.start() <= most as u64
    }

    fn choose(&mut self, mut sieve: Option<&mut Sieve<'_>>) -> Result<Option<Pending>> {
        loop {
            (self.rows.check)()?;
            let first = self.pending.keys().next().map(|key| time_of(key)).transpose()?;
            let may_precede = |(_, from): &mut (_, Timestamp)| first.is_none_or(|it| *from <= it);
            if let Some((mut cursor, _)) = self.unlisted.take_if(may_precede) {
                if let Some(batch) = cursor.next()?.map(Batch::from) {
                    self.unlisted = Some((cursor, time_of(&batch.key)?));
                    self.pending.insert(batch.key.clone(), Pending::Unlisted(batch));
                }
            } else if let Some((mut cursor, _)) = self.blocks.take_if(may_precede) {
                if let Some(half) = cursor.next()? {
                    let time = name_in(half.key)?.1;
                    self.open_block(half, sieve.as_deref_mut())?;
                    self.blocks = Some((cursor, time));
                }
            } else {
                return Ok(self.pending.pop_first().map(|(_, next)| next));
            }
        }
    }

    fn open_block(&mut self, half: VersionRef<'_>, sieve: Option<&mut Sieve<'_>>) -> Result<()> {
        let (groups, List { positions, batches }) = match sieve {
            None => (Groups::MAX, List::decode(half.key, half.value)?),
            Some(sieve) => {
                let groups @ 1.. = sieve.groups(&Filter::decode(half.value)?)? else {
                    return Ok(());
                };
                let list = self.latest.get(&Half::List.key(name_in(half.key)?.0))?;
                (groups, List::decode(half.key, &list.ok_or(INVALID)?.value)?)
            }
        };
        let (count, may_have_read) = (batches.len(), self.may_have_read(&positions));
        for (place, batch) in batches.into_iter().enumerate() {
            // A gap may have been written earlier too, by a try whose fate was unknown.
            let is_written =
                batch.entry <= self.rows.snapshot.position() || !reads::may_leave(&batch.key);
            let is_wanted = may_have_read && groups >> Filter::group(place, count) & 1 == 1;
            if is_written && is_wanted && batch.entry > self.cut && self.keys.contains(&batch.key) {
                self.pending.insert(batch.key.clone(), Pending::Listed(batch));
            }
        }
        Ok(())
    }

    fn fetch(&mut self, chosen: Vec<Pending>) -> Result<()> {
        let snapshot = self.rows.snapshot;
        let has_left =
            |it: &Listed| reads::has_left(&it.key, it.entry, snapshot.view().reads_floor());
        let wanted = BTreeSet::from_iter(chosen.iter().filter_map(|next| match next {
            Pending::Listed(batch) if has_left(batch) => Some(batch.entry),
            _ => None,
        }));
        let wanted = Vec::from_iter(wanted);
        let entries = if wanted.is_empty() { Vec::new() } else { (self.rows.entries)(&wanted)? };
        let entries = BTreeMap::from_iter(wanted.into_iter().zip(entries));
        for next in chosen {
            let listed = match next {
                Pending::Unlisted(batch) => {
                    self.ready.push_back(batch);
                    continue;
                }
                Pending::Listed(listed) => listed,
            };
            let found = match entries.get(&listed.entry).filter(|_| has_left(&listed)) {
                Some(entry) => written_by(entry, &listed.key)?,
                None => snapshot.get(&listed.key)?.map(|it| it.with_key(&listed.key).into()),
            };
            if reads::may_leave(&listed.key) && !found.as_ref().is_some_and(|it| it.is(&listed)) {
                let message =
                    format!("a batch of records that entry {} wrote was not found", listed.entry);
                return Err(SqlError::new(SqlState::DATA_CORRUPTED, message));
            }
            self.ready.extend(found);
        }
        Ok(())
    }
}

/// A base keeps them, but not the blocks that listed them.
fn gaps_up_to(
    snapshot: &Snapshot,
    keys: &KeyRange,
    cut: Position,
) -> Result<BTreeMap<Vec<u8>, Pending>> {
    let mut gaps = BTreeMap::new();
    if cut > Position::ORIGIN {
        let mut written = snapshot.scan_within(keys, Position::ORIGIN, cut)?;
        while let Some(found) = written.next()? {
            // One that was written again later is among the others.
            if !reads::may_leave(found.key)
                && snapshot.get(found.key)?.is_some_and(|it| it.position <= cut)
            {
                gaps.insert(found.key.to_vec(), Pending::Unlisted(found.into()));
            }
        }
    }
    Ok(gaps)
}

impl Batch {
    fn is(&self, listed: &Listed) -> bool {
        let records_bytes = Stored::new(&self.key, &self.value).and_then(|it| it.records_bytes());
        (self.entry, records_bytes) == (listed.entry, Ok(listed.records_bytes))
    }
}

fn written_by(entry: &[u8], key: &[u8]) -> Result<Option<Batch>> {
    let Entry { header, body } = Entry::decode(entry)?;
    let (write, position) = (body.writes().find(|write| write.key == key), header.position);
    Ok(write.map(|write| VersionRef { key, position, op: write.op, value: write.value }.into()))
}
