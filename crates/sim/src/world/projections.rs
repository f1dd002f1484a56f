//! Driving the projections, their stores' background steps, and their clients.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use daybook_format::protocol::{FromLog, ToLog};
use daybook_format::witness::ToWitness;
use daybook_format::{ClusterVersion, ProjectionId, Time};
use daybook_log::ClientId;
use daybook_projection::{
    Config, Effect, Failure, FeedFrom, Host, Input, PeerInput, PeerMessage, Projection, State, TICK,
};
use daybook_store::{Progress, Store, StoreError};
use rand::Rng;

use super::tasks::{Surroundings, Tasks};
use super::{Machine, Node, Work, World};
use crate::caches::SnapshotNode;
use crate::profile::{Profile, pick};
use crate::sql::Server;
use crate::witnesses::Recorder;
use crate::workload::check_whole_state;

pub struct ProjectionNode {
    id: ProjectionId,
    pub machine: Machine,
    /// It is no longer a member of the cluster.
    pub removed: bool,
    /// It may still have damage to find and mend.
    pub needs_repair: bool,
    /// Its next copy's donor is to fall silent.
    pub loses_donor: bool,
    /// The most entries that it has applied in one step.
    pub largest_batch: u64,
    pub recorder: Option<Rc<RefCell<Recorder>>>,
    pub server: Option<Server>,
    pub snapshots: SnapshotNode,
    process: Option<Process>,
}

struct Process {
    tasks: Tasks,
    projection: Projection,
    clock: Arc<Clock>,
    /// Inputs wait here while entries are being applied. The first is the one in hand.
    inbox: VecDeque<Input>,
    /// When a slow donor will have read all that it owes.
    donated_at: Time,
}

struct Clock(AtomicU64, ClusterVersion);

impl Host for Clock {
    fn now(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    /// The simulator flushes after every piece of work anyway.
    fn wake(&self) {}

    fn cluster_version(&self) -> ClusterVersion {
        self.1
    }
}

impl ProjectionNode {
    pub fn new(rng: &mut impl Rng, profile: &Profile, id: ProjectionId) -> Self {
        let machine = Machine::new(rng, profile.disk_time);
        Self {
            id,
            machine,
            removed: false,
            needs_repair: false,
            loses_donor: false,
            largest_batch: 0,
            recorder: None,
            server: None,
            snapshots: SnapshotNode::default(),
            process: None,
        }
    }

    pub fn projection(&self) -> Option<&Projection> {
        self.process.as_ref().map(|process| &process.projection)
    }

    /// How many clients' requests are under way.
    pub fn requests(&self) -> usize {
        self.process.as_ref().map_or(0, |process| process.tasks.len())
    }

    pub(super) fn stop(&mut self) {
        (self.process, self.recorder, self.snapshots) = Default::default();
    }
}

impl World {
    /// The projections that have not been removed.
    pub fn members(&self) -> Vec<usize> {
        (0..self.projections.len()).filter(|&index| !self.projections[index].removed).collect()
    }

    pub fn member_ids(&self) -> Vec<ProjectionId> {
        self.members().into_iter().map(|index| self.projections[index].id).collect()
    }

    pub fn random_member(&mut self) -> usize {
        let members = self.members();
        pick(&mut self.rng, &members)
    }

