//! One seed from start to end, and what it reports.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use daybook_format::probe;

use crate::archives::FIRST_ARCHIVED_SEED;
use crate::broken_link::BROKEN_LINK_SEEDS;
use crate::caches::CACHED_SEEDS;
use crate::check::count_to;
use crate::excuses::EXCUSED_SEEDS;
use crate::profile::{Plot, Profile};
use crate::repairs::REPAIR_SEEDS;
use crate::sites::SITE_SEEDS;
use crate::sql::{FIRST_SQL_SEED, OLD_READS_SEEDS, TRIMMED_SQL_SEEDS};
use crate::witnesses::FIRST_WITNESSED_SEED;
use crate::world::World;

/// Every name that the log, the store and the projection pass to [`probe::reached`].
pub const RARE_PATHS: &[&str] = &include!(concat!(env!("OUT_DIR"), "/rare_paths.rs"));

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
    /// Entries, and how requests ended.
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

    pub fn never_reached(&self) -> Vec<&'static str> {
        RARE_PATHS.iter().copied().filter(|path| !self.rare_paths.contains_key(path)).collect()
    }

    /// Takes over the counts that this thread's probes have made.
    pub(crate) fn collect_probes(&mut self) {
        self.add(&Self { rare_paths: probe::take_reached(), ..Self::default() });
    }
}

/// Runs one seed: load and faults in a mix that it draws, then healing.
pub fn run(seed: u64, verbose: bool) -> Report {
    let draw = match seed {
        ..FIRST_WITNESSED_SEED => Profile::draw,
        FIRST_WITNESSED_SEED..FIRST_ARCHIVED_SEED => Profile::witnessed,
        _ if CACHED_SEEDS.contains(&seed) => Profile::cached,
        _ if BROKEN_LINK_SEEDS.contains(&seed) => Profile::broken_link,
        _ if SITE_SEEDS.contains(&seed) => Profile::with_sites,
        _ if REPAIR_SEEDS.contains(&seed) => Profile::decaying,
        _ if EXCUSED_SEEDS.contains(&seed) => Profile::excused,
        FIRST_ARCHIVED_SEED..FIRST_SQL_SEED => Profile::archived,
        _ if OLD_READS_SEEDS.contains(&seed) => Profile::with_old_reads,
        _ if TRIMMED_SQL_SEEDS.contains(&seed) => Profile::with_trimmed_sql,
        FIRST_SQL_SEED.. => Profile::with_sql,
    };
    observe(World::new(seed, draw, verbose), |world| {
        world.start_all();
        match world.profile.plot {
            Plot::LoneFault => return world.suffer_lone_fault(),
            Plot::BrokenLink => return world.suffer_broken_links(),
            Plot::Sites => return world.suffer_faults_of_sites(),
            Plot::Overload => return world.suffer_overload(),
            Plot::Contention => return world.suffer_contention(),
            Plot::Sql => return world.serve_sql(),
            Plot::ExcuseDrill => return world.drill_excuses(),
            Plot::ManyFaults | Plot::Decay | Plot::LostSites => {}
        }
        world.start_load();
        world.start_faults();
        match world.profile.plot {
            Plot::Decay => world.run_with_decay(),
            Plot::LostSites => world.lose_sites(),
            _ => world.run_for(world.profile.duration),
        }
        world.heal_and_check();
        world.check_records_commit();
        world.check_witnesses_recover();
        world.check_signs(world.members()[0]);
        world.count_deleted_snapshots();
        world.end_archived_run();
    })
}

pub(crate) fn observe(mut world: World, story: impl FnOnce(&mut World)) -> Report {
    let violation = catch_unwind(AssertUnwindSafe(|| story(&mut world))).err().map(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
    });
    world.trace_dialogue();
    let (mut tally, checker) = (world.tally.clone(), world.checker.borrow());
    tally.collect_probes();
    tally.simulated = Duration::from_micros(world.now.0);
    tally.work = checker.outcomes.clone();
    tally.work.extend(checker.sql.iter().flat_map(|ledger| ledger.counts.clone()));
    tally.work.insert("entries", count_to(checker.commit()) as u64);
    Report { trace: world.trace(), violation, tally }
}
