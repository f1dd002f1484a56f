//! When a load may begin to fill a table. Nothing here looks at what the rows are like.
//!
//! A load notes itself under the table before its first part there, and again once it is whole.
//! The server judges later loads by those notes, whichever role wrote them.

use daybook_client::{Client, ClientError};
use daybook_value::quote_literal;

use super::error::ImportError;
use super::options::Options;
use super::parts::digest;
use super::server::{Receipt, Server, value};

pub struct Rules {
    /// It ran with `--append`.
    appends: bool,
    /// Of `--again`, or empty.
    label: String,
    /// Digests of the whole file.
    marks: Vec<String>,
    /// The role has loaded it with no name. Releases before 0.5.0 left no note of that.
    pub is_known: bool,
    /// It starts as a load of the role's that had no name and has not ended. The same goes for that.
    pub departs: bool,
}

/// How far a load has got.
#[derive(Clone, Copy)]
pub enum State {
    Open,
    Whole,
}

impl Rules {
    pub fn new(options: &Options, marks: Vec<String>) -> Self {
        let (appends, label) = (options.append.is_some(), options.label().into());
        Self { appends, label, marks, is_known: false, departs: false }
    }

    /// A file loads once with no label, and once for each.
    fn sought(&self) -> String {
        let labelled = |mark: &String| digest([&self.label, mark].map(|it| it.as_bytes()));
        match self.label.is_empty() {
            true => self.marks.join(" "),
            false => Vec::from_iter(self.marks.iter().map(labelled)).join(" "),
        }
    }

    /// Why the load may not begin in a table. In a transaction, the answer holds at its commit.
    pub async fn refusal(
        &self,
        client: &Client,
        table: &str,
    ) -> Result<Option<ImportError>, ClientError> {
        let (name, marks) = (quote_literal(table), quote_literal(&self.sought()));
        let unless_empty = match (self.appends, self.is_known) {
            (false, false) => ImportError::HasRows(table.into()),
            (false, true) => ImportError::Gone(table.into()),
            (true, true) => ImportError::Known(table.into()),
            (true, false) => {
                let sql = format!("SELECT daybook.load_objection({name}, {marks})");
                match value(client, &sql).await?.as_deref() {
                    Some("known") => ImportError::Known(table.into()),
                    objection if self.label.is_empty() && (objection.is_some() || self.departs) => {
                        ImportError::Unfinished(table.into())
                    }
                    _ => return Ok(None),
                }
            }
        };
        let is_empty = value(client, &format!("SELECT daybook.table_is_empty({name})")).await?;
        Ok((is_empty.as_deref() != Some("t")).then_some(unless_empty))
    }

    /// `first` is the load's first part in the table, which need not have been sent.
    pub async fn note(
        &self,
        server: &mut Server,
        table: &str,
        (place, receipt): (&str, &str),
        state: State,
    ) -> Result<(), ImportError> {
        let id = server.identity(table).await?.ok_or(ImportError::Altered)?;
        let state = if let State::Whole = state { "whole" } else { "open" };
        let text = format!("{state},{place},{receipt},{} {}", self.marks.join(" "), self.sought());
        for scope in [id, format!("{}:{table}", table.len())] {
            let series = format!("notes/{scope}/{}", digest([text.as_bytes()]));
            server.put((&series, 0), &text, table, &[]).await?;
        }
        Ok(())
    }

    pub async fn note_whole(
        &self,
        server: &mut Server,
        table: &str,
        first: &Receipt,
    ) -> Result<(), ImportError> {
        self.note(server, table, (&first.place, &first.digest), State::Whole).await
    }
}
