//! The benchmark. `scripts/audit-questions` starts both databases and runs it.

mod cpu;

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
    /// The processes of `daybook up` and of PostgreSQL's postmaster, whose CPU time is measured
    #[arg(long, num_args = 2, required = true, value_names = ["DAYBOOK", "POSTGRES"])]
    pids: Vec<u32>,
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
        "| Question | Rows | Daybook, ms | PostgreSQL, ms | Its workers | Ratio | Daybook's CPU, ms | PostgreSQL's | Ratio |"
    );
    println!("|---|--:|--:|--:|--:|--:|--:|--:|--:|");
    let mut logarithms = [0.0; 2];
    for &number in &args.questions {
        let used = || [0, 1].map(|side| cpu::used_by(args.pids[side]));
        let before = used();
        let timing = ask(&daybook, &postgres, &loaded, number, args.turns, &args.workers).await?;
        let Timing { title, rows, turns, daybook, postgres, postgres_workers } = timing;
        let after = used();
        let cpu = [(0, turns), (1, turns * args.workers.len())]
            .map(|(side, askings)| after[side].saturating_sub(before[side]) / askings as u32);
        let [wall, cpu] =
            [[daybook, postgres], cpu].map(|pair| pair.map(|time| time.as_secs_f64() * 1e3));
        let ratios = [wall, cpu].map(|[ours, theirs]| theirs / ours);
        print!(
            "| {number}. {title} | {} | {:.3} | {:.3} | {postgres_workers} ",
            rows.div_ceil(turns),
            wall[0],
            wall[1]
        );
        println!("| {:.2} | {:.3} | {:.3} | {:.2} |", ratios[0], cpu[0], cpu[1], ratios[1]);
        logarithms = [0, 1].map(|kind| logarithms[kind] + ratios[kind].ln());
    }
    let [wall, cpu] = logarithms.map(|sum| (sum / args.questions.len() as f64).exp());
    println!(
        "\nEvery answer agreed. Geometric means of the ratios: {wall:.2} by the clock, {cpu:.2} by CPU."
    );
    println!(
        "PostgreSQL's time is that of its best number of workers, and its CPU the mean of all tried."
    );
    Ok(())
}
