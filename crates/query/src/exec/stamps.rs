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
    /// For each block, the date that all its entries have, or [`UNKNOWN`] or [`MIXED`]. Unlike the
    /// times, these stay in a core's own cache.
    days: OnceLock<Box<[AtomicI32]>>,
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
        let known =
            self.days.get().and_then(|days| days.get((position.get() / BLOCK_ENTRIES) as usize));
        match known.map(|known| known.load(Relaxed)) {
            None | Some(UNKNOWN | MIXED) => self.find_day(position, known, env),
            Some(day) => Ok(Date(day)),
        }
    }

    #[inline(never)]
    fn find_day(&self, position: Position, known: Option<&AtomicI32>, env: &Env) -> Result<Date> {
        let day_of = |time: Timestamp| env.context.settings.zone.date_at(time.into());
        if let Some(known) = known.filter(|known| known.load(Relaxed) == UNKNOWN) {
            let ((first, last), mut days) =
                (entries_of(position.get() / BLOCK_ENTRIES, env), Vec::new());
            env.reader.stamps(first, last, &mut |time, _, _| days.push(day_of(time).ok()))?;
            days.dedup();
            known.store(if let [Some(day)] = days[..] { day.0 } else { MIXED }, Relaxed);
            return self.day(position, env);
        }
        if self.days.get().is_none() && self.reads.load(Relaxed) >= UNCACHED_READS {
            let all = (env.reader.position().get() / BLOCK_ENTRIES) as usize + 1;
            let count = all.min(env.context.limits.memory_bytes / MEMORY_SHARE / size_of::<i32>());
            self.days.get_or_init(|| (0..count).map(|_| AtomicI32::new(UNKNOWN)).collect());
        }
        day_of(self.time(position, env)?)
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
