//! A part as it is stored: a header that anyone can check, and sections that need the key.

use bytes::Bytes;
use daybook_format::{Batch, ClusterId, Hash, MAX_BODY_BYTES, Position, Tip};
use daybook_proof::{Checkpoint, Frontier, Kept, Name, PublicKeys};
use serde::{Deserialize, Serialize};
use zstd::bulk::Decompressor;

use crate::blocks::is_destroyed;
use crate::file::{self, File, Kind, part_name};
use crate::keys::{Lock, TAG_BYTES};
use crate::{ArchiveError, Damage, KeyId, Keyring, Objects, PART_BYTES, objects};

pub(crate) const COMPRESSION_LEVEL: i32 = 3;
/// A part closes at the first entry that fills it, or in older releases, the first stretch.
const MAX_ENTRIES_BYTES: usize = PART_BYTES + 2 * MAX_BODY_BYTES;

/// All that is needed to check a part and to go on from it, with no earlier one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub cluster: ClusterId,
    pub before: Tip,
    pub after: Tip,
    /// The position that the part before this one follows. Older releases did not say.
    pub(crate) previous: Option<Position>,
    /// The parts up to here are plain, as those of 0.4.0 are.
    pub(crate) plain_upto: Position,
    /// The cluster's signed checkpoint at `after`.
    pub(crate) checkpoint: String,
    /// The tree's edge at `after`.
    pub(crate) edge: Frontier,
}

/// The first fields of every header. The rest may take 40 KiB, since an edge has whole tiles.
#[derive(Deserialize)]
pub(crate) struct Span {
    pub cluster: ClusterId,
    pub before: Tip,
    pub after: Tip,
}

impl Span {
    /// From the first bytes of a file, which have not been checked.
    pub fn peek(start: &[u8], kind: Kind) -> Option<Self> {
        file::peek(start, kind).map(|it| it.0).or_else(|| file::peek_plain(start))
    }
}

/// The header of versions 1 and 2. One zstd frame of entries follows it.
#[derive(Deserialize)]
struct PlainHeader {
    cluster: ClusterId,
    before: Tip,
    after: Tip,
    _earlier_bytes: u64,
    checkpoint: String,
    edge: Frontier,
}

impl PlainHeader {
    fn into_header(self) -> Header {
        let Self { cluster, before, after, checkpoint, edge, .. } = self;
        let (previous, plain_upto) = (None, after.position);
        Header { cluster, before, after, previous, plain_upto, checkpoint, edge }
    }
}

/// One of the pieces that follow the header, each compressed and encrypted by itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    /// A reader passes over the kinds that it does not know, so a later release can add what it
    /// derives from the entries, such as filters.
    pub kind: u8,
    /// The last entry that it holds or describes.
    pub after: Tip,
    pub bytes: u32,
}

/// The kind of a section that holds the entries since the last of these two kinds.
pub(crate) const BLOCK: u8 = 0;
/// The kind that holds only their leaves. Only a hollow part has it.
pub(crate) const LEAVES: u8 = 1;

/// What a section of one of those kinds holds.
pub enum Content {
    Entries(Batch),
    Leaves(Vec<Hash>),
}

/// One zstd frame's content, whose length it takes off `room`.
pub(crate) fn decompress(
    with: &mut Decompressor<'_>,
    packed: &[u8],
    room: &mut usize,
) -> Option<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(packed).ok()??.try_into().ok()?;
    *room = room.checked_sub(size)?;
    with.decompress(packed, size).ok()
}

impl Header {
    /// From the first bytes of a part, which have not been checked.
    pub(crate) fn peek(start: &[u8]) -> Option<Self> {
        let plain = || Some(file::peek_plain::<PlainHeader>(start)?.into_header());
        file::peek(start, Kind::Part).map(|it| it.0).or_else(plain)
    }

    /// The file that holds `blocks`, which go from `before` to `after`. It needs a key.
    pub(crate) fn encode(&self, kind: Kind, blocks: &[Kept], keys: &Keyring) -> Option<Bytes> {
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("it is a level");
        let pack = |block: &Kept| match block {
            Kept::Entries(stretch) => compressor.compress(stretch.entries.bytes()),
            Kept::Leaves(leaves) => {
                compressor.compress(&Vec::from_iter(leaves.hashes.iter().flat_map(|it| it.0)))
            }
        };
        let mut body: Vec<_> =
            blocks.iter().map(pack).map(|it| it.expect("there is room")).collect();
        let section = |(block, packed): (&Kept, &Vec<u8>)| {
            let bytes = u32::try_from(packed.len() + TAG_BYTES).expect("an entry has a limit");
            let kind = if matches!(block, Kept::Leaves(_)) { LEAVES } else { BLOCK };
            Section { kind, after: block.after(), bytes }
        };
        let sections: Vec<_> = blocks.iter().zip(&body).map(section).collect();
        let kind = if sections.iter().any(|it| it.kind == LEAVES) { Kind::Hollow } else { kind };
        let digest = self.digest(&sections);
        let (lock, cipher) =
            keys.lock([&digest.0[..]].into_iter().chain(body.iter().map(|it| &it[..])))?;
        body.iter_mut().enumerate().for_each(|(at, bytes)| cipher.encrypt(at, &digest.0, bytes));
        Some(file::encode(kind, &(self, sections, lock), &body))
    }

    /// Every section is bound to it, so nothing in the header can be altered without the key.
    pub(crate) fn digest(&self, sections: &[Section]) -> Hash {
        Hash::leaf(&postcard::to_stdvec(&(self, sections)).expect("a vector takes any value"))
    }

