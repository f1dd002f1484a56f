//! Breaking things, within what the promises cover.
//!
//! Any number of nodes may stop, pause or be cut off. Only a minority of the log replicas may
//! be old, blank, doubled or damaged at one time.

mod ambush;
mod disks;
mod files;
mod members;
mod slowness;

use std::collections::BTreeSet;
use std::time::Duration;

use daybook_disk::{SimDisk, WriteFault};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::profile::{pick, up_to};
use crate::world::{Event, Node, Route, Work, World};
pub use ambush::Ambush;
pub use slowness::Slowness;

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
    MoveLead "move-lead",
    Pause "pause",
    Isolate "isolate",
    Split "split",
    CutOneWay "cut-one-way",
    CutAtRandom "cut-at-random",
    Clog "clog",
    ClogAtRandom "clog-at-random",
    SlowLink "slow-link",
    NarrowLink "narrow-link",
    Starve "starve",
    ClockJump "clock-jump",
    SlowDisk "slow-disk",
    FullDisk "full-disk",
    FailedSync "failed-sync",
    FailedReads "failed-reads",
    FlippedBit "flipped-bit",
    SpoiledWrite "lost-or-misdirected-write",
    DamagedWhileCutOff "damaged-while-cut-off",
    WholeFile "whole-file",
    EmptyDisk "empty-disk",
    SmallEmptyDisk "small-empty-disk",
    OldDisk "old-disk",
    OlderDisk "older-disk",
    Doubled "doubled-replica",
    ReplaceReplica "replace-replica",
    AddProjection "add-projection",
    RemoveProjection "remove-projection",
    LoseDonor "lose-donor",
    Ambush "ambush",
}

/// What happens when a fault's time is up.
pub enum Undo {
    Resume(Node),
    Mend(Vec<Route>),
    MendDisk(Node),
    SpeedUp(Node),
    /// The second half of an old-disk fault: the copy taken earlier comes back.
    Restore(Node, SimDisk),
    /// The second half of a fault that began by copying the folder.
    SlipWithFiles(Node),
    Retire(Node),
    /// The second half of a fault that began by cutting these routes.
    DamageEnd(Node, Vec<Route>),
}

impl World {
    /// Injects the profile's faults from now on, until they are cleared from it.
    pub fn start_faults(&mut self) {
        self.schedule(Duration::ZERO, Event::Fault);
    }

    pub(crate) fn next_fault(&mut self) {
        let Some(kind) = self.draw_fault() else { return };
        let gap = up_to(&mut self.rng, self.profile.fault_gap * 2);
        self.schedule(gap, Event::Fault);
        let node = self.victim();
        self.strike(kind, node);
    }

    fn draw_fault(&mut self) -> Option<FaultKind> {
        let drawn = self.profile.faults.choose_weighted(&mut self.rng, |fault| fault.1);
        drawn.ok().map(|fault| fault.0)
    }

    pub(crate) fn strike(&mut self, kind: FaultKind, node: Node) {
        if !self.profile.faults.is_empty() && self.inject(kind, node) {
            self.note(|| format!("FAULT {kind:?} at {node:?}"));
            *self.tally.faults.entry(kind.name()).or_default() += 1;
        }
    }

