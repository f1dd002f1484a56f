//! The inner rows that an outer row of a join on disk is to be paired with.

use daybook_value::Result;
use parking_lot::Mutex;

use super::offer_stray;
use super::table::inner_width;
use crate::Env;
use crate::exec::packing::Packed;
use crate::exec::records::{Record, Records};
use crate::exec::spill::{Found, Pace, Runs, Spill, block_bytes};
use crate::exec::{Flow, Out, Row};
use crate::plan::JoinStep;
use crate::scratch::Block;

// The first byte of packed matches. Each outer row has a copy of them, so no kind may grow with the
// number of rows.
/// The rows follow.
const COPIED: u8 = 0;
/// The place of their first block follows. If they have more, so does that of a list of the rest.
const SHARED: u8 = 1;
const EVERY_ROW: u8 = 2;

/// A key's rows are copied for each outer row up to this size. Beyond it they are written once.
const MOST_COPIED_BYTES: usize = 512;

/// Starts each row, which may have no values.
const ROW: u8 = 0;

/// Gathers one key's inner rows.
pub(super) struct Matches<'m, 'a> {
    shared: &'m Spill<'a>,
    block_bytes: usize,
    /// Whether any one row settles the matter.
    wants_one: bool,
    rows: Vec<u8>,
    /// The places of the blocks after the first.
    later_blocks: Vec<u8>,
    packed: Vec<u8>,
}

impl<'m, 'a> Matches<'m, 'a> {
    pub const NONE: &'static [u8] = &[COPIED];
    pub const ALL: &'static [u8] = &[EVERY_ROW];

    pub fn new(join: &JoinStep, shared: &'m Spill<'a>, env: &Env) -> Self {
        let wants_one = join.wants_one_match();
        let (rows, later_blocks, packed) = Default::default();
        Self { shared, block_bytes: block_bytes(env), wants_one, rows, later_blocks, packed }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.later_blocks.clear();
        self.packed.clear();
        self.packed.push(COPIED);
    }

    pub fn push(&mut self, values: &[u8]) -> Result<()> {
        if self.wants_one && !(self.rows.is_empty() && self.packed == Self::NONE) {
            return Ok(());
        }
        self.rows.push(ROW);
        self.rows.extend_from_slice(values);
        if self.rows.len() >= self.block_bytes { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        let is_first = std::mem::replace(&mut self.packed[0], SHARED) == COPIED;
        let places = if is_first { &mut self.packed } else { &mut self.later_blocks };
        places.extend(self.shared.file()?.append(&mut self.rows)?.to_bytes());
        Ok(())
    }

    /// What [`Candidates::offer`] takes. No row may be pushed after this.
    pub fn packed(&mut self) -> Result<&[u8]> {
        if self.packed[0] == COPIED && self.rows.len() <= MOST_COPIED_BYTES {
            self.packed.append(&mut self.rows);
        } else if !self.rows.is_empty() {
            self.write()?;
        }
        if !self.later_blocks.is_empty() {
            self.packed.extend(self.shared.file()?.append(&mut self.later_blocks)?.to_bytes());
        }
        Ok(&self.packed)
    }
}

/// An inner row's number, and whether its key failed. Rows have those only if keys may fail.
fn trailer(join: &JoinStep, mut values: Packed) -> (usize, bool) {
    (0..=join.carried.len()).for_each(|_| drop(values.next_value()));
    (values.next_number(), values.next_value().is_true())
}

/// Gathers the inner rows that are wanted whatever their keys, because a key has failed.
pub(super) struct Strays<'a> {
    join: &'a JoinStep,
    env: &'a Env<'a>,
    /// Those whose own key failed, with their numbers. Each is a candidate for every outer row.
    failed: Mutex<Vec<(usize, Vec<u8>)>>,
    /// Every one by number, if an outer row's key failed.
    all: Option<(Spill<'a>, Mutex<(Records, Pace)>)>,
}

impl<'a> Strays<'a> {
    pub fn new(join: &'a JoinStep, wants_all: bool, env: &'a Env) -> Self {
        let all = wants_all.then(|| (Spill::new(env), Mutex::default()));
        Self { join, env, failed: Mutex::default(), all }
    }