    /// Whether the checkpoint is this cluster's, about this tree. Its signature is not checked.
    pub(crate) fn is_vouched_for(&self) -> bool {
        let (origin, size) = (Name::of_log(self.cluster).origin, self.after.position);
        self.edge.is_well_formed()
            && self.edge.size() == size
            && Checkpoint::unchecked(&self.checkpoint)
                .is_ok_and(|it| it == Checkpoint { origin, size, root: self.edge.root() })
    }

    /// Whether this part, or one before it, is not encrypted.
    pub fn has_plain_parts(&self) -> bool {
        self.plain_upto > Position::ORIGIN
    }

    pub fn check_signature(&self, keys: &PublicKeys) -> Result<(), ArchiveError> {
        let file = part_name(self.before.position);
        let opened = Checkpoint::open(&self.checkpoint, keys);
        opened.map(drop).map_err(|cause| ArchiveError::OtherKeys { file, cause })
    }
}

/// A part whose file and header are sound. Its entries have not been looked at.
#[derive(Clone, Debug)]
pub struct Stored {
    pub file: File,
    pub header: Header,
    /// `None` for a plain part.
    index: Option<(Vec<Section>, Lock)>,
    body: Bytes,
}

fn leaf_sections(index: &Option<(Vec<Section>, Lock)>) -> impl Iterator<Item = &Section> {
    index.iter().flat_map(|(sections, _)| sections).filter(|it| it.kind == LEAVES)
}

impl Stored {
    /// The part whose entries follow `after`.
    pub async fn read(
        objects: &impl Objects,
        cluster: Option<ClusterId>,
        after: Position,
    ) -> Result<Self, ArchiveError> {
        objects::read(objects, &part_name(after), |file| {
            Self::decode(file, Kind::Part, cluster, after)
        })
        .await
    }

    pub fn decode(
        file: File,
        kind: Kind,
        cluster: Option<ClusterId>,
        after: Position,
    ) -> Result<Self, ArchiveError> {
        let (header, index, body) = if file.is_plain() {
            let (header, body) = file.decode::<PlainHeader>(kind)?;
            (header.into_header(), None, body)
        } else {
            let ((header, sections, lock), body) = file.decode(kind)?;
            (header, Some((sections, lock)), body)
        };
        let (start, end) = (header.before.position, header.after.position);
        let damage = if cluster.is_some_and(|it| it != header.cluster) {
            Damage::OtherCluster(header.cluster)
        } else if start >= end || end == Position::UNCOMMITTED {
            Damage::Unreadable
        } else if start != after {
            Damage::Misnamed(start.next())
        } else if !header.is_vouched_for() {
            Damage::Unvouched
        } else if file.is_hollow() != leaf_sections(&index).next().is_some() {
            Damage::Altered
        } else {
            return Ok(Self { file, header, index, body });
        };
        Err(damage.of(file.name))
    }

    /// The last entry of which it has only the leaf, or the origin.
    pub fn hollow_to(&self) -> Position {
        leaf_sections(&self.index).map(|it| it.after.position).max().unwrap_or_default()
    }

    /// Refuses a part that lacks an entry which the cut at this position has not destroyed.
    pub fn check_covered(&self, cut: Position) -> Result<(), ArchiveError> {
        let first = self.index.as_ref().and_then(|(sections, _)| {
            sections.iter().find(|it| [BLOCK, LEAVES].contains(&it.kind)).map(|it| it.kind)
        });
        let has_first =
            first != Some(LEAVES) || is_destroyed(self.header.before.position.next(), cut);
        let is_covered = has_first && self.hollow_to() <= cut;
        is_covered.then_some(()).ok_or_else(|| Damage::Uncovered.of(&self.file.name))
    }

    /// `None` for a plain part.
    pub fn key(&self) -> Option<KeyId> {
        self.index.as_ref().map(|(_, lock)| lock.key)
    }

    pub fn opens_with(&self, keys: &Keyring) -> bool {
        self.index.as_ref().is_none_or(|(_, lock)| keys.unlock(lock).is_some())
    }

    /// Each block's entries or leaves, unchecked, and where it is said to end.
    pub fn blocks(&self, keys: &Keyring) -> Result<Vec<(Content, Tip)>, ArchiveError> {
        let (name, mut room) = (&self.file.name, MAX_ENTRIES_BYTES);
        let mut decompressor = Decompressor::default();
        let mut unpack = |kind, packed: &[u8]| {
            let bytes = decompress(&mut decompressor, packed, &mut room)?;
            if kind == BLOCK {
                return Some(Content::Entries(Batch::new(bytes.into())));
            }
            let (leaves, rest) = bytes.as_chunks();
            rest.is_empty().then(|| Content::Leaves(leaves.iter().copied().map(Hash).collect()))
        };
        let unreadable = || Damage::Unreadable.of(name);
        let Some((sections, lock)) = &self.index else {
            return Ok(vec![(
                unpack(BLOCK, &self.body).ok_or_else(unreadable)?,
                self.header.after,
            )]);
        };
        let cipher = keys.unlock(lock);
        let cipher =
            cipher.ok_or_else(|| ArchiveError::NoKey { file: name.clone(), key: lock.key })?;
        let (digest, mut rest, mut blocks) = (self.header.digest(sections), &self.body[..], vec![]);
        for (at, section) in sections.iter().enumerate() {
            let bytes = rest.split_off(..section.bytes as usize);
            let packed = bytes.and_then(|bytes| cipher.decrypt(at, &digest.0, bytes));
            let packed = packed.ok_or_else(|| Damage::Altered.of(name))?;
            if [BLOCK, LEAVES].contains(&section.kind) {
                blocks.push((unpack(section.kind, &packed).ok_or_else(unreadable)?, section.after));
            }
        }
        Ok(blocks)
    }
}
