//! `daybook sim`: the deterministic simulator.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::ensure;
use clap::builder::PossibleValuesParser;
use daybook_sim::{FIRST_SQL_SEED, OLD_READS_SEEDS, SCENARIOS, TRIMMED_SQL_SEEDS, Tally};

use crate::output::remark;

/// Runs the cluster in the simulator, under faults drawn from a seed, and checks every promise.
#[derive(clap::Args)]
pub struct Args {
    /// The first seed. By default, a random one.
    #[arg(long)]
    seed: Option<u64>,
    /// Draws the first seed from those that run SQL sessions.
    #[arg(long, conflicts_with_all = ["seed", "scenario"])]
    sql: bool,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// Runs a named scenario in place of random faults. The seed still decides the timing.
    #[arg(long, value_name = "NAME", value_parser = scenario_names())]
    scenario: Option<String>,
    /// Prints every event.
    #[arg(long)]
    verbose: bool,
}

fn scenario_names() -> PossibleValuesParser {
    PossibleValuesParser::new(SCENARIOS.iter().map(|(name, _)| *name))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let kinds = [FIRST_SQL_SEED, OLD_READS_SEEDS.start, TRIMMED_SQL_SEEDS.start];
    let least = if args.sql { kinds[rand::random_range(0..kinds.len())] } else { 0 };
    let first = args.seed.unwrap_or_else(|| least + (rand::random::<u64>() >> 16));
    let Some(end) = first.checked_add(args.seeds) else {
        anyhow::bail!("seeds end at {}; start from a lower one", u64::MAX - 1)
    };
    if !args.verbose {
        // Violations are panics, and are reported as they come.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (tally, violations) = run_seeds(&args, first..end);
    remark!("simulated {:.2} hours", tally.simulated.as_secs_f64() / 3600.0);
    print_counts("work", &tally.work);
    print_counts("faults", &tally.faults);
    print_counts("rare paths", &tally.rare_paths);
    let never = tally.never_reached();
    remark!("never reached: {}", if never.is_empty() { "none".into() } else { never.join(", ") });
    ensure!(violations == 0, "{violations} of {} seeds broke a promise", args.seeds);
    Ok(())
}

fn run_seeds(args: &Args, seeds: Range<u64>) -> (Tally, u64) {
    let scenario = SCENARIOS.iter().find(|(name, _)| Some(*name) == args.scenario.as_deref());
    let flag = scenario.map(|(name, _)| format!(" --scenario {name}")).unwrap_or_default();
    let one = |seed| match scenario {
        Some((_, script)) => daybook_sim::run_script(script, seed, args.verbose),
        None => daybook_sim::run(seed, args.verbose),
    };
    let (mut tally, mut violations) = (Tally::default(), 0);
    daybook_sim::campaign(seeds, one, |seed, report| {
        println!("seed {seed} trace {:016x}", report.trace);
        if let Some(violation) = report.violation {
            remark!("violation: {violation:.400}");
            remark!("replay: daybook sim{flag} --seed {seed} --verbose");
            violations += 1;
        }
        tally.add(&report.tally);
        true
    });
    (tally, violations)
}

fn print_counts(title: &str, counts: &BTreeMap<&str, u64>) {
    remark!("{title}:{}", if counts.is_empty() { " none" } else { "" });
    counts.iter().for_each(|(name, count)| remark!("{count:>14} {name}"));
}
