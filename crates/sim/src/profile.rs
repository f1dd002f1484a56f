//! The shape of one run: its cluster, its load and its mix of faults, drawn from the seed.

use std::time::Duration;

use daybook_format::ClusterVersion;
use daybook_log::Sizes;
use daybook_store::Options;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::archives::Archiving;
use crate::faults::FaultKind;
use crate::sql::Sql;
use crate::witnesses::Witnessing;
use crate::world::Weather;

#[derive(Clone, Copy, Debug)]
pub enum Plot {
    /// Checks safety throughout, and progress once they have healed.
    ManyFaults,
    /// The same, while the projections' tables keep decaying.
    Decay,
    /// Bounds every wait beside it.
    LoneFault,
    /// Bounds the wait in every site, and the elections.
    BrokenLink,
    /// Bounds where the feeds and the lead go, as sites fail and return.
    Sites,
    /// Many faults, while sites are lost and excused.
    LostSites,
    /// Bounds the wait after each excuse.
    ExcuseDrill,
    Overload,
    /// No fault, and every client at a few rows.
    Contention,
    /// Sessions, with many faults or none.
    Sql,
}

#[derive(Clone, Debug)]
pub struct Profile {
    pub logs: u8,
    pub projections: u16,
    /// Whether files, windows and caches are so small that a short run reaches every bound.
    pub tiny: bool,
    /// Whether the leader tells keys apart by so few bits that zero and equal tags are common.
    pub weak_tags: bool,
    /// Whether the faults all aim at the log's elections, which are made ten times as quick.
    pub stormy: bool,
    /// The most that a leader has in flight to one follower. A backlog then takes several round
    /// trips, between which the leader can be lost.
    pub narrow_bytes: Option<usize>,
    pub feed_from_leader: bool,
    pub freshness: Duration,
    pub rebuild_backlog: u64,
    /// The bytes a second at which a projection reads its files for its peers.
    pub donor_rate: Option<u32>,
    /// What the projections' cores are told that the cluster has reached.
    pub version: ClusterVersion,
    /// In place of the default, within which a short log is replayed before any copy can win.
    pub copy_trial: Option<Duration>,
    pub wait_limit: Duration,
    pub plot: Plot,
    pub weather: Weather,
    /// Between the two furthest of three sites. Zero puts every machine in one.
    pub site_round_trip: Duration,
    /// If the nodes are told their sites: those that are preferred for the lead, in order.
    pub preferred_sites: Option<Vec<usize>>,
    /// A log replica's processor time for each input and effect.
    pub message_cost: Duration,
    /// The usual time of one disk job.
    pub disk_time: Duration,
    /// The time that a projection takes to apply one entry.
    pub apply_time: Duration,
    /// How long a log replica lets inputs gather, to take them in one step.
    pub step_gap: Duration,
    /// One in this many of a replica's syncs is checked against its disk.
    pub audit_every: u32,
    /// How many keys the clients share. Few keys make many conflicts.
    pub keys: u32,
    pub request_gap: Duration,
    pub moves_horizon: bool,
    /// The most entries that a moving horizon leaves behind it.
    pub retained: u64,
    /// The faults of this run, each with its weight.
    pub faults: Vec<(FaultKind, u32)>,
    pub fault_gap: Duration,
    /// The longest that one fault lasts.
    pub outage: Duration,
    pub duration: Duration,
    pub witnessing: Option<Witnessing>,
    pub archiving: Option<Archiving>,
    pub has_caches: bool,
    pub sql: Option<Sql>,
}

impl Profile {
    /// Five log replicas and `projections` projections, with production sizes and no faults.
    pub fn calm(projections: u16) -> Self {
        Self {
            logs: 5,
            projections,
            tiny: false,
            weak_tags: false,
            stormy: false,
            narrow_bytes: None,
            feed_from_leader: false,
            freshness: Duration::from_secs(10),
            rebuild_backlog: 1_000_000,
            donor_rate: None,
            version: ClusterVersion::NEWEST,
            copy_trial: None,
            wait_limit: Duration::from_secs(5),
            plot: Plot::ManyFaults,
            weather: Weather::CALM,
            site_round_trip: Duration::ZERO,
            preferred_sites: None,
            message_cost: Duration::ZERO,
            disk_time: Duration::from_micros(300),
            apply_time: Duration::from_micros(3),
            step_gap: Duration::from_micros(50),
            audit_every: 512,
            keys: 200,
            request_gap: Duration::from_millis(5),
            moves_horizon: false,
            retained: 100,
            faults: Vec::new(),
            fault_gap: Duration::MAX,
            outage: Duration::ZERO,
            duration: Duration::ZERO,
            witnessing: None,
            archiving: None,
            has_caches: false,
            sql: None,
        }
    }

    pub fn log_sizes(&self) -> Sizes {
        let sizes = if self.tiny { Sizes::tiny() } else { Sizes::default() };
        let sizes = if self.weak_tags { Sizes { certifier_tag_bits: 3, ..sizes } } else { sizes };
        let narrow = |bytes| Sizes { message_bytes: bytes, follower_window_bytes: bytes, ..sizes };
        self.narrow_bytes.map_or(sizes, narrow)
    }

    pub fn store_options(&self) -> Options {
        if self.tiny { Options::tiny() } else { Options::default() }
    }

    pub fn draw(rng: &mut impl Rng) -> Self {
        let mixed = Self::mixed(rng);
        // About half of the seeds, by a choice that is already drawn and has no bearing on keys.
        let weak_tags = mixed.projections % 2 == 1;
        let drawn = match rng.random_range(0..11) {
            10 if rng.random_ratio(1, 10) => Self { plot: Plot::Overload, ..Self::calm(1) },
            10 if rng.random_ratio(1, 3) => Self::contention(rng),
            10 => Self::lone_fault(rng),
            0 => mixed.into_storm(rng).one_entry_at_a_time(),
            1..3 => mixed.into_storm(rng),
            _ => mixed,
        };
        Self { weak_tags, ..drawn }
    }

