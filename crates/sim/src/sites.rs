//! Clusters whose nodes know their sites. Whole sites fail and return, and the others must serve
//! throughout. The feeds must then go home, and the lead to the best site that can keep it, without
//! haste and without going back and forth.

use std::ops::Range;
use std::time::Duration;

use daybook_format::{LogId, ProjectionId, Time};
use daybook_log::{Ranks, Timing};
use daybook_projection::Placement;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::faults::Slowness;
use crate::profile::{Plot, Profile, millis, pick, up_to};
use crate::workload::Program;
use crate::world::{Node, World};

pub const SITE_SEEDS: Range<u64> = 9_000_000_000_000..10_000_000_000_000;

/// Within this, a fault has had its effect on the lead and on the feeds.
const SETTLING: Duration = Duration::from_secs(3);
/// The lead is looked at this often.
const GLANCE: Duration = Duration::from_millis(500);
/// A replica's clock may be this much faster than the simulator's, and its news so much older.
const SLACK: Duration = Duration::from_secs(1);
const CROWD: u16 = 48;
const MOST_FEEDS: usize = 18;

#[derive(Clone, Copy, Debug)]
enum Trouble {
    PowerCut,
    /// From both of the others.
    CutOff,
    /// Its replicas and another site's projections do not hear each other.
    OutOfReach,
    /// All that its replicas send is late.
    Slow,
    /// It is cut off for a moment, too often ever to count as healthy.
    Flickers,
    /// It is cut off each time that it has got the lead.
    FailsAsLeader,
}

impl Profile {
    pub fn with_sites(rng: &mut impl Rng) -> Self {
        let mut sites = vec![0, 1, 2];
        sites.shuffle(rng);
        sites.truncate(rng.random_range(1..=3));
        let calm = Self { site_round_trip: millis(rng, &[0, 2, 40]), ..Self::lone_fault(rng) };
        match rng.random_range(0..8) {
            0 => Self {
                plot: Plot::Sites,
                logs: 5,
                projections: CROWD,
                site_round_trip: Duration::ZERO,
                preferred_sites: rng.random_bool(0.3).then(Vec::new),
                ..calm
            },
            1..4 => Self { preferred_sites: Some(sites), ..Self::mixed(rng) },
            _ => Self {
                plot: Plot::Sites,
                projections: pick(rng, &[3, 4, 6]),
                preferred_sites: Some(sites),
                ..calm
            },
        }
    }

    fn label(&self, node: Node) -> Option<usize> {
        self.preferred_sites.as_ref().map(|_| node.site())
    }

    fn labels_of_logs(&self) -> impl Iterator<Item = Option<usize>> {
        (0..self.logs.into()).map(|index| self.label(Node::Log(index)))
    }

    pub fn ranks(&self) -> Ranks {
        Ranks::new(self.labels_of_logs(), self.preferred_sites.as_deref().unwrap_or_default())
    }

    /// Among many faults it is short, so that its handovers meet them.
    pub fn preference_wait(&self) -> Duration {
        match self.plot {
            Plot::ManyFaults => Duration::from_millis(200),
            _ => Timing::default().preference,
        }
    }
}

impl World {
    /// Tells a projection that has just started the members' sites, as its node would.
    pub fn tell_placement(&mut self, node: Node) {
        let Node::Projection(index) = node else { return };
        let Some(projection) = self.projections[index].projection() else { return };
        let label = |id: ProjectionId| (id, self.profile.label(Node::Projection(id.index())));
        let members = Vec::from_iter(self.member_ids().into_iter().map(label));
        let logs = Vec::from_iter(self.profile.labels_of_logs());
        projection.place(Placement::new(projection.config().id, &logs, &members));
    }

