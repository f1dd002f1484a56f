//! Clients of every kind at a few rows of a healthy cluster. None may starve, however far it is
//! from the leader, and one that locks what it reads may not fail.

use std::time::Duration;

use daybook_format::Time;
use rand::Rng;

use crate::workload::{Manner, Outcome, Program, Receipt, Statement};
use crate::world::World;

const CLIENTS: usize = 16;
/// Each other client may be served this often while one waits: before it as it finds that it has
/// lost, and as it queues to write, to run in a group that fails, and to run alone.
const MOST_SERVED_AHEAD: u32 = 4;
/// One client's hold takes about this many of the cluster's longest round trips, and this time.
const HOLD: (u32, Duration) = (3, Duration::from_millis(5));
/// For the groups whose members stand still.
const SLACK: Duration = Duration::from_millis(200);

struct Request {
    receipt: Receipt,
    began: Time,
}

impl World {
    pub fn suffer_contention(&mut self) {
        self.await_whole();
        *self.tally.faults.entry("contention").or_default() += 1;
        let hold = self.longest_round_trip() * HOLD.0 + HOLD.1;
        let limit = hold * CLIENTS as u32 * MOST_SERVED_AHEAD + SLACK;
        let (term, end) = (self.term(), self.now + limit + hold * 10);
        let mut requests: Vec<_> = (0..CLIENTS).map(|client| Some(self.contend(client))).collect();
        while requests.iter().any(Option::is_some) {
            self.run_for(hold / 8);
            for (client, request) in requests.iter_mut().enumerate() {
                let Some(Request { receipt, began }) = request else { continue };
                match receipt.outcome() {
                    None => {
                        let waited = self.now.since(*began);
                        assert!(waited <= limit, "client {client} starved for over {limit:?}");
                        continue;
                    }
                    Some(Outcome::Acknowledged(_) | Outcome::Unchanged) => {}
                    // The leader may move to a better site.
                    Some(Outcome::Lapsed | Outcome::Changed) if self.term() > term => {}
                    Some(other) => panic!("with no fault, client {client} was {}", other.name()),
                }
                *request = (self.now < end).then(|| self.contend(client));
            }
        }
        self.check_whole();
        self.suffer_hiccups();
        self.check_whole();
    }

    fn contend(&mut self, client: usize) -> Request {
        use Statement::*;
        let (rng, rows) = (&mut self.rng, self.profile.keys);
        let (row, other, note) =
            (rng.random_range(0..rows), rng.random_range(0..rows), rng.random());
        let (put, lock) = (Put { row, note, open: true }, |row| Lock { row, may_wait: true });
        let own = Put { row: 1000 + client as u32, note, open: true };
        let (statements, shown_early) = match rng.random_range(0..9) {
            0 | 1 => (vec![Bump { row, note }], 0),
            2 => (vec![put], 0),
            3 => (vec![put, Add { from: row, to: other }], 0),
            4 => (vec![Get(row), own], 0),
            5 => (vec![Scan(row), own], 0),
            6 => (vec![lock(row), put], 1),
            7 => (vec![lock(other), put, lock(row)], 0),
            _ => (vec![lock(row.min(other)), lock(row.max(other))], 2),
        };
        let (via, manner) =
            (client % self.projections.len(), Manner { shown_early, ..Manner::default() });
        Request { receipt: self.transact_as(via, Program(statements), manner), began: self.now }
    }
}
