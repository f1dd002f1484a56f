//! When rows go to disk, and how they come back in order.
//!
//! A thread that is short of memory sorts what it holds and writes it as a *run*. The runs are then
//! merged, a range of keys to each part. Ties go by part and then by run, which is the order of
//! arrival, so where the runs were cut changes nothing.

mod lookup;
mod merge;
mod run;
mod tape;

use std::sync::OnceLock;

use daybook_memory::{Account, with_account};
use daybook_value::{Result, interrupt};
use parking_lot::Mutex;

pub(super) use lookup::{Found, Shelf, Walker};
pub(super) use merge::{Merger, Runs};
pub(super) use tape::Tape;

use self::run::{Run, RunWriter};
use super::packing::Packed;
use super::parallel;
use super::pile::Pile;
use super::records::{Record, Records};
use super::sorted::Sorted;
use crate::scratch::SpillFile;
use crate::{Context, Env};

/// Sorting this many takes a fraction of a second, in which a cancel goes unseen.
const MOST_RUN_ROWS: usize = 1 << 20;

/// A thread asks whether memory is short each time that it has packed this much more.
pub(super) const LOOK_BYTES: usize = 64 << 10;

/// However short memory is, a thread writes no less than one in this many of its share.
const LEAST_OF_SHARE: usize = 16;

/// A query that holds no more than this never spills for the sake of others.
const SMALL_BYTES: usize = 1 << 20;

/// What one thread of a step that spills may hold: a quarter of the statement's memory in all.
pub(super) fn share_bytes(env: &Env) -> usize {
    let limits = &env.context.limits;
    limits.spill_above_bytes.unwrap_or(limits.memory_bytes / 4 / env.cores())
}

/// What a step's threads hold together even when it spills.
pub(super) fn least_bytes(env: &Env) -> usize {
    match env.context.limits.spill_above_bytes {
        Some(_) => 0,
        None => share_bytes(env) / LEAST_OF_SHARE * env.cores(),
    }
}

/// Small enough that a share holds one each from hundreds of runs.
pub(super) fn block_bytes(env: &Env) -> usize {
    let share = share_bytes(env);
    (share / 512).clamp(4 << 10, 16 << 10).min(share / 4)
}

/// Whether this much more would take the query past what the queue leaves it.
fn crowds_other_reports(more_bytes: usize) -> bool {
    let bytes = with_account(|account| account.map_or(0, Account::bytes)) + more_bytes;
    bytes > SMALL_BYTES && interrupt::ticket().is_some_and(|ticket| ticket.should_spill_at(bytes))
}

/// The runs of one step, while its threads write them.
pub(super) struct Spill<'a> {
    env: &'a Env<'a>,
    file: OnceLock<Result<SpillFile>>,
    /// Each thread's are in the order that it wrote them.
    runs: Mutex<Vec<Run>>,
}

/// Spaces out one thread's questions to [`Spill::is_due`].
#[derive(Default)]
pub(super) struct Pace {
    next_bytes: usize,
}

impl<'a> Spill<'a> {
    pub fn new(env: &'a Env<'a>) -> Self {
        Self { env, file: OnceLock::new(), runs: Mutex::default() }
    }

    pub fn has_begun(&self) -> bool {
        self.file.get().is_some()
    }

    /// Whether a thread that holds `bytes` should write them now. It may be asked for each row.
    #[inline]
    pub fn is_due(&self, bytes: usize, pace: &mut Pace) -> bool {
        self.is_due_with(bytes, 0, pace)
    }

    /// The same, for a thread that must keep `more_bytes` within reach.
    #[inline]
    pub fn is_due_with(&self, bytes: usize, more_bytes: usize, pace: &mut Pace) -> bool {
        if bytes < pace.next_bytes {
            return false;
        }
        let is_due = self.is_due_before(bytes, more_bytes);
        pace.next_bytes = if is_due { 0 } else { bytes + LOOK_BYTES.min(share_bytes(self.env)) };
        is_due
    }

    /// The same, for a thread that is about to take `more_bytes`.
    pub fn is_due_before(&self, bytes: usize, more_bytes: usize) -> bool {
        let (context, share) = (self.env.context, share_bytes(self.env));
        let keeps_to_share = self.has_begun() || context.limits.spill_above_bytes.is_some();
        context.scratch.is_some()
            && (keeps_to_share && bytes >= share
                || bytes >= share / LEAST_OF_SHARE && self.is_pressed(more_bytes))
    }

    /// A disk with less room than the statement has memory could fail one that would have fitted.
    pub fn is_pressed(&self, more_bytes: usize) -> bool {
        let Context { scratch, limits, .. } = self.env.context;
        (daybook_memory::is_short_of(more_bytes) || crowds_other_reports(more_bytes))
            && (self.has_begun()
                || scratch.is_some_and(|scratch| scratch.could_take(limits.memory_bytes as u64)))
    }

    /// Whether a step that has had all its rows, and still holds `bytes`, should write those too.
    /// Other steps may need the room before it is done with them. To keep them takes `more_bytes`.
    pub fn takes_the_rest(&self, bytes: usize, more_bytes: usize) -> bool {
        self.has_begun() || bytes >= LOOK_BYTES && self.is_pressed(more_bytes)
    }

    pub fn file(&self) -> Result<&SpillFile> {
        self.env.may_wait()?;
        let scratch = self.env.context.scratch.expect("nothing is due without a disk");
        self.file.get_or_init(|| scratch.create()).as_ref().map_err(Clone::clone)
    }

    /// Writes records that have `width` values each.
    pub fn write(&self, records: Records, width: usize) -> Result<()> {
        self.write_with(records, |mut values, out| values.copy_whole(width, out))
    }

    /// Writes records, each with what `put_values` makes of its values.
    pub fn write_with(
        &self,
        mut records: Records,
        put_values: impl Fn(Packed, &mut Vec<u8>),
    ) -> Result<()> {
        let mut entries = std::mem::take(&mut records.entries);
        for entries in entries.chunks_mut(MOST_RUN_ROWS) {
            let mut run = RunWriter::new(self.file()?, self.env);
            records.sort(entries);
            for entries in entries.chunks(64) {
                records.touch(entries);
                for entry in entries {
                    let Record { key, group, values } = records.record(entry);
                    run.push(entry.part, key, group.len(), |out| put_values(values, out))?;
                }
            }
            let run = run.finish()?;
            self.runs.lock().push(run);
        }
        Ok(())
    }

    /// Writes a thread's records if they are due.
    #[inline]
    pub fn relieve(&self, records: &mut Records, width: usize, pace: &mut Pace) -> Result<()> {
        if !self.is_due(records.held_bytes(), pace) {
            return Ok(());
        }
        self.write(std::mem::take(records), width)
    }

    /// All that was written, and what the threads still hold.
    pub fn sorted(self, held: Vec<Records>, width: usize) -> Result<Sorted> {
        if !self.takes_the_rest(held.iter().map(Records::held_bytes).sum(), 0) {
            return Ok(Sorted::Held(Pile(held)));
        }
        parallel::map(held, true, self.env, |records| self.write(records, width))?;
        self.finish().map(Sorted::Spilled)
    }

    pub fn finish(self) -> Result<Runs> {
        self.file()?;
        let file = self.file.into_inner().expect("it was just made")?;
        Runs::new(file, self.runs.into_inner(), self.env)
    }
}
