//! `daybook bench`: pharmacies write while auditors read the past, and every answer is checked.
//!
//! It speaks only the PostgreSQL protocol and shares no code with the server, so it drives
//! PostgreSQL with the same requests, and a bug in the server cannot hide in its model.
//!
//! - `load` says what is asked and when, from a seed.
//! - `engine` sends it through `pg` and records the replies.
//! - `audit` builds the model from acknowledgements and judges the answers.
//! - `modes` strings rounds together, and `output` reports them.

mod args;
mod audit;
mod bench;
mod cluster;
mod engine;
mod error;
mod load;
mod logins;
mod modes;
mod output;
mod pg;
mod policies;
mod preload;

use std::sync::Arc;

pub use args::{Args, Mode};
pub use error::{Error, ServerError};
pub use load::{Rows, Rx, Serial, Style};
pub use pg::{Cell, Connection, Connector, Type};

use bench::Bench;
use cluster::Cluster;
use engine::Team;
use output::Report;

/// Runs the benchmark, printing results to standard output and progress to standard error.
///
/// Fails if any answer was wrong, or if a request failed in a round not meant to find a limit.
/// Slow answers are a result, not a failure.
pub fn run(args: Args) -> Result<(), Error> {
    args.validate()?;
    let cluster = Arc::new(Cluster::discover(args.url()?)?);
    if let Some(leader) = &args.join {
        return engine::follow(&cluster, leader);
    }
    if !args.fixed_horizon && cluster.holds_other_tables()? {
        return Err(Error::OtherTables);
    }
    if args.apart().iter().any(|host| *host >= cluster.host_count()) {
        return Err(Error::Usage(format!("--apart must be from 1 to {}", cluster.host_count())));
    }
    let mut report = Report::new(&args, &cluster)?;
    let team = match (&args.lead, args.helpers) {
        (Some(address), Some(count)) => Team::gather(address, count)?,
        _ => Team::default(),
    };
    let mut bench = Bench::open(&args, cluster, team)?;
    report.begin(&bench);
    let outcome = modes::run(&args, &mut bench, &mut report);
    report.finish()?;
    outcome
}
