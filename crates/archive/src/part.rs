//! The entries of one part, decoded and chained.

use daybook_format::codec::{DecodeError, Decoder};
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::Leaves;
use daybook_format::{Batch, Entry, Hash, Position, Tip};
use daybook_proof::Kept;

use crate::blocks::{BLOCK_BYTES, Blocks, entries_of, is_destroyed, kept_bytes};
use crate::file::File;
use crate::stored::{Content, Header, Stored};
use crate::{ArchiveError, Damage, Keyring};

/// A part that is sound by itself. [`crate::End::pass`] checks it against those before it.
#[derive(Debug)]
pub struct Part {
    pub header: Header,
    pub(crate) file: File,
    pub(crate) leaves: Vec<Hash>,
    /// Invariant: chained from `header.before` to `header.after`, unless it is [unopened](Part::unopened).
    stretches: Vec<Kept>,
    /// The last entry of which it has only the leaf, or the origin.
    pub(crate) hollow_to: Position,
}

impl Part {
    /// Decodes every entry, and recomputes the chain. It may have leaves only up to `cut`.
    pub(crate) fn open(
        stored: Stored,
        keys: &Keyring,
        cut: Position,
    ) -> Result<Self, ArchiveError> {
        let blocks = stored.blocks(keys)?;
        stored.check_covered(cut)?;
        let mut part = Self::unopened(stored);
        if part.fill(&blocks) == Some(part.header.after) {
            return Ok(part);
        }
        let batches = blocks.iter().filter_map(|(content, _)| match content {
            Content::Entries(batch) => Some(batch),
            Content::Leaves(_) => None,
        });
        let mut entries = batches.flat_map(Batch::entries);
        Err(match entries.find_map(|entry| entry.and_then(Entry::decode).err()) {
            Some(DecodeError::UnknownVersion(version)) => {
                ArchiveError::UnknownVersion { file: part.file.name, version }
            }
            _ => Damage::Unchained.of(part.file.name),
        })
    }

    /// It has no entries to read, so it never leaves a writer.
    pub(crate) fn unopened(stored: Stored) -> Self {
        let (hollow_to, Stored { header, file, .. }) = (stored.hollow_to(), stored);
        Self { header, file, leaves: Vec::new(), stretches: Vec::new(), hollow_to }
    }

    pub(crate) fn is_opened(&self) -> bool {
        !self.stretches.is_empty()
    }

    fn fill(&mut self, blocks: &[(Content, Tip)]) -> Option<Tip> {
        let mut tip = self.header.before;
        for &(ref content, end) in blocks {
            match content {
                Content::Entries(entries) => {
                    let mut entries = entries.clone();
                    while !entries.is_empty() {
                        tip = self.take_stretch(&mut entries, tip)?;
                    }
                }
                Content::Leaves(hashes) => {
                    let leaves = Leaves { before: tip, hashes: hashes.clone(), after: end };
                    tip = leaves.is_chained().then_some(end)?;
                    self.leaves.extend(hashes);
                    self.stretches.push(Kept::Leaves(leaves));
                }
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
        self.stretches.push(Kept::Entries(Stretch { before, entries, after }));
        Some(after)
    }

    /// Leaves out the entries up to `after`, which is short of its end.
    pub(crate) fn skip_to(&mut self, after: Position) {
        let first = self.kept(after, self.header.after.position);
        self.leaves.drain(..after.since(self.header.before.position) as usize);
        self.stretches.retain(|stretch| stretch.before().position > after);
        self.header.before = first.before();
        self.stretches.insert(0, first);
    }

    pub(crate) fn entries_bytes(&self) -> usize {
        self.stretches.iter().map(kept_bytes).sum()
    }

    /// Whether it still has an entry that the cut at this position destroys.
    pub(crate) fn has_destroyed_entries(&self, cut: Position) -> bool {
        let mut full = self.stretches.iter().filter(|it| matches!(it, Kept::Entries(_)));
        full.any(|it| it.before().position < cut && is_destroyed(it.after().position.min(cut), cut))
    }

    /// Its blocks, with leaves in place of those entries.
    pub(crate) fn hollowed(&self, cut: Position) -> Result<Vec<Kept>, ArchiveError> {
        let mut blocks = Blocks::new(self.header.before, cut, usize::MAX);
        let entries = self.stretches.iter().flat_map(|it| {
            entries_of(it).take(it.after().position.since(it.before().position) as usize)
        });
        entries.zip(&self.leaves).try_for_each(|(entry, &leaf)| blocks.push(entry, leaf))?;
        Ok(blocks.finish())
    }

    /// Whether it covers or ends at `position`.
    pub(crate) fn spans(&self, position: Position) -> bool {
        (self.header.before.position..=self.header.after.position).contains(&position)
    }

    /// Whether it has another hash at that position.
    pub fn contradicts(&self, tip: Tip) -> bool {
        self.spans(tip.position) && self.tip_at(tip.position) != tip
    }

    /// The part must cover or end at `position`.
    pub fn tip_at(&self, position: Position) -> Tip {
        self.kept(position, position).after()
    }

    /// As [`Part::kept`], for a caller that knows that no cut has destroyed the first.
    pub fn read(&self, after: Position, last: Position) -> Stretch {
        self.kept(after, last).into_entries().unwrap_or_else(|error| panic!("{error}"))
    }

    /// The first entries of `after + 1..=last`, or their leaves. The part must cover or end at `after`.
    pub fn kept(&self, after: Position, last: Position) -> Kept {
        let started = self.stretches.partition_point(|it| it.before().position <= after);
        match &self.stretches[started - 1] {
            Kept::Entries(stretch) => Kept::Entries(within(stretch, after, last)),
            Kept::Leaves(leaves) => match leaves.within(after, last.max(after)) {
                // A hash is given in one way, whether or not the entry there is gone.
                Leaves { before, hashes, after } if hashes.is_empty() => {
                    Kept::Entries(Stretch { before, entries: Batch::default(), after })
                }
                leaves => Kept::Leaves(leaves),
            },
        }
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
