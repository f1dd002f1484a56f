//! Breaking things, within what the promises cover.
//!
//! Any number of nodes may stop, pause or be cut off. Only a minority of the log replicas may
//! be old, blank, doubled or damaged at one time.

use std::collections::BTreeSet;
use std::time::Duration;

use daybook_disk::{Disk, SimDisk, WriteFault};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::profile::{pick, up_to};
use crate::world::{Event, LogNode, Node, Work, World};

macro_rules! fault_kinds {
    ($($kind:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum FaultKind { $($kind,)* }

        impl FaultKind {
            pub const ALL: &[Self] = &[$(Self::$kind,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$kind => $name,)* }
            }
        }
    };
}

fault_kinds! {
    Kill "kill",
    CrashAtIo "crash-at-io",
    PowerLoss "power-loss",
    PowerLossEverywhere "power-loss-everywhere",
    HandOver "hand-over",
    Pause "pause",
    Isolate "isolate",
    Split "split",
    CutOneWay "cut-one-way",
    CutAtRandom "cut-at-random",
    ClockJump "clock-jump",
    SlowDisk "slow-disk",
    FullDisk "full-disk",
    FailedSync "failed-sync",
    FlippedBit "flipped-bit",
    SpoiledWrite "lost-or-misdirected-write",
    EmptyDisk "empty-disk",
    OldDisk "old-disk",
    Doubled "doubled-replica",
}

/// What happens when a fault's time is up.
pub enum Undo {
    Resume(Node),
    Mend(Vec<(Node, Node)>),
    MendDisk(Node),
    /// The second half of an old-disk fault: the copy taken earlier comes back.
    Restore(Node, SimDisk),
    Retire(Node),
}

impl World {
    /// Injects the profile's faults from now on, until they are cleared from it.
    pub fn start_faults(&mut self) {
        self.schedule(Duration::ZERO, Event::Fault);
    }

    pub(crate) fn next_fault(&mut self) {
        let Ok(&(kind, _)) = self.profile.faults.choose_weighted(&mut self.rng, |fault| fault.1)
        else {
            return;
        };
        let gap = up_to(&mut self.rng, self.profile.fault_gap * 2);
        self.schedule(gap, Event::Fault);
        let node = self.victim();
        if self.inject(kind, node) {
            self.note(|| format!("FAULT {kind:?} at {node:?}"));
            *self.injected.entry(kind.name()).or_default() += 1;
        }
    }

    fn victim(&mut self) -> Node {
        match (self.rng.random_range(0..3), self.leader()) {
            (0, Some(leader)) => Node::Log(leader),
            (0 | 1, _) => {
                let replicas = self.replicas();
                Node::Log(pick(&mut self.rng, &replicas))
            }
            _ => Node::Projection(self.rng.random_range(0..self.projections.len())),
        }
    }

    fn later(&mut self, undo: Undo) {
        let lasting = up_to(&mut self.rng, self.profile.outage);
        self.schedule(lasting, Event::Undo(undo));
    }

    /// Returns whether the fault could be injected.
    fn inject(&mut self, kind: FaultKind, node: Node) -> bool {
        let disk = self.machine(node).disk.clone();
        match kind {
            FaultKind::Kill => self.crash(node, false),
            FaultKind::PowerLoss => self.crash(node, true),
            FaultKind::PowerLossEverywhere => {
                self.nodes().into_iter().for_each(|node| self.crash(node, true));
            }
            FaultKind::CrashAtIo => {
                disk.crash_after(self.rng.random_range(0..24));
                self.machine(node).crash_cuts_power = self.rng.random();
            }
            FaultKind::HandOver => {
                let Node::Log(index) = node else { return false };
                self.logs[index].handing_over = true;
                self.work(node, Work::Log(daybook_log::Input::HandOver));
                self.later(Undo::Retire(node));
            }
            FaultKind::Pause => {
                self.pause(node);
                self.later(Undo::Resume(node));
            }
            FaultKind::Isolate
            | FaultKind::Split
            | FaultKind::CutOneWay
            | FaultKind::CutAtRandom => {
                let routes = self.routes_to_cut(kind, node);
                self.network.cut.extend(&routes);
                self.later(Undo::Mend(routes));
            }
            FaultKind::ClockJump => {
                let reach = pick(&mut self.rng, &[100_000, 10_000_000, 400 * 86_400_000_000]);
                self.machine(node).wall_offset_micros = self.rng.random_range(-reach..=reach);
            }
            FaultKind::SlowDisk => {
                self.machine(node).disk_time =
                    Duration::from_millis(pick(&mut self.rng, &[30, 300]));
                self.later(Undo::MendDisk(node));
            }
            FaultKind::FullDisk => {
                disk.set_capacity(Some(disk.used_bytes() + self.rng.random_range(0..2000)));
                self.machine(node).may_fail = true;
                self.later(Undo::MendDisk(node));
            }
            FaultKind::FailedSync => {
                disk.fail_next_sync();
                self.machine(node).may_fail = true;
            }
            FaultKind::OldDisk => {
                let copy = disk.copy(self.rng.random());
                self.later(Undo::Restore(node, copy));
            }
            _ if !self.may_forget(node) => return false,
            FaultKind::FlippedBit => return self.flip_a_bit(node),
            FaultKind::SpoiledWrite => {
                disk.spoil_next_write(pick(
                    &mut self.rng,
                    &[WriteFault::Lost, WriteFault::Misdirected],
                ));
                self.mark_damaged(node);
            }
            FaultKind::EmptyDisk => {
                let empty = SimDisk::new(self.rng.random());
                self.swap_disk_at_random(node, empty);
            }
            FaultKind::Doubled => return self.double(node),
        }
        true
    }

