//! Runs in which a site is lost, other replicas reboot, and an operator excuses the absent.
//!
//! The operator knows which disks have forgotten, and never says what is false. Most seeds do this
//! again and again among the other faults. The rest are drills in a healthy cluster, which bound the
//! wait after each excuse.

mod check;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use daybook_format::excuse::ExcuseId;
use daybook_format::probe::planted;
use daybook_log::{Account, Sighting, UnsafeExcuse, draw_up_excuse};
use daybook_projection::ReadAt;
use rand::Rng;
use rand::seq::SliceRandom;

pub use self::check::Excuses;
use crate::faults::FaultKind;
use crate::lone_fault::NO_PAUSE;
use crate::profile::{Plot, Profile, millis, pick, up_to};
use crate::witnesses::Witnessing;
use crate::workload::{Outcome, Program, Question, Receipt};
use crate::world::{Node, Route, World};

pub const EXCUSED_SEEDS: Range<u64> = 60_000_000_000_000..61_000_000_000_000;

/// From the excuse until every projection that runs has written, read, and asked who looked.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// No operator is quicker, and by then the projections have stopped expecting the lost witnesses.
const REACTION: Duration = Duration::from_millis(1200);

impl Profile {
    pub fn excused(rng: &mut impl Rng) -> Self {
        let mut profile = match rng.random_range(0..8) {
            0 => return Self::excuse_drill(rng),
            1..5 => Self::witnessed(rng),
            _ => Self::mixed(rng).into_storm(rng),
        };
        // Fewer of the other faults leave more excuses true, and let more of them be used.
        profile.fault_gap *= pick(rng, &[1, 5, 25]);
        profile.faults.push((FaultKind::PowerLoss, 1));
        let (logs, projections) = (pick(rng, &[3, 5, 5]), profile.projections.min(4));
        Self { plot: Plot::LostSites, logs, projections, ..profile }
    }

    fn excuse_drill(rng: &mut impl Rng) -> Self {
        Self {
            plot: Plot::ExcuseDrill,
            projections: 3,
            site_round_trip: millis(rng, &[0, 2, 40]),
            request_gap: Duration::from_millis(30),
            witnessing: Some(Witnessing::usual()),
            ..Self::lone_fault(rng)
        }
    }
}

impl World {
    /// Takes as long as the profile's other faults do.
    pub fn lose_sites(&mut self) {
        let end = self.now + self.profile.duration;
        while self.now < end {
            self.rest(self.profile.outage.max(Duration::from_millis(300)));
            self.lose_a_site();
        }
    }

    fn rest(&mut self, longest: Duration) {
        let time = up_to(&mut self.rng, longest);
        self.run_for(time);
    }

    /// The site, which is a minority and often has the leader, and then the other replicas.
    fn draw_site(&mut self) -> (Vec<usize>, Vec<usize>) {
        let (mut site, leader) = (self.replicas(), self.leader().filter(|_| self.rng.random()));
        site.shuffle(&mut self.rng);
        site.sort_by_key(|&index| Some(index) != leader);
        let size = site.len() / 2 - usize::from(site.len() > 3 && self.rng.random_ratio(1, 4));
        let others = site.split_off(size);
        (site, others)
    }

    /// Cuts these replicas off from every other node.
    fn cut_off(&mut self, group: &[usize]) -> Vec<Route> {
        let (inside, outside): (Vec<_>, Vec<_>) = (self.nodes().into_iter())
            .partition(|node| matches!(node, Node::Log(index) if group.contains(index)));
        let pairs = inside.iter().flat_map(|&one| outside.iter().map(move |&other| (one, other)));
        let routes: Vec<_> = pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect();
        self.network.cut.extend(&routes);
        routes
    }

    fn switch_off(&mut self, node: Node) {
        self.machine(node).kept_down = true;
        self.stop(node, true);
    }

    fn switch_on(&mut self, node: Node) {
        self.machine(node).kept_down &=
            matches!(node, Node::Log(index) if self.logs[index].replaced);
        self.resume(node);
        self.start(node);
    }

    /// Reboots the first of these replicas, and perhaps more of them.
    fn reboot_some(&mut self, replicas: &[usize]) {
        let count = pick(&mut self.rng, &[1, 1, 2, replicas.len()]);
        for &index in &replicas[..count] {
            self.stop(Node::Log(index), true);
            self.rest(Duration::from_millis(5));
            self.start(Node::Log(index));
        }
    }

