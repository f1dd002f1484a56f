//! Entries' times, actors and reasons, for scans that ask for millions of them.
//!
//! The store keeps a stamp once for each entry, in order of position, and a scan meets positions
//! in no order. So a long scan reads them a block at a time, and keeps the blocks.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_format::{Position, Timestamp};
use daybook_value::{Result, Value};

use crate::Env;

const BLOCK_ENTRIES: u64 = 128;

/// A statement that reads fewer stamps than this reads each from the store.
const UNCACHED_READS: usize = 1_024;

/// The cache may take this share of the statement's memory. It then stops growing.
const MEMORY_SHARE: usize = 8;

/// An actor and a reason. Each is NULL if none was given.
type Label = [Value; 2];

/// Each block is beside its number.
type Blocks = Box<[OnceLock<Option<(u64, Box<Block>)>>]>;

#[derive(Default)]
pub(crate) struct StampCache {
    reads: AtomicUsize,
    bytes: AtomicUsize,
    /// Without labels, and with. Block `n` can only be at `n` modulo the length.
    blocks: [OnceLock<Blocks>; 2],
}

struct Block {
    times: [Timestamp; BLOCK_ENTRIES as usize],
    label_of: [u8; BLOCK_ENTRIES as usize],
    labels: Vec<Label>,
}

fn label(actor: &str, reason: &str) -> Label {
    [actor, reason].map(|text| if text.is_empty() { Value::Null } else { Value::text(text) })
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

    pub(super) fn label(&self, position: Position, env: &Env) -> Result<Label> {
        let Some(block) = self.block(position.get() / BLOCK_ENTRIES, true, env) else {
            return Ok(env
                .reader
                .stamp(position)
                .map(|stamp| label(&stamp.actor, &stamp.reason))?);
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

impl Block {
    fn read(number: u64, labelled: bool, env: &Env) -> Result<Box<Self>> {
        let first = (number * BLOCK_ENTRIES).max(1);
        let last = Position::new((number + 1) * BLOCK_ENTRIES - 1).min(env.reader.position());
        let mut block =
            Box::new(Self { times: [Timestamp(0); _], label_of: [0; _], labels: Vec::new() });
        let mut index = (first % BLOCK_ENTRIES) as usize;
        env.reader.stamps(Position::new(first), last, &mut |time, actor, reason| {
            block.times[index] = time;
            if labelled {
                let label = label(actor, reason);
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
