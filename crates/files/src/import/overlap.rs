//! Whether a file that has none of an earlier one's names would load its rows again.
//!
//! It is compared with the role's latest loads. Rows that those cannot know of, such as another
//! role's or an earlier release's, are sought in the table itself.

use daybook_value::{Context, SqlState, Type, Value, quote_identifier, quote_literal, text};

use super::error::ImportError;
use super::loads::{Load, Loads};
use super::parts::{Checked, Stamp};
use super::sample::Sample;
use super::series::is_finished;
use super::server::{Server, is};
use super::shape::Shape;
use super::{Watcher, objections};
use crate::Column;

const SEARCHED_ROWS: u64 = 1_000_000;
const SOUGHT_BYTES: usize = 16 << 10;

/// The latest loads into a table, beside the file at hand.
pub struct Overlap<'a> {
    shape: &'a Shape,
    file: &'a Checked,
    loads: Loads<'a>,
}

impl<'a> Overlap<'a> {
    pub async fn read(
        server: &mut Server,
        shape: &'a Shape,
        label: &'a str,
        file: &'a Checked,
    ) -> Result<Self, ImportError> {
        let loads = Loads::read(server, (&shape.table, &shape.id), label).await?;
        Ok(Self { shape, file, loads })
    }

    /// It comes before a run's first part.
    pub async fn note(
        &self,
        server: &mut Server,
        series: &str,
        reason: &str,
    ) -> Result<(), ImportError> {
        let Checked { stamps, sample, first_sample, ordered_sample, bytes, .. } = self.file;
        let load = Load {
            series: series.into(),
            whole: sample.clone(),
            first_part: if stamps.len() > 1 { first_sample.clone() } else { Sample::default() },
            bytes: bytes.clone(),
            rows: ordered_sample.clone(),
            ..Load::default()
        };
        self.loads.add(server, load, reason).await
    }

    /// It comes before the first part of a known file, which meets no [`Overlap::objection`].
    pub async fn close_emptied(
        &self,
        server: &mut Server,
        reason: &str,
    ) -> Result<(), ImportError> {
        objections::close_emptied(server, &self.loads, reason).await
    }

    /// For a file that is wholly loaded. It may be a stopped one that has lost the lines left.
    pub async fn finish(
        &self,
        server: &mut Server,
        series: &str,
        reason: &str,
    ) -> Result<(), ImportError> {
        if let Some(last) = self.file.stamps.len().checked_sub(1)
            && self.loads.latest_first().any(|it| it.series == series)
            && let Some(last) = server.receipt(series, last).await?
            && !Stamp::read(&last.digest).is_last
        {
            self.loads.close(server, &last, reason).await?;
        }
        Ok(())
    }

    /// Why the file must not be loaded as a new one, if so.
    pub async fn objection(
        &self,
        server: &mut Server,
        reason: &str,
        watcher: &Watcher,
    ) -> Result<Option<ImportError>, ImportError> {
        let (Self { shape, file, loads }, sample) = (self, &self.file.sample);
        for load in loads.latest_first() {
            let is_like = load.table_id != shape.id && load.bytes == file.bytes
                || sample.is_like(&load.whole)
                || file.ordered_sample.shares_much_with(&load.rows)
                || sample.is_like(&load.first_part) && !is_finished(server, &load.series).await?;
            if is_like && let Some(it) = objections::to_copy_of(server, loads, load).await? {
                return Ok(Some(it));
            }
        }
        if loads.label.is_empty()
            && !self.fills_key(server).await?
            && self.is_in_table(server).await?
        {
            return Ok(Some(ImportError::Present(shape.table.clone())));
        }
        objections::to_stopped_load(server, loads, Some(reason), watcher).await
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
