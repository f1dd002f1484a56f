//! The change feed: `daybook.changes(after)` and `daybook.changes(after, table, ...)`.
//!
//! Grants allow a feed or refuse it, and never filter it. So its parts join up, whoever asks when.
//!
//! The log gives the changes in order, and the store gives the rows that they replaced. Each row
//! is read with the schema of its own day.
//!
//! A change of schema can change what a name shows without writing a row. The feed then gives the
//! changes that the two states imply, so that a copy kept from it stays true.
//!
//! Under a primary key that was added later, changes go by that key and not by stored row.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::{
    Catalog, Denial, Index, Privileges, QualifiedName, Route, Table, spaces, tables_since,
};
use daybook_format::{Entry, Op, Position, Space, Write};
use daybook_projection::ReadError;
use daybook_query::Bounds;
use daybook_store::{Reader, Snapshot, VersionRef};
use daybook_value::{Result, SqlError, Type, Value};
use daybook_write::read_error;

use crate::log::{position_value, role_in, text_or_null};
use crate::named::Named;
use crate::{Emit, System, SystemTable, document};

pub(crate) const OF_ALL: SystemTable = SystemTable {
    name: "changes",
    parameters: Some(&[Type::Int8]),
    columns: &[
        ("position", Type::Int8),
        ("time", Type::TIMESTAMPTZ),
        ("actor", Type::Text),
        ("reason", Type::Text),
        ("table_name", Type::Text),
        ("op", Type::Text),
        ("old", Type::Jsonb),
        ("new", Type::Jsonb),
        ("_schema", Type::Text),
        ("_table", Type::Text),
    ],
    rows: changes,
};

/// Its last parameter may be repeated.
pub(crate) const OF_NAMED: SystemTable =
    SystemTable { parameters: Some(&[Type::Int8, Type::Text]), ..OF_ALL };

fn changes(
    system: &System<'_>,
    args: &[Value],
    bounds: &Bounds,
    emit: &mut Emit<'_>,
) -> Result<()> {
    let after = start(system.snapshot, "changes", &args[0])?;
    let named = Named::all(system, &args[1..], after)?;
    let may_read_all = system.today.allows(system.role, spaces::FEED, Privileges::SELECT);
    let (feed, view) = (Feed { system, named, may_read_all }, system.snapshot.view());
    let last = Position::new((*bounds.of(0).end()).max(0) as u64);
    feed.check_grants(after, last.clamp(after, system.snapshot.position()))?;
    if *bounds.of(0).end() > system.snapshot.position().get() as i64 {
        let now = feed.state(system.snapshot.clone())?;
        let shown = now.catalog.tables().filter_map(|table| feed.shown(&now, table.id));
        shown.for_each(|table| (system.depend_on)(table.space()));
    }
    system.for_each_entry(after, bounds.of(0), |entry, _, _| {
        let position = entry.header.position;
        let (before, after) = (feed.state(view.at(position.previous())?)?, view.at(position)?);
        Step { feed: &feed, entry, before, after: feed.state(after)? }.give(emit)
    })
}

/// A feed that cannot be complete is refused, never shortened.
pub(crate) fn start(snapshot: &Snapshot, feed: &str, after: &Value) -> Result<Position> {
    let requested = after.as_int().and_then(|after| u64::try_from(after).ok()).map(Position::new);
    let requested =
        requested.ok_or_else(|| SqlError::invalid_parameter(format!("{feed} needs a position")))?;
    let (horizon, commit) = (snapshot.horizon(), snapshot.position());
    match requested {
        _ if requested < horizon => {
            Err(read_error(ReadError::BeforeHorizon { requested, horizon }))
        }
        _ if requested > commit => Err(read_error(ReadError::BeyondCommit { requested, commit })),
        _ => Ok(requested),
    }
}

