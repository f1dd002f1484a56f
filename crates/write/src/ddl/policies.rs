//! `CREATE`, `ALTER` and `DROP POLICY`, and what other changes of schema do to policies.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{
    Catalog, Command, Condition, Policy, Privileges, RoleId, RowSecurity, Source, Table,
};
use daybook_format::Space;
use daybook_query::{Reach, bind_policy, identifier, parse_expr};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast::{self, CreatePolicyCommand as For};

use super::{Editor, stored_text};
use crate::errors::refuse_if;
use crate::limits::{self, MAX_POLICIES};
use crate::names;

impl Editor<'_, '_> {
    /// Like a `REVOKE`, the statement then returns once every projection has applied it.
    pub(super) fn security(&mut self, table: Space) -> Result<&mut RowSecurity> {
        self.follow_up().everywhere = true;
        Ok(self.catalog.security_mut(table))
    }

    pub(super) fn create_policy(&mut self, create: &ast::CreatePolicy) -> Result<()> {
        let ast::CreatePolicy { name, table_name, policy_type, command, to, using, with_check } =
            create;
        let table = self.own_table(table_name)?;
        let mut policy = Policy {
            name: identifier(name),
            command: match command {
                None | Some(For::All) => None,
                Some(For::Select) => Some(Command::Select),
                Some(For::Insert) => Some(Command::Insert),
                Some(For::Update) => Some(Command::Update),
                Some(For::Delete) => Some(Command::Delete),
            },
            is_restrictive: *policy_type == Some(ast::CreatePolicyType::Restrictive),
            roles: [RoleId::PUBLIC].into(),
            using: None,
            check: None,
            comment: None,
        };
        self.set_clauses(&table, &mut policy, to, [using, with_check])?;
        self.add_policy(&table, policy)
    }

    pub(super) fn alter_policy(&mut self, alter: &ast::AlterPolicy) -> Result<()> {
        let ast::AlterPolicy { name, table_name, operation } = alter;
        let table = self.own_table(table_name)?;
        let mut policy = self.take_policy(&table, &identifier(name))?;
        match operation {
            ast::AlterPolicyOperation::Rename { new_name } => policy.name = identifier(new_name),
            ast::AlterPolicyOperation::Apply { to, using, with_check } => {
                self.set_clauses(&table, &mut policy, to, [using, with_check])?;
            }
        }
        self.add_policy(&table, policy)
    }

    pub(super) fn drop_policy(&mut self, drop: &ast::DropPolicy) -> Result<()> {
        // Nothing depends on a policy.
        let ast::DropPolicy { if_exists, name, table_name, drop_behavior: _ } = drop;
        let table = self.existing(table_name, *if_exists)?;
        if !self.is_taken(&table) {
            return self.skip_if(*if_exists, names::no_relation(&table));
        }
        match self.take_policy(&*self.own_table(table_name)?, &identifier(name)) {
            Err(error) if error.code == SqlState::UNDEFINED_OBJECT => {
                // An earlier try may have dropped it, and may still be waiting.
                self.follow_up().everywhere = true;
                self.skip_if(*if_exists, error)
            }
            taken => taken.map(|_| ()),
        }
    }

    pub(super) fn comment_on_policy(
        &mut self,
        (table, name): (&ast::ObjectName, &str),
        comment: Option<String>,
    ) -> Result<()> {
        let table = self.own_table(table)?;
        let policy = self.take_policy(&table, name)?;
        self.add_policy(&table, Policy { comment, ..policy })
    }

    fn own_table(&self, name: &ast::ObjectName) -> Result<Arc<Table>> {
        let table = self.table_named(name)?;
        self.require_owner(table.id, &table.name).map(|()| Arc::clone(table))
    }

    fn take_policy(&mut self, table: &Table, name: &str) -> Result<Policy> {
        let security = self.catalog.security(table.id);
        let place = security.and_then(|all| all.policies.iter().position(|it| it.name == name));
        let place = place.ok_or_else(|| {
            let message = format!("policy \"{name}\" for table \"{}\" does not exist", table.name);
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        })?;
        Ok(Arc::unwrap_or_clone(self.security(table.id)?.policies.remove(place)))
    }

    fn add_policy(&mut self, table: &Table, policy: Policy) -> Result<()> {
        names::check_new(&policy.name)?;
        let (policies, name) = (&mut self.security(table.id)?.policies, &policy.name);
        let Err(place) = policies.binary_search_by(|it| it.name.cmp(name)) else {
            let message = format!("policy \"{name}\" for table \"{}\" already exists", table.name);
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        };
        policies.insert(place, Arc::new(policy));
        limits::check(policies.len(), MAX_POLICIES, "a table", "policies").map_err(|error| {
            error.with_hint("One policy can look up each role's rows in another table.")
        })
    }

    /// Changes those that the statement gives.
    fn set_clauses(
        &self,
        table: &Arc<Table>,
        policy: &mut Policy,
        to: &Option<Vec<ast::Owner>>,
        [using, check]: [&Option<ast::Expr>; 2],
    ) -> Result<()> {
        match policy.command {
            Some(Command::Select | Command::Delete) if check.is_some() => {
                return Err(SqlError::syntax("WITH CHECK cannot be applied to SELECT or DELETE"));
            }
            Some(Command::Insert) if using.is_some() => {
                return Err(SqlError::syntax("only WITH CHECK expression allowed for INSERT"));
            }
            _ => {}
        }
        if let Some(roles) = to {
            let role = |role: &ast::Owner| match role {
                ast::Owner::Ident(name) if identifier(name) == "public" => Ok(RoleId::PUBLIC),
                role => self.role_meant(role),
            };
            policy.roles = roles.iter().map(role).collect::<Result<_>>()?;
            if policy.roles.contains(&RoleId::PUBLIC) {
                policy.roles = [RoleId::PUBLIC].into();
            }
        }
        for (written, kept) in [(using, &mut policy.using), (check, &mut policy.check)] {
            if let Some(written) = written {
                *kept = Some(self.condition(table, written)?);
            }
        }
        Ok(())
    }

