//! Blocks: a few dozen versions in key then position order, the unit of reading.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use daybook_format::codec::{Decoder, put_bytes, put_varint};
use daybook_format::{DecodeError, Op, Position};
use smallvec::SmallVec;
use zstd::bulk::{Compressor, Decompressor};

use super::words::Word;
use super::{change, value};
use crate::VersionRef;
use crate::keys::common_prefix;

// The low bits of a version's first integer. The rest is the length of its stored value.
const OP: u64 = 0b11;
const SAME_KEY: u64 = 0b100;
const CHANGE: u64 = 0b1000;
const FLAG_BITS: u32 = 4;

// The bits of a block's last byte.
const COMPRESSED: u8 = 1;
const KEY_CONTINUES: u8 = 2;
const FORMAT_2: u8 = 4;

/// The most changes that a read must apply to reach a value.
const MAX_CHANGES: u32 = 24;

/// After a block that did not shrink enough, this many are stored without trying.
const COMPRESSION_PAUSE_BLOCKS: u32 = 63;

/// Compresses the blocks that gain enough to be worth a slower read.
pub struct Packer {
    level: i32,
    /// What a block must shrink to.
    percent: usize,
    pause: u32,
}

impl Packer {
    pub fn new(old: bool) -> Self {
        let (level, percent) = if old { (1, 70) } else { (-1, 50) };
        Self { level, percent, pause: 0 }
    }

    fn compress(&mut self, block: &[u8]) -> Option<Vec<u8>> {
        if self.pause > 0 {
            self.pause -= 1;
            return None;
        }
        thread_local!(static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default());
        let packed = COMPRESSOR.with_borrow_mut(|zstd| {
            zstd.set_compression_level(self.level).and_then(|()| zstd.compress(block)).ok()
        });
        let packed = packed.filter(|packed| packed.len() * 100 <= block.len() * self.percent);
        self.pause = if packed.is_some() { 0 } else { COMPRESSION_PAUSE_BLOCKS };
        packed
    }
}

fn decompress(packed: &[u8], out: &mut Vec<u8>) -> Option<()> {
    thread_local!(static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default());
    out.reserve(zstd::zstd_safe::get_frame_content_size(packed).ok()?? as usize);
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(packed, out)).ok().map(drop)
}

pub struct BlockWriter {
    bytes: Vec<u8>,
    /// Positions are stored as their distance from this one.
    base: Position,
    /// The last version added, kept from one block to the next.
    pub key: Vec<u8>,
    position: Position,
    value: Vec<u8>,
    changes: u32,
    change: Vec<u8>,
}

impl BlockWriter {
    pub fn new(base: Position) -> Self {
        let (bytes, key, value, change) = Default::default();
        Self { bytes, base, key, position: base, value, changes: 0, change }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Adds a coded version whose key starts with `shared` bytes of the last one's.
    #[inline]
    pub fn add(&mut self, version: VersionRef<'_>, mut shared: usize) {
        if self.bytes.is_empty() {
            put_varint(&mut self.bytes, self.base.get());
            shared = 0;
        }
        let same_key = shared == version.key.len();
        let is_change = same_key
            && self.changes < MAX_CHANGES
            && change::encode(&self.value, version.value, &mut self.change);
        self.changes = if is_change { self.changes + 1 } else { 0 };
        let stored = if is_change { &self.change } else { version.value };
        let flags =
            version.op as u64 | (u64::from(same_key) * SAME_KEY) | (u64::from(is_change) * CHANGE);
        put_varint(&mut self.bytes, (stored.len() as u64) << FLAG_BITS | flags);
        if same_key {
            assert!(
                version.position > self.position,
                "{} follows {}",
                version.position,
                self.position
            );
        } else {
            put_varint(&mut self.bytes, shared as u64);
            put_bytes(&mut self.bytes, &version.key[shared..]);
            version.key.clone_into(&mut self.key);
            self.position = self.base;
        }
        put_varint(&mut self.bytes, version.position.since(self.position));
        self.bytes.extend_from_slice(stored);
        self.position = version.position;
        version.value.clone_into(&mut self.value);
    }

    /// Appends the block to `out` and starts another.
    pub fn finish(&mut self, key_continues: bool, packer: &mut Packer, out: &mut Vec<u8>) {
        let packed = packer.compress(&self.bytes);
        out.extend_from_slice(packed.as_ref().unwrap_or(&self.bytes));
        out.push(
            FORMAT_2
                | (u8::from(packed.is_some()) * COMPRESSED)
                | (u8::from(key_continues) * KEY_CONTINUES),
        );
        self.bytes.clear();
    }
}

/// One version as stored.
struct Record<'a> {
    flags: u64,
    /// Unless it has the same key: how much of the last key to keep, and what to add.
    shared: usize,
    suffix: &'a [u8],
    distance: u64,
    value: Range<usize>,
}

