//! The engine in one projection process, on a runtime whose turns and clocks the world gives.

use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use daybook_catalog::ClusterKey;
use daybook_format::protocol::ToLog;
use daybook_format::witness::{FromWitness, ToWitness};
use daybook_format::{LogId, Time, probe};
use daybook_projection::Effect;
use daybook_read_log::Witnesses;
use daybook_runtime::{Driven, Simulated, spawn};
use daybook_session::{Engine, Options};
use rand::Rng;
use tokio::sync::mpsc::unbounded_channel;

use super::connection::serve;
use super::step::Role;
use crate::planted::planted_here;
use crate::profile::up_to;
use crate::world::{Node, Work, World};

const KEY: [u8; 32] = [7; 32];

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
    pub fn new_server(&mut self, index: usize) -> Option<Server> {
        self.profile.sql.as_ref()?;
        let (node, bug) = (&self.projections[index], planted_here());
        let ((link, to_witnesses), (door, mut openings)) = (mpsc::channel(), unbounded_channel());
        let options = Options {
            name: name_of(index),
            projections: self.members().into_iter().map(name_of).collect(),
            disk: Some(Arc::new(node.machine.disk.clone())),
            boot: node.machine.boot,
            witnesses: Some(Arc::new(Link(self.profile.logs, link))),
            ..Options::default()
        };
        let projection = node.projection()?.clone();
        let runtime = Driven::new(self.rng.random(), move || probe::plant(bug));
        self.set_clocks(index, &runtime);
        let engine = runtime.enter(|| {
            let engine = Engine::new(projection, KEY, options);
            let listener = engine.clone();
            spawn(engine.clone().housekeep());
            spawn(async move {
                while let Some(opening) = openings.recv().await {
                    spawn(serve(listener.clone(), opening));
                }
            });
            engine
        });
        self.clients.doors.borrow_mut().insert(index, door);
        Some(Server { runtime, engine, to_witnesses, alarm: None })
    }

    /// Call before the disk restarts: a killed process runs no destructor, so none may change a file.
    pub fn kill_server(&mut self, index: usize) {
        let node = &mut self.projections[index];
        if let Some(server) = node.server.take() {
            node.machine.disk.crash_after(0);
            drop(server);
            self.poll_clients();
        }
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
        self.set_alarm(index);
        self.poll_clients();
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
