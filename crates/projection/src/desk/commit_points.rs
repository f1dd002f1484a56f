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
/// A projection is current if it has applied every commit point that it heard this long ago.
const CURRENT_WITHIN: Duration = Duration::from_millis(100);
/// It is as current as it will get once it has applied this many commit points, and none of them
/// sooner after hearing it, by [`LEAST_GAIN`], than an earlier one.
const POINTS_WITHOUT_GAIN: u32 = 20;
const LEAST_GAIN: Duration = Duration::from_millis(10);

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

struct Unapplied {
    position: Position,
    asked: Time,
    heard: Time,
}

pub(super) struct CommitPoints {
    /// Starts at a random number, so that an answer to an earlier process matches no ask.
    next: u64,
    last_sent: Option<Time>,
    unanswered: VecDeque<Ask>,
    /// Each with the first ask that was sent after it arrived. Rising.
    waiters: VecDeque<(u64, Waiter<CommitPoint>)>,
    /// Rising.
    unapplied: VecDeque<Unapplied>,
    /// The least time from hearing a commit point to applying it, and how many were applied since.
    least_lag: Option<(Duration, u32)>,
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
            least_lag: None,
            complete_at: None,
        }
    }

    pub fn complete_at(&self) -> Option<Time> {
        self.complete_at
    }

    /// How long ago it asked for the oldest commit point that it has not applied. On a full link
    /// the answer waits behind the feed, so an unanswered ask counts too.
    pub fn lag(&self, now: Time) -> Duration {
        self.unapplied.front().map_or(self.silence(now), |point| now.since(point.asked))
    }

    /// Whether it has applied a commit point, and is current or has stopped gaining on the log.
    pub fn has_caught_up(&self, now: Time) -> bool {
        let is_level = self.least_lag.is_some_and(|(_, since)| since >= POINTS_WITHOUT_GAIN);
        let is_current =
            self.unapplied.front().is_none_or(|it| now.since(it.heard) <= CURRENT_WITHIN);
        self.complete_at.is_some() && (is_current || is_level)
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

    pub fn answered(&mut self, now: Time, ask: Ask, point: CommitPoint) {
        while let Some((_, waiter)) = self.waiters.pop_front_if(|(first, _)| *first <= ask.number) {
            waiter.answer(point);
        }
        // Keep the oldest, which a lagging projection reaches first, and the newest.
        let is_full = self.unapplied.len() == MAX_REMEMBERED;
        let heard = self.unapplied.pop_back_if(|_| is_full).map_or(now, |dropped| dropped.heard);
        self.unapplied.push_back(Unapplied { position: point.position, asked: ask.sent, heard });
    }

    pub fn applied(&mut self, now: Time, applied: Position) {
        let mut newest = None;
        while let Some(point) = self.unapplied.pop_front_if(|point| point.position <= applied) {
            newest = Some(point);
        }
        let Some(Unapplied { asked, heard, .. }) = newest else { return };
        self.complete_at = Some(asked);
        let lag = now.since(heard);
        self.least_lag = Some(match self.least_lag {
            Some((least, since)) if lag + LEAST_GAIN > least => (least, since.saturating_add(1)),
            _ => (lag, 0),
        });
    }

    /// Forgets every commit point asked for so far, as a restart would.
    pub fn start_over(&mut self) {
        self.unanswered.clear();
        self.unapplied.clear();
        (self.complete_at, self.last_sent, self.least_lag) = (None, None, None);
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
        points.answered(
            ask.sent,
            ask,
            CommitPoint { position: Position::new(position), clock: Timestamp(0) },
        );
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
        points.applied(Time(30), Position::new(4));
        assert_eq!(points.complete_at(), None);
        points.applied(Time(30), Position::new(5));
        assert_eq!(points.complete_at(), Some(Time(30)));
    }

    /// The log grows by one each millisecond. Returns when a projection that has applied
    /// `applied(millisecond)` has caught up, and how far behind it is then.
    fn catch_up(applied: impl Fn(u64) -> u64) -> (u64, u64) {
        let mut points = CommitPoints::new(7);
        let caught_up = (0..1_000_000).find(|&millis| {
            let now = Time(millis * 1000);
            if let Some(ask) = points.ask(now, Position::ORIGIN) {
                answer(&mut points, ask, 1 + millis);
            }
            points.applied(now, Position::new(applied(millis)));
            points.has_caught_up(now)
        });
        caught_up.map(|millis| (millis, millis - applied(millis))).expect("it catches up")
    }

    #[test]
    fn it_has_not_caught_up_while_it_is_behind_and_gaining() {
        for copying in [2000, 60_000] {
            let (millis, behind) = catch_up(|millis| millis.saturating_sub(copying) * 2);
            assert!(millis <= copying * 2 && behind <= 200, "{behind} behind at {millis}");
        }
    }

    #[test]
    fn one_that_stays_a_fixed_time_behind_catches_up_all_the_same() {
        assert_eq!(catch_up(|millis| millis.saturating_sub(400)), (2401, 400));
    }

    #[test]
    fn starting_over_ignores_answers_that_are_on_their_way() {
        let mut points = CommitPoints::new(7);
        let ask = points.ask(Time(0), Position::ORIGIN).unwrap();
        points.start_over();
        assert!(points.take(ask).is_none());
    }
}