    pub fn mixed(rng: &mut impl Rng) -> Self {
        // Leaving most faults out of a run lets the others meet each other often.
        let (share, tiny) = (pick(rng, &[0.15, 0.3, 0.6, 1.0]), rng.random_bool(0.9));
        Self {
            logs: pick(rng, &[1, 3, 3, 3, 5, 5, 5, 5]),
            tiny,
            feed_from_leader: rng.random_bool(0.1),
            freshness: millis(rng, &[1000, 2000, 10_000]),
            rebuild_backlog: pick(rng, &[20, 100, 1_000_000]),
            donor_rate: pick(rng, &[Some(100_000), None, None]),
            copy_trial: pick(rng, &[None, Some(Duration::from_millis(5))]),
            wait_limit: millis(rng, &[200, 1000, 5000]),
            weather: Weather {
                latency: micros(rng, &[50, 500, 2000, 10_000]),
                loss: pick(rng, &[0.0, 0.0, 0.001, 0.02, 0.15]),
                duplication: pick(rng, &[0.0, 0.0, 0.01, 0.1]),
                straggling: pick(rng, &[0.0, 0.0, 0.005, 0.05]),
                garbling: pick(rng, &[0.0, 0.0, 0.0, 0.02]),
                in_order: rng.random_bool(0.6),
            },
            disk_time: micros(rng, &[100, 1000, 5000]),
            apply_time: micros(rng, &[0, 3, 100]),
            step_gap: micros(rng, &[0, 100, 1000]),
            message_cost: micros(rng, &[0, 5, 20]),
            audit_every: if tiny { pick(rng, &[4, 64, 64, 64]) } else { 512 },
            keys: pick(rng, &[3, 20, 200]),
            request_gap: millis(rng, &[2, 5, 10, 50]),
            moves_horizon: rng.random_bool(0.6),
            faults: some_of(rng, FaultKind::ALL, share),
            fault_gap: millis(rng, &[40, 150, 400, 1000]),
            outage: millis(rng, &[100, 800, 3000]),
            duration: millis(rng, &[3000, 6000, 12_000]),
            ..Self::calm(pick(rng, &[1, 2, 2, 3, 3, 3, 4, 12]))
        }
    }

    pub fn lone_fault(rng: &mut impl Rng) -> Self {
        Self {
            logs: pick(rng, &[3, 5, 5]),
            plot: Plot::LoneFault,
            weather: Weather { latency: micros(rng, &[50, 700]), ..Weather::CALM },
            site_round_trip: millis(rng, &[0, 0, 0, 50, 150]),
            message_cost: micros(rng, &[0, 20]),
            disk_time: micros(rng, &[100, 1000]),
            ..Self::calm(4)
        }
    }

    fn contention(rng: &mut impl Rng) -> Self {
        let keys = pick(rng, &[1, 2, 10]);
        Self {
            plot: Plot::Contention,
            keys,
            wait_limit: Duration::from_secs(60),
            ..Self::lone_fault(rng)
        }
    }

    /// Many elections, among replicas that keep forgetting.
    pub fn into_storm(self, rng: &mut impl Rng) -> Self {
        use FaultKind::*;
        let mut faults = some_of(rng, &[Kill, PowerLoss, Pause, HandOver, MoveLead, SlowDisk], 0.4);
        faults.extend(some_of(rng, &[Isolate, Split, CutAtRandom, Clog, ClogAtRandom], 0.6));
        faults.extend(some_of(rng, &[EmptyDisk, OldDisk, OlderDisk, Doubled, WholeFile], 0.6));
        faults.push((Ambush, 10));
        Self {
            logs: pick(rng, &[3, 5]),
            projections: pick(rng, &[1, 2]),
            tiny: true,
            stormy: true,
            narrow_bytes: Some(512),
            weather: Weather { latency: micros(rng, &[200, 2000]), ..self.weather },
            disk_time: micros(rng, &[100, 1000]),
            request_gap: millis(rng, &[2, 10, 50]),
            faults,
            fault_gap: millis(rng, &[10, 25, 60]),
            outage: millis(rng, &[100, 300, 800]),
            ..self
        }
    }

    /// Quick machines and a light load make up for it.
    fn one_entry_at_a_time(mut self) -> Self {
        self.faults.extend([(FaultKind::Ambush, 20), (FaultKind::Isolate, 20)]);
        Self {
            narrow_bytes: Some(32),
            weather: Weather { latency: Duration::from_micros(100), ..self.weather },
            disk_time: Duration::from_micros(100),
            step_gap: Duration::ZERO,
            request_gap: Duration::from_millis(50),
            ..self
        }
    }
}

/// About a `share` of the kinds, each with a weight.
pub fn some_of<T: Copy>(rng: &mut impl Rng, kinds: &[T], share: f64) -> Vec<(T, u32)> {
    let weigh = |&kind| rng.random_bool(share).then(|| (kind, pick(rng, &[1, 3, 10])));
    kinds.iter().filter_map(weigh).collect()
}

pub fn micros(rng: &mut impl Rng, choices: &[u64]) -> Duration {
    Duration::from_micros(pick(rng, choices))
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

pub fn millis(rng: &mut impl Rng, choices: &[u64]) -> Duration {
    Duration::from_millis(pick(rng, choices))
}

/// A duration from zero to `longest`, evenly.
pub fn up_to(rng: &mut impl Rng, longest: Duration) -> Duration {
    Duration::from_micros(rng.random_range(0..=longest.as_micros() as u64))
}