    pub fn suffer_faults_of_sites(&mut self) {
        use Trouble::*;
        if self.profile.projections == CROWD {
            return self.suffer_crowd();
        }
        let wait = self.profile.preference_wait();
        // Otherwise the loss of a site would leave too few right clocks.
        self.logs.iter_mut().for_each(|log| log.machine.has_time_service = true);
        self.await_whole();
        self.expect_all_at_home(wait);
        let trouble =
            pick(&mut self.rng, &[PowerCut, CutOff, OutOfReach, Slow, Flickers, FailsAsLeader]);
        let (leading, any) = (self.leading_site(), self.rng.random_range(0..3));
        let site =
            if matches!(trouble, PowerCut | CutOff) && self.rng.random() { any } else { leading };
        self.note(|| format!("FAULT {trouble:?} at site {site}"));
        *self.tally.faults.entry("site-fault").or_default() += 1;
        let nodes = Vec::from_iter(self.nodes().into_iter().filter(|it| it.site() == site));
        let logs = Vec::from_iter(nodes.iter().copied().filter(|it| matches!(it, Node::Log(_))));
        let mut elsewhere = self.members();
        elsewhere.retain(|&it| Node::Projection(it).site() != site);

        let mut wait_for_return = wait;
        match trouble {
            PowerCut => nodes.iter().for_each(|&node| self.stop(node, true)),
            CutOff | Flickers | FailsAsLeader => self.cut_off_site(site),
            OutOfReach => {
                let lost = elsewhere.iter().map(|&it| Node::Projection(it));
                let lost = lost.filter(|it| it.site() == (site + 1) % 3);
                let routes = lost.flat_map(|a| logs.iter().flat_map(move |&b| [(a, b), (b, a)]));
                self.network.cut.extend(routes);
            }
            Slow => {
                let delay = Duration::from_millis(30) + self.longest_round_trip() * 2;
                logs.iter().for_each(|&log| self.slow_down(log, Slowness::Delay(delay)));
            }
        }
        self.expect_service(&elsewhere, SETTLING, &mut 0);
        assert_ne!(self.leading_site(), site, "the lead stayed in a site that is {trouble:?}");
        match trouble {
            Flickers => self.flicker(site, wait),
            FailsAsLeader => wait_for_return = self.fail_as_leader(site, wait),
            _ => self.expect_lead_away_from(site, wait + SETTLING),
        }

        self.note(|| format!("site {site} is back"));
        self.mend_network();
        nodes.iter().for_each(|&node| self.speed_up(node));
        nodes.iter().for_each(|&node| self.start(node));
        self.expect_lead_away_from(site, wait_for_return - SLACK);
        self.expect_all_at_home(wait_for_return);
        self.check_whole();
    }

    fn leading_site(&self) -> usize {
        Node::Log(self.leader().expect("most sites are sound, so some replica leads")).site()
    }

    fn rank(&self, site: usize) -> u8 {
        self.profile.ranks().of(LogId(site as u8))
    }

    fn cut_off_site(&mut self, site: usize) {
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.nodes().into_iter().partition(|it| it.site() == site);
        let routes =
            inside.iter().flat_map(|&a| outside.iter().flat_map(move |&b| [(a, b), (b, a)]));
        self.network.cut.extend(routes);
    }

    /// Runs under a light load.
    fn glance(&mut self) {
        let via = self.random_member();
        self.transact(via, Program::put(0, 0));
        self.run_for(GLANCE);
    }

    /// Meanwhile the lead may only rise in rank, and no replica of `site` may seek it.
    fn expect_lead_away_from(&mut self, site: usize, time: Duration) {
        let (end, mut led) = (self.now + time, (self.term(), self.leading_site()));
        while self.now + GLANCE <= end {
            self.glance();
            if self.term() != led.0 {
                self.run_for(GLANCE);
                let to = self.leading_site();
                assert!(
                    to != site && self.rank(to) < self.rank(led.1),
                    "the lead went from site {} to {to}, while {site} had not been healthy for long",
                    led.1
                );
                led = (self.term(), to);
            }
        }
    }

