//! Loads a plain dump of `pg_dump`, of any size.
//!
//! The schema is one transaction, the rows go in parts, and each statement after them is a part
//! too. A part is named by a hash of all that came before it, and its receipt says how many items
//! it had. So a later run finds each part again, however it would have cut it, and whatever it has
//! in that place. The first part is named by its first item, as all were before 0.4.0.

mod outline;
mod reader;

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;

use daybook_client::Target;
use daybook_value::SqlState;

use self::outline::Outline;
use self::reader::{Item, Kind, Reader};
use super::error::ImportError;
use super::parts::{PART_BYTES, digest};
use super::server::{Piece, Receipt, RowsFate, Server, Shipment, Slot};
use super::{Event, Loaded, Options, Stage, Watcher};

/// `INSERT`s in one part. Each takes far more memory in the server than a row of a `COPY`.
const MAX_INSERTS: usize = 1000;
const FINISHED: &str = "finished";

pub(super) async fn import(
    target: &Target,
    file: &File,
    options: &Options,
    reason: &str,
    watcher: &Watcher,
    loaded: &mut Loaded,
) -> Result<(), ImportError> {
    let (mut reader, mut outline) = (Reader::new(file)?, Outline::default());
    while let Some(item) = reader.next()? {
        if item.line % 100_000 == 0 {
            watcher(Event::Progress { stage: Stage::Checking, bytes: reader.offset });
        }
        outline.add(item);
    }
    let label = options.again.as_deref().unwrap_or_default();
    let mut loader = Loader {
        server: Server::connect(target, outline.settings.iter().map(piece).collect()).await?,
        reader: Reader::new(file)?,
        queue: outline.schema.iter().cloned().collect(),
        outline: &outline,
        label,
        chain: label.into(),
        is_first: true,
        checked: BTreeSet::new(),
        part_rows: options.part_rows.get() as usize,
        reason,
        loaded,
    };
    if loader.item(0)?.is_none() {
        return Ok(());
    }
    let (series, mut has_sent) = (loader.digest(1), false);
    while loader.item(0)?.is_some() {
        match loader.slot().await? {
            Slot::Taken(receipt) => loader.pass(&receipt).await?,
            Slot::Free(id) => {
                if loader.is_first {
                    loader.prepare().await?;
                }
                if options.dry_run {
                    break;
                }
                if !std::mem::replace(&mut has_sent, true) {
                    loader.note_tables(&series).await?;
                }
                let (count, position) = loader.send(&id).await?;
                loader.advance(count, position, false);
            }
        }
        watcher(Event::Progress { stage: Stage::Loading, bytes: loader.reader.offset });
    }
    if loader.queue.is_empty() && loader.server.receipt(&loader.chain, 1).await?.is_some() {
        return Err(ImportError::Shorter);
    }
    if options.dry_run {
        *loader.loaded = Loaded { rows: outline.rows, ..Loaded::default() };
    } else if let Some(table) = loader.shared_tables().next() {
        loader.server.note((&series, FINISHED), table, reason).await?;
    }
    Ok(())
}

struct Loader<'a> {
    server: Server,
    reader: Reader,
    /// Read, and not yet loaded.
    queue: VecDeque<Item>,
    outline: &'a Outline,
    label: &'a str,
    /// A hash of all that has been loaded.
    chain: String,
    /// No part has been passed or sent.
    is_first: bool,
    /// The tables that still have rows of an earlier run.
    checked: BTreeSet<String>,
    part_rows: usize,
    reason: &'a str,
    loaded: &'a mut Loaded,
}

impl<'a> Loader<'a> {
    fn item(&mut self, place: usize) -> Result<Option<&Item>, ImportError> {
        while self.queue.len() <= place
            && let Some(item) = self.reader.next()?
        {
            if item.kind != Kind::Setting && !self.outline.early_lines.contains(&item.line) {
                self.queue.push_back(item);
            }
        }
        Ok(self.queue.get(place))
    }

    async fn slot(&mut self) -> Result<Slot, ImportError> {
        match self.server.slot(&self.digest(1), 0).await? {
            Slot::Free(_) if !self.is_first => Ok(self.server.slot(&self.chain, 1).await?),
            slot => Ok(slot),
        }
    }

    /// The tables of a dump of data alone. No `CREATE TABLE` fails if a changed copy is loaded,
    /// so each has a note of the dumps that have begun to fill it.
    fn shared_tables(&self) -> impl Iterator<Item = &'a String> + use<'a> {
        let outline = self.outline;
        outline.filled.iter().filter(|_| outline.schema.is_empty())
    }

    async fn name_of(&mut self, table: &str) -> Result<Option<String>, ImportError> {
        let id = self.server.identity(table).await?;
        Ok(id.map(|id| digest([&id, self.label, "dumps"].map(str::as_bytes))))
    }

    async fn note_tables(&mut self, series: &str) -> Result<(), ImportError> {
        for table in self.shared_tables() {
            if let Some(name) = self.name_of(table).await? {
                self.server.note((&name, series), table, self.reason).await?;
            }
        }
        Ok(())
    }

