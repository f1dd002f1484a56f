//! What clients do: transactions and reads, each checked as it ends.

mod program;
mod reads;
mod writes;

use std::time::Duration;

use daybook_format::Position;
use rand::Rng;

use crate::profile::up_to;
use crate::world::{Event, World};
pub use program::{Outputs, Pairs, Program, Statement, Tables};
pub use reads::check_whole_state;

/// A projection with this many requests under way gets no more.
const MAX_REQUESTS: usize = 64;

impl World {
    /// Makes requests from now on, until `loaded` is cleared.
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
        let index = self.rng.random_range(0..self.projections.len());
        let burst = if self.rng.random_bool(0.02) { 20 } else { 1 };
        for _ in 0..burst.min(MAX_REQUESTS.saturating_sub(self.projections[index].requests())) {
            match self.rng.random_range(0..100) {
                0..40 => self.random_read(index),
                40..42 if self.profile.moves_horizon => {
                    let commit = self.checker.borrow().commit().get();
                    let to = Position::new(commit.saturating_sub(self.rng.random_range(0..100)));
                    self.transact(index, Program(vec![Statement::AdvanceHorizon(to)]));
                }
                _ => {
                    let program = Program::draw(&mut self.rng, self.profile.keys);
                    self.transact(index, program);
                }
            }
        }
    }
}
