//! Blocks: a few dozen versions in key then position order, the unit of reading.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use daybook_format::codec::{Decoder, put_bytes, put_varint};
use daybook_format::{DecodeError, Op, Position};
use smallvec::SmallVec;
use zstd::bulk::{Compressor, Decompressor};

use super::marks::{KEYS_PER_MARK, Marks};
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

/// A block's base position and records, without compression.
#[derive(Default)]
pub struct Block {
    bytes: Vec<u8>,
    flags: u8,
    /// Only a cached block has them. Any other belongs to one reader.
    pub marks: Option<Marks>,
}

impl Block {
    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.marks.as_ref().map_or(0, Marks::memory_bytes)
    }
}

/// Walks one block. It stands on a version after a successful [`Self::step`] or [`Self::seek`].
pub struct BlockReader {
    block: Arc<Block>,
    /// Its own block, while it reads a cached one.
    spare: Option<Arc<Block>>,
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
        let (block, key, value, changed, changes) = Default::default();
        let (base, position, op) = (Position::ORIGIN, Position::ORIGIN, Op::Insert);
        Self {
            block,
            spare: None,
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
    /// Opens a stored block of `length` bytes, which `fill` supplies and checks.
    /// Returns whether it was compressed, inside any error of `fill`'s.
    pub fn open<E>(
        &mut self,
        length: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<(), E>,
    ) -> Result<Result<bool, DecodeError>, E> {
        if self.block.marks.is_some() {
            self.block = self.spare.take().unwrap_or_default();
        }
        let block = Arc::get_mut(&mut self.block).expect("a block without marks is not shared");
        block.bytes.resize(length, 0);
        fill(&mut block.bytes)?;
        block.flags = block.bytes.pop().unwrap_or_default();
        let is_packed = block.flags & COMPRESSED != 0;
        if is_packed {
            self.value.clear();
            if decompress(&block.bytes, &mut self.value).is_none() {
                return Ok(Err(DecodeError::Invalid("compression")));
            }
            std::mem::swap(&mut block.bytes, &mut self.value);
        }
        Ok(self.rewind().map(|()| is_packed))
    }

    /// Opens a block from [`Self::to_cached`].
    #[inline]
    pub fn open_cached(&mut self, block: Arc<Block>) -> Result<(), DecodeError> {
        let old = std::mem::replace(&mut self.block, block);
        if old.marks.is_none() {
            self.spare = Some(old);
        }
        self.rewind()
    }

    #[inline]
    fn rewind(&mut self) -> Result<(), DecodeError> {
        self.key_continues = self.block.flags & KEY_CONTINUES != 0;
        self.is_format_1 = self.block.flags & FORMAT_2 == 0;
        (self.whole, self.is_decoded) = (None, false);
        self.changes.clear();
        let mut input = Decoder(&self.block.bytes);
        self.base = Position::new(input.varint()?);
        self.offset = self.block.bytes.len() - input.0.len();
        Ok(())
    }

    /// A copy of the block that it has just opened, for any number of readers.
    pub fn to_cached(&self) -> Result<Arc<Block>, DecodeError> {
        let (bytes, mut marks) = (&self.block.bytes, Marks::default());
        let (mut offset, mut key, mut keys) = (self.offset, Vec::new(), 0);
        while offset < bytes.len() {
            let record = Record::at(bytes, offset)?;
            offset = record.value.end;
            if record.flags & SAME_KEY == 0 {
                key.truncate(record.shared);
                key.extend_from_slice(record.suffix);
                keys += 1;
                if keys % KEYS_PER_MARK == 0 {
                    marks.push(&key, offset);
                }
            }
        }
        marks.shrink();
        Ok(Arc::new(Block { bytes: bytes.clone(), flags: self.block.flags, marks: Some(marks) }))
    }

    #[inline]
    pub fn at_end(&self) -> bool {
        self.offset == self.block.bytes.len()
    }

    /// Moves to the next version, if the block has one.
    #[inline]
    pub fn step(&mut self) -> Result<bool, DecodeError> {
        if self.at_end() {
            return Ok(false);
        }
        let record = Record::at(&self.block.bytes, self.offset)?;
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

    /// The same, but it refuses a version that [`Self::seek`] or [`Self::settle`] would misjudge:
    /// one out of order, or whose key does not say all that it shares with the last.
    pub fn step_strictly(&mut self, is_first: bool) -> Result<bool, DecodeError> {
        if !self.at_end() {
            let Record { flags, shared, suffix, distance, .. } =
                Record::at(&self.block.bytes, self.offset)?;
            let follows = match (is_first, flags & SAME_KEY != 0) {
                (true, _) => shared == 0 && flags & CHANGE == 0,
                (false, true) => distance > 0,
                (false, false) => {
                    shared <= self.key.len()
                        && suffix.first() > self.key.get(shared)
                        && flags & CHANGE == 0
                }
            };
            follows.then_some(()).ok_or(DecodeError::Invalid("order of versions"))?;
        }
        self.step()
    }

    /// Moves from the block's start to its first key that is at least `target`, if it has one.
    pub fn seek(&mut self, target: &[u8]) -> Result<bool, DecodeError> {
        // How much of `target` the last key matched. A key that keeps more of that one is also
        // too small, so most are passed without being put together.
        let mut matched = 0;
        if let Some(marks) = &self.block.marks
            && let Some(last) = marks.count_below(target).checked_sub(1)
        {
            let (key, record_end) = marks.get(last);
            (matched, self.offset) = (common_prefix(key, target), record_end);
        }
        while !self.at_end() {
            let record = Record::at(&self.block.bytes, self.offset)?;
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
        while self
            .block
            .bytes
            .get(self.offset)
            .is_some_and(|&flags| u64::from(flags) & SAME_KEY != 0)
            && Record::at(&self.block.bytes, self.offset)?.distance <= at.since(self.position)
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
        let blocks = self.spare.iter().chain([&self.block]).map(|block| block.memory_bytes());
        blocks.chain([&self.key, &self.value, &self.changed].map(Vec::capacity)).sum()
    }

    /// Applies the changes so far, which leaves the coded value in `whole` or else in `changed`.
    #[inline]
    fn apply_changes(&mut self) -> Result<(), DecodeError> {
        if self.changes.is_empty() {
            return Ok(());
        }
        if let Some(whole) = self.whole.take() {
            self.block.bytes[whole].clone_into(&mut self.changed);
        }
        for range in &self.changes {
            change::apply(&self.block.bytes[range.clone()], &mut self.changed)?;
        }
        self.changes.clear();
        Ok(())
    }

    /// The current version, with its value as the dictionary coded it.
    #[inline]
    pub fn coded(&mut self) -> Result<VersionRef<'_>, DecodeError> {
        self.apply_changes()?;
        let value = self.whole.clone().map_or(&self.changed[..], |whole| &self.block.bytes[whole]);
        Ok(VersionRef { key: &self.key, position: self.position, op: self.op, value })
    }

    #[inline]
    pub fn version(&mut self, words: &[Word]) -> Result<VersionRef<'_>, DecodeError> {
        if self.is_format_1 {
            self.decode_format_1(words)?;
        } else if !self.is_decoded {
            self.apply_changes()?;
            let coded =
                self.whole.clone().map_or(&self.changed[..], |whole| &self.block.bytes[whole]);
            value::decode(coded, words, &mut self.value)?;
            self.is_decoded = true;
        }
        Ok(VersionRef { key: &self.key, position: self.position, op: self.op, value: &self.value })
    }

    fn decode_format_1(&mut self, words: &[Word]) -> Result<(), DecodeError> {
        if let Some(whole) = self.whole.take() {
            value::decode(&self.block.bytes[whole], words, &mut self.value)?;
        }
        for range in self.changes.drain(..) {
            value::decode_old_change(
                &self.value,
                &self.block.bytes[range],
                words,
                &mut self.changed,
            )?;
            std::mem::swap(&mut self.value, &mut self.changed);
        }
        Ok(())
    }
}
