//! Noticing soon that a leader which has been answering promptly has fallen silent.
//!
//! A connection takes over a second to be given up. So after a short silence the projection sends a
//! poll, which a leader answers at once even when it cannot commit, and times that.
//!
//! A false alarm makes it wait longer for the next. A true one does not, or a link that broke again would
//! be noticed later each time.

use std::time::Duration;

use daybook_format::{LogId, Time};

use crate::TICK;

/// A message of this many bytes may keep a poll waiting, on a link of which nothing else is known.
pub(super) const LONG_MESSAGE_BYTES: usize = 32 << 10;
/// How much longer than a usual round trip a silence lasts before the poll.
const POLL_AFTER: Duration = Duration::from_millis(20);
/// How long a slow answer to such a poll is remembered.
const MEMORY: Duration = Duration::from_secs(60);
/// A deposed leader that is heard within this time was only slow.
const ALIBI: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Heard,
    /// An answer has been awaited for this long.
    Silent(Duration),
    /// The poll has been out for this long.
    Polled(Duration),
}

pub(super) struct Vigil {
    state: State,
    /// No silence begins until an ask with this number, or a later one, is answered.
    rests_until: Option<u64>,
    timed_at: Time,
    /// The longest that a poll has lately been out, and when.
    longest: (Duration, Time),
    /// The last leader, how long the poll had been out when it was deposed, and when that was.
    deposed: Option<(LogId, Duration, Time)>,
    /// The connection to the leader has broken in this silence.
    is_outage: bool,
}

impl Vigil {
    pub fn new() -> Self {
        Self {
            state: State::Heard,
            rests_until: Some(0),
            timed_at: Time::default(),
            longest: Default::default(),
            deposed: None,
            is_outage: false,
        }
    }

    /// Counts the time since the last call, less any pause of this process.
    pub fn tick(&mut self, now: Time, is_waiting: bool) {
        let passed = now.since(std::mem::replace(&mut self.timed_at, now)).min(TICK * 2);
        self.state = match self.state {
            State::Heard if is_waiting && self.rests_until.is_none() => {
                State::Silent(Duration::ZERO)
            }
            State::Silent(time) => State::Silent(time + passed),
            State::Polled(time) => State::Polled(time + passed),
            state => state,
        };
        if now.since(self.longest.1) >= MEMORY {
            self.longest = (Duration::ZERO, now);
        }
    }

    /// Whether to poll now. It is so once in each silence.
    pub fn take_poll(&mut self, round_trip: impl FnOnce() -> Duration) -> bool {
        let is_due = matches!(self.state, State::Silent(time) if time >= round_trip() + POLL_AFTER);
        if is_due {
            self.state = State::Polled(Duration::ZERO);
        }
        is_due
    }

    /// The leader has spoken, so any alarm was false.
    pub fn hear(&mut self) {
        if let Some(time) = self.end_silence() {
            self.longest = self.longest.max((time, self.timed_at));
        }
    }

    /// Returns how long the poll was out, if that may say something of a working leader.
    fn end_silence(&mut self) -> Option<Duration> {
        let was_outage = std::mem::take(&mut self.is_outage);
        match std::mem::replace(&mut self.state, State::Heard) {
            State::Polled(time) if !was_outage => Some(time),
            _ => None,
        }
    }

    pub fn lose_connection(&mut self) {
        self.is_outage = true;
    }

    /// `old` no longer leads. Whether the alarm was false is not known yet.
    pub fn change_leader(&mut self, old: LogId) {
        self.deposed = self.end_silence().map(|time| (old, time, self.timed_at));
    }

    /// If a slow spell has cost that replica the lead, the next leader is allowed twice as long.
    pub fn hear_replica(&mut self, log: LogId) {
        if let Some((_, time, at)) = self.deposed.take_if(|it| it.0 == log)
            && self.timed_at.since(at) < ALIBI
        {
            self.longest = self.longest.max((time, self.timed_at));
        }
    }

    pub fn answered(&mut self, ask: u64) {
        self.rests_until.take_if(|awaited| ask >= *awaited);
    }

    /// The leader is new, or has announced long work.
    pub fn rest_until(&mut self, ask: u64) {
        self.hear();
        self.rests_until = Some(ask);
    }

    /// A long message leaves ahead of that ask. It cannot hold up a poll that is out already.
    pub fn sent_long_message(&mut self, ask: u64) {
        self.rests_until = Some(ask);
        if let State::Silent(_) = self.state {
            self.state = State::Heard;
        }
    }

    pub fn has_lost_leader(&self, patience: Duration) -> bool {
        matches!(self.state, State::Polled(time) if time >= patience.max(self.longest.0 * 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of silence after which the leader is lost, if that is within two seconds.
    fn lost_after(vigil: &mut Vigil) -> Option<u32> {
        (10..2000).step_by(10).find(|_| {
            vigil.tick(vigil.timed_at + TICK, true);
            vigil.take_poll(Duration::default);
            vigil.has_lost_leader(Duration::from_millis(100))
        })
    }

    fn answered() -> Vigil {
        let mut vigil = Vigil::new();
        vigil.answered(0);
        vigil
    }

    #[test]
    fn each_false_alarm_doubles_the_wait_for_a_minute() {
        let mut vigil = answered();
        for expected in [130, 230, 430] {
            assert_eq!(lost_after(&mut vigil), Some(expected));
            vigil.hear();
        }
        vigil.tick(vigil.timed_at + MEMORY, false);
        assert_eq!(lost_after(&mut vigil), Some(130));
    }

    #[test]
    fn a_deposed_leader_s_silence_counts_only_if_it_is_soon_heard_again() {
        for (unheard, expected) in [(ALIBI / 2, 230), (ALIBI, 130)] {
            let mut vigil = answered();
            assert_eq!(lost_after(&mut vigil), Some(130));
            vigil.change_leader(LogId(0));
            vigil.hear_replica(LogId(1));
            vigil.tick(vigil.timed_at + unheard, false);
            vigil.hear_replica(LogId(0));
            assert_eq!(lost_after(&mut vigil), Some(expected));
        }
    }

    #[test]
    fn a_silence_that_outlasted_its_connection_does_not_count() {
        let mut vigil = answered();
        assert_eq!(lost_after(&mut vigil), Some(130));
        vigil.lose_connection();
        vigil.hear();
        assert_eq!(lost_after(&mut vigil), Some(130));
    }

    #[test]
    fn silence_behind_a_long_message_counts_only_once_a_later_ask_is_answered() {
        let mut vigil = Vigil { state: State::Polled(Duration::ZERO), ..answered() };
        vigil.sent_long_message(7);
        vigil.hear();
        vigil.answered(6);
        assert_eq!(lost_after(&mut vigil), None);
        vigil.answered(7);
        assert_eq!(lost_after(&mut vigil), Some(130));
    }

    #[test]
    fn its_own_pause_is_no_silence_of_the_leader() {
        let mut vigil = Vigil { state: State::Polled(Duration::ZERO), ..Vigil::new() };
        vigil.tick(Time(5_000_000), true);
        assert_eq!(lost_after(&mut vigil), Some(80));
    }
}
