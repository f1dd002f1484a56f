//! The benchmark. `scripts/audit-questions` starts both databases and runs it.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use daybook_client::Target;
use daybook_questions::{Loaded, Timing, ask, load};

/// Time thirteen audit questions on Daybook and on PostgreSQL, and check that they agree
#[derive(Parser)]
struct Args {
    #[arg(long)]
    daybook_url_file: PathBuf,
    #[arg(long)]
    postgres_url_file: PathBuf,
    /// Describes the load. If it exists, the data is taken to be there already
    #[arg(long)]
    state: PathBuf,
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(1_000..1_000_000_000))]
    prescriptions: u64,
    #[arg(long, value_delimiter = ',', default_values_t = 1..=13)]
    questions: Vec<usize>,
    /// Timed runs of each question over whole tables. The shorter ones get more
    #[arg(long, default_value_t = 3)]
    turns: usize,
    /// The numbers of parallel workers to try PostgreSQL with. Its best time counts
    #[arg(long, value_delimiter = ',', default_values_t = [0, 8, 31])]
    workers: Vec<usize>,
}

fn target(url_file: &Path) -> Result<Target> {
    Ok(std::fs::read_to_string(url_file)
        .with_context(|| format!("cannot read {}", url_file.display()))?
        .parse()?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (daybook, postgres) = (target(&args.daybook_url_file)?, target(&args.postgres_url_file)?);
    if !args.state.exists() {
        let started = Instant::now();
        let loaded = load(&daybook, &postgres, args.prescriptions).await?;
        std::fs::write(&args.state, serde_json::to_vec(&loaded)?)?;
        println!("Loaded both in {:.0?}.", started.elapsed());
    }
    let loaded: Loaded = serde_json::from_slice(&std::fs::read(&args.state)?)?;
    println!("{} prescriptions, {} versions.\n", loaded.prescriptions, loaded.versions);
    println!(
        "| Question | Rows | Daybook, ms | PostgreSQL, ms | Its workers | Times as fast |\n|---|--:|--:|--:|--:|--:|"
    );
    let mut logarithms = 0.0;
    for &number in &args.questions {
        for Timing { number, title, rows, turns, daybook, postgres, postgres_workers } in
            ask(&daybook, &postgres, &loaded, &[number], args.turns, &args.workers).await?
        {
            let [ours, theirs] = [daybook, postgres].map(|time| time.as_secs_f64() * 1e3);
            println!(
                "| {number}. {title} | {} | {ours:.3} | {theirs:.3} | {postgres_workers} | {:.2} |",
                rows.div_ceil(turns),
                theirs / ours
            );
            logarithms += (theirs / ours).ln();
        }
    }
    println!(
        "\nEvery answer agreed. Geometric mean: {:.2} times as fast.",
        (logarithms / args.questions.len() as f64).exp()
    );
    Ok(())
}
