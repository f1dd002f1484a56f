//! Whether a projection should send its clients elsewhere.
//!
//! Long waits alone do not decide it, since a query may just be long. The projection must also be
//! strained in a way that would delay any query, and far more than most of its peers. Under
//! overload they are all strained, so none sheds.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{ProjectionId, Time};
use daybook_projection::Strain;

/// A request that has waited this long is late.
pub const LATE: Duration = Duration::from_millis(250);
/// Closing sessions costs clients an error each, so one stall must not do it.
const PATIENCE: Duration = Duration::from_millis(400);
/// Fewer late requests are put down to the requests, unless the delay is this many times `LATE`.
const CROWD: u32 = 4;
const HOPELESS: u32 = 12;
/// A peer's report counts for this long.
const REPORT_LIFE: Duration = Duration::from_secs(1);
/// With its clients gone a projection may only seem well. So it must seem so for this long, and
/// twice as long after each relapse.
const LEAST_REST: Duration = Duration::from_secs(1);
const MOST_REST: Duration = Duration::from_secs(64);

pub struct Judge {
    id: ProjectionId,
    peers: BTreeMap<ProjectionId, (Time, Strain)>,
    /// Since when the evidence has been against the present state.
    doubted_since: Option<Time>,
    is_shedding: bool,
    rest: Duration,
    resumed: Option<Time>,
}

impl Judge {
    pub fn new(id: ProjectionId) -> Self {
        let peers = BTreeMap::new();
        Self { id, peers, doubted_since: None, is_shedding: false, rest: LEAST_REST, resumed: None }
    }

    pub fn is_shedding(&self) -> bool {
        self.is_shedding
    }

    pub fn hear(&mut self, now: Time, from: ProjectionId, strain: Strain) {
        self.peers.insert(from, (now, strain));
    }

    /// Those that still counted at the last review.
    pub fn reports(&self) -> impl Iterator<Item = Strain> + Clone {
        self.peers.values().map(|&(_, strain)| strain)
    }

    /// `members` counts the cluster's projections, this one included.
    pub fn review(&mut self, now: Time, delay: Duration, late_requests: u32, members: usize) {
        self.peers.retain(|_, (heard, _)| now.since(*heard) < REPORT_LIFE);
        let peers = || self.peers.iter().map(|(&id, &(_, strain))| (id, strain));
        // The rest must take its clients. Of those that began at once, the first by name go on.
        let is_ahead = |id| !self.is_shedding || id < self.id;
        let ahead = peers().filter(|&(id, it)| it.is_shedding && is_ahead(id)).count();
        let able = |bound| peers().filter(|(_, it)| !it.is_shedding && it.delay <= bound).count();
        let may_shed = ahead < (members / 3).max(1);
        let is_worst = delay > LATE && able((delay - LATE) / 2) * 2 >= members.max(2);
        let is_doubted = if self.is_shedding {
            !is_worst
        } else {
            let hurts = late_requests >= CROWD || (late_requests > 0 && delay > LATE * HOPELESS);
            may_shed && is_worst && hurts
        };
        self.doubted_since = is_doubted.then(|| self.doubted_since.unwrap_or(now));
        let has_lasted = |time| self.doubted_since.is_some_and(|since| now.since(since) >= time);
        if !self.is_shedding && has_lasted(PATIENCE) {
            let is_relapse = self.resumed.is_some_and(|at| now.since(at) < MOST_REST);
            self.rest = if is_relapse { MOST_REST.min(self.rest * 2) } else { LEAST_REST };
            (self.is_shedding, self.doubted_since) = (true, None);
        } else if self.is_shedding
            && (has_lasted(self.rest) || !may_shed || able(Duration::MAX) == 0)
        {
            (self.is_shedding, self.doubted_since, self.resumed) = (false, None, Some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOBODY: [u16; 0] = [];

    /// Projections that hear each other every 100 ms.
    struct Cluster(Vec<Judge>, Time);

    impl Cluster {
        fn of(count: u16) -> Self {
            Self((0..count).map(|id| Judge::new(ProjectionId(id))).collect(), Time(0))
        }

        /// Returns those that shed at the end.
        fn run(&mut self, tenths: u32, delays_ms: &[u64], late_requests: u32) -> Vec<u16> {
            let delay = |id: ProjectionId| Duration::from_millis(delays_ms[id.index()]);
            for _ in 0..tenths {
                self.1 = self.1 + Duration::from_millis(100);
                let report =
                    |it: &Judge| Strain { delay: delay(it.id), is_shedding: it.is_shedding };
                let reports: Vec<_> = self.0.iter().map(|it| (it.id, report(it))).collect();
                for judge in &mut self.0 {
                    let own = judge.id;
                    let others = reports.iter().filter(|(id, _)| *id != own);
                    others.for_each(|&(id, strain)| judge.hear(self.1, id, strain));
                    judge.review(self.1, delay(own), late_requests, reports.len());
                }
            }
            self.0.iter().filter(|it| it.is_shedding).map(|it| it.id.0).collect()
        }
    }

    #[test]
    fn the_one_slow_projection_sheds_and_waits_longer_to_return_after_a_relapse() {
        let (mut cluster, sick, well) = (Cluster::of(3), [50, 900, 50], [50; 3]);
        assert_eq!(cluster.run(3, &sick, 20), NOBODY);
        assert_eq!(cluster.run(2, &sick, 20), [1]);
        assert_eq!(cluster.run(100, &sick, 0), [1]);
        assert_eq!(cluster.run(11, &well, 0), NOBODY);
        assert_eq!(cluster.run(5, &sick, 20), [1]);
        assert_eq!(cluster.run(11, &well, 0), [1]);
        assert_eq!(cluster.run(10, &well, 0), NOBODY);
    }

    #[test]
    fn long_queries_overload_and_being_alone_shed_nobody() {
        assert_eq!(Cluster::of(3).run(100, &[50; 3], 200), NOBODY);
        assert_eq!(Cluster::of(3).run(100, &[50, 900, 50], 1), NOBODY);
        assert_eq!(Cluster::of(4).run(100, &[900, 1200, 2000, 800], 200), NOBODY);
        assert_eq!(Cluster::of(1).run(100, &[9000], 200), NOBODY);
    }

    #[test]
    fn at_most_a_third_shed_and_none_once_the_rest_are_as_slow() {
        let mut cluster = Cluster::of(6);
        assert_eq!(cluster.run(20, &[900, 900, 900, 50, 50, 50], 20), [0, 1]);
        assert_eq!(cluster.run(20, &[900; 6], 20), NOBODY);
    }
}
