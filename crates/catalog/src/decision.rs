//! The one decision of whether a role may use a relation. Always ask today's catalog.
//!
//! It goes by the relation's id. So the schema whose `USAGE` counts is the one that the relation is
//! in today, or was dropped in, whatever it was called at the position read.

use std::collections::BTreeSet;

use daybook_format::Space;
use daybook_value::{Result, SqlError, SqlState};

use crate::{Access, Catalog, Grants, Privileges, RoleId, Schema, spaces};

/// How a statement comes to a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    /// The role names it, or asks for all tables.
    Direct,
    /// The role is the reader of a view over it. `USAGE` was needed only to write the view.
    View,
}

/// What a role lacks.
#[derive(Clone, Copy, Debug)]
pub enum Denial<'c> {
    Usage(&'c Schema),
    Privilege,
}

impl Denial<'_> {
    /// `name` is the relation as the statement spelt it.
    pub fn error(self, name: &str) -> SqlError {
        match self {
            Self::Usage(schema) => denied("schema", &schema.name),
            Self::Privilege => denied("table", name),
        }
    }
}

fn denied(kind: &str, name: &str) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {kind} {name}"))
}

impl Catalog {
    /// For a table or view, dropped or not.
    pub fn decide(
        &self,
        role: RoleId,
        relation: Space,
        needed: Privileges,
        route: Route,
    ) -> Result<(), Denial<'_>> {
        if route == Route::Direct
            && !self.schemas.is_empty()
            && let Some(schema) = self.schema_of(relation)
            && !self.holds(role, schema.id, Privileges::USAGE)
        {
            return Err(Denial::Usage(schema));
        }
        if self.holds(role, relation, needed) { Ok(()) } else { Err(Denial::Privilege) }
    }

    /// [`Catalog::decide`], for the direct route.
    pub fn allows(&self, role: RoleId, relation: Space, needed: Privileges) -> bool {
        self.decide(role, relation, needed, Route::Direct).is_ok()
    }

    /// The same as an error. `name` is the relation as the statement spelt it.
    pub fn check(
        &self,
        role: RoleId,
        relation: Space,
        name: &str,
        needed: Privileges,
    ) -> Result<()> {
        self.decide(role, relation, needed, Route::Direct).map_err(|denial| denial.error(name))
    }

    pub fn check_schema(&self, role: RoleId, schema: &Schema, needed: Privileges) -> Result<()> {
        if self.holds(role, schema.id, needed) {
            Ok(())
        } else {
            Err(denied("schema", &schema.name))
        }
    }

    /// Something that the role owns or has been granted, and can reach: a relation or a column, or a
    /// place to create in. It tries `likely` first, and walks the role's groups only once.
    pub fn any_usable(&self, role: RoleId, likely: Option<Space>) -> Option<Space> {
        let mut holders = BTreeSet::from([RoleId::PUBLIC]);
        self.any_inherited(self.role(role)?, |inherited| {
            holders.insert(inherited);
            false
        });
        let granted = |grants: &Grants| -> Privileges {
            grants.iter().filter(|(role, _)| holders.contains(role)).map(|(_, &it)| it).collect()
        };
        let held = |access: &Access| match holders.contains(&access.owner) {
            true => Privileges::all(),
            false => granted(&access.grants),
        };
        let may_name_in = |schema: &Schema| {
            schema.id == spaces::PUBLIC_SCHEMA && self.unrecorded_schema().is_some()
                || self.access(schema.id).is_some_and(|it| held(it).contains(Privileges::USAGE))
        };
        let is_usable = |&(object, access): &(Space, &Access)| {
            held(access).contains(Privileges::CREATE)
                || access.columns.values().any(|it| granted(it).intersects(Privileges::ON_COLUMN))
                || held(access).intersects(Privileges::ON_TABLE)
                    && (self.schemas.is_empty() || self.schema_of(object).is_none_or(may_name_in))
        };
        let likely = likely.and_then(|object| Some((object, self.access(object)?)));
        likely.into_iter().chain(self.accesses()).find(is_usable).map(|(object, _)| object)
    }

    /// Whether `role` exists and has all of `needed` on a relation or a schema. For a relation that
    /// is only part of the decision.
    pub fn holds(&self, role: RoleId, object: Space, mut needed: Privileges) -> bool {
        if object == spaces::PUBLIC_SCHEMA && self.unrecorded_schema().is_some() {
            needed -= Privileges::USAGE;
            if needed.is_empty() {
                return true;
            }
        }
        let Some(role) = self.role(role) else { return false };
        if role.superuser {
            return true;
        }
        let Some(access) = self.access(object) else { return false };
        let granted = |role| access.grants.get(&role).copied().unwrap_or_default();
        let mut held = granted(RoleId::PUBLIC);
        self.any_inherited(role, |inherited| {
            held |= granted(inherited);
            inherited == access.owner || held.contains(needed)
        })
    }
}
