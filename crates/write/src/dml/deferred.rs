//! Foreign keys that are tested at the commit.
//!
//! Every statement tests its foreign keys as usual. Where a deferred one fails, the parent's key is
//! noted instead. Before the commit, each noted key must exist or have no children. That holds
//! whatever was rolled back meanwhile, and a transaction that broke nothing has nothing to test.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::{Catalog, ForeignKey, Privileges, RoleId, SearchPath, Table, Timing};
use daybook_format::Space;
use daybook_query::Carried;
use daybook_value::{Result, SqlError, SqlState};
use parking_lot::Mutex;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;

use super::foreign;
use crate::ddl::has_constraint;
use crate::{Execution, names};

#[derive(Debug, Default)]
pub struct Deferred(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    modes: DeferredModes,
    /// Keys that were missing while rows pointed at them, without their space.
    missing: BTreeMap<Link, BTreeSet<Vec<u8>>>,
}

/// What no later statement can change about a foreign key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Link {
    child: Space,
    cells: Vec<u16>,
    parent: Space,
}

impl Link {
    fn of(child: &Table, foreign: &ForeignKey) -> Self {
        let cells = foreign.columns.iter().map(|&place| child.columns[place].cell).collect();
        Self { child: child.id, cells, parent: foreign.parent }
    }
}

/// What `SET CONSTRAINTS` has said: whether to defer.
#[derive(Clone, Debug, Default)]
pub struct DeferredModes {
    all: Option<bool>,
    /// By table and name.
    named: BTreeMap<(Space, String), bool>,
}

impl DeferredModes {
    /// What they are after a `SET CONSTRAINTS`.
    pub fn after(
        self,
        statement: &Carried,
        catalog: &Catalog,
        (role, path): (RoleId, &SearchPath),
    ) -> Result<Self> {
        let (written, defers) = statement.parse(|parser| {
            let names = match parser.parse_keyword(Keyword::ALL) {
                true => Vec::new(),
                false => {
                    parser.parse_comma_separated(|it: &mut Parser| it.parse_object_name(false))?
                }
            };
            let mode = parser.expect_one_of_keywords(&[Keyword::DEFERRED, Keyword::IMMEDIATE])?;
            Ok((names, mode == Keyword::DEFERRED))
        })?;
        let mut modes = self;
        if written.is_empty() {
            modes = DeferredModes { all: Some(defers), ..DeferredModes::default() };
        }
        for name in &written {
            let (schema, name) = names::split(name)?;
            let holders = |schema| {
                let tables = catalog.relations_in(schema).filter_map(|it| it.as_table());
                Vec::from_iter(tables.filter(|table| has_constraint(table, &name)))
            };
            let tables = match &schema {
                Some(schema) => {
                    catalog.check_schema(
                        role,
                        names::schema(catalog, schema)?,
                        Privileges::USAGE,
                    )?;
                    holders(schema.as_str())
                }
                None => path.iter().map(holders).find(|it| !it.is_empty()).unwrap_or_default(),
            };
            if tables.is_empty() {
                let message = format!("constraint \"{name}\" does not exist");
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
            }
            let mut keys = tables.iter().flat_map(|table| &table.foreign_keys);
            if defers && !keys.any(|key| key.name == name && !key.timing.is_fixed()) {
                let message = format!("constraint \"{name}\" is not deferrable");
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            modes.named.extend(tables.iter().map(|table| ((table.id, name.clone()), defers)));
        }
        Ok(modes)
    }

    fn defers(&self, child: &Table, foreign: &ForeignKey) -> bool {
        let said = self.named.get(&(child.id, foreign.name.clone())).copied().or(self.all);
        !foreign.timing.is_fixed() && said.unwrap_or(foreign.timing == Timing::InitiallyDeferred)
    }
}

impl Deferred {
    pub(crate) fn reset(&self) {
        *self.0.lock() = State::default();
    }

    /// For a savepoint, which restores them.
    pub fn modes(&self) -> DeferredModes {
        self.0.lock().modes.clone()
    }

    pub fn set_modes(&self, modes: DeferredModes) {
        self.0.lock().modes = modes;
    }

    /// Whether [`check_deferred`] has work to do.
    pub fn is_pending(&self) -> bool {
        !self.0.lock().missing.is_empty()
    }

    /// Takes a violation for later, if its constraint is deferred.
    pub(super) fn accepts(&self, child: &Table, foreign: &ForeignKey, parent_key: &[u8]) -> bool {
        let mut state = self.0.lock();
        let defers = state.modes.defers(child, foreign);
        if defers {
            let keys = state.missing.entry(Link::of(child, foreign)).or_default();
            keys.insert(parent_key[Space::PREFIX_BYTES..].to_vec());
        }
        defers
    }
}

/// Tests all that was deferred. Call it before the commit.
pub fn check_deferred(run: &Execution<'_>, catalog: &Catalog) -> Result<()> {
    check(run, catalog, |_, _| true)
}

fn check(
    run: &Execution<'_>,
    catalog: &Catalog,
    is_due: impl Fn(&Table, &ForeignKey) -> bool,
) -> Result<()> {
    let missing = run.drawn.deferred.0.lock().missing.clone();
    for (link, keys) in missing {
        run.env().check()?;
        let Some(child) = catalog.table_by_id(link.child) else { continue };
        for foreign in
            child.foreign_keys.iter().filter(|it| is_due(child, it) && Link::of(child, it) == link)
        {
            let own = keys.iter().map(|key| [&foreign.parent_key.prefix()[..], key].concat());
            foreign::require_parents_of_children(run, catalog, child, foreign, own)?;
        }
    }
    Ok(())
}

pub(crate) fn set_constraints(
    run: &Execution<'_>,
    catalog: &Catalog,
    statement: &Carried,
) -> Result<()> {
    let session = (run.role, run.extensions.search_path());
    let modes = run.drawn.deferred.modes().after(statement, catalog, session)?;
    check(run, catalog, |child, foreign| !modes.defers(child, foreign))?;
    run.drawn.deferred.set_modes(modes);
    Ok(())
}
