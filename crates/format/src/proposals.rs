//! Proposals in one buffer, and the index that lets the leader judge them without decoding.
//!
//! Each is its sequence, snapshot and place; the hashes of the keys that it read; its other reads,
//! which most have none of; its rebases; and its body. Nothing here is ever stored.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Decoder, extend_with_room, put_bytes, put_varint};
use crate::packable::Packable;
use crate::{Body, KeyHash, MAX_BODY_BYTES, Op, Position, Proposal, Reads, Rebase};

#[derive(Debug, Default)]
pub struct ProposalsBuilder {
    bytes: Vec<u8>,
    /// Where each one ends.
    ends: Vec<usize>,
    scratch: Vec<u8>,
}

impl ProposalsBuilder {
    pub fn push(&mut self, proposal: &Proposal) {
        self.put_before_body(proposal);
        extend_with_room(&mut self.bytes, &proposal.body);
        self.put_after_body(proposal);
        self.ends.push(self.bytes.len());
    }

    /// One proposal's encoding, in pieces that are not empty if its body is not. That is not copied.
    pub fn pieces(proposal: &Proposal) -> [Bytes; 3] {
        let (mut before, mut after) = (Self::default(), Self::default());
        before.put_before_body(proposal);
        after.put_after_body(proposal);
        [before.bytes.into(), proposal.body.clone(), after.bytes.into()]
    }

    fn put_before_body(&mut self, proposal: &Proposal) {
        let Proposal { sequence, snapshot, place, reads, body, rebases: _ } = proposal;
        let Reads { keys, ranges, live, speculative } = reads;
        put_varint(&mut self.bytes, *sequence);
        put_varint(&mut self.bytes, snapshot.get());
        self.bytes.push(u8::from(place.is_some()));
        place.iter().for_each(|&place| put_varint(&mut self.bytes, place));
        put_varint(&mut self.bytes, size_of_val(&keys[..]) as u64);
        keys.iter().for_each(|hash| self.bytes.extend_from_slice(&hash.0));
        if ranges.is_empty() && live.is_empty() && speculative.is_empty() {
            put_bytes(&mut self.bytes, &[]);
        } else {
            self.put_value(&(ranges, live, speculative));
        }
        put_varint(&mut self.bytes, body.len() as u64);
    }

    fn put_after_body(&mut self, Proposal { rebases, .. }: &Proposal) {
        put_varint(&mut self.bytes, rebases.len() as u64);
        for Rebase { write, steps } in rebases {
            put_varint(&mut self.bytes, (*write).into());
            self.put_value(steps);
        }
    }

    /// Asks once for each, in order, whether it is to stay.
    pub fn retain(&mut self, mut is_kept: impl FnMut() -> bool) {
        let (mut start, mut kept_bytes) = (0, 0);
        self.ends.retain_mut(|end| {
            let (old, is_kept) = (std::mem::replace(&mut start, *end)..*end, is_kept());
            if is_kept {
                *end = kept_bytes + old.len();
                if old.start > kept_bytes {
                    self.bytes.copy_within(old, kept_bytes);
                }
                kept_bytes = *end;
            }
            is_kept
        });
        self.bytes.truncate(kept_bytes);
    }

    fn put_value(&mut self, value: &impl Serialize) {
        self.scratch.clear();
        postcard::to_io(value, &mut self.scratch).expect("a vector takes any value");
        put_bytes(&mut self.bytes, &self.scratch);
    }

    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the proposals added so far, and starts again.
    pub fn finish(&mut self) -> Proposals {
        let bytes = Packable::new(std::mem::take(&mut self.bytes).into());
        Proposals { count: std::mem::take(&mut self.ends).len(), bytes, index: OnceLock::new() }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Proposals {
    count: usize,
    bytes: Packable,
    #[serde(skip)]
    index: OnceLock<Box<Index>>,
}

impl PartialEq for Proposals {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Proposals {}

impl Proposals {
    pub fn of<'a>(proposals: impl IntoIterator<Item = &'a Proposal>) -> Self {
        let mut builder = ProposalsBuilder::default();
        proposals.into_iter().for_each(|proposal| builder.push(proposal));
        builder.finish()
    }

    /// From [`ProposalsBuilder::pieces`], joined.
    pub fn of_pieces(bytes: Bytes) -> Self {
        Self { count: 1, bytes: Packable::new(bytes), index: OnceLock::new() }
    }

    /// Has the first one judged under another sequence.
    pub fn renumber(&mut self, sequence: u64) {
        self.prepare();
        if let Some(first) = self.index.get_mut().and_then(|index| index.heads.first_mut()) {
            first.sequence = sequence;
        }
    }

    /// How many its sender put in.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn len_bytes(&self) -> usize {
        self.bytes.plain().len()
    }

    /// Keeps them from being compressed when they are sent.
    pub fn leave_plain(&mut self) {
        self.bytes.leave_plain();
    }

    /// Checks the bodies and hashes their keys, so that the thread which judges them need not.
    pub fn prepare(&self) {
        self.index();
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| Box::new(Index::of(self.bytes.plain(), self.count)))
    }

    /// Every key that any of them reads or writes, roughly.
    pub fn hashes(&self) -> impl Iterator<Item = KeyHash> {
        let index = self.index();
        index.keys.iter().copied().chain(index.writes.iter().map(|write| write.hash))
    }

    /// It ends where the buffer stops making sense, as if the rest had been lost.
    pub fn iter(&self) -> impl Iterator<Item = Proposed<'_>> {
        let (all, index) = (&self.bytes.plain()[..], self.index());
        index.heads.iter().map(move |head| Proposed {
            sequence: head.sequence,
            snapshot: head.snapshot,
            place: head.place,
            is_malformed: head.is_malformed,
            keys: &index.keys[head.keys.clone()],
            other_reads: head.other_reads.as_deref(),
            body: &all[head.body.clone()],
            writes: &index.writes[head.writes.clone()],
            rebases: &index.rebases[head.rebases.clone()],
            all,
        })
    }
}

