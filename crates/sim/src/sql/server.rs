//! The engine in one projection process, on a runtime whose turns and clocks the world gives.

use std::pin::pin;
use std::sync::{Arc, LazyLock, mpsc};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use daybook_catalog::ClusterKey;
use daybook_format::protocol::ToLog;
use daybook_format::witness::{FromWitness, ToWitness};
use daybook_format::{LogId, Position, Time, probe};
use daybook_projection::{Effect, ReadAt, State};
use daybook_read_log::Witnesses;
use daybook_runtime::{Driven, Simulated, spawn};
use daybook_session::{Detour, Engine, Options};
use daybook_store::View;
use rand::Rng;
use tokio::sync::mpsc::unbounded_channel;

use super::link::answer;
use super::step::Role;
use crate::check::sql::Loss;
use crate::planted::planted_here;
use crate::profile::up_to;
use crate::world::{Node, Work, World};

const KEY: [u8; 32] = [7; 32];
/// Ids expire by the log's clock, which may jump by 400 days.
const ID_LIFETIME: Duration = Duration::from_secs(1000 * 86_400);

pub static GENESIS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let key = ClusterKey::new(KEY);
    Simulated::run(0, async { daybook_catalog::genesis(Role::Admin.name(), "secret", &key) })
});

pub struct Server {
    runtime: Driven,
    engine: Engine,
    to_witnesses: mpsc::Receiver<Effect>,
    /// When the world will next give it turns, unasked.
    alarm: Option<Time>,
}

#[derive(Debug)]
struct Link(u8, mpsc::Sender<Effect>);

impl Witnesses for Link {
    fn count(&self) -> u8 {
        self.0
    }

    fn send(&self, to: LogId, message: ToWitness) {
        _ = self.1.send(Effect::ToLog(to, ToLog::Witness(message)));
    }
}

/// What the read log calls a projection.
pub fn name_of(index: usize) -> String {
    format!("proj{}", index + 1)
}

impl World {
    /// For a process that has just started, in a run with SQL.
    pub fn start_server(&mut self, index: usize) {
        if self.profile.sql.is_none() {
            return;
        }
        self.note_losses(index);
        let (node, bug) = (&self.projections[index], planted_here());
        let ((link, to_witnesses), (door, mut knocks)) = (mpsc::channel(), unbounded_channel());
        let window = self.profile.sql.as_ref().and_then(|sql| sql.read_window_bytes);
        let options = Options {
            name: name_of(index),
            projections: self.members().into_iter().map(name_of).collect(),
            disk: Some(Arc::new(node.machine.disk.clone())),
            boot: node.machine.boot,
            witnesses: Some(Arc::new(Link(self.profile.logs, link))),
            read_window_bytes: window.unwrap_or(Options::default().read_window_bytes),
            request_id_lifetime: ID_LIFETIME,
            ..Options::default()
        };
        let projection = node.projection().expect("it runs").clone();
        let runtime = Driven::new(self.rng.random(), move || probe::plant(bug));
        self.set_clocks(index, &runtime);
        let engine = runtime.enter(|| {
            let engine = Engine::new(projection, KEY, options);
            let listener = engine.clone();
            spawn(engine.clone().housekeep());
            spawn(async move {
                while let Some(knock) = knocks.recv().await {
                    answer(&listener, knock);
                }
            });
            engine
        });
        self.clients.doors.borrow_mut().insert(index, door);
        self.projections[index].server =
            Some(Server { runtime, engine, to_witnesses, alarm: None });
        for other in 0..self.projections.len() {
            if self.projections[other].removed {
                self.account_for(index, other);
            }
        }
    }

    /// Call before the disk restarts: a killed process runs no destructor, so none may change a file.
    pub fn kill_server(&mut self, index: usize) {
        self.count_paths(index);
        let node = &mut self.projections[index];
        if let Some(server) = node.server.take() {
            node.machine.disk.crash_after(0);
            drop(server);
            self.poll_clients();
        }
    }

    /// Call once for each process, at its end.
    pub(super) fn count_paths(&mut self, index: usize) {
        let Some(server) = &self.projections[index].server else { return };
        let stats = server.runtime.enter(|| server.engine.stats());
        let mut checker = self.checker.borrow_mut();
        let ledger = checker.sql.as_mut().expect("the run has SQL");
        let left = |detour| stats.general_requests[detour as usize];
        for (path, count) in [
            ("sql-straight", stats.straight_requests),
            ("sql-straight-refused", left(Detour::Refused)),
            ("sql-straight-in-doubt", left(Detour::InDoubt)),
            ("sql-straight-failed", left(Detour::Outcome)),
            ("sql-straight-repeated", left(Detour::Repeat)),
        ] {
            *ledger.counts.entry(path).or_default() += count;
        }
    }

    /// A recent copy of the folder may leave no sign.
    pub fn lose_records(&mut self, index: usize, loss: Loss, may_pass_unnoticed: bool) {
        if let Some(ledger) = &mut self.checker.borrow_mut().sql {
            ledger.reads.gaps.allow(index, loss);
            ledger.reads.lose_disk(index, self.now, may_pass_unnoticed);
        }
    }

