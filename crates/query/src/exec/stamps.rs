//! Entries' times, actors and reasons, for scans that ask for millions of them.
//!
//! The store keeps a stamp once for each entry, in order of position, and a scan meets positions
//! in no order. So a long scan reads them a block at a time, and keeps the blocks.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicUsize};

use daybook_format::{Actor, Position, Timestamp};
use daybook_value::{Date, Result, Value};

use crate::Env;

const BLOCK_ENTRIES: u64 = 128;

/// A statement that reads fewer stamps than this reads each from the store.
const UNCACHED_READS: usize = 1_024;

/// The cache may take this share of the statement's memory. It then stops growing.
const MEMORY_SHARE: usize = 8;

/// With seven years in the log, about one stretch in a hundred then crosses a midnight.
const MOST_STRETCHES: u64 = 1 << 18;

/// No entry has these dates.
const UNKNOWN: i32 = i32::MIN;
const MIXED: i32 = i32::MAX;

/// A role, a person and a reason. Each is NULL if none was given.
type Label = [Value; 3];

/// Each block is beside its number.
type Blocks = Box<[OnceLock<Option<(u64, Box<Block>)>>]>;

#[derive(Default)]
pub(crate) struct StampCache {
    reads: AtomicUsize,
    bytes: AtomicUsize,
    /// Without labels, and with. Block `n` can only be at `n` modulo the length.
    blocks: [OnceLock<Blocks>; 2],
    days: OnceLock<Days>,
}

/// The log, cut into equal stretches. Its size does not grow with the log, and unlike the times it
/// stays in a core's own cache.
struct Days {
    last: Position,
    /// A stretch has two to this power of entries.
    stretch_bits: u32,
    /// The date that all of a stretch's entries have, or [`UNKNOWN`] or [`MIXED`].
    dates: Box<[AtomicI32]>,
}

impl Days {
    fn through(last: Position) -> Self {
        let stretch = (last.get() / MOST_STRETCHES + 1).next_power_of_two().max(BLOCK_ENTRIES);
        let dates = (0..=last.get() / stretch).map(|_| AtomicI32::new(UNKNOWN)).collect();
        Self { last, stretch_bits: stretch.ilog2(), dates }
    }

    #[inline]
    fn of(&self, position: Position, env: &Env) -> Result<Option<Date>> {
        if position > self.last {
            return Ok(None);
        }
        let number = position.get() >> self.stretch_bits;
        Ok(match self.dates[number as usize].load(Relaxed) {
            UNKNOWN => self.find(number, env)?,
            MIXED => None,
            day => Some(Date(day)),
        })
    }

    /// Times never fall, so a stretch's two ends decide.
    #[inline(never)]
    fn find(&self, number: u64, env: &Env) -> Result<Option<Date>> {
        let first = Position::new((number << self.stretch_bits).max(1));
        let last = Position::new(((number + 1) << self.stretch_bits) - 1).min(self.last);
        if last > env.reader.position() {
            return Ok(None);
        }
        let (start, end) = (env.reader.stamp(first)?.time, env.reader.stamp(last)?.time);
        let day = env.context.settings.zone.date_throughout(start.into(), end.into());
        self.dates[number as usize].store(day.map_or(MIXED, |day| day.0), Relaxed);
        Ok(day)
    }
}

struct Block {
    times: [Timestamp; BLOCK_ENTRIES as usize],
    label_of: [u8; BLOCK_ENTRIES as usize],
    labels: Vec<Label>,
}

pub fn label_values(actor: &str, reason: &str) -> Label {
    let Actor { role, person } = Actor::decode(actor);
    [role, person, reason].map(|text| if text.is_empty() { Value::Null } else { Value::text(text) })
}

impl StampCache {
    /// The time of a committed entry.
    #[inline]
    pub(super) fn time(&self, position: Position, env: &Env) -> Result<Timestamp> {
        match self.block(position.get() / BLOCK_ENTRIES, false, env) {
            Some(block) => Ok(block.times[(position.get() % BLOCK_ENTRIES) as usize]),
            None => Ok(env.reader.stamp(position)?.time),
        }
    }

