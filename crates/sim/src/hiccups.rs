//! Clients that lock rows, while projections stand still for a moment or reconnect to the leader.
//! Within its lease and one term, a holder may lose only by a deadlock.

use std::time::Duration;

use daybook_format::Term;
use daybook_projection::Input;
use rand::Rng;

use crate::profile::up_to;
use crate::workload::{Manner, Outcome, Program, ROW_LEASE, Receipt, Statement};
use crate::world::{Node, Work, World};

const CLIENTS: usize = 6;
const HICCUPS: usize = 6;
/// Well within the silence that ends a place, and well past the lease of a brief claim.
const LONGEST_STALL: Duration = Duration::from_millis(400);

struct Cashier {
    receipt: Receipt,
    waited: Duration,
    term: Term,
}

impl World {
    pub fn suffer_hiccups(&mut self) {
        let step = self.longest_round_trip() / 2 + Duration::from_millis(1);
        let mut cashiers: Vec<_> = (0..CLIENTS).map(|client| self.cashier(client)).collect();
        for _ in 0..HICCUPS {
            *self.tally.faults.entry("hiccup").or_default() += 1;
            let node = Node::Projection(self.random_member());
            match self.leader().filter(|_| self.rng.random()) {
                Some(leader) => {
                    let routes = [(node, Node::Log(leader)), (Node::Log(leader), node)];
                    self.network.cut.extend(routes);
                    self.serve_cashiers(&mut cashiers, step, 2);
                    routes.into_iter().for_each(|route| self.mend_route(route));
                    let broke = Input::LogDisconnected(self.logs[leader].id);
                    self.work(node, Work::Projection(broke));
                }
                None => {
                    let stall = up_to(&mut self.rng, LONGEST_STALL);
                    self.pause(node);
                    self.serve_cashiers(&mut cashiers, stall / 4, 4);
                    self.resume(node);
                }
            }
            self.serve_cashiers(&mut cashiers, step, 20);
        }
        let is_done = |_: &Self| cashiers.iter().all(|it| it.receipt.outcome().is_some());
        assert!(self.run_until(self.profile.wait_limit, is_done), "a client was never answered");
    }

    fn serve_cashiers(&mut self, cashiers: &mut [Cashier], step: Duration, steps: u32) {
        for _ in 0..steps {
            self.run_for(step);
            for (client, cashier) in cashiers.iter_mut().enumerate() {
                cashier.waited += step;
                let is_excused = cashier.waited >= ROW_LEASE || self.term() > cashier.term;
                match cashier.receipt.outcome() {
                    None => continue,
                    Some(Outcome::Acknowledged(_) | Outcome::Unchanged | Outcome::Deadlock) => {}
                    Some(Outcome::Lapsed | Outcome::Changed) if is_excused => {}
                    Some(other) => panic!("within its lease, client {client} was {}", other.name()),
                }
                *cashier = self.cashier(client);
            }
        }
    }

    /// It is shown one locked row. It then writes that or another, or locks another.
    fn cashier(&mut self, client: usize) -> Cashier {
        let (rng, lock) = (&mut self.rng, |row| Statement::Lock { row, may_wait: true });
        let (row, other, note) = (rng.random_range(0..3), rng.random_range(0..3), rng.random());
        let next = match rng.random_range(0..3) {
            0 => Statement::Put { row, note, open: true },
            1 => Statement::Put { row: other, note, open: true },
            _ => lock(other),
        };
        let manner = Manner { shown_early: 1, ..Manner::default() };
        let via = client % self.projections.len();
        let receipt = self.transact_as(via, Program(vec![lock(row), next]), manner);
        Cashier { receipt, waited: Duration::ZERO, term: self.term() }
    }
}
