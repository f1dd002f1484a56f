//! What tools know as sequences: identity columns' counters, and sequences that no column has taken.

use std::borrow::Cow;

use daybook_catalog::{Column, Identity, Privileges, Relation, Table};
use daybook_format::Space;
use daybook_value::{Result, SqlError, SqlState, Type};

use crate::objects::{Oid, oid_of};
use crate::{Listing, Sought};

pub struct Sequence<'a> {
    /// A counter's changes with a restart.
    pub(crate) oid: Oid,
    pub(crate) name: Cow<'a, str>,
    /// The relation whose grants count: its table, or itself.
    holder: Space,
    /// The table and the cell of the column that owns it.
    pub(crate) owned_by: Option<(Space, u16)>,
    pub(crate) ty: Type,
    pub(crate) start: i64,
    pub(crate) increment: i64,
    restart: Option<i64>,
    pub identity: Option<Identity>,
}

impl<'a> Sequence<'a> {
    pub(crate) fn of(table: &'a Table, column: &'a Column) -> Option<Self> {
        let Identity { counter, start, increment, restart, is_unowned, .. } = column.identity?;
        Some(Self {
            oid: oid_of(counter),
            name: table.sequence_name(column)?,
            holder: table.id,
            owned_by: (!is_unowned).then_some((table.id, column.cell)),
            ty: column.ty,
            start,
            increment,
            restart,
            identity: column.identity,
        })
    }

    /// Whether a column that is `GENERATED ... AS IDENTITY` has it.
    pub(crate) fn is_internal(&self) -> bool {
        self.identity.is_some_and(|identity| !identity.is_serial)
    }

    /// Its least and greatest values.
    pub(crate) fn bounds(&self) -> (i64, i64) {
        (self.start.min(1), self.ty.integer_range().map_or(i64::MAX, |range| range.1))
    }

    /// `last_value` and `is_called`, given the greatest value that its counter has `reserved`.
    pub fn state(&self, reserved: Option<i64>) -> (i64, bool) {
        let (least, greatest) = self.bounds();
        match reserved.or_else(|| self.restart?.checked_sub(self.increment)) {
            Some(last) if last >= least => (last.min(greatest), true),
            _ => (self.restart.unwrap_or(self.start), false),
        }
    }
}

pub fn sequences(relation: &Relation) -> Vec<Sequence<'_>> {
    match relation {
        Relation::Table(table) => {
            table.columns.iter().filter_map(|column| Sequence::of(table, column)).collect()
        }
        Relation::View(_) | Relation::Type(_) => Vec::new(),
        Relation::Sequence(unused) => vec![Sequence {
            oid: oid_of(unused.id),
            name: unused.name.as_str().into(),
            holder: unused.id,
            owned_by: unused.owned_by,
            ty: Type::Int8,
            start: unused.start,
            increment: unused.increment,
            restart: unused.restart,
            identity: None,
        }],
    }
}

impl<'a> Listing<'a> {
    pub(crate) fn sequences(self) -> impl Iterator<Item = Sequence<'a>> {
        self.relations().flat_map(sequences)
    }

    fn find_sequence(self, oid: Oid) -> Option<Sequence<'a>> {
        let holders = Self { sought: Some(Sought::Oid(oid)), ..self }.sought_relations();
        holders.flat_map(sequences).find(|it| it.oid == oid)
    }

    /// The relation whose grants count for it.
    pub(crate) fn holder_of_sequence(self, oid: Oid) -> Option<Space> {
        self.find_sequence(oid).map(|it| it.holder)
    }

    /// To know its value takes `USAGE` on its schema.
    pub fn sequence(self, oid: Oid) -> Result<Option<Sequence<'a>>> {
        let found = self.find_sequence(oid);
        if let Some(schema) = found.as_ref().and_then(|it| self.today.schema_of(it.holder)) {
            self.today.check_schema(self.role, schema, Privileges::USAGE)?;
        }
        Ok(found)
    }

    /// It takes `SELECT` on its table.
    pub fn readable_sequence(self, oid: Oid) -> Result<Sequence<'a>> {
        let sequence = self.sequence(oid)?.ok_or_else(|| {
            SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("relation {oid} is not a sequence"))
        })?;
        self.today.check(self.role, sequence.holder, &sequence.name, Privileges::SELECT)?;
        Ok(sequence)
    }
}
