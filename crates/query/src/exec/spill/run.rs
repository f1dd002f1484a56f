//! Sorted records in blocks. Each is four numbers (its part, and the lengths of its group, its key
//! and its values), the key, and the values.

use std::ops::Range;

use daybook_value::Result;

use super::block_bytes;
use crate::Env;
use crate::exec::packing::Packed;
use crate::exec::records::{Head, Record, head_of};
use crate::scratch::{Block, SpillFile};

const HEADER_BYTES: usize = 16;

/// Its blocks, each with the head of its first group.
#[derive(Default)]
pub(super) struct Run {
    pub blocks: Vec<(Head, Block)>,
    /// What reading it takes.
    pub largest_block_bytes: usize,
}

pub(super) struct RunWriter<'w> {
    file: &'w SpillFile,
    env: &'w Env<'w>,
    block_bytes: usize,
    run: Run,
    buffer: Vec<u8>,
    first: Head,
}

impl<'w> RunWriter<'w> {
    pub fn new(file: &'w SpillFile, env: &'w Env) -> Self {
        Self::in_blocks_of(block_bytes(env), file, env)
    }

    pub fn in_blocks_of(block_bytes: usize, file: &'w SpillFile, env: &'w Env) -> Self {
        let buffer = Vec::with_capacity(block_bytes + block_bytes / 8);
        Self { file, env, block_bytes, run: Run::default(), buffer, first: Head::default() }
    }

    #[inline]
    pub fn push(
        &mut self,
        part: u32,
        key: &[u8],
        group: usize,
        put_values: impl FnOnce(&mut Vec<u8>),
    ) -> Result<()> {
        let start = self.buffer.len();
        if start == 0 {
            self.first = head_of(&key[..group]);
        }
        self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
        self.buffer.extend_from_slice(key);
        put_values(&mut self.buffer);
        let values = self.buffer.len() - start - HEADER_BYTES - key.len();
        let values = u32::try_from(values).map_err(|_| crate::limits::RowBytes::exceeded())?;
        let header = [part, group as u32, key.len() as u32, values].map(u32::to_le_bytes);
        self.buffer[start..][..HEADER_BYTES].copy_from_slice(header.as_flattened());
        if self.buffer.len() >= self.block_bytes { self.end_block() } else { Ok(()) }
    }

    pub fn full_blocks(&self) -> usize {
        self.run.blocks.len()
    }

    fn end_block(&mut self) -> Result<()> {
        // Not memory: writing is what frees it.
        self.env.check_time(1)?;
        let block = self.file.append(&mut self.buffer)?;
        self.run.largest_block_bytes = self.run.largest_block_bytes.max(block.bytes);
        self.run.blocks.push((self.first, block));
        Ok(())
    }

    pub fn finish(mut self) -> Result<Run> {
        if !self.buffer.is_empty() {
            self.end_block()?;
        }
        self.run.blocks.shrink_to_fit();
        Ok(self.run)
    }
}

/// A place in a run.
pub(super) struct RunReader<'r> {
    file: &'r SpillFile,
    blocks: std::slice::Iter<'r, (Head, Block)>,
    buffer: Vec<u8>,
    /// Of the record that it is at.
    pub part: u32,
    group_bytes: usize,
    key: Range<usize>,
    end: usize,
}

impl<'r> RunReader<'r> {
    /// Before the first record of `blocks`.
    pub fn new(file: &'r SpillFile, blocks: &'r [(Head, Block)]) -> Self {
        let (blocks, buffer) = (blocks.iter(), Vec::new());
        Self { file, blocks, buffer, part: 0, group_bytes: 0, key: 0..0, end: 0 }
    }

    /// Moves to the next record, if there is one.
    #[inline]
    pub fn advance(&mut self, env: &Env) -> Result<bool> {
        if self.end == self.buffer.len() {
            let Some((_, block)) = self.blocks.next() else { return Ok(false) };
            env.check_time(1)?;
            self.file.read(*block, &mut self.buffer)?;
            self.end = 0;
        }
        let (header, _) = self.buffer[self.end..][..HEADER_BYTES].as_chunks();
        let [part, group, key, values] = std::array::from_fn(|i| u32::from_le_bytes(header[i]));
        let start = self.end + HEADER_BYTES;
        (self.part, self.group_bytes) = (part, group as usize);
        self.key = start..start + key as usize;
        self.end = self.key.end + values as usize;
        Ok(true)
    }

    #[inline]
    pub fn is_at_end_of_block(&self) -> bool {
        self.end == self.buffer.len()
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.buffer[self.key.clone()]
    }

    #[inline]
    pub fn record(&self) -> Record<'_> {
        let values = Packed::whole(&self.buffer[self.key.end..self.end]);
        Record { key: self.key(), group: &self.key()[..self.group_bytes], values }
    }
}
