//! A record's versions, and what was done to its table in between.
//!
//! `history()` has only the columns of the position read. So each version is read under the table's
//! definition of its own time, and compared with the row as it stood just before.
//!
//! Before a key was added, the record is its stored row, which may then have had another key or none.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use daybook_catalog::{Lineage, Table};
use daybook_format::Position;
use daybook_session::{Engine, Moment, Pass};
use daybook_value::{Result, SqlError, SqlState, quote_identifier, quote_literal};
use serde::{Deserialize, Serialize};

use crate::answers::{Page, Question, Row};
use crate::error::Answer;
use crate::logins::Visitor;
use crate::moments::parse_position;
use crate::tables::key_columns;
use crate::{Console, Surroundings};

const PAGE_VERSIONS: usize = 200;
/// A version's row starts with these, and then the person and the stored row.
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

#[derive(Serialize)]
pub struct Event {
    pub position: String,
    pub time: String,
    pub actor: Option<String>,
    pub person: Option<String>,
    pub reason: Option<String>,
    /// Of `history()`, or of `daybook.schema_changes()`.
    pub op: String,
    pub fields: Vec<Field>,
    /// It is an update of a version that has expired.
    #[serde(skip)]
    pub is_old_expired: bool,
}

#[derive(Serialize)]
pub struct Field {
    pub name: Option<String>,
    /// Left out if there was no such field before, or its value has expired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub old: Option<Option<String>>,
    pub new: Option<String>,
}