    pub(super) fn start_projection(&mut self, index: usize) -> Result<(), String> {
        let (peers, caching) = (self.member_ids(), self.prepare_snapshots(index));
        let (node, profile) = (&mut self.projections[index], &self.profile);
        let mut options = profile.store_options_of(index);
        if profile.tiny && self.rng.random_bool(0.2) {
            options.max_runs = 8;
        }
        let open = || {
            Store::open_as(Arc::new(node.machine.disk.clone()), options.clone(), caching.clone())
        };
        let store = match open() {
            Err(error @ StoreError::Damaged { .. }) => {
                assert!(node.machine.damaged, "{} found a healthy disk damaged: {error}", node.id);
                Store::set_aside(&node.machine.disk).and_then(|()| open())
            }
            opened => opened,
        };
        let mut config = Config::new(node.id, profile.logs, peers, self.rng.random());
        (config.freshness, config.rebuild_backlog) = (profile.freshness, profile.rebuild_backlog);
        config.copy_trial = profile.copy_trial.unwrap_or(config.copy_trial);
        if profile.feed_from_leader {
            config.feed_from = FeedFrom::Leader;
        }
        if profile.tiny {
            (config.report_bytes, config.least_part_bytes) = (1 << 10, 100);
            config.long_proposal_bytes = 400;
        }
        let clock = Arc::new(Clock(node.machine.clocks(self.now).time.0.into(), profile.version));
        let store = store.map_err(|error| error.to_string())?;
        let (recovered, inbox) = (store.view().latest(), VecDeque::new());
        let projection = Projection::new(config, store, clock.clone());
        node.process = Some(Process {
            tasks: Tasks::default(),
            projection: projection.clone(),
            clock,
            inbox,
            donated_at: self.now,
        });
        if !node.machine.damaged {
            let read = check_whole_state(&recovered, &self.checker.borrow());
            // A cache writes what this fetches, so a crash that is due during the start may come here.
            let is_excused = match &read {
                Err(StoreError::Io { .. }) if node.machine.disk.has_crashed() => true,
                read => {
                    read.as_ref().is_err_and(|it| self.checker.borrow().failed_fetches.explain(it))
                }
            };
            assert!(read.is_ok() || is_excused, "a recovered store does not read: {read:?}");
        }
        self.start_snapshots(index, &projection);
        self.projections[index].recorder = self.new_recorder();
        self.start_server(index);
        for work in [Work::Flush, Work::Merge, Work::Scrub] {
            self.schedule_own(Node::Projection(index), TICK, work);
        }
        Ok(())
    }

    /// Starts a client's request in a projection's process, if it runs.
    pub fn spawn<F>(&mut self, index: usize, request: impl FnOnce(Projection, Surroundings) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        if let Some(Process { tasks, projection, .. }) = &mut self.projections[index].process
            && tasks.spawn(|around| request(projection.clone(), around))
        {
            self.schedule_own(Node::Projection(index), Duration::ZERO, Work::Resume(0));
        }
    }

    pub(super) fn work_projection(&mut self, index: usize, work: Work) {
        let (node, mut effects) = (Node::Projection(index), Vec::new());
        let now = self.projections[index].machine.clocks(self.now).time;
        if let Work::Projection(Input::FromLog(from, FromLog::Witness(message))) = work {
            self.note(|| format!("{node:?} <- {from} {:.300}", format!("{message:?}")));
            if self.profile.sql.is_some() {
                return self.tell_read_log(index, from, message);
            }
            self.hear_witness(index, from, message);
            return self.step_recorder(index);
        }
        // A part is taken as it arrives, and so is not shown with the inputs that wait their turn.
        if let Work::Projection(Input::FromLog(from, part @ FromLog::Part { .. })) = &work {
            self.note(|| format!("{node:?} <- {from} {:.100}", format!("{part:?}")));
        }
        let Some(process) = &mut self.projections[index].process else { return };
        if let Work::Projection(input) = work {
            process.clock.0.store(now.0, Relaxed);
            let was_idle = process.inbox.is_empty();
            process.inbox.extend(process.projection.unpack(input, &mut effects));
            if was_idle {
                self.take_next_input(index);
            }
            return effects.into_iter().for_each(|it| self.send_from_projection(index, it));
        }
        process.clock.0.store(now.0, Relaxed);
        let projection = process.projection.clone();
        let store = projection.store();
        let before = projection.status();
        let is_rebuilding = before.rebuild.is_some() || store.damage().is_some();
        process.tasks.record(|readings| {
            readings.now = now;
            readings.ticks += u32::from(matches!(work, Work::Tick));
            readings.rebuilding_steps += u64::from(is_rebuilding);
        });
        match work {
            Work::Tick => {
                self.schedule_own(node, TICK, Work::Tick);
                projection.step(Input::Tick, &mut effects);
                projection.step_peers(PeerInput::Tick, &mut effects);
                self.tick_snapshots(index);
            }
            Work::ProjectionStep => {
                let input = process.inbox.pop_front().expect("an input is in hand");
                self.note(|| format!("{node:?} <- {:.300}", format!("{input:?}")));
                projection.step(input, &mut effects);
                let largest = &mut self.projections[index].largest_batch;
                *largest = projection.view().tip().position.since(before.replayed).max(*largest);
                self.take_next_input(index);
            }
            Work::Peer(input) => {
                self.note(|| format!("{node:?} <- {:.300}", format!("{input:?}")));
                self.in_background(node, || projection.step_peers(input, &mut effects));
            }
            Work::Donate(to, message) => self.send_to_peer(index, to, &message),
            Work::Resume(task) => process.tasks.wake(task),
            Work::Turns => self.clear_alarm(index),
            Work::Flush => self.step_store(node, work, || store.flush_step(now)),
            Work::Merge => self.step_store(node, work, || store.merge_step(now)),
            Work::Scrub => self.step_store(node, work, || store.scrub_step()),
            _ => unreachable!("a log's work reached a projection"),
        }
        self.end_projection_step(index, &projection, effects);
    }

