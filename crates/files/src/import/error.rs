//! Why an import stopped, and what it had loaded by then.

use std::fmt;
use std::io;

use daybook_client::ClientError;
use daybook_value::{SqlError, SqlState};

use super::Loaded;
pub use super::problems::{LineProblem, ValueProblem};
use crate::shown;

const APPEND: &str = "To add this file's rows to them, give --append a name that stands for this \
                      file alone, as in --append stock-2024-01-31";
const AFRESH: &str = "To load the whole file as a new one, beside any rows that are there, give \
                      --append a new name and --again a new label";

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
    #[error(
        "the table generates column {}, so the file's values cannot be loaded. To have them worked \
         out again, add --ignore {number}", shown(.name)
    )]
    Generated { name: String, number: usize },
    #[error("there is no table {}; add --create to make it from the file", shown(.0))]
    NoTable(String),
    #[error("table {} already exists, and has rows. {APPEND}", shown(.0))]
    TableExists(String),
    #[error(
        "table {} has rows, and a new load needs an empty table. {APPEND}. If some of its lines \
         are there already, leave those out first", shown(.0)
    )]
    HasRows(String),
    #[error(
        "the name {} belongs to another load, of another file, table or role. If that did not \
         load these rows, give --append a new name", shown(.0)
    )]
    NameTaken(String),
    #[error(
        "this file was loaded into table {} before. To add it a second time, keep --append, and \
         give --again a new label", shown(.0)
    )]
    Known(String),
    #[error(
        "an earlier load into table {} has not finished, and this may be a corrected copy of its \
         file. Let it end, or run its command again with the loaded lines and the options as \
         they were. If this file has none of those lines, keep --append, and give --again a new label", shown(.0)
    )]
    Unfinished(String),
    #[error(
        "lines {first} to {last} are not what an earlier import of this file, or under this name, \
         loaded. To resume it, put those lines and the options back as they were. {AFRESH}"
    )]
    Differs { first: u64, last: u64 },
    #[error(
        "an earlier import of this file, or under this name, loaded more rows than it has now. \
         {AFRESH}"
    )]
    Shorter,
    #[error(
        "an earlier import of this file, or under this name, ended before line {0}. To add the \
         rest, leave out the rows before that line, and give --append a new name"
    )]
    Longer(u64),
    #[error(
        "an import of this file loaded table {}, but that has since been emptied or dropped, or \
         those rows cannot be found in it. They may have been put back, or given other keys, so \
         look first. {AFRESH}", shown(.0)
    )]
    Gone(String),
    #[error(
        "an earlier import loaded this dump, but what line {0} made has since been dropped. To load \
         the whole dump once more, add --again with a new label"
    )]
    Undone(u64),
    #[error(
        "a release before 0.6.0 loaded these lines, but did not record their SETs, which decide what \
         line {0} does. If this is another dump, add --again with a new label. If it is that one, and \
         it had stopped, do so with a copy that has only what the database lacks"
    )]
    MayDiffer(u64),
    #[error(
        "a release before 0.4.0 began to load this dump, and table {} may have rows written after \
         position {position}, which could be those from line {line} on. If a loaded line has \
         changed, put it back. Otherwise, load a copy of the dump that has only what the \
         database lacks: give --append a new name and --again a new label", shown(.table)
    )]
    MayBeLoaded { table: String, position: u64, line: u64 },
    #[error(
        "this projection runs a release before 0.5.0, which cannot check a load. Finish the \
         upgrade, or name an upgraded projection with --url"
    )]
    Outdated,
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
    #[error(
        "line {0} could alter the import's own transaction; pg_dump writes no such line. Write a \
         setting as SET name = value"
    )]
    Setting(u64),
    #[error(
        "line {0} names a table with no schema, after the search_path has changed to other than \
         one schema; write the table's schema there"
    )]
    WhichSchema(u64),
    #[error("line {0} is not UTF-8; make the dump with --encoding UTF8")]
    Encoding(u64),
    #[error(
        "line {0} ends inside a quoted value, and the file has Windows line ends, so the value may \
         or may not have a carriage return. Make the dump without --inserts, or convert it with \
         dos2unix if no value has one"
    )]
    LineEnd(u64),
    #[error("line {0}: a row or a statement is over the limit of {1} MiB")]
    TooLong(u64, u64),
}

impl ImportError {
    /// For a projection that lacks the functions by which a load is checked.
    pub(super) fn or_outdated(self) -> Self {
        let is_own = matches!(&self, Self::Server(cause) if cause.to_string().contains("daybook."));
        if is_own && self.is(SqlState::UNDEFINED_FUNCTION) { Self::Outdated } else { self }
    }

    /// Whether a rule for loads refused it, so that the same command would be refused again.
    pub(super) fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::HasRows(_)
                | Self::NameTaken(_)
                | Self::Known(_)
                | Self::Unfinished(_)
                | Self::Differs { .. }
                | Self::Shorter
                | Self::Longer(_)
                | Self::Gone(_)
                | Self::Undone(_)
                | Self::MayDiffer(_)
                | Self::MayBeLoaded { .. }
        )
    }

    /// The code with which the server refused, if nothing is in doubt.
    pub(super) fn code(&self) -> Option<&str> {
        match self {
            Self::TooLarge(cause)
            | Self::Server(cause)
            | Self::Line { problem: LineProblem::Refused(cause), .. } => cause.code(),
            _ => None,
        }
    }

    pub(super) fn is(&self, state: SqlState) -> bool {
        self.code() == Some(state.as_str())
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
        if (rows > 0 || is_in_doubt) && !self.error.is_refusal() {
            write!(f, " Run the same command again to go on: no row is loaded twice.")?;
        }
        Ok(())
    }
}

impl std::error::Error for Stopped {}
