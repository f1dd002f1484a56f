//! What an answer relied on, by ids. Today's catalog alone tells whether that still stands.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, Guard, Privileges, Relation, RoleId, Route, Table, View, spaces};
use daybook_format::Space;
use daybook_pgcatalog::{FIRST_ID, lists_types};
use daybook_query::{Bound, Guards, RelationUse, Viewer};
use daybook_value::{Result, SqlError, SqlState};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::lost_privilege;
use super::widening::only_adds_columns;

pub type Grounds = BTreeSet<Ground>;

type Digest = [u8; 16];

/// Requests' records have these, so their order and fields are a stored format. `through` is the view
/// that names a relation, unless the statement does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ground {
    /// These columns of a table, or a view, could be read.
    Read { id: Space, through: Option<Space>, cells: Vec<u16> },
    /// The same, by a policy.
    Lookup { id: Space, through: Option<Space>, cells: Vec<u16> },
    /// The table's rows could be locked.
    Lock(Space),
    /// The table was under these policies, or under no row security. If it `decides` which other rows
    /// are shown, seeing more of it may hide those.
    Policies { id: Space, through: Option<Space>, digest: Option<Digest>, decides: bool },
    /// A policy read a column in this type. The same text may admit other rows in another.
    Typed { id: Space, cell: u16, ty: Digest },
    /// The role had `SELECT` on the table itself.
    Select(Space),
    /// The table's feed could be read.
    Feed(Space),
    /// `daybook.log`, `daybook.reads` or the feed of any table could be read.
    Log(Space),
    /// `pg_has_role` gave a policy or a view this answer.
    HasRole { group: String, kinds: String, answer: bool },
    /// The role that logged in was a superuser.
    Superuser,
    /// A view showed only some of this table's rows. That matters once their position has expired.
    Picked(Space),
    /// A view asked which privileges the role had, or read `pg_catalog`.
    /// Only the catalog of that time can tell what is lost.
    AllPrivileges,
    /// A view had this query, which read these relations.
    Query { id: Space, digest: Digest, sources: Vec<Space>, used: ViewUse },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ViewUse {
    Current,
    /// It had been replaced already.
    Past,
    ByPolicy,
}

/// Whose answer is judged, and by which catalog.
#[derive(Clone, Copy)]
pub struct Judge<'a> {
    pub today: &'a Catalog,
    pub role: RoleId,
    pub login: RoleId,
    /// Earlier definitions. A view whose own is not among them counts as narrowed if it has changed.
    pub views: &'a [Arc<View>],
}

/// Those of a bound statement. `then` allowed it, and is needed only for a view or a policy.
pub fn grounds_of(bound: &Bound, then: Option<&Catalog>) -> Grounds {
    let (guards, mut all) = (&bound.guards, Grounds::new());
    for used @ &RelationUse { id, through, .. } in &bound.relations {
        all.insert(Ground::Read { id, through, cells: used.needs(&bound.columns).1.collect() });
        let is_table = !bound.views.iter().any(|view| view.id == id);
        all.extend(
            (bound.hides_rows && is_table && through.is_some()).then_some(Ground::Picked(id)),
        );
    }
    for used @ &RelationUse { id, through, .. } in &guards.lookups {
        all.insert(Ground::Lookup { id, through, cells: used.needs(&guards.columns).1.collect() });
    }
    all.extend(bound.locked.iter().map(|locked| Ground::Lock(locked.table.id)));
    for (&RelationUse { id, through, .. }, guard) in guards.by_table() {
        let decides =
            bound.hides_rows && through.is_some() || guards.lookups.iter().any(|it| it.id == id);
        all.insert(Ground::Policies { id, through, digest: guard.map(digest_of_guard), decides });
    }
    for (id, cell) in cells_of_policies(guards) {
        all.extend(then.and_then(|it| type_in(it, id, cell)).map(|ty| Ground::Typed {
            id,
            cell,
            ty,
        }));
    }
    let query = |view: &View, used| {
        let sources = bound.relations.iter().filter(|it| it.through == Some(view.id));
        let sources = sources.map(|it| it.id).collect();
        Ground::Query {
            id: view.id,
            digest: digest_of_view(view, bound.uses_zone(view.id)),
            sources,
            used,
        }
    };
    for view in &bound.views {
        let is_past = then.is_some_and(|then| then.has_replaced(view, false));
        all.insert(query(view, if is_past { ViewUse::Past } else { ViewUse::Current }));
    }
    all.extend(guards.views.iter().map(|view| query(view, ViewUse::ByPolicy)));
    let asks_privileges = bound.host_calls.iter().any(|call| call.name.ends_with("_privilege"))
        && bound.views.iter().any(|view| view.sql.to_lowercase().contains("_privilege"));
    // A view that only lists types tells no more than a query of the catalog, which is not withheld.
    let has_sources = bound.relations.iter().any(|it| it.through.is_some());
    let may_decide = |id| id >= FIRST_ID && (has_sources || !lists_types(id));
    let reads_catalog =
        bound.virtual_tables.iter().any(|&(id, view)| view.is_some() && may_decide(id));
    all.extend((asks_privileges || reads_catalog).then_some(Ground::AllPrivileges));
    all
}

