//! Stamps on disk: packs of consecutive entries, stored as versions in the unused last space.
//!
//! So merging, filters and transfers need to know nothing about them. A pack's position is that
//! of its first entry, and reading its key at a position finds the pack that holds that position.

use daybook_format::codec::{Decoder, put_varint};
use daybook_format::{DecodeError, Position, Space, Timestamp, row};

use crate::Stamp;
use crate::source::Window;

pub const SPACE: Space = Space::RESERVED;

/// A pack never crosses a multiple of this position.
pub const PACK_ENTRIES: u64 = 128;
const KEY_ENTRIES: u64 = 32 * PACK_ENTRIES;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct StampRef<'a> {
    pub time: Timestamp,
    pub actor: &'a [u8],
    pub reason: &'a [u8],
}

impl StampRef<'_> {
    pub fn to_stamp(self) -> Stamp {
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        Stamp { time: self.time, actor: text(self.actor), reason: text(self.reason) }
    }
}

pub fn key(position: Position) -> [u8; 12] {
    let mut key = [u8::MAX; 12];
    key[Space::PREFIX_BYTES..].copy_from_slice(&(position.get() / KEY_ENTRIES).to_be_bytes());
    key
}

/// The positions whose packs have keys from `first` to `last`, both included. Each is a key of some
/// version, so one in this space has the form of a pack's.
pub fn positions(first: &[u8], last: &[u8]) -> Window {
    let number = |key: &[u8]| key.strip_prefix(&SPACE.prefix())?.try_into().ok();
    let before = |number: u64| Position::new(number.saturating_mul(KEY_ENTRIES).saturating_sub(1));
    let [first, last] = [first, last].map(|key| number(key).map(u64::from_be_bytes));
    Window {
        after: first.map_or(Position::ORIGIN, before),
        through: last.map_or(Position::ORIGIN, |number| before(number.saturating_add(1))),
    }
}

/// The last position that may share a pack with `position`.
pub fn pack_end(position: Position) -> Position {
    Position::new(position.get() | (PACK_ENTRIES - 1))
}

/// A pack is a row, so that the dictionary shortens its labels. The first cell has each
/// entry's time step, and the counts of entries that share a label; the labels follow.
pub fn encode<'a>(stamps: impl Iterator<Item = StampRef<'a>>) -> Vec<u8> {
    let (mut steps, mut labels) = (Vec::new(), Vec::new());
    let stamps: Vec<_> = stamps.collect();
    let mut time = 0;
    for alike in stamps.chunk_by(|a, b| (a.actor, a.reason) == (b.actor, b.reason)) {
        row::put_cell(&mut labels, Some(alike[0].actor));
        row::put_cell(&mut labels, Some(alike[0].reason));
        put_varint(&mut steps, alike.len() as u64);
        for stamp in alike {
            put_varint(&mut steps, stamp.time.0.wrapping_sub(time) as u64);
            time = stamp.time.0;
        }
    }
    let mut pack = Vec::new();
    row::put_cell(&mut pack, Some(&steps));
    pack.extend_from_slice(&labels);
    pack
}

pub fn decode(pack: &[u8]) -> Result<Vec<StampRef<'_>>, DecodeError> {
    let mut cells = row::cells(pack);
    let mut cell = || cells.next().transpose()?.flatten().ok_or(DecodeError::Invalid("stamp"));
    let mut steps = Decoder(cell()?);
    let mut stamps = Vec::with_capacity(PACK_ENTRIES as usize);
    let mut time = 0i64;
    while !steps.is_empty() {
        let (actor, reason) = (cell()?, cell()?);
        for _ in 0..steps.varint()? {
            time = time.wrapping_add(steps.varint()? as i64);
            stamps.push(StampRef { time: Timestamp(time), actor, reason });
        }
    }
    Ok(stamps)
}
