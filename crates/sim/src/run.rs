//! One seed from start to end, and what it reports.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use daybook_format::probe;

use crate::profile::Profile;
use crate::world::World;

#[derive(Clone, Debug)]
pub struct Report {
    /// The same for the same seed and source, on any machine and in any build.
    pub trace: u64,
    /// The first broken promise or failed assertion.
    pub violation: Option<String>,
    pub tally: Tally,
}

/// What one or more runs did.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub simulated: Duration,
    /// Entries, answers and outcomes of transactions.
    pub work: BTreeMap<&'static str, u64>,
    pub faults: BTreeMap<&'static str, u64>,
    pub rare_paths: BTreeMap<&'static str, u64>,
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.simulated += other.simulated;
        for (sums, counts) in [
            (&mut self.work, &other.work),
            (&mut self.faults, &other.faults),
            (&mut self.rare_paths, &other.rare_paths),
        ] {
            counts.iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
        }
    }
}

/// Runs one seed: load and faults in a mix that it draws, then healing.
pub fn run(seed: u64, verbose: bool) -> Report {
    let mut world = World::new(seed, Profile::draw);
    world.verbose = verbose;
    world.note(|| format!("{:?}", world.profile));
    observe(world, |world| {
        world.start_load();
        world.start_faults();
        world.run_for(world.profile.duration);
        world.heal_and_check();
    })
}

pub(crate) fn observe(mut world: World, story: impl FnOnce(&mut World)) -> Report {
    let violation = catch_unwind(AssertUnwindSafe(|| story(&mut world))).err().map(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
    });
    let checker = world.checker.borrow();
    let work = BTreeMap::from([
        ("entries", checker.commit().get()),
        ("answers", checker.answers),
        ("acknowledged", checker.transactions.acknowledged),
        ("unknown", checker.transactions.unknown),
        ("refused", checker.transactions.refused),
    ]);
    let (simulated, faults) = (Duration::from_micros(world.now.0), world.injected.clone());
    let tally = Tally { simulated, work, faults, rare_paths: probe::take_reached() };
    Report { trace: world.trace(), violation, tally }
}
