//! What a table, and its name, have been.

use std::ops::Range;
use std::sync::Arc;

use daybook_format::{Body, KeyRange, Op, Position, Space};
use daybook_store::{Cursor, Reader, VersionRef};
use daybook_value::{Result, interrupt};

use crate::record::{decode, relations_range};
use crate::{QualifiedName, Relation, Table, spaces};

/// Past records of the catalog. Nothing bounds their number, so each counts against its statement's
/// time and memory. One that is on a shared thread then soon leaves it.
struct Records(Box<dyn Cursor>);

impl Records {
    fn of_one(reader: &dyn Reader, relation: Space) -> Result<Self> {
        Ok(Self(reader.history(&KeyRange::single(&definition_key(relation)))?))
    }

    fn of_all(reader: &dyn Reader) -> Result<Self> {
        Ok(Self(reader.history(&relations_range())?))
    }

    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        let Some(record) = self.0.next()? else { return Ok(None) };
        daybook_memory::book(record.value.len())?;
        interrupt::spend(record.value.len())?;
        Ok(Some(record))
    }
}

/// A table's definitions one at a time, oldest first: the one in force at the horizon, and every
/// later one.
pub struct Definitions(Records);

impl Definitions {
    pub fn of(reader: &dyn Reader, table: Space) -> Result<Self> {
        Records::of_one(reader, table).map(Self)
    }

    /// With the entry that made it.
    pub fn read_next(&mut self) -> Result<Option<(Position, Arc<Table>)>> {
        while let Some(record) = self.0.next()? {
            if record.op != Op::Delete
                && let Relation::Table(table) = decode(record.value)?
            {
                return Ok(Some((record.position, table)));
            }
        }
        Ok(None)
    }
}

/// Those [`Definitions`] that changed more than a comment on the table or a column. They have none.
#[derive(Clone, Debug, Default)]
pub struct Lineage(Vec<(Position, Arc<Table>)>);

impl Lineage {
    /// Empty for a table that has no committed definition.
    pub fn read(reader: &dyn Reader, table: Space) -> Result<Self> {
        let (mut definitions, mut lineage) = (Definitions::of(reader, table)?, Self::default());
        while let Some((since, mut table)) = definitions.read_next()? {
            let Table { comment, columns, .. } = Arc::make_mut(&mut table);
            *comment = None;
            columns.iter_mut().for_each(|column| column.comment = None);
            if lineage.0.last().is_none_or(|(_, last)| *last != table) {
                lineage.0.push((since, table));
            }
        }
        Ok(lineage)
    }

    /// Each with the entry that made it.
    pub fn definitions(&self) -> &[(Position, Arc<Table>)] {
        &self.0
    }

    /// `None` before the table was created.
    pub fn at(&self, position: Position) -> Option<&Arc<Table>> {
        self.0.iter().rfind(|(since, _)| *since <= position).map(|(_, table)| table)
    }

    /// The entry of the first definition that passes `test`, or [`Position::UNCOMMITTED`].
    pub fn first(&self, test: impl Fn(&Table) -> bool) -> Position {
        self.0.iter().find(|(_, table)| test(table)).map_or(Position::UNCOMMITTED, |found| found.0)
    }
}

pub(crate) fn definition_key(table: Space) -> Vec<u8> {
    [&relations_range().start[..], &table.prefix()].concat()
}

/// The last definition of a dropped table, unless the horizon has passed its drop.
pub(crate) fn last_definition(reader: &dyn Reader, table: Space) -> Result<Option<Arc<Table>>> {
    let (mut records, mut last) =
        (reader.history(&KeyRange::single(&definition_key(table)))?, None);
    while let Some(record) = records.next()? {
        if record.op != Op::Delete {
            record.value.clone_into(last.get_or_insert_default());
        }
    }
    let last = last.map(|value| decode::<Relation>(&value)).transpose()?;
    Ok(last.and_then(|relation| relation.as_table().cloned()))
}

/// Whether a table that exists at the reader's position was created by an earlier entry.
/// Daybook's own tables have no definitions, and are as old as the log.
pub fn existed_before(reader: &dyn Reader, table: Space) -> Result<bool> {
    if table < spaces::FIRST_USER {
        return Ok(reader.position() > Position::ORIGIN);
    }
    let definition = reader.get(&definition_key(table))?;
    Ok(definition.is_some_and(|it| it.op != Op::Insert || it.position < reader.position()))
}

