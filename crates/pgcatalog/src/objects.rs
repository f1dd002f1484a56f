//! Daybook's objects as PostgreSQL numbers them, and which of them a role sees.
//!
//! An OID is a space, then one byte that tells apart what shares it. So it is the same on every
//! projection, survives renames, and leads back to its object without a search.

use std::borrow::Cow;
use std::collections::BTreeSet;

use daybook_catalog::{
    Check, Column, Constraint as KeyKind, ForeignKey, Identity, Index, Privileges, Relation, Role,
    RoleId, Table, Timing,
};
use daybook_format::Space;
use daybook_value::quote_identifier;

use crate::Schema;

pub type Oid = i64;

pub const PG_CATALOG: Oid = 11;
pub const PUBLIC: Oid = 2200;
/// Drivers know an array type by this input function.
pub const ARRAY_IN: Oid = 750;
pub const NAMESPACES: [(Oid, &str); 4] = [
    (PG_CATALOG, "pg_catalog"),
    (PUBLIC, "public"),
    (13000, "information_schema"),
    (13001, "daybook"),
];

/// The last byte of the OID of the index that a table's own key stands for.
const OWN_KEY: Oid = 1;
/// The last byte of the OID of a table's first constraint. A table has at most 193.
const FIRST_CONSTRAINT: Oid = 2;
/// With this, the administrator has the OID of PostgreSQL's first superuser.
const ROLE_OFFSET: Oid = 9;

pub fn oid_of(space: Space) -> Oid {
    Oid::from(space.0) << 8
}

fn space_of(oid: Oid) -> Space {
    Space((oid >> 8) as u32)
}

pub fn role_oid(role: RoleId) -> Oid {
    if role == RoleId::PUBLIC { 0 } else { Oid::from(role.0) + ROLE_OFFSET }
}

/// `pg_attribute.attnum`. As in PostgreSQL, a dropped column leaves a gap.
pub fn attnum(column: &Column) -> i64 {
    i64::from(column.cell) + 1
}

/// The OID of the index that orders `space`: one of the table's, or its own key.
pub fn index_oid(table: Space, space: Space) -> Oid {
    oid_of(space) + if space == table { OWN_KEY } else { 0 }
}

/// A table's indexes, starting with its key.
pub fn indexes(table: &Table) -> impl Iterator<Item = Cow<'_, Index>> {
    let key = (!table.key.is_empty()).then(|| Index {
        space: table.space(),
        name: table.key_name.clone(),
        columns: table.key.clone(),
        descending: Vec::new(),
        classes: Default::default(),
        unique: true,
        constraint: Some(KeyKind::PrimaryKey),
        valid: true,
        unfinished_at: None,
        covers_past: true,
        resumed: 0,
    });
    key.map(Cow::Owned).into_iter().chain(table.indexes.iter().map(Cow::Borrowed))
}

pub enum Constraint<'a> {
    Key(Cow<'a, Index>),
    Check(&'a Check),
    Foreign(&'a ForeignKey),
}

impl Constraint<'_> {
    pub fn timing(&self) -> Timing {
        if let Self::Foreign(foreign) = self { foreign.timing } else { Timing::NotDeferrable }
    }

    pub fn is_valid(&self) -> bool {
        match self {
            Self::Key(index) => index.valid,
            Self::Check(check) => !check.not_valid,
            Self::Foreign(foreign) => !foreign.not_valid,
        }
    }
}

pub fn constraints(table: &Table) -> impl Iterator<Item = (Oid, Constraint<'_>)> {
    let keys = indexes(table).filter(|index| index.constraint.is_some()).map(Constraint::Key);
    let checks = table.checks.iter().map(Constraint::Check);
    let foreign = table.foreign_keys.iter().map(Constraint::Foreign);
    (oid_of(table.id) + FIRST_CONSTRAINT..).zip(keys.chain(checks).chain(foreign))
}

/// An identity column's counter, which tools know as a sequence.
pub struct Sequence<'a> {
    pub table: &'a Table,
    pub column: &'a Column,
    pub identity: Identity,
}

impl Sequence<'_> {
    pub fn name(&self) -> String {
        self.table.sequence_name(self.column).unwrap_or_default().into_owned()
    }

    /// It changes with a restart.
    pub fn oid(&self) -> Oid {
        oid_of(self.identity.counter)
    }
}

pub fn sequences(table: &Table) -> impl Iterator<Item = Sequence<'_>> {
    let sequence = move |column| Some(Sequence { table, column, identity: column.identity? });
    table.columns.iter().filter_map(sequence)
}

