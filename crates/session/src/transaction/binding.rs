//! What a write or a lock was bound to. Once it has been answered, a later run must bind it to the same.
//!
//! Only objects that had committed are compared by their ids. What the transaction made itself may
//! get other ids in each run, and is vouched for by the step that made it.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, Index, Relation, RoleId, Table};
use daybook_format::Space;
use daybook_value::Type;
use daybook_write::Target;

#[derive(Clone, Debug, Default)]
pub struct Binding {
    /// The table that it writes, as that had committed.
    target: Option<Relation>,
    /// The columns that an insert gives values for, in order.
    given: Vec<(String, Type)>,
    /// What it reads besides, as that had committed.
    sources: Vec<Relation>,
    /// The committed columns that its names and `*` stood for. Under a `*`, a new name can change
    /// what other names mean while the same cells are used.
    columns: Vec<UsedColumn>,
    changed: BTreeSet<Changed>,
    /// Also those that the client has chosen not to see.
    notices: Vec<String>,
}

/// Its table, cell, name and type.
type UsedColumn = (Space, u16, String, Type);

/// Something that a schema statement has changed or removed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Changed {
    Relation(Space),
    Column {
        table: Space,
        cell: u16,
    },
    /// `TRUNCATE` can change its space, and a column's new name its definition.
    Index {
        table: Space,
        name: String,
        definition: Vec<u8>,
        space: Space,
    },
    Grants(Space),
    Role(RoleId),
}

impl Binding {
    /// `committed` is the catalog without the transaction's own changes.
    pub fn of_rows(target: Target<'_>, committed: &Catalog) -> Self {
        let Target { table, given, assigned, .. } = target;
        let written = given.iter().chain(assigned).map(|&place| table.columns[place].cell);
        let given = given.iter().map(|&place| &table.columns[place]);
        Self {
            target: committed.relation_by_id(table.id).cloned(),
            given: given.map(|column| (column.name.clone(), column.ty)).collect(),
            columns: written
                .filter_map(|cell| committed_column(committed, table.id, cell))
                .collect(),
            ..Self::default()
        }
    }

    /// The part that is the same whenever the plan runs in a transaction that began with `committed`.
    pub fn of_plan(plan: &daybook_write::Plan, committed: &Catalog, reads_past: bool) -> Self {
        let mut binding = plan.target().map(|it| Self::of_rows(it, committed)).unwrap_or_default();
        // Beside a query of the past, only `ON CONFLICT` uses today's columns.
        let conflicting = plan.target().filter(|it| it.passes_conflicts).map(|it| it.table.id);
        let used = plan.bound().columns.iter();
        let used = used.filter(|it| !reads_past || Some(it.table) == conflicting);
        binding
            .columns
            .extend(used.filter_map(|it| committed_column(committed, it.table, it.cell)));
        if !reads_past {
            let relations = plan.bound().relations.iter();
            binding
                .sources
                .extend(relations.filter_map(|it| committed.relation_by_id(it.id).cloned()));
        }
        binding
    }

    /// For a statement that has locked these tables, or rows of them.
    pub fn of_locks(tables: impl IntoIterator<Item = Space>, committed: &Catalog) -> Arc<Self> {
        let sources = tables.into_iter().filter_map(|id| committed.relation_by_id(id).cloned());
        Arc::new(Self { sources: sources.collect(), ..Self::default() })
    }

    /// That part, with what one run of the plan has done. Most runs add nothing.
    pub fn with_outcome(
        self: Arc<Self>,
        done: &daybook_write::Outcome,
        (committed, before): (&Catalog, &Catalog),
    ) -> Arc<Self> {
        let is_committed = |id: &&Space| committed.relation_by_id(**id).is_some();
        let changed = match &done.catalog {
            // Whether it changes the catalog depends on the number of rows.
            _ if !done.emptied.is_empty() => {
                done.emptied.iter().filter(is_committed).map(|&id| Changed::Relation(id)).collect()
            }
            Some(after) => changes(committed, before, after),
            None if done.notices.is_empty() => return self,
            None => BTreeSet::new(),
        };
        Arc::new(Self { changed, notices: done.notices.clone(), ..Arc::unwrap_or_clone(self) })
    }

