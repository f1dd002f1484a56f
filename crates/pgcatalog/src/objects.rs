//! Daybook's objects as PostgreSQL numbers them, and which of them a role sees.
//!
//! An OID is a space, then one byte that tells apart what shares it. So it is the same on every
//! projection, survives renames, and leads back to its object without a search.

use std::borrow::Cow;
use std::collections::BTreeSet;

use daybook_catalog::{
    Check, Column, Constraint as KeyKind, ForeignKey, Index, Policy, Privileges, Relation, Role,
    RoleId, Table, Timing, View, spaces,
};
use daybook_format::Space;

use crate::Listing;

pub type Oid = i64;

/// The one class or type that a question is about.
#[derive(Clone, Copy)]
pub enum Sought<'a> {
    Oid(Oid),
    Named(&'a str),
}

/// The catalogs that list each kind of object.
pub mod class {
    use super::Oid;

    pub const TYPE: Oid = 1247;
    pub const RELATION: Oid = 1259;
    pub const DEFAULT: Oid = 2604;
    pub const CONSTRAINT: Oid = 2606;
    pub const NAMESPACE: Oid = 2615;
    pub const RULE: Oid = 2618;
    pub const POLICY: Oid = 3256;
}

/// The last byte of the OID of the index that a table's own key stands for.
const OWN_KEY: Oid = 1;
/// The last byte of the OID of a table's first constraint. A table has at most 193.
pub const FIRST_CONSTRAINT: Oid = 2;
/// The last byte of the OID of the rule that a view's query stands for.
pub const RULE: Oid = 254;
/// The last byte of a default's OID. A table may have too many for one byte, so the rest is a count.
const DEFAULT: Oid = 255;
/// The same for a policy.
const POLICY: Oid = 253;
/// The same for a set of default privileges.
pub const DEFAULT_GRANTS: Oid = 252;
/// The same for an enum's label. The two bytes above it are those of enums and their arrays.
pub const LABEL: Oid = 249;
/// With this, the administrator has the OID of PostgreSQL's first superuser.
const ROLE_OFFSET: Oid = 9;

pub fn oid_of(space: Space) -> Oid {
    Oid::from(space.0) << 8
}

pub fn space_of(oid: Oid) -> Space {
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

/// A unique index that is unfinished is not, since whoever found it would rely on it.
pub fn is_listed(index: &Index) -> bool {
    index.valid || !index.unique
}

/// A table's listed indexes, starting with its key.
pub fn indexes(table: &Table) -> impl Iterator<Item = Cow<'_, Index>> {
    begun_indexes(table).filter(|index| is_listed(index))
}

pub fn begun_indexes(table: &Table) -> impl Iterator<Item = Cow<'_, Index>> {
    let key = (!table.key.is_empty()).then(|| Index {
        space: table.space(),
        name: table.key_name.clone(),
        columns: table.key.clone(),
        computed: None,
        descending: Vec::new(),
        classes: Default::default(),
        unique: true,
        constraint: Some(KeyKind::PrimaryKey),
        valid: true,
        unfinished_at: None,
        covers_past: true,
        resumed: 0,
        notes: table.key_notes.clone(),
    });
    key.map(Cow::Owned).into_iter().chain(table.indexes.iter().map(Cow::Borrowed))
}

/// The places of the columns after `INCLUDE`.
pub fn included(table: &Table, index: &Index) -> Vec<usize> {
    let place = |cell: &u16| table.columns.iter().position(|column| column.cell == *cell);
    index.notes.included.iter().filter_map(place).collect()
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
    let keys = begun_indexes(table).filter(|index| index.constraint.is_some()).map(Constraint::Key);
    let checks = table.checks.iter().map(Constraint::Check);
    let foreign = table.foreign_keys.iter().map(Constraint::Foreign);
    (oid_of(table.id) + FIRST_CONSTRAINT..).zip(keys.chain(checks).chain(foreign))
}