impl<'a> Record<'a> {
    #[inline(always)]
    fn at(block: &'a [u8], offset: usize) -> Result<Self, DecodeError> {
        let mut input = Decoder(&block[offset..]);
        let flags = input.varint()?;
        let (shared, suffix) = match flags & SAME_KEY {
            0 => (input.varint()? as usize, input.bytes()?),
            _ => (usize::MAX, &[][..]),
        };
        let distance = input.varint()?;
        let start = block.len() - input.0.len();
        let end = start + input.take((flags >> FLAG_BITS) as usize)?.len();
        Ok(Self { flags, shared, suffix, distance, value: start..end })
    }
}

/// Walks one block. It stands on a version after a successful [`Self::step`] or [`Self::seek`].
pub struct BlockReader {
    bytes: Vec<u8>,
    /// Where the next version starts.
    offset: usize,
    base: Position,
    /// Whether the next block has more versions of this block's last key.
    pub key_continues: bool,
    /// Then its changes apply to decoded values, and [`Self::coded`] is of no use.
    pub is_format_1: bool,
    pub key: Vec<u8>,
    pub position: Position,
    pub op: Op,
    /// The current value is the last one stored whole, with the changes since. Until something is
    /// applied to it, that one is `whole`, and after that it is in `changed`.
    whole: Option<Range<usize>>,
    changed: Vec<u8>,
    changes: SmallVec<[Range<usize>; 4]>,
    /// The current value, if `is_decoded`.
    value: Vec<u8>,
    is_decoded: bool,
}

impl Default for BlockReader {
    fn default() -> Self {
        let (bytes, key, value, changed, changes) = Default::default();
        let (base, position, op) = (Position::ORIGIN, Position::ORIGIN, Op::Insert);
        Self {
            bytes,
            offset: 0,
            base,
            key_continues: false,
            is_format_1: false,
            key,
            position,
            op,
            whole: None,
            changed,
            changes,
            value,
            is_decoded: false,
        }
    }
}

impl BlockReader {
    /// Room for a stored block. Fill it, then call [`Self::open`].
    pub fn buffer(&mut self, length: usize) -> &mut [u8] {
        self.bytes.resize(length, 0);
        &mut self.bytes
    }

    /// Whether the stored block in the buffer is compressed.
    pub fn is_packed(&self) -> bool {
        self.bytes.last().is_some_and(|flags| flags & COMPRESSED != 0)
    }

    /// The open block, as it would be stored without compression.
    pub fn unpacked(&self) -> Arc<[u8]> {
        let flags = (u8::from(!self.is_format_1) * FORMAT_2)
            | (u8::from(self.key_continues) * KEY_CONTINUES);
        self.bytes.iter().copied().chain([flags]).collect()
    }

    pub fn open(&mut self) -> Result<(), DecodeError> {
        let flags = self.bytes.pop().ok_or(DecodeError::Truncated)?;
        self.key_continues = flags & KEY_CONTINUES != 0;
        self.is_format_1 = flags & FORMAT_2 == 0;
        (self.whole, self.is_decoded) = (None, false);
        self.changes.clear();
        if flags & COMPRESSED != 0 {
            self.value.clear();
            decompress(&self.bytes, &mut self.value).ok_or(DecodeError::Invalid("compression"))?;
            std::mem::swap(&mut self.bytes, &mut self.value);
        }
        let mut input = Decoder(&self.bytes);
        self.base = Position::new(input.varint()?);
        self.offset = self.bytes.len() - input.0.len();
        Ok(())
    }

    #[inline]
    pub fn at_end(&self) -> bool {
        self.offset == self.bytes.len()
    }

