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
mod exact;
mod fellows;
mod former;
mod layout;
mod loads;
mod mapping;
mod numbers;
mod objections;
mod options;
mod overlap;
mod parts;
mod plan;
mod problems;
mod records;
mod rows;
mod sample;
mod series;
mod server;
mod shape;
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
use self::overlap::Overlap;
use self::parts::{Converter, Part, Stamp};
use self::plan::Plan;
use self::series::Names;
use self::server::{Piece, Server, Shipment, Slot};
use self::shape::Shape;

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
    /// In a dry run, the rows that were checked, or of a dump only counted.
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
        let mut server = Server::connect(target, Vec::new()).await?;
        let found = server.shape(&name).await?;
        if found.is_none() && !options.create {
            return Err(ImportError::NoTable(name));
        }
        let is_dry_run = options.dry_run;
        let table = found.as_ref().map_or((&[][..], &[][..]), |it| (&it.columns, &it.required));
        let plan = Plan::make(file, options, table, Arc::clone(&watcher))?;
        if found.is_none() {
            watcher(Event::Note(plan.create_statement()));
        } else if plan.converter.source.options.create {
            watcher(Event::Note("the table exists, and keeps its own types and key".into()));
        }
        if is_dry_run {
            loaded.rows = plan.checked.rows;
            return Ok(());
        }
        let found = match found {
            Some(found) => found,
            None => {
                server.create(&plan.create_statement(), reason).await?;
                loaded.is_created = true;
                server.shape(&name).await?.ok_or(ImportError::Altered)?
            }
        };
        let shape = Shape { columns: plan.columns(), ..found };
        Loader { server, shape: &shape, reason, watcher, loaded: &mut loaded }.run(plan).await
    };
    match work.await {
        Ok(()) => Ok(loaded),
        Err(error) => Err(Box::new(Stopped { error, loaded })),
    }
}

struct Loader<'a> {
    server: Server,
    /// With the columns that the file has.
    shape: &'a Shape,
    reason: &'a str,
    watcher: Watcher,
    loaded: &'a mut Loaded,
}

impl Loader<'_> {
    async fn run(&mut self, plan: Plan) -> Result<(), ImportError> {
        let (Plan { converter, mut checked }, Shape { table, id, .. }) = (plan, self.shape);
        let (mut next, count) = (checked.first.take().map(Ok), checked.stamps.len());
        let options = converter.source.options.clone();
        let label = options.again.as_deref().unwrap_or_default();
        let names = Names::new((table, id), label, &checked);
        let overlap = Overlap::read(&mut self.server, self.shape, label, &checked).await?;
        let mut series = names.find(&mut self.server).await?;
        let needs_empty = options.create && !self.loaded.is_created && !series.is_known;
        if needs_empty && self.server.has_rows_after(table, 0).await? {
            return Err(ImportError::TableExists(table.clone()));
        }
        if !series.is_known
            && let Some(objection) =
                overlap.objection(&mut self.server, self.reason, &self.watcher).await?
        {
            // The rows may be those of another run of this file, which has just begun.
            series = names.find(&mut self.server).await?;
            if !series.is_known {
                return Err(objection);
            }
        }
        let (mut stamps, mut is_noted) = (checked.stamps.iter().enumerate(), false);
        let mut rest = (count > 1).then(|| read_ahead(converter));
        while let Some(part) = next.transpose()? {
            let expected = stamps.next().filter(|(_, stamp)| **stamp == part.stamp);
            let (number, _) = expected.ok_or(ImportError::Changed)?;
            let rows = part.lines.len() as u64;
            let position = match self.server.slot(&series.name, number).await? {
                Slot::Taken(receipt) if Stamp::read(&receipt.digest).has_rows_of(&part.stamp) => {
                    self.loaded.earlier_rows += rows;
                    receipt.position
                }
                Slot::Taken(receipt) if checked.former.as_ref() == Some(&receipt.digest) => {
                    return Err(ImportError::ReadOtherwise(receipt.position));
                }
                Slot::Taken(_) => {
                    let (first, last) = (part.first_line(), part.last_line());
                    return Err(ImportError::Differs { first, last });
                }
                Slot::Free(id) => {
                    if !std::mem::replace(&mut is_noted, true) {
                        if series.is_known && number == 0 {
                            overlap.close_emptied(&mut self.server, self.reason).await?;
                        }
                        names.note(&mut self.server, &series, self.reason).await?;
                        overlap.note(&mut self.server, &series.name, self.reason).await?;
                    }
                    self.send(&id, &part, number + 1 == count).await?
                }
            };
            self.loaded.rows += rows;
            (self.loaded.last_line, self.loaded.position) = (part.last_line(), Some(position));
            (self.watcher)(Event::Progress { stage: Stage::Loading, bytes: part.offset });
            next = match &mut rest {
                Some(rest) => rest.recv().await,
                None => None,
            };
        }
        if stamps.next().is_some() {
            return Err(ImportError::Changed);
        }
        match self.server.receipt(&series.name, count).await? {
            Some(_) => Err(ImportError::Shorter),
            None => overlap.finish(&mut self.server, &series.name, self.reason).await,
        }
    }

    async fn send(&mut self, id: &str, part: &Part, is_last: bool) -> Result<u64, ImportError> {
        let names: Vec<_> = self.shape.columns.iter().map(|c| quote_identifier(&c.name)).collect();
        let (table, names) = (quote_identifier(&self.shape.table), names.join(", "));
        let sql = format!("COPY {table} ({names}) FROM STDIN (FORMAT binary)");
        let pieces = vec![Piece { sql, data: Some(part.data.clone()), line: None }];
        let (digest, lines, reason) = (&part.stamp.text(is_last), &part.lines, self.reason);
        let shape = Some(self.shape);
        self.server.load(&Shipment { id, digest, reason, shape, pieces, lines }).await
    }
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
