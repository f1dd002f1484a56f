//! `daybook sim`: the deterministic simulator.

use daybook_sim::Tally;

/// Runs the cluster in the simulator, under faults drawn from a seed, and checks every promise.
#[derive(clap::Args)]
pub struct Args {
    /// The first seed. By default, a random one.
    #[arg(long)]
    seed: Option<u64>,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Prints every event.
    #[arg(long)]
    verbose: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let first = args.seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
    let (mut tally, mut violations) = (Tally::default(), 0);
    if !args.verbose {
        // Violations are panics, and are reported below.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let seeds = first..first.saturating_add(args.seeds);
    daybook_sim::campaign(
        seeds,
        |seed| daybook_sim::run(seed, args.verbose),
        |seed, report| {
            println!("seed {seed} trace {:016x}", report.trace);
            if let Some(violation) = report.violation {
                eprintln!(
                    "violation: {violation:.400}; replay: daybook sim --verbose --seed {seed}"
                );
                violations += 1;
            }
            tally.add(&report.tally);
            true
        },
    );
    eprintln!("simulated {:.2} hours", tally.simulated.as_secs_f64() / 3600.0);
    for (title, counts) in
        [("work", tally.work), ("faults", tally.faults), ("rare paths", tally.rare_paths)]
    {
        let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
        eprintln!("{title}: {}", counts.join(", "));
    }
    anyhow::ensure!(violations == 0, "{violations} of {} seeds broke a promise", args.seeds);
    Ok(())
}
