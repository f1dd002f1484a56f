//! Decides whether a proposal's reads still hold, from what this term has written.
//!
//! Single keys go in a fixed table of small buckets, at one cache miss each. A full bucket drops
//! its oldest write, so a key that is not in it was last written no later than any that is.

use daybook_format::codec::Decoder;
use daybook_format::probe::{planted, reached};
use daybook_format::{
    Body, Guess, Header, KeyHash, MAX_BODY_BYTES, Op, Position, Proposal, Rebase, Refusal, Write,
    key,
};

use smallvec::SmallVec;

use super::ranges::{RangeSet, WrittenKeys};
use crate::storage::Storage;

const BUCKET_SLOTS: usize = 4;

/// A larger body has enough keys of its own to keep the memory busy.
const MAX_WARMED_BYTES: usize = 4096;

/// The high half of a key's hash above the write's offset in its body, then its position.
/// Plain words, so that a new table is zero pages and costs an election nothing.
type Slot = [u64; 2];

const TAG_MASK: u64 = !0 << 32;

pub struct Certifier {
    /// Nothing is known of writes up to here.
    start: Position,
    schema_written: Position,
    slots: Vec<Slot>,
    written: WrittenKeys,
}

impl std::fmt::Debug for Certifier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Certifier(after {})", self.start)
    }
}

/// What is known of a key since a snapshot.
enum Since {
    Unwritten,
    /// Last at this position, and this offset in that entry's body.
    Written(Position, usize),
    /// Forgotten, up to this position.
    Unknown(Position),
}

impl Certifier {
    pub fn new(start: Position, keys: usize) -> Self {
        let slots = vec![[0; 2]; keys.max(BUCKET_SLOTS).next_power_of_two()];
        Self { start, schema_written: Position::ORIGIN, slots, written: WrittenKeys::new(keys) }
    }

    fn bucket(&self, hash: KeyHash) -> std::ops::Range<usize> {
        let first = (hash.get() as usize).wrapping_mul(BUCKET_SLOTS) & (self.slots.len() - 1);
        first..first + BUCKET_SLOTS
    }

    /// Loads the buckets that these proposals will need. Back to back, the cache misses overlap.
    pub fn warm(&self, proposals: &[Proposal]) {
        let mut hashes = SmallVec::<[KeyHash; 256]>::new();
        for proposal in proposals.iter().filter(|it| it.body.len() <= MAX_WARMED_BYTES) {
            hashes.extend(proposal.reads.keys.iter().copied());
            let writes = Body::decode(&proposal.body).into_iter().flat_map(|body| body.writes());
            hashes.extend(writes.map(|write| KeyHash::of(write.key)));
        }
        let ends = hashes
            .iter()
            .map(|&hash| self.bucket(hash))
            .map(|it| self.slots[it.start][0] ^ self.slots[it.end - 1][1]);
        std::hint::black_box(ends.fold(0, |all, word| all ^ word));
    }

    fn since(&self, snapshot: Position, hash: KeyHash) -> Since {
        let bucket = &self.slots[self.bucket(hash)];
        if let Some(&[word, position]) =
            bucket.iter().find(|slot| slot[0] & TAG_MASK == hash.get() & TAG_MASK)
        {
            let (position, offset) = (Position::new(position), (word & !TAG_MASK) as usize);
            return if position > snapshot {
                Since::Written(position, offset)
            } else {
                Since::Unwritten
            };
        }
        let oldest = Position::new(bucket.iter().map(|slot| slot[1]).min().unwrap_or_default());
        if oldest > snapshot { Since::Unknown(oldest) } else { Since::Unwritten }
    }

    /// Notes the writes of the entry at `position`, whose encoded body is `bytes`.
    pub fn record(&mut self, position: Position, body: &Body<'_>, bytes: &[u8]) {
        let end_of = |part: &[u8]| (part.as_ptr_range().end.addr() - bytes.as_ptr().addr()) as u64;
        let mut offset = end_of(body.label.reason.as_bytes());
        for write in body.writes() {
            let hash = KeyHash::of(write.key);
            let (tag, bucket) = (hash.get() & TAG_MASK, self.bucket(hash));
            let slots = self.slots[bucket].iter_mut();
            let slot = slots.min_by_key(|slot| (slot[0] & TAG_MASK != tag, slot[1]));
            *slot.expect("a bucket has slots") = [tag | offset, position.get()];
            offset = end_of(write.value);
            self.written.record(position, write.key);
            if write.key == key::SCHEMA {
                self.schema_written = position;
            }
        }
    }

