//! Driving the log replicas.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::parts::Part;
use daybook_format::protocol::{Answer, FromLog, ToLog};
use daybook_format::{Batch, Body, ClusterId, Incarnation, LogId, Position, ProjectionId};
use daybook_log::{ClientId, Config, Effect, Genesis, Input, Replica, Role, Status, TICK, Trouble};
use rand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Machine, Node, Work, World};
use crate::archives::TrimNode;
use crate::check::expect_on_disk;
use crate::profile::{Profile, up_to};
use crate::trees::TreeNode;
use crate::witnesses::WitnessNode;

pub const CLUSTER: ClusterId = ClusterId(*b"a simulated book");

pub struct LogNode {
    pub id: LogId,
    pub machine: Machine,
    /// Memory-backed: it outlives the process, but not the boot.
    pub marker: SimDisk,
    pub boot: u128,
    pub replica: Option<Replica>,
    pub tree: TreeNode,
    pub trim: Option<TrimNode>,
    pub witness: WitnessNode,
    inbox: Vec<Input>,
    /// The last committed entry that its disk has been known to hold.
    pub owed: Position,
    pub commit_when_elected: Position,
    /// Its disk was replaced by an old or empty one, and it has not been confirmed since.
    pub forgetful: bool,
    /// Its last incarnation, and whether the process that it replaced has been named since.
    incarnation: Option<(Incarnation, bool)>,
    /// It was told to hand over, and will not lead again until it restarts.
    pub handing_over: bool,
    /// Its replacement has started. It may still run, but not for long.
    pub replaced: bool,
}

impl LogNode {
    /// A machine with an empty disk.
    pub fn blank(rng: &mut impl Rng, profile: &Profile, id: LogId) -> Self {
        let (mut machine, marker) = (Machine::new(rng, profile.disk_time), SimDisk::new(0));
        // Writes need a majority of right clocks, and get no more.
        machine.has_time_service = id.0 <= profile.logs / 2;
        let boot: u128 = rng.random();
        Self {
            id,
            machine,
            marker,
            boot,
            tree: TreeNode::new(boot as u64),
            witness: WitnessNode::default(),
            replica: None,
            trim: None,
            inbox: Vec::new(),
            owed: Position::ORIGIN,
            commit_when_elected: Position::ORIGIN,
            forgetful: false,
            incarnation: None,
            handing_over: false,
            replaced: false,
        }
    }

    /// A machine as `init` leaves it.
    pub fn create(rng: &mut impl Rng, profile: &Profile, id: LogId) -> Self {
        let mut node = Self::blank(rng, profile, id);
        let replicas = usize::from(profile.logs);
        let body = if profile.sql.is_some() { &crate::sql::GENESIS } else { Body::EMPTY };
        let genesis = Genesis { cluster: CLUSTER, replicas, body };
        daybook_log::create(Arc::new(node.machine.disk.clone()), genesis, profile.log_sizes())
            .expect("a new disk takes a log");
        node.machine.backups.push(node.machine.disk.copy(0));
        node
    }

    pub fn is_displaced(&self) -> bool {
        self.incarnation.is_some_and(|(_, displaced)| displaced)
    }

    pub fn sealed_segments(&self) -> usize {
        self.replica.as_ref().map_or(0, |replica| replica.status().sealed_segments)
    }

    pub fn reboot(&mut self) {
        (self.marker, self.boot) = (SimDisk::new(0), self.boot.wrapping_add(1));
    }
}

impl World {
    /// The machine of the running replica that leads in the highest term, if any does.
    pub fn leader(&self) -> Option<usize> {
        let statuses = self.logs.iter().enumerate();
        let statuses =
            statuses.filter_map(|(index, log)| Some((log.replica.as_ref()?.status(), index)));
        let leaders = statuses.filter(|(status, _)| status.role == Role::Leader);
        leaders.max_by_key(|(status, _)| status.term).map(|(_, index)| index)
    }

    /// Each log replica's machine, leaving out those that have been replaced.
    pub fn replicas(&self) -> Vec<usize> {
        (0..self.logs.len()).filter(|&index| !self.logs[index].replaced).collect()
    }

    pub(super) fn start_log(&mut self, index: usize) -> Result<(), String> {
        let archives = self.open_archives(index);
        let (log, replicas) = (&mut self.logs[index], usize::from(self.profile.logs));
        let mut config = Config::new(CLUSTER, log.id, replicas, log.boot, self.rng.random());
        config.sizes = self.profile.log_sizes();
        config.archives = archives;
        if self.profile.tiny {
            (config.timing.scrub_pause, config.timing.scrub_rest) = (TICK * 2, TICK * 100);
        }
        if self.profile.stormy {
            (config.timing.heartbeat, config.timing.election) = (TICK, TICK * 6);
            config.timing.ping = TICK;
        }
        config.timing.preference = self.profile.preference_wait();
        log.machine.has_foreign_file = log.machine.holds_foreign_file();
        let (data, marker) = (Arc::new(log.machine.disk.clone()), Arc::new(log.marker.clone()));
        let replica = Replica::open(config, data, marker, log.machine.clocks(self.now));
        log.replica
            .insert(replica.map_err(|error| error.to_string())?)
            .prefer(self.profile.ranks());
        Ok(())
    }

