//! Seeds in which the projections' tables keep decaying, so that each repairs many from the others.

use std::ops::Range;
use std::time::Duration;

use daybook_disk::Disk;
use daybook_store::Options;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::faults::FaultKind;
use crate::profile::{Plot, Profile, millis, pick, up_to};
use crate::workload::check_whole_state;
use crate::world::{Node, World};

pub const REPAIR_SEEDS: Range<u64> = 11_000_000_000_000..12_000_000_000_000;

/// The usual time between two decays.
const DECAY_GAP: Duration = Duration::from_millis(60);

impl Profile {
    pub fn decaying(rng: &mut impl Rng) -> Self {
        let mut mixed = Self::mixed(rng);
        // Both end in a rebuild, which would give the store a peer's files and so its pace.
        mixed.faults.retain(|it| ![FaultKind::FlippedBit, FaultKind::LoseDonor].contains(&it.0));
        Self {
            plot: Plot::Decay,
            projections: pick(rng, &[2, 3, 4]),
            tiny: true,
            audit_every: 64,
            keys: pick(rng, &[20, 200]),
            request_gap: millis(rng, &[5, 10]),
            moves_horizon: rng.random_bool(0.8),
            fault_gap: millis(rng, &[400, 1000]),
            duration: Duration::from_secs(6),
            ..mixed
        }
    }

    /// Here all but the first projection put off cleanup, so that they keep what it has dropped.
    pub fn store_options_of(&self, index: usize) -> Options {
        let options = self.store_options();
        match self.plot {
            Plot::Decay if index > 0 => {
                Options { cleanup_delay: Duration::MAX, fan_in: 3 + index.min(4), ..options }
            }
            _ => options,
        }
    }
}

impl World {
    /// Runs for the profile's duration. Every store that serves must hold the model's state
    /// throughout, unless a read of it meets a decayed file.
    pub fn run_with_decay(&mut self) {
        let end = self.now + self.profile.duration;
        while self.now < end {
            let gap = up_to(&mut self.rng, DECAY_GAP * 2);
            self.run_for(gap);
            let index = self.random_member();
            let node = &self.projections[index];
            let Some(projection) = node.projection().cloned() else { continue };
            let store = projection.store();
            // Its failed reads would end this simulated process outside any of its steps.
            if node.machine.may_fail_io || node.machine.flaky {
                continue;
            }
            let Some(view) = projection.serving_view() else { continue };
            match check_whole_state(&view.latest(), &self.checker.borrow()) {
                Ok(()) if store.damage().is_none() => {}
                Ok(()) => continue,
                Err(error) => {
                    assert!(node.machine.damaged, "a healthy store does not read: {error}");
                    continue;
                }
            }
            let disk = node.machine.disk.clone();
            let is_table = |name: &String| {
                disk.read(name).is_ok_and(|it| it.is_some_and(|it| it.starts_with(b"daytabl")))
            };
            let names = store.export().files().map(|(id, _)| id.to_string()).collect::<Vec<_>>();
            let tables = Vec::from_iter(names.into_iter().filter(is_table));
            if let Some(name) = tables.choose(&mut self.rng) {
                let (node, share) = (Node::Projection(index), self.rng.random());
                self.note(|| format!("FAULT {name} decays at {node:?}"));
                self.flip_a_bit_in(node, name, share);
                *self.tally.faults.entry("decayed-table").or_default() += 1;
            }
        }
    }
}