    fn victim(&mut self) -> Node {
        match (self.rng.random_range(0..3), self.leader()) {
            (0, Some(leader)) => Node::Log(leader),
            (2, _) if !self.profile.stormy => Node::Projection(self.random_member()),
            _ => {
                let replicas = self.replicas();
                Node::Log(pick(&mut self.rng, &replicas))
            }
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
                self.machine(node).may_fail_io = true;
                self.machine(node).crash_cuts_power = self.rng.random();
            }
            FaultKind::HandOver => return self.hand_over(node),
            FaultKind::MoveLead => return self.move_lead(node, daybook_log::Input::HandOverTo),
            FaultKind::Pause => {
                self.pause(node);
                self.later(Undo::Resume(node));
            }
            FaultKind::Isolate
            | FaultKind::Split
            | FaultKind::CutOneWay
            | FaultKind::CutAtRandom => {
                let routes = self.draw_routes(kind, node);
                self.network.cut.extend(&routes);
                self.later(Undo::Mend(routes));
            }
            // Each route opens again at a time of its own.
            FaultKind::Clog | FaultKind::ClogAtRandom => {
                for route in self.draw_routes(kind, node) {
                    self.network.clogged.entry(route).or_default();
                    self.later(Undo::Mend(vec![route]));
                }
            }
            FaultKind::SlowLink | FaultKind::NarrowLink | FaultKind::Starve => {
                let how = match kind {
                    FaultKind::SlowLink => {
                        Slowness::Delay(Duration::from_millis(pick(&mut self.rng, &[30, 150])))
                    }
                    FaultKind::NarrowLink => {
                        Slowness::Bandwidth(pick(&mut self.rng, &[200_000, 2_000_000]))
                    }
                    _ => Slowness::Starved,
                };
                self.slow_down(node, how);
                self.later(Undo::SpeedUp(node));
            }
            FaultKind::ClockJump => {
                let reach = pick(&mut self.rng, &[100_000, 10_000_000, 400 * 86_400_000_000]);
                self.machine(node).wall_offset_micros = self.rng.random_range(-reach..=reach);
            }
            FaultKind::SlowDisk => {
                let millis = pick(&mut self.rng, &[30, 300]);
                self.machine(node).disk_time = Duration::from_millis(millis);
                self.later(Undo::MendDisk(node));
            }
            FaultKind::FullDisk => {
                let spare_bytes = self.rng.random_range(0..2000);
                self.fill_disk(node, spare_bytes);
                self.later(Undo::MendDisk(node));
            }
            FaultKind::FailedSync => {
                disk.fail_next_sync();
                self.machine(node).may_fail_io = true;
            }
            FaultKind::FailedReads => {
                self.machine(node).flaky = true;
                self.later(Undo::MendDisk(node));
            }
            FaultKind::OldDisk => {
                let copy = self.back_up(node);
                self.later(Undo::Restore(node, copy));
            }
            FaultKind::WholeFile if matches!(node, Node::Log(_)) => {
                self.back_up(node);
                self.later(Undo::SlipWithFiles(node));
            }
            FaultKind::WholeFile => return false,
            FaultKind::AddProjection => return self.add_random_projection(),
            FaultKind::RemoveProjection => return self.remove_random_projection(),
            FaultKind::LoseDonor => return self.doom_next_copy(node),
            FaultKind::Ambush => self.lay_ambush(),
            _ if !self.may_forget(node) => return false,
            FaultKind::FlippedBit => return self.flip_a_bit(node),
            FaultKind::SpoiledWrite => {
                let fault = pick(&mut self.rng, &[WriteFault::Lost, WriteFault::Misdirected]);
                disk.spoil_next_write(fault);
                self.mark_damaged(node);
            }
            FaultKind::EmptyDisk => self.come_back_with(node, &SimDisk::new(0)),
            FaultKind::SmallEmptyDisk => {
                self.come_back_with(node, &SimDisk::new(0));
                let spare_bytes = self.rng.random_range(2000..40_000);
                self.fill_disk(node, spare_bytes);
                self.later(Undo::MendDisk(node));
            }
            FaultKind::DamagedWhileCutOff => {
                // Its clients still reach it, so a leader gathers entries that never commit.
                let mut routes = self.draw_routes(FaultKind::Isolate, node);
                routes.retain(|route| matches!(route, (Node::Log(_), Node::Log(_))));
                self.network.cut.extend(&routes);
                self.later(Undo::DamageEnd(node, routes));
            }
            FaultKind::OlderDisk => return self.restore_a_backup(node),
            FaultKind::Doubled => return self.double(node),
            FaultKind::ReplaceReplica => return self.replace_replica(node),
        }
        true
    }

    fn hand_over(&mut self, node: Node) -> bool {
        let Node::Log(index) = node else { return false };
        self.logs[index].handing_over = true;
        self.work(node, Work::Log(daybook_log::Input::HandOver));
        self.later(Undo::Retire(node));
        true
    }

    pub fn move_lead(
        &mut self,
        heir: Node,
        ask: fn(daybook_format::LogId) -> daybook_log::Input,
    ) -> bool {
        let (Node::Log(heir), Some(leader)) = (heir, self.leader()) else { return false };
        self.work(Node::Log(leader), Work::Log(ask(self.logs[heir].id)));
        true
    }

    fn draw_routes(&mut self, kind: FaultKind, node: Node) -> Vec<Route> {
        let nodes = self.nodes();
        let side: BTreeSet<Node> = nodes.iter().copied().filter(|_| self.rng.random()).collect();
        let (outward, inward) = pick(&mut self.rng, &[(true, false), (false, true), (true, true)]);
        let routes = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to)));
        let chosen = routes.filter(|(from, to)| match kind {
            FaultKind::Isolate => node == *from || node == *to,
            FaultKind::Split => side.contains(from) != side.contains(to),
            FaultKind::CutOneWay => node == if inward { *to } else { *from },
            FaultKind::Clog => (outward && node == *from) || (inward && node == *to),
            _ => self.rng.random_bool(0.3),
        });
        chosen.collect()
    }

    pub(crate) fn undo(&mut self, undo: Undo) {
        match undo {
            // What is still broken after healing stays broken.
            _ if self.profile.faults.is_empty() => {}
            Undo::Resume(node) => self.resume(node),
            Undo::Mend(routes) => routes.into_iter().for_each(|route| self.mend_route(route)),
            Undo::SpeedUp(node) => self.speed_up(node),
            Undo::MendDisk(node) => self.mend_disk(node),
            Undo::Restore(node, copy) => {
                if self.may_forget(node) {
                    self.note(|| format!("FAULT {node:?} gets its old disk back"));
                    self.come_back_with(node, &copy);
                }
            }
            Undo::SlipWithFiles(node) if self.may_forget(node) => self.slip_with_files(node),
            Undo::SlipWithFiles(_) => {}
            Undo::Retire(node) => self.retire(node),
            Undo::DamageEnd(node, routes) => {
                if self.may_forget(node) && self.flip_a_bit_near_the_end(node) {
                    self.crash(node, false);
                }
                self.later(Undo::Mend(routes));
            }
        }
    }
}