struct Version {
    position: Position,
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
    /// Those whose versions up to then are the record's, whatever key they show.
    stored_rows: Vec<String>,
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
        let now = session.locate(None).await?;
        let mut tables = session.readable_tables().await?.into_iter();
        drop(session);
        let found = tables.find(|(table, _)| table.id.0.to_string() == request.table);
        let found =
            found.and_then(|(_, lineage)| Some((lineage.at(now.position)?.clone(), lineage)));
        let (today, lineage) =
            found.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_TABLE, "that table is gone"))?;
        let key = request.key.into_iter().map(Some).collect();
        let (key_since, stored_rows) = (lineage.key_since(&today), Vec::new());
        let mut record = Self { engine, pass, today, lineage, key, key_since, stored_rows, now };
        record.stored_rows = record.rows_changed_before_the_key().await?;
        let before = request.before.as_deref().map(parse_position).transpose()?;
        Ok((record, before.unwrap_or(now.position.next())))
    }

    async fn rows_changed_before_the_key(&self) -> Result<Vec<String>> {
        let since = self.key_since;
        if !shows_stored_rows(&self.today) || since <= self.now.horizon {
            return Ok(Vec::new());
        }
        let sql = format!(
            "SELECT _stored_row, _position, _until, _op FROM {} LIMIT {PAGE_VERSIONS}",
            self.history(&self.today)
        );
        let page = self.ask(sql, self.key.clone(), self.now.position).await?;
        let is_early = |position: &Option<String>| {
            position.as_deref().is_some_and(|it| parse_position(it).is_ok_and(|it| it <= since))
        };
        let changed = page.rows.iter().filter(|row| match row[3].as_deref() {
            Some("initial" | "insert") => is_early(&row[2]),
            op => op == Some("update") && is_early(&row[1]),
        });
        let rows: BTreeSet<_> = changed.filter_map(|row| row[0].clone()).collect();
        Ok(rows.into_iter().collect())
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
            let earlier = self.state_before(version, versions.get(place + 1)).await?;
            events.push((version.position, version.event(earlier.as_ref())));
        }
        if let Some(oldest) = events.last().map(|(position, _)| *position) {
            let lived_through = |at: Position| {
                let then = versions.iter().find(|version| version.position <= at);
                then.is_some_and(|it| {
                    it.op() == "update" || it.op() != "delete" && it.position < at
                })
            };
            let changes = self.schema_changes(oldest, before).await?.into_iter();
            events.extend(changes.filter(|(at, _)| lived_through(*at)));
        }
        events.sort_by_key(|(position, _)| std::cmp::Reverse(*position));
        Ok((events.into_iter().map(|(_, event)| event).collect(), is_cut))
    }

    async fn ask(&self, sql: String, parameters: Row, at: Position) -> Result<Page> {
        let question =
            Question { sql, parameters, position: Some(at.to_string()), ..<_>::default() };
        question.ask(self.engine, &self.pass, Page::read).await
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

    fn history(&self, table: &Table) -> String {
        let mut tests = if self.can_name(table) { self.has_key(table) } else { "false".into() };
        let since = self.key_since;
        for row in &self.stored_rows {
            tests += &format!(" OR _stored_row = {} AND _position <= {since}", quote_literal(row));
        }
        format!("{} WHERE ({tests})", history_of(table))
    }

    /// The newest versions up to `last`, as they are read `at` a position, and whether there may be
    /// more.
    async fn versions(&self, last: Position, at: Position) -> Result<(Vec<Version>, bool)> {
        let table = self.table_at(at);
        let person = if table.place("_person").is_none() { "_person" } else { "NULL" };
        let row = if shows_stored_rows(table) { "_stored_row" } else { "NULL" };
        // Before the key was added, one entry could delete a record and create it again.
        let sql = format!(
            "SELECT {}, {person}, {row}, {} FROM {} AND _position <= {last} \
             ORDER BY _position DESC, _op = 'delete' LIMIT {}",
            STAMP.join(", "),
            column_list(table),
            self.history(table),
            PAGE_VERSIONS + 1
        );
        let key = if self.can_name(table) { self.key.clone() } else { Vec::new() };
        let page = self.ask(sql, key, at).await?;
        let is_cut = page.has_more || page.rows.len() > PAGE_VERSIONS;
        let version = |mut stamp: Row| {
            let state = RowState { table: table.clone(), values: stamp.split_off(STAMP.len() + 2) };
            Ok(Version { position: position_in(&stamp)?, stamp, state })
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
            let is_lost = !self.can_name(table) && self.stored_rows.is_empty();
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

    /// `None` unless `version` is an update of a row that is still retained.
    async fn state_before(
        &self,
        version: &Version,
        earlier: Option<&Version>,
    ) -> Result<Option<RowState>> {
        let at = version.position.previous();
        let (table, is_retained) = (self.table_at(at), at >= self.now.horizon);
        if version.op() != "update" || !is_retained {
            return Ok(None);
        }
        let row = version.stored_row().filter(|_| version.position <= self.key_since);
        let earlier = earlier.filter(|it| row.is_none() || it.stored_row() == row);
        // One from before the horizon may lack a column, whatever definition it is read under.
        let is_as_it_stood =
            |it: &Version| Arc::ptr_eq(&it.state.table, table) && it.position > self.now.horizon;
        if let Some(earlier @ Version { state, .. }) = earlier
            && (is_as_it_stood(earlier) || row.is_none() && !self.can_name(table))
        {
            return Ok(Some(state.clone()));
        }
        let (columns, name) = (column_list(table), quote_identifier(&table.name));
        let (source, parameters) = match row {
            Some(row) => (
                format!("{} WHERE _stored_row = $1 AND _until IS NULL", history_of(table)),
                vec![Some(row.to_owned())],
            ),
            None => (format!("{name} WHERE {}", self.has_key(table)), self.key.clone()),
        };
        let sql = format!("SELECT _position, {columns} FROM {source}");
        let Some(mut values) = self.ask(sql, parameters, at).await?.rows.pop() else {
            return Ok(None);
        };
        let written = position_in(&values)?;
        values.remove(0);
        let mut state = RowState { table: table.clone(), values };
        if row.is_some() {
            self.fill_added(&mut state, written, at).await?;
        }
        Ok(Some(state))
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
                let [column, table] =
                    [&column.name, &state.table.name].map(|it| quote_identifier(it));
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
        let page = self.ask(sql, vec![Some(self.today.name.clone())], self.now.position).await?;
        let event = |row: Row| {
            let [name, old, new] = [0, 1, 2].map(|place| row[STAMP.len() + place].clone());
            Ok((position_in(&row)?, Event::new(&row, vec![Field { name, old: Some(old), new }])))
        };
        page.rows.into_iter().map(event).collect()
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

fn history_of(table: &Table) -> String {
    format!("history({}, daybook.horizon())", quote_literal(&quote_identifier(&table.name)))
}

fn shows_stored_rows(table: &Table) -> bool {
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
        let is_old_expired = earlier.is_none() && self.stamp[4].as_deref() == Some("update");
        Event {
            person,
            is_old_expired,
            ..Event::new(&self.stamp, fields.filter(is_news).collect())
        }
    }
}

impl Event {
    fn new(stamp: &Row, fields: Vec<Field>) -> Self {
        let text = |place: usize| stamp[place].clone().unwrap_or_default();
        let (actor, reason) = (stamp[2].clone(), stamp[3].clone());
        let time = text(1).replace("+00", " UTC");
        Self {
            position: text(0),
            time,
            actor,
            person: None,
            reason,
            op: text(4),
            fields,
            is_old_expired: false,
        }
    }
}
