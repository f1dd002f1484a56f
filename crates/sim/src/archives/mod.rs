//! Runs in which the log is archived, and the replicas trim.
//!
//! - `places` has the buckets and what writes to them, and `faults` what goes wrong there.
//! - `replicas` drives each replica's trimmer, and `operator` changes the settings.
//! - `check` knows what may be unlinked, and `ending` tries what the other faults leave out.

mod check;
mod ending;
mod faults;
mod operator;
mod places;
mod replicas;

use std::time::Duration;

use daybook_format::Position;
use rand::Rng;

pub use operator::REASON;
pub use places::{Signing, keys, signers};
pub use replicas::{Link, Links, TrimNode};

use crate::faults::FaultKind;
use crate::profile::{Profile, millis, pick};
use crate::world::World;
use places::Site;

/// This seed and later ones have archives. Earlier ones draw nothing for them.
pub const FIRST_ARCHIVED_SEED: u64 = 3_000_000_000_000;
pub const PLACES: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Archiving {
    keep_bytes: u64,
    part_bytes: usize,
    /// The share of requests whose reply is lost, late, repeated or wrong.
    bad_replies: f64,
    /// The longest that a replica's read of an archive takes.
    latency: Duration,
    /// Ticks between faults of whole parts and archives, on average.
    fault_every: u32,
}

pub struct Archives {
    how: Archiving,
    /// Each is named by its number.
    sites: Vec<Site>,
    /// The highest position that any replica has been told to trim to.
    trimmed: Position,
    /// That of the last settings to have been checked.
    settings_at: Position,
}

impl Archives {
    pub fn new(rng: &mut impl Rng, how: Archiving) -> Self {
        let sites = (0..PLACES).map(|_| Site::new(rng.random())).collect();
        Self { how, sites, trimmed: Position::ORIGIN, settings_at: Position::ORIGIN }
    }
}

impl Profile {
    pub fn archived(rng: &mut impl Rng) -> Self {
        use FaultKind::*;
        let mut profile = Self { tiny: true, ..Self::mixed(rng) };
        for kind in [CrashAtIo, PowerLoss, Isolate, FullDisk, EmptyDisk, OldDisk, AddProjection] {
            let weight = pick(rng, &[0, 1, 10]);
            profile.faults.extend((weight > 0).then_some((kind, weight)));
        }
        profile.request_gap = millis(rng, &[2, 5]);
        profile.archiving = Some(Archiving {
            keep_bytes: pick(rng, &[0, 0, 10 << 10]),
            part_bytes: pick(rng, &[2 << 10, 5 << 10, 20 << 10]),
            bad_replies: pick(rng, &[0.0, 0.02, 0.1]),
            latency: millis(rng, &[0, 60, 600]),
            fault_every: pick(rng, &[20, 200]),
        });
        profile
    }
}

impl World {
    /// Everything about archives happens in the replicas' ticks.
    pub fn tick_archives(&mut self, index: usize) {
        let Some(how) = self.profile.archiving else { return };
        let logs = u32::from(self.profile.logs);
        if self.rng.random_ratio(1, how.fault_every * logs) {
            self.strike_archive();
        }
        self.end_archive_faults_that_are_due();
        if self.rng.random_ratio(1, 6 * logs) {
            self.upload_from(index);
        }
        if self.rng.random_ratio(1, 10 * logs) {
            self.change_archives();
        }
        self.check_settings();
        self.tick_trimmer(index);
    }

    fn archives(&self) -> &Archives {
        self.archives.as_ref().expect("this run has archives")
    }

    fn archives_mut(&mut self) -> &mut Archives {
        self.archives.as_mut().expect("this run has archives")
    }
}
