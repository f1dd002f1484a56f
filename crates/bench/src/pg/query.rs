//! Blocking statements, for everything outside the timed load.

use std::io;

use postgres_protocol::message::backend::{DataRowBody, Message};

use super::{Cell, Connection, Type, affected_rows, server_error};
use crate::error::{Error, Result};

/// Everything up to `ReadyForQuery`.
#[derive(Default)]
pub struct Reply {
    pub rows: Vec<DataRowBody>,
    pub affected: u64,
}

impl Reply {
    /// The first column, which must be a binary `BIGINT`.
    pub fn integers(&self) -> Result<Vec<u64>> {
        let integer = |row: &DataRowBody| first_integer(row.buffer()).map(|(value, _)| value);
        let values: Option<_> = self.rows.iter().map(integer).collect();
        values.ok_or_else(|| Error::Protocol("the first column is not a BIGINT".into()))
    }

    pub fn integer(&self) -> Result<u64> {
        match self.integers()?[..] {
            [value] => Ok(value),
            ref rows => Err(Error::Protocol(format!("{} rows instead of one", rows.len()))),
        }
    }
}

/// Splits a row's bytes into its first cell, unless that is null, and the other cells.
pub fn first_cell(row: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = row.split_first_chunk()?;
    rest.split_at_checked(u32::from_be_bytes(*length) as usize)
}

/// Like [`first_cell`], for a binary `BIGINT`.
pub fn first_integer(row: &[u8]) -> Option<(u64, &[u8])> {
    let (cell, rest) = first_cell(row)?;
    Some((u64::from_be_bytes(cell.try_into().ok()?), rest))
}

impl Connection {
    /// Runs `sql` as a simple query.
    pub fn execute(&mut self, sql: &str) -> Result<Reply> {
        self.queue_simple(sql);
        self.reply()
    }

    /// Parses and runs one statement, with binary results.
    pub fn query(&mut self, sql: &str, cells: &[Cell<'_>]) -> Result<Reply> {
        self.queue_parse("", sql, cells.iter().map(Cell::kind));
        self.call("", cells)
    }

    pub fn prepare(&mut self, name: &str, sql: &str, types: &[Type]) -> Result<()> {
        self.queue_parse(name, sql, types.iter().copied());
        self.sync().map(drop)
    }

    /// Runs a prepared statement.
    pub fn call(&mut self, name: &str, cells: &[Cell<'_>]) -> Result<Reply> {
        self.queue_call(name, cells);
        self.sync()
    }

    /// Ends the queued pipeline and waits for its reply.
    pub fn sync(&mut self) -> Result<Reply> {
        self.queue_sync();
        self.reply()
    }

    /// Sends what is queued, and waits for the next reply.
    pub fn reply(&mut self) -> Result<Reply> {
        let mut reply = Reply::default();
        let mut refusal = None;
        loop {
            match self.receive() {
                Ok(Message::DataRow(row)) => reply.rows.push(row),
                Ok(Message::CommandComplete(tag)) => reply.affected += affected_rows(&tag),
                Ok(Message::ErrorResponse(body)) => refusal = Some(server_error(&body)),
                Ok(Message::ReadyForQuery(_)) => {
                    return refusal.map_or(Ok(reply), |e| Err(e.into()));
                }
                Ok(_) => {}
                Err(error) => return Err(refusal.map_or(error.into(), Error::Server)),
            }
        }
    }

    /// Sends what is queued and waits for one message.
    pub(super) fn receive(&mut self) -> io::Result<Message> {
        self.flush()?;
        loop {
            if let Some(message) = self.next_message()? {
                return Ok(message);
            }
            self.fill(&mut [0; 16 * 1024]).map_err(|error| match error.kind() {
                io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
                _ => error,
            })?;
        }
    }
}
