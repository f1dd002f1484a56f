//! What a statement gives back.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use daybook_value::{Column, Layout, Result, SqlError, SqlState, Value, text};
use serde::{Deserialize, Serialize};

use crate::{CopyIn, CopyOut, RowStream, TrueAt};

/// The most that a result may take when it has to be kept whole.
pub const MAX_KEPT_RESULT_BYTES: usize = 256 << 20;

/// The answer to [`crate::Session::execute`].
pub enum Reply {
    /// The result is final, and may be shown.
    Done(Outcome),
    /// The result may still change. It comes from [`crate::Session::take_released`], in order.
    Held,
    /// Rows that are final, but too many to keep.
    Streaming(Box<RowStream>),
    CopyIn(Box<CopyIn>),
    CopyOut(Box<CopyOut>),
}

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// `None` for an empty statement.
    pub tag: Option<Tag>,
    /// `None` for a statement that returns no rows.
    pub table: Option<Arc<Table>>,
    pub notices: Vec<Notice>,
    /// `None` if it read nothing, or if it comes with its commit.
    pub at: Option<TrueAt>,
    /// For rows that leave later.
    pub permit: Option<crate::Permit>,
}

impl Outcome {
    pub(crate) fn of(command: &'static str) -> Self {
        Self { tag: Some(Tag::new(command, None)), ..Self::default() }
    }

    pub(crate) fn with_rows(tag: Tag, layout: Layout, rows: Rows) -> Self {
        Self { tag: Some(tag), table: Some(Arc::new(Table { layout, rows })), ..Self::default() }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.table.as_ref().map_or(0, |table| table.rows.memory_bytes())
    }

    /// Whether a client could not tell the two apart.
    pub(crate) fn is_identical(&self, other: &Self) -> bool {
        self.tag == other.tag
            && match (&self.table, &other.table) {
                (Some(ours), Some(theirs)) => {
                    ours.layout.columns == theirs.layout.columns
                        && ours.rows.is_identical(&theirs.rows)
                }
                (ours, theirs) => ours.is_none() && theirs.is_none(),
            }
    }
}

/// What a statement did, such as `UPDATE 3`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub command: Cow<'static, str>,
    pub count: Option<u64>,
}

impl Tag {
    pub fn new(command: &'static str, count: Option<u64>) -> Self {
        Self { command: command.into(), count }
    }

    pub fn counted(command: &'static str, count: u64) -> Self {
        Self::new(command, Some(count))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.command.as_bytes());
        if let Some(count) = self.count {
            out.push(b' ');
            out.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
        }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write(&mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    Note(String),
    Warning(SqlState, String),
}

#[derive(Clone, Debug)]
pub struct Table {
    pub layout: Layout,
    pub rows: Rows,
}

impl Table {
    pub(crate) fn without_rows(&self) -> Self {
        Self { layout: self.layout.clone(), rows: Rows::default() }
    }

    /// Each row in PostgreSQL's text format.
    pub fn text_rows(&self) -> impl Iterator<Item = Vec<Option<String>>> {
        let Layout { columns, context } = &self.layout;
        let text = |(value, column): (&Value, &Column)| {
            (!value.is_null()).then(|| text::to_string(column.ty, value, context))
        };
        self.rows.iter().map(move |row| row.iter().zip(columns.iter()).map(text).collect())
    }
}

/// Rows of one width, in one allocation.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    /// Invariant: `values.len()` is a multiple of `count`. A row may have no columns.
    values: Vec<Value>,
    count: usize,
    heap_bytes: usize,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn row(&self, place: usize) -> &[Value] {
        let width = self.values.len() / self.count;
        &self.values[place * width..][..width]
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Value]> {
        (0..self.count).map(|place| self.row(place))
    }

    pub(crate) fn push(&mut self, row: &[Value]) {
        self.heap_bytes += row.iter().map(Value::heap_bytes).sum::<usize>();
        self.values.extend_from_slice(row);
        self.count += 1;
    }

    /// Adds a row to a result that cannot be streamed.
    pub(crate) fn keep(&mut self, row: &[Value]) -> Result<()> {
        self.push(row);
        check_kept_size(self.memory_bytes())
    }

    pub(crate) fn fill_column(&mut self, column: usize, value: &Value) {
        if let Some(width) = self.values.len().checked_div(self.count) {
            self.values.iter_mut().skip(column).step_by(width).for_each(|v| v.clone_from(value));
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.values.len() * size_of::<Value>() + self.heap_bytes + self.count
    }

    pub(crate) fn is_identical(&self, other: &Self) -> bool {
        self.count == other.count
            && self.values.iter().zip(&other.values).all(|(ours, theirs)| ours.is_identical(theirs))
    }
}

impl<Row: AsRef<[Value]>> FromIterator<Row> for Rows {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        let mut all = Self::default();
        rows.into_iter().for_each(|row| all.push(row.as_ref()));
        all
    }
}

pub(crate) fn check_kept_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_KEPT_RESULT_BYTES {
        return Ok(());
    }
    let limit = MAX_KEPT_RESULT_BYTES >> 20;
    Err(SqlError::limit(format!("a result that is kept in memory may take at most {limit} MiB"))
        .with_hint("Fetch fewer rows at a time, or read without a request id."))
}
