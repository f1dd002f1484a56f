//! The entries of one part, decoded and chained.

use daybook_format::codec::{DecodeError, Decoder};
use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Entry, Hash, Position, Tip};

use crate::file::File;
use crate::stored::{Header, Stored};
use crate::{ArchiveError, Damage, Keyring};

/// A block closes at the first entry that brings it to this size, which is that of a log's blocks.
pub(crate) const BLOCK_BYTES: usize = 128 << 10;

/// A part that is sound by itself. [`crate::End::pass`] checks it against those before it.
#[derive(Debug)]
pub struct Part {
    pub header: Header,
    pub(crate) file: File,
    pub(crate) leaves: Vec<Hash>,
    /// Invariant: chained from `header.before` to `header.after`, unless it is [unopened](Part::unopened).
    stretches: Vec<Stretch>,
}

impl Part {
    /// Decodes every entry, and recomputes the chain.
    pub(crate) fn open(stored: Stored, keys: &Keyring) -> Result<Self, ArchiveError> {
        let blocks = stored.blocks(keys)?;
        let mut part = Self::unopened(stored);
        if part.fill(&blocks) == Some(part.header.after) {
            return Ok(part);
        }
        let mut entries = blocks.iter().flat_map(|(entries, _)| entries.entries());
        Err(match entries.find_map(|entry| entry.and_then(Entry::decode).err()) {
            Some(DecodeError::UnknownVersion(version)) => {
                ArchiveError::UnknownVersion { file: part.file.name, version }
            }
            _ => Damage::Unchained.of(part.file.name),
        })
    }

    /// It has no entries to read, so it never leaves a writer.
    pub(crate) fn unopened(Stored { header, file, .. }: Stored) -> Self {
        Self { header, file, leaves: Vec::new(), stretches: Vec::new() }
    }

    pub(crate) fn is_opened(&self) -> bool {
        !self.stretches.is_empty()
    }

    fn fill(&mut self, blocks: &[(Batch, Tip)]) -> Option<Tip> {
        let mut tip = self.header.before;
        for (mut entries, end) in blocks.iter().cloned() {
            while !entries.is_empty() {
                tip = self.take_stretch(&mut entries, tip)?;
            }
            (tip == end).then_some(())?;
        }
        Some(tip)
    }

    fn take_stretch(&mut self, entries: &mut Batch, before: Tip) -> Option<Tip> {
        let (mut input, mut after, all) = (Decoder(entries.bytes()), before, entries.len_bytes());
        while !input.is_empty() && all - input.0.len() < BLOCK_BYTES {
            let entry = input.bytes().ok()?;
            let position = Entry::decode(entry).ok()?.header.position;
            if position > self.header.after.position || position != after.position.next() {
                return None;
            }
            let leaf = Hash::leaf(entry);
            after = after.extend_leaf(leaf);
            self.leaves.push(leaf);
        }
        let length = all - input.0.len();
        let rest = entries.slice(length..all);
        let entries = std::mem::replace(entries, rest).slice(0..length);
        self.stretches.push(Stretch { before, entries, after });
        Some(after)
    }

    /// Leaves out the entries up to `after`, which is short of its end.
    pub(crate) fn skip_to(&mut self, after: Position) {
        let first = self.read(after, self.header.after.position);
        self.leaves.drain(..after.since(self.header.before.position) as usize);
        self.stretches.retain(|stretch| stretch.before.position > after);
        self.header.before = first.before;
        self.stretches.insert(0, first);
    }

    pub(crate) fn entries_bytes(&self) -> usize {
        self.stretches.iter().map(|stretch| stretch.entries.len_bytes()).sum()
    }

    /// Whether it covers or ends at `position`.
    pub(crate) fn spans(&self, position: Position) -> bool {
        (self.header.before.position..=self.header.after.position).contains(&position)
    }

    /// Whether it has another hash at that position.
    pub fn contradicts(&self, tip: Tip) -> bool {
        self.spans(tip.position) && self.read(tip.position, tip.position).after != tip
    }

    /// The first entries of `after + 1..=last`. The part must cover or end at `after`.
    pub fn read(&self, after: Position, last: Position) -> Stretch {
        let started = self.stretches.partition_point(|it| it.before.position <= after);
        within(&self.stretches[started - 1], after, last)
    }
}

/// What a chained stretch has of `after + 1..=last`.
pub(crate) fn within(whole: &Stretch, after: Position, last: Position) -> Stretch {
    if whole.before.position == after && whole.after.position <= last {
        return whole.clone();
    }
    let (mut input, mut tip) = (Decoder(whole.entries.bytes()), whole.before);
    let mut skip_to = |position: Position| {
        while tip.position < position.min(whole.after.position) {
            tip = tip.extend(input.bytes().expect("it was decoded before"));
        }
        (tip, whole.entries.len_bytes() - input.0.len())
    };
    let ((before, start), (after, end)) = (skip_to(after), skip_to(last));
    Stretch { before, entries: whole.entries.slice(start..end), after }
}
