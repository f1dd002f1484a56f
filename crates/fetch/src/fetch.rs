//! Choosing one source, and leaving it when its bytes stop.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use daybook_format::Time;
use daybook_format::probe::{planted, reached};
use daybook_format::pull::{Piece, Pull};

use crate::budget::Budget;
use crate::lender::EXPIRY;
use crate::pings::Pings;
use crate::stream::{Stream, closing};

const MAX_PATIENCE: Duration = Duration::from_secs(10);
/// A piece that others have overtaken by this long, beyond three of the least round trips, is lost.
const REORDERING: Duration = Duration::from_millis(50);
/// A gap this long between calls is the receiver's own, and says nothing of the source.
const OWN_PAUSE: Duration = Duration::from_millis(100);
/// The pause after every source has failed.
const REST: Duration = Duration::from_millis(50);
/// After this long with the last resort, those that had failed are tried again.
const LAST_RESORT_FOR: Duration = Duration::from_secs(10);

/// What the receiver needs at this moment.
#[derive(Debug)]
pub struct Demand<'a, S> {
    /// In order of preference. The last is asked only when the others have failed.
    pub sources: &'a [S],
    /// In bytes a second. Below it, the fetch yields less to live traffic.
    pub least_rate: f64,
    /// Whether the receiver has dealt with enough of what came, to be sent more.
    pub has_room: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supply {
    Going,
    /// Every source has refused or fallen silent. It starts over in a moment.
    Exhausted,
}

/// Pulls streams of what `W` describes, one at a time, from sources named by `S`.
#[derive(Debug)]
pub struct Fetch<S, W> {
    /// The number of a stream that is never opened. Closing it is a ping.
    ping_number: u64,
    pings: Pings<S>,
    last_number: u64,
    source: Option<S>,
    /// For the path from `source`. It outlives a stream.
    budget: Budget,
    /// The round trip that the caller knows of.
    distance: Option<Duration>,
    least_rate: f64,
    stream: Option<Stream<W>>,
    /// One that speaks again after a silence is forgiven.
    failed: BTreeSet<S>,
    /// How long a source may owe bytes, beyond three round trips. It doubles with each live
    /// source that is left so, since the parcel may be large, or every disk slow, and with the last
    /// source, since all may be distant.
    patience: Duration,
    least_patience: Duration,
    resting_until: Time,
    advanced_at: Time,
    outbox: Vec<(S, Pull<W>)>,
}

impl<S: Copy + Ord, W: Clone> Fetch<S, W> {
    /// Streams are numbered from `random`, which no earlier process may have come near.
    /// `patience` is the longest pause in them that is worth bearing.
    pub fn new(random: u64, patience: Duration) -> Self {
        Self {
            ping_number: random,
            pings: Pings::default(),
            last_number: random,
            source: None,
            budget: Budget::default(),
            distance: None,
            least_rate: 0.0,
            stream: None,
            failed: BTreeSet::new(),
            patience,
            least_patience: patience,
            resting_until: Time::default(),
            advanced_at: Time::default(),
            outbox: Vec::new(),
        }
    }

    /// To the last source, without a queue of this fetch's making. Zero until it is measured.
    pub fn round_trip(&self) -> Duration {
        self.budget.base()
    }

    /// Takes about the least round trip to the sources, so that a stream need not wait to measure it.
    pub fn expect(&mut self, distance: Duration) {
        self.distance = Some(distance);
    }

    /// Keeps a stream flowing, and starts one for `want()` if there is none. Call it after each
    /// piece and at each tick, and then send [`Fetch::pulls`].
    pub fn advance(
        &mut self,
        now: Time,
        demand: Demand<'_, S>,
        want: impl FnOnce() -> W,
    ) -> Supply {
        self.least_rate = demand.least_rate;
        let paused = now.since(std::mem::replace(&mut self.advanced_at, now));
        if paused >= EXPIRY / 2 {
            // The source may have forgotten the stream, and one that runs 0.5.0 would not say so.
            self.stop();
        } else if paused >= OWN_PAUSE {
            self.stream.iter_mut().for_each(|stream| stream.allow_silence(now));
        }
        self.review(now, demand.sources);
        if self.stream.is_none() && demand.has_room && now >= self.resting_until {
            let Some(source) = self.choose(now, demand.sources) else {
                reached("fetch-has-no-source");
                self.failed.clear();
                self.resting_until = now + REST;
                return Supply::Exhausted;
            };
            if self.source.replace(source) != Some(source) {
                self.budget = Budget::default();
            }
            if let Some(distance) = self.distance {
                self.budget.expect(distance);
            }
            self.last_number = self.last_number.wrapping_add(1);
            self.pings.hurry();
            self.stream = Some(Stream::new(now, self.last_number, want()));
        }
        if demand.sources.len() > 1 && self.pings.take_due(now) {
            self.outbox.extend(demand.sources.iter().map(|&to| (to, closing(self.ping_number))));
        }
        if let (Some(source), Some(stream)) = (self.source, &mut self.stream) {
            let pull = stream.pull(now, &self.budget, demand.has_room);
            self.outbox.extend(pull.map(|pull| (source, pull)));
        }
        Supply::Going
    }

