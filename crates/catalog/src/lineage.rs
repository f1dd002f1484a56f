//! What a table, and its name, have been.

use std::ops::Range;
use std::sync::Arc;

use daybook_format::{Body, KeyRange, Op, Position, Space};
use daybook_store::Reader;
use daybook_value::Result;

use crate::record::{decode, relations_range};
use crate::{QualifiedName, Relation, Table, spaces};

/// A table's definitions, oldest first: the one in force at the horizon, and every later one.
#[derive(Clone, Debug, Default)]
pub struct Lineage(Vec<(Position, Arc<Table>)>);

impl Lineage {
    /// Empty for a table that has no committed definition.
    pub fn read(reader: &dyn Reader, table: Space) -> Result<Self> {
        let key = definition_key(table);
        let (mut records, mut definitions) = (reader.history(&KeyRange::single(&key))?, Vec::new());
        while let Some(record) = records.next()? {
            if record.op != Op::Delete
                && let Relation::Table(table) = decode(record.value)?
            {
                definitions.push((record.position, table));
            }
        }
        Ok(Self(definitions))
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
    let mut records = reader.history(&KeyRange::single(&definition_key(view)))?;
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
    let mut records = reader.history(&relations_range())?;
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
    let mut records = reader.history_within(&relations_range(), after, reader.position())?;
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

/// Every retained definition of every relation, with the positions that have it.
pub fn all_definitions(reader: &dyn Reader) -> Result<Vec<(Relation, Range<Position>)>> {
    let mut records = reader.history(&relations_range())?;
    let (mut spans, mut holder) = (Vec::<(Relation, Range<Position>)>::new(), Vec::new());
    while let Some(record) = records.next()? {
        if let Some((_, span)) = spans.last_mut().filter(|_| holder == record.key) {
            span.end = record.position;
        }
        holder.clear();
        if record.op != Op::Delete {
            spans.push((decode(record.value)?, record.position..Position::UNCOMMITTED));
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
