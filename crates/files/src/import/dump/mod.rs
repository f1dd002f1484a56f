//! Loads a plain dump of `pg_dump`, of any size.
//!
//! The schema is one transaction, the rows go in parts, and each statement after them is a part
//! too. A part's request id is a hash of the file up to its first item, and its receipt says how
//! many items it had. So a later run finds each part again, however that run would have cut it.

mod outline;
mod reader;

use std::collections::VecDeque;
use std::fs::File;

use daybook_client::Target;
use daybook_value::SqlState;

use self::outline::Outline;
use self::reader::{Item, Kind, Reader};
use super::error::ImportError;
use super::parts::{PART_BYTES, digest};
use super::server::{Piece, Server, Shipment};
use super::{Event, Loaded, Options, Stage, Watcher, request_id};

/// `INSERT`s in one part. Each takes far more memory in the server than a row of a `COPY`.
const MAX_INSERTS: usize = 1000;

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
    let mut loader = Loader {
        server: Server::connect(target).await?,
        reader: Reader::new(file)?,
        queue: outline.schema.iter().cloned().collect(),
        outline: &outline,
        chain: options.again.clone().unwrap_or_default(),
        part_rows: options.part_rows.get() as usize,
        reason,
        loaded,
    };
    if let Some(id) = loader.next_id()?
        && loader.server.receipt(&id).await?.is_none()
    {
        let statements: Vec<_> = outline.schema.iter().chain(&outline.later).map(piece).collect();
        loader.server.rehearse(&outline.settings, &statements).await?;
    }
    if options.dry_run {
        loader.loaded.rows = outline.rows;
        return Ok(());
    }
    while let Some(id) = loader.next_id()? {
        loader.load_part(&id).await?;
        watcher(Event::Progress { stage: Stage::Loading, bytes: loader.reader.offset });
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

    fn next_id(&mut self) -> Result<Option<String>, ImportError> {
        Ok(self.item(0)?.is_some().then_some(0).map(|part| request_id(&self.digest(1), part)))
    }

    /// Of the file, up to the end of the next `count` items.
    fn digest(&self, count: usize) -> String {
        let copy = if let Kind::Row(copy) = &self.queue[0].kind { copy } else { "" };
        let items = self.queue.iter().take(count).map(|item| item.text.as_str());
        digest([&self.chain, copy].into_iter().chain(items).map(str::as_bytes))
    }

    async fn load_part(&mut self, id: &str) -> Result<(), ImportError> {
        let earlier = self.server.receipt(id).await?;
        let (count, position) = match &earlier {
            Some(receipt) => (self.recognize(&receipt.digest)?, receipt.position),
            None => self.send(id).await?,
        };
        self.chain = self.digest(count);
        let is_data = matches!(self.queue[0].kind, Kind::Row(_) | Kind::Insert);
        if is_data {
            self.loaded.rows += count as u64;
            self.loaded.earlier_rows += earlier.as_ref().map_or(0, |_| count as u64);
            self.loaded.last_line = self.queue[count - 1].line;
        }
        self.loaded.is_created |= !is_data && earlier.is_none();
        self.loaded.position = Some(position);
        self.queue.drain(..count);
        Ok(())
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
            let (settings, reason) = (&*self.outline.settings, self.reason);
            let shipment =
                Shipment { id, digest: &digest, settings, reason, pieces, lines: &lines };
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
            Kind::Schema => return Ok(self.outline.schema.len()),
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
