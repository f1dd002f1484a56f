//! Plants each known bug in turn, and runs random seeds until one catches it.
//!
//! Arguments, both optional: the first seed, and how the names of the wanted bugs begin.

use std::process::ExitCode;

use daybook_sim::{PLANTED_BUGS, first_seed_for, hunt};

const MOST_SEEDS: u64 = 20_000;

fn main() -> ExitCode {
    let (first, only) = (std::env::args().nth(1), std::env::args().nth(2));
    let first = first.map_or(Ok(rand::random::<u32>()), |first| first.parse()).map(u64::from);
    let bugs =
        PLANTED_BUGS.iter().filter(|&bug| only.as_ref().is_none_or(|only| bug.starts_with(only)));
    let (Ok(first), bugs @ [_, ..]) = (first, &bugs.collect::<Vec<_>>()[..]) else {
        eprintln!("usage: planted-bugs [FIRST_SEED [BUG]], with a bug from {PLANTED_BUGS:?}");
        return ExitCode::FAILURE;
    };
    // Violations are panics, and are reported below.
    std::panic::set_hook(Box::new(|_| {}));
    println!("from seed {first}\n{:<34} {:>6}  caught by", "bug", "seeds");
    let mut missed = 0;
    for bug in bugs {
        let first = first + first_seed_for(bug);
        if let Some(catch) = hunt(bug, first..first + MOST_SEEDS) {
            let violation = catch.violation.lines().next().unwrap_or_default();
            println!("{bug:<34} {:>6}  {violation:.100}", catch.seed - first + 1);
        } else {
            println!("{bug:<34} MISSED by {MOST_SEEDS} seeds");
            missed += 1;
        }
    }
    println!("{} of {} caught", bugs.len() - missed, bugs.len());
    if missed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
