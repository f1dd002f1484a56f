//! Everything that is defined at one position.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_format::{Position, Space};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::directory::{Kind, Listed};
use crate::edits::Edits;
use crate::record::Scope;
use crate::size::Sizes;
use crate::{
    Access, ForeignKey, QualifiedName, Role, RoleId, RowSecurity, Schema, Sequence, Source, Table,
    UserType, View, spaces,
};

/// Something in a schema that has an owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    Table(Arc<Table>),
    View(Arc<View>),
    Sequence(Arc<Sequence>),
    Type(Arc<UserType>),
}

impl Relation {
    pub fn id(&self) -> Space {
        match self {
            Self::Table(table) => table.id,
            Self::View(view) => view.id,
            Self::Sequence(sequence) => sequence.id,
            Self::Type(it) => it.id,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
            Self::Sequence(sequence) => &sequence.name,
            Self::Type(it) => &it.name,
        }
    }

    pub fn schema(&self) -> &str {
        match self {
            Self::Table(table) => &table.schema,
            Self::View(view) => &view.schema,
            Self::Sequence(sequence) => &sequence.schema,
            Self::Type(it) => &it.schema,
        }
    }

    pub fn qualified_name(&self) -> QualifiedName {
        QualifiedName::new(self.schema(), self.name())
    }

    fn set_schema(&mut self, schema: String) {
        match self {
            Self::Table(table) => Arc::make_mut(table).schema = schema,
            Self::View(view) => Arc::make_mut(view).schema = schema,
            Self::Sequence(sequence) => Arc::make_mut(sequence).schema = schema,
            Self::Type(it) => Arc::make_mut(it).schema = schema,
        }
    }

    pub fn rename(&mut self, name: String) {
        match self {
            Self::Table(table) => Arc::make_mut(table).name = name,
            Self::View(view) => Arc::make_mut(view).name = name,
            Self::Sequence(sequence) => Arc::make_mut(sequence).name = name,
            Self::Type(it) => Arc::make_mut(it).name = name,
        }
    }

    pub fn as_table(&self) -> Option<&Arc<Table>> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    pub fn as_type(&self) -> Option<&Arc<UserType>> {
        if let Self::Type(it) = self { Some(it) } else { None }
    }

    pub fn as_view(&self) -> Option<&Arc<View>> {
        if let Self::View(view) = self { Some(view) } else { None }
    }
}

impl From<Table> for Relation {
    fn from(table: Table) -> Self {
        Self::Table(Arc::new(table))
    }
}

impl From<View> for Relation {
    fn from(view: View) -> Self {
        Self::View(Arc::new(view))
    }
}

impl From<UserType> for Relation {
    fn from(it: UserType) -> Self {
        Self::Type(Arc::new(it))
    }
}

impl From<Sequence> for Relation {
    fn from(sequence: Sequence) -> Self {
        Self::Sequence(Arc::new(sequence))
    }
}

/// How many numbers have been given out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Issued {
    spaces: u32,
    roles: u32,
    /// See [`Catalog::count_late_space`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    late_spaces: BTreeMap<RoleId, usize>,
}

/// Shared behind an `Arc`, and so immutable. DDL edits a copy, and writes
/// [`Catalog::changes_since`] the original.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(crate) version: Position,
    pub(crate) issued: Issued,
    pub(crate) scope: Scope,
    definitions_id: u64,
    pub(crate) sizes: Sizes,
    /// The length of the records that were decoded to make it.
    pub(crate) decoded_bytes: u64,
    pub(crate) age_bytes: u64,
    /// Persistent, like the other maps, since the past may need thousands of versions at once.
    pub(crate) relations: RedBlackTreeMapSync<Space, Relation>,
    pub(crate) access: RedBlackTreeMapSync<Space, Arc<Access>>,
    pub(crate) roles: RedBlackTreeMapSync<RoleId, Arc<Role>>,
    pub(crate) security: RedBlackTreeMapSync<Space, Arc<RowSecurity>>,
    /// The last definition of each dropped table in `security`, unless its past has expired.
    pub(crate) dropped: RedBlackTreeMapSync<Space, Option<Arc<Table>>>,
    /// In a catalog from [`Catalog::seen_by`], the relations as they really are.
    undisguised: BTreeMap<Space, Relation>,
    /// Invariant: exactly the names in `relations`, or in a view's catalog, of its sources.
    /// They are by schema, and no schema's are empty.
    pub(crate) relation_names: RedBlackTreeMapSync<String, RedBlackTreeMapSync<String, Space>>,
    pub(crate) schemas: RedBlackTreeMapSync<Space, Arc<Schema>>,
    /// Invariant: exactly the names in `schemas` that have not been dropped.
    pub(crate) schema_names: RedBlackTreeMapSync<String, Space>,
    /// Invariant: exactly the names in `roles`.
    role_names: RedBlackTreeMapSync<String, RoleId>,
    pub(crate) directory: Listed,
    /// Only in a copy from [`Catalog::to_edit`].
    pub(crate) edits: Option<Box<Edits>>,
}

