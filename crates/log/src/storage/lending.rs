//! Reading one parcel of entries for another node's fetch. All the work is in a job.

use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_fetch::{Block, Found, Loan};
use daybook_format::codec::Decoder;
use daybook_format::parts::Offer;
use daybook_format::probe::planted;
use daybook_format::protocol::Stretch;
use daybook_format::pull::WantedEntries;
use daybook_format::{LogId, Position, Tip};

use super::catalog::Catalog;
use super::segment::Segment;
use super::{Recall, Storage, sealed};
use crate::{ClientId, LogError, Sizes};

/// A longer entry is offered to a receiver that has asked for that. It is about a parcel.
const OFFERED_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Borrower {
    Peer(LogId),
    Client(ClientId),
}

#[derive(Debug)]
pub struct LendJob {
    pub loan: Loan<Borrower>,
    pub wanted: WantedEntries,
    pub takes_offers: bool,
    pub shelf: Shelf,
}

/// Where the next entries are.
#[derive(Debug)]
pub enum Shelf {
    Disk {
        disk: Arc<dyn Disk>,
        segment: Segment,
        last: Position,
        sizes: Sizes,
    },
    Memory(Vec<Stretch>),
    Archive {
        recall: Recall,
        last: Position,
        sizes: Sizes,
    },
    /// The answer, if there are none.
    Empty(Found),
}

#[derive(Debug)]
pub struct Lent {
    pub loan: Loan<Borrower>,
    pub parcel: Bytes,
    /// With [`LendJob::takes_offers`].
    pub rest: Option<(WantedEntries, bool)>,
    pub error: Option<LogError>,
}

impl Catalog {
    /// The place of the first entries of `after + 1..=last`, which must be on disk, or below the floor.
    pub fn shelf(&self, after: Position, last: Position, sizes: Sizes) -> Shelf {
        if after < self.floor_tip().position {
            return Shelf::Empty(Found::Unavailable);
        }
        let segment = self.find(after.next()).expect("the entry is on disk");
        Shelf::Disk { disk: self.disk.clone(), last: last.min(segment.last), segment, sizes }
    }
}

impl Storage {
    pub fn shelf(&mut self, WantedEntries { after, last, hash }: WantedEntries) -> Shelf {
        if last > self.commit && hash.is_some() {
            self.tail.close();
        }
        let holds =
            hash.is_some_and(|hash| self.tail.tip_at(last) == Some(Tip { position: last, hash }));
        if self.founded_at().is_none() {
            let (committed_term, last) = Default::default();
            return Shelf::Empty(Found::Absent { committed_term, last });
        }
        let (last, sizes) = (if holds { last } else { last.min(self.commit) }, self.config.sizes);
        if after >= last {
            let (committed_term, last) = (self.committed_term(), self.last().position);
            return Shelf::Empty(Found::Absent { committed_term, last });
        }
        if self.is_archived(after)
            && let Some(recall) = self.recall()
        {
            return Shelf::Archive { recall, last: last.min(self.floor_tip().position), sizes };
        }
        if after < self.tail.base() {
            return self.catalog.shelf(after, last.min(self.settled()), sizes);
        }
        let read = |after| self.tail.read(after, last, sizes.block_bytes).ok_or(());
        Shelf::Memory(gather(after, last, &sizes, read).expect("the entries are in memory"))
    }
}

/// Reads about a message's worth, in stretches of about a block. Fails only if the first does.
fn gather<E>(
    mut after: Position,
    last: Position,
    sizes: &Sizes,
    read: impl Fn(Position) -> Result<Stretch, E>,
) -> Result<Vec<Stretch>, E> {
    let (mut stretches, mut bytes) = (Vec::new(), 0);
    while after < last && bytes < sizes.message_bytes {
        let stretch = match read(after) {
            Ok(stretch) => stretch,
            Err(error) if stretches.is_empty() => return Err(error),
            Err(_) => break,
        };
        (after, bytes) = (stretch.after.position, bytes + stretch.entries.len_bytes());
        stretches.push(stretch);
    }
    Ok(stretches)
}

/// The entries before the first large one, or else an offer of that.
fn up_to_large(stretches: &[Stretch]) -> Option<Found> {
    let (at, start, bytes) = stretches.iter().enumerate().find_map(|(at, stretch)| {
        let mut rest = Decoder(stretch.entries.bytes());
        loop {
            let left = rest.0.len();
            if rest.bytes().ok()?.len() > OFFERED_BYTES {
                return Some((at, stretch.entries.len_bytes() - left, left - rest.0.len()));
            }
        }
    })?;
    let (Stretch { before, entries, .. }, earlier) = (&stretches[at], &stretches[..at]);
    if at == 0 && start == 0 {
        let after = entries.slice(0..bytes).chain(*before).ok()?;
        return Some(Found::Offer(Offer { before: *before, after, bytes }));
    }
    let entries = entries.slice(0..start);
    let head = Stretch { before: *before, after: entries.chain(*before).ok()?, entries };
    Some(Found::Blocks(earlier.iter().chain((start > 0).then_some(&head)).map(Block::of).collect()))
}

impl Shelf {
    fn read(self, after: Position, takes_offers: bool) -> Result<Found, LogError> {
        // The parts of an archived entry are not lent.
        let takes_offers = takes_offers && !matches!(self, Self::Archive { .. });
        let stretches = match self {
            Self::Empty(found) => return Ok(found),
            Self::Memory(stretches) => stretches,
            Self::Archive { recall, last, sizes } => {
                gather(after, last, &sizes, |after| recall.read(after, last))?
            }
            Self::Disk { disk, segment, last, sizes } => {
                let stored =
                    || sealed::read_blocks(&*disk, &segment, after..last, sizes.message_bytes);
                if let Some(blocks) = segment.is_sealed().then(stored).flatten() {
                    let unpack = || blocks.iter().map(Block::unpack).collect::<Option<Vec<_>>>();
                    let is_long =
                        takes_offers && blocks.iter().any(|it| it.bytes.len() > OFFERED_BYTES);
                    let cut = is_long.then(unpack).flatten().and_then(|it| up_to_large(&it));
                    return Ok(cut.unwrap_or(Found::Blocks(blocks)));
                }
                gather(after, last, &sizes, |after| segment.read(&*disk, after, last, 1))?
            }
        };
        let cut = takes_offers.then(|| up_to_large(&stretches)).flatten();
        Ok(cut.unwrap_or_else(|| Found::Blocks(stretches.iter().map(Block::of).collect())))
    }
}

impl LendJob {
    pub fn run(self) -> Lent {
        let found = self.shelf.read(self.wanted.after, self.takes_offers);
        let refusal = match found {
            Err(LogError::Archived { .. }) if planted("trim-outage-is-absence") => {
                Found::Absent { committed_term: Default::default(), last: self.wanted.after }
            }
            Err(LogError::Archived { .. }) => Found::Unavailable,
            _ => Found::Damaged,
        };
        let (parcel, rest) = found.as_ref().unwrap_or(&refusal).parcel(self.wanted);
        let rest = rest.map(|rest| (rest, self.takes_offers));
        Lent { loan: self.loan, parcel, rest, error: found.err() }
    }
}
