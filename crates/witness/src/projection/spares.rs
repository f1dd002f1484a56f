//! The witnesses that a reader is not waiting for, which get their chunks in fewer messages.
//!
//! A reader needs only a majority, and each message costs both ends more than its chunk does. So those
//! that were not in the last majority are sent chunks only once in each [`GAP`]. If one of the others
//! fails or turns slow, a spare is in the next majority, and takes its place. It affects no promise:
//! which chunks are safe depends only on what has been acknowledged.

use std::time::Duration;

use daybook_format::{LogId, Time};

/// Half of the time after which a reader asks for the commit.
const GAP: Duration = Duration::from_millis(5);
/// A chunk this long has about seven lookups. They gain more from the first majority of all the
/// witnesses than their shares of its messages cost.
const SHARED_BYTES: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Spares {
    logs: Vec<LogId>,
    /// When they were last sent chunks.
    round: Option<Time>,
    is_holding: bool,
}

impl Spares {
    pub fn replace(&mut self, logs: impl Iterator<Item = LogId>) {
        self.logs.clear();
        self.logs.extend(logs);
    }

    /// Call with each new chunk.
    pub fn note_chunk(&mut self, bytes: usize) {
        self.round.take_if(|_| bytes >= SHARED_BYTES);
    }

    /// Gives a test of whether a witness that lacks chunks may be sent them now.
    pub fn gate(&mut self, now: Time) -> impl FnMut(LogId) -> bool {
        let is_due = self.round.is_none_or(|round| now >= round + GAP);
        self.is_holding = false;
        move |log| {
            let is_spare = self.logs.contains(&log);
            match is_spare {
                true if is_due => self.round = Some(now),
                true => self.is_holding = true,
                false => {}
            }
            is_due || !is_spare
        }
    }

    /// When the chunks that the last gate held back are due.
    pub fn due(&self) -> Option<Time> {
        self.round.filter(|_| self.is_holding).map(|round| round + GAP)
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::witness::{Chunk, FromWitness, Life, ToWitness};
    use daybook_format::{Now, Position, Timestamp};

    use super::*;
    use crate::{Agent, Effect, Opening, Stream, Timing};

    /// What five witnesses have been sent.
    struct Traffic {
        messages: [usize; 5],
        /// The longest that any chunk waited to be sent to any of them, in µs.
        longest_hold: u64,
        /// Each chunk's wait until it was safe.
        waits: Vec<u64>,
    }

    /// Pushes a chunk every `gap` µs. `delay` says when a witness answers what it is sent at some time.
    fn run(gap: u64, chunks: u64, delay: impl Fn(u8, u64) -> Option<u64>) -> Traffic {
        run_with(1, gap, chunks, delay)
    }

    /// The same, with chunks of so many bytes.
    fn run_with(
        bytes: usize,
        gap: u64,
        chunks: u64,
        delay: impl Fn(u8, u64) -> Option<u64>,
    ) -> Traffic {
        let mut agent = Agent::new("proj1".into(), 1, 5, Timing::default());
        let (projection, since, lives) =
            ("proj1".into(), Timestamp(0), vec![Some(Life { ring: 1, run: 1 }); 5]);
        let opening = Opening { process: 1, count: 1, projection, since, lives };
        let epoch = Position::new(7);
        agent.writer.use_stream(Some(Stream { epoch, opening }));
        // With no beats, only the spares' own timer can send what is held back.
        agent.next_beat = Time(u64::MAX);
        let mut traffic = Traffic { messages: [0; 5], longest_hold: 0, waits: Vec::new() };
        let (mut answers, mut effects) = (Vec::<(u64, LogId, u64)>::new(), Vec::new());
        for now in (0..chunks * gap + 20_000).step_by(100) {
            let mut is_woken = Time(now) >= agent.next_flush();
            if now % gap == 0 && now < chunks * gap {
                agent
                    .push(Time(now), Chunk { opens_batch: now == 0, bytes: vec![0; bytes].into() });
                is_woken = true;
            }
            for (_, log, end) in answers.extract_if(.., |(at, ..)| *at <= now) {
                agent.hear(Time(now), log, FromWitness::Synced { epoch, end });
                is_woken = true;
            }
            let safe = traffic.waits.len() as u64..agent.writer.safe();
            traffic.waits.extend(safe.map(|chunk| now - chunk * gap));
            if is_woken {
                agent.flush(Now { time: Time(now), wall: Timestamp(0) }, &mut effects);
            }
            for effect in effects.drain(..) {
                let Effect::Send(log, ToWitness::Append { run, .. }) = effect else { continue };
                traffic.messages[usize::from(log.0)] += 1;
                traffic.longest_hold = traffic.longest_hold.max(now - run.first * gap);
                let end = run.first + run.chunks.len() as u64;
                answers.extend(delay(log.0, now).map(|delay| (now + delay, log, end)));
            }
        }
        assert_eq!(traffic.waits.len() as u64, chunks);
        traffic
    }

    /// The later its number, the nearer.
    fn by_distance(log: u8, _: u64) -> Option<u64> {
        Some(900 - 100 * u64::from(log))
    }

    #[test]
    fn the_two_slowest_get_far_fewer_messages_and_no_reader_waits_longer() {
        let Traffic { messages, longest_hold, waits } = run(1000, 103, by_distance);
        assert_eq!(messages, [23, 23, 103, 103, 103]);
        assert!(Duration::from_micros(longest_hold) <= GAP && waits == [700; 103], "{waits:?}");
    }

    #[test]
    fn a_seldom_read_goes_to_all_at_once() {
        let Traffic { messages, longest_hold, .. } = run(6000, 20, by_distance);
        assert_eq!((messages, longest_hold), ([20; 5], 0));
    }

    #[test]
    fn a_chunk_of_many_records_goes_to_all_at_once() {
        let Traffic { messages, longest_hold, .. } = run_with(SHARED_BYTES, 1000, 20, by_distance);
        assert_eq!((messages, longest_hold), ([20; 5], 0));
    }

    #[test]
    fn a_witness_that_falls_silent_delays_readers_for_one_gap() {
        for end in (50_000..55_000).step_by(1000) {
            let delay = |log, now| by_distance(log, now).filter(|_| log != 4 || now < end);
            let late =
                Vec::from_iter(run(1000, 100, delay).waits.into_iter().filter(|&it| it > 800));
            assert!(late.len() <= 6 && late.iter().all(|&it| it <= 5800), "{end}: {late:?}");
        }
    }
}