/// The table of that name at the position read.
pub(crate) fn table_called(system: &System<'_>, name: &Value) -> Result<Arc<Table>> {
    let catalog =
        system.catalogs.definitions_under(system.snapshot, system.search_path, system.role)?;
    let path = system.search_path.in_effect(system.role, &catalog, system.today);
    catalog.table_given(&path, name).cloned()
}

struct Feed<'a> {
    system: &'a System<'a>,
    /// Empty in a feed of all tables.
    named: Vec<Named>,
    may_read_all: bool,
}

/// One side of an entry.
struct State {
    snapshot: Snapshot,
    catalog: Arc<Catalog>,
    /// The table that each name follows here.
    followed: Vec<Space>,
}

impl Feed<'_> {
    /// A refusal calls the table what a `GRANT` must call it today.
    fn check_grant(&self, table: &Table) -> Result<()> {
        let System { today, role, .. } = self.system;
        today.check_unguarded(*role, table.id, "the feed")?;
        (self.system.rely_on)(crate::Shown::ChangesOf(table.id));
        if self.may_read_all {
            return Ok(());
        }
        let live = today.table_by_id(table.id).map(|it| &it.name);
        let dropped = today.access(table.id).and_then(|it| it.dropped_as.as_ref());
        let schema = today.schema_of(table.id).map_or(&table.schema, |it| &it.name);
        let name = live.or(dropped).unwrap_or(&table.name);
        today.decide(*role, table.id, Privileges::SELECT, Route::Direct).map_err(|denial| {
let error = denial.error(&QualifiedName::new(schema, name).to_string());
let grant = if matches!(denial, Denial::Usage(_)) { "Grant USAGE on that schema, or SELECT on daybook.changes" } else if today.relation_in(schema, name).is_some_and(|it| it.id() != table.id) {
                "That table was dropped, and its name is used again. Grant SELECT on daybook.changes"
            } else {
                "Grant SELECT on that table or on daybook.changes"
            };
            let or_name = match self.named[..] {
                [] => " Or name the tables: daybook.changes(position, 'a', 'b').",
                _ => "",
            };
            error.with_hint(format!("{grant}, and ask again from the same position.{or_name}"))
        })
    }

    /// For the entries after `after`, up to `last`.
    fn check_grants(&self, after: Position, last: Position) -> Result<()> {
        let is_settled = self.may_read_all && !self.system.today.has_row_security();
        if is_settled && self.named.is_empty() {
            (self.system.rely_on)(crate::Shown::AllChanges);
        }
        if is_settled || !self.named.is_empty() {
            return self.named.iter().try_for_each(|named| self.check_grant(&named.table));
        }
        let view = self.system.snapshot.view();
        let first = self.system.catalogs.definitions(&view.at(after)?)?;
        let mut tables = Vec::from_iter(first.tables().cloned());
        if view.schema_changed() > after {
            tables.extend(tables_since(&view.at(last)?, after)?.into_iter().map(|it| it.1));
        }
        tables.iter().try_for_each(|table| self.check_grant(table)).map_err(|error| {
            error.with_detail("A feed of all tables has every table that existed in its span.")
        })
    }

    fn state(&self, snapshot: Snapshot) -> Result<State> {
        let (catalog, position) =
            (self.system.catalogs.definitions(&snapshot)?, snapshot.position());
        let followed = self.named.iter().map(|named| {
            let table = named.followed(&catalog, position);
            self.check_grant(table).map(|()| table.id).map_err(|error| {
                let name = &named.name;
                error.with_detail(format!(
                    "At position {position}, \"{name}\" stood for that table."
                ))
            })
        });
        Ok(State { followed: followed.collect::<Result<_>>()?, snapshot, catalog })
    }

    fn shown<'s>(&self, state: &'s State, id: Space) -> Option<&'s Arc<Table>> {
        let is_shown = self.named.is_empty() || state.followed.contains(&id);
        state.catalog.table_by_id(id).filter(|_| is_shown)
    }
}