/// The entry since which a view has meant `table` by `name`, or [`Position::UNCOMMITTED`].
pub fn meant_since(
    reader: &dyn Reader,
    view: Space,
    name: &QualifiedName,
    table: Space,
) -> Result<Position> {
    let mut records = Records::of_one(reader, view)?;
    let mut since = Position::UNCOMMITTED;
    while let Some(record) = records.next()? {
        let means_it = record.op != Op::Delete
            && matches!(decode(record.value)?, Relation::View(view)
                if view.sources.iter().any(|it| it.id == table && it.schema == name.schema && it.name == name.name));
        since = if means_it { since.min(record.position) } else { Position::UNCOMMITTED };
    }
    Ok(since)
}

/// The definition that an entry gave a table, if it gave one.
pub fn defined_by(entry: &Body<'_>, table: Space) -> Result<Option<Arc<Table>>> {
    let key = definition_key(table);
    let written = entry.writes().find(|write| write.key == key && write.op != Op::Delete);
    match written.map(|write| decode(write.value)).transpose()? {
        Some(Relation::Table(table)) => Ok(Some(table)),
        _ => Ok(None),
    }
}

/// The retained positions at which a relation other than `table` had its name.
pub fn namesakes(reader: &dyn Reader, table: &Table) -> Result<Vec<Range<Position>>> {
    let others = bearers(reader, Some(&table.schema), &table.name)?
        .into_iter()
        .filter(|(id, _)| *id != table.id);
    Ok(others.map(|(_, span)| span).collect())
}

/// Each retained definition of a relation with this name, as its id and the positions that have it.
/// No `schema` means any.
pub fn bearers(
    reader: &dyn Reader,
    schema: Option<&str>,
    name: &str,
) -> Result<Vec<(Space, Range<Position>)>> {
    let quoted = serde_json::to_string(name).expect("a name always encodes");
    let mut records = Records::of_all(reader)?;
    let (mut spans, mut holder) = (Vec::<(Space, Range<Position>)>::new(), Vec::new());
    while let Some(record) = records.next()? {
        if let Some((_, span)) = spans.last_mut().filter(|_| holder == record.key) {
            span.end = record.position;
        }
        holder.clear();
        // Most records need not be decoded.
        let may_have_name = str::from_utf8(record.value).map_or(true, |it| it.contains(&quoted));
        if record.op != Op::Delete && may_have_name {
            let relation: Relation = decode(record.value)?;
            if relation.as_type().is_none()
                && relation.name() == name
                && schema.is_none_or(|it| it == relation.schema())
            {
                spans.push((relation.id(), record.position..Position::UNCOMMITTED));
                holder.extend_from_slice(record.key);
            }
        }
    }
    Ok(spans)
}

/// Each definition that an entry after `after` gave a table, with that entry, oldest first.
pub fn tables_since(reader: &dyn Reader, after: Position) -> Result<Vec<(Position, Arc<Table>)>> {
    let mut records =
        Records(reader.history_within(&relations_range(), after, reader.position())?);
    let mut tables = Vec::new();
    while let Some(record) = records.next()? {
        if record.position > after
            && record.op != Op::Delete
            && let Relation::Table(table) = decode(record.value)?
        {
            tables.push((record.position, table));
        }
    }
    tables.sort_by_key(|(position, _)| *position);
    Ok(tables)
}

/// What `keep` takes from each retained definition of any relation, with the positions that have it.
/// It is told whether the definition is the relation's first.
pub fn all_definitions<T>(
    reader: &dyn Reader,
    keep: impl Fn(&Relation, bool) -> Option<T>,
) -> Result<Vec<(T, Range<Position>)>> {
    let mut records = Records::of_all(reader)?;
    let (mut spans, mut holder) = (Vec::<(T, Range<Position>)>::new(), Vec::new());
    while let Some(record) = records.next()? {
        if let Some((_, span)) = spans.last_mut().filter(|_| holder == record.key) {
            span.end = record.position;
        }
        holder.clear();
        if record.op != Op::Delete
            && let Some(kept) = keep(&decode(record.value)?, record.op == Op::Insert)
        {
            spans.push((kept, record.position..Position::UNCOMMITTED));
            holder.extend_from_slice(record.key);
        }
    }
    Ok(spans)
}

impl Table {
    /// The place of the column that has this cell. A column keeps its cell for life.
    pub fn place_of_cell(&self, cell: u16) -> Option<usize> {
        self.columns.binary_search_by_key(&cell, |column| column.cell).ok()
    }
}
