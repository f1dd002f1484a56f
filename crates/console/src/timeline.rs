//! A record's versions, and what was done to its table in between.
//!
//! `history()` has only the columns of the position read. So each version is read under the table's
//! definition of its own time, and compared with the row as it stood just before.
//!
//! Before a key was added, the record is its stored row, which may then have had another key or none.
//! Other rows that shared the key are shown as such.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::Json;
use axum::extract::State;
use daybook_catalog::{Lineage, Table};
use daybook_format::Position;
use daybook_session::{Engine, Moment, Pass};
use daybook_value::{Result, SqlError, SqlState, quote_identifier, quote_literal};
use serde::{Deserialize, Serialize};

use crate::answers::{Page, Question, Row};
use crate::error::Answer;
use crate::holders::Holders;
use crate::logins::Visitor;
use crate::moments::parse_position;
use crate::tables::{key_columns, spelt};
use crate::{Console, Surroundings};

const PAGE_VERSIONS: usize = 200;
/// A version's row starts with these, and then the person, the stored row and `_until`.
const STAMP: [&str; 5] = ["_position", "_time", "_actor", "_reason", "_op"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// The table's id.
    table: String,
    key: Vec<String>,
    /// For a later page: the position of the last version on the one before.
    before: Option<String>,
}

#[derive(Serialize)]
pub struct Timeline {
    /// Newest first.
    events: Vec<Event>,
    total: u64,
    /// How many versions the earlier pages have.
    newer: u64,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Event {
    pub position: String,
    pub time: Option<String>,
    pub actor: Option<String>,
    pub person: Option<String>,
    pub reason: Option<String>,
    /// Of `history()`, or of `daybook.schema_changes()`, or `left sight` where a policy hides the
    /// next version.
    pub op: String,
    pub fields: Vec<Field>,
    /// It is a version of another row than the record, from before the table had its key.
    pub is_of_another_row: bool,
    /// It is a change to the table while the record was deleted.
    pub is_between_lives: bool,
    /// A policy hides the version before this one, so what it changed is not known.
    pub came_into_sight: bool,
}

#[derive(Serialize)]
pub struct Field {
    pub name: Option<String>,
    /// Left out if there was no such field before, or the event is an `initial` row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub old: Option<Option<String>>,
    pub new: Option<String>,
}

struct Version {
    position: Position,
    until: Option<Position>,
    stamp: Row,
    state: RowState,
}

/// A row, with a value for each column of one definition of its table.
#[derive(Clone)]
struct RowState {
    table: Arc<Table>,
    values: Row,
}

pub async fn timeline<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(request): Json<Request>,
) -> Answer<Json<Timeline>> {
    let (record, before) = Record::find(&console.engine, pass, request).await?;
    let (events, is_cut) = record.events(before).await?;
    let (total, newer) = if is_cut || before <= record.now.position {
        record.count(before).await?
    } else {
        let is_version =
            |event: &&Event| ["initial", "insert", "update", "delete"].contains(&&*event.op);
        (events.iter().filter(is_version).count() as u64, 0)
    };
    Ok(Json(Timeline { events, total, newer }))
}

pub struct Record<'a> {
    engine: &'a Engine,
    pass: Pass,
    today: Arc<Table>,
    lineage: Lineage,
    key: Row,
    /// The entry that made the key valid.
    key_since: Position,
    holders: Holders,
    /// Policies may hide some of its versions from the visitor.
    is_guarded: bool,
    /// Its horizon is later, if the visitor's policies cannot judge all that is retained.
    now: Moment,
}