    /// Refuses unless nothing that was read has been written since `snapshot`.
    pub fn check(
        &self,
        snapshot: Position,
        keys: &[KeyHash],
        ranges: &RangeSet,
    ) -> Result<(), Refusal> {
        if self.schema_written > snapshot {
            return Err(Refusal::Conflict { with: self.schema_written });
        }
        let mut oldest = self.start;
        for &hash in keys.iter().filter(|_| !planted("skipped-read-check")) {
            match self.since(snapshot, hash) {
                Since::Unwritten => {}
                Since::Written(with, _) => return Err(Refusal::Conflict { with }),
                Since::Unknown(forgotten) => oldest = oldest.max(forgotten),
            }
        }
        if snapshot < oldest {
            return Err(Refusal::TooOld { oldest });
        }
        if ranges.is_empty() { Ok(()) } else { self.written.check(snapshot, ranges) }
    }

    /// Refuses unless each of these keys, live at `snapshot`, is live after the last entry.
    pub fn check_live(
        &self,
        storage: &Storage,
        snapshot: Position,
        keys: &[Vec<u8>],
    ) -> Result<(), Refusal> {
        keys.iter().try_for_each(|key| match self.since(snapshot, KeyHash::of(key)) {
            Since::Unwritten => Ok(()),
            Since::Unknown(oldest) => Err(Refusal::TooOld { oldest }),
            Since::Written(with, offset) => {
                live_image(storage, with, offset, key).map(drop).ok_or(Refusal::Conflict { with })
            }
        })
    }

    /// Refuses unless each guess is its key's latest write, and that came after `snapshot`.
    pub fn check_guesses(
        &self,
        storage: &Storage,
        snapshot: Position,
        guesses: &[Guess],
    ) -> Result<(), Refusal> {
        guesses.iter().try_for_each(|Guess { key, image }| {
            let Since::Written(with, offset) = self.since(snapshot, KeyHash::of(key)) else {
                reached("log-guess-unwritten");
                let is_waved_on = planted("guess-of-refused-write");
                return is_waved_on.then_some(()).ok_or(Refusal::Conflict { with: snapshot });
            };
            if live_image(storage, with, offset, key) != Some(image) && !planted("guess-unchecked")
            {
                reached("log-guess-wrong");
                return Err(Refusal::Conflict { with });
            }
            Ok(())
        })
    }

    /// Moves a body's rebasable updates onto their rows' latest images. If any has changed,
    /// puts the new body in `out`. Returns how many had.
    pub fn rebase(
        &self,
        storage: &Storage,
        snapshot: Position,
        body: &Body<'_>,
        rebases: &[Rebase],
        out: &mut Vec<u8>,
    ) -> Result<usize, Refusal> {
        let (mut writes, mut images, mut with) = (body.writes().zip(0..), Vec::new(), snapshot);
        for rebase in rebases {
            let found = writes.find(|&(_, number)| number == rebase.write);
            let (write, _) =
                found.filter(|(write, _)| write.op == Op::Update).ok_or(Refusal::Malformed)?;
            match self.since(snapshot, KeyHash::of(write.key)) {
                Since::Unwritten => {}
                Since::Unknown(oldest) => return Err(Refusal::TooOld { oldest }),
                Since::Written(position, offset) => {
                    with = with.max(position);
                    let latest = live_image(storage, position, offset, write.key);
                    let image = latest.and_then(|latest| rebase.apply(write.value, latest));
                    images.push((rebase.write, image.ok_or(Refusal::Conflict { with: position })?));
                }
            }
        }
        if !images.is_empty() {
            encode_with(body, &images, out);
            if out.len() > MAX_BODY_BYTES {
                return Err(Refusal::Conflict { with });
            }
        }
        Ok(images.len())
    }
}

/// Encodes `body` with the values of some writes, given in order by number, replaced.
fn encode_with(body: &Body<'_>, images: &[(u32, Vec<u8>)], out: &mut Vec<u8>) {
    let mut images = images.iter().peekable();
    let writes = body.writes().zip(0..).map(|(write, number)| {
        let image = images.next_if(|(write, _)| *write == number);
        image.map_or(write, |(_, value)| Write { value, ..write })
    });
    out.clear();
    Body::encode(body.label, writes, out);
}

/// The row that an entry wrote, unless it deleted it, has left memory, or wrote another key
/// with the same hash.
fn live_image<'a>(
    storage: &'a Storage,
    position: Position,
    offset: usize,
    key: &[u8],
) -> Option<&'a [u8]> {
    let Some(entry) = storage.tail.entry(position) else {
        reached("log-rebase-image-gone");
        return None;
    };
    let mut input = Decoder(Header::decode(entry).ok()?.1.get(offset..)?);
    let is_live = input.byte().ok()? != Op::Delete as u8 && input.bytes().ok()? == key;
    input.bytes().ok().filter(|_| is_live)
}
