//! Decides whether a proposal's reads still hold, from what this term has written.
//!
//! Single keys go in a fixed table of small buckets, at one cache miss each. A full bucket drops
//! its oldest write, so a key that is not in it was last written no later than any that is.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use daybook_format::codec::Decoder;
use daybook_format::poll::Footprint;
use daybook_format::probe::{planted, reached};
use daybook_format::queue::{Claim, Grant, GrantedRow};
use daybook_format::{
    Body, Header, KeyHash, MAX_BODY_BYTES, Op, Position, Proposed, Refusal, SpeculativeRead, Write,
    WriteAt, key,
};

use super::ranges::{RangeSet, WrittenKeys};
use crate::Sizes;
use crate::storage::Storage;

const BUCKET_SLOTS: usize = 4;

/// More buckets than this would push the first ones out of the cache again.
const MAX_WARMED: usize = 4096;

/// A grant carries rows up to about this size, and only the positions of the rest.
const MAX_GRANTED_BYTES: usize = 256 << 10;

/// How much of the log is read for a proposal whose reads are older than the tables remember.
const LOOK_BACK_PER_BYTE: usize = 4;
const LEAST_LOOK_BACK_BYTES: usize = 4 << 10;

/// A key's tag above the write's offset in its body, then its position. All zeros if empty.
type Slot = [u64; 2];

/// A tag is high bits of a key's hash, and [`USED`].
const TAG_MASK: u64 = !0 << 31;

/// Set in every tag, so that no key, whatever its hash, can be taken for an empty slot.
const USED: u64 = 1 << 31;
const _: () = assert!((MAX_BODY_BYTES as u64) < USED);

/// An empty table, in memory that has been touched. A replica keeps one while it follows, since
/// faulting in fresh pages would stall a new leader for tens of milliseconds.
#[derive(Default)]
pub struct KeyTable {
    slots: Vec<Slot>,
    hash_mask: u64,
}

impl KeyTable {
    pub fn new(sizes: &Sizes) -> Self {
        // Zeros would be left to the system to supply on first use.
        let slots = vec![[1; 2]; sizes.certifier_keys.max(BUCKET_SLOTS).next_power_of_two()];
        let hash_mask = !(u64::MAX >> sizes.certifier_tag_bits.min(32));
        Self::emptied(std::hint::black_box(slots), hash_mask)
    }

    fn emptied(mut slots: Vec<Slot>, hash_mask: u64) -> Self {
        slots.fill([0; 2]);
        Self { slots, hash_mask }
    }
}

impl std::fmt::Debug for KeyTable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "KeyTable({} slots)", self.slots.len())
    }
}

pub struct Certifier {
    /// Nothing is known of writes up to here.
    start: Position,
    schema_written: Position,
    /// Invariant: a bucket has each tag at most once, with the last write of any key of that tag.
    slots: Vec<Slot>,
    /// The bits of a hash that go into its tag.
    hash_mask: u64,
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
    pub fn new(start: Position, KeyTable { slots, hash_mask }: KeyTable) -> Self {
        let written = WrittenKeys::new(slots.len());
        Self { start, schema_written: Position::ORIGIN, slots, hash_mask, written }
    }

    pub fn into_table(self) -> KeyTable {
        KeyTable::emptied(self.slots, self.hash_mask)
    }

    fn tag(&self, hash: KeyHash) -> u64 {
        hash.get() & self.hash_mask | USED
    }

    fn bucket(&self, hash: KeyHash) -> std::ops::Range<usize> {
        let first = (hash.get() as usize).wrapping_mul(BUCKET_SLOTS) & (self.slots.len() - 1);
        first..first + BUCKET_SLOTS
    }

    /// Loads the buckets of keys that will soon be needed. Back to back, the cache misses overlap.
    pub fn warm(&self, hashes: impl Iterator<Item = KeyHash>) {
        let ends = hashes
            .take(MAX_WARMED)
            .map(|hash| self.bucket(hash))
            .map(|it| self.slots[it.start][0] ^ self.slots[it.end - 1][1]);
        std::hint::black_box(ends.fold(0, |all, word| all ^ word));
    }