    pub(super) fn stop_log(&mut self, index: usize, power_lost: bool) {
        let log = &mut self.logs[index];
        let (id, was_running) = (log.id, log.replica.take().is_some());
        log.handing_over = false;
        log.inbox.clear();
        log.witness.running = None;
        log.tree.stop(power_lost);
        if power_lost {
            return log.reboot();
        }
        // The system closes a dead process's connections, so its peers hear of it.
        for to in self.nodes().into_iter().filter(|&to| was_running && to != Node::Log(index)) {
            self.send(Node::Log(index), to, || match to {
                Node::Log(_) => Work::Log(Input::PeerDisconnected(id)),
                Node::Projection(_) => {
                    Work::Projection(daybook_projection::Input::LogDisconnected(id))
                }
            });
        }
    }

    pub(super) fn work_log(&mut self, index: usize, work: Work) {
        let node = Node::Log(index);
        match work {
            Work::Tick => {
                self.schedule_own(node, TICK, Work::Tick);
                self.tick_tree(index);
                self.tick_archives(index);
                self.open_witness(index);
                if self.logs[index].machine.busy_until <= self.now {
                    self.step_log(index);
                }
            }
            Work::LogStep => self.step_log(index),
            Work::Log(Input::Client { from, message: ToLog::Witness(message) }) => {
                self.note(|| format!("{node:?} <- {from:?} {:.400}", format!("{message:?}")));
                self.ask_witness(index, ProjectionId(from.0 as u16), message);
            }
            Work::WitnessJob(job) => {
                let (done, delay) = (job.run(), self.disk_time(node) / 8);
                self.schedule_own(node, delay, Work::WitnessDone(done));
            }
            Work::WitnessDone(done) => self.finish_witness_job(index, done),
            Work::Log(input) => {
                self.note(|| format!("{node:?} <- {:.400}", format!("{input:?}")));
                if let Some(reply) = self.ask_tree(index, &input) {
                    return self.carry_out(index, vec![reply]);
                }
                self.logs[index].inbox.push(input);
                let busy = self.logs[index].machine.busy_until.since(self.now);
                if (self.profile.step_gap + busy).is_zero() {
                    self.step_log(index);
                } else if self.logs[index].inbox.len() == 1 {
                    let gap = busy + up_to(&mut self.rng, self.profile.step_gap);
                    self.schedule_own(node, gap, Work::LogStep);
                }
            }
            Work::LogJob(job, floor) => {
                let wanted = job.lends();
                let done = self.in_background(node, || job.run());
                if let Some((wanted, parcel)) = wanted.zip(done.parcel()) {
                    self.check_parcel(index, floor, wanted, parcel);
                }
                let delay = self.disk_time(node) / 8;
                self.schedule_own(node, delay, Work::Log(Input::Done(done)));
            }
            _ => unreachable!("a projection's work reached a log replica"),
        }
    }

    fn step_log(&mut self, index: usize) {
        let (node, log, mut effects) = (Node::Log(index), &mut self.logs[index], Vec::new());
        let Some(replica) = &mut log.replica else { return };
        let (from, before, clocks) = (log.id, replica.status(), log.machine.clocks(self.now));
        let inputs = log.inbox.len();
        if let Err(error) = replica.step(clocks, log.inbox.drain(..), &mut effects) {
            return self.died(node, &error.to_string(), before.role == Role::Mending);
        }
        if log.machine.disk.has_crashed() {
            return;
        }
        let cost = self.profile.message_cost * (inputs + effects.len()) as u32;
        log.machine.busy_until = log.machine.busy_until.max(self.now) + cost;
        let after = replica.status();
        let earlier_records = self.checker.borrow().log.record_entries;
        let earlier_time = self.checker.borrow().log.latest_time;
        self.checker.borrow_mut().observe_replica(from, replica, &after, (self.now, clocks.wall));
        self.excuses.observe(from, &after, &mut self.checker.borrow_mut());
        // With no agreed time, the cluster's own entries take the last one's. The clocks may come to
        // agree later in the same step.
        let is_repeated = self.checker.borrow().log.latest_time == earlier_time;
        let has_no_time = after.troubles.contains(&Trouble::ClocksDisagree)
            || (before.troubles.contains(&Trouble::ClocksDisagree) && is_repeated);
        let records = self.checker.borrow().log.record_entries - earlier_records;
        let has_dated = after.counters.proposals_accepted
            > before.counters.proposals_accepted + records
            || !(has_no_time && self.checker.borrow().clocks.have_differed());
        if after.role == Role::Leader && after.last > before.last && has_dated {
            let checker = self.checker.borrow();
            checker.clocks.expect_recent(from, self.now, checker.log.latest_time);
        }
        self.check_memory(index, &before, &after);
        self.note_who_is_reliable(index, &after);
        self.spring_ambush(index, &before, &after);
        if self.is_running(node) {
            self.carry_out(index, effects);
        }
    }