/// What an entry wrote under one key.
struct Change<'a> {
    /// The row's own, or that of its entry in an added key's index. Either will do to decode it.
    key: Cow<'a, [u8]>,
    /// The stored row that had the key before.
    replaced: Option<&'a [u8]>,
    value: Option<&'a [u8]>,
}

impl<'a> From<&Write<'a>> for Change<'a> {
    fn from(&Write { op, key, value }: &Write<'a>) -> Self {
        let (replaced, value) =
            ((op != Op::Insert).then_some(key), (op != Op::Delete).then_some(value));
        Self { key: key.into(), replaced, value }
    }
}

/// One entry's changes. Its methods say whether the reader wants more.
struct Step<'a> {
    feed: &'a Feed<'a>,
    entry: &'a Entry<'a>,
    before: State,
    after: State,
}

impl Step<'_> {
    fn give(&self, emit: &mut Emit<'_>) -> Result<bool> {
        let mut tables = BTreeSet::new();
        if self.before.catalog.version() != self.after.catalog.version() {
            // All that leave go first, since another table may take a name in the same entry.
            for old in self.before.catalog.tables().filter_map(|it| self.sides(it.id)[0]) {
                if self.kept(old.id).is_none()
                    && !self.each_row(&self.before, old, old.added_key(), |row| {
                        self.emit(old, Some((old, row)), None, emit)
                    })?
                {
                    return Ok(false);
                }
            }
            tables.extend(self.after.catalog.tables().map(|table| table.id));
        }
        let writes: Vec<_> = self.entry.body.writes().collect();
        let spaces: BTreeSet<_> = writes.iter().filter_map(|write| Space::of(write.key)).collect();
        tables
            .extend(spaces.into_iter().filter_map(|it| Some(self.after.catalog.table_in(it)?.id)));
        for new in tables.into_iter().filter_map(|id| self.sides(id)[1]) {
            let own = writes.iter().filter(|write| Space::of(write.key) == Some(new.space()));
            let goes_on = match self.kept(new.id) {
                Some(old) => self.changed_rows(old, new, own.map(Change::from).collect(), emit)?,
                None => self.each_row(&self.after, new, new.added_key(), |row| {
                    self.emit(new, None, Some((new, row)), emit)
                })?,
            };
            if !goes_on {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn sides(&self, id: Space) -> [Option<&Arc<Table>>; 2] {
        [&self.before, &self.after].map(|state| self.feed.shown(state, id))
    }

    /// A table's earlier definition, if the feed shows it on both sides with the same rows.
    /// In a feed of several tables, only the name says which one a row is in.
    fn kept(&self, id: Space) -> Option<&Arc<Table>> {
        let [Some(old), Some(new)] = self.sides(id) else { return None };
        let is_named_alike =
            self.feed.named.len() == 1 || (&old.schema, &old.name) == (&new.schema, &new.name);
        (is_named_alike && old.space() == new.space()).then_some(old)
    }

    /// In the order of an added key and under that key, if one is given.
    fn each_row(
        &self,
        state: &State,
        table: &Table,
        by: Option<&Index>,
        mut visit: impl FnMut(VersionRef<'_>) -> Result<bool>,
    ) -> Result<bool> {
        let mut found = state.snapshot.scan(&by.map_or(table.space(), |it| it.space).range())?;
        let mut get = state.snapshot.getter();
        while let Some(next) = found.next()? {
            (self.feed.system.check)()?;
            let goes_on = if let Some(index) = by {
                let key = [&table.space().prefix(), next.value].concat();
                match get(&key)? {
                    Some(row) if table.has_entry((&key, &row.value), index, next.key)? => {
                        visit(row.with_key(next.key))?
                    }
                    // A stray entry.
                    _ => true,
                }
            } else {
                visit(next)?
            };
            if !goes_on {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Changes of stored rows as changes of their keys, in the order and the space of `old`'s index.
    fn by_key<'w>(
        &self,
        stored: Vec<Change<'w>>,
        [old, new]: [(&Table, &Index); 2],
    ) -> Result<Vec<Change<'w>>> {
        let (mut keys, mut get) = (BTreeMap::<_, [_; 2]>::new(), self.before.snapshot.getter());
        for Change { key, replaced, value } in stored {
            (self.feed.system.check)()?;
            if let Some(row) = replaced.map(&mut get).transpose()?.flatten() {
                keys.entry(old.0.entry_key(old.1, &key, &row.value)?).or_default()[0] = replaced;
            }
            if let Some(row) = value {
                let mut key = new.0.entry_key(new.1, &key, row)?;
                key[..Space::PREFIX_BYTES].copy_from_slice(&old.1.space.prefix());
                keys.entry(key).or_default()[1] = value;
            }
        }
        let change = |(key, [replaced, value]): (Vec<u8>, [_; 2])| Change {
            key: key.into(),
            replaced,
            value,
        };
        Ok(keys.into_iter().map(change).collect())
    }

    /// The rows that the entry wrote, and those whose documents its change of schema altered.
    fn changed_rows(
        &self,
        old: &Table,
        new: &Table,
        mut writes: Vec<Change<'_>>,
        emit: &mut Emit<'_>,
    ) -> Result<bool> {
        let keys = old.added_key().zip(new.added_key());
        let keys = keys.filter(|(was, is)| old.keys_alike(&was.columns, new, &is.columns));
        if let Some((was, is)) = keys {
            writes = self.by_key(writes, [(old, was), (new, is)])?;
        }
        let mut writes = writes.iter().peekable();
        if document::may_change(old, new) {
            let goes_on = self.each_row(&self.before, old, keys.map(|it| it.0), |row| {
                let mut is_written = false;
                while let Some(write) = writes.next_if(|write| *write.key <= *row.key) {
                    is_written = write.key == row.key;
                    if !self.written_row(old, new, write, emit)? {
                        return Ok(false);
                    }
                }
                if is_written || !document::changes([old, new], row, &self.feed.system.context)? {
                    return Ok(true);
                }
                self.emit(new, Some((old, row)), Some((new, row)), emit)
            })?;
            if !goes_on {
                return Ok(false);
            }
        }
        for write in writes {
            if !self.written_row(old, new, write, emit)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn written_row(
        &self,
        old: &Table,
        new: &Table,
        Change { key, replaced, value }: &Change<'_>,
        emit: &mut Emit<'_>,
    ) -> Result<bool> {
        let position = self.entry.header.position;
        let row = |value| VersionRef { key, position, op: Op::Update, value };
        // The entry's own copy of a deleted row is in the schema that its transaction had by then.
        let replaced = replaced.map(|it| self.before.snapshot.get(it)).transpose()?.flatten();
        let replaced = replaced.as_ref().map(|it| (old, row(&it.value)));
        self.emit(new, replaced, value.map(|it| (new, row(it))), emit)
    }

    fn emit(
        &self,
        table: &Table,
        old: Option<(&Table, VersionRef<'_>)>,
        new: Option<(&Table, VersionRef<'_>)>,
        emit: &mut Emit<'_>,
    ) -> Result<bool> {
        let op = match (&old, &new) {
            (_, None) => "delete",
            (None, _) => "insert",
            _ => "update",
        };
        let [old, new] = [old, new].map(|side| {
            side.map(|(table, row)| document::of_row(table, row, &self.feed.system.context))
        });
        let Entry { header, body } = self.entry;
        emit(&[
            position_value(header.position),
            header.time.into(),
            role_in(body.label.actor),
            text_or_null(body.label.reason),
            table.qualified_name().to_string().into(),
            op.into(),
            old.transpose()?.into(),
            new.transpose()?.into(),
            Value::text(&table.schema),
            Value::text(&table.name),
        ])
    }
}
