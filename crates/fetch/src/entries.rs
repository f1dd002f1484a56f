//! A fetch of the log's entries, in compressed blocks, toward a goal that may be moving.

use std::time::Duration;

use bytes::Bytes;
use daybook_format::parts::Offer;
use daybook_format::protocol::Stretch;
use daybook_format::pull::{Piece, Pull, WantedEntries};
use daybook_format::{Batch, LogId, MAX_BODY_BYTES, Position, Term, Time, Tip, packable};
use serde::{Deserialize, Serialize};

use crate::{Demand, Fetch, Supply};

/// Every replica has the same entries, so another costs little.
const PATIENCE: Duration = Duration::from_millis(200);
/// A source has this long, and some round trips to get up to speed, to gain on the goal. The time
/// doubles with each that does not, since the slow link may be the receiver's own.
const TRIAL: Duration = Duration::from_secs(2);
const LONGEST_TRIAL: Duration = Duration::from_secs(16);
const ROUND_TRIPS_TO_SPEED: u32 = 10;
/// With more than this of a parcel in hand, a source is left only at its end.
const LITTLE_BYTES: usize = 256 << 10;
/// More than any block holds, so that a bad length cannot cause a huge allocation.
const MAX_BLOCK_BYTES: usize = 4 * MAX_BODY_BYTES;

/// Entries as one zstd frame. A sealed segment stores them so, and lends them unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub before: Tip,
    pub bytes: Bytes,
    pub after: Tip,
}

impl Block {
    pub fn of(stretch: &Stretch) -> Self {
        let packed = stretch.entries.packed().cloned();
        let bytes = packed.unwrap_or_else(|| packable::compress(stretch.entries.bytes()));
        Self { before: stretch.before, bytes, after: stretch.after }
    }

    /// `None` if the frame is damaged. The caller checks the chain.
    pub fn unpack(&self) -> Option<Stretch> {
        let large = || Some(Batch::new(packable::decompress(&self.bytes, MAX_BLOCK_BYTES)?.into()));
        let entries = Batch::unpack(self.bytes.clone()).or_else(large)?;
        Some(Stretch { before: self.before, entries, after: self.after })
    }
}

/// One parcel. The stream ends with the last entry wanted, or with anything but blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Blocks(Vec<Block>),
    /// The source does not have the next entry. It has committed an entry of `committed_term`,
    /// and its log ends at `last`.
    Absent {
        committed_term: Term,
        last: Position,
    },
    /// The source may have had it, but cannot read it.
    Damaged,
    /// It has committed, and the source leaves it to archives that it cannot read just now.
    Unavailable,
    /// It is large, and the receiver has asked to gather such entries in parts.
    Offer(Offer),
}

impl Found {
    /// The parcel, and what remains of `wanted` after it.
    pub fn parcel(&self, wanted: WantedEntries) -> (Bytes, Option<WantedEntries>) {
        let rest = match self {
            Self::Blocks(blocks) => blocks.last().map(|block| block.after.position),
            _ => None,
        };
        let rest = rest.filter(|&after| after < wanted.last);
        let bytes = postcard::to_stdvec(self).expect("a vector takes any value");
        (bytes.into(), rest.map(|after| WantedEntries { after, ..wanted }))
    }
}

#[derive(Debug)]
pub struct EntryFetch {
    fetch: Fetch<LogId, WantedEntries>,
    /// What the stream began with, and how far it has come.
    asked: Option<(WantedEntries, Position)>,
    /// Since when the receiver has had room, and what it wanted then.
    on_trial: Option<(Time, WantedEntries)>,
    trial: Duration,
}

impl EntryFetch {
    /// The least rate at which to fetch a log that grows by this many bytes a second.
    pub fn outrunning(write_rate: u64) -> f64 {
        write_rate as f64 * 1.5
    }

    /// As [`Fetch::new`].
    pub fn new(random: u64) -> Self {
        Self { fetch: Fetch::new(random, PATIENCE), asked: None, on_trial: None, trial: TRIAL }
    }

