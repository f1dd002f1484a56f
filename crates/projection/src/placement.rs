//! How much a projection would like each log replica as its source: by site, and then by load.
//!
//! Each projection has an order of its own. So those that leave one source together spread over the
//! others, although all of them are told the same counts of feeds. The counts hold back those that
//! come later.

use daybook_format::probe::planted;
use daybook_format::{LogId, ProjectionId};

use crate::Projection;

/// So few feeds are no burden, and a projection does not wait to avoid them.
const FEW_FEEDS: usize = 8;

/// Where a projection stands among the log replicas and the other projections.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The replicas of its site, or all of them if that has none. Invariant: not empty.
    near: Vec<LogId>,
    /// How many of its neighbours, which are the projections with the same `near`, come before it.
    turn: usize,
    /// These two counts include this projection.
    neighbours: usize,
    projections: usize,
    logs: usize,
}

/// The lowest is the best source. The fields are in order of weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Demerit {
    pub is_far: bool,
    /// Its link is needed for commits.
    leads: bool,
    /// It already feeds as many as it should.
    pub is_crowded: bool,
    order: usize,
}

impl Demerit {
    /// Whether it is the better source whatever their loads.
    pub fn is_better_placed_than(self, other: Self) -> bool {
        (self.is_far, self.leads) < (other.is_far, other.leads)
    }
}

impl Projection {
    /// Takes up the members and their sites, at the next tick. Until then no node has a site.
    pub fn place(&self, placement: Placement) {
        self.0.desk.lock().new_placement = Some(placement);
    }
}

impl Placement {
    /// `logs` has the site of each replica, in order. `projections` may include `own`.
    pub fn new<S: PartialEq>(
        own: ProjectionId,
        logs: &[Option<S>],
        projections: &[(ProjectionId, Option<S>)],
    ) -> Self {
        let near_to = |site: Option<&S>| {
            let site = site.filter(|&it| logs.iter().flatten().any(|log| log == it));
            let is_near = |log: &LogId| site.is_none() || logs[log.index()].as_ref() == site;
            Vec::from_iter((0..logs.len() as u8).map(LogId).filter(is_near))
        };
        let site = projections.iter().find(|it| it.0 == own).and_then(|it| it.1.as_ref());
        let near = near_to(site.filter(|_| !planted("site-ignored-by-feeds")));
        let others = projections.iter().filter(|it| it.0 != own);
        let neighbours = others.clone().filter(|it| near_to(it.1.as_ref()) == near);
        Self {
            turn: neighbours.clone().filter(|it| it.0 < own).count(),
            neighbours: neighbours.count() + 1,
            projections: others.count() + 1,
            logs: logs.len(),
            near,
        }
    }

    /// For a cluster whose nodes have no sites.
    pub(crate) fn without_sites(own: ProjectionId, logs: u8, projections: &[ProjectionId]) -> Self {
        let projections = Vec::from_iter(projections.iter().map(|&id| (id, None)));
        Self::new(own, &vec![None::<()>; logs.into()], &projections)
    }

    /// The replicas over which its neighbours spread: the near followers, or else the leader.
    fn shared(&self, leader: Option<LogId>) -> impl Iterator<Item = LogId> + Clone {
        self.near.iter().copied().filter(move |&log| Some(log) != leader || self.near.len() == 1)
    }

    /// The replica that has this projection in its even share.
    pub(crate) fn home(&self, leader: Option<LogId>) -> LogId {
        self.shared(leader).cycle().nth(self.turn).expect("some replica is near")
    }

    /// The most feeds that `log` should have. That is its even share with one follower away, of all the
    /// projections or of those in its site, so that one fault leaves room for every feed.
    fn room(&self, leader: Option<LogId>, log: LogId) -> usize {
        let share = |feeds: usize, sources: usize| feeds.div_ceil(sources.saturating_sub(1).max(1));
        let neighbours = if self.near.contains(&log) { self.neighbours } else { 0 };
        let in_site = share(neighbours, self.shared(leader).count());
        share(self.projections, self.logs - 1).max(in_site).max(FEW_FEEDS)
    }

    /// `feeds` is how many other projections `log` feeds.
    pub(crate) fn demerit(&self, leader: Option<LogId>, log: LogId, feeds: usize) -> Demerit {
        let count = self.shared(leader).count();
        let order = match self.shared(leader).position(|it| it == log) {
            Some(place) => match (place + count - self.turn % count) % count {
                0 => 0,
                after_home => 1 + (after_home + self.turn / count) % (count - 1),
            },
            None => count + (log.index() + self.turn) % self.logs,
        };
        let (is_far, is_crowded) = (!self.near.contains(&log), feeds >= self.room(leader, log));
        Demerit { is_far, leads: Some(log) == leader, is_crowded, order }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOGS: [Option<char>; 5] = [Some('e'), Some('e'), Some('n'), Some('n'), Some('w')];

    /// The number of each projection's home, given their sites.
    fn homes(sites: &str, leader: u8) -> Vec<u8> {
        let projections = Vec::from_iter((0..).map(ProjectionId).zip(sites.chars().map(Some)));
        let home = |id| Placement::new(id, &LOGS, &projections).home(Some(LogId(leader))).0;
        projections.iter().map(|it| home(it.0)).collect()
    }

    #[test]
    fn a_projection_is_at_home_in_its_site_and_with_the_leader_only_if_that_is_alone_there() {
        assert_eq!(homes("enwenw", 0), [1, 2, 4, 1, 3, 4]);
        assert_eq!(homes("enwenw", 4), [0, 2, 4, 1, 3, 4]);
    }

    #[test]
    fn those_whose_site_has_no_replica_spread_over_all_the_followers() {
        assert_eq!(homes("xeyxy", 0), [1, 1, 2, 3, 4]);
    }

    #[test]
    fn the_others_have_room_for_the_feeds_of_one_lost_follower() {
        let rooms = |sites: &str| {
            let projections = Vec::from_iter((0..).map(ProjectionId).zip(sites.chars().map(Some)));
            let placement = Placement::new(ProjectionId(0), &LOGS, &projections);
            [1, 2].map(|log| placement.room(Some(LogId(0)), LogId(log)))
        };
        assert_eq!(rooms(&"x".repeat(48)), [16, 16]);
        assert_eq!(rooms(&"nnne".repeat(12)), [16, 36]);
        assert_eq!(rooms("enw"), [FEW_FEEDS; 2]);
    }

    #[test]
    fn the_projections_of_a_lost_follower_spread_evenly_over_the_others() {
        let (all, leader) = (Vec::from_iter((0..48).map(ProjectionId)), Some(LogId(2)));
        let mut feeds = [0; 5];
        for placement in all.iter().map(|&id| Placement::without_sites(id, 5, &all)) {
            let best = (1..5).map(LogId).min_by_key(|&log| placement.demerit(leader, log, 0));
            feeds[best.unwrap().index()] += 1;
        }
        assert_eq!(feeds, [0, 16, 0, 16, 16]);
    }
}
