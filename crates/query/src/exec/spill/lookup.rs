//! Finding one key's records among those on disk.

use daybook_value::Result;
use smallvec::SmallVec;

use super::run::{RunReader, RunWriter};
use super::{Merger, Runs, block_bytes};
use crate::Env;
use crate::exec::packing::{Packed, put_bytes};
use crate::exec::records::{Head, Record, head_of};
use crate::exec::{Flow, parallel};
use crate::scratch::{Block, SpillFile};

/// Reads all the values of one record.
pub(in crate::exec) type Found<'f> = dyn FnMut(&mut Packed) -> Flow + 'f;

/// Each search reads at least one block.
const MOST_BLOCK_BYTES: usize = 2 << 10;

/// For keys that come in any order. It is one run, in small blocks.
pub(in crate::exec) struct Shelf {
    file: SpillFile,
    blocks: Vec<(Head, Block)>,
    /// The blocks in which a key begins, each with enough of the first such key to tell it from the
    /// one before.
    signs: Vec<(SmallVec<[u8; 16]>, usize)>,
}

impl Shelf {
    /// `note` sees each record.
    pub fn new(runs: Runs, env: &Env, note: impl Fn(Record) -> Result<()> + Sync) -> Result<Self> {
        let file = env.context.scratch.expect("there are runs").create()?;
        // The list of blocks then takes about a sixteenth of the statement's memory at most.
        let least_bytes = runs.bytes() / (env.context.limits.memory_bytes / 1024).max(1);
        let block_bytes = block_bytes(env).min(MOST_BLOCK_BYTES).max(least_bytes);
        let parts = parallel::map((0..runs.parts()).collect(), true, env, |part| {
            let mut run = RunWriter::in_blocks_of(block_bytes, &file, env);
            let (mut merger, mut last) = (runs.part(part, env)?, Vec::new());
            let mut signs = Vec::<(SmallVec<_>, _)>::new();
            while let Some(record @ Record { key, values, .. }) = merger.next_if(|_| true)? {
                note(record)?;
                match signs.last() {
                    None => signs.push((key.into(), 0)),
                    Some(&(_, block)) if block < run.full_blocks() && key != last => {
                        let same = key.iter().zip(&last).take_while(|(a, b)| a == b).count();
                        signs.push((key[..=same].into(), run.full_blocks()));
                    }
                    Some(_) => {}
                }
                key.clone_into(&mut last);
                run.push(0, key, key.len(), |out| out.extend_from_slice(values.bytes))?;
            }
            Ok((run.finish()?.blocks, signs))
        })?;
        let (mut blocks, mut signs) = (Vec::new(), Vec::new());
        for (own_blocks, own_signs) in parts {
            signs.extend(own_signs.into_iter().map(|(sign, block)| (sign, blocks.len() + block)));
            blocks.extend(own_blocks);
        }
        Ok(Self { file, blocks, signs })
    }

    pub fn find(&self, key: &[u8], env: &Env, found: &mut Found) -> Flow {
        let after = self.signs.partition_point(|(sign, _)| sign.as_slice() <= key);
        let Some((_, block)) = self.signs[..after].last() else { return Ok(()) };
        let mut reader = RunReader::new(&self.file, &self.blocks[*block..]);
        while reader.advance(env)? && reader.key() <= key {
            if reader.key() == key {
                found(&mut reader.record().values)?;
            } else if reader.is_at_end_of_block() {
                // If the key began in a later block, that one's sign would have been found.
                break;
            }
        }
        Ok(())
    }
}

/// For keys that rise. It goes through the runs once, and only starts again for a key that falls.
pub(in crate::exec) struct Walker<'r> {
    runs: &'r Runs,
    env: &'r Env<'r>,
    block_bytes: usize,
    /// Invariant: it has passed no record whose key is above `key`.
    merger: Option<Merger<'r>>,
    key: Vec<u8>,
    /// The first records of that key, and whether those are all.
    kept: Vec<u8>,
    has_all: bool,
}

impl<'r> Walker<'r> {
    pub fn new(runs: &'r Runs, env: &'r Env) -> Self {
        let (merger, key, kept, has_all) = Default::default();
        Self { runs, env, block_bytes: block_bytes(env), merger, key, kept, has_all }
    }

    #[inline]
    pub fn find(&mut self, key: &[u8], found: &mut Found) -> Flow {
        if !(self.has_all && self.key == key) {
            self.go_to(key)?;
        }
        let mut kept = Packed::whole(&self.kept);
        while !kept.bytes.is_empty() {
            found(&mut Packed::whole(kept.next_bytes()))?;
        }
        if let Some(merger) = self.merger.as_mut().filter(|_| !self.has_all) {
            while let Some(mut record) = merger.next_if(|next| next.key == key)? {
                found(&mut record.values)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn go_to(&mut self, key: &[u8]) -> Result<()> {
        /// Starting again reads a block of each run, so it is only for keys that have many.
        const MOST_KEPT_BLOCKS: usize = 16;
        let merger = match &mut self.merger {
            Some(merger) if self.key.as_slice() < key => merger,
            other => other.insert(self.runs.starting_at(head_of(key), self.env)?),
        };
        key.clone_into(&mut self.key);
        self.kept.clear();
        self.has_all = false;
        while let Some(record) = merger.next_if(|next| next.key <= key)? {
            if record.key == key {
                put_bytes(&mut self.kept, record.values.bytes);
                if self.kept.len() > MOST_KEPT_BLOCKS * self.block_bytes {
                    return Ok(());
                }
            }
        }
        self.has_all = true;
        Ok(())
    }
}
