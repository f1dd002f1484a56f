//! What clients do: transactions and reads, each checked as it ends.

mod outcome;
mod program;
mod reads;
mod statements;
mod writes;

use std::time::Duration;

use rand::Rng;

use crate::check::before;
use crate::profile::up_to;
use crate::world::{Event, World};
pub use outcome::{Outcome, Receipt};
pub use program::{
    FAILED, Outputs, Pairs, Program, ROW_LEASE, Statement, Tables, row_key, value_with,
};
pub use reads::{Pace, Question, check_whole_state};
pub use writes::Manner;

/// A projection with this many requests under way gets no more random ones.
const MAX_REQUESTS: usize = 64;
const STREAM_EVERY: Duration = Duration::from_millis(2);

/// Writes that arrive at one projection at a steady rate, however slowly they are answered.
#[derive(Clone, Copy)]
pub struct Stream {
    pub via: usize,
    pub per_second: u32,
    pub sent: u32,
}

impl World {
    /// Makes random requests from now on, until `loaded` is cleared.
    pub fn start_load(&mut self) {
        if !std::mem::replace(&mut self.loaded, true) {
            self.schedule(Duration::ZERO, Event::Request);
        }
    }

    pub(crate) fn next_request(&mut self) {
        if !self.loaded {
            return;
        }
        let gap = up_to(&mut self.rng, self.profile.request_gap * 2);
        self.schedule(gap, Event::Request);
        let index = self.random_member();
        self.record_read(index);
        let burst = if self.rng.random_bool(0.02) { 20 } else { 1 };
        for _ in 0..burst.min(MAX_REQUESTS.saturating_sub(self.projections[index].requests())) {
            match self.rng.random_range(0..100) {
                0..38 => drop(self.random_read(index)),
                38..40 => {
                    self.read_entries(index);
                    self.ask_for_random_evidence(index);
                }
                40..42 if self.profile.moves_horizon => {
                    let kept = self.rng.random_range(0..self.profile.retained);
                    let to = before(self.checker.borrow().commit(), kept);
                    self.transact(index, Program(vec![Statement::AdvanceHorizon(to)]));
                }
                _ => self.random_transaction(index),
            }
        }
    }

    /// Starts a stream, or changes the one that runs.
    pub fn start_stream(&mut self, via: usize, per_second: u32) {
        if self.stream.replace(Stream { via, per_second, sent: 0 }).is_none() {
            self.schedule(Duration::ZERO, Event::Stream);
        }
    }

    pub(crate) fn continue_stream(&mut self) {
        let Some(stream) = self.stream else { return };
        self.schedule(STREAM_EVERY, Event::Stream);
        let sent = stream.sent + (STREAM_EVERY * stream.per_second).as_secs() as u32;
        for note in stream.sent..sent {
            self.transact(stream.via, Program::put(note % self.profile.keys, note));
        }
        self.stream = Some(Stream { sent, ..stream });
    }
}