/// Those of all that a role can read of a table, if anything.
pub fn grounds_of_table(table: &Table, today: &Catalog, role: RoleId) -> Option<[Ground; 2]> {
    let (id, through) = (table.id, None);
    let reads = |cell: &u16| {
        today.decide_columns(role, id, (Privileges::SELECT, [*cell]), Route::Direct).is_ok()
    };
    let cells = Vec::from_iter(table.columns.iter().map(|it| it.cell).filter(reads));
    let digest = today.guard(role, id).as_ref().map(digest_of_guard);
    (!cells.is_empty()).then_some([
        Ground::Read { id, through, cells },
        Ground::Policies { id, through, digest, decides: false },
    ])
}

/// Each column that they read, of their own rows or of their lookups, with its table.
pub fn cells_of_policies(guards: &Guards) -> impl Iterator<Item = (Space, u16)> {
    let policies = guards.by_table().flat_map(|(_, guard)| guard.into_iter().flatten());
    let own = policies.flat_map(|policy| policy.conditions()).map(|condition| &condition.table);
    let own = own.flat_map(|table| table.columns.iter().map(|&(cell, _)| (table.id, cell)));
    own.chain(guards.columns.iter().map(|it| (it.table, it.cell)))
}

impl Ground {
    pub fn check(&self, judge: Judge) -> Result<()> {
        let Judge { today, role, login, .. } = judge;
        let viewer = Viewer::new(today, role);
        let require = |holds: bool| if holds { Ok(()) } else { Err(lost_privilege()) };
        match *self {
            Self::Read { id, through, ref cells } => {
                let used = RelationUse { id, through, name: name_in(today, id).into() };
                used.check(viewer, cells.iter().copied())
            }
            Self::Lookup { id, through, ref cells } => {
                let used = RelationUse { id, through, name: name_in(today, id).into() };
                used.check_lookup(viewer, cells.iter().copied())
            }
            Self::Lock(id) => today
                .decide_columns(role, id, (Privileges::UPDATE, []), Route::Direct)
                .map_err(|denial| denial.error(name_in(today, id))),
            Self::Policies { id, through, digest, decides } => {
                let guard = today.guard(viewer.reader(through), id);
                let bypasses = today
                    .role(role)
                    .is_some_and(|it| it.superuser || it.bypasses_policies && through.is_none());
                match guard.as_ref().map(digest_of_guard) == digest
                    || guard.is_none() && (!decides || bypasses)
                {
                    true => Ok(()),
                    false => Err(daybook_query::policies_changed(name_in(today, id))),
                }
            }
            Self::Typed { id, cell, ty } => {
                require(type_in(today, id, cell).is_none_or(|it| it == ty))
            }
            Self::Select(id) => today.check(role, id, name_in(today, id), Privileges::SELECT),
            Self::Feed(id) if today.allows(role, spaces::FEED, Privileges::SELECT) => {
                today.check_unguarded(role, id, "the feed")
            }
            Self::Feed(id) => today.check_whole(role, id, name_in(today, id)),
            Self::Log(id) => {
                require(today.allows(role, id, Privileges::SELECT))?;
                today.check_never_guarded(role, "this query")
            }
            Self::HasRole { ref group, ref kinds, answer } => require(
                today.is_superuser(role) || today.has_role(role, group, kinds) == Ok(answer),
            ),
            Self::Superuser => require(today.is_superuser(login)),
            Self::Picked(_) | Self::AllPrivileges => Ok(()),
            Self::Query { id, digest, ref sources, used } => {
                let needs_no_view = used != ViewUse::ByPolicy
                    && (!sources.is_empty() || used == ViewUse::Past || today.owns(role, id))
                    && sources.iter().all(|&source| today.reads_whole(role, source));
                if needs_no_view || judge.shows_as_much(id, digest, used) {
                    return Ok(());
                }
                let message =
                    format!("permission denied: view \"{}\" has been replaced", name_in(today, id));
                Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
            }
        }
    }