/// A table's comments, each with the [`attnum`] of its column, or 0 for the table's own.
pub fn comments(table: &Table) -> impl Iterator<Item = (i64, &str)> {
    let columns = table.columns.iter().map(|column| (attnum(column), &column.comment));
    let all = [(0, &table.comment)].into_iter().chain(columns);
    all.filter_map(|(number, text)| Some((number, text.as_deref()?)))
}

/// A column's default as tools expect it, which for a serial column is a call of `nextval`.
pub fn default_of(table: &Table, column: &Column) -> Option<String> {
    let serial = column.identity.filter(|identity| identity.is_serial);
    let name = serial.and_then(|_| table.sequence_name(column));
    let literal = name.map(|name| quote_identifier(&name).replace('\'', "''"));
    literal.map(|name| format!("nextval('{name}'::regclass)")).or_else(|| column.default.clone())
}

impl<'a> Schema<'a> {
    /// A role sees the tables and views on which it holds any privilege today.
    pub(crate) fn sees(self, relation: Space) -> bool {
        Privileges::all().iter().any(|one| self.today.allows(self.role, relation, one))
    }

    pub(crate) fn relations(self) -> impl Iterator<Item = &'a Relation> {
        self.catalog.relations().filter(move |relation| self.sees(relation.id()))
    }

    pub(crate) fn tables(self) -> impl Iterator<Item = &'a Table> {
        self.relations().filter_map(|relation| Some(&**relation.as_table()?))
    }

    /// The table or view that has this OID, or whose key or constraint does.
    fn holder(self, oid: Oid) -> Option<&'a Relation> {
        self.catalog.relation_by_id(space_of(oid)).filter(|relation| self.sees(relation.id()))
    }

    pub(crate) fn relation(self, oid: Oid) -> Option<&'a Relation> {
        self.holder(oid).filter(|relation| oid_of(relation.id()) == oid)
    }

    /// How the sequence with this OID counts.
    pub fn identity(self, oid: Oid) -> Option<Identity> {
        self.tables().flat_map(sequences).find(|it| it.oid() == oid).map(|it| it.identity)
    }

    pub(crate) fn index(self, oid: Oid) -> Option<(&'a Table, Cow<'a, Index>)> {
        let space = space_of(oid);
        let table = self.catalog.tables().find(|table| table.places_of(space).is_some())?;
        let index = indexes(table).find(|index| index_oid(table.id, index.space) == oid)?;
        self.sees(table.id).then_some((table, index))
    }

    /// A foreign key names another table and its columns, so it shows only if that table does.
    pub(crate) fn constraints(
        self,
        table: &'a Table,
    ) -> impl Iterator<Item = (Oid, Constraint<'a>)> {
        constraints(table).filter(move |(_, constraint)| match constraint {
            Constraint::Foreign(foreign) => self.sees(foreign.parent),
            _ => true,
        })
    }

    pub(crate) fn constraint(self, oid: Oid) -> Option<(&'a Table, Constraint<'a>)> {
        let table = self.holder(oid)?.as_table()?;
        self.constraints(table).find(|found| found.0 == oid).map(|found| (&**table, found.1))
    }

    /// The table that a foreign key points at, and the places of its columns there.
    pub(crate) fn parent(self, foreign: &ForeignKey) -> Option<(&'a Table, &'a [usize])> {
        let parent = self.catalog.table_by_id(foreign.parent)?;
        Some((parent, parent.places_of(foreign.parent_key)?))
    }

    /// Whether the role may know what `other` is granted: it is a superuser, or has those grants.
    pub(crate) fn acts_as(self, other: RoleId) -> bool {
        other == RoleId::PUBLIC
            || self.today.is_superuser(self.role)
            || self.today.inherits(self.role, other)
    }

    /// The roles that it acts as, the administrator, and the owners of what it sees.
    pub(crate) fn roles(self) -> impl Iterator<Item = &'a Role> {
        let owners = self.relations().map(|relation| self.catalog.owner(relation.id()));
        let known: BTreeSet<_> = owners.chain([RoleId::ADMINISTRATOR]).collect();
        self.catalog.roles().filter(move |role| known.contains(&role.id) || self.acts_as(role.id))
    }

    pub(crate) fn role(self, oid: Oid) -> Option<&'a Role> {
        let role = self.catalog.role(RoleId((oid - ROLE_OFFSET).try_into().ok()?))?;
        let owns = |relation: &Relation| self.catalog.owner(relation.id()) == role.id;
        let is_known = role.id == RoleId::ADMINISTRATOR || self.acts_as(role.id);
        (is_known || self.relations().any(owns)).then_some(role)
    }
}
