//! `daybook archive`.

use anyhow::ensure;
use daybook_backup::operators_keys;

use crate::common::{ConfigArg, say};

/// Manage the encrypted copies of the log
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the keys that open this cluster's backups and archives, for an auditor
    ///
    /// `verify` and `receipt verify` take them as --archive-key. They show every record, but sign
    /// nothing, open no password and reach no node.
    Key,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let home = args.config.home()?;
    match args.command {
        Command::Key => {
            let keys = operators_keys(&home)?.expose();
            ensure!(!keys.is_empty(), "{} lacks the operator's keys", home.folder().display());
            say!("{}", keys.trim_end());
            Ok(())
        }
    }
}
