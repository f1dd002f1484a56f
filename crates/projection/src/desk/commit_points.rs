//! Fresh commit points: asking for them in batches, and how long each lets local reads go on.
//!
//! For clients it polls every replica, which takes one round trip. At intervals it also asks the
//! leader to hear a quorum itself. That takes two, but needs no path from here to the followers.

use std::collections::VecDeque;
use std::time::Duration;

use daybook_format::poll::{Footprint, LeaderReport, MAX_FOOTPRINTS, Standing};
use daybook_format::{LogId, Position, Time, Timestamp};

use super::tally::Tally;
use super::waiter::{Reply, Waiter};

/// The longest gap between asks, so that lag and a lost leader are noticed soon.
const ASK_EVERY: Duration = Duration::from_millis(100);
/// The same once an ask has gone unanswered for that long, so that a new leader is found soon.
const SEARCH_EVERY: Duration = Duration::from_millis(30);
/// Further clients share the next poll, instead of each sending one.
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
    pub clock: Option<Timestamp>,
    /// The leader vouches that the waiter's footprint is the same here as at its snapshot.
    pub is_unchanged: bool,
}

/// An ask or a poll.
pub(super) struct Ask {
    pub number: u64,
    pub sent: Time,
    /// What had been applied when it was sent. The answer can never be lower.
    pub applied: Position,
    tally: Tally,
}

struct Reader {
    /// The first ask or poll that was sent after it arrived.
    first: u64,
    /// Its place among that poll's footprints.
    footprint: Option<usize>,
    waiter: Waiter<CommitPoint>,
}

struct Unapplied {
    position: Position,
    asked: Time,
    heard: Time,
}

pub(super) struct CommitPoints {
    /// Starts at a random number, so that an answer to an earlier process matches no ask.
    next: u64,
    /// Of an ask, and not a poll.
    last_sent: Option<Time>,
    unanswered: VecDeque<Ask>,
    /// Oldest first.
    readers: VecDeque<Reader>,
    /// For the poll numbered `next`.
    footprints: Vec<Footprint>,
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
            readers: VecDeque::new(),
            footprints: Vec::new(),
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

    pub fn has_room_for_footprint(&self) -> bool {
        self.footprints.len() < MAX_FOOTPRINTS
    }

    pub fn wait(&mut self, footprint: Option<Footprint>, deadline: Time) -> Reply<CommitPoint> {
        let ((waiter, reply), place) = (Waiter::until(deadline), self.footprints.len());
        let footprint = footprint.filter(|_| self.has_room_for_footprint()).map(|footprint| {
            self.footprints.push(footprint);
            place
        });
        self.readers.push_back(Reader { first: self.next, footprint, waiter });
        reply
    }

    /// How long the oldest ask has gone without an answer.
    pub fn silence(&self, now: Time) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |ask| now.since(ask.sent))
    }

    /// Whether to ask every replica, since the leader may have changed.
    pub fn is_searching(&self, now: Time) -> bool {
        self.silence(now) >= ASK_EVERY
    }

    /// Makes the next ask go out at once.
    pub fn hurry(&mut self) {
        self.last_sent = None;
    }

    /// The number and footprints of a poll to send now, if a client is waiting for one.
    pub fn poll(&mut self, now: Time, applied: Position) -> Option<(u64, Vec<Footprint>)> {
        let is_wanted = self.readers.back().is_some_and(|reader| reader.first == self.next);
        (is_wanted && self.unanswered.len() < MAX_IN_FLIGHT).then(|| self.send(now, applied))
    }

    /// The number of an ask to send now, if one is due.
    pub fn ask(&mut self, now: Time, applied: Position) -> Option<u64> {
        let gap = if self.is_searching(now) { SEARCH_EVERY } else { ASK_EVERY };
        self.last_sent.is_none_or(|sent| now.since(sent) >= gap).then(|| {
            self.last_sent = Some(now);
            self.send(now, applied).0
        })
    }

    pub fn next_number(&self) -> u64 {
        self.next
    }

    pub fn send(&mut self, now: Time, applied: Position) -> (u64, Vec<Footprint>) {
        if self.unanswered.len() == MAX_REMEMBERED {
            self.unanswered.pop_front();
        }
        let number = self.next;
        self.unanswered.push_back(Ask { number, sent: now, applied, tally: Tally::default() });
        self.next += 1;
        (number, std::mem::take(&mut self.footprints))
    }

    /// Counts an answer to a poll, and returns the leader's report if that is now borne out.
    pub fn polled(
        &mut self,
        number: u64,
        (from, standing): (LogId, Standing),
        logs: u8,
    ) -> Option<LeaderReport> {
        self.unanswered.iter_mut().find(|ask| ask.number == number)?.tally.add(from, standing, logs)
    }

    /// Takes the ask with this number, and forgets older ones, which it outdoes.
    pub fn take(&mut self, number: u64) -> Option<Ask> {
        let index = self.unanswered.iter().position(|ask| ask.number == number)?;
        self.unanswered.drain(..=index).next_back()
    }

    /// `unchanged` is about this poll's footprints, and says nothing of an older one's.
    pub fn answered(
        &mut self,
        now: Time,
        ask: &Ask,
        (position, clock): (Position, Option<Timestamp>),
        unchanged: &[bool],
    ) {
        while let Some(reader) = self.readers.pop_front_if(|reader| reader.first <= ask.number) {
            let place = reader.footprint.filter(|_| reader.first == ask.number);
            let is_unchanged = place.is_some_and(|place| unchanged.get(place) == Some(&true));
            reader.waiter.answer(CommitPoint { position, clock, is_unchanged });
        }
        // Keep the oldest, which a lagging projection reaches first, and the newest.
        let is_full = self.unapplied.len() == MAX_REMEMBERED;
        let heard = self.unapplied.pop_back_if(|_| is_full).map_or(now, |dropped| dropped.heard);
        self.unapplied.push_back(Unapplied { position, asked: ask.sent, heard });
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
        self.readers.retain(|reader| reader.waiter.is_waiting(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: Time = Time(u64::MAX);

    fn answer(points: &mut CommitPoints, number: u64, position: u64) {
        let ask = points.take(number).expect("it was asked");
        points.answered(ask.sent, &ask, (Position::new(position), None), &[true]);
    }

    #[test]
    fn a_reader_is_answered_only_by_an_ask_sent_after_it_arrived() {
        let mut points = CommitPoints::new(7);
        let earlier = points.ask(Time(0), Position::ORIGIN).unwrap();
        let mut reply = points.wait(None, NEVER);
        let (later, _) = points.poll(Time(1), Position::ORIGIN).unwrap();
        answer(&mut points, earlier, 5);
        assert!(reply.try_recv().unwrap().is_none());
        answer(&mut points, later, 6);
        assert_eq!(reply.try_recv().unwrap().unwrap().position, Position::new(6));
    }

    #[test]
    fn a_later_poll_answers_a_reader_but_does_not_vouch_for_its_footprint() {
        let mut points = CommitPoints::new(7);
        let snapshot = daybook_format::Tip::ORIGIN;
        let mut polls = [0, 1].map(|_| {
            let footprint = Footprint { snapshot, keys: Vec::new(), ranges: Vec::new() };
            (points.wait(Some(footprint), NEVER), points.poll(Time(0), Position::ORIGIN).unwrap().0)
        });
        answer(&mut points, polls[1].1, 5);
        let vouched = polls.each_mut().map(|it| it.0.try_recv().unwrap().unwrap().is_unchanged);
        assert_eq!(vouched, [false, true]);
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