    fn since(&self, snapshot: Position, hash: KeyHash) -> Since {
        let (tag, bucket) = (self.tag(hash), &self.slots[self.bucket(hash)]);
        if let Some(&[word, position]) = bucket.iter().find(|slot| slot[0] & TAG_MASK == tag) {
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

    /// Notes the writes of the entry at `position`.
    pub fn record(&mut self, position: Position, body: &[u8], writes: &[WriteAt]) {
        for write in writes {
            let (tag, bucket) = (self.tag(write.hash), self.bucket(write.hash));
            let slots = &mut self.slots[bucket];
            let slot = slots.iter_mut().min_by_key(|slot| (slot[0] & TAG_MASK != tag, slot[1]));
            *slot.expect("a bucket has slots") = [tag | u64::from(write.offset), position.get()];
            let copies = slots.iter().filter(|slot| slot[0] & TAG_MASK == tag).count();
            assert_eq!(copies, 1, "tag {tag:#x} is in a bucket {copies} times at {position}");
            self.written.record(position, write.key(body));
            if write.key(body) == key::SCHEMA {
                self.schema_written = position;
            }
        }
    }

    /// Refuses unless all that the proposal read still holds, its rebasable rows aside.
    pub fn check(&self, storage: &Storage, proposal: &Proposed<'_>) -> Result<(), Refusal> {
        let snapshot = proposal.snapshot;
        if let Some(oldest) = self.forgotten(self.check_keys(snapshot, proposal.keys), snapshot)? {
            let is_unknown =
                |hash: &KeyHash| matches!(self.since(snapshot, *hash), Since::Unknown(_));
            let unknown = LazyCell::new(|| {
                BTreeSet::from_iter(proposal.keys.iter().copied().filter(is_unknown))
            });
            look_back(storage, proposal, oldest, |key| unknown.contains(&KeyHash::of(key)))?;
        }
        let Some(reads) = proposal.other_reads else { return Ok(()) };
        let ranges = RangeSet::new(reads.ranges.clone());
        if !ranges.is_empty()
            && let Some(oldest) = self.forgotten(self.written.check(snapshot, &ranges), snapshot)?
        {
            look_back(storage, proposal, oldest, |key| ranges.contains(key))?;
        }
        self.check_speculative(storage, snapshot, &reads.speculative)?;
        self.check_live(storage, snapshot, &reads.live)
    }

    /// The position after which a check has passed, if it has forgotten some of this term's writes.
    fn forgotten(
        &self,
        check: Result<(), Refusal>,
        snapshot: Position,
    ) -> Result<Option<Position>, Refusal> {
        match check {
            Err(Refusal::TooOld { oldest }) if snapshot >= self.start => Ok(Some(oldest)),
            other => other.map(|()| None),
        }
    }

    /// Whether a query would give the same answer after any later entry, committed or not. It says
    /// no if it does not know, or would need long to find out.
    pub fn is_unchanged(&self, storage: &Storage, footprint: &Footprint) -> bool {
        let (snapshot, ranges) = (footprint.snapshot.position, &footprint.ranges);
        let holds = |keys: &[KeyHash]| self.check_keys(snapshot, keys).is_ok();
        storage.tail.tip_at(snapshot) == Some(footprint.snapshot)
            && (holds(&[KeyHash::of(key::HORIZON)]) || planted("early-read-ignores-horizon"))
            && (holds(&footprint.keys) || planted("early-read-ignores-keys"))
            && (ranges.is_empty()
                || planted("early-read-ignores-ranges")
                || self.written.holds_briefly(snapshot, &RangeSet::new(ranges.clone())))
    }

    fn check_keys(&self, snapshot: Position, keys: &[KeyHash]) -> Result<(), Refusal> {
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
        if snapshot < oldest { Err(Refusal::TooOld { oldest }) } else { Ok(()) }
    }

    /// Refuses unless each of these keys, live at `snapshot`, is live after the last entry.
    fn check_live(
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

    /// Refuses unless each image is its key's latest write, and that came after `snapshot`.
    fn check_speculative(
        &self,
        storage: &Storage,
        snapshot: Position,
        speculative: &[SpeculativeRead],
    ) -> Result<(), Refusal> {
        speculative.iter().try_for_each(|SpeculativeRead { key, image }| {
            let Since::Written(with, offset) = self.since(snapshot, KeyHash::of(key)) else {
                reached("log-speculation-unwritten");
                let is_waved_on = planted("guess-of-refused-write");
                return is_waved_on.then_some(()).ok_or(Refusal::Conflict { with: snapshot });
            };
            if live_image(storage, with, offset, key) != Some(image) && !planted("guess-unchecked")
            {
                reached("log-speculation-wrong");
                return Err(Refusal::Conflict { with });
            }
            Ok(())
        })
    }

    /// What has been written to a claim's reads since the position that its projection has.
    pub fn grant(&self, storage: &Storage, claim: &Claim) -> Grant {
        let (mut after, mut rows, mut bytes) = (self.start.max(self.schema_written), Vec::new(), 0);
        for span in claim.spans.iter().filter(|span| span.access.reads()) {
            let Some(key) = span.range.as_single() else {
                after = storage.last().position;
                continue;
            };
            match self.since(claim.applied, KeyHash::of(key)) {
                Since::Unwritten => {}
                Since::Unknown(forgotten) => after = after.max(forgotten),
                Since::Written(position, offset) => {
                    let has_room = claim.wants_rows && bytes < MAX_GRANTED_BYTES;
                    let body = has_room.then(|| body_at(storage, position)).flatten();
                    let update = body.filter(|body| body.get(offset) == Some(&(Op::Update as u8)));
                    let Some(image) = update.and_then(|body| live_value(body, offset, key)) else {
                        after = after.max(position);
                        continue;
                    };
                    bytes += image.len();
                    rows.push(GrantedRow {
                        key: key.into(),
                        position,
                        image: image.to_vec().into(),
                    });
                }
            }
        }
        Grant { after, rows }
    }

    /// Moves a body's rebasable updates onto their rows' latest images. If any has changed,
    /// puts the new body in `out`. Returns how many had.
    pub fn rebase(
        &self,
        storage: &Storage,
        proposal: &Proposed<'_>,
        out: &mut Vec<u8>,
    ) -> Result<usize, Refusal> {
        let (body, mut images, mut with) = (proposal.body, Vec::new(), proposal.snapshot);
        for at in proposal.rebases {
            let write = proposal.writes[at.write as usize];
            match self.since(proposal.snapshot, write.hash) {
                Since::Unwritten => {}
                Since::Unknown(oldest) => return Err(Refusal::TooOld { oldest }),
                Since::Written(position, offset) => {
                    with = with.max(position);
                    let (key, rebase) = (write.key(body), proposal.rebase(at));
                    let ours = live_value(body, write.offset as usize, key);
                    let (rebase, ours) = rebase.zip(ours).ok_or(Refusal::Malformed)?;
                    let latest = live_image(storage, position, offset, key);
                    let image = latest.and_then(|latest| rebase.apply(ours, latest));
                    images.push((at.write, image.ok_or(Refusal::Conflict { with: position })?));
                }
            }
        }
        if !images.is_empty() {
            encode_with(&Body::decode(body).map_err(|_| Refusal::Malformed)?, &images, out);
            if out.len() > MAX_BODY_BYTES {
                return Err(Refusal::Conflict { with });
            }
        }
        Ok(images.len())
    }
}

/// Checks the entries up to `last` themselves, if that is little work beside the proposal's own.
/// A large one is too old by the time that it arrives, however often it is sent.
fn look_back(
    storage: &Storage,
    proposal: &Proposed<'_>,
    last: Position,
    was_read: impl Fn(&[u8]) -> bool,
) -> Result<(), Refusal> {
    let (tail, too_old) = (&storage.tail, Refusal::TooOld { oldest: last });
    let most_bytes = LEAST_LOOK_BACK_BYTES + proposal.body.len() * LOOK_BACK_PER_BYTE;
    let mut position = proposal.snapshot;
    if position < tail.base() || tail.bytes_after(position) - tail.bytes_after(last) > most_bytes {
        return Err(too_old);
    }
    reached("log-looked-back");
    while position < last && !planted("forgotten-writes-unchecked") {
        position = position.next();
        let body =
            body_at(storage, position).and_then(|it| Body::decode(it).ok()).ok_or(too_old)?;
        if body.writes().any(|write| was_read(write.key)) {
            return Err(Refusal::Conflict { with: position });
        }
    }
    Ok(())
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
    live_value(body_at(storage, position)?, offset, key)
}

fn body_at(storage: &Storage, position: Position) -> Option<&[u8]> {
    let Some(entry) = storage.tail.entry(position) else {
        reached("log-rebase-image-gone");
        return None;
    };
    Some(Header::decode(entry).ok()?.1)
}

/// The value of the write at `offset` in a body, if it has this key and is not a delete.
fn live_value<'a>(body: &'a [u8], offset: usize, key: &[u8]) -> Option<&'a [u8]> {
    let mut input = Decoder(body.get(offset..)?);
    let is_live = input.byte().ok()? != Op::Delete as u8 && input.bytes().ok()? == key;
    input.bytes().ok().filter(|_| is_live)
}
