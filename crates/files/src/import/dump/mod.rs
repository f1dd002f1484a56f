//! Loads a plain dump of `pg_dump`, of any size.
//!
//! The schema is one transaction, the rows go in parts, and each statement after them is a part
//! too. A part is named by a hash of all that came before it, and its receipt says how many items
//! it had. So a later run finds each part again, however it would have cut it, and whatever it has
//! in that place. The first part is named by its first item too, as all are in a load that a
//! release before 0.4.0 began. Such a release can go on with those loads, and refuses any other.
//! Under `--append`, the name leads to the first part. A part with no rows ends the load.
//!
//! The hash covers the settings that give the items their meaning, unless a release before 0.6.0
//! began the load. All that is asked or noted about a table is done as the role that fills it.

mod earlier;
mod outline;
mod reader;
mod route;
mod settings;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;

use daybook_client::Target;
use daybook_value::SqlState;

use self::outline::Outline;
use self::reader::{Item, Kind, Reader};
use super::conditions::Condition;
use super::error::{DumpProblem, ImportError};
use super::name::{Claim, Name};
use super::parts::{END, PART_BYTES, digest};
use super::rules::{Rules, State};
use super::server::{Piece, Receipt, Server, Shipment, Slot, Vacancy};
use super::{Event, Loaded, Options, Stage, Watcher};

/// `INSERT`s in one part. Each takes far more memory in the server than a row of a `COPY`.
const MAX_INSERTS: usize = 1000;
const CHAINED: &str = " chained";
/// Before a receipt's count, where earlier releases read it as the number's sign.
const WITH_SETTINGS: &str = "+";

/// What a part's receipt says of it.
struct Mark<'a> {
    count: usize,
    /// Of the file, up to the part's end.
    digest: &'a str,
    /// The next part is named by `digest` alone.
    is_chained: bool,
    /// `digest` covers the items' settings.
    has_settings: bool,
}

impl<'a> Mark<'a> {
    fn read(text: &'a str) -> Self {
        let plain = text.strip_suffix(CHAINED);
        let (count, digest) = plain.unwrap_or(text).split_once(' ').unwrap_or_default();
        Self {
            count: count.parse().unwrap_or(1),
            digest,
            is_chained: plain.is_some(),
            has_settings: count.starts_with(WITH_SETTINGS),
        }
    }

    fn text(&self) -> String {
        let sign = if self.has_settings { WITH_SETTINGS } else { "" };
        format!(
            "{sign}{} {}{}",
            self.count,
            self.digest,
            if self.is_chained { CHAINED } else { "" }
        )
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
        outline.add(item)?;
    }
    let mut loader = Loader {
        server: Server::connect(target, (outline.opening(), outline.access_mode()), reason).await?,
        file,
        reader,
        queue: VecDeque::new(),
        outline: &outline,
        rules: Rules::new(options, vec![outline.digest()]),
        name: None,
        series: String::new(),
        spare_series: None,
        older_series: None,
        chain: String::new(),
        is_first: true,
        is_chained: true,
        has_settings: true,
        reached: BTreeMap::new(),
        part_rows: options.part_rows.get() as usize,
        loaded,
    };
    if !loader.start(options.label())? {
        return Ok(());
    }
    if let Some(text) = &options.append {
        loader.take_name(Name { text, target: "dump" }, options).await?;
        if outline.rows == 0 {
            watcher(Event::Note("the dump has no rows, so it does not use up its name".into()));
        }
    }
    let mut has_sent = false;
    while loader.item(0)?.is_some() {
        match loader.slot().await? {
            Slot::Taken(receipt) => loader.pass(receipt).await?,
            Slot::Free(vacancy) => {
                if !has_sent {
                    let checked = loader.check_rest(options.dry_run).await;
                    if loader.server.unless_overtaken(&vacancy, checked).await?.is_none() {
                        continue;
                    }
                }
                if options.dry_run {
                    break;
                }
                has_sent = true;
                let sent = loader.send(&vacancy).await;
                loader.server.unless_overtaken(&vacancy, sent).await?;
            }
        }
        watcher(Event::Progress { stage: Stage::Loading, bytes: loader.reader.offset });
    }
    if loader.queue.is_empty()
        && loader.server.receipt(&loader.chain, 1).await?.is_some_and(|it| it.digest != END)
    {
        return Err(ImportError::Shorter);
    }
    if options.dry_run {
        *loader.loaded = Loaded { rows: outline.rows, ..Loaded::default() };
        return Ok(());
    }
    loader.finish().await
}

/// A load's first part in a table.
struct First {
    receipt: Receipt,
    /// Not if it passes over the keys that the table has, and so may have inserted nothing.
    has_rows: bool,
}

