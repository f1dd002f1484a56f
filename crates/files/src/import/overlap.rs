//! Whether a file that has none of an earlier one's names would load its rows again.
//!
//! Each load adds a sample of its rows to a list under the table's *name*, which a migration by
//! copying keeps. A new file is compared with those. Rows that the list cannot know of, such as
//! another role's or an earlier release's, are sought in the table itself.

use daybook_value::{Context, SqlState, Type, Value, quote_identifier, quote_literal, text};

use super::error::ImportError;
use super::parts::{Checked, digest};
use super::sample::Sample;
use super::series::is_finished;
use super::server::{RowsFate, Server, is};
use super::shape::Shape;
use crate::Column;

const COMPARED_LOADS: usize = 100;
const SEARCHED_ROWS: u64 = 1_000_000;
const SOUGHT_BYTES: usize = 16 << 10;

/// What the list says of a load.
#[derive(PartialEq)]
struct Load {
    series: String,
    table_id: String,
    /// It found the table empty, so no rows had been copied from those that had the name before.
    is_fresh: bool,
    whole: Sample,
    first_part: Sample,
    /// A digest of the file. Unlike the samples, it outlasts a change of a column's name or type.
    bytes: String,
}

impl Load {
    fn read(text: &str) -> Self {
        let mut words = text.split(' ');
        let mut word = || words.next().unwrap_or_default();
        Self {
            series: word().into(),
            table_id: word().into(),
            is_fresh: word() == "true",
            whole: Sample::read(word()),
            first_part: Sample::read(word()),
            bytes: word().into(),
        }
    }
}

/// The latest loads into a table, beside the file at hand.
pub struct Overlap<'a> {
    shape: &'a Shape,
    file: &'a Checked,
    has_label: bool,
    list: String,
    /// The list's length.
    end: usize,
    /// Those whose rows the table may have.
    loads: Vec<Load>,
    is_fresh: bool,
}

impl<'a> Overlap<'a> {
    pub async fn read(
        server: &mut Server,
        shape: &'a Shape,
        label: &str,
        file: &'a Checked,
    ) -> Result<Self, ImportError> {
        let list = digest([&shape.table, label, "loads"].map(str::as_bytes));
        let (end, notes) = server.last_notes(&list, COMPARED_LOADS).await?;
        let mut loads: Vec<Load> = Vec::new();
        for load in notes.iter().map(|note| Load::read(&note.digest)) {
            if load.is_fresh {
                loads.retain(|it| it.table_id == shape.id);
            }
            loads.push(load);
        }
        let is_fresh = loads.iter().any(|it| it.table_id != shape.id)
            && server.fate(&notes[notes.len() - 1], &shape.table).await? == RowsFate::Empty;
        loads.retain(|it| !is_fresh || it.table_id == shape.id);
        Ok(Self { shape, file, has_label: !label.is_empty(), list, end, loads, is_fresh })
    }

    /// It comes before a run's first part.
    pub async fn note(
        &self,
        server: &mut Server,
        series: &str,
        reason: &str,
    ) -> Result<(), ImportError> {
        let (Self { shape, file, is_fresh, .. }, whole) = (self, self.file.sample.text());
        let first_part =
            if file.stamps.len() > 1 { file.first_sample.text() } else { String::new() };
        let text = format!("{series} {} {is_fresh} {whole} {first_part} {}", shape.id, file.bytes);
        if !self.loads.contains(&Load::read(&text)) {
            server.note_from(self.end, (&self.list, &text), &shape.table, reason).await?;
        }
        Ok(())
    }

    /// Why the file must not be loaded as a new one, if so.
    pub async fn objection(&self, server: &mut Server) -> Result<Option<ImportError>, ImportError> {
        let (table, sample) = (&self.shape.table, &self.file.sample);
        for load in self.loads.iter().rev() {
            let is_like = load.table_id != self.shape.id && load.bytes == self.file.bytes
                || sample.is_like(&load.whole)
                || sample.is_like(&load.first_part) && !is_finished(server, &load.series).await?;
            if is_like && let Some(first) = server.receipt(&load.series, 0).await? {
                if load.table_id != self.shape.id {
                    return Ok(Some(ImportError::Replaced(table.clone())));
                }
                if server.fate(&first, table).await?.may_be_there() {
                    return Ok(Some(ImportError::Edited(first.position)));
                }
            }
        }
        let is_there =
            !self.has_label && !self.fills_key(server).await? && self.is_in_table(server).await?;
        Ok(is_there.then(|| ImportError::Present(table.clone())))
    }

    /// Then the table itself refuses a row that it has.
    async fn fills_key(&self, server: &mut Server) -> Result<bool, ImportError> {
        let key = server.primary_key(&self.shape.table).await?;
        let is_filled = |name: &String| self.shape.columns.iter().any(|it| it.name == *name);
        Ok(!key.is_empty() && key.iter().all(is_filled))
    }

    /// Whether the table has over half of the sought rows, as often as the file has.
    async fn is_in_table(&self, server: &mut Server) -> Result<bool, ImportError> {
        let sought = self.file.sample.sought();
        let (tests, counts): (Vec<_>, Vec<_>) =
            sought.filter_map(|(row, count)| Some((self.test_for(row)?, count))).unzip();
        if tests.is_empty() {
            return Ok(false);
        }
        let names: Vec<_> =
            self.shape.columns.iter().map(|it| quote_identifier(&it.name)).collect();
        let tallies: Vec<_> =
            tests.iter().map(|it| format!("count(*) FILTER (WHERE {it})")).collect();
        let (tallies, names) = (tallies.join(", "), names.join(", "));
        let table = quote_identifier(&self.shape.table);
        let mut rows = SEARCHED_ROWS;
        let found = loop {
            let sql = format!(
                "SELECT {tallies} FROM (SELECT {names} FROM {table} LIMIT {rows}) AS first"
            );
            match server.row_if_allowed(&sql).await {
                // The role's timeout may allow the load, and not so long a search.
                Err(error) if is(&error, SqlState::QUERY_CANCELED) && rows > 1 => rows /= 10,
                found => break found?,
            }
        };
        let shared =
            found.iter().zip(&counts).filter(|(found, count)| **found == count.to_string());
        Ok(shared.count() * 2 > counts.len())
    }

    /// `None` if the row is too long to put in a query.
    fn test_for(&self, row: &[Value]) -> Option<String> {
        let test = |(column, value): (&Column, &Value)| {
            let name = quote_identifier(&column.name);
            if value.is_null() {
                return format!("{name} IS NULL");
            }
            let has_equality = column.ty.element().unwrap_or(column.ty) != Type::Json;
            let text = quote_literal(&text::to_string(column.ty, value, &Context::default()));
            format!("{name}{} = {text}", if has_equality { "" } else { "::text" })
        };
        let tests: Vec<_> = self.shape.columns.iter().zip(row).map(test).collect();
        let groups: Vec<_> = tests.chunks(32).map(|it| format!("({})", it.join(" AND "))).collect();
        Some(groups.join(" AND ")).filter(|it| it.len() <= SOUGHT_BYTES)
    }
}
