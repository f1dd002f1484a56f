//! A load that makes every leader slow. It must not pass the lead around, or fail a write.

use std::time::Duration;

use crate::faults::Slowness;
use crate::workload::{Outcome, Program, Receipt};
use crate::world::{Node, World};

const WRITERS: usize = 8;
const ROWS_A_WRITE: u32 = 25;
const LINK_BYTES_PER_SECOND: u64 = 200_000;
const DURATION: Duration = Duration::from_secs(4);

impl World {
    pub fn suffer_overload(&mut self) {
        self.await_whole();
        let (term, end) = (self.term(), self.now + DURATION);
        let logs = (0..self.logs.len()).map(Node::Log);
        logs.clone()
            .for_each(|log| self.slow_down(log, Slowness::Bandwidth(LINK_BYTES_PER_SECOND)));
        *self.tally.faults.entry("overload").or_default() += 1;
        let (mut writes, mut rows) = (Vec::<Receipt>::new(), 0);
        while self.now < end {
            writes.retain(|write| match write.outcome() {
                Some(Outcome::Acknowledged(_)) => false,
                Some(other) => panic!("overload failed a write: {}", other.name()),
                None => true,
            });
            while writes.len() < WRITERS {
                let puts = (rows..rows + ROWS_A_WRITE).flat_map(|row| Program::put(row, 0).0);
                writes.push(self.transact(0, Program(puts.collect())));
                rows += ROWS_A_WRITE;
            }
            self.run_for(Duration::from_millis(10));
        }
        // One change may be tried, and its vote may be split once.
        let elections = self.term().0 - term.0;
        assert!(elections <= 2, "overload caused {elections} elections");
        logs.for_each(|log| self.speed_up(log));
        self.check_whole();
    }
}
