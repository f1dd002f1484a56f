//! The receiving end of one stream: allowing bytes, timing them, and joining pieces into parcels.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use daybook_format::Time;
use daybook_format::probe::planted;
use daybook_format::pull::{Piece, Pull};

use crate::budget::Budget;

/// Bytes are allowed, and sent, in this many parts of the budget.
const PARTS: u64 = 4;
const MAX_PIECE_BYTES: u64 = 256 << 10;
/// Well above the largest entry.
const MAX_PARCEL_BYTES: usize = 256 << 20;
/// The last pull is repeated this often, in case it was lost, and to keep the stream open.
const REPEAT: Duration = Duration::from_millis(40);

/// Ends a stream. The source answers with an empty piece, whether or not it had that stream.
pub fn closing<W>(stream: u64) -> Pull<W> {
    Pull { stream, want: None, until: 0, piece_bytes: 0 }
}

#[derive(Debug)]
pub struct Stream<W> {
    pub number: u64,
    /// Until the source answers.
    want: Option<W>,
    /// Invariant: `received <= until`. The difference is in flight.
    received: u64,
    until: u64,
    /// Pieces that overtook others, by offset.
    early: BTreeMap<u64, Piece>,
    parcel: Vec<u8>,
    /// Offsets that have not arrived, and when each was first allowed.
    allowed: VecDeque<(u64, Time)>,
    round: Round,
    pub began: Time,
    pulled_at: Time,
    /// When the source last spoke, and when it last brought the next bytes.
    pub heard_at: Time,
    pub fed_at: Time,
    /// Since when the source has been known to have sent bytes that have not come.
    pub gap_since: Option<Time>,
}

/// Ends with the first byte that was allowed after it began.
#[derive(Debug, Default)]
struct Round {
    ends: u64,
    /// When it began, and how much had been received then.
    began: (Time, u64),
    quickest: Option<Duration>,
    /// The receiver had no room for part of it.
    was_held: bool,
}

impl<W: Clone> Stream<W> {
    pub fn new(now: Time, number: u64, want: W) -> Self {
        Self {
            number,
            want: Some(want),
            received: 0,
            until: 0,
            early: BTreeMap::new(),
            parcel: Vec::new(),
            allowed: VecDeque::new(),
            round: Round::default(),
            began: now,
            pulled_at: now,
            heard_at: now,
            fed_at: now,
            gap_since: None,
        }
    }

    pub fn partial_bytes(&self) -> usize {
        self.parcel.len()
    }

    /// Counts the source's silence from now.
    pub fn allow_silence(&mut self, now: Time) {
        (self.heard_at, self.fed_at) = (now, now);
    }

    /// The pull to send now, if one is due.
    pub fn pull(&mut self, now: Time, budget: &Budget, has_room: bool) -> Option<Pull<W>> {
        if self.received == self.until {
            // Nothing is owed, so silence is not the source's.
            self.allow_silence(now);
        }
        self.round.was_held |= !has_room;
        let part = budget.bytes() / PARTS;
        let returned =
            if planted("fetch-budget-leaks") { self.received / 2 } else { self.received };
        let until = returned + budget.bytes();
        if has_room && until >= self.until + part {
            self.allowed.push_back((self.until, now));
            self.until = until;
        } else if now.since(self.pulled_at) < REPEAT {
            return None;
        }
        self.pulled_at = now;
        let piece_bytes = part.min(MAX_PIECE_BYTES).min(budget.piece_bytes()) as u32;
        Some(Pull { stream: self.number, want: self.want.clone(), until: self.until, piece_bytes })
    }

    /// Returns the parcels that this piece completes.
    pub fn take(
        &mut self,
        now: Time,
        piece: Piece,
        budget: &mut Budget,
        least_rate: f64,
    ) -> Vec<Bytes> {
        let mut parcels = Vec::new();
        // What is left of an earlier stream may be in the way. The bytes have not stopped.
        if piece.stream != self.number && !piece.bytes.is_empty() {
            self.allow_silence(now);
        }
        let is_allowed = piece.offset.saturating_add(piece.bytes.len() as u64) <= self.until;
        if piece.stream != self.number || piece.offset < self.received || !is_allowed {
            return parcels;
        }
        self.want = None;
        self.heard_at = now;
        if piece.offset > self.received {
            self.gap_since.get_or_insert(now);
        }
        if !piece.bytes.is_empty() && self.parcel.len() < MAX_PARCEL_BYTES {
            self.early.insert(piece.offset, piece);
        }
        while let Some(piece) = self.early.remove(&self.received) {
            budget.hear_piece(now, piece.bytes.len());
            self.parcel.extend_from_slice(&piece.bytes);
            self.received += piece.bytes.len() as u64;
            (self.fed_at, self.gap_since) = (now, None);
            parcels.extend(piece.ends_parcel.then(|| std::mem::take(&mut self.parcel).into()));
        }
        self.time_arrivals(now, budget, least_rate);
        parcels
    }

    fn time_arrivals(&mut self, now: Time, budget: &mut Budget, least_rate: f64) {
        while let Some((offset, at)) = self.allowed.pop_front_if(|it| it.0 < self.received) {
            let quickest = now.since(at).min(self.round.quickest.unwrap_or(Duration::MAX));
            self.round.quickest = Some(quickest);
            // The first bytes waited for the source's first read, which says nothing of the path.
            if offset == 0 {
                self.round =
                    Round { ends: self.until, began: (now, self.received), ..Round::default() };
            } else if offset >= self.round.ends {
                let (since, received) = self.round.began;
                let time = now.since(since).max(quickest).as_secs_f64().max(1e-6);
                let rate = (self.received - received) as f64 / time;
                budget.adjust(quickest, rate, !self.round.was_held, least_rate);
                self.round =
                    Round { ends: self.until, began: (now, self.received), ..Round::default() };
            }
        }
    }
}
