//! What a repair asks of its donor, and the bytes of an answer.

use std::io::Read;

use daybook_format::codec::{Decoder, put_bytes, put_varint};
use daybook_format::{DecodeError, MAX_BODY_BYTES, Op, Position};
use serde::{Deserialize, Serialize};

use crate::keys::common_prefix;
use crate::{Options, VersionRef};

const ZSTD_LEVEL: i32 = 3;
/// A parcel passes a chunk by at most one version, and names some keys.
const MOST_PLAIN_BYTES: usize = Options::MAX_PIECE_BYTES + 2 * MAX_BODY_BYTES;

/// The versions of some keys in a span of positions, and then the stamps of some entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedVersions {
    /// The number in the donor's terms.
    pub(super) donation: u64,
    /// The keys from `start`, and below `end`.
    pub(super) start: Vec<u8>,
    pub(super) end: Vec<u8>,
    /// The last version of `start` that has come already.
    pub(super) given: Option<Position>,
    /// The positions later than `after`, up to and including `through`.
    pub(super) after: Position,
    pub(super) through: Position,
    /// Whether the rows that were live at `after` are wanted too.
    pub(super) has_start: bool,
    /// The stamps are those after `stamped`, up to and including `last_stamp`.
    pub(super) stamped: Position,
    pub(super) last_stamp: Position,
}

impl WantedVersions {
    pub(super) fn has_rows(&self) -> bool {
        self.start < self.end
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.has_rows() && self.stamped >= self.last_stamp
    }
}

#[derive(Default)]
pub struct ParcelWriter {
    bytes: Vec<u8>,
    last_key: Vec<u8>,
}

impl ParcelWriter {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn add(&mut self, version: VersionRef<'_>) {
        let shared = common_prefix(&self.last_key, version.key);
        put_varint(&mut self.bytes, shared as u64);
        put_bytes(&mut self.bytes, &version.key[shared..]);
        put_varint(&mut self.bytes, version.position.get() << 2 | version.op as u64);
        put_bytes(&mut self.bytes, version.value);
        version.key.clone_into(&mut self.last_key);
    }

    /// One zstd frame with a checksum: what was `wanted`, the `rest` of that, and the versions.
    pub fn finish(self, wanted: &WantedVersions, rest: &WantedVersions) -> Vec<u8> {
        let mut plain = postcard::to_stdvec(&(wanted, rest)).expect("a request can be encoded");
        plain.extend(self.bytes);
        let pack = || {
            let mut packer = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
            packer.include_checksum(true)?;
            packer.compress(&plain)
        };
        pack().expect("zstd takes any bytes")
    }
}

/// Gives `visit` each version of an answer to `wanted`, and returns what is still wanted after it.
pub fn read<E: From<DecodeError>>(
    parcel: &[u8],
    wanted: &WantedVersions,
    mut visit: impl FnMut(VersionRef<'_>) -> Result<(), E>,
) -> Result<WantedVersions, E> {
    const INVALID: DecodeError = DecodeError::Invalid("parcel");
    let mut plain = Vec::new();
    let unpacker = zstd::Decoder::with_buffer(parcel).map_err(|_| INVALID)?;
    unpacker.take(MOST_PLAIN_BYTES as u64).read_to_end(&mut plain).map_err(|_| INVALID)?;
    let ((answered, rest), versions): ((WantedVersions, WantedVersions), _) =
        postcard::take_from_bytes(&plain).map_err(|_| INVALID)?;
    if answered != *wanted || rest == *wanted {
        return Err(INVALID.into());
    }
    let (mut input, mut key) = (Decoder(versions), Vec::new());
    while !input.is_empty() {
        key.truncate(input.varint()? as usize);
        key.extend_from_slice(input.bytes()?);
        let place = input.varint()?;
        let op = *[Op::Insert, Op::Update, Op::Delete].get(place as usize & 3).ok_or(INVALID)?;
        let (position, value) = (Position::new(place >> 2), input.bytes()?);
        visit(VersionRef { key: &key, position, op, value })?;
    }
    Ok(rest)
}
