//! Writes a query's rows to a file as they arrive.

mod csv;
mod jsonl;
mod parquet;

use std::collections::HashSet;
use std::error::Error;
use std::io::{self, Write};
use std::path::Path;
use std::pin::pin;

use daybook_client::postgres::types::{FromSql, Type as WireType};
use daybook_client::{ClientError, Target, run};
use daybook_value::{Context, SqlError, Type, Value, binary, text};
use futures_util::TryStreamExt;

pub use self::csv::{Csv, csv_line};
use crate::{Column, columns_of, shown};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Csv,
    /// JSON Lines
    #[value(alias = "ndjson")]
    Jsonl,
    Parquet,
}

impl Format {
    /// The format that a file's extension names.
    pub fn of_path(path: &Path) -> Option<Self> {
        clap::ValueEnum::from_str(path.extension()?.to_str()?, true).ok()
    }
}

pub struct Request<'a> {
    pub query: &'a str,
    /// The position to read at, if not the query's own.
    pub as_of: Option<u64>,
    pub format: Format,
    /// In CSV, text that a spreadsheet would run gets an apostrophe in front.
    pub guards_formulas: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Exported {
    pub rows: u64,
    /// The position that the rows are true at.
    pub position: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error("cannot write: {0}")]
    Write(#[from] io::Error),
    #[error("cannot write Parquet: {0}")]
    Parquet(#[from] ::parquet::errors::ParquetError),
    #[error("the statement returns no rows; give a query")]
    NotAQuery,
    #[error("two columns are named {}; rename one with AS", shown(.0))]
    SameName(String),
    #[error("column {} holds a value that Parquet's type cannot; cast the column to TEXT", shown(.0))]
    OutOfRange(String),
    #[error("column {} is a {}, which would be exported as a number; cast it to TEXT or OID", shown(.0), .1)]
    Unspelt(String, Type),
    #[error(transparent)]
    Server(#[from] ClientError),
    #[error(transparent)]
    Value(#[from] SqlError),
}

/// A file that is being written.
pub trait Sink {
    fn row(&mut self, values: &[Value]) -> Result<(), ExportError>;
    fn finish(self: Box<Self>) -> Result<(), ExportError>;
}

/// Runs the query, which cannot write, and calls `on_row` for each row.
pub async fn export(
    target: &Target,
    request: &Request<'_>,
    out: impl Write + Send,
    mut on_row: impl FnMut(),
) -> Result<Exported, ExportError> {
    let client = target.connect().await?;
    run(&client, "SET default_transaction_read_only = on").await?;
    if let Some(position) = request.as_of {
        run(&client, &format!("SET daybook.as_of_position = {position}")).await?;
    }
    let statement = client.prepare(request.query).await.map_err(ClientError::from)?;
    let columns = columns_of(&statement)?;
    if columns.is_empty() {
        return Err(ExportError::NotAQuery);
    }
    if let Some(column) = columns.iter().find(|column| column.ty.is_object_name()) {
        return Err(ExportError::Unspelt(column.name.clone(), column.ty));
    }
    let stream = client.query_raw(&statement, [0; 0]).await.map_err(ClientError::from)?;
    let (mut stream, mut values, mut rows) = (pin!(stream), Vec::new(), 0);
    let mut sink = open(request, &columns, io::BufWriter::with_capacity(1 << 16, out))?;
    while let Some(row) = stream.try_next().await.map_err(ClientError::from)? {
        values.clear();
        for (place, column) in columns.iter().enumerate() {
            let raw: Option<Raw<'_>> = row.try_get(place).map_err(ClientError::from)?;
            let value = raw.map_or(Ok(Value::Null), |raw| read(column, raw))?;
            if is_name_of_oid(column.ty) && names_own_type(&value) {
                return Err(ExportError::Unspelt(column.name.clone(), column.ty));
            }
            values.push(value);
        }
        sink.row(&values)?;
        rows += 1;
        on_row();
    }
    sink.finish()?;
    Ok(Exported { rows, position: daybook_client::position(&client).await? })
}

/// As it was sent. The column's length or scale may have changed since it was described, and no
/// limit on input applies to what is already saved.
fn read(column: &Column, raw: Raw<'_>) -> Result<Value, SqlError> {
    binary::parse_stored(column.ty.base(), raw.0)
}

/// Such a value travels as its number, and it may be that only the catalog has its name.
pub fn is_name_of_oid(ty: Type) -> bool {
    ty.is_object_name() || ty.element().unwrap_or(ty) == Type::RegType
}

/// Whether a `regtype`, or an array of them, has one that is not built in.
fn names_own_type(value: &Value) -> bool {
    match value {
        Value::Int(oid) => *oid != 0 && Type::built_in(*oid as u32).is_none(),
        _ => value.as_array().is_some_and(|items| items.iter().any(names_own_type)),
    }
}

fn open<'a>(
    request: &Request<'_>,
    columns: &'a [Column],
    out: impl Write + Send + 'a,
) -> Result<Box<dyn Sink + 'a>, ExportError> {
    let mut names = HashSet::new();
    let repeated = columns.iter().find(|column| !names.insert(&column.name));
    Ok(match (request.format, repeated) {
        (Format::Csv, _) => Box::new(Csv::new(out, columns, request.guards_formulas)?),
        (_, Some(column)) => return Err(ExportError::SameName(column.name.clone())),
        (Format::Jsonl, None) => Box::new(jsonl::JsonLines::new(out, columns)),
        (Format::Parquet, None) => Box::new(parquet::Parquet::new(out, columns)?),
    })
}

/// A value as SQL writes it in UTC, but with `true` and `false` in full.
fn spell<'a>(ty: Type, value: &'a Value, scratch: &'a mut Vec<u8>) -> &'a str {
    match value {
        Value::Text(text) => text,
        Value::Bool(true) => "true",
        Value::Bool(false) => "false",
        _ => {
            scratch.clear();
            text::write(scratch, ty, value, &Context::default());
            str::from_utf8(scratch).expect("a value's text form is UTF-8")
        }
    }
}

/// Whether `text` spells a finite number.
fn is_number(value: &Value, text: &str) -> bool {
    matches!(value, Value::Int(_) | Value::Numeric(_) | Value::Float4(_) | Value::Float8(_))
        && text.ends_with(|c: char| c.is_ascii_digit())
}

/// A value of any type, still in the binary format.
struct Raw<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Raw<'a> {
    fn from_sql(_: &WireType, raw: &'a [u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Self(raw))
    }

    fn accepts(_: &WireType) -> bool {
        true
    }
}