/// One [`Proposal`], borrowed from [`Proposals`].
#[derive(Clone, Copy, Debug)]
pub struct Proposed<'a> {
    pub sequence: u64,
    pub snapshot: Position,
    pub place: Option<u64>,
    /// Its body does not decode or is too large, or a rebase is not of an update.
    pub is_malformed: bool,
    /// [`Reads::keys`].
    pub keys: &'a [KeyHash],
    /// The rest of its [`Reads`], if it has any.
    pub other_reads: Option<&'a Reads>,
    /// An encoded [`Body`].
    pub body: &'a [u8],
    pub writes: &'a [WriteAt],
    pub rebases: &'a [RebaseAt],
    all: &'a [u8],
}

impl Proposed<'_> {
    /// Decodes one of `self.rebases`. Few are ever needed.
    pub fn rebase(&self, at: &RebaseAt) -> Option<Rebase> {
        let steps = postcard::from_bytes(&self.all[at.steps.clone()]).ok()?;
        Some(Rebase { write: at.write, steps })
    }
}

/// Where one write lies in its body.
#[derive(Clone, Copy, Debug)]
pub struct WriteAt {
    pub hash: KeyHash,
    /// Of its first byte, which is the operation.
    pub offset: u32,
    key_start: u32,
    key_end: u32,
}

impl WriteAt {
    /// Checks an encoded body, and adds a line to `out` for each write.
    pub fn index(bytes: &[u8], out: &mut Vec<Self>) -> Result<(), DecodeError> {
        if bytes.len() > MAX_BODY_BYTES {
            return Err(DecodeError::Invalid("body length"));
        }
        let body = Body::decode(bytes)?;
        let mut offset = place(bytes, body.label.reason.as_bytes()).end as u32;
        out.extend(body.writes().map(|write| {
            let (key, next) = (place(bytes, write.key), place(bytes, write.value).end as u32);
            Self {
                hash: KeyHash::of(write.key),
                offset: std::mem::replace(&mut offset, next),
                key_start: key.start as u32,
                key_end: key.end as u32,
            }
        }));
        Ok(())
    }

    #[inline]
    pub fn key<'a>(&self, body: &'a [u8]) -> &'a [u8] {
        &body[self.key_start as usize..self.key_end as usize]
    }
}

/// A [`Rebase`] whose steps have not been decoded.
#[derive(Clone, Debug)]
pub struct RebaseAt {
    pub write: u32,
    steps: Range<usize>,
}

#[derive(Clone, Debug)]
struct Head {
    sequence: u64,
    snapshot: Position,
    place: Option<u64>,
    is_malformed: bool,
    keys: Range<usize>,
    other_reads: Option<Box<Reads>>,
    body: Range<usize>,
    writes: Range<usize>,
    rebases: Range<usize>,
}

#[derive(Clone, Debug)]
struct Index {
    heads: Vec<Head>,
    keys: Vec<KeyHash>,
    writes: Vec<WriteAt>,
    rebases: Vec<RebaseAt>,
}

impl Index {
    fn of(all: &[u8], claimed_count: usize) -> Self {
        let count = claimed_count.min(all.len() / 16);
        let mut index = Self {
            heads: Vec::with_capacity(count),
            keys: Vec::with_capacity(2 * count),
            writes: Vec::with_capacity(3 * count),
            rebases: Vec::with_capacity(count),
        };
        let mut input = Decoder(all);
        while !input.is_empty() && index.add(all, &mut input).is_ok() {}
        index
    }

    fn add(&mut self, all: &[u8], input: &mut Decoder<'_>) -> Result<(), DecodeError> {
        let (sequence, snapshot) = (input.varint()?, Position::new(input.varint()?));
        let own_place = (input.byte()? != 0).then(|| input.varint()).transpose()?;
        let firsts = (self.keys.len(), self.writes.len(), self.rebases.len());
        self.keys.extend(input.bytes()?.as_chunks().0.iter().copied().map(KeyHash));
        let other_reads = match input.bytes()? {
            [] => None,
            bytes => {
                let (ranges, live, speculative) =
                    postcard::from_bytes(bytes).map_err(|_| DecodeError::Invalid("reads"))?;
                Some(Box::new(Reads { keys: Vec::new(), ranges, live, speculative }))
            }
        };
        let body = input.bytes()?;
        let mut is_malformed = WriteAt::index(body, &mut self.writes).is_err();
        let mut least = 0;
        for _ in 0..input.varint()? {
            let write = u32::try_from(input.varint()?).unwrap_or(u32::MAX);
            let found = self.writes[firsts.1..].get(write as usize).filter(|_| write >= least);
            is_malformed |= found.is_none_or(|at| body[at.offset as usize] != Op::Update as u8);
            least = write.saturating_add(1);
            self.rebases.push(RebaseAt { write, steps: place(all, input.bytes()?) });
        }
        self.heads.push(Head {
            sequence,
            snapshot,
            place: own_place,
            is_malformed,
            keys: firsts.0..self.keys.len(),
            other_reads,
            body: place(all, body),
            writes: firsts.1..self.writes.len(),
            rebases: firsts.2..self.rebases.len(),
        });
        Ok(())
    }
}

/// Where `part`, which was cut from `whole`, lies in it.
#[inline]
fn place(whole: &[u8], part: &[u8]) -> Range<usize> {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    start..start + part.len()
}
