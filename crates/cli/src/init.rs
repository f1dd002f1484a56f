//! `daybook init`.

use std::path::PathBuf;

use daybook_cluster::{Config, DatabaseName, Home, Layout, Location, Settings};
use daybook_node::{Founder, HeldHome, bundle};

use crate::common::say;
use crate::status::sites;

/// Create a cluster for separate machines
///
/// Writes the configuration, all keys, and one bundle for each machine that holds only that
/// node's secrets. A node uses its one port for other nodes, SQL and HTTP. To say which site a
/// machine is in, put the site's name after its address.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  daybook init --dir pharmacy \\
    --log l1:7400 l2:7400 l3:7400 l4:7400 l5:7400 --projection p1:7400 p2:7400\n  \
    daybook init --dir pharmacy --log l1:7400@east l2:7400@north l3:7400@west \
    --projection p1:7400@east p2:7400@north")]
pub struct Args {
    /// A new folder. Keep it safe: it holds every key
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The addresses of log1, log2...: 1, 3, 5 or 7 of them
    #[arg(long = "log", value_name = "HOST:PORT[@SITE]", num_args = 1.., required = true)]
    logs: Vec<Location>,
    /// The addresses of proj1, proj2...
    #[arg(long = "projection", value_name = "HOST:PORT[@SITE]", num_args = 1.., required = true)]
    projections: Vec<Location>,
    /// The name that clients connect to [default: daybook]
    #[arg(long, value_name = "NAME")]
    database: Option<DatabaseName>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let home = Home::in_folder(&args.dir)?;
    let layout = Layout::new(&args.logs, &args.projections);
    let held = HeldHome::take(&home, Founder::Init)?.with_bundles();
    let config = daybook_node::create(&held, &layout, Settings::for_database(args.database))?;
    hand_out(&home, &config);
    Ok(())
}

/// Says what to do with a new cluster's bundles.
pub fn hand_out(home: &Home, config: &Config) {
    say!("created cluster {} in {}\n", config.cluster, home.folder().display());
    let mut rows = vec![["NODE", "ADDRESS", "BUNDLE"].map(String::from).to_vec()];
    for member in &config.roster.node {
        let bundle = bundle::path(home, member.name).display().to_string();
        rows.push(vec![member.name.to_string(), member.address.to_string(), bundle]);
    }
    sites::add_column(&mut rows, 2, &config.roster);
    say!("{}", crate::table::render(&rows));
    say!("Unpack each bundle into an empty folder on its machine, and there run");
    say!("  daybook node --config cluster.toml --name NAME");
    say!("The first election needs every log replica. Then connect with the URL in");
    say!("  {}", home.admin_url_path().display());
    sites::describe(&config.roster);
}
