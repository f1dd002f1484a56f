//! The versions in a piece of a base, and finding one without loading the rest.

use bytes::Bytes;
use daybook_format::codec::{Decoder, put_bytes, put_varint};
use daybook_format::protocol::cut::BaseIndex;
use daybook_format::{DecodeError, Position};

use crate::{Stamp, Version, VersionRef, stamps};

pub(super) fn put(piece: &mut Vec<u8>, version: VersionRef<'_>) {
    put_bytes(piece, version.key);
    put_varint(piece, version.position.get());
    piece.push(version.op as u8);
    put_bytes(piece, version.value);
}

/// The versions of a piece that `index` vouches for. There is at least one.
pub(super) fn open<'p>(
    index: &BaseIndex,
    number: u64,
    piece: &'p [u8],
) -> Result<Vec<VersionRef<'p>>, DecodeError> {
    if piece.is_empty() || !index.has(number, piece) {
        return Err(DecodeError::Invalid("piece of a base"));
    }
    let (mut input, mut versions) = (Decoder(piece), Vec::new());
    while !input.is_empty() {
        let (key, position) = (input.bytes()?, Position::new(input.varint()?));
        let (op, value) = (input.byte()?.try_into()?, input.bytes()?);
        versions.push(VersionRef { key, position, op, value });
    }
    Ok(versions)
}

/// A binary search among a base's pieces, for a key's last version up to a position.
#[derive(Debug)]
pub struct BaseLookup {
    index: BaseIndex,
    key: Vec<u8>,
    position: Position,
    /// The pieces that may still hold it.
    numbers: std::ops::Range<u64>,
    found: Option<Version>,
}

impl BaseLookup {
    /// Looks for the row that a key had at the cut.
    pub fn of_key(index: BaseIndex, key: &[u8]) -> Self {
        let (numbers, position) = (1..index.numbers().end() + 1, index.tip.position);
        Self { index, key: key.into(), position, numbers, found: None }
    }

    /// Looks for the stamp of an entry up to the cut.
    pub fn of_stamp(index: BaseIndex, position: Position) -> Self {
        Self { position, ..Self::of_key(index, &stamps::key(position)) }
    }

    /// The number of the piece to give it next, or `None` once it has ended.
    pub fn wanted(&self) -> Option<u64> {
        (!self.numbers.is_empty()).then(|| self.numbers.start.midpoint(self.numbers.end))
    }

    pub fn take(&mut self, piece: &[u8]) -> Result<(), DecodeError> {
        let number = self.wanted().expect("a piece was wanted");
        let versions = open(&self.index, number, piece)?;
        let count =
            versions.partition_point(|it| (it.key, it.position) <= (&self.key, self.position));
        if let Some(last) = versions[..count].last() {
            self.found = (last.key == self.key).then(|| last.to_version());
            self.numbers.start = number + 1;
        }
        if count < versions.len() {
            self.numbers.end = number;
        }
        Ok(())
    }

    /// What [`Self::of_key`] found.
    pub fn version(&self) -> Option<Version> {
        self.found.clone()
    }

    /// What [`Self::of_stamp`] found.
    pub fn stamp(&self) -> Result<Stamp, DecodeError> {
        let missing = DecodeError::Invalid("stamp");
        let (first, pack): (_, &Bytes) =
            self.found.as_ref().map(|it| (it.position, &it.value)).ok_or(missing)?;
        let found = stamps::decode(pack)?.get(self.position.since(first) as usize).copied();
        Ok(found.ok_or(missing)?.to_stamp())
    }
}
