//! Long proposals, which go ahead to the leader in parts, so that no other waits behind them.
//!
//! One gets its sequence only once the leader has all of it. Until then it cannot commit.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use daybook_fetch::Flight;
use daybook_format::parts::ProposalPart;
use daybook_format::{Batch, Proposal, ProposalsBuilder, Term, Time};

use super::Verdict;
use crate::Ack;
use crate::desk::{Reply, Waiter};

/// No further one is begun while the leader must hold this much.
const BEGUN_BYTES: usize = 16 << 20;

pub(super) struct Long {
    pub number: u64,
    pub place: Option<u64>,
    pub ack: Ack,
    pub waiter: Waiter<Verdict>,
    /// Its encoding, and once it has begun, where each piece of that lies in the flight.
    pieces: [Bytes; 3],
    spans: Option<[Range<usize>; 3]>,
}

impl Long {
    pub fn new(number: u64, proposal: &Proposal, ack: Ack, waiter: Waiter<Verdict>) -> Self {
        let pieces = ProposalsBuilder::pieces(proposal);
        Self { number, place: proposal.place, ack, waiter, pieces, spans: None }
    }

    pub fn len_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    fn spans(&self) -> impl Iterator<Item = &Range<usize>> {
        self.spans.iter().flatten()
    }

    fn part(&self, span: &Range<usize>) -> Option<ProposalPart> {
        let (at, whole) = self.spans().enumerate().find(|(_, it)| it.contains(&span.start))?;
        let (skipped, before) = (span.start - whole.start, &self.pieces[..at]);
        Some(ProposalPart {
            number: self.number,
            whole_bytes: self.len_bytes(),
            offset: before.iter().map(Bytes::len).sum::<usize>() + skipped,
            bytes: Batch::new(self.pieces[at].slice(skipped..skipped + span.len())),
        })
    }

    /// Where those bytes of its encoding lie in the flight.
    fn locate(&self, bytes: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let mut offset = 0;
        let located = self.spans().map(move |span| {
            let inside = |at: usize| span.start + at.saturating_sub(offset).min(span.len());
            let located = inside(bytes.start)..inside(bytes.end);
            offset += span.len();
            located
        });
        located.filter(|span| !span.is_empty())
    }
}

pub(super) struct Ahead {
    longs: Vec<Long>,
    flight: Flight,
    least_part_bytes: usize,
    /// The latest that has been applied.
    term: Term,
}

impl Ahead {
    pub fn new(least_part_bytes: usize) -> Self {
        let flight = Flight::new(least_part_bytes);
        Self { longs: Vec::new(), flight, least_part_bytes, term: Term::default() }
    }

    pub fn len(&self) -> usize {
        self.longs.len()
    }

    pub fn push(&mut self, long: Long) {
        if self.longs.is_empty() {
            self.flight = Flight::new(self.least_part_bytes);
        }
        self.longs.push(long);
    }

    pub fn has(&self, reply: &Reply<Verdict>) -> bool {
        self.longs.iter().any(|long| long.waiter.answers(reply))
    }

    /// Returns whether it is a new one.
    pub fn note_term(&mut self, term: Term) -> bool {
        std::mem::replace(&mut self.term, term) != term
    }

    /// Whether no answer is on its way that would cause a flush.
    pub fn is_due(&self) -> bool {
        self.longs.first().is_some_and(|first| first.spans.is_none())
    }

    pub fn arrived(&mut self, now: Time, number: u64, bytes: Range<usize>) {
        if let Some(long) = self.longs.iter().find(|long| long.number == number) {
            long.locate(bytes).for_each(|span| self.flight.arrived(now, span));
        }
    }

    /// Sends the parts that there is room for. Returns the proposals that the leader has whole.
    pub fn advance(
        &mut self,
        now: Time,
        distance: Option<Duration>,
        mut send: impl FnMut(ProposalPart),
    ) -> Vec<Long> {
        if self.longs.is_empty() {
            return Vec::new();
        }
        let Self { longs, flight, .. } = self;
        let is_whole =
            |it: &mut Long| it.spans.is_some() && it.spans().all(|it| flight.has_arrived(it));
        let whole = longs.extract_if(.., is_whole).collect();
        let mut begun_bytes = 0;
        for long in longs.iter_mut() {
            if begun_bytes < BEGUN_BYTES && long.spans.is_none() {
                long.spans = Some(long.pieces.each_ref().map(|piece| flight.add(piece.len())));
            }
            begun_bytes += long.len_bytes();
        }
        flight.expect(distance);
        if flight.has_stopped(now) {
            flight.give_up(now);
        }
        while let Some(span) = flight.next(now) {
            send(longs.iter().find_map(|long| long.part(&span)).expect("only these are missing"));
        }
        whole
    }

    pub fn remove(&mut self, is_over: impl Fn(&Waiter<Verdict>) -> bool) -> Vec<Long> {
        let over: Vec<_> = self.longs.extract_if(.., |it| is_over(&it.waiter)).collect();
        over.iter().flat_map(Long::spans).for_each(|span| self.flight.remove(span.clone()));
        over
    }
}