    /// What a process that starts now may find.
    fn note_losses(&mut self, index: usize) {
        if self.projections[index].machine.damaged {
            self.lose_records(index, Loss::Damage, false);
        }
        let (machine, mut checker) = (&self.projections[index].machine, self.checker.borrow_mut());
        let ledger = checker.sql.as_mut().expect("the run has SQL");
        if machine.boot > 1 {
            ledger.reads.gaps.allow(index, Loss::Power);
        }
        if machine.may_fail_io || ledger.troubles.of(index).has_failing_disk {
            ledger.reads.gaps.allow(index, Loss::Writes);
        }
    }

    /// Has a projection commit the gap that a removed one leaves.
    pub fn account_for(&mut self, index: usize, removed: usize) {
        let node = &self.projections[index];
        let Some((server, projection)) = node.server.as_ref().zip(node.projection()) else {
            return;
        };
        let (engine, projection) = (server.engine.clone(), projection.clone());
        server.runtime.enter(|| {
            spawn(async move {
                engine.read_log().wait_for_custody().await;
                engine.read_log().account_for(&projection, &name_of(removed)).await;
            });
        });
    }

    fn set_clocks(&self, index: usize, runtime: &Driven) {
        let now = self.projections[index].machine.clocks(self.now);
        runtime.set_clocks(
            Duration::from_micros(now.time.0),
            Duration::from_micros(now.wall.0 as u64),
        );
    }

    pub fn tell_read_log(&mut self, index: usize, from: LogId, message: FromWitness) {
        let Some(Server { runtime, engine, .. }) = &self.projections[index].server else { return };
        self.set_clocks(index, runtime);
        runtime.enter(|| engine.read_log().hear(from, message));
        self.set_alarm(index);
    }

    /// Gives only a few turns, so that entries are applied, and faults strike, between any two.
    pub fn step_server(&mut self, index: usize, effects: &mut Vec<Effect>) {
        let Some(server) = &self.projections[index].server else { return };
        self.set_clocks(index, &server.runtime);
        server.runtime.give_turns(self.rng.random_range(1..=8));
        effects.extend(server.to_witnesses.try_iter());
        self.check_is_not_outdated(index);
        self.note_trouble(index);
        self.set_alarm(index);
        self.poll_clients();
    }

    fn note_trouble(&self, index: usize) {
        let (node, mut checker) = (&self.projections[index], self.checker.borrow_mut());
        let Some((ledger, projection)) = checker.sql.as_mut().zip(node.projection()) else {
            return;
        };
        let (trouble, status) = (ledger.troubles.of(index), projection.status());
        if status.state != State::Serving || status.rebuild.is_some() || status.is_cut_off {
            trouble.last_unfit = Some(self.now);
        }
        if node.snapshots.take_failed_fetch() {
            (trouble.last_unfit, trouble.last_failed_fetch) = (Some(self.now), Some(self.now));
        }
        trouble.is_damaged = node.machine.damaged;
        trouble.has_failing_disk |= node.machine.may_fail_io || node.machine.full;
        if node.machine.disk.take_spoiled_writes().iter().any(|it| it.starts_with("read-log")) {
            ledger.reads.spoiled_writes.insert((index, self.now));
        }
    }

    /// A projection that lacks a `REVOKE` or a horizon that has returned must refuse even a read
    /// that needs no other node. Clients seldom ask at just that moment.
    fn check_is_not_outdated(&self, index: usize) {
        let node = &self.projections[index];
        let Some((server, projection)) = node.server.as_ref().zip(node.projection()) else {
            return;
        };
        let missed = |view: &View| self.checker.borrow().sql.as_ref()?.missed_by(view);
        if missed(&projection.view()).is_none() {
            return;
        }
        let read = server.runtime.enter(|| {
            let read = pin!(projection.read(ReadAt::AtLeast(Position::ORIGIN), Duration::ZERO));
            read.poll(&mut Context::from_waker(Waker::noop()))
        });
        if let Poll::Ready(Ok(snapshot)) = read
            && let Some(missed) = missed(snapshot.view())
        {
            panic!("{} would answer without {missed} that has returned", name_of(index));
        }
    }

    pub fn clear_alarm(&mut self, index: usize) {
        if let Some(server) = &mut self.projections[index].server {
            server.alarm.take_if(|alarm| *alarm <= self.now);
        }
    }

    pub(super) fn set_alarm(&mut self, index: usize) {
        let (Some(server), Some(sql)) = (&mut self.projections[index].server, &self.profile.sql)
        else {
            return;
        };
        let Some(idle) = server.runtime.idle_for() else { return };
        if server.alarm.is_none_or(|alarm| self.now + idle + sql.turn_gap < alarm) {
            let wait = idle + up_to(&mut self.rng, sql.turn_gap);
            server.alarm = Some(self.now + wait);
            self.schedule_own(Node::Projection(index), wait, Work::Turns);
        }
    }
}