impl<'a> Record<'a> {
    /// The record, and the position that the page asked for is before.
    pub async fn find(
        engine: &'a Engine,
        pass: Pass,
        request: Request,
    ) -> Result<(Self, Position)> {
        let session = engine.resume(&pass, &[]).await?;
        let mut now = session.locate(None).await?;
        let exists = Arc::new(AtomicBool::new(false));
        let seen = Arc::clone(&exists);
        let is_wanted = move |table: &Table| {
            let is_wanted = table.id.0.to_string() == request.table;
            seen.fetch_or(is_wanted, Relaxed);
            is_wanted
        };
        let found = session.readable_tables(is_wanted).await?.pop();
        if found.is_none() && exists.load(Relaxed) {
            let message = "permission denied for that table";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        let found =
            found.and_then(|(_, lineage)| Some((lineage.at(now.position)?.clone(), lineage)));
        let (today, lineage) =
            found.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_TABLE, "that table is gone"))?;
        now.horizon = now.horizon.max(session.readable_since(&today, &lineage)?);
        let is_guarded = session.is_guarded(&today)?;
        drop(session);
        let key = request.key.into_iter().map(Some).collect();
        let (key_since, holders) = (lineage.key_since(&today), Holders::default());
        let mut record =
            Self { engine, pass, today, lineage, key, key_since, holders, is_guarded, now };
        record.holders = record.holders_before_the_key().await?;
        let before = request.before.as_deref().map(parse_position).transpose()?;
        Ok((record, before.unwrap_or(now.position.next())))
    }

    async fn holders_before_the_key(&self) -> Result<Holders> {
        if !shows_stored_rows(&self.today) || self.key_since <= self.now.horizon {
            return Ok(Holders::default());
        }
        let sql = Holders::query(&self.history(&self.today), self.key_since);
        Holders::read(&self.ask_whole(sql, self.key.clone(), self.now.position).await?.rows)
    }

    /// One page, newest first, and whether there may be more.
    pub async fn events(&self, before: Position) -> Result<(Vec<Event>, bool)> {
        // One more than is shown, to tell what the last changed.
        let (mut versions, is_cut) = self.versions(before.previous(), self.now.position).await?;
        self.read_in_their_own_time(&mut versions).await?;
        // The next page starts at an earlier position, so none is divided between two.
        let left_out = versions.last().filter(|_| is_cut).map(|last| last.position);
        let whole = versions.iter().take_while(|it| Some(it.position) != left_out).count();
        let shown = if whole == 0 { versions.len() } else { whole };
        let mut events = Vec::new();
        for (place, version) in versions.iter().enumerate().take(shown) {
            let mut earlier = self.state_before(version, versions.get(place + 1)).await?;
            if let Some(earlier) = &mut earlier {
                self.convert_untouched(earlier, version).await?;
            }
            let is_of_another_row = self.is_of_another_row(version);
            if let Some(at) = self.hidden_from(version, &versions).filter(|at| *at < before) {
                let (position, op) = (at.to_string(), "left sight".into());
                events.push((at, Event { position, op, is_of_another_row, ..Event::default() }));
            }
            let event = Event { is_of_another_row, ..version.event(earlier.as_ref()) };
            events.push((version.position, event));
        }
        if let Some(oldest) = events.last().map(|(position, _)| *position) {
            events.extend(self.changes_among(&versions, oldest, before).await?);
        }
        events.sort_by_key(|(position, _)| std::cmp::Reverse(*position));
        Ok((events.into_iter().map(|(_, event)| event).collect(), is_cut))
    }

    /// Where a version ends, if none of `versions` follows it there.
    fn hidden_from(&self, version: &Version, versions: &[Version]) -> Option<Position> {
        let until = version.until.filter(|_| self.is_guarded && version.op() != "delete")?;
        // The later versions of such a row are another record's.
        let has_given_up = |row| self.holders.has_given_up(row, self.key_since);
        let is_followed =
            until <= self.key_since || !version.stored_row().is_some_and(has_given_up);
        (is_followed && versions.iter().all(|next| !self.follows(next, version))).then_some(until)
    }

    /// Whether `next` took the place of `version`, with none between them.
    fn follows(&self, next: &Version, version: &Version) -> bool {
        version.until == Some(next.position)
            && (next.position > self.key_since || next.stored_row() == version.stored_row())
    }

    fn is_of_another_row(&self, version: &Version) -> bool {
        version.stored_row().is_some_and(|row| self.holders.is_another(row, version.position))
    }

    /// The changes to the table from `oldest` on, after the record's creation and up to its last
    /// deletion. `versions` are those before `before`, newest first.
    async fn changes_among(
        &self,
        versions: &[Version],
        oldest: Position,
        before: Position,
    ) -> Result<Vec<(Position, Event)>> {
        let mut changes = self.schema_changes(oldest, before).await?;
        let has_newer =
            !changes.is_empty() && before <= self.now.position && self.count(before).await?.1 > 0;
        changes.retain_mut(|(at, change)| {
            let mut earlier = versions.iter().filter(|it| it.position <= *at);
            let has_begun = earlier.clone().any(|it| it.position < *at || it.op() != "insert");
            let then = earlier.find(|it| !self.is_of_another_row(it));
            let then =
                then.filter(|it| self.hidden_from(it, versions).is_none_or(|from| from > *at));
            let is_live = then.is_some_and(|it| match it.op() {
                "insert" => it.position < *at,
                op => op != "delete",
            });
            change.is_between_lives = !is_live;
            if !is_live && change.op == "add column" {
                change.fields.iter_mut().for_each(|field| field.new = None);
            }
            has_begun && (is_live || has_newer || versions[0].position >= *at)
        });
        Ok(changes)
    }

    async fn ask(&self, sql: String, parameters: Row, at: Position) -> Result<Page> {
        question(sql, parameters, at).ask(self.engine, &self.pass, Page::read).await
    }

    async fn ask_whole(&self, sql: String, parameters: Row, at: Position) -> Result<Page> {
        question(sql, parameters, at).ask(self.engine, &self.pass, Page::read_whole).await
    }

    /// The definition in force at a position, or at the horizon if that has expired.
    fn table_at(&self, position: Position) -> &Arc<Table> {
        self.lineage.at(position.max(self.now.horizon)).unwrap_or(&self.today)
    }

    fn has_key(&self, table: &Table) -> String {
        let columns = key_columns(table, &self.today).into_iter().zip(1..);
        let tests =
            columns.map(|(it, number)| format!("{} = ${number}", quote_identifier(&it.name)));
        tests.collect::<Vec<_>>().join(" AND ")
    }

    /// All that is retained. If the horizon moves meanwhile, the queries are refused.
    fn history_of(&self, table: &Table) -> String {
        format!("history({}, {})", quote_literal(&spelt(table)), self.now.horizon)
    }

    fn history(&self, table: &Table) -> String {
        let mut tests = if self.can_name(table) { self.has_key(table) } else { "false".into() };
        let rows = Vec::from_iter(self.holders.changed().map(quote_literal)).join(", ");
        if !rows.is_empty() {
            tests += &format!(" OR _stored_row IN ({rows}) AND _position <= {}", self.key_since);
        }
        format!("{} WHERE ({tests})", self.history_of(table))
    }

    /// The newest versions up to `last`, as they are read `at` a position, and whether there may be
    /// more.
    async fn versions(&self, last: Position, at: Position) -> Result<(Vec<Version>, bool)> {
        let table = self.table_at(at);
        let person = if table.place("_person").is_none() { "_person" } else { "NULL" };
        let row = if shows_stored_rows(table) { "_stored_row" } else { "NULL" };
        // Before the key was added, one entry could take it from one row and give it to another.
        let has_key = if self.can_name(table) { self.has_key(table) } else { "1 = 1".into() };
        let (stamp, columns, history) = (STAMP.join(", "), column_list(table), self.history(table));
        let select = format!("SELECT {stamp}, {person}, {row}, _until, {columns} FROM {history}");
        let order = format!("ORDER BY _position DESC, _op = 'delete', ({has_key}) IS NOT TRUE");
        let sql = format!("{select} AND _position <= {last} {order} LIMIT {}", PAGE_VERSIONS + 1);
        let key = if self.can_name(table) { self.key.clone() } else { Vec::new() };
        let mut page = self.ask(sql, key.clone(), at).await?;
        let is_cut = page.has_more || page.rows.len() > PAGE_VERSIONS;
        if is_cut && page.rows.iter().all(|row| row[0] == page.rows[0][0]) {
            let sql = format!("{select} AND _position = {} {order}", position_in(&page.rows[0])?);
            page = self.ask_whole(sql, key, at).await?;
        }
        let version = |mut stamp: Row| {
            let state = RowState { table: table.clone(), values: stamp.split_off(STAMP.len() + 3) };
            let until = stamp.pop().flatten().as_deref().map(parse_position).transpose()?;
            Ok(Version { position: position_in(&stamp)?, until, stamp, state })
        };
        Ok((page.rows.into_iter().map(version).collect::<Result<_>>()?, is_cut))
    }

    /// Under a definition that lacks today's key, only its stored rows can name the record.
    fn can_name(&self, table: &Table) -> bool {
        let types = |table| key_columns(table, &self.today).into_iter().map(|it| it.ty.category());
        types(table).eq(types(&self.today))
    }

    async fn read_in_their_own_time(&self, versions: &mut [Version]) -> Result<()> {
        for place in 0..versions.len() {
            let Version { position, state, .. } = &versions[place];
            let (position, table) = (*position, self.table_at(*position));
            let is_lost = !self.can_name(table) && self.holders.changed().next().is_none();
            if Arc::ptr_eq(table, &state.table) || is_lost {
                continue;
            }
            let at = position.max(self.now.horizon);
            let (then, _) = self.versions(at, at).await?;
            for (version, then) in versions[place..].iter_mut().zip(then) {
                if version.position == then.position && version.stored_row() == then.stored_row() {
                    version.state = then.state;
                }
            }
        }
        Ok(())
    }

    /// `None` unless `version` is an update, of a row that no policy hid until then.
    async fn state_before(
        &self,
        version: &Version,
        earlier: Option<&Version>,
    ) -> Result<Option<RowState>> {
        if version.op() != "update" {
            return Ok(None);
        }
        let at = version.position.previous();
        let table = self.table_at(at);
        let row = version.stored_row().filter(|_| version.position <= self.key_since);
        let earlier = earlier.filter(|it| self.follows(version, it));
        if let Some(Version { state, .. }) = earlier
            && (Arc::ptr_eq(&state.table, table) || row.is_none() && !self.can_name(table))
        {
            return Ok(Some(state.clone()));
        }
        let (columns, name) = (column_list(table), spelt(table));
        let (source, parameters) = match row {
            Some(row) => (
                format!("{} WHERE _stored_row = $1 AND _until IS NULL", self.history_of(table)),
                vec![Some(row.to_owned())],
            ),
            None => (format!("{name} WHERE {}", self.has_key(table)), self.key.clone()),
        };
        let sql = format!("SELECT _position, {columns} FROM {source}");
        let values = self.ask(sql, parameters, at).await?.rows.pop();
        let Some(mut values) = values else { return Ok(None) };
        let written = position_in(&values)?;
        values.remove(0);
        let mut state = RowState { table: table.clone(), values };
        if row.is_some() {
            self.fill_added(&mut state, written, at).await?;
        }
        Ok(Some(state))
    }

    /// Where the entry of `version` also changed a column's type, and did nothing else to its value,
    /// gives `earlier` the value's new spelling.
    async fn convert_untouched(&self, earlier: &mut RowState, version: &Version) -> Result<()> {
        let RowState { table, values } = &version.state;
        let retyped = table.columns.iter().enumerate().filter_map(|(place, column)| {
            let was = earlier.table.place_of_cell(column.cell)?;
            (earlier.table.columns[was].ty != column.ty).then_some((was, place))
        });
        let retyped = Vec::from_iter(retyped);
        if retyped.is_empty() || !Arc::ptr_eq(table, self.table_at(version.position)) {
            return Ok(());
        }
        let (older, _) = self.versions(version.position.previous(), version.position).await?;
        let Some(converted) = older.iter().find(|it| self.follows(version, it)) else {
            return Ok(());
        };
        for (was, place) in retyped {
            // NULL may stand for the default of a column that came after that version.
            if values[place].is_some() && converted.state.values[place] == values[place] {
                earlier.values[was].clone_from(&values[place]);
            }
        }
        Ok(())
    }

    /// `history()` shows NULL for a column that came after a version, where the table shows its
    /// default. The rows of one entry all have the column, or all lack it.
    async fn fill_added(
        &self,
        state: &mut RowState,
        written: Position,
        at: Position,
    ) -> Result<()> {
        for (column, value) in state.table.columns.iter().zip(&mut state.values) {
            let added_by = self.lineage.first(|table| table.place_of_cell(column.cell).is_some());
            if value.is_none() && column.missing.is_some() && written < added_by {
                let (column, table) = (quote_identifier(&column.name), spelt(&state.table));
                let sql = format!(
                    "SELECT {column} FROM {table} WHERE _position = {written} \
                     ORDER BY {column} IS NOT NULL LIMIT 1"
                );
                let row = self.ask(sql, Vec::new(), at).await?.rows.pop();
                *value = row.and_then(|mut row| row.remove(0));
            }
        }
        Ok(())
    }

    async fn schema_changes(
        &self,
        first: Position,
        before: Position,
    ) -> Result<Vec<(Position, Event)>> {
        if !self.lineage.definitions().iter().any(|(since, _)| (first..before).contains(since)) {
            return Ok(Vec::new());
        }
        let sql = format!(
            "SELECT position, time, actor, reason, op, column_name, old, new \
             FROM daybook.schema_changes($1) \
             WHERE position >= {first} AND position < {before} AND op <> 'create table'"
        );
        // On a path, `a.b` could also be the exact name of another table.
        let question = Question {
            path: Some("\"\"".into()),
            ..question(sql, vec![Some(spelt(&self.today))], self.now.position)
        };
        let page = question.ask(self.engine, &self.pass, Page::read).await?;
        let mut events = Vec::new();
        for row in page.rows {
            let [name, mut old, mut new] = [0, 1, 2].map(|place| row[STAMP.len() + place].clone());
            let position = position_in(&row)?;
            if let Some("change type" | "drop column") = row[4].as_deref() {
                old = self.type_name(old, position.previous()).await?;
                new = self.type_name(new, position).await?;
            }
            events.push((position, Event::new(&row, vec![Field { name, old: Some(old), new }])));
        }
        Ok(events)
    }

    /// `schema_changes()` gives an enum by its OID, as `enum 65786`. This has its name at a position.
    async fn type_name(&self, given: Option<String>, at: Position) -> Result<Option<String>> {
        let Some(rest) = given.as_deref().and_then(|it| it.strip_prefix("enum ")) else {
            return Ok(given);
        };
        let (oid, brackets) = rest.split_at(rest.find('[').unwrap_or(rest.len()));
        let sql = "SELECT format_type($1::oid, NULL)".into();
        let row = self.ask(sql, vec![Some(oid.into())], at).await?.rows.pop();
        Ok(row.and_then(|mut row| row.remove(0)).map(|name| name + brackets))
    }

    /// All of its versions, and those from `before` on.
    async fn count(&self, before: Position) -> Result<(u64, u64)> {
        let history = self.history(&self.today);
        let sql = format!(
            "SELECT count(*), count(*) FILTER (WHERE _position >= {before}) FROM {history}"
        );
        let page = self.ask(sql, self.key.clone(), self.now.position).await?;
        let count = |place: usize| page.rows[0][place].as_deref().and_then(|it| it.parse().ok());
        Ok((count(0).unwrap_or(0), count(1).unwrap_or(0)))
    }
}