    #[inline]
    pub fn note(&self, record: Record) -> Result<()> {
        if self.join.fallible_keys.is_empty() || self.all.is_none() && !record.key.is_empty() {
            return Ok(());
        }
        let (number, has_failed) = trailer(self.join, record.values);
        if has_failed {
            self.failed.lock().push((number, record.values.bytes.to_vec()));
        }
        let Some((spill, hand)) = &self.all else { return Ok(()) };
        let ((records, pace), key) = (&mut *hand.lock(), number.to_be_bytes());
        records.push_bytes(&key, key.len(), &[record.values.bytes])?;
        spill.relieve(records, 1, pace)
    }
}

/// Reads what [`Matches`] and [`Strays`] gathered.
pub(super) struct Candidates<'a> {
    join: &'a JoinStep,
    env: &'a Env<'a>,
    shared: Spill<'a>,
    /// In their order.
    failed: Vec<(usize, Vec<u8>)>,
    all: Option<Runs>,
}

impl<'a> Candidates<'a> {
    pub fn new(shared: Spill<'a>, Strays { join, env, failed, all }: Strays<'a>) -> Result<Self> {
        let finish = |(spill, hand): (Spill<'a>, Mutex<(Records, Pace)>)| {
            spill.write(hand.into_inner().0, 1)?;
            spill.finish()
        };
        let all = all.map(finish).transpose()?;
        Ok(Self { join, env, shared, failed: failed.into_inner(), all })
    }

    /// Puts each candidate in `row`, in the inner side's order. `buffer` is scratch space.
    pub fn offer(
        &self,
        matches: &[u8],
        buffer: &mut Vec<u8>,
        row: &mut Row,
        found: &mut Out,
    ) -> Flow {
        match matches.split_first().expect("matches start with their kind") {
            (&COPIED, rows) => self.offer_found(|each| self.split(rows, each), row, found),
            (&SHARED, places) => {
                self.offer_found(|each| self.read(places, buffer, each), row, found)
            }
            _ => self.offer_all(row, found),
        }
    }

    fn read(&self, places: &[u8], buffer: &mut Vec<u8>, each: &mut Found) -> Flow {
        let (file, (places, _)) = (self.shared.file()?, places.as_chunks());
        let mut read_block = |place: &_| {
            file.read(Block::from_bytes(*place), buffer)?;
            self.split(buffer, each)
        };
        read_block(&places[0])?;
        let Some(list) = places.get(1) else { return Ok(()) };
        let mut later = Vec::new();
        file.read(Block::from_bytes(*list), &mut later)?;
        later.as_chunks().0.iter().try_for_each(read_block)
    }

    fn split(&self, mut rows: &[u8], each: &mut Found) -> Flow {
        while let [ROW, rest @ ..] = rows {
            let mut values = Packed::whole(rest);
            each(&mut values)?;
            rows = values.bytes;
        }
        Ok(())
    }

    /// Offers the rows that `search` finds, and in their places among them those whose key failed.
    #[inline]
    pub fn offer_found(
        &self,
        search: impl FnOnce(&mut Found) -> Flow,
        row: &mut Row,
        found: &mut Out,
    ) -> Flow {
        let mut failed = &self.failed[..];
        search(&mut |values| {
            while let [(number, earlier), later @ ..] = failed
                && *number < trailer(self.join, *values).0
            {
                failed = later;
                self.offer_stray(earlier, row, found)?;
            }
            self.offer_one(values, row, found)
        })?;
        failed.iter().try_for_each(|(_, it)| self.offer_stray(it, row, found))
    }

    pub fn offer_all(&self, row: &mut Row, found: &mut Out) -> Flow {
        let all = self.all.as_ref().expect("an outer row's key has failed");
        for part in 0..all.parts() {
            let mut merger = all.part(part, self.env)?;
            while let Some(mut record) = merger.next_if(|_| true)? {
                self.offer_stray(record.values.next_bytes(), row, found)?;
            }
        }
        Ok(())
    }

    fn offer_stray(&self, values: &[u8], row: &mut Row, found: &mut Out) -> Flow {
        self.offer_one(&mut Packed::whole(values), row, &mut |row| {
            offer_stray(self.join, row, self.env, found)
        })
    }

    #[inline]
    fn offer_one(&self, values: &mut Packed, row: &mut Row, found: &mut Out) -> Flow {
        row.tick(self.env)?;
        row.unpack(&self.join.carried, values);
        (self.join.carried.len() + 1..inner_width(self.join))
            .for_each(|_| drop(values.next_value()));
        found(row)
    }
}
