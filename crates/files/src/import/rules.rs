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
    /// One or two digests of the whole file.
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
    fn sought(&self) -> Vec<String> {
        let labelled = |mark: &String| digest([&self.label, mark].map(|it| it.as_bytes()));
        match self.label.is_empty() {
            true => self.marks.clone(),
            false => self.marks.iter().map(labelled).collect(),
        }
    }

    /// Why the load may not begin in a table. In a transaction, the answer holds at its commit.
    pub async fn refusal(
        &self,
        client: &Client,
        table: &str,
    ) -> Result<Option<ImportError>, ClientError> {
        let (name, marks) = (quote_literal(table), quote_literal(&self.sought().join(" ")));
        let is = async |call: String| {
            let answer = value(client, &format!("SELECT daybook.{call}")).await?;
            Ok::<_, ClientError>(answer.as_deref() == Some("t"))
        };
        let unless_empty = if !self.appends {
            (if self.is_known { ImportError::Gone } else { ImportError::HasRows })(table.into())
        } else if self.is_known || is(format!("load_is_known({name}, {marks})")).await? {
            ImportError::Known(table.into())
        } else if self.label.is_empty()
            && (self.departs || is(format!("load_is_unfinished({name})")).await?)
        {
            ImportError::Unfinished(table.into())
        } else {
            return Ok(None);
        };
        Ok((!is(format!("table_is_empty({name})")).await?).then_some(unless_empty))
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
        let name = server
            .ask(&format!("SELECT daybook.table_name({})", quote_literal(table)))
            .await?
            .ok_or(ImportError::Altered)?;
        let state = if let State::Whole = state { "whole" } else { "open" };
        let (marks, sought) = (self.marks.join(" "), self.sought());
        let text = format!("{state},{place},{receipt},{marks} {}", sought.join(" "));
        // Each mark is in the id of one note, where a racing load of the same file watches for it.
        let scopes = [id, format!("{}:{name}", name.len())];
        for (scope, mark) in scopes.iter().zip(sought.iter().cycle()) {
            let series = format!("notes/{scope}/{state}/{mark}/{}", digest([text.as_bytes()]));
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
