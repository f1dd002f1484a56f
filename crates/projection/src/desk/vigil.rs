//! Noticing soon that a leader which has been answering promptly has fallen silent.
//!
//! A connection takes over a second to be given up. So after a short silence the projection sends a
//! poll, which a leader answers at once even when it cannot commit, and times that.

use std::time::Duration;

use daybook_format::Time;

use crate::TICK;

/// A message of this many bytes may keep a poll waiting, on a link of which nothing else is known.
pub(super) const LONG_MESSAGE_BYTES: usize = 32 << 10;
/// How much longer than a usual round trip a silence lasts before the poll.
const POLL_AFTER: Duration = Duration::from_millis(20);
/// How long a slow answer to such a poll is remembered.
const MEMORY: Duration = Duration::from_secs(60);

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
}

impl Vigil {
    pub fn new() -> Self {
        Self {
            state: State::Heard,
            rests_until: Some(0),
            timed_at: Time::default(),
            longest: Default::default(),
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

    /// Ends a silence. One that cost a leader its place counts too, so the next is allowed twice as long.
    pub fn hear(&mut self) {
        if let State::Polled(time) = std::mem::replace(&mut self.state, State::Heard) {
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
