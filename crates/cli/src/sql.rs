//! `daybook sql`.

use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use daybook_client::Rows;
use daybook_files::export::csv_line;

use crate::common::{UrlArg, block_on};
use crate::output::remark;

/// Run SQL without psql
///
/// Rows go to standard output. Their count and the position go to standard error. Several
/// statements in one text are one transaction.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  daybook sql 'SELECT * FROM prescriptions AS OF POSITION 17'")]
pub struct Args {
    #[command(flatten)]
    target: UrlArg,
    /// Print CSV with a heading, in place of columns
    #[arg(long)]
    csv: bool,
    /// In CSV, put no apostrophe before text that a spreadsheet would run as a formula
    #[arg(long, requires = "csv")]
    raw_text: bool,
    /// The statements [default: standard input]
    sql: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.target()?;
    let sql = args.sql.map_or_else(read_input, Ok)?;
    ensure!(
        !daybook_session::has_copy(&sql),
        "`daybook sql` cannot run COPY, so nothing was sent; use `daybook import` or `daybook export`"
    );
    ensure!(
        !daybook_session::lacks_commit(&sql),
        "the script ends inside a transaction, so nothing was sent; end it with COMMIT or ROLLBACK"
    );
    let (results, position) = block_on(async {
        let client = target.connect().await.context("cannot connect")?;
        let results = match daybook_client::run(&client, &sql).await {
            Err(error) if error.code().is_none_or(|code| code.starts_with("08")) => {
                return Err(error).context("the statements may or may not have committed");
            }
            results => results?,
        };
        // The statements have succeeded, whatever becomes of this one.
        Ok((results, daybook_client::position(&client).await.ok().flatten()))
    })?;
    for result in results.iter().filter(|result| !result.columns.is_empty()) {
        let text =
            if args.csv { to_csv(result, !args.raw_text)? } else { to_columns(result).into() };
        crate::output::say_bytes(&text);
    }
    let count = results.last().map_or(0, |result| result.count);
    let position = position.map_or(String::new(), |position| format!(", position {position}"));
    remark!("({count} row{}{position})", if count == 1 { "" } else { "s" });
    Ok(())
}

fn read_input() -> anyhow::Result<String> {
    ensure!(!io::stdin().is_terminal(), "give a statement, or pipe some in");
    Ok(io::read_to_string(io::stdin())?)
}

/// A record's text may hold escape sequences, which must not reach a terminal as they are.
pub fn to_columns(result: &Rows) -> String {
    let printable = |text: &str| -> String {
        let shown =
            |c: char| if c.is_control() { c.escape_default().collect() } else { c.to_string() };
        text.chars().map(shown).collect()
    };
    let heading = result.columns.iter().map(|name| printable(name)).collect();
    let cell = |cell: &Option<String>| printable(cell.as_deref().unwrap_or_default());
    let rows = result.rows.iter().map(|row| row.iter().map(cell).collect());
    crate::table::render(&[heading].into_iter().chain(rows).collect::<Vec<_>>())
}

fn to_csv(result: &Rows, guards_formulas: bool) -> anyhow::Result<Vec<u8>> {
    let mut csv = Vec::new();
    csv_line(&mut csv, result.columns.iter().map(|name| Some(&**name)), guards_formulas)?;
    for row in &result.rows {
        csv_line(&mut csv, row.iter().map(Option::as_deref), guards_formulas)?;
    }
    Ok(csv)
}