    /// Leaves out a relation that only its own transaction had. Such a view is taken to be the reader's.
    pub fn known_to(mut self, catalog: &Catalog) -> Option<Self> {
        let is_known = |id| catalog.access(id).is_some() && catalog.schema_by_id(id).is_none();
        let id = match &mut self {
            Self::Read { id, through, .. }
            | Self::Lookup { id, through, .. }
            | Self::Policies { id, through, .. } => {
                through.take_if(|view| !is_known(*view));
                *id
            }
            Self::Lock(id)
            | Self::Typed { id, .. }
            | Self::Select(id)
            | Self::Feed(id)
            | Self::Picked(id)
            | Self::Query { id, .. } => *id,
            Self::Log(_) | Self::AllPrivileges | Self::HasRole { .. } | Self::Superuser => {
                return Some(self);
            }
        };
        is_known(id).then_some(self)
    }
}

impl Judge<'_> {
    /// Whether a view's grants still stand for the query with that digest.
    fn shows_as_much(self, id: Space, digest: Digest, used: ViewUse) -> bool {
        let Some(new) = view_in(self.today, id) else {
            return self.today.access(id).is_none_or(|access| !access.was_replaced);
        };
        let all = self.views.iter().filter(|view| view.id == id).chain([new]);
        let mut all = all.flat_map(|view| [(view, false), (view, true)]);
        let Some((old, uses_zone)) = all.find(|&(it, zone)| digest_of_view(it, zone) == digest)
        else {
            return !new.was_replaced;
        };
        !self.today.has_replaced(old, uses_zone)
            || used == ViewUse::Current && is_widened(old, self.today, uses_zone)
    }
}

pub(super) fn is_widened(old: &View, today: &Catalog, uses_zone: bool) -> bool {
    view_in(today, old.id).is_some_and(|new| {
        only_adds_columns(&old.sql, &new.sql)
            && !today.has_replaced(&View { sql: new.sql.clone(), ..old.clone() }, uses_zone)
    })
}

pub fn view_in(catalog: &Catalog, id: Space) -> Option<&Arc<View>> {
    catalog.relation_by_id(id).and_then(Relation::as_view)
}

fn type_in(catalog: &Catalog, table: Space, cell: u16) -> Option<Digest> {
    let table = catalog.governed_table(table)?;
    Some(digest(&table.columns[table.place_of_cell(cell)?].ty))
}

fn name_in(today: &Catalog, id: Space) -> &str {
    let live = today.relation_by_id(id).map(|it| it.name());
    let system = || spaces::GRANTABLE.iter().find(|it| it.1 == id).map(|it| it.0);
    live.or_else(|| today.access(id)?.dropped_as.as_deref()).or_else(system).unwrap_or_default()
}

fn digest(parts: &impl Serialize) -> Digest {
    xxh3_128(&postcard::to_extend(parts, Vec::new()).expect("it always encodes")).to_be_bytes()
}

/// Of what decides which rows it admits. Comments and later fields of the catalog change nothing.
fn digest_of_guard(guard: &Guard) -> Digest {
    let policies = guard.iter().map(|policy| {
        let conditions = [&policy.using, &policy.check].map(|condition| {
            let it = condition.as_ref()?;
            let sources = it.sources.iter().chain([&it.table]);
            let sources =
                Vec::from_iter(sources.map(|it| (it.id, &it.schema, &it.name, &it.columns)));
            Some((&it.sql, &it.zone, it.reading, &it.path, sources))
        });
        digest(&(policy.command, policy.is_restrictive, conditions))
    });
    digest(&BTreeSet::from_iter(policies))
}

fn digest_of_view(view: &View, uses_zone: bool) -> Digest {
    // Without a lineage, only the columns that it knew tell what its names meant.
    let sources =
        view.sources.iter().map(|it| (it.id, view.lineage.is_empty().then_some(&it.columns)));
    digest(&(
        &view.sql,
        uses_zone.then(|| view.zone_name()),
        &view.lineage,
        Vec::from_iter(sources),
    ))
}
