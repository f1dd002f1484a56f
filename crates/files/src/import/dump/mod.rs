//! Loads a plain dump of `pg_dump`, of any size.
//!
//! The schema is one transaction, the rows go in parts, and each statement after them is a part
//! too. A part is named by a hash of all that came before it, and its receipt says how many items
//! it had. So a later run finds each part again, however it would have cut it, and whatever it has
//! in that place. The first part is named by its first item too, as all are in a load that a
//! release before 0.4.0 began. Such a release can go on with those loads, and refuses any other.

mod contents;
mod fields;
mod outline;
mod reader;
mod rivals;

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;

use daybook_client::Target;
use daybook_value::SqlState;

use self::contents::Contents;
use self::outline::Outline;
use self::reader::{Item, Kind, Reader};
use self::rivals::Rivals;
pub(super) use self::rivals::{is_finished, parts};
use super::error::ImportError;
use super::parts::{PART_BYTES, digest};
use super::server::{Piece, Receipt, RowsFate, Server, Shipment, Slot};
use super::{Event, Loaded, Options, Stage, Watcher};

/// `INSERT`s in one part. Each takes far more memory in the server than a row of a `COPY`.
const MAX_INSERTS: usize = 1000;
const CHAINED: &str = " chained";

/// What a part's receipt says of it.
struct Mark<'a> {
    count: usize,
    /// Of the file, up to the part's end.
    digest: &'a str,
    /// The next part is named by `digest` alone.
    is_chained: bool,
}

impl<'a> Mark<'a> {
    fn read(text: &'a str) -> Self {
        let plain = text.strip_suffix(CHAINED);
        let (count, digest) = plain.unwrap_or(text).split_once(' ').unwrap_or_default();
        Self { count: count.parse().unwrap_or(1), digest, is_chained: plain.is_some() }
    }