    fn carry_out(&mut self, index: usize, effects: Vec<Effect>) {
        let (node, from) = (Node::Log(index), self.logs[index].id);
        for effect in effects {
            self.check_word_on_archived(index, &effect);
            match effect {
                Effect::SendPeer { to, mut message } => {
                    if message.is_bulk() && self.rng.random_bool(self.network.weather.garbling) {
                        garble_piece(&mut message);
                    }
                    self.send_to_log(node, to, || Input::Peer { from, message: message.clone() });
                }
                Effect::SendClient { to: ClientId(to), mut message } => {
                    self.checker.borrow().log.expect_message(from, &message);
                    if self.rng.random_bool(self.network.weather.garbling) {
                        garble(&mut message);
                    }
                    let input = || daybook_projection::Input::FromLog(from, message.clone());
                    self.send(node, Node::Projection(to as usize), || Work::Projection(input()));
                }
                Effect::Run(job) => {
                    let delay = self.disk_time(node) + self.archive_time(&job);
                    let floor = self.logs[index].replica.as_ref().and_then(|it| it.floor());
                    let floor = floor.map(|it| it.tip().position);
                    self.schedule_own(node, delay, Work::LogJob(job, floor));
                }
            }
        }
    }

    /// A replica counts only while it has the committed entries that it once had, and what it
    /// calls synced is on its disk.
    fn check_memory(&mut self, index: usize, before: &Status, after: &Status) {
        let log = &mut self.logs[index];
        let (id, owed) = (log.id, log.owed);
        assert!(!after.confirmed || after.durable >= owed, "{id} counts, but has forgotten {owed}");
        log.owed = owed.max(after.commit.min(after.durable));
        // A restarted process is the most likely to mistake the system's cache for the disk.
        let is_due = after.counters.syncs == 0 && after.term != before.term
            || after.durable > before.durable && self.rng.random_ratio(1, self.profile.audit_every);
        if let Some(replica) = log.replica.as_ref().filter(|_| is_due && !log.machine.damaged) {
            let claimed = replica.durable();
            self.unprobed(|world| expect_on_disk(id, claimed, &world.logs[index].machine.disk));
        }
    }

    /// A replica is reliable again once confirmed. But if the process that it replaced is then
    /// named in its place, it lacks what that one acknowledges, like any old disk.
    fn note_who_is_reliable(&mut self, witness: usize, status: &Status) {
        let log = &mut self.logs[witness];
        if status.incarnation.is_some() && log.incarnation.map(|it| it.0) != status.incarnation {
            log.incarnation = status.incarnation.map(|incarnation| (incarnation, false));
        }
        log.forgetful &= !status.confirmed || log.is_displaced();
        // A successor that has rebooted since has no named incarnation to be retired. It stays
        // unreliable from here until it is next seen confirmed.
        let stands_in_for = (log.replaced && status.confirmed).then_some(log.id);
        for successor in usize::from(self.profile.logs)..self.logs.len() {
            let log = &mut self.logs[successor];
            log.forgetful |= successor > witness && stands_in_for == Some(log.id);
            let LogNode { id, incarnation, .. } = self.logs[successor];
            if let (Some((incarnation, false)), Some(log)) =
                (incarnation, &self.logs[witness].replica)
                && log.has_retired(id, incarnation)
            {
                let displaced = &mut self.logs[successor];
                (displaced.incarnation, displaced.forgetful) = (Some((incarnation, true)), true);
            }
        }
    }

    /// Sends to every machine that goes by this name. Cuts decide which of them hears it.
    pub(super) fn send_to_log(&mut self, from: Node, to: LogId, input: impl Fn() -> Input) {
        for index in 0..self.logs.len() {
            if self.logs[index].id == to && self.is_running(Node::Log(index)) {
                self.send(from, Node::Log(index), || Work::Log(input()));
            }
        }
    }
}

/// Spoils the entries in a long piece of a fetch, which its receiver must check.
fn garble_piece<M: Serialize + DeserializeOwned>(message: &mut M) {
    let mut bytes = postcard::to_stdvec(message).expect("a message encodes");
    if let Some(middle) = Some(bytes.len() / 2).filter(|&middle| middle > 100) {
        bytes[middle] ^= 1;
        *message = postcard::from_bytes(&bytes).expect("only the piece's own bytes differ");
    }
}

/// Spoils the hash that a projection must check: a feed's, or the one for a donor's manifest.
fn garble(message: &mut FromLog) {
    match message {
        FromLog::Piece(_) => garble_piece(message),
        FromLog::Part { part: Part::Bytes { bytes, .. }, .. } => {
            *bytes = Batch::new(bytes.bytes().iter().map(|byte| byte ^ 1).collect());
        }
        FromLog::Offer { offer, .. } => offer.after.hash.0[0] ^= 1,
        FromLog::Feed { stretch, .. } => stretch.after.hash.0[0] ^= 1,
        FromLog::Answer { answer: Answer::Entries(stretch), .. } if stretch.entries.is_empty() => {
            stretch.after.hash.0[0] ^= 1;
        }
        _ => {}
    }
}
