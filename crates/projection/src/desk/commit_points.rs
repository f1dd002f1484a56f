//! Fresh commit points: asking for them in batches, and how long each lets local reads go on.

use std::collections::VecDeque;
use std::time::Duration;

use daybook_format::{Position, Time, Timestamp};

use super::waiter::{Reply, Waiter};

/// The longest gap between asks, so that lag and a lost leader are noticed soon.
const ASK_EVERY: Duration = Duration::from_millis(100);
/// The same once an ask has gone unanswered for that long, so that a new leader is found soon.
const SEARCH_EVERY: Duration = Duration::from_millis(30);
/// Further clients share the next ask, instead of each sending one.
const MAX_IN_FLIGHT: usize = 4;
const MAX_REMEMBERED: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) struct CommitPoint {
    pub position: Position,
    pub clock: Timestamp,
}

#[derive(Clone, Copy)]
pub(super) struct Ask {
    pub number: u64,
    pub sent: Time,
    /// What had been applied when it was sent. The answer can never be lower.
    pub applied: Position,
}

pub(super) struct CommitPoints {
    /// Starts at a random number, so that an answer to an earlier process matches no ask.
    next: u64,
    last_sent: Option<Time>,
    unanswered: VecDeque<Ask>,
    /// Each with the first ask that was sent after it arrived. Rising.
    waiters: VecDeque<(u64, Waiter<CommitPoint>)>,
    /// Answers that are not applied yet, with when each was asked for. Rising.
    unapplied: VecDeque<(Position, Time)>,
    /// Invariant: every entry that had committed at this time has been applied.
    complete_at: Option<Time>,
}

impl CommitPoints {
    pub fn new(process: u64) -> Self {
        Self {
            next: process >> 1,
            last_sent: None,
            unanswered: VecDeque::new(),
            waiters: VecDeque::new(),
            unapplied: VecDeque::new(),
            complete_at: None,
        }
    }

    pub fn complete_at(&self) -> Option<Time> {
        self.complete_at
    }

    pub fn wait(&mut self, deadline: Time) -> Reply<CommitPoint> {
        let (waiter, reply) = Waiter::until(deadline);
        self.waiters.push_back((self.next, waiter));
        reply
    }

    /// How long the oldest ask has gone without an answer.
    pub fn silence(&self, now: Time) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |ask| now.since(ask.sent))
    }

    /// Makes the next ask go out at once.
    pub fn hurry(&mut self) {
        self.last_sent = None;
    }

    /// The number of an ask to send now, if one is due.
    pub fn ask(&mut self, now: Time, applied: Position) -> Option<u64> {
        let wanted = self.waiters.back().is_some_and(|(first, _)| *first == self.next);
        let gap = if self.silence(now) < ASK_EVERY { ASK_EVERY } else { SEARCH_EVERY };
        let due = self.last_sent.is_none_or(|sent| now.since(sent) >= gap);
        let urgent = wanted && self.unanswered.len() < MAX_IN_FLIGHT;
        if !due && !urgent {
            return None;
        }
        if self.unanswered.len() == MAX_REMEMBERED {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back(Ask { number: self.next, sent: now, applied });
        self.last_sent = Some(now);
        self.next += 1;
        Some(self.next - 1)
    }

    /// Takes the ask with this number, and forgets older ones, which it outdoes.
    pub fn take(&mut self, number: u64) -> Option<Ask> {
        let index = self.unanswered.iter().position(|ask| ask.number == number)?;
        self.unanswered.drain(..=index).next_back()
    }

    pub fn answered(&mut self, ask: Ask, point: CommitPoint) {
        while let Some((_, waiter)) = self.waiters.pop_front_if(|(first, _)| *first <= ask.number) {
            waiter.answer(point);
        }
        if self.unapplied.len() == MAX_REMEMBERED {
            // Keep the oldest, which a lagging projection reaches first, and the newest.
            self.unapplied.pop_back();
        }
        self.unapplied.push_back((point.position, ask.sent));
    }

    pub fn applied(&mut self, applied: Position) {
        while let Some((_, asked)) = self.unapplied.pop_front_if(|(point, _)| *point <= applied) {
            self.complete_at = Some(asked);
        }
    }

    /// Forgets every commit point asked for so far, as a restart would.
    pub fn start_over(&mut self) {
        self.unanswered.clear();
        self.unapplied.clear();
        (self.complete_at, self.last_sent) = (None, None);
    }

    pub fn expire(&mut self, now: Time) {
        self.waiters.retain(|(_, waiter)| waiter.is_waiting(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: Time = Time(u64::MAX);

    fn answer(points: &mut CommitPoints, number: u64, position: u64) {
        let ask = points.take(number).expect("it was asked");
        points
            .answered(ask, CommitPoint { position: Position::new(position), clock: Timestamp(0) });
    }

    #[test]
    fn a_reader_is_answered_only_by_an_ask_sent_after_it_arrived() {
        let mut points = CommitPoints::new(7);
        let earlier = points.ask(Time(0), Position::ORIGIN).unwrap();
        let mut reply = points.wait(NEVER);
        let later = points.ask(Time(1), Position::ORIGIN).unwrap();
        answer(&mut points, earlier, 5);
        assert!(reply.try_recv().unwrap().is_none());
        answer(&mut points, later, 6);
        assert_eq!(reply.try_recv().unwrap().unwrap().position, Position::new(6));
    }

    #[test]
    fn freshness_dates_from_the_ask_and_begins_once_the_answer_is_applied() {
        let mut points = CommitPoints::new(7);
        let ask = points.ask(Time(30), Position::ORIGIN).unwrap();
        answer(&mut points, ask, 5);
        points.applied(Position::new(4));
        assert_eq!(points.complete_at(), None);
        points.applied(Position::new(5));
        assert_eq!(points.complete_at(), Some(Time(30)));
    }

    #[test]
    fn starting_over_ignores_answers_that_are_on_their_way() {
        let mut points = CommitPoints::new(7);
        let ask = points.ask(Time(0), Position::ORIGIN).unwrap();
        points.start_over();
        assert!(points.take(ask).is_none());
    }
}