struct Loader<'a> {
    server: Server,
    file: &'a File,
    reader: Reader,
    /// Read, and not yet loaded.
    queue: VecDeque<Item>,
    outline: &'a Outline,
    rules: Rules,
    /// Of `--append`, until this run has claimed it.
    name: Option<(Name<'a>, Claim)>,
    /// Of the first part.
    series: String,
    /// For when `series` is that of another dump, which only opens alike. It is of the statements up
    /// to the first that makes something, and so could not run in both.
    spare_series: Option<String>,
    /// What a release before 0.6.0 had for `series`, if that differs.
    older_series: Option<String>,
    /// A hash of all that has been loaded.
    chain: String,
    /// No part has been passed or sent.
    is_first: bool,
    /// No release before 0.4.0 began this load.
    is_chained: bool,
    /// No release before 0.6.0 has sent a part of it, so its digests cover the settings.
    has_settings: bool,
    /// The tables that the load has begun to fill.
    reached: BTreeMap<String, First>,
    part_rows: usize,
    loaded: &'a mut Loaded,
}

impl Loader<'_> {
    /// Goes to the dump's first item, and says whether there is one.
    fn start(&mut self, seed: &str) -> Result<bool, ImportError> {
        self.reader = Reader::new(self.file)?;
        self.queue = self.outline.schema.iter().cloned().collect();
        (self.chain, self.is_first, self.is_chained) = (seed.into(), true, true);
        self.has_settings = true;
        (self.reached, *self.loaded) = Default::default();
        if self.item(0)?.is_none() {
            return Ok(false);
        }
        self.series = self.digest(1);
        self.older_series = Some(self.digest_with(1, false)).filter(|it| *it != self.series);
        let own = self.outline.schema.iter().position(|it| outline::makes_object(&it.text));
        self.spare_series = own.filter(|&place| place > 0).map(|place| self.digest(place + 1));
        Ok(true)
    }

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
        Ok(match (self.is_first, self.is_chained) {
            (true, _) => self.first_slot().await?,
            (false, true) => self.server.slot(&self.chain, 1).await?,
            (false, false) => self.server.slot(&self.digest(1), 0).await?,
        })
    }

    async fn first_slot(&mut self) -> Result<Slot, ImportError> {
        let mut slot = self.server.slot(&self.series, 0).await?;
        if let (Slot::Free(_), Some(older)) = (&slot, &self.older_series)
            && let Some(receipt) = self.server.receipt(older, 0).await?
            && !Mark::read(&receipt.digest).has_settings
        {
            (self.series, slot) = (older.clone(), Slot::Taken(receipt));
        }
        let Slot::Taken(receipt) = &slot else { return Ok(slot) };
        let Mark { count, digest, has_settings, .. } = Mark::read(&receipt.digest);
        self.item(count)?;
        let is_anothers = self.digest_with(count, has_settings) != digest;
        let Some(spare) = self.spare_series.take_if(|_| is_anothers) else { return Ok(slot) };
        self.series = spare;
        Ok(self.server.slot(&self.series, 0).await?)
    }

    /// Refuses, before a run writes anything, what would stop it later.
    async fn check_rest(&mut self, is_dry_run: bool) -> Result<(), ImportError> {
        let is_schema_next = self.queue[0].kind == Kind::Schema;
        let made = BTreeSet::from_iter(self.outline.created().filter(|_| is_schema_next));
        for table in self.outline.filled.keys().filter(|it| !made.contains(*it)) {
            match self.check_admitted(table).await {
                Err(ImportError::Dump(DumpProblem::NoTable(_))) if is_schema_next => {}
                checked => checked?,
            }
        }
        if !self.is_chained {
            let last = (self.loaded.position.unwrap_or_default(), &*self.digest(1));
            earlier::check_rest_is_new(&mut self.server, &self.queue[0], last).await?;
        }
        match (self.is_first, is_dry_run) {
            (true, _) => self.rehearse().await,
            (false, true) => self.rehearse_rest().await,
            (false, false) => Ok(()),
        }
    }

    /// Takes the role under which the dump fills a table.
    async fn act_for(&mut self, table: &str) -> Result<(), ImportError> {
        let settings = self.outline.filled.get(table).ok_or(ImportError::Altered)?;
        self.server.act_as(self.outline.role(settings)).await
    }

    async fn check_admitted(&mut self, table: &str) -> Result<(), ImportError> {
        if self.reached.contains_key(table) {
            return Ok(());
        }
        self.act_for(table).await?;
        self.server.identity(table).await?.ok_or_else(|| DumpProblem::NoTable(table.into()))?;
        self.server.check(&Condition::Admitted(&self.rules, table)).await
    }

    async fn rehearse(&mut self) -> Result<(), ImportError> {
        let Outline { schema, later, changes, .. } = self.outline;
        self.server.rehearse(&self.outline.pieces(schema.iter().chain(later).chain(changes))).await
    }

    /// Tries the statements that an earlier run did not reach.
    async fn rehearse_rest(&mut self) -> Result<(), ImportError> {
        let schema = self.queue.iter().take_while(|it| it.kind == Kind::Schema);
        let next = if self.queue[0].kind == Kind::Schema { 0 } else { self.queue[0].line };
        let later = self.outline.later.iter().filter(|it| it.line >= next);
        let mut pieces = self.outline.pieces(schema.chain(later));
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
        self.digest_with(count, self.has_settings)
    }

    fn digest_with(&self, count: usize, has_settings: bool) -> String {
        let copy = if let Kind::Row(copy) = &self.queue[0].kind { copy } else { "" };
        let mut in_force = "";
        let items = self.queue.iter().take(count).flat_map(|item| {
            let meaning = item.settings.meaning();
            let is_new = has_settings && std::mem::replace(&mut in_force, meaning) != meaning;
            is_new.then_some(meaning).into_iter().chain([item.text.as_str()])
        });
        digest([&self.chain, copy].into_iter().chain(items).map(str::as_bytes))
    }

    /// Moves past a part that an earlier run loaded, unless its tables or rows have gone.
    async fn pass(&mut self, receipt: Receipt) -> Result<(), ImportError> {
        if receipt.digest == END {
            return Err(ImportError::Longer(self.queue[0].line));
        }
        let Mark { count, digest, is_chained, has_settings } = Mark::read(&receipt.digest);
        self.has_settings = has_settings;
        self.recognize(count, digest)?;
        self.is_chained = is_chained;
        let unproved =
            self.queue.iter().take(count).find(|it| !has_settings && leaves_no_proof(it));
        unproved.map_or(Ok(()), |it| Err(ImportError::MayDiffer(it.line)))?;
        if self.queue[0].kind == Kind::Schema {
            for table in self.outline.created().filter(|_| count == self.outline.schema.len()) {
                self.server.act_as(self.outline.role_of_maker(&table)).await?;
                self.server.identity(&table).await?.ok_or(ImportError::Gone(table))?;
            }
        }
        if self.outline.rows == 0 {
            self.check_objects_are_there().await?;
        }
        let is_proved = |table: &String| self.reached.get(table).is_some_and(|it| it.has_rows);
        for table in Vec::from_iter(self.tables(count).into_iter().filter(|it| !is_proved(it))) {
            self.act_for(&table).await?;
            if !self.server.holds(&Condition::Stands(&receipt, &table)).await?
                && !self.has_nothing_to_add(count, &table).await?
            {
                return Err(ImportError::Gone(table));
            }
        }
        self.advance(count, &receipt, true);
        Ok(())
    }

    /// Those that the next `count` items have rows for.
    fn tables(&self, count: usize) -> BTreeSet<String> {
        self.distinct(count).filter_map(Item::table).collect()
    }

    /// The next `count` items, but only one row of a `COPY`.
    fn distinct(&self, count: usize) -> impl Iterator<Item = &Item> {
        self.queue.iter().take(if self.queue[0].kind == Kind::Insert { count } else { 1 })
    }

    fn unreached(&self, count: usize) -> Vec<String> {
        self.tables(count).into_iter().filter(|it| !self.reached.contains_key(it)).collect()
    }

    /// A dump with no rows is loaded for as long as each thing that it makes cannot be made again.
    async fn check_objects_are_there(&mut self) -> Result<(), ImportError> {
        for item in self.outline.schema.iter().filter(|item| outline::makes_object(&item.text)) {
            if !self.server.is_made(&self.outline.pieces([item])).await? {
                return Err(ImportError::Undone(item.line));
            }
        }
        Ok(())
    }

    /// A part may have inserted nothing, if it passes over the keys that a table already has.
    async fn has_nothing_to_add(&mut self, count: usize, table: &str) -> Result<bool, ImportError> {
        if self.must_add_rows(count, table) {
            return Ok(false);
        }
        let items = self.queue.iter().take(count).filter(|it| it.table().as_deref() == Some(table));
        let statements: Vec<_> = items.map(|it| it.text.trim_end_matches([';', '\n'])).collect();
        Ok(self.server.identity(table).await?.is_some()
            && !self
                .server
                .would_insert(&self.outline.prelude(&self.queue[0]), &statements)
                .await?)
    }

    fn must_add_rows(&self, count: usize, table: &str) -> bool {
        self.distinct(count).any(|it| !it.may_meet_itself() && it.table().as_deref() == Some(table))
    }

    fn advance(&mut self, count: usize, receipt: &Receipt, is_earlier: bool) {
        for table in self.unreached(count) {
            let has_rows = self.must_add_rows(count, &table);
            self.reached.insert(table, First { receipt: receipt.clone(), has_rows });
        }
        (self.chain, self.is_first) = (self.digest(count), false);
        let is_data = matches!(self.queue[0].kind, Kind::Row(_) | Kind::Insert);
        if is_data {
            let rows: u64 = self.queue.iter().take(count).map(Item::rows).sum();
            self.loaded.rows += rows;
            self.loaded.earlier_rows += if is_earlier { rows } else { 0 };
            self.loaded.last_line = self.queue[count - 1].line;
        }
        self.loaded.is_created |= !is_data && !is_earlier;
        self.loaded.position = Some(receipt.position);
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
    async fn send(&mut self, vacancy: &Vacancy) -> Result<(), ImportError> {
        let mut count = self.part_length()?;
        loop {
            let tables = self.tables(count);
            for table in &tables {
                self.check_admitted(table).await?;
                self.server.act_as(self.outline.role(&self.queue[0].settings)).await?;
                self.claim_name(table).await?;
            }
            let Self { is_chained, has_settings, .. } = *self;
            let digest =
                Mark { count, digest: &self.digest(count), is_chained, has_settings }.text();
            for table in self.unreached(count) {
                let first = (vacancy.place.as_str(), digest.as_str());
                self.rules.note(&mut self.server, &table, first, State::Open).await?;
            }
            let items = &self.queue.make_contiguous()[..count];
            let lines: Vec<_> = items.iter().map(|item| item.line).collect();
            let whole = || items.iter().map(|item| item.text.as_str()).collect::<String>();
            let pieces = match &items[0].kind {
                Kind::Row(copy) => {
                    let rows =
                        Piece { sql: copy.to_string(), data: Some(whole().into()), line: None };
                    self.outline.prelude(&items[0]).into_iter().chain([rows]).collect()
                }
                _ => self.outline.pieces(items),
            };
            let condition = |table| match self.reached.get(table) {
                Some(first) => first.has_rows.then_some(Condition::Stands(&first.receipt, table)),
                None => Some(Condition::Admitted(&self.rules, table)),
            };
            let conditions =
                &Vec::from_iter(tables.iter().map(String::as_str).filter_map(condition));
            let shipment = Shipment { vacancy, digest: &digest, conditions, pieces, lines: &lines };
            match self.server.load(&shipment).await {
                Err(error)
                    if error.is(SqlState::PROGRAM_LIMIT_EXCEEDED)
                        && count > 1
                        && items[0].kind != Kind::Schema =>
                {
                    count /= 2;
                    self.part_rows = count;
                }
                outcome => return outcome.map(|receipt| self.advance(count, &receipt, false)),
            }
        }
    }

    /// A dump with no rows is left open, so that the same one with its rows goes on from it.
    async fn finish(&mut self) -> Result<(), ImportError> {
        let Some(table) = self.outline.filled.keys().next() else { return Ok(()) };
        self.act_for(table).await?;
        self.claim_name(table).await?;
        if self.server.put((&self.chain, 1), END, table, &[]).await?.digest != END {
            return Err(ImportError::Shorter);
        }
        for (table, first) in std::mem::take(&mut self.reached) {
            self.act_for(&table).await?;
            self.rules.note_whole(&mut self.server, &table, &first.receipt).await?;
        }
        Ok(())
    }

    fn part_length(&mut self) -> Result<usize, ImportError> {
        let first = self.queue[0].clone();
        let most = match first.kind {
            Kind::Schema => {
                return Ok(self.queue.iter().take_while(|it| it.kind == first.kind).count());
            }
            Kind::Row(_) => self.part_rows,
            Kind::Insert => self.part_rows.min(MAX_INSERTS),
            Kind::Setting | Kind::Other => 1,
        };
        let (mut count, mut bytes) = (0, 0);
        while count < most
            && bytes < PART_BYTES
            && let Some(item) = self.item(count)?.filter(|item| item.is_like(&first))
        {
            (count, bytes) = (count + 1, bytes + item.text.len());
        }
        Ok(count)
    }
}

/// Whether its settings decide what it does, and no row or object that it made shows where it ran.
fn leaves_no_proof(item: &Item) -> bool {
    match item.kind {
        Kind::Row(_) | Kind::Insert => item.settings.has_dotted(),
        _ => !item.settings.meaning().is_empty() && !outline::makes_object(&item.text),
    }
}

fn piece(statement: &Item) -> Piece {
    Piece { sql: statement.text.clone(), data: None, line: Some(statement.line) }
}