    fn lose_a_site(&mut self) {
        let (site, mut others) = self.draw_site();
        let moment = self.profile.outage.min(Duration::from_millis(400));
        let weakest = Node::Log(others[0]);
        self.back_up(weakest);
        // The last writes are then only in the site and on the replica that reboots first.
        let lagging = if self.rng.random_bool(0.7) { site.len() } else { 0 };
        let mut lag = self.cut_off(&others[others.len() - lagging..]);
        self.rest(moment / 2);

        self.note(|| format!("FAULT the site of {site:?} is lost"));
        *self.tally.faults.entry("lost-site").or_default() += 1;
        let (nodes, mut cuts) = (site.iter().map(|&index| Node::Log(index)), Vec::new());
        match self.rng.random_range(0..6) {
            0 => cuts = self.cut_off(&site),
            1 => nodes.clone().for_each(|node| self.pause(node)),
            // Only the operator cannot reach it.
            2 => {}
            _ => nodes.clone().for_each(|node| self.switch_off(node)),
        }
        lag.retain(|route| !cuts.contains(route));
        for _ in 0..self.rng.random_range(1..=3) {
            self.reboot_some(&others);
            self.maybe_forget(weakest);
            let mends_late = self.rng.random_ratio(1, 3);
            lag.drain(..).for_each(|route| match mends_late {
                true => cuts.push(route),
                false => self.mend_route(route),
            });
            self.rest(moment);
            _ = self.excuse(&site);
            self.rest(moment / 8);
            self.maybe_forget(weakest);
            self.rest(moment * 2);
            others.shuffle(&mut self.rng);
            if self.rng.random() {
                cuts.drain(..).for_each(|route| self.mend_route(route));
                self.rest(moment * 2);
            }
        }
        cuts.into_iter().for_each(|route| self.mend_route(route));
        nodes.for_each(|node| self.switch_on(node));
    }

    fn maybe_forget(&mut self, node: Node) {
        use FaultKind::*;
        if self.rng.random_ratio(1, 5) {
            let kind = pick(&mut self.rng, &[OlderDisk, OlderDisk, EmptyDisk, Doubled]);
            self.strike(kind, node);
            self.start(node);
        }
    }

    /// Does what `daybook excuse` does, if it would be true. Returns whether it did.
    fn excuse(&mut self, site: &[usize]) -> Result<bool, UnsafeExcuse> {
        let excused: Vec<_> = site.iter().map(|&index| self.logs[index].id).collect();
        let (replicas, count) = (self.replicas(), usize::from(self.profile.logs));
        let is_absent = |index: usize| excused.contains(&self.logs[index].id);
        let doubted = replicas.iter().filter(|&&it| is_absent(it) || self.is_unreliable(it));
        if doubted.count() > count / 2 && !planted("excuse-is-false") {
            return Ok(false);
        }
        let sightings = self.sightings();
        let mut others: Vec<_> = replicas.into_iter().filter(|&it| !is_absent(it)).collect();
        let account =
            |&index: &usize| Some((self.logs[index].id, self.account(index, &sightings)?));
        let accounts: BTreeMap<_, _> = others.iter().filter_map(account).collect();
        let id = ExcuseId(self.rng.random());
        let draw_up = |torn: &[_]| draw_up_excuse(id, count, &excused, torn, &accounts, &sightings);
        // The disks that have been damaged are among the doubted, so the other bad ends were torn.
        let excuse = draw_up(&[]).or_else(|refusal| match refusal {
            UnsafeExcuse::DroppedEnd(torn) => draw_up(&torn),
            _ => Err(refusal),
        });
        let is_called_false =
            matches!(excuse, Err(UnsafeExcuse::Beyond { .. } | UnsafeExcuse::Contradicted { .. }));
        assert!(!is_called_false, "a true excuse was refused: {excuse:?}");
        let (excuse, reason) = (excuse?, format!("the site has no power, ticket {}", id.0));
        self.note(|| format!("OPERATOR {excuse:?}"));
        *self.tally.faults.entry("excuse").or_default() += 1;
        self.excuses.given.push((excuse.clone(), reason.clone()));
        others.shuffle(&mut self.rng);
        for index in others {
            let log = &mut self.logs[index];
            if let Some(replica) = log.replica.as_mut().filter(|_| log.machine.held.is_none()) {
                _ = replica.accept_excuse(excuse.clone(), reason.clone());
            }
            self.rest(self.profile.weather.latency * 2);
        }
        Ok(true)
    }