    /// As [`Fetch::advance`]. `wanted.after` is the end of what the caller has taken.
    pub fn advance(
        &mut self,
        now: Time,
        wanted: WantedEntries,
        demand: Demand<'_, LogId>,
    ) -> Supply {
        let is_other = |&mut (asked, reached): &mut (WantedEntries, Position)| {
            (reached, asked.hash) != (wanted.after, wanted.hash)
        };
        if self.asked.take_if(is_other).is_some() {
            self.fetch.stop();
        }
        if wanted.after >= wanted.last {
            self.on_trial = None;
            return Supply::Going;
        }
        self.review_progress(now, wanted, &demand);
        self.fetch.advance(now, demand, || self.asked.insert((wanted, wanted.after)).0)
    }

    /// Leaves a source whose bytes come, but more slowly than the goal moves.
    fn review_progress(&mut self, now: Time, wanted: WantedEntries, demand: &Demand<'_, LogId>) {
        self.on_trial.take_if(|_| !demand.has_room);
        let (since, then) = *self.on_trial.get_or_insert((now, wanted));
        let is_over = now.since(since) >= self.trial + self.round_trip() * ROUND_TRIPS_TO_SPEED;
        if is_over && self.fetch.partial_bytes() < LITTLE_BYTES {
            self.on_trial = Some((now, wanted));
            if wanted.last.since(wanted.after) > then.last.since(then.after) {
                // On the slowest link, a trial must come to outlast a parcel.
                let longest = if wanted.after > then.after { LONGEST_TRIAL } else { Duration::MAX };
                self.trial = longest.min(self.trial * 2);
                self.fetch.try_another(now, demand.sources);
            }
        }
    }

    /// Returns what this piece completes. Blocks come in order of position, and only those wanted.
    pub fn take(&mut self, now: Time, from: LogId, piece: Piece) -> Vec<Found> {
        let parcels = self.fetch.take(now, from, piece);
        parcels.iter().map_while(|parcel| self.open(from, parcel)).collect()
    }

    fn open(&mut self, from: LogId, parcel: &[u8]) -> Option<Found> {
        let (asked, reached) = self.asked.take()?;
        let found = postcard::from_bytes(parcel).ok();
        let Some(Found::Blocks(blocks)) = &found else {
            // A source that has run out may well have more in a moment.
            match found {
                Some(Found::Absent { .. }) if reached > asked.after => self.fetch.stop(),
                Some(Found::Offer(offer)) if offer.before.position == reached => self.fetch.stop(),
                _ => self.fetch.pass_over(from),
            }
            return found;
        };
        let end = blocks.iter().try_fold(reached, |end, Block { before, after, .. }| {
            (before.position == end && after.position > end).then_some(after.position)
        });
        let Some(end) = end.filter(|&end| reached < end && end <= asked.last) else {
            self.fetch.pass_over(from);
            return None;
        };
        if end < asked.last {
            self.asked = Some((asked, end));
        } else {
            self.fetch.stop();
        }
        found
    }

    /// As [`Fetch::pass_over`]: for a source that has gone, or whose blocks were unsound.
    pub fn pass_over(&mut self, source: LogId) {
        self.fetch.pass_over(source);
    }

    /// As [`Fetch::partial_bytes`].
    pub fn partial_bytes(&self) -> usize {
        self.fetch.partial_bytes()
    }

    /// As [`Fetch::expect`].
    pub fn expect(&mut self, distance: Duration) {
        self.fetch.expect(distance);
    }

    /// As [`Fetch::round_trip`].
    pub fn round_trip(&self) -> Duration {
        self.fetch.round_trip()
    }

    /// As [`Fetch::stop`].
    pub fn stop(&mut self) {
        self.fetch.stop();
    }

    /// As [`Fetch::finish`].
    pub fn finish(&mut self) {
        self.fetch.finish();
        (self.asked, self.on_trial, self.trial) = (None, None, TRIAL);
    }

    /// As [`Fetch::pulls`].
    pub fn pulls(&mut self) -> impl Iterator<Item = (LogId, Pull<WantedEntries>)> {
        self.fetch.pulls()
    }
}
