//! After healing: an outage of every archive, and then the loss of most disks.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::Position;
use rand::seq::IndexedRandom;

use super::faults::Outage;
use crate::profile::pick;
use crate::workload::{Outcome, Program};
use crate::world::{Node, World};

const LIMIT: Duration = Duration::from_secs(10);

impl World {
    /// It leaves the cluster beyond repair, so it comes last.
    pub fn end_archived_run(&mut self) {
        if self.archives.is_none() {
            return;
        }
        self.check_trimmed_is_archived();
        let outage = pick(&mut self.rng, &[Outage::Silent, Outage::SeemsEmpty]);
        self.archives().sites.iter().for_each(|site| site.outage.store(outage as u8, Relaxed));
        let trimmed = self.archives().trimmed;
        self.check_commits();
        self.check_empty_replica_counts();
        assert_eq!(self.archives().trimmed, trimmed, "a replica trims with no archive in reach");
        // A lone replica refuses to start on an empty disk.
        if self.profile.logs > 1 {
            self.check_blank_majority_stays_blank();
        }
    }

    fn check_commits(&mut self) {
        let index = Some(self.random_member()).filter(|&it| !self.profile.caches(it)).unwrap_or(0);
        let receipt = self.transact(index, Program::put(0, 0));
        self.run_until(LIMIT * 2, |_| receipt.outcome().is_some());
        let has_committed = matches!(receipt.outcome(), Some(Outcome::Acknowledged(_)));
        let may_fail = self.projections[index].machine.damaged;
        assert!(has_committed || may_fail, "the archives' outage stops commits after healing");
    }

    fn check_empty_replica_counts(&mut self) {
        let leader = self.leader().and_then(|index| self.logs[index].replica.as_ref());
        let Some(status) = leader.map(|leader| leader.status()) else { return };
        let mut sound = self.replicas();
        sound.retain(|&index| status.sound.contains(&self.logs[index].id) && self.is_sound(index));
        // The leader may not yet have missed one that healing has cut off or paused for good.
        sound.retain(|&index| self.logs[index].machine.held.is_none());
        sound.retain(|&index| self.network.cut.iter().all(|link| link.0 != Node::Log(index)));
        if sound.len() > self.replicas().len() / 2 + 1 {
            let index = pick(&mut self.rng, &sound);
            self.come_back_with(Node::Log(index), &SimDisk::new(0));
            let counts = self.run_until(LIMIT, |world| world.is_sound(index));
            assert!(counts, "an empty replica needs the archives in order to count after healing");
        }
    }

    /// With floors, they would pass for used disks, and elect a leader that lacks the tail.
    fn check_blank_majority_stays_blank(&mut self) {
        let replicas = self.replicas();
        let lost: Vec<_> =
            replicas.choose_multiple(&mut self.rng, replicas.len() / 2 + 1).collect();
        for &index in &replicas {
            // A disk that is blank already would lose nothing, and a leader may have agreed to
            // fill it. That holds for one incarnation, which a reboot ends.
            let reboots = lost.contains(&&index) && self.last_held(index) == Position::ORIGIN;
            self.crash(Node::Log(index), reboots);
        }
        lost.iter().for_each(|&&index| self.come_back_with(Node::Log(index), &SimDisk::new(0)));
        self.run_for(Duration::from_secs(1));
        for &index in lost {
            let (id, last) = (self.logs[index].id, self.last_held(index));
            assert_eq!(last, Position::ORIGIN, "{id}'s blank disk was filled with no leader");
        }
    }

    fn last_held(&self, index: usize) -> Position {
        self.logs[index].replica.as_ref().map_or(Position::ORIGIN, |it| it.last().position)
    }
}
