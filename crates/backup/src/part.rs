//! One file of consecutive entries, with all that is needed to check it and to go on from it.

use daybook_format::codec::Decoder;
use daybook_format::protocol::Stretch;
use daybook_format::{Batch, ClusterId, Entry, Hash, MAX_BODY_BYTES, Position, Tip};
use daybook_proof::{Checkpoint, Frontier, Name, PublicKeys};
use serde::{Deserialize, Serialize};

use crate::file::{self, part_name};
use crate::{BackupError, Damage, PART_BYTES};

const COMPRESSION_LEVEL: i32 = 3;
/// A part closes at the first stretch that fills it, and a stretch may hold the largest entry.
const MAX_ENTRIES_BYTES: usize = PART_BYTES + 2 * MAX_BODY_BYTES;
/// Readers get a part in stretches of about this size, which is that of a log's blocks.
const STRETCH_BYTES: usize = 128 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct Header {
    pub cluster: ClusterId,
    pub before: Tip,
    pub after: Tip,
    /// The size of all earlier parts, so that a listing shows whether one is lost or cut short.
    pub earlier_bytes: u64,
    /// The cluster's signed checkpoint at `after`.
    pub checkpoint: String,
    /// The tree's edge at `after`, so that the next backup need read no earlier part.
    pub edge: Frontier,
}

impl Header {
    /// Of the file named for `after`, with its entries still compressed.
    pub fn decode(
        cluster: ClusterId,
        after: Position,
        bytes: &[u8],
    ) -> Result<(Self, &[u8]), BackupError> {
        let (header, packed): (Self, _) = file::decode(&part_name(after), bytes)?;
        let (start, end) = (header.before.position, header.after.position);
        let damage = if header.cluster != cluster {
            Damage::OtherCluster(header.cluster)
        } else if start >= end || end == Position::UNCOMMITTED {
            Damage::Unreadable
        } else if start != after {
            Damage::Misnamed(start.next())
        } else {
            return Ok((header, packed));
        };
        Err(damage.of(part_name(after)))
    }

    /// The file that holds `entries`, a batch from `before` to `after`.
    pub fn encode(&self, entries: &[u8]) -> Vec<u8> {
        let packed = zstd::bulk::compress(entries, COMPRESSION_LEVEL);
        file::encode(self, &packed.expect("any bytes compress"))
    }

    /// Whether the checkpoint is this cluster's, about this tree. Its signature is not checked.
    pub fn is_vouched_for(&self) -> bool {
        let (origin, size) = (Name::of_log(self.cluster).origin, self.after.position);
        self.edge.is_well_formed()
            && self.edge.size() == size
            && Checkpoint::unchecked(&self.checkpoint)
                .is_ok_and(|it| it == Checkpoint { origin, size, root: self.edge.root() })
    }

    pub fn check_signature(&self, keys: &PublicKeys) -> Result<(), BackupError> {
        let file = part_name(self.before.position);
        let opened = Checkpoint::open(&self.checkpoint, keys);
        opened.map(drop).map_err(|cause| BackupError::OtherKeys { file, cause })
    }
}

/// A part that is sound by itself. [`crate::audit::Audit`] checks it against those before it.
#[derive(Debug)]
pub struct Part {
    pub header: Header,
    pub file_bytes: u64,
    pub leaves: Vec<Hash>,
    /// Invariant: not empty, and chained from `header.before` to `header.after`.
    stretches: Vec<Stretch>,
}

impl Part {
    /// Reads the file named for `after`, decoding every entry and recomputing the chain.
    pub fn decode(cluster: ClusterId, after: Position, bytes: &[u8]) -> Result<Self, BackupError> {
        let (header, packed) = Header::decode(cluster, after, bytes)?;
        let file_bytes = bytes.len() as u64;
        let mut part = Self { header, file_bytes, leaves: Vec::new(), stretches: Vec::new() };
        part.fill(packed).map_err(|damage| damage.of(part_name(after)))?;
        Ok(part)
    }

    fn fill(&mut self, packed: &[u8]) -> Result<(), Damage> {
        let Header { before, after: end, .. } = self.header;
        let (mut entries, mut tip) = (unpack(packed).ok_or(Damage::Unreadable)?, before);
        while !entries.is_empty() {
            tip = self.take_stretch(&mut entries, tip).ok_or(Damage::Unchained)?;
        }
        if tip != end {
            return Err(Damage::Unchained);
        }
        self.header.is_vouched_for().then_some(()).ok_or(Damage::Unvouched)
    }

    fn take_stretch(&mut self, entries: &mut Batch, before: Tip) -> Option<Tip> {
        let (mut input, mut after, all) = (Decoder(entries.bytes()), before, entries.len_bytes());
        while !input.is_empty() && all - input.0.len() < STRETCH_BYTES {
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

    pub fn entries_bytes(&self) -> usize {
        self.stretches.iter().map(|stretch| stretch.entries.len_bytes()).sum()
    }

    /// The first entries of `after + 1..=last`. The part must cover or end at `after`.
    pub fn read(&self, after: Position, last: Position) -> Stretch {
        let started = self.stretches.partition_point(|it| it.before.position <= after);
        let whole = &self.stretches[started - 1];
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
}

fn unpack(packed: &[u8]) -> Option<Batch> {
    let size = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    let size = usize::try_from(size).ok().filter(|&size| size <= MAX_ENTRIES_BYTES)?;
    zstd::bulk::decompress(packed, size).ok().map(|entries| Batch::new(entries.into()))
}