    fn routes_to_cut(&mut self, kind: FaultKind, node: Node) -> Vec<(Node, Node)> {
        let nodes = self.nodes();
        let side: BTreeSet<Node> = nodes.iter().copied().filter(|_| self.rng.random()).collect();
        let outward = self.rng.random();
        let routes = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to)));
        let cut = routes.filter(|(from, to)| match kind {
            FaultKind::Isolate => node == *from || node == *to,
            FaultKind::Split => side.contains(from) != side.contains(to),
            FaultKind::CutOneWay => node == if outward { *from } else { *to },
            _ => self.rng.random_bool(0.3),
        });
        cut.collect()
    }

    /// Whether this machine's log replica cannot be relied on to hold what it acknowledged.
    pub fn is_unreliable(&self, index: usize) -> bool {
        let log = &self.logs[index];
        let doubled =
            self.logs.iter().any(|old| old.id == log.id && old.replaced && !old.machine.kept_down);
        log.forgetful || log.machine.damaged || doubled
    }

    fn may_forget(&self, node: Node) -> bool {
        let Node::Log(index) = node else { return true };
        let others = self
            .replicas()
            .into_iter()
            .filter(|&other| other != index && self.is_unreliable(other));
        !self.logs[index].replaced && others.count() < usize::from(self.profile.logs) / 2
    }

    pub fn mark_damaged(&mut self, node: Node) {
        let machine = self.machine(node);
        (machine.damaged, machine.may_fail) = (true, true);
        if let Node::Projection(index) = node {
            self.checker.borrow_mut().projections.damage(index);
        }
    }

    fn flip_a_bit(&mut self, node: Node) -> bool {
        let disk = self.machine(node).disk.clone();
        let names = disk.list().unwrap_or_default();
        let Some(name) = names.choose(&mut self.rng) else { return false };
        // Aim at what has been written, not at a preallocated end.
        let bytes = disk.read(name).ok().flatten().unwrap_or_default();
        let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return false };
        self.mark_damaged(node);
        disk.flip_bit(name, self.rng.random_range(0..=last as u64), self.rng.random())
    }

    /// Stops the node and gives it another disk. Its marker stays unless the machine reboots.
    pub fn swap_disk(&mut self, node: Node, disk: SimDisk, rebooted: bool) {
        self.stop(node, rebooted);
        self.machine(node).disk = disk;
        match node {
            Node::Log(index) => self.logs[index].forgetful = true,
            Node::Projection(index) => self.checker.borrow_mut().projections.disk_replaced(index),
        }
    }

    fn swap_disk_at_random(&mut self, node: Node, disk: SimDisk) {
        let rebooted = self.rng.random();
        self.swap_disk(node, disk, rebooted);
        self.crash(node, false);
    }

    /// Starts a replacement on a new machine, while the old process goes on running.
    fn double(&mut self, node: Node) -> bool {
        let Node::Log(index) = node else { return false };
        let mut new = LogNode::blank(&mut self.rng, &self.profile, self.logs[index].id);
        if self.rng.random() {
            new.machine.disk = self.logs[index].machine.disk.copy(self.rng.random());
        }
        (new.forgetful, new.machine.damaged) = (true, self.logs[index].machine.damaged);
        new.machine.may_fail = new.machine.damaged;
        self.logs[index].replaced = true;
        self.logs.push(new);
        let (old, node) = (node, Node::Log(self.logs.len() - 1));
        self.start(node);
        // Each other node reaches one of the two, or both.
        for other in self.nodes() {
            let hidden = [Some(node), Some(old), None][self.rng.random_range(0..3)];
            let routes =
                hidden.iter().flat_map(|&end| [(other, end), (end, other)]).collect::<Vec<_>>();
            self.network.cut.extend(&routes);
            self.later(Undo::Mend(routes));
        }
        self.schedule(self.profile.outage * 2, Event::Undo(Undo::Retire(old)));
        true
    }

    pub(crate) fn undo(&mut self, undo: Undo) {
        match undo {
            // What is still broken after healing stays broken.
            _ if self.profile.faults.is_empty() => {}
            Undo::Resume(node) => self.resume(node),
            Undo::Mend(routes) => self.network.cut.retain(|route| !routes.contains(route)),
            Undo::MendDisk(node) => self.mend_disk(node),
            Undo::Restore(node, copy) => {
                if self.may_forget(node) {
                    self.note(|| format!("FAULT {node:?} gets its old disk back"));
                    self.swap_disk_at_random(node, copy);
                }
            }
            Undo::Retire(node) => self.retire(node),
        }
    }

    /// Restarts a replica that handed over, or ends a doubled one for good.
    pub fn retire(&mut self, node: Node) {
        self.machine(node).kept_down |=
            matches!(node, Node::Log(index) if self.logs[index].replaced);
        self.crash(node, false);
    }

    pub fn mend_disk(&mut self, node: Node) {
        self.machine(node).disk_time = self.profile.disk_time;
        self.machine(node).disk.set_capacity(None);
    }
}
