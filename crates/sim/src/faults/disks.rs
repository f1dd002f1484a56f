//! Disks that fill, decay, or come back empty or old, and the budget for those that forget.

use daybook_disk::{Disk, SimDisk};
use daybook_format::LogId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::check::sql::Loss;
use crate::profile::pick;
use crate::world::{Node, World};

impl World {
    /// The replicas for which a replaced process may still answer.
    pub fn doubled(&self) -> impl Iterator<Item = LogId> {
        self.logs.iter().filter(|old| old.replaced && !old.machine.kept_down).map(|old| old.id)
    }

    /// Whether this machine's log replica cannot be relied on to hold what it acknowledged.
    pub fn is_unreliable(&self, index: usize) -> bool {
        let log = &self.logs[index];
        let doubled = self.doubled().any(|id| id == log.id);
        log.forgetful || log.machine.damaged || doubled || self.has_forgotten_records(index)
    }

    /// Whether a majority of the log replicas would still be reliable if this node were not.
    pub(super) fn may_forget(&self, node: Node) -> bool {
        let Node::Log(index) = node else { return true };
        let others = self.replicas().into_iter().filter(|&other| other != index);
        let unreliable = others.filter(|&other| self.is_unreliable(other)).count();
        !self.logs[index].replaced && unreliable < usize::from(self.profile.logs) / 2
    }

    pub fn mark_damaged(&mut self, node: Node) {
        self.machine(node).damaged = true;
        if let Node::Projection(index) = node {
            self.projections[index].needs_repair = true;
            self.checker.borrow_mut().projections.damage(index);
        }
    }

    pub(super) fn flip_a_bit(&mut self, node: Node) -> bool {
        let names = self.machine(node).disk.list().unwrap_or_default();
        // The newest files are the few that are read at every start, so aim at them more often.
        let newest = if self.rng.random_bool(0.3) { names.len().saturating_sub(5) } else { 0 };
        names[newest..].choose(&mut self.rng).is_some_and(|name| {
            let share = self.rng.random();
            self.flip_a_bit_in(node, name, share)
        })
    }

    /// Damages what a log replica's next start reads: its newest footer, or one of its last writes.
    pub(super) fn flip_a_bit_near_the_end(&mut self, node: Node) -> bool {
        let (ending, least_share) = pick(&mut self.rng, &[(".sealed", 0.99), (".open", 0.6)]);
        let share = self.rng.random_range(least_share..1.0);
        let mut names = self.machine(node).disk.list().unwrap_or_default();
        names.retain(|name| name.ends_with(ending));
        names.iter().rev().any(|name| self.flip_a_bit_in(node, name, share))
    }

    /// `share` says how far into the file, from 0 to 1.
    pub fn flip_a_bit_in(&mut self, node: Node, name: &str, share: f64) -> bool {
        let disk = self.machine(node).disk.clone();
        // Aim at what has been written, not at a preallocated end.
        let bytes = disk.read(name).ok().flatten().unwrap_or_default();
        let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return false };
        self.mark_damaged(node);
        disk.flip_bit(name, ((last + 1) as f64 * share) as u64, self.rng.random())
    }

    pub fn fill_disk(&mut self, node: Node, spare_bytes: u64) {
        let machine = self.machine(node);
        machine.disk.set_capacity(Some(machine.disk.used_bytes() + spare_bytes));
        machine.full = true;
    }

    pub fn mend_disk(&mut self, node: Node) {
        let usual = self.profile.disk_time;
        let machine = self.machine(node);
        (machine.disk_time, machine.full, machine.flaky) = (usual, false, false);
        machine.disk.set_capacity(None);
    }

    /// Copies the node's disk as it is now, and keeps the copy for later faults.
    pub fn back_up(&mut self, node: Node) -> SimDisk {
        let machine = self.machine(node);
        let copy = machine.disk.copy(0);
        machine.backups.push(copy.clone());
        copy
    }

    pub(super) fn restore_a_backup(&mut self, node: Node) -> bool {
        let backups = self.machine(node).backups.clone();
        backups.choose(&mut self.rng).map(|backup| self.come_back_with(node, backup)).is_some()
    }

    /// Stops the node and gives it a copy of `disk`. Its marker stays unless the machine reboots.
    pub fn swap_disk(&mut self, node: Node, disk: &SimDisk, rebooted: bool) {
        self.stop(node, rebooted);
        let copy = disk.copy(self.rng.random());
        (self.machine(node).disk, self.machine(node).full) = (copy, false);
        match node {
            Node::Log(index) => {
                self.logs[index].forgetful = true;
                self.checker
                    .borrow_mut()
                    .records
                    .lost
                    .append(&mut self.logs[index].witness.remembered);
            }
            Node::Projection(index) => {
                self.checker.borrow_mut().projections.disk_replaced(index);
                self.lose_records(index, Loss::Folder, disk.used_bytes() > 0);
            }
        }
    }

    pub(crate) fn come_back_with(&mut self, node: Node, disk: &SimDisk) {
        let rebooted = self.rng.random();
        self.swap_disk(node, disk, rebooted);
        self.crash(node, false);
    }
}