fn new_definitions_id() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed) + 1
}

impl Catalog {
    pub(crate) fn empty(version: Position, scope: Scope) -> Self {
        Self { version, scope, definitions_id: new_definitions_id(), ..Self::default() }
    }

    /// The entry that last changed it. Equal versions mean equal whole catalogs, except for
    /// [`Position::UNCOMMITTED`], which a transaction's own changes have.
    pub fn version(&self) -> Position {
        self.version
    }

    /// Whether it has the roles and grants too.
    pub fn is_whole(&self) -> bool {
        self.scope == Scope::Whole
    }

    /// Within one process, equal numbers mean equal tables and views.
    pub fn definitions_id(&self) -> u64 {
        self.definitions_id
    }

    /// Marks a copy that a transaction has changed.
    #[must_use]
    pub fn uncommitted(self) -> Self {
        Self { version: Position::UNCOMMITTED, edits: None, ..self }
    }

    pub fn relation_by_id(&self, id: Space) -> Option<&Relation> {
        self.relations.get(&id)
    }

    pub fn table_by_id(&self, id: Space) -> Option<&Arc<Table>> {
        self.relation_by_id(id)?.as_table()
    }

    /// The table whose rows are in `space`.
    pub fn table_in(&self, space: Space) -> Option<&Arc<Table>> {
        let unmoved = self.table_by_id(space).filter(|table| table.moved_to.is_none());
        unmoved.or_else(|| self.tables_holding(space).find(|table| table.moved_to == Some(space)))
    }

