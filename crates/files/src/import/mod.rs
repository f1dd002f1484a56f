//! Loads a CSV file into a table. `dump` loads a whole database.
//!
//! The file is read up to three times: to survey its columns, to check every value, and, if it is
//! more than one transaction holds, to load it in parts. So a file that cannot be read loads
//! nothing at any size, and only the table's constraints or an outage can stop it part way.

mod cells;
mod codes;
mod dates;
mod dump;
mod error;
mod layout;
mod mapping;
mod numbers;
mod options;
mod parts;
mod plan;
mod records;
mod rows;
mod server;
mod survey;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::sync::Arc;

use daybook_client::Target;
use daybook_value::quote_identifier;
use tokio::sync::mpsc;

pub use self::error::{DumpProblem, ImportError, LineProblem, Stopped, ValueProblem};
pub use self::options::{Dates, Decimal, Options};
use self::parts::{Converter, Part};
use self::plan::Plan;
use self::server::{Piece, Server, Shipment};
use crate::Column;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Surveying,
    Checking,
    Loading,
}

#[derive(Debug)]
pub enum Event {
    /// How many of the file's bytes a stage has been through.
    Progress { stage: Stage, bytes: u64 },
    /// Something that was worked out from the file, for the user to see.
    Note(String),
}

pub type Watcher = Arc<dyn Fn(Event) + Send + Sync>;

/// How much of a file is in its table. It is always the file's first rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    /// In a dry run, the rows that were checked.
    pub rows: u64,
    /// Those of `rows` that an earlier run loaded.
    pub earlier_rows: u64,
    /// Where the last of them starts.
    pub last_line: u64,
    /// Where the last of them landed.
    pub position: Option<u64>,
    /// This run changed the schema.
    pub is_created: bool,
}

/// `file` must allow reading at any offset. The `reason` is stored with each entry.
pub async fn import(
    target: &Target,
    file: File,
    options: Options,
    reason: &str,
    watcher: Watcher,
) -> Result<Loaded, Box<Stopped>> {
    let mut loaded = Loaded::default();
    let work = async {
        let Some(name) = options.table.clone() else {
            return dump::import(target, &file, &options, reason, &watcher, &mut loaded).await;
        };
        let server = Server::connect(target).await?;
        let table = server.columns(&name).await?;
        if table.is_none() && !options.create {
            return Err(ImportError::NoTable(name));
        }
        let (is_dry_run, table) = (options.dry_run, table.unwrap_or_default());
        let required = if table.is_empty() { Vec::new() } else { server.required(&name).await? };
        let plan = Plan::make(file, options, (&table, &required), Arc::clone(&watcher))?;
        if table.is_empty() {
            watcher(Event::Note(plan.create_statement()));
        } else if plan.converter.source.options.create {
            watcher(Event::Note("the table exists, and keeps its own types and key".into()));
        }
        if is_dry_run {
            loaded.rows = plan.checked.rows;
            return Ok(());
        }
        if table.is_empty() {
            server.create(&plan.create_statement(), reason).await?;
            loaded.is_created = true;
        }
        let columns = plan.columns();
        Loader { server, table: name, columns, reason, watcher, loaded: &mut loaded }
            .run(plan)
            .await
    };
    match work.await {
        Ok(()) => Ok(loaded),
        Err(error) => Err(Box::new(Stopped { error, loaded })),
    }
}

struct Loader<'a> {
    server: Server,
    table: String,
    columns: Vec<Column>,
    reason: &'a str,
    watcher: Watcher,
    loaded: &'a mut Loaded,
}