pub fn has_default(column: &Column) -> bool {
    column.default.is_some()
        || column.generated.is_some()
        || column.identity.is_some_and(|identity| identity.is_serial)
}

impl<'a> Listing<'a> {
    /// A role sees the tables and views on which it holds any privilege today.
    pub(crate) fn sees(self, relation: Space) -> bool {
        if let Some(defined) = self.catalog.type_by_id(relation) {
            return self.sees_type(defined);
        }
        Privileges::all().iter().any(|one| self.today.holds(self.role, relation, one))
            || self.today.holds_columns(self.role, relation, Privileges::ON_COLUMN, [])
    }

    pub(crate) fn relations(self) -> impl Iterator<Item = &'a Relation> {
        self.catalog.relations().filter(move |relation| self.sees(relation.id()))
    }

    /// Those that may have the class that is sought, in order of creation.
    pub(crate) fn sought_relations(self) -> impl Iterator<Item = &'a Relation> {
        let catalog = self.catalog;
        let ids: Option<BTreeSet<_>> = self.sought.map(|sought| match sought {
            Sought::Oid(oid) => {
                let holders = catalog.tables_holding(space_of(oid));
                holders.map(|table| table.id).chain([space_of(oid)]).collect()
            }
            Sought::Named(name) => {
                let holders = catalog.tables_with_part(name).map(|table| table.id);
                holders.chain(catalog.relations_called(name).map(Relation::id)).collect()
            }
        });
        let all = ids.is_none().then(|| catalog.relations()).into_iter().flatten();
        let found = ids.into_iter().flatten().filter_map(|id| catalog.relation_by_id(id));
        all.chain(found).filter(move |relation| self.sees(relation.id()))
    }

    pub(crate) fn sought_tables(self) -> impl Iterator<Item = &'a Table> {
        self.sought_relations().filter_map(|relation| Some(&**relation.as_table()?))
    }

    pub(crate) fn tables(self) -> impl Iterator<Item = &'a Table> {
        self.relations().filter_map(|relation| Some(&**relation.as_table()?))
    }

    pub(crate) fn views(self) -> impl Iterator<Item = &'a View> {
        self.catalog.views().filter(move |view| self.sees(view.id)).map(|view| &**view)
    }

    /// The table or view that has this OID, or whose key or constraint does.
    pub(crate) fn holder(self, oid: Oid) -> Option<&'a Relation> {
        self.catalog.relation_by_id(space_of(oid)).filter(|relation| self.sees(relation.id()))
    }

    pub(crate) fn relation(self, oid: Oid) -> Option<&'a Relation> {
        self.holder(oid).filter(|it| oid_of(it.id()) == oid && it.as_type().is_none())
    }

    /// The columns that have a default. Their OIDs hold only for one position and role.
    pub(crate) fn defaults(self) -> impl Iterator<Item = (Oid, &'a Table, &'a Column)> {
        let all = self.tables().flat_map(|table| table.columns.iter().map(move |it| (table, it)));
        let numbered = all.filter(|(_, column)| has_default(column)).zip(spaces::FIRST_USER.0..);
        numbered.map(|((table, column), count)| (oid_of(Space(count)) + DEFAULT, table, column))
    }

    /// A table's owner sees all its policies, and any other role those that it is under. Their OIDs
    /// hold only for one position.
    pub(crate) fn policies(self) -> impl Iterator<Item = (Oid, &'a Table, &'a Policy)> {
        let numbered = self.catalog.policies().zip(spaces::FIRST_USER.0..);
        numbered.filter_map(move |((id, policy), count)| {
            let table = self.catalog.table_by_id(id).filter(|_| self.sees(id))?;
            self.roles_of(table, policy).next()?;
            Some((oid_of(Space(count)) + POLICY, &**table, &**policy))
        })
    }

    /// Those of a policy's roles that this one may know of.
    pub(crate) fn roles_of(
        self,
        table: &Table,
        policy: &'a Policy,
    ) -> impl Iterator<Item = RoleId> + use<'a> {
        let owns = self.today.owns(self.role, table.id);
        policy.roles.iter().copied().filter(move |&role| owns || self.acts_as(role))
    }

    /// The owners of what it sees, and the roles of those tables' policies.
    fn roles_at_hand(self) -> impl Iterator<Item = RoleId> {
        let schemas = self.namespaces().filter_map(|it| Some(it.schema?.id));
        let seen = self.relations().map(|it| it.id()).chain(self.types().map(|it| it.id));
        let owners = seen.chain(schemas).map(move |id| self.catalog.owner(id));
        owners.chain(self.policies().flat_map(move |(_, table, it)| self.roles_of(table, it)))
    }

    pub(crate) fn index(self, oid: Oid) -> Option<(&'a Table, Cow<'a, Index>)> {
        let space = space_of(oid);
        let mut tables =
            self.catalog.table_by_id(space).into_iter().chain(self.catalog.tables_holding(space));
        let table = tables.find(|table| table.places_of(space).is_some())?;
        let index = begun_indexes(table).find(|index| index_oid(table.id, index.space) == oid)?;
        self.sees(table.id).then_some((table, index))
    }

    /// A foreign key names another table and its columns, so it shows only if that table does.
    pub(crate) fn constraints(
        self,
        table: &'a Table,
    ) -> impl Iterator<Item = (Oid, Constraint<'a>)> {
        constraints(table).filter(move |(_, constraint)| match constraint {
            Constraint::Foreign(foreign) => self.sees(foreign.parent),
            Constraint::Key(index) => index.valid,
            Constraint::Check(_) => true,
        })
    }

    pub(crate) fn constraint(self, oid: Oid) -> Option<(&'a Table, Constraint<'a>)> {
        let table = self.holder(oid)?.as_table()?;
        self.constraints(table).find(|found| found.0 == oid).map(|found| (&**table, found.1))
    }

    /// The table that a foreign key points at, and the places of its columns there.
    pub(crate) fn parent(self, foreign: &ForeignKey) -> Option<(&'a Table, Vec<usize>)> {
        let parent = self.catalog.table_by_id(foreign.parent)?;
        Some((parent, foreign.as_declared(parent.places_of(foreign.parent_key)?)))
    }

    /// Whether the role may know what `other` is granted: it is a superuser, or has those grants.
    pub(crate) fn acts_as(self, other: RoleId) -> bool {
        other == RoleId::PUBLIC
            || self.today.is_superuser(self.role)
            || self.today.inherits(self.role, other)
    }

    pub(crate) fn manages_roles(self) -> bool {
        self.today.creates_roles(self.role)
    }

    /// Whether it may know all the members of `group`.
    pub(crate) fn oversees(self, group: RoleId) -> bool {
        self.manages_roles() || self.today.administers(self.role, group)
    }

    fn acts_as_or_oversees(self, other: &Role) -> bool {
        self.acts_as(other.id)
            || self.manages_roles()
            || other.member_of.iter().any(|&group| self.oversees(group))
    }

    /// The roles that it acts as or oversees, the administrator, and [`Listing::roles_at_hand`].
    pub(crate) fn roles(self) -> impl Iterator<Item = &'a Role> {
        let known: BTreeSet<_> = self.roles_at_hand().chain([RoleId::ADMINISTRATOR]).collect();
        self.catalog
            .roles()
            .filter(move |role| known.contains(&role.id) || self.acts_as_or_oversees(role))
    }

    pub(crate) fn role(self, oid: Oid) -> Option<&'a Role> {
        let role = self.catalog.role(RoleId((oid - ROLE_OFFSET).try_into().ok()?))?;
        let is_known = role.id == RoleId::ADMINISTRATOR || self.acts_as_or_oversees(role);
        (is_known || self.roles_at_hand().any(|it| it == role.id)).then_some(role)
    }
}