    /// In order of creation.
    pub fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.values()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.relations().filter_map(Relation::as_table)
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.relations_of(Kind::View).filter_map(Relation::as_view)
    }

    /// The foreign keys that point at `parent`, each with the table that has it.
    pub fn references_to(&self, parent: Space) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        self.relations_of(Kind::Child)
            .filter_map(Relation::as_table)
            .flat_map(|table| table.foreign_keys.iter().map(move |foreign| (table, foreign)))
            .filter(move |(_, foreign)| foreign.parent == parent)
    }

    /// The catalog to bind a view's query against: its sources have the names and columns that
    /// they had when it was written. Other relations keep their ids but cannot be named, so
    /// this also works on its own result, for a view over a view.
    pub fn seen_by(&self, view: &View) -> Self {
        self.seen_as(&view.sources)
    }

    /// The same for any stored text.
    pub fn seen_as(&self, sources: &[Source]) -> Self {
        let mut seen = Self { relations: self.relations.clone(), ..Self::default() };
        (seen.version, seen.directory) = (self.version, Listed(None));
        seen.undisguised = self.undisguised.clone();
        for source in sources {
            let id = source.id;
            let Some(today) = self.undisguised.get(&id).or(self.relations.get(&id)) else {
                continue;
            };
            seen.undisguised.insert(id, today.clone());
            seen.relations.insert_mut(id, source.disguise(today));
            seen.give_name(&source.schema, &source.name, id);
        }
        seen
    }

    /// The catalog to bind a stored text against, if it is to read these tables as they were at
    /// an earlier position. Such a text finds its tables by id, so their names do not matter.
    pub fn with_earlier_tables(&self, tables: impl IntoIterator<Item = Arc<Table>>) -> Self {
        let mut mixed = Self { definitions_id: new_definitions_id(), ..self.clone() };
        (mixed.directory, mixed.edits) = (Listed(None), None);
        for table in tables {
            mixed.relations.insert_mut(table.id, Relation::Table(table));
        }
        mixed
    }

    pub fn role(&self, id: RoleId) -> Option<&Role> {
        self.roles.get(&id).map(Arc::as_ref)
    }

    pub fn role_named(&self, name: &str) -> Option<&Role> {
        self.role(*self.role_names.get(name)?)
    }

    pub fn roles(&self) -> impl ExactSizeIterator<Item = &Role> {
        self.roles.values().map(Arc::as_ref)
    }

    pub fn access(&self, relation: Space) -> Option<&Access> {
        self.access.get(&relation).map(Arc::as_ref)
    }

    /// Every relation's owner and grants, dropped relations included.
    pub fn accesses(&self) -> impl Iterator<Item = (Space, &Access)> {
        self.access.iter().map(|(&id, access)| (id, access.as_ref()))
    }

    /// The runs of spaces that were given out, and are no table's or index's now, in order. None
    /// will be again.
    pub fn unused_spaces(&self) -> Vec<Range<u32>> {
        let indexes = self.tables().flat_map(|table| &table.indexes).map(|index| index.space);
        let used: BTreeSet<Space> =
            self.tables().map(|table| table.space()).chain(indexes).collect();
        let (first, used) = (spaces::FIRST_USER.0, used.iter().map(|space| space.0));
        let starts = [first].into_iter().chain(used.clone().map(|space| space + 1));
        let ends = used.chain([first + self.issued.spaces]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty()).collect()
    }

    pub fn new_space(&mut self) -> Space {
        self.issued.spaces += 1;
        Space(spaces::FIRST_USER.0 + self.issued.spaces - 1)
    }

    /// Whether a type's id has been issued, and no type has it any more.
    pub fn has_dropped_type(&self, id: Space) -> bool {
        id.0 < spaces::FIRST_USER.0 + self.issued.spaces && self.type_by_id(id).is_none()
    }

    /// Counts a space that `role` has taken since they became scarce, and returns its total.
    pub fn count_late_space(&mut self, role: RoleId) -> usize {
        let count = self.issued.late_spaces.entry(role).or_default();
        *count += 1;
        *count
    }

    pub fn new_role_id(&mut self) -> RoleId {
        self.issued.roles += 1;
        RoleId(self.issued.roles)
    }

    /// Every id that a role has had, dropped ones too.
    pub fn issued_roles(&self) -> impl Iterator<Item = RoleId> + use<> {
        (0..=self.issued.roles).map(RoleId)
    }

    /// Adds a relation, or replaces the one with its id. No other may have its name.
    pub fn put_relation(&mut self, relation: impl Into<Relation>) {
        let relation = relation.into();
        let id = relation.id();
        self.take_relation(id);
        self.give_name(relation.schema(), relation.name(), id);
        self.directory.0.iter_mut().for_each(|directory| directory.add(&relation));
        self.relations.insert_mut(id, relation);
    }

    /// Puts a relation in another schema, or gives it the new name of its own.
    pub fn move_relation(&mut self, id: Space, to: &Schema) {
        if let Some(mut relation) = self.take_relation(id) {
            relation.set_schema(to.name.clone());
            self.put_relation(relation);
            self.access_mut(id).schema = to.id;
        }
    }

    fn give_name(&mut self, schema: &str, name: &str, id: Space) {
        if !self.relation_names.contains_key(schema) {
            self.relation_names.insert_mut(schema.to_owned(), RedBlackTreeMapSync::default());
        }
        self.relation_names.get_mut(schema).expect("it is there").insert_mut(name.to_owned(), id);
    }

    /// Every change to the relations passes here.
    pub(crate) fn take_relation(&mut self, id: Space) -> Option<Relation> {
        self.definitions_id = new_definitions_id();
        self.touch(id);
        let old = self.relations.get(&id)?.clone();
        self.directory.0.iter_mut().for_each(|directory| directory.remove(&old));
        self.relations.remove_mut(&id);
        if let Some(names) = self.relation_names.get_mut(old.schema())
            && names.remove_mut(old.name())
            && names.is_empty()
        {
            self.relation_names.remove_mut(old.schema());
        }
        Some(old)
    }

    /// Removes a relation. Its grants stay, to govern its past. A type has none.
    pub fn remove_relation(&mut self, id: Space) {
        let old = self.take_relation(id);
        if let Some(Relation::Type(_)) = old {
            self.access.remove_mut(&id);
        } else if let Some(old) = old {
            if self.security.contains_key(&id) {
                self.dropped.insert_mut(id, old.as_table().cloned());
            }
            let access = self.access_mut(id);
            access.dropped_as = Some(old.name().to_owned());
            access.was_replaced = old.as_view().is_some_and(|view| view.was_replaced);
        }
    }

    /// A relation that had no owner yet is the administrator's.
    pub fn access_mut(&mut self, relation: Space) -> &mut Access {
        let fresh = || Arc::new(Access::owned_by(RoleId::ADMINISTRATOR));
        self.touch(relation);
        if !self.access.contains_key(&relation) {
            self.access.insert_mut(relation, fresh());
        }
        Arc::make_mut(self.access.get_mut(&relation).expect("it has a record"))
    }

    /// Adds a role, or replaces the one with its id and name.
    pub fn put_role(&mut self, role: Role) {
        self.role_names.insert_mut(role.name.clone(), role.id);
        self.roles.insert_mut(role.id, Arc::new(role));
    }

    pub fn remove_role(&mut self, id: RoleId) {
        if let Some(old) = self.roles.get(&id).cloned() {
            self.roles.remove_mut(&id);
            self.role_names.remove_mut(&old.name);
        }
    }
}