    fn condition(&self, table: &Arc<Table>, written: &ast::Expr) -> Result<Condition> {
        let (written, zone) = self.zoned(written, Reach::Whole, "a policy")?;
        // Each dump would add a pair of brackets.
        let written = super::formulas::unnested(&written);
        let mut binder = self.definition_binder();
        binder.add_table(table, &table.name)?;
        binder.condition(written)?;
        let bound = binder.finish()?;
        refuse_if(!bound.parameters.is_empty(), "a parameter in a policy")?;
        refuse_if(bound.reads_versions, "history() or diff() in a policy")?;
        refuse_if(bound.uses_names, "an object's name as a value in a policy")?;
        bound.check_names_nothing("a policy")?;
        let named = bound.relations.iter().filter(|used| used.through.is_none());
        for schema in named.clone().filter_map(|used| self.catalog.schema_of(used.id)) {
            self.catalog.check_schema(self.run.role, schema, Privileges::USAGE)?;
        }
        let sources = named.filter_map(|used| self.catalog.relation_by_id(used.id));
        let sources = Vec::from_iter(sources.map(Source::of));
        let mut condition = Condition {
            sql: stored_text(written, parse_expr)?,
            zone,
            reading: self.reading()?,
            table: Source::of(&Table::clone(table).into()),
            path: self.path_to(&sources)?,
            types: self.types_cast_to(written)?,
            sources,
        };
        let (_, cells) = bind_policy(&self.catalog, table, &condition).map_err(beyond_policies)?;
        condition.table.columns.retain(|(cell, _)| cells.contains(cell));
        Ok(condition)
    }

    /// Drops the policies that the statement has so far broken. Without `cascade`, refuses.
    pub(super) fn drop_broken_policies(&mut self, change: &str, cascade: bool) -> Result<()> {
        let (before, after) = (self.before, &self.catalog);
        if before.definitions_id() == after.definitions_id() {
            return Ok(());
        }
        let may_differ = |source: &Source| {
            let [old, new] = [before, after].map(|it| it.table_by_id(source.id));
            !old.zip(new).is_some_and(|(old, new)| Arc::ptr_eq(old, new))
        };
        let is_broken = |it: &Condition| {
            it.sources.iter().chain([&it.table]).any(may_differ)
                && columns_used(before, it) != columns_used(after, it)
        };
        let broken = after.policies().filter(|(_, policy)| policy.conditions().any(is_broken));
        for (id, name) in Vec::from_iter(broken.map(|(id, policy)| (id, policy.name.clone()))) {
            let table = self.table(id);
            self.cascade_to(&format!("policy {name} on table {}", table.name), change, cascade)?;
            // Without it, more rows would be seen.
            if self.take_policy(&table, &name)?.is_restrictive {
                self.require_owner(id, &table.name)?;
            }
        }
        Ok(())
    }

    pub(super) fn check_unused_by_policies(&self, table: Space, cell: u16) -> Result<()> {
        let uses_it = |it: &Condition| {
            it.sources.iter().chain([&it.table]).any(|source| source.id == table)
                && columns_used(&self.catalog, it).is_some_and(|all| all.contains(&(table, cell)))
        };
        let user = self.catalog.policies().find(|(_, policy)| policy.conditions().any(uses_it));
        let Some((id, policy)) = user else { return Ok(()) };
        Err(SqlError::unsupported("altering the type of a column that a policy uses")
            .with_detail(format!(
                "policy {} on table {} depends on it",
                policy.name,
                self.table(id).name
            ))
            .with_hint(
                "In one transaction, drop the policy, alter the type, and create the policy again.",
            ))
    }
}

/// By table and cell. `None` if the condition does not fit the catalog.
fn columns_used(catalog: &Catalog, condition: &Condition) -> Option<BTreeSet<(Space, u16)>> {
    let table = catalog.table_by_id(condition.table.id)?;
    let (bound, cells) = bind_policy(catalog, table, condition).ok()?;
    let named = bound.columns.iter().filter(|used| used.through.is_none());
    let own = cells.into_iter().map(|cell| (table.id, cell));
    let is_allowed = !(bound.reads_versions || bound.uses_names);
    is_allowed.then(|| named.map(|used| (used.table, used.cell)).chain(own).collect())
}

/// For a name that a statement could have, and a policy cannot.
fn beyond_policies(error: SqlError) -> SqlError {
    let what = match error.code {
        SqlState::UNDEFINED_FUNCTION => "this function in a policy",
        SqlState::UNDEFINED_TABLE => "a system table in a policy",
        SqlState::UNDEFINED_COLUMN => "a hidden column in a policy",
        _ => return error,
    };
    SqlError::unsupported(what).with_detail(format!("There, {}.", error.message)).with_hint(
        "Of the session, a policy may ask current_user, session_user, current_setting() and \
         pg_has_role(role, 'MEMBER').",
    )
}
