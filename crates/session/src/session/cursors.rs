//! Statements that hold a query: DECLARE with its FETCH, and `COPY ... TO`.

use std::sync::Arc;

use daybook_value::{Result, SqlError, SqlState};

use super::prepare::unprepared;
use super::{Session, Then, TransactionStatus};
use crate::copy::CopyOptions;
use crate::errors::needs_block;
use crate::statement::Action;
use crate::{Call, CopyEncoder, CopyOut, Outcome, Reply, RowStream, Statement, Tag};

const MAX_CURSORS: usize = 100;

impl Session {
    pub(super) async fn declare(&mut self, name: &str, sql: &str, call: &Call) -> Result<Outcome> {
        if self.status == TransactionStatus::Idle {
            return Err(needs_block("DECLARE CURSOR"));
        }
        if self.cursors.contains_key(name) {
            let message = format!("cursor \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
        }
        if self.cursors.len() >= MAX_CURSORS {
            return Err(SqlError::limit(format!("at most {MAX_CURSORS} cursors may be open")));
        }
        let rows = self.open_query(sql, call, None, Then::More).await?;
        self.cursors.insert(name.into(), rows);
        Ok(Outcome::of("DECLARE CURSOR"))
    }

    /// The columns of a cursor that DECLARE opened. Drivers ask for them as for a portal's.
    pub fn cursor_columns(&self, name: &str) -> Option<&[crate::Column]> {
        self.cursors.get(name).map(|rows| &*rows.layout().columns)
    }

    pub(super) async fn fetch(&mut self, name: &str, count: u64, is_move: bool) -> Result<Outcome> {
        let rows = self.cursors.get_mut(name).ok_or_else(|| no_cursor(name))?;
        if is_move {
            let mut moved = 0;
            while moved < count && rows.next().await?.is_some() {
                moved += 1;
            }
            return Ok(Outcome { tag: Some(Tag::counted("MOVE", moved)), ..Outcome::default() });
        }
        let outcome = rows.collect(count).await?;
        let fetched = outcome.table.as_ref().map_or(0, |table| table.rows.len() as u64);
        Ok(Outcome { tag: Some(Tag::counted("FETCH", fetched)), ..outcome })
    }

    pub(super) fn close(&mut self, name: Option<&str>) -> Result<Outcome> {
        let Some(name) = name else {
            self.cursors.clear();
            return Ok(Outcome::of("CLOSE CURSOR ALL"));
        };
        self.cursors
            .remove(name)
            .map(|_| Outcome::of("CLOSE CURSOR"))
            .ok_or_else(|| no_cursor(name))
    }

    pub(super) async fn copy_out(
        &mut self,
        sql: &str,
        options: &CopyOptions,
        outer: &Call,
        then: Then,
    ) -> Result<Reply> {
        let rows = self.open_query(sql, outer, Some(Arc::new(options.clone())), then).await?;
        let encoder = CopyEncoder::new(options.clone(), rows.layout().clone())?;
        Ok(Reply::CopyOut(Box::new(CopyOut::new(rows, encoder))))
    }

    /// Starts the query inside a COPY or a DECLARE, which has the outer statement's arguments.
    async fn open_query(
        &mut self,
        sql: &str,
        outer: &Call,
        copy: Option<Arc<CopyOptions>>,
        then: Then,
    ) -> Result<RowStream> {
        let call = match outer.statement.parameters() {
            [] => unprepared(self.shared(), sql)?,
            types => {
                let action = Action::Planned(self.shared().sources.get(sql, types)?);
                Call::described(
                    Statement::new(action, types.to_vec(), Ok(None)),
                    outer.arguments.to_vec(),
                )
            }
        };
        if call.is_write() || matches!(call.action(), Action::Command(_)) {
            return Err(SqlError::unsupported("anything but a query in COPY or DECLARE"));
        }
        match self.run(Call { copy, ..call }, then).await? {
            Reply::Streaming(rows) => Ok(*rows),
            Reply::Done(outcome) => Ok(outcome.into()),
            _ => Ok(self.release_last().await?.into()),
        }
    }
}

fn no_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}
