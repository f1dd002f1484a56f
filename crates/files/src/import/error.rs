//! Why an import stopped, and what it had loaded by then.

use std::fmt;
use std::io;

use daybook_client::ClientError;
use daybook_value::{SqlError, SqlState};

use super::Loaded;
pub use super::problems::{LineProblem, ValueProblem};
use crate::shown;

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("cannot read the file: {0}")]
    Read(#[from] io::Error),
    #[error("the file is {0}, not CSV; save it as CSV first")]
    NotCsv(&'static str),
    #[error("the file is empty")]
    Empty,
    #[error("the file changed while it was being read; run the command again")]
    Changed,
    #[error("line {line}: {problem}")]
    Line { line: u64, problem: LineProblem },
    #[error("line {line}, column {}: {} {problem}", shown(.column), shown(.value))]
    Value { line: u64, column: String, value: String, problem: ValueProblem },
    #[error("{option} names {}, which is not a column of the file", shown(.name))]
    UnknownColumn { option: &'static str, name: String },
    #[error("there is no table {}; add --create to make it from the file", shown(.0))]
    NoTable(String),
    #[error("table {} already exists; leave out --create to add to it", shown(.0))]
    TableExists(String),
    #[error(
        "lines {first} to {last} are not what an earlier import of this file loaded. To resume \
         it, put those lines and the options back as they were. To load the whole file as a \
         new one, add --again with a new label"
    )]
    Differs { first: u64, last: u64 },
    #[error(
        "an earlier import of this file loaded more rows than it has now. To load it as a new \
         one, add --again with a new label"
    )]
    Shorter,
    #[error(
        "an earlier import of this file loaded table {}, but that has since been emptied or \
         dropped, or those rows cannot be found in it. They may have been put back, or given \
         other keys, so look first. If none of them is there, add --again with a new label, which \
         loads the whole file once more", shown(.0)
    )]
    Gone(String),
    #[error(
        "an earlier import loaded this dump, but what line {0} made has since been dropped. To load \
         the whole dump once more, add --again with a new label"
    )]
    Undone(u64),
    #[error(
        "this file and one that was loaded at position {0} share the first two rows, the last two, \
         or many of either's, so it may be an edited copy. Delete that file's rows, or leave them \
         out of this one. To load all of this one beside them, add --again with a new label"
    )]
    Edited(u64),
    #[error(
        "this file, or one much like it, was loaded into an earlier table named {}, whose rows may \
         have been copied to this one. Look first, and leave out the lines that are there. To load \
         the whole file, add --again with a new label", shown(.0)
    )]
    Replaced(String),
    #[error(
        "table {} already has most of this file's rows. Leave those out of the file, or delete \
         them. To load all of it beside them, add --again with a new label", shown(.0)
    )]
    Present(String),
    #[error(
        "a release before 0.4.0 loaded this file at position {0}, and read some of its values \
         otherwise. To have them read anew, delete those rows, and add --again with a new label"
    )]
    ReadOtherwise(u64),
    #[error(
        "a release before 0.4.0 began to load this dump, and table {} may have rows written after \
         position {position}, which could be those from line {line} on. If a loaded line has \
         changed, put it back. Otherwise, load a copy of the dump that has only what the \
         database lacks, with --again and a new label", shown(.table)
    )]
    MayBeLoaded { table: String, position: u64, line: u64 },
    #[error(
        "another dump's load into table {} has not finished, and this may be a changed copy of \
         it. To resume it, put its first rows back as they were. To load this one as well, add \
         --again with a new label", shown(.0)
    )]
    Unfinished(String),
    #[error(
        "an earlier load into table {} has not finished, and this may be a corrected copy of its \
         file. Finish that load first, with its loaded lines as they were, or delete its rows. To \
         load all of this file beside them, add --again with a new label", shown(.0)
    )]
    AfterStopped(String),
    #[error(
        "this dump has not reached table {}, and another load may have put its rows there. Delete \
         that load's rows, finish it if it has stopped, or take the table's rows out of this dump. \
         --again would load the earlier lines twice", shown(.0)
    )]
    LoadedSince(String),
    #[error("another import of this file has just begun, with other options")]
    Rival,
    #[error("the table was replaced, or one of its columns was changed, while the import ran")]
    Altered,
    #[error("lines {first} to {last} may or may not have been loaded: {cause}")]
    InDoubt { first: u64, last: u64, cause: ClientError },
    #[error("{0}\nA lower --part-rows makes smaller transactions.")]
    TooLarge(ClientError),
    #[error(transparent)]
    Dump(#[from] DumpProblem),
    #[error(transparent)]
    Server(#[from] ClientError),
    #[error(transparent)]
    Sql(#[from] SqlError),
}

#[derive(Debug, thiserror::Error)]
pub enum DumpProblem {
    #[error(
        "the file is not a plain dump of pg_dump. For a CSV file, add --table. For an archive, \
         first run pg_restore --file dump.sql"
    )]
    NotPlain,
    #[error("the dump has rows for table {}, which does not exist; create it first", shown(.0))]
    NoTable(String),
    #[error("the dump has been cut short")]
    CutShort,
    #[error("line {0} is a command for psql; make the dump without --create")]
    Command(u64),
    #[error(
        "line {0} could end or alter the import's own transaction, or does not start with a \
         command; pg_dump writes no such line"
    )]
    Control(u64),
    #[error("line {0} is not UTF-8; make the dump with --encoding UTF8")]
    Encoding(u64),
    #[error("line {0}: a row or a statement is over the limit of {1} MiB")]
    TooLong(u64, u64),
}

impl ImportError {
    /// Whether the server refused with this code, and nothing is in doubt.
    pub(super) fn is(&self, state: SqlState) -> bool {
        match self {
            Self::TooLarge(cause)
            | Self::Server(cause)
            | Self::Line { problem: LineProblem::Refused(cause), .. } => {
                cause.code() == Some(state.as_str())
            }
            _ => false,
        }
    }
}

impl From<daybook_client::postgres::Error> for ImportError {
    fn from(error: daybook_client::postgres::Error) -> Self {
        Self::Server(error.into())
    }
}

/// A failed import.
#[derive(Debug)]
pub struct Stopped {
    pub error: ImportError,
    pub loaded: Loaded,
}

impl fmt::Display for Stopped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Loaded { rows, last_line, position, is_created, .. } = self.loaded;
        let is_in_doubt = matches!(self.error, ImportError::InDoubt { .. });
        writeln!(f, "{}", self.error)?;
        match (rows, position) {
            (0, _) | (_, None) if is_in_doubt => write!(f, "No other line was loaded.")?,
            (0, _) | (_, None) => write!(f, "This run loaded nothing.")?,
            (_, Some(position)) => write!(
                f,
                "The first {rows} rows, through line {last_line}, are loaded as of position \
                 {position}. This run loaded no {} line.",
                if is_in_doubt { "other" } else { "later" }
            )?,
        }
        if is_created {
            write!(f, " The schema was created.")?;
        }
        let is_refused = matches!(
            self.error,
            ImportError::Differs { .. }
                | ImportError::Shorter
                | ImportError::Gone(_)
                | ImportError::Undone(_)
                | ImportError::LoadedSince(_)
                | ImportError::MayBeLoaded { .. }
        );
        if (rows > 0 || is_in_doubt) && !is_refused {
            write!(f, " Run the same command again to go on: no row is loaded twice.")?;
        }
        Ok(())
    }
}

impl std::error::Error for Stopped {}