impl Loader<'_> {
    async fn run(&mut self, mut plan: Plan) -> Result<(), ImportError> {
        let series = self.series(&plan).await?;
        let mut digests = plan.checked.digests.iter().enumerate();
        let mut rest = (digests.len() > 1).then(|| read_ahead(plan.converter));
        let mut next = plan.checked.first.take().map(Ok);
        while let Some(part) = next.transpose()? {
            let expected = digests.next().filter(|(_, digest)| **digest == part.digest);
            let (number, _) = expected.ok_or(ImportError::Changed)?;
            self.load(&request_id(&series, number), &part).await?;
            next = match &mut rest {
                Some(rest) => rest.recv().await,
                None => None,
            };
        }
        if digests.next().is_some() { Err(ImportError::Changed) } else { Ok(()) }
    }

    /// The name that this file's parts are loaded under, the same in every run.
    async fn series(&mut self, plan: &Plan) -> Result<String, ImportError> {
        let Plan { converter, checked } = plan;
        let options = &converter.source.options;
        let table = self.server.identity(&self.table).await?;
        let label = options.again.as_deref().unwrap_or_default();
        let name = |file: &str| parts::digest([table.as_str(), label, file].map(str::as_bytes));
        let mut series = name(&checked.opening);
        let mut receipt = self.server.receipt(&request_id(&series, 0)).await?;
        let is_single = receipt.is_none() && checked.digests.len() == 1;
        // A file of one part is never half loaded, so it can be known by all of its contents.
        if is_single {
            series = name(&checked.digests[0]);
            receipt = self.server.receipt(&request_id(&series, 0)).await?;
        }
        let needs_empty = options.create && !self.loaded.is_created;
        let Some(mut receipt) = receipt else {
            let is_taken = needs_empty && !self.server.is_empty(&self.table).await?;
            return if is_taken {
                Err(ImportError::TableExists(self.table.clone()))
            } else {
                Ok(series)
            };
        };
        if !is_single {
            return if self.server.is_empty(&self.table).await? {
                Err(ImportError::Emptied)
            } else {
                Ok(series)
            };
        }
        // Each load into a table that has been emptied is named after the one before it. The table
        // is looked at last, so that a load still in flight is either seen there or shares the name.
        loop {
            let next = name(&format!("{series} {}", receipt.position));
            match self.server.receipt(&request_id(&next, 0)).await? {
                Some(later) => (series, receipt) = (next, later),
                None => {
                    return Ok(if self.server.is_empty(&self.table).await? {
                        next
                    } else {
                        series
                    });
                }
            }
        }
    }

    async fn load(&mut self, id: &str, part: &Part) -> Result<(), ImportError> {
        let rows = part.lines.len() as u64;
        let position = match self.server.receipt(id).await? {
            Some(receipt) if receipt.digest == part.digest => {
                self.loaded.earlier_rows += rows;
                receipt.position
            }
            Some(_) => {
                return Err(ImportError::Differs {
                    first: part.first_line(),
                    last: part.last_line(),
                });
            }
            None => {
                let names: Vec<_> =
                    self.columns.iter().map(|c| quote_identifier(&c.name)).collect();
                let (table, names) = (quote_identifier(&self.table), names.join(", "));
                let sql = format!("COPY {table} ({names}) FROM STDIN (FORMAT binary)");
                let pieces = vec![Piece { sql, data: Some(part.data.clone()), line: None }];
                let (digest, lines, reason) = (&part.digest, &part.lines, self.reason);
                let shipment = Shipment { id, digest, settings: "", reason, pieces, lines };
                self.server.load(&shipment).await?
            }
        };
        self.loaded.rows += rows;
        (self.loaded.last_line, self.loaded.position) = (part.last_line(), Some(position));
        (self.watcher)(Event::Progress { stage: Stage::Loading, bytes: part.offset });
        Ok(())
    }
}

/// The 1 is the version of this naming, and of how parts are cut. The server never forgets an id
/// that starts so.
fn request_id(series: &str, part: usize) -> String {
    format!("import/1/{series}/{part}")
}

/// Converts the parts after the first on a thread, while earlier ones are being loaded.
fn read_ahead(converter: Converter) -> mpsc::Receiver<Result<Part, ImportError>> {
    let (sender, receiver) = mpsc::channel(1);
    std::thread::spawn(move || {
        let mut is_first = true;
        // The error is `None` if the receiver has gone.
        let ended = converter.convert(
            None,
            |_, _| Ok(()),
            |part| match std::mem::take(&mut is_first) {
                true => Ok(()),
                false => sender.blocking_send(Ok(part)).map_err(|_| None),
            },
        );
        if let Err(Some(error)) = ended {
            _ = sender.blocking_send(Err(error));
        }
    });
    receiver
}