    fn review(&mut self, now: Time, sources: &[S]) {
        let (Some(source), Some(stream)) = (self.source, &self.stream) else { return };
        let waited = |since| now.since(since).saturating_sub(self.budget.round_trip() * 3);
        // A piece is overtaken on the path, and not in a queue, which may since have gone.
        let reordering = self.budget.base() * 3 + REORDERING;
        let fed_at = if planted("fetch-gives-up-by-time") { stream.began } else { stream.fed_at };
        let is_last_resort = sources.len() > 1 && sources.last() == Some(&source);
        let is_alive = |source: &S| self.pings.is_alive(now, *source);
        let preferred = &sources[..sources.len().saturating_sub(1)];
        let has_preferred = preferred.iter().any(|it| is_alive(it) && !self.failed.contains(it));
        // A live source answers a ping before the stream's bytes are in the way.
        let is_absent = !self.pings.has_spoken_since(stream.began, source);
        let grace = match (is_absent, has_preferred) {
            (true, true) => self.least_patience / 4,
            (true, false) => self.least_patience,
            (false, _) => self.least_patience * 2,
        };
        // Answers to pings come steadily whatever the round trip. But from far away the first
        // ones all come late, and this source's may be just behind another's.
        let lead = self.least_patience / 8;
        let is_outrun = sources.iter().any(|&other| self.pings.has_been_alive(now, other, lead));
        if now.since(stream.heard_at) >= grace && !is_alive(&source) && is_outrun {
            reached("fetch-source-left-for-a-live-one");
            self.pass_over(source);
        } else if waited(fed_at) >= self.patience
            // One that does not even say that it is reading gets less time.
            || waited(stream.heard_at) >= self.least_patience * 2
        {
            reached("fetch-source-fell-silent");
            if !is_absent || sources.last() == Some(&source) {
                self.patience = MAX_PATIENCE.min(self.patience * 2);
            }
            self.pass_over(source);
        } else if stream.gap_since.is_some_and(|since| now.since(since) >= reordering) {
            reached("fetch-piece-lost");
            self.stop();
        } else if !sources.contains(&source) {
            self.stop();
        } else if is_last_resort && stream.partial_bytes() == 0 {
            if has_preferred {
                self.stop();
            } else if now.since(stream.began) >= LAST_RESORT_FOR {
                self.failed.clear();
                self.stop();
            }
        }
    }

    fn choose(&self, now: Time, sources: &[S]) -> Option<S> {
        let (_, preferred) = sources.split_last()?;
        let same = self.source.filter(|source| preferred.contains(source));
        let untried = same.iter().chain(sources).copied().filter(|it| !self.failed.contains(it));
        untried.min_by_key(|&source| !self.pings.is_alive(now, source))
    }

    /// Returns the parcels that this piece completes, in order.
    pub fn take(&mut self, now: Time, from: S, piece: Piece) -> Vec<Bytes> {
        let is_first = self.pings.heard(now, from);
        if is_first {
            self.failed.remove(&from);
        }
        let is_current = |it: &Stream<W>| self.source == Some(from) && it.number == piece.stream;
        // As after its restart. Waiting would take three round trips, as long as they last were.
        if piece.bytes.is_empty()
            && piece.ends_parcel
            && self.stream.as_ref().is_some_and(is_current)
        {
            reached("fetch-stream-forgotten");
            self.stop();
        }
        let stream = self.stream.as_mut().filter(|_| self.source == Some(from));
        if let Some(stream) =
            stream.as_ref().filter(|_| is_first && piece.stream == self.ping_number)
        {
            self.budget.expect(now.since(stream.began));
        }
        stream.map_or_else(Vec::new, |it| it.take(now, piece, &mut self.budget, self.least_rate))
    }

    /// How long the source has owed bytes, and brought none.
    pub fn silence(&self, now: Time) -> Duration {
        self.stream.as_ref().map_or(Duration::ZERO, |stream| now.since(stream.fed_at))
    }

    /// Ends the stream, if there is one.
    pub fn stop(&mut self) {
        let pull = self.stream.take().map(|stream| closing(stream.number));
        self.outbox.extend(self.source.zip(pull));
    }

    /// What has come of the next parcel, and would be lost by ending the stream.
    pub fn partial_bytes(&self) -> usize {
        self.stream.as_ref().map_or(0, Stream::partial_bytes)
    }

    /// Goes on from the next live source but the last, since its path may be quicker.
    pub fn try_another(&mut self, now: Time, sources: &[S]) {
        let preferred = &sources[..sources.len().saturating_sub(1)];
        let Some(at) = preferred.iter().position(|&it| Some(it) == self.source) else { return };
        let mut others = preferred[at + 1..].iter().chain(&preferred[..at]);
        if let Some(&next) = others.find(|&&it| self.pings.is_alive(now, it)) {
            self.stop();
            self.failed.remove(&next);
            (self.source, self.budget) = (Some(next), Budget::default());
        }
    }

    /// Leaves a source that cannot help, until all the others have failed too.
    pub fn pass_over(&mut self, source: S) {
        self.failed.insert(source);
        if self.source == Some(source) {
            self.stop();
            self.source = None;
        }
    }

    /// Ends the stream, and forgets how the sources have fared. For when nothing more is wanted.
    pub fn finish(&mut self) {
        self.stop();
        self.failed.clear();
        (self.source, self.patience) = (None, self.least_patience);
    }

    /// The messages to send, on the bulk lane.
    pub fn pulls(&mut self) -> impl Iterator<Item = (S, Pull<W>)> {
        self.outbox.drain(..)
    }
}
