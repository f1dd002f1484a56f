//! The description of one round of load, which is all that a load machine needs to run its share.

use serde::{Deserialize, Serialize};

use super::{Position, Serial, WriteKind};

/// How a write transaction goes over the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Style {
    /// Prepared statements and one Sync
    Pipelined,
    /// The same between BEGIN and COMMIT, still in one round trip
    Block,
    /// BEGIN, each statement and COMMIT in a round trip of its own
    RoundTrips,
    /// One simple query with the values as literals
    Unprepared,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Phase {
    /// Requests a second, from all load machines together.
    pub rate: u64,
    pub seconds: u32,
}

/// When requests are due.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Flow {
    /// At random times, whatever the server does.
    Open(Vec<Phase>),
    /// Whenever a connection is free, until either bound is reached.
    Closed { seconds: u32, requests: u64 },
}

impl Flow {
    pub const NONE: Self = Self::Open(Vec::new());

    /// A steady rate, or a closed loop if there is none.
    pub fn steady(rate: Option<u64>, seconds: u32) -> Self {
        match rate {
            Some(rate) => Self::Open(vec![Phase { rate, seconds }]),
            None => Self::Closed { seconds, requests: u64::MAX },
        }
    }

    pub fn seconds(&self) -> u32 {
        match self {
            Self::Open(phases) => phases.iter().map(|phase| phase.seconds).sum(),
            Self::Closed { seconds, .. } => *seconds,
        }
    }

    /// How many requests will fall due, on average. A closed loop schedules none.
    pub fn scheduled(&self) -> u64 {
        let Self::Open(phases) = self else { return 0 };
        phases.iter().map(|phase| phase.rate * u64::from(phase.seconds)).sum()
    }

    /// The highest rate of any phase, in an open loop.
    pub fn peak(&self) -> Option<u64> {
        let Self::Open(phases) = self else { return None };
        Some(phases.iter().map(|phase| phase.rate).max().unwrap_or(0))
    }

    /// Whether it may run out of requests before it runs out of time.
    pub fn is_bounded(&self) -> bool {
        matches!(self, Self::Closed { requests, .. } if *requests < u64::MAX)
    }

    /// The rate offered during the given second, in an open loop.
    pub fn rate_at(&self, second: u32) -> Option<u64> {
        let Self::Open(phases) = self else { return None };
        let mut end = 0;
        let current = phases.iter().find(|phase| {
            end += phase.seconds;
            second < end
        });
        Some(current.map_or(0, |phase| phase.rate))
    }
}

/// Writes aimed at [`Rx::BUSY`](super::Rx::BUSY).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Busy {
    /// Their fraction of all writes.
    pub share: f64,
    pub kind: WriteKind,
    pub style: Style,
}

/// What a mode asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    pub writes: Flow,
    pub lookups: Flow,
    pub pharmacies: u32,
    pub auditors: u32,
    /// Auditors use only this many of the hosts that take reads.
    pub read_hosts: usize,
    pub zipf: f64,
    pub style: Style,
    /// Every write carries a request id and a reason.
    pub careful: bool,
    /// A dispense is sent once its patient's present prescriptions have been read.
    pub read_first: bool,
    /// Each pharmacy logs in as its own role.
    pub logins: bool,
    pub password_changes_a_second: u32,
    /// Hosts whose clients and lag are counted apart, from 0.
    pub apart: Vec<usize>,
    pub busy: Option<Busy>,
    /// Auditors ask only for the busy row.
    pub audit_busy_row: bool,
    /// Auditors ask only for single prescriptions.
    pub single_lookups: bool,
    pub move_horizon: bool,
    /// The second at which every client hangs up and connects again.
    pub reconnect_at: Option<u32>,
}

impl Load {
    pub fn seconds(&self) -> u32 {
        self.writes.seconds().max(self.lookups.seconds())
    }
}

/// How far the tables have come. Each round starts from the marks that the last one left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Marks {
    pub seed: u64,
    pub preloaded: u32,
    pub rounds: u64,
    /// Invariant: no write, acknowledged or not, has used this number or a later one.
    pub next_rx: u32,
    /// Invariant: as for `next_rx`.
    pub next_serial: Serial,
    /// Where the preload ended and the audited history begins.
    pub origin: Position,
    /// Invariant: at or after every write so far.
    pub position: Position,
    /// Invariant: the server's horizon lies in `horizon_confirmed..=horizon_asked`.
    pub horizon_confirmed: Position,
    pub horizon_asked: Position,
}

impl Marks {
    pub fn after_preload(seed: u64, preloaded: u32, origin: Position) -> Self {
        Self {
            seed,
            preloaded,
            rounds: 0,
            next_rx: preloaded,
            next_serial: Serial(1),
            origin,
            position: origin,
            horizon_confirmed: Position(0),
            horizon_asked: Position(0),
        }
    }

    /// Where the horizon belongs once the log has reached `latest`: a quarter of the way there.
    ///
    /// Being a formula, it lets auditors on any machine keep above the horizon without being told.
    pub fn horizon_for(&self, latest: Position) -> Position {
        let paced = self.origin.0 + latest.0.saturating_sub(self.origin.0) / 4;
        self.horizon_asked.max(Position(paced))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Random, so that request ids differ from those of tables loaded earlier from the same seed.
    pub id: u64,
    pub load: Load,
    pub marks: Marks,
    pub machines: u32,
    /// Event loops on each machine.
    pub threads: u32,
}

impl Plan {
    /// Event loops on all machines. Each generates an equal, independent share of the load.
    pub fn lanes(&self) -> u32 {
        self.machines * self.threads
    }

    /// How many of `total` fall to `lane`.
    pub fn share(&self, total: u64, lane: u32) -> u64 {
        let lanes = u64::from(self.lanes());
        total / lanes + u64::from(u64::from(lane) < total % lanes)
    }

    /// A random stream for one purpose in one lane of this round.
    pub fn rng(&self, lane: u32, purpose: &str) -> rand_xoshiro::Xoshiro256PlusPlus {
        let name = format!("{} {lane} {purpose}", self.marks.rounds);
        let seed = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), self.marks.seed);
        rand::SeedableRng::seed_from_u64(seed)
    }

    /// The oldest position that auditors ask for, once the log has reached `latest`.
    pub fn oldest_retained(&self, latest: Position) -> Position {
        self.marks.horizon_for(if self.load.move_horizon { latest } else { self.marks.origin })
    }
}

#[cfg(test)]
impl Plan {
    /// One lane's worth of the main job on `preloaded` rows, which were loaded at position 1.
    pub fn example(preloaded: u32, writes: Flow) -> Self {
        let load = Load {
            writes,
            lookups: Flow::NONE,
            pharmacies: 1,
            auditors: 1,
            read_hosts: 1,
            zipf: 0.8,
            style: Style::Pipelined,
            careful: false,
            read_first: false,
            logins: false,
            password_changes_a_second: 0,
            apart: Vec::new(),
            busy: None,
            audit_busy_row: false,
            single_lookups: false,
            move_horizon: false,
            reconnect_at: None,
        };
        Self {
            id: 1,
            load,
            marks: Marks::after_preload(1, preloaded, Position(1)),
            machines: 1,
            threads: 1,
        }
    }
}