    /// The table whose rows it writes, if that had committed.
    pub(super) fn target(&self) -> Option<Space> {
        self.target.as_ref().map(Relation::id)
    }

    /// Whether a later run's binding does the same work.
    pub fn is_kept_by(&self, later: &Self) -> bool {
        let is_target_kept = match (&self.target, &later.target) {
            (Some(was), Some(is)) => is_kept(was, is),
            (was, is) => was.is_none() && is.is_none(),
        };
        let mut sources = self.sources.iter().zip(&later.sources);
        is_target_kept
            && self.sources.len() == later.sources.len()
            && sources.all(|(was, is)| is_kept(was, is))
            && self.columns == later.columns
            && self.given == later.given
            && self.changed.len() == later.changed.len()
            && self.changed.iter().zip(&later.changed).all(|(was, is)| was.is_same(is))
            && self.notices == later.notices
    }
}

/// Nothing if the transaction made that column itself.
fn committed_column(committed: &Catalog, table: Space, cell: u16) -> Option<UsedColumn> {
    let definition = committed.table_by_id(table)?;
    let column = &definition.columns[definition.place_of_cell(cell)?];
    Some((table, cell, column.name.clone(), column.ty))
}

fn is_kept(was: &Relation, is: &Relation) -> bool {
    was.id() == is.id()
        && match (was, is) {
            (Relation::View(was), Relation::View(is)) => was.sql == is.sql,
            _ => true,
        }
}

impl Changed {
    fn index(table: &Table, index: &Index) -> Self {
        let cells = Vec::from_iter(index.columns.iter().map(|&place| table.columns[place].cell));
        let definition = (cells, index.unique, index.constraint, &index.computed);
        let definition = postcard::to_extend(&definition, Vec::new()).expect("a vector has room");
        Self::Index { table: table.id, name: index.name.clone(), definition, space: index.space }
    }

    fn is_same(&self, later: &Self) -> bool {
        match (self, later) {
            (
                Self::Index { table, name, definition, space },
                Self::Index { table: t, name: n, definition: d, space: s },
            ) => (table, name) == (t, n) && (definition == d || space == s),
            _ => self == later,
        }
    }
}

/// What had committed, and differs between `before` and `after`.
fn changes(committed: &Catalog, before: &Catalog, after: &Catalog) -> BTreeSet<Changed> {
    let mut changed = BTreeSet::new();
    for original in committed.relations() {
        let id = original.id();
        let (old, new) = (before.relation_by_id(id), after.relation_by_id(id));
        if old.map(std::ptr::from_ref) == new.map(std::ptr::from_ref) || old == new {
            continue;
        }
        changed.insert(Changed::Relation(id));
        let tables = [Some(original), old, new].map(|it| it.and_then(Relation::as_table));
        let [Some(original), Some(old), Some(new)] = tables else { continue };
        for cell in original.columns.iter().map(|column| column.cell) {
            let [was, is] = [old, new].map(|it| it.columns.iter().find(|c| c.cell == cell));
            changed.extend((was != is).then_some(Changed::Column { table: id, cell }));
        }
        for index in &original.indexes {
            let [was, is] = [old, new].map(|it| it.indexes.iter().find(|i| i.name == index.name));
            let is_same = was.map(|it| it.space) == is.map(|it| it.space);
            changed.extend((!is_same).then(|| Changed::index(original, index)));
        }
    }
    let grants = committed.accesses().map(|(id, _)| id);
    changed.extend(grants.filter(|&id| before.access(id) != after.access(id)).map(Changed::Grants));
    let roles = committed.roles().map(|role| role.id);
    changed.extend(roles.filter(|&id| before.role(id) != after.role(id)).map(Changed::Role));
    changed
}
