//! The simulator: the production log, projection, transactions and store, over a simulated
//! network, disks and clocks, on one thread, from one seed.
//!
//! - `world` runs the nodes, one event at a time.
//! - `workload` is what clients do.
//! - `faults` breaks things, in a mix that `profile` draws for each seed.
//! - `check` knows the right answers, and shares no code with the store.
//! - `witnesses` records the reads of later seeds, and recovers those records.
//! - `archives` archives the log of still later seeds, and has the replicas trim it.
//! - `caches` adds snapshots to some of those, and projections that rest on them.
//! - `broken_link` cuts one link between sites, and requires all of them to serve.
//! - `sites` tells the nodes their sites, fails whole ones, and follows the feeds and the lead.
//! - `repairs` keeps spoiling the projections' tables, which they repair from each other.
//! - `excuses` loses a site, reboots other replicas, and has an operator excuse the absent.
//! - `sql` gives the projections of the last seeds their engines, and clients that send SQL.
//! - `heal` ends each run by requiring progress from a healed majority.
//! - `script` runs the named scenarios, under the same checks.
//! - `planted` proves the checks, by having them catch known bugs.
//!
//! A broken promise is a panic, like a failed assertion in the code under test. [`run`] turns
//! either into a violation.

mod archives;
mod broken_link;
mod caches;
mod campaign;
mod check;
mod contention;
mod excuses;
mod faults;
mod heal;
mod hiccups;
mod lone_fault;
mod overload;
mod planted;
mod profile;
mod repairs;
mod run;
mod script;
mod sites;
mod sql;
mod trees;
mod witnesses;
mod workload;
mod world;

pub use archives::FIRST_ARCHIVED_SEED;
pub use broken_link::BROKEN_LINK_SEEDS;
pub use caches::CACHED_SEEDS;
pub use campaign::campaign;
pub use excuses::EXCUSED_SEEDS;
pub use planted::{Catch, PLANTED_BUGS, first_seed_for, hunt, with_bug};
pub use repairs::REPAIR_SEEDS;
pub use run::{RARE_PATHS, Report, Tally, run};
pub use script::{SCENARIOS, run_script};
pub use sites::SITE_SEEDS;
pub use sql::{FIRST_SQL_SEED, OLD_READS_SEEDS, TRIMMED_SQL_SEEDS};
pub use witnesses::FIRST_WITNESSED_SEED;