    /// Steps with the first waiting input once the time to apply its new entries has passed.
    fn take_next_input(&mut self, index: usize) {
        let Some(Process { projection, inbox, .. }) = &self.projections[index].process else {
            return;
        };
        let entries = match (inbox.front(), projection.followed()) {
            (None, _) => return,
            (
                Some(
                    Input::FromLog(_, FromLog::Feed { stretch, .. })
                    | Input::Fetched { stretch, .. },
                ),
                applied,
            ) if stretch.before.position <= applied => stretch.after.position.since(applied),
            _ => 0,
        };
        let busy = self.profile.apply_time * entries as u32;
        self.schedule_own(Node::Projection(index), busy, Work::ProjectionStep);
    }

    /// Lets the clients run, sends what is due, and checks the projection.
    fn end_projection_step(
        &mut self,
        index: usize,
        projection: &Projection,
        mut effects: Vec<Effect>,
    ) {
        let (node, store) = (Node::Projection(index), projection.store());
        if self.machine(node).disk.has_crashed() {
            return;
        }
        if let State::Failed(Failure::Store(error)) = projection.status().state {
            return self.died(node, &error, false);
        }
        if let Some(process) = &mut self.projections[index].process {
            for (task, pause) in process.tasks.poll() {
                self.schedule_own(node, pause, Work::Resume(task));
            }
        }
        if store.is_caching() && self.machine(node).disk.has_crashed() {
            return;
        }
        effects.append(&mut self.projections[index].snapshots.effects.take());
        self.step_recorder(index);
        self.step_server(index, &mut effects);
        projection.flush(&mut effects);
        effects.into_iter().for_each(|effect| self.send_from_projection(index, effect));
        let damaged = self.machine(node).damaged;
        assert!(damaged || store.damage().is_none(), "{node:?} found a healthy disk damaged");
        self.checker.borrow_mut().observe_projection(index, &projection.status());
    }

    fn step_store(
        &mut self,
        node: Node,
        work: Work,
        step: impl FnOnce() -> Result<Progress, StoreError>,
    ) {
        let step = self.in_background(node, step);
        let rest = match (&work, &step) {
            (Work::Scrub, Ok(Progress::Worked)) => TICK / 2,
            (Work::Scrub, _) => TICK * 50,
            (_, Ok(Progress::Worked)) => self.disk_time(node) / 4,
            _ => TICK * 2,
        };
        self.schedule_own(node, rest, work);
        if let Err(error) = step {
            self.schedule_own(node, Duration::ZERO, Work::Peer(PeerInput::StoreFailed(error)));
        }
    }

    pub fn send_from_projection(&mut self, index: usize, effect: Effect) {
        let node = Node::Projection(index);
        match effect {
            Effect::ToLog(to, message) => {
                if let ToLog::Witness(ToWitness::Append { run, .. }) = &message
                    && !run.chunks.is_empty()
                {
                    self.spring_on_records(index);
                }
                self.send_to_log(node, to, || daybook_log::Input::Client {
                    from: ClientId(index as u64),
                    message: message.clone(),
                })
            }
            Effect::ToPeer(to, message) => {
                if let (Some(piece), Some(rate), Some(Process { donated_at, .. })) =
                    (message.piece(), self.profile.donor_rate, &mut self.projections[index].process)
                {
                    let time = Duration::from_secs(piece.bytes.len() as u64) / rate;
                    *donated_at = self.now.max(*donated_at) + time;
                    let wait = donated_at.since(self.now);
                    return self.schedule_own(node, wait, Work::Donate(to, message));
                }
                self.send_to_peer(index, to, &message);
            }
        }
    }

    fn send_to_peer(&mut self, index: usize, to: ProjectionId, message: &PeerMessage) {
        let (id, to) = (self.projections[index].id, Node::Projection(to.index()));
        if matches!(message, PeerMessage::Pull { .. } | PeerMessage::PullVersions { .. }) {
            self.spring_on_copy(index, to);
        }
        let work = || Work::Peer(PeerInput::FromPeer(id, message.clone()));
        self.send(Node::Projection(index), to, work);
    }
}