    fn sightings(&self) -> Vec<Sighting> {
        let sighting = |index: usize| {
            let tip = self.projections[index].projection()?.view().tip();
            let by = format!("proj{}", index + 1);
            Some(Sighting { by, position: tip.position, hash: Some(tip.hash) })
        };
        self.members().into_iter().filter_map(sighting).collect()
    }

    fn account(&self, index: usize, sightings: &[Sighting]) -> Option<Account> {
        let log = Some(&self.logs[index]).filter(|log| log.machine.held.is_none())?;
        let positions: Vec<_> = sightings.iter().map(|it| it.position).collect();
        let mut account = log.replica.as_ref()?.account(&positions)?;
        if let Some(witness) = &log.witness.running {
            account.life = Some(witness.keeper().life());
            account.has_dropped_end |= witness.has_dropped_end();
            account.has_lost_ring = witness.keeper().has_lost_ring();
        }
        Some(account)
    }

    /// A site loses power, and twice over some of the other replicas reboot and it is excused.
    pub fn drill_excuses(&mut self) {
        self.logs.iter_mut().for_each(|log| log.machine.has_time_service = true);
        self.await_whole();
        self.start_load();
        self.run_for(Duration::from_millis(500));
        let (site, mut others) = self.draw_site();
        let mut lost: Vec<_> = site.iter().map(|&index| Node::Log(index)).collect();
        lost.extend(self.rng.random::<bool>().then_some(Node::Projection(0)));
        let mut live = self.members();
        live.retain(|&index| !lost.contains(&Node::Projection(index)));
        lost.iter().for_each(|&node| self.switch_off(node));
        for _ in 0..2 {
            let interval = millis(&mut self.rng, &[0, 100, 2000]);
            self.rest(interval);
            others.shuffle(&mut self.rng);
            self.reboot_some(&others);
            self.run_for(REACTION);
            // After ten seconds the projections refuse everything.
            let (commit, outage) =
                (self.checker.borrow().commit(), pick(&mut self.rng, &[0, 1, 11]));
            self.run_for(Duration::from_secs(outage));
            let is_stopped = self.checker.borrow().commit() == commit;
            let recorded = self.excuses.recorded;
            assert_eq!(self.excuse(&site), Ok(true), "a healthy majority was not vouched for");
            self.expect_service_soon(&live);
            let is_recorded = self.excuses.recorded > recorded;
            assert!(is_recorded, "an excuse was not recorded; the log had stopped: {is_stopped}");
            let is_sound = |world: &Self| others.iter().all(|&index| world.is_sound(index));
            assert!(self.run_until(LONGEST_WAIT * 2, is_sound), "a vouched replica stays in doubt");
        }
        lost.into_iter().for_each(|node| self.switch_on(node));
        self.await_whole();
        self.check_whole();
        self.check_records_commit();
    }

    /// A client that is refused tries again, since a projection may not yet have heard the leader.
    fn expect_service_soon(&mut self, projections: &[usize]) {
        let end = self.now + LONGEST_WAIT;
        let send = |world: &mut Self, (via, writes): (usize, bool)| match writes {
            true => world.transact(via, Program::put(via as u32, 0)),
            false => world.read(via, ReadAt::Fresh, Question::Row(0), NO_PAUSE),
        };
        let requests = projections.iter().flat_map(|&via| [(via, true), (via, false)]);
        let mut waiting: Vec<(_, Receipt)> = requests.map(|it| (it, send(self, it))).collect();
        projections.iter().for_each(|&via| self.ask_who_looked(via));
        while !waiting.is_empty() || projections.iter().any(|&via| self.is_at_barrier(via)) {
            assert!(self.now < end, "not all was served {LONGEST_WAIT:?} after an excuse");
            self.run_for(Duration::from_millis(10));
            waiting.retain_mut(|(request, receipt)| match receipt.outcome() {
                Some(Outcome::Acknowledged(_) | Outcome::Answered(_)) => false,
                Some(_) => {
                    *receipt = send(self, *request);
                    true
                }
                None => true,
            });
        }
    }
}
