//! Lending parts of long entries to projections.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use daybook_fetch::MAX_PART_BYTES;
use daybook_format::parts::{Part, WantedPart};
use daybook_format::probe::reached;
use daybook_format::protocol::{FromLog, Stretch};
use daybook_format::{Batch, Position, Time};

use crate::ClientId;
use crate::core::Core;
use crate::storage::Reader;

/// An entry is let go this long after its last part was lent.
const EXPIRY: Duration = Duration::from_secs(2);
/// An entry that could not be read is read again, if it is asked for this much later.
const READ_AGAIN: Duration = Duration::from_millis(100);
/// With more than this held, the entry that was lent longest ago is let go at once.
const MAX_HELD_BYTES: usize = 192 << 20;
const MAX_READS: usize = 2;
const MAX_WAITING: usize = 256;

/// The entries that are being lent. Each stays in memory meanwhile, however the log grows.
#[derive(Debug, Default)]
pub struct Parts {
    held: BTreeMap<Position, (Time, Held)>,
    common: CommonParts,
}

/// The longest parts of the latest entry, by offset. Every projection on a quick link asks for
/// the same ones, and clones of a batch are compressed once.
#[derive(Debug, Default)]
struct CommonParts {
    entry: Position,
    parts: BTreeMap<usize, Batch>,
}

impl CommonParts {
    fn slice(&mut self, entry: Position, whole: &Batch, bytes: Range<usize>) -> Batch {
        let is_common = bytes.len() == MAX_PART_BYTES && bytes.start.is_multiple_of(MAX_PART_BYTES);
        if !is_common || entry < self.entry {
            return whole.slice(bytes);
        }
        if entry > self.entry {
            *self = Self { entry, parts: BTreeMap::new() };
        }
        self.parts.entry(bytes.start).or_insert_with(|| whole.slice(bytes)).clone()
    }
}

#[derive(Debug)]
enum Held {
    Whole(Batch),
    Reading {
        waiting: Vec<(ClientId, Range<usize>)>,
        /// The last read failed. Those who ask are then told nothing, so that they try another lender.
        is_again: bool,
    },
    Unreadable,
}

impl Parts {
    pub fn lend(&mut self, core: &mut Core, client: ClientId, wanted: WantedPart) {
        let WantedPart { entry, bytes } = wanted;
        if !core.me.confirmed || entry == Position::ORIGIN || entry > core.storage.commit() {
            return;
        }
        let part = if core.storage.is_archived(entry.previous()) && !self.held.contains_key(&entry)
        {
            Part::Archived
        } else if bytes.is_empty() {
            Part::Bytes { offset: bytes.start, bytes: Batch::default() }
        } else {
            match self.hold(core, entry) {
                Some((lent_at, Held::Whole(whole)))
                    if whole.bytes().get(bytes.clone()).is_some() =>
                {
                    *lent_at = core.now.time;
                    let whole = whole.clone();
                    Part::Bytes {
                        offset: bytes.start,
                        bytes: self.common.slice(entry, &whole, bytes),
                    }
                }
                Some((_, Held::Reading { waiting, is_again })) => {
                    waiting.extend((waiting.len() < MAX_WAITING).then_some((client, bytes)));
                    if *is_again {
                        return;
                    }
                    Part::Reading
                }
                None => Part::Reading,
                Some(_) => return,
            }
        };
        core.out.client(client, FromLog::Part { entry, part });
    }

    /// `None` if it must wait for other reads.
    fn hold(&mut self, core: &mut Core, entry: Position) -> Option<&mut (Time, Held)> {
        let may_read = entry > core.storage.tail.base()
            || self.held.values().filter(|it| matches!(it.1, Held::Reading { .. })).count()
                < MAX_READS;
        let is_again = may_read
            && matches!(self.held.get(&entry),
                Some((failed_at, Held::Unreadable)) if core.now.time.since(*failed_at) >= READ_AGAIN);
        if is_again {
            self.held.remove(&entry);
        }
        match self.held.entry(entry) {
            Entry::Occupied(held) => Some(held.into_mut()),
            Entry::Vacant(place) => may_read.then(|| {
                let reader = Reader::Parts(entry);
                let read = core.storage.read(reader, entry.previous(), entry, &mut core.out);
                let reading = Held::Reading { waiting: Vec::new(), is_again };
                let held = read.map_or(reading, |it| Held::Whole(it.entries));
                place.insert((core.now.time, held))
            }),
        }
    }

    pub fn finish_read(&mut self, core: &mut Core, entry: Position, read: Option<Stretch>) {
        reached("log-lends-parts-from-disk");
        let held = read.map_or(Held::Unreadable, |it| Held::Whole(it.entries));
        if let Some((_, Held::Reading { waiting, .. })) =
            self.held.insert(entry, (core.now.time, held))
        {
            for (client, bytes) in waiting {
                self.lend(core, client, WantedPart { entry, bytes });
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.held.retain(|_, (lent_at, held)| {
            matches!(held, Held::Reading { .. }) || now.since(*lent_at) < EXPIRY
        });
        while self.wholes().map(|(_, _, bytes)| bytes).sum::<usize>() > MAX_HELD_BYTES
            && let Some((_, oldest, _)) = self.wholes().min()
        {
            self.held.remove(&oldest);
        }
        if !self.held.contains_key(&self.common.entry) {
            self.common = CommonParts::default();
        }
    }

    fn wholes(&self) -> impl Iterator<Item = (Time, Position, usize)> {
        self.held.iter().filter_map(|(&entry, (lent_at, held))| match held {
            Held::Whole(whole) => Some((*lent_at, entry, whole.len_bytes())),
            Held::Reading { .. } | Held::Unreadable => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_is_compressed_once_and_never_taken_for_another_entry_s() {
        let mut common = CommonParts::default();
        let mut lend = |entry: u8| {
            let whole = Batch::new(vec![entry; 3 * MAX_PART_BYTES].into());
            let bytes = MAX_PART_BYTES..2 * MAX_PART_BYTES;
            let part = common.slice(Position::new(entry.into()), &whole, bytes.clone());
            assert!(part == whole.slice(bytes));
            let is_new = part.awaits_packing();
            assert!(part.packed().is_some());
            is_new
        };
        assert_eq!([1, 1, 2, 1, 2].map(&mut lend), [true, false, true, true, false]);
    }
}