    /// The date of a committed entry, in the session's zone.
    #[inline]
    pub(super) fn day(&self, position: Position, env: &Env) -> Result<Date> {
        if let Some(day) = self.days.get().map_or(Ok(None), |days| days.of(position, env))? {
            return Ok(day);
        }
        if self.days.get().is_none() && self.reads.load(Relaxed) >= UNCACHED_READS {
            self.days.get_or_init(|| Days::through(env.reader.position()));
        }
        env.context.settings.zone.date_at(self.time(position, env)?.into())
    }

    pub(super) fn label(&self, position: Position, env: &Env) -> Result<Label> {
        let Some(block) = self.block(position.get() / BLOCK_ENTRIES, true, env) else {
            return Ok(env
                .reader
                .stamp(position)
                .map(|stamp| label_values(&stamp.actor, &stamp.reason))?);
        };
        Ok(block.labels[usize::from(block.label_of[(position.get() % BLOCK_ENTRIES) as usize])]
            .clone())
    }

    #[inline]
    fn block(&self, number: u64, labelled: bool, env: &Env) -> Option<&Block> {
        let (blocks, budget) =
            (&self.blocks[usize::from(labelled)], env.context.limits.memory_bytes / MEMORY_SHARE);
        if blocks.get().is_none() && self.reads.fetch_add(1, Relaxed) < UNCACHED_READS {
            return None;
        }
        let blocks = blocks.get_or_init(|| {
            let all = (env.reader.position().get() / BLOCK_ENTRIES) as usize;
            std::iter::repeat_with(OnceLock::new)
                .take(all.min(budget / size_of::<Block>()) + 1)
                .collect()
        });
        let slot =
            blocks.get(number as usize).unwrap_or_else(|| &blocks[number as usize % blocks.len()]);
        let block = slot.get_or_init(|| {
            // After an error the stamp is read alone, which reports it if it matters.
            let block = (self.bytes.load(Relaxed) < budget)
                .then(|| Block::read(number, labelled, env).ok())??;
            let texts = block
                .labels
                .as_flattened()
                .iter()
                .map(|text| size_of::<Value>() + text.heap_bytes());
            let bytes = size_of::<Block>() + texts.sum::<usize>();
            self.bytes.fetch_add(bytes, Relaxed);
            Some((number, block))
        });
        block.as_ref().filter(|(held, _)| *held == number).map(|(_, block)| &**block)
    }
}

/// A block's first and last entries.
fn entries_of(number: u64, env: &Env) -> (Position, Position) {
    let last = Position::new((number + 1) * BLOCK_ENTRIES - 1).min(env.reader.position());
    (Position::new((number * BLOCK_ENTRIES).max(1)), last)
}

impl Block {
    fn read(number: u64, labelled: bool, env: &Env) -> Result<Box<Self>> {
        let (first, last) = entries_of(number, env);
        let mut block =
            Box::new(Self { times: [Timestamp(0); _], label_of: [0; _], labels: Vec::new() });
        let mut index = (first.get() % BLOCK_ENTRIES) as usize;
        env.reader.stamps(first, last, &mut |time, actor, reason| {
            block.times[index] = time;
            if labelled {
                let label = label_values(actor, reason);
                if block.labels.last() != Some(&label) {
                    block.labels.push(label);
                }
                block.label_of[index] = (block.labels.len() - 1) as u8;
            }
            index += 1;
        })?;
        Ok(block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_dates_of_seven_years_of_entries_take_a_megabyte() {
        let last = Position::new(6_000_000_000);
        let days = Days::through(last);
        assert!(size_of_val(&*days.dates) <= 1 << 20);
        assert_eq!(last.get() >> days.stretch_bits, days.dates.len() as u64 - 1);
    }
}