    fn text(&self) -> String {
        format!("{} {}{}", self.count, self.digest, if self.is_chained { CHAINED } else { "" })
    }
}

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
        chain: label.into(),
        is_first: true,
        is_chained: true,
        checked: BTreeSet::new(),
        part_rows: options.part_rows.get() as usize,
        reason,
        loaded,
    };
    if loader.item(0)?.is_none() {
        return Ok(());
    }
    let (series, is_dry_run) = (loader.digest(1), options.dry_run);
    let contents = Contents::new(file);
    let mut rivals = Rivals { outline: &outline, contents, series, label, reason, is_dry_run };
    let (mut has_sent, mut has_begun) = (false, false);
    while loader.item(0)?.is_some() {
        match loader.slot().await? {
            Slot::Taken(receipt) => loader.pass(&receipt).await?,
            Slot::Free(id) => {
                if loader.is_first {
                    if outline.schema.is_empty() {
                        rivals.check(&mut loader.server).await?;
                    }
                    loader.rehearse().await?;
                } else if !loader.is_chained && !has_sent {
                    loader.check_rest_is_new(&mut rivals.contents).await?;
                }
                let reached = (!loader.is_first).then_some(&loader.checked);
                if !has_sent
                    && let Err(objection) =
                        rivals.check_loads(&mut loader.server, reached, watcher).await
                {
                    // The rows may be those of another run of this dump, which has just begun.
                    match loader.slot().await? {
                        Slot::Taken(_) => continue,
                        Slot::Free(_) => return Err(objection),
                    }
                }
                if options.dry_run {
                    if !loader.is_first {
                        loader.rehearse_rest().await?;
                    }
                    break;
                }
                has_sent = true;
                if loader.queue[0].kind != Kind::Schema && !std::mem::replace(&mut has_begun, true)
                {
                    rivals.begin(&mut loader.server).await?;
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
    } else {
        rivals.finish(&mut loader.server).await?;
    }
    Ok(())
}

struct Loader<'a> {
    server: Server,
    reader: Reader,
    /// Read, and not yet loaded.
    queue: VecDeque<Item>,
    outline: &'a Outline,
    /// A hash of all that has been loaded.
    chain: String,
    /// No part has been passed or sent.
    is_first: bool,
    /// No release before 0.4.0 began this load.
    is_chained: bool,
    /// The tables that still have rows of an earlier run.
    checked: BTreeSet<String>,
    part_rows: usize,
    reason: &'a str,
    loaded: &'a mut Loaded,
}

impl Loader<'_> {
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
        Ok(match self.is_chained && !self.is_first {
            true => self.server.slot(&self.chain, 1).await?,
            false => self.server.slot(&self.digest(1), 0).await?,
        })
    }

    /// Without the chain, a loaded part whose first line has changed looks like one never sent.
    /// It is not that if no row has been written since the part before it, or none by an import.
    /// A key must then guard against the dump's own rows, added by other means.
    async fn check_rest_is_new(&mut self, contents: &mut Contents<'_>) -> Result<(), ImportError> {
        let (next, line) = (self.queue[0].table(), self.queue[0].line);
        let (position, series) = (self.loaded.position.unwrap_or_default(), self.digest(1));
        contents.read(&mut self.server, &Vec::from_iter(&self.outline.filled)).await?;
        for table in &self.outline.filled {
            let is_to_come = next.as_ref() == Some(table) || !self.checked.contains(table);
            if !is_to_come || !self.server.has_rows_after(table, position).await? {
                continue;
            }
            let key = self.server.primary_key(table).await?;
            if !contents.of(table).is_some_and(|rows| rows.fill(&key))
                || self.server.has_parts_after(position, &series).await?
            {
                return Err(ImportError::MayBeLoaded { table: table.clone(), position, line });
            }
        }
        Ok(())
    }

    async fn rehearse(&mut self) -> Result<(), ImportError> {
        let statements = self.outline.schema.iter().chain(&self.outline.later);
        self.server.rehearse(&statements.map(piece).collect::<Vec<_>>()).await
    }

    /// Tries the statements that an earlier run did not reach.
    async fn rehearse_rest(&mut self) -> Result<(), ImportError> {
        let schema = self.queue.iter().take_while(|it| it.kind == Kind::Schema);
        let next = if self.queue[0].kind == Kind::Schema { 0 } else { self.queue[0].line };
        let later = self.outline.later.iter().filter(|it| it.line >= next);
        let mut pieces: Vec<_> = schema.chain(later).map(piece).collect();
        let lacks_rows = self.loaded.rows < self.outline.rows;
        loop {
            let tried = self.server.rehearse(&pieces).await;
            match &tried {
                // The rows that it refers to may be still to come.
                Err(error @ ImportError::Line { line, .. })
                    if lacks_rows && error.is(SqlState::FOREIGN_KEY_VIOLATION) =>
                {
                    pieces.retain(|it| it.line != Some(*line));
                }
                _ => return tried,
            }
        }
    }

    /// Of the file, up to the end of the next `count` items.
    fn digest(&self, count: usize) -> String {
        let copy = if let Kind::Row(copy) = &self.queue[0].kind { copy } else { "" };
        let items = self.queue.iter().take(count).map(|item| item.text.as_str());
        digest([&self.chain, copy].into_iter().chain(items).map(str::as_bytes))
    }

    /// Moves past a part that an earlier run loaded, unless its tables or rows have gone.
    async fn pass(&mut self, receipt: &Receipt) -> Result<(), ImportError> {
        let Mark { count, digest, is_chained } = Mark::read(&receipt.digest);
        self.recognize(count, digest)?;
        self.is_chained = is_chained;
        if self.queue[0].kind == Kind::Schema {
            for table in self.outline.created().filter(|_| count == self.outline.schema.len()) {
                self.server.identity(&table).await?.ok_or(ImportError::Gone(table))?;
            }
        }
        if self.outline.rows == 0 {
            self.check_objects_are_there().await?;
        }
        let items = if self.queue[0].kind == Kind::Insert { count } else { 1 };
        let tables: BTreeSet<_> = self.queue.iter().take(items).filter_map(Item::table).collect();
        for table in &tables - &self.checked {
            if self.server.fate(receipt, &table).await? == RowsFate::Kept {
                self.checked.insert(table);
            } else if !self.has_nothing_to_add(items, &table).await? {
                return Err(ImportError::Gone(table));
            }
        }
        self.advance(count, receipt.position, true);
        Ok(())
    }

    /// A dump with no rows is loaded for as long as each thing that it makes cannot be made again.
    async fn check_objects_are_there(&mut self) -> Result<(), ImportError> {
        for item in self.outline.schema.iter().filter(|item| outline::makes_object(&item.text)) {
            if !self.server.is_made(&item.text).await? {
                return Err(ImportError::Undone(item.line));
            }
        }
        Ok(())
    }

    /// A part may have inserted nothing, if it passes over the keys that a table already has.
    async fn has_nothing_to_add(&mut self, count: usize, table: &str) -> Result<bool, ImportError> {
        let items = self.queue.iter().take(count).filter(|it| it.table().as_deref() == Some(table));
        let statements: Vec<_> = items.map(|it| it.text.trim_end_matches([';', '\n'])).collect();
        Ok(self.queue[0].kind == Kind::Insert
            && statements.iter().all(|it| it.ends_with(" ON CONFLICT DO NOTHING"))
            && self.server.identity(table).await?.is_some()
            && !self.server.would_insert(&statements).await?)
    }

    fn advance(&mut self, count: usize, position: u64, is_earlier: bool) {
        (self.chain, self.is_first) = (self.digest(count), false);
        let is_data = matches!(self.queue[0].kind, Kind::Row(_) | Kind::Insert);
        if is_data {
            let rows: u64 = self.queue.iter().take(count).map(Item::rows).sum();
            self.loaded.rows += rows;
            self.loaded.earlier_rows += if is_earlier { rows } else { 0 };
            self.loaded.last_line = self.queue[count - 1].line;
        }
        self.loaded.is_created |= !is_data && !is_earlier;
        self.loaded.position = Some(position);
        self.queue.drain(..count);
    }

    /// Refuses unless the next items are those that an earlier run put in this part.
    fn recognize(&mut self, count: usize, digest: &str) -> Result<(), ImportError> {
        self.item(count)?;
        if self.digest(count) == digest {
            return Ok(());
        }
        let lines = self.queue.iter().take(count).map(|item| item.line);
        Err(ImportError::Differs { first: self.queue[0].line, last: lines.max().unwrap_or(0) })
    }

    /// Loads the next items, or half as many if they are too much for one transaction.
    async fn send(&mut self, id: &str) -> Result<(usize, u64), ImportError> {
        let mut count = self.part_length()?;
        loop {
            let digest =
                Mark { count, digest: &self.digest(count), is_chained: self.is_chained }.text();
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