    fn flicker(&mut self, site: usize, wait: Duration) {
        for _ in 0..3 {
            self.mend_network();
            let healthy = wait / 2 + up_to(&mut self.rng, wait / 3);
            self.expect_lead_away_from(site, healthy);
            self.cut_off_site(site);
            self.expect_lead_away_from(site, Duration::from_secs(1));
        }
    }

    /// Returns how long the site must then be healthy.
    fn fail_as_leader(&mut self, site: usize, wait: Duration) -> Duration {
        self.mend_network();
        self.expect_all_at_home(wait);
        if self.leading_site() != site {
            return wait;
        }
        self.cut_off_site(site);
        self.run_for(SETTLING);
        let is_preferred = self.rank(site) < self.rank(self.leading_site());
        if is_preferred { wait * 2 } else { wait }
    }

    /// The sites that are sure to be placed well enough to keep the lead. With five replicas and wide
    /// links, the third site's lone one is just about as slow as its followers will bear.
    fn good_sites(&self) -> Range<usize> {
        if self.profile.site_round_trip > Duration::from_millis(2) { 0..2 } else { 0..3 }
    }

    /// Within `wait`, the lead is in the best site. The feeds come from their own, and all is at rest.
    fn expect_all_at_home(&mut self, wait: Duration) {
        let best = self.good_sites().map(|site| self.rank(site)).min().expect("there are sites");
        let end = self.now + wait + SETTLING;
        let is_home = |world: &Self| {
            world.leader().is_some_and(|it| world.rank(Node::Log(it).site()) <= best)
        };
        while !is_home(self) {
            assert!(self.now < end, "the lead did not go to the preferred site");
            self.glance();
        }
        // A projection that is fed from another site tries its own every 8 s at least.
        let end = self.now + Duration::from_secs(8) + SETTLING;
        while let Some((index, source)) = self.sources().find(|&(index, source)| {
            Node::Log(source.index()).site() != Node::Projection(index).site()
        }) {
            assert!(self.now < end, "proj{} is still fed by {source}, of another site", index + 1);
            self.glance();
        }
    }

    fn sources(&self) -> std::vec::IntoIter<(usize, LogId)> {
        let running = self.projections.iter().enumerate();
        let sources =
            running.filter_map(|(index, it)| Some((index, it.projection()?.status().source)));
        Vec::from_iter(sources).into_iter()
    }

    /// The projections are paused at random, and so take their sources for late. So do the followers.
    fn suffer_crowd(&mut self) {
        self.await_whole();
        self.run_for(SETTLING);
        *self.tally.faults.entry("crowd").or_default() += 1;
        let (mut paused, mut busiest) = (Vec::<(Time, Node)>::new(), Vec::new());
        for step in 0..1000 {
            let via = self.random_member();
            self.transact(via, Program::put(step, 0));
            let projections = [(); 2].map(|()| Node::Projection(self.random_member()));
            let follower = Some(self.rng.random_range(0..self.logs.len()))
                .filter(|&it| step % 40 == 0 && Some(it) != self.leader());
            for node in projections.into_iter().chain(follower.map(Node::Log)) {
                paused.push((self.now + up_to(&mut self.rng, Duration::from_millis(200)), node));
                self.pause(node);
            }
            self.run_for(Duration::from_millis(10));
            let now = self.now;
            paused.extract_if(.., |it| it.0 <= now).for_each(|(_, node)| self.resume(node));
            let feeds = |log| self.sources().filter(|it| it.1.index() == log).count();
            busiest.extend((0..self.logs.len()).map(feeds).max());
        }
        paused.into_iter().for_each(|(_, node)| self.resume(node));
        busiest.sort_unstable();
        let usual = busiest[busiest.len() * 9 / 10];
        assert!(
            usual <= MOST_FEEDS,
            "for a tenth of the time, one replica had {usual} feeds or more"
        );
        self.check_whole();
    }
}
