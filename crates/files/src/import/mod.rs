//! Loads a CSV file into a table. `dump` loads a whole database.
//!
//! The file is read several times: to tell its format, to survey its columns, to check every value, and, if it is
//! more than one transaction holds, to load it in parts. So a file that cannot be read loads
//! nothing at any size, and only the table's constraints or an outage can stop it part way.

mod cells;
mod codes;
mod conditions;
mod copied;
mod dates;
mod dump;
mod error;
mod exact;
mod fellows;
mod file;
mod labels;
mod layout;
mod mapping;
mod name;
mod numbers;
mod options;
mod parts;
mod plan;
mod problems;
mod records;
mod rows;
mod rules;
mod series;
mod server;
mod shape;
mod survey;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::sync::Arc;

use daybook_client::Target;

pub use self::error::{DumpProblem, ImportError, LineProblem, Stopped, ValueProblem};
use self::name::Name;
pub use self::options::{Dates, Decimal, Options};
use self::plan::Plan;
use self::server::Server;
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
        let mut server = Server::connect(target, (Vec::new(), ""), reason).await?;
        let found = server.shape(&name).await?;
        if found.is_none() && !options.create {
            return Err(ImportError::NoTable(name));
        }
        let is_dry_run = options.dry_run;
        let table = found.as_ref().map_or((&[][..], &[][..]), |it| (&it.columns, &it.required));
        let labels = server.labels(&name).await?;
        let plan = Plan::make(file, options, table, &labels, Arc::clone(&watcher))?;
        if let Some(Shape { generated, .. }) = &found
            && let Some(it) =
                plan.converter.readings.iter().find(|it| generated.contains(&it.column.name))
        {
            return Err(ImportError::Generated {
                name: it.column.name.clone(),
                number: it.place + 1,
            });
        }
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
                if let Some(text) = &plan.converter.source.options.append {
                    // A name that has been claimed is another table's.
                    Name { text, target: "" }.find(&mut server).await?;
                }
                server.create(&plan.create_statement()).await?;
                loaded.is_created = true;
                server.shape(&name).await?.ok_or(ImportError::Altered)?
            }
        };
        let shape = Shape { columns: plan.columns(), ..found };
        let was_to_be_new = plan.converter.source.options.create && !loaded.is_created;
        file::load(server, &shape, plan, &watcher, &mut loaded).await.map_err(|error| match error {
            ImportError::HasRows(table) if was_to_be_new => ImportError::TableExists(table),
            error => error,
        })
    };
    match work.await {
        Ok(()) => Ok(loaded),
        Err(error) => Err(Box::new(Stopped { error: error.or_outdated(), loaded })),
    }
}