fn question(sql: String, parameters: Row, at: Position) -> Question {
    Question { sql, parameters, position: Some(at.to_string()), ..Question::default() }
}

pub fn shows_stored_rows(table: &Table) -> bool {
    table.key.is_empty() && table.place("_stored_row").is_none()
}

fn column_list(table: &Table) -> String {
    table.columns.iter().map(|it| quote_identifier(&it.name)).collect::<Vec<_>>().join(", ")
}

fn position_in(row: &Row) -> Result<Position> {
    parse_position(row[0].as_deref().unwrap_or_default())
}

impl Version {
    fn op(&self) -> &str {
        self.stamp[4].as_deref().unwrap_or_default()
    }

    fn stored_row(&self) -> Option<&str> {
        self.stamp[STAMP.len() + 1].as_deref()
    }

    /// With the fields that differ from `earlier`. A column is known by its cell, not its name.
    fn event(&self, earlier: Option<&RowState>) -> Event {
        let fields =
            self.state.table.columns.iter().zip(&self.state.values).map(|(column, new)| {
                let old =
                    earlier.and_then(|it| Some(&it.values[it.table.place_of_cell(column.cell)?]));
                Field { name: Some(column.name.clone()), old: old.cloned(), new: new.clone() }
            });
        let is_news = |field: &Field| field.old.as_ref() != Some(&field.new);
        let person = self.stamp[STAMP.len()].clone();
        let came_into_sight = self.op() == "update" && earlier.is_none();
        Event {
            person,
            came_into_sight,
            ..Event::new(&self.stamp, fields.filter(is_news).collect())
        }
    }
}

impl Event {
    fn new(stamp: &Row, fields: Vec<Field>) -> Self {
        let text = |place: usize| stamp[place].clone().unwrap_or_default();
        let (actor, reason) = (stamp[2].clone(), stamp[3].clone());
        let time = Some(text(1).replace("+00", " UTC"));
        Self { position: text(0), time, actor, reason, op: text(4), fields, ..Self::default() }
    }
}
