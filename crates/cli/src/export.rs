//! `daybook export`.

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use daybook_client::Target;
use daybook_files::export::{ExportError, Exported, Format, Request, export};
use indicatif::{ProgressBar, ProgressStyle};

use crate::common::{UrlArg, block_on};
use crate::output;
use crate::output::remark;

/// Write a query's rows as CSV, JSON Lines or Parquet
///
/// The number of rows, and the position that they are true at, go to standard error. A file
/// appears only once it is whole.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  daybook export --position 17 -o rx.parquet 'SELECT * FROM prescriptions'"
)]
pub struct Args {
    #[command(flatten)]
    target: UrlArg,
    /// The query
    #[arg(required_unless_present = "table")]
    query: Option<String>,
    /// A whole table, in place of a query
    #[arg(long, conflicts_with = "query", value_parser = daybook_files::table_name)]
    table: Option<String>,
    /// Read as of this position [default: the latest]
    #[arg(long, value_name = "P", visible_alias = "as-of")]
    position: Option<u64>,
    /// The file to write [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// [default: from the file's extension, or else csv]
    #[arg(long)]
    format: Option<Format>,
    /// In CSV, put no apostrophe before text that a spreadsheet would run as a formula
    #[arg(long)]
    raw_text: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.target()?;
    let query =
        args.table.as_deref().map(daybook_files::select_all).or(args.query).unwrap_or_default();
    let named = args.output.as_deref().and_then(Format::of_path);
    let format = args.format.or(named).unwrap_or(Format::Csv);
    let request =
        Request { query: &query, as_of: args.position, format, guards_formulas: !args.raw_text };
    let exported = match &args.output {
        Some(path) => to_file(&target, &request, path),
        None => {
            let is_terminal = io::stdout().is_terminal();
            ensure!(format != Format::Parquet || !is_terminal, "Parquet is not text; add --output");
            write(&target, &request, io::stdout(), ProgressBar::hidden())
        }
    };
    match exported {
        Ok(Exported { rows, position }) => {
            let at = position.map_or(String::new(), |position| format!(", position {position}"));
            remark!("exported {rows} rows{at}");
            Ok(())
        }
        Err(error) => match error.downcast_ref() {
            Some(ExportError::Write(cause)) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            _ => Err(error),
        },
    }
}

fn to_file(target: &Target, request: &Request<'_>, path: &Path) -> anyhow::Result<Exported> {
    let style = ProgressStyle::with_template("{spinner} {human_pos} rows")?;
    let counter = ProgressBar::new_spinner().with_style(style);
    output::to_file(path, |file| write(target, request, file, counter))
}

fn write(
    target: &Target,
    request: &Request<'_>,
    out: impl Write + Send,
    counter: ProgressBar,
) -> anyhow::Result<Exported> {
    let exported = block_on(async { Ok(export(target, request, out, || counter.inc(1)).await?) });
    counter.finish_and_clear();
    exported
}
