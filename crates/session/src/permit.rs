//! Rows that leave after their query began do so only while today's privileges allow that query.

use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges, RoleId};
use daybook_evidence::read_log::ReadLogNames;
use daybook_format::{Position, Space};
use daybook_projection::ReadAt;
use daybook_query::Bound;
use daybook_system::SystemNames;
use daybook_value::{Result, SqlError, SqlState};

use crate::caller::Caller;

/// What a query's reader must hold.
#[derive(Debug)]
pub struct Needs {
    bound: Bound,
    /// Whether it may name relations that only its own transaction has.
    is_of_own_schema: bool,
    /// Whether it reads the log, the feed or the read log, whose privileges are checked as they run.
    shows_other_tables: bool,
}

/// All on which a role had `SELECT` in one catalog.
pub(crate) struct Readable {
    version: Position,
    relations: Vec<Space>,
}

impl Needs {
    /// `catalog` is the one that the query was bound to.
    pub(crate) fn new(bound: &Bound, catalog: &Catalog) -> Arc<Self> {
        let mut tables = bound.virtual_tables.iter();
        Arc::new(Self {
            bound: bound.clone(),
            is_of_own_schema: catalog.version() == Position::UNCOMMITTED,
            shows_other_tables: tables
                .any(|&(id, _)| SystemNames::has(id) || ReadLogNames::has(id)),
        })
    }

    /// Call with the catalog by which the query is about to run.
    pub(crate) fn note(&self, caller: &Caller, today: &Catalog) {
        if !self.shows_other_tables {
            return;
        }
        let (mut kept, version) = (caller.readable.lock(), today.version());
        if version == Position::UNCOMMITTED || kept.as_ref().is_none_or(|it| it.version != version)
        {
            let all = today.accesses().map(|(id, _)| id);
            let relations = all.filter(|&id| today.allows(caller.role, id, Privileges::SELECT));
            *kept = Some(Arc::new(Readable { version, relations: relations.collect() }));
        }
    }

    fn check(&self, today: &Catalog, role: RoleId) -> Result<()> {
        if !self.is_of_own_schema {
            return self.bound.check(today, role);
        }
        let (mut bound, is_known) = (self.bound.clone(), |id| today.access(id).is_some());
        bound.relations.retain(|used| is_known(used.id) && used.through.is_none_or(is_known));
        bound.locked.retain(|locked| is_known(locked.table.id));
        bound.views.retain(|view| is_known(view.id));
        bound.check(today, role)
    }
}

/// Goes with one result.
pub(crate) struct Permit {
    caller: Arc<Caller>,
    needs: Option<Arc<Needs>>,
    readable: Option<Arc<Readable>>,
}

impl Permit {
    /// Call before the session's next query.
    pub fn new(caller: &Arc<Caller>, needs: Option<Arc<Needs>>) -> Box<Self> {
        let is_wanted = needs.as_ref().is_some_and(|needs| needs.shows_other_tables);
        let readable = is_wanted.then(|| caller.readable.lock().clone()).flatten();
        Box::new(Self { caller: Arc::clone(caller), needs, readable })
    }

    /// Like any read, it waits if this projection has not heard from the log lately.
    pub async fn check(&self) -> Result<()> {
        let (caller, role) = (&self.caller, self.caller.role);
        let snapshot = caller.snapshot(ReadAt::AtLeast(Position::ORIGIN)).await?;
        let today = caller.engine.0.catalogs.of(&snapshot)?;
        caller.check_role(&today)?;
        self.needs.iter().try_for_each(|needs| needs.check(&today, role))?;
        let is_lost =
            |&id: &Space| today.access(id).is_some() && !today.allows(role, id, Privileges::SELECT);
        if self.readable.as_ref().is_some_and(|had| had.relations.iter().any(is_lost)) {
            let message = "permission denied: the role has lost a privilege since this query began";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_hint("Run the query again."));
        }
        Ok(())
    }
}
