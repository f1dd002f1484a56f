//! `daybook import`.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use daybook_files::import::{Event, Loaded, Options, Stage, import};
use indicatif::{ProgressBar, ProgressStyle};

use crate::common::{UrlArg, block_on, say};
use crate::output::remark;

/// Load a CSV file into a table, or a plain dump of pg_dump
///
/// The separator, the header, the decimal mark and the order of dates are found from the file.
/// Where it leaves one open, the command stops and names the option that settles it. Every value
/// is checked before any is loaded. If a load is cut short, run the same command again: no row is
/// loaded twice. A new load needs an empty table, or --append.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  daybook import --table patients --create --key id patients.csv\n  daybook import --table stock --append stock-2024-01-31 stock.csv\n  pg_dump old | daybook import -"
)]
pub struct Args {
    #[command(flatten)]
    target: UrlArg,
    /// The file, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { target, file: path, options } = args;
    let target = target.target()?;
    let file = open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let name = path.file_name().unwrap_or_default().display();
    let reason = options.reason.clone().unwrap_or_else(|| format!("import of {name}"));
    let (table, is_dry_run) =
        (options.table.clone().unwrap_or("the dump's tables".into()), options.dry_run);
    let is_dump = options.table.is_none();
    let style = ProgressStyle::with_template("{msg:8} {wide_bar} {bytes}/{total_bytes}")?;
    let bar = ProgressBar::new(file.metadata()?.len()).with_style(style);
    let watched = bar.clone();
    let watcher = Arc::new(move |event| show(&watched, event));
    let loaded = block_on(async { Ok(import(&target, file, options, &reason, watcher).await?) });
    bar.finish_and_clear();
    let Loaded { rows, earlier_rows, position, is_created, .. } = loaded?;
    let at = position.map_or(String::new(), |position| format!(", position {position}"));
    match rows - earlier_rows {
        _ if is_dry_run && is_dump => say!(
            "checked the dump's statements, but not the values of its {rows} rows; nothing was \
             written"
        ),
        _ if is_dry_run => say!("checked {rows} rows for {table}; nothing was written"),
        _ if is_dump && rows == 0 && !is_created && position.is_some() => {
            say!(
                "this dump was already loaded{at}. To load it a second time, add --again with a new label"
            )
        }
        new if earlier_rows == 0 => say!("loaded {new} rows into {table}{at}"),
        0 if !is_created => say!(
            "all {rows} rows were already loaded into {table}{at}; nothing was written. To load \
             them a second time, give --append a new name and --again a new label"
        ),
        new => say!("loaded {new} rows into {table}{at}, after {earlier_rows} from an earlier run"),
    }
    Ok(())
}

/// A pipe can be read only once, so it is copied to a file with no name.
fn open(path: &Path) -> io::Result<File> {
    let mut file = File::open(if path == "-" { Path::new("/dev/stdin") } else { path })?;
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy)?;
    Ok(copy)
}

fn show(bar: &ProgressBar, event: Event) {
    match event {
        Event::Note(note) => bar.suspend(|| remark!("note: {note}")),
        Event::Progress { stage, bytes } => {
            bar.set_message(match stage {
                Stage::Surveying => "reading",
                Stage::Checking => "checking",
                Stage::Loading => "loading",
            });
            bar.set_position(bytes);
        }
    }
}
