//! Runs in which reads are recorded through witnesses. A record is only its number.

mod entries;
mod recorder;
mod replicas;

use std::time::Duration;

use daybook_witness::Timing;
use rand::Rng;

pub use entries::{GAP, REASON, key_of_gap, records_in};
pub use recorder::Recorder;
pub use replicas::WitnessNode;

use crate::faults::FaultKind;
use crate::profile::{Profile, millis, pick};
use crate::world::World;

/// This seed and later ones have witnesses. Earlier ones draw nothing for them.
pub const FIRST_WITNESSED_SEED: u64 = 1_000_000_000_000;
/// How long a healed cluster may take to commit what dead projections left, with no barrier.
pub const RECOVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Witnessing {
    timing: Timing,
    file_bytes: usize,
    silence: Duration,
    /// How long a batch waits if no reader is late. A long wait leaves more for a recovery to lose.
    linger: Duration,
    /// The share of reads that ask who looked.
    barriers: f64,
}

impl Witnessing {
    pub fn usual() -> Self {
        let (timing, second) = (Timing::default(), Duration::from_secs(1));
        Self { timing, file_bytes: 32 << 10, silence: second, linger: second, barriers: 0.0 }
    }
}

impl Profile {
    pub fn witnessed(rng: &mut impl Rng) -> Self {
        use FaultKind::*;
        let mut profile = Self::mixed(rng);
        for kind in
            [Kill, Pause, PowerLoss, PowerLossEverywhere, CutAtRandom, ClogAtRandom, OldDisk]
        {
            let weight = pick(rng, &[0, 1, 10]);
            profile.faults.extend((weight > 0).then_some((kind, weight)));
        }
        let timing = Timing {
            beat: millis(rng, &[20, 100]),
            patience: millis(rng, &[10, 1000]),
            stream_age: millis(rng, &[500, 30_000]),
        };
        profile.witnessing = Some(Witnessing {
            timing,
            file_bytes: pick(rng, &[1 << 10, 8 << 10, 32 << 10]),
            silence: timing.beat * pick(rng, &[2, 10]),
            linger: millis(rng, &[200, 2000]),
            barriers: pick(rng, &[0.0, 0.01, 0.1]),
        });
        profile
    }
}

impl World {
    /// Unless healing left a replica broken, every witness became sound within [`RECOVERY`].
    pub fn check_witnesses_recover(&mut self) {
        let late =
            |world: &Self| world.logs.iter().position(|it| it.witness.unsound_since.is_some());
        self.run_until(RECOVERY, |world| late(world).is_none());
        assert_eq!(late(self), None, "a witness was not sound {RECOVERY:?} after healing");
    }

    /// Call once the load has ended.
    pub fn check_records_commit(&mut self) {
        let is_done = |world: &Self| world.checker.borrow().records.owed().is_empty();
        assert!(self.run_until(RECOVERY, is_done), "answered reads are not logged after healing");
    }
}