    /// Makes the checks that come before a dump's first part.
    async fn prepare(&mut self) -> Result<(), ImportError> {
        for table in self.shared_tables() {
            let Some(name) = self.name_of(table).await? else { continue };
            for other in self.server.notes(&name).await? {
                if self.server.notes(&other).await?.is_empty()
                    && self.server.receipt(&other, 0).await?.is_some()
                {
                    return Err(ImportError::Unfinished(table.clone()));
                }
            }
        }
        let statements = self.outline.schema.iter().chain(&self.outline.later);
        self.server.rehearse(&statements.map(piece).collect::<Vec<_>>()).await
    }

    /// Of the file, up to the end of the next `count` items.
    fn digest(&self, count: usize) -> String {
        let copy = if let Kind::Row(copy) = &self.queue[0].kind { copy } else { "" };
        let items = self.queue.iter().take(count).map(|item| item.text.as_str());
        digest([&self.chain, copy].into_iter().chain(items).map(str::as_bytes))
    }

    /// Moves past a part that an earlier run loaded, unless its tables or rows have gone.
    async fn pass(&mut self, receipt: &Receipt) -> Result<(), ImportError> {
        let count = self.recognize(&receipt.digest)?;
        if self.queue[0].kind == Kind::Schema {
            for table in self.outline.created().filter(|_| count == self.outline.schema.len()) {
                self.server.identity(&table).await?.ok_or(ImportError::Gone(table))?;
            }
        }
        let items = if self.queue[0].kind == Kind::Insert { count } else { 1 };
        for item in self.queue.iter().take(items) {
            let Some(table) = item.table().filter(|it| self.checked.insert(it.clone())) else {
                continue;
            };
            match self.server.fate(receipt, &table).await? {
                RowsFate::Kept => {}
                // It may have inserted nothing.
                RowsFate::Unknown if item.text.ends_with(" ON CONFLICT DO NOTHING;\n") => {}
                RowsFate::Emptied | RowsFate::Unknown => return Err(ImportError::Gone(table)),
            }
        }
        self.advance(count, receipt.position, true);
        Ok(())
    }

    fn advance(&mut self, count: usize, position: u64, is_earlier: bool) {
        (self.chain, self.is_first) = (self.digest(count), false);
        let is_data = matches!(self.queue[0].kind, Kind::Row(_) | Kind::Insert);
        if is_data {
            self.loaded.rows += count as u64;
            self.loaded.earlier_rows += if is_earlier { count as u64 } else { 0 };
            self.loaded.last_line = self.queue[count - 1].line;
        }
        self.loaded.is_created |= !is_data && !is_earlier;
        self.loaded.position = Some(position);
        self.queue.drain(..count);
    }

    /// How many items an earlier run put in this part.
    fn recognize(&mut self, receipt: &str) -> Result<usize, ImportError> {
        let (count, digest) = receipt.split_once(' ').unwrap_or_default();
        let count = count.parse().unwrap_or(1);
        self.item(count)?;
        if self.digest(count) == digest {
            return Ok(count);
        }
        let lines = self.queue.iter().take(count).map(|item| item.line);
        Err(ImportError::Differs { first: self.queue[0].line, last: lines.max().unwrap_or(0) })
    }

    /// Loads the next items, or half as many if they are too much for one transaction.
    async fn send(&mut self, id: &str) -> Result<(usize, u64), ImportError> {
        let mut count = self.part_length()?;
        loop {
            let digest = format!("{count} {}", self.digest(count));
            let items = &self.queue.make_contiguous()[..count];
            let lines: Vec<_> = items.iter().map(|item| item.line).collect();
            let whole = || items.iter().map(|item| item.text.as_str()).collect::<String>();
            let pieces = match &items[0].kind {
                Kind::Row(copy) => {
                    vec![Piece { sql: copy.to_string(), data: Some(whole().into()), line: None }]
                }
                _ => items.iter().map(piece).collect(),
            };
            let (digest, reason, lines) = (&digest, self.reason, &lines);
            let shipment = Shipment { id, digest, reason, shape: None, pieces, lines };
            match self.server.load(&shipment).await {
                Err(error)
                    if error.is(SqlState::PROGRAM_LIMIT_EXCEEDED)
                        && count > 1
                        && items[0].kind != Kind::Schema =>
                {
                    count /= 2;
                    self.part_rows = count;
                }
                outcome => return outcome.map(|position| (count, position)),
            }
        }
    }

    fn part_length(&mut self) -> Result<usize, ImportError> {
        let kind = self.queue[0].kind.clone();
        let most = match kind {
            Kind::Schema => return Ok(self.queue.iter().take_while(|it| it.kind == kind).count()),
            Kind::Row(_) => self.part_rows,
            Kind::Insert => self.part_rows.min(MAX_INSERTS),
            Kind::Setting | Kind::Other => 1,
        };
        let (mut count, mut bytes) = (0, 0);
        while count < most
            && bytes < PART_BYTES
            && let Some(item) = self.item(count)?.filter(|item| item.kind == kind)
        {
            (count, bytes) = (count + 1, bytes + item.text.len());
        }
        Ok(count)
    }
}

fn piece(statement: &Item) -> Piece {
    Piece { sql: statement.text.clone(), data: None, line: Some(statement.line) }
}