    /// Moves to the next version, if the block has one.
    #[inline]
    pub fn step(&mut self) -> Result<bool, DecodeError> {
        if self.at_end() {
            return Ok(false);
        }
        let record = Record::at(&self.bytes, self.offset)?;
        if record.flags & SAME_KEY == 0 {
            self.key.truncate(record.shared);
            self.key.extend_from_slice(record.suffix);
            self.position = self.base;
        }
        self.position = self.position.plus(record.distance);
        self.op = Op::try_from((record.flags & OP) as u8)?;
        self.offset = record.value.end;
        self.is_decoded = false;
        if record.flags & CHANGE == 0 {
            self.whole = Some(record.value);
            self.changes.clear();
        } else {
            self.changes.push(record.value);
        }
        Ok(true)
    }

    /// Moves from the block's start to its first key that is at least `target`, if it has one.
    pub fn seek(&mut self, target: &[u8]) -> Result<bool, DecodeError> {
        // How much of `target` the last key matched. A key that keeps more of that one is also
        // too small, so most are passed without being put together.
        let mut matched = 0;
        while !self.at_end() {
            let record = Record::at(&self.bytes, self.offset)?;
            if record.shared <= matched {
                let rest = &target[record.shared..];
                let common = common_prefix(record.suffix, rest);
                if record.suffix.get(common) >= rest.get(common) {
                    target.clone_into(&mut self.key);
                    return self.step();
                }
                matched = record.shared + common;
            }
            self.offset = record.value.end;
        }
        Ok(false)
    }

    /// Moves to the current key's last version up to `at` in this block.
    #[inline]
    pub fn settle(&mut self, at: Position) -> Result<(), DecodeError> {
        while self.bytes.get(self.offset).is_some_and(|&flags| u64::from(flags) & SAME_KEY != 0)
            && Record::at(&self.bytes, self.offset)?.distance <= at.since(self.position)
        {
            self.step()?;
        }
        Ok(())
    }

    /// Moves from the block's start to the key's last version up to `at`, if it has one.
    pub fn find(&mut self, key: &[u8], at: Position) -> Result<bool, DecodeError> {
        let found = self.seek(key)? && self.key == key && self.position <= at;
        if found {
            self.settle(at)?;
        }
        Ok(found)
    }

    pub fn memory_bytes(&self) -> usize {
        [&self.bytes, &self.key, &self.value, &self.changed].map(Vec::capacity).iter().sum()
    }

    /// Applies the changes so far, which leaves the coded value in `whole` or else in `changed`.
    #[inline]
    fn apply_changes(&mut self) -> Result<(), DecodeError> {
        if self.changes.is_empty() {
            return Ok(());
        }
        if let Some(whole) = self.whole.take() {
            self.bytes[whole].clone_into(&mut self.changed);
        }
        for range in &self.changes {
            change::apply(&self.bytes[range.clone()], &mut self.changed)?;
        }
        self.changes.clear();
        Ok(())
    }

    /// The current version, with its value as the dictionary coded it.
    #[inline]
    pub fn coded(&mut self) -> Result<VersionRef<'_>, DecodeError> {
        self.apply_changes()?;
        let value = self.whole.clone().map_or(&self.changed[..], |whole| &self.bytes[whole]);
        Ok(VersionRef { key: &self.key, position: self.position, op: self.op, value })
    }

    #[inline]
    pub fn version(&mut self, words: &[Word]) -> Result<VersionRef<'_>, DecodeError> {
        if self.is_format_1 {
            self.decode_format_1(words)?;
        } else if !self.is_decoded {
            self.apply_changes()?;
            let coded = self.whole.clone().map_or(&self.changed[..], |whole| &self.bytes[whole]);
            value::decode(coded, words, &mut self.value)?;
            self.is_decoded = true;
        }
        Ok(VersionRef { key: &self.key, position: self.position, op: self.op, value: &self.value })
    }

    fn decode_format_1(&mut self, words: &[Word]) -> Result<(), DecodeError> {
        if let Some(whole) = self.whole.take() {
            value::decode(&self.bytes[whole], words, &mut self.value)?;
        }
        for range in self.changes.drain(..) {
            value::decode_old_change(&self.value, &self.bytes[range], words, &mut self.changed)?;
            std::mem::swap(&mut self.value, &mut self.changed);
        }
        Ok(())
    }
}
