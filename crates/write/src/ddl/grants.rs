//! `GRANT` and `REVOKE` on tables, their columns, views, schemas and the database, and changes of owner.

use daybook_catalog::{
    Privileges, QualifiedName, Relation, RoleId, SYSTEM_SCHEMAS, Schema, bearers, spaces,
};
use daybook_format::Space;
use daybook_format::probe::planted;
use daybook_query::identifier;
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::Editor;
use crate::errors::{denied, refuse_if};
use crate::names;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Grant,
    Revoke,
}

impl Editor<'_, '_> {
    pub(super) fn grant(&mut self, grant: &ast::Grant) -> Result<()> {
        let ast::Grant {
            privileges,
            objects,
            grantees,
            with_grant_option: false,
            as_grantor: None,
            granted_by: None,
            current_grants: None,
        } = grant
        else {
            return Err(SqlError::unsupported("WITH GRANT OPTION or GRANTED BY"));
        };
        self.change_grants(Direction::Grant, privileges, objects.as_ref(), grantees)
    }

    pub(super) fn revoke(&mut self, revoke: &ast::Revoke) -> Result<()> {
        // No grantee can grant, so CASCADE has nothing to follow.
        let ast::Revoke { grant_option_for, privileges, objects, grantees, granted_by, cascade: _ } =
            revoke;
        refuse_if(*grant_option_for || granted_by.is_some(), "GRANT OPTION FOR or GRANTED BY")?;
        self.change_grants(Direction::Revoke, privileges, objects.as_ref(), grantees)
    }

    fn change_grants(
        &mut self,
        direction: Direction,
        privileges: &ast::Privileges,
        objects: Option<&ast::GrantObjects>,
        grantees: &[ast::Grantee],
    ) -> Result<()> {
        let grantees: Vec<_> = grantees.iter().map(|g| self.grantee(g)).collect::<Result<_>>()?;
        match (direction, objects) {
            (Direction::Grant, Some(ast::GrantObjects::Sequences(written))) => {
                return self.grant_on_sequences(privileges, written);
            }
            (Direction::Grant, Some(ast::GrantObjects::AllSequencesInSchema { schemas })) => {
                schemas
                    .iter()
                    .try_for_each(|name| self.schemas_called(direction, name).map(drop))?;
                return self.grant_on_sequences(privileges, &[]);
            }
            (_, Some(ast::GrantObjects::Procedures(all) | ast::GrantObjects::Routines(all))) => {
                return self.change_on_procedures(direction, privileges, all, &grantees);
            }
            _ => {}
        }
        for (relation, name) in self.objects(direction, objects)? {
            let is_revoke = direction == Direction::Revoke;
            let (changed, on_columns) = self.privileges_on(relation, privileges, direction)?;
            let schema = self.catalog.schema_by_id(relation).cloned();
            let is_dropped = self.catalog.is_dropped(relation)
                || schema.as_ref().is_some_and(|it| it.is_dropped);
            if let Some(schema) = schema.filter(|_| changed.contains(Privileges::USAGE)) {
                self.put_schema(schema)?;
            }
            let dropped = self.catalog.access(relation).filter(|_| is_dropped);
            if !self.catalog.owns(self.run.role, relation) {
                let Some(access) = dropped else {
                    return Err(denied(format!("must be owner of {name}")));
                };
                let named = changed | on_columns.iter().map(|it| it.1).collect();
                if grantees.iter().any(|&grantee| access.given_to(grantee).intersects(named)) {
                    return Err(denied(format!("must be owner of the dropped relation {name}"))
                        .with_detail("The role would keep its access to that relation's past.")
                        .with_hint("A superuser can run this REVOKE."));
                }
                continue;
            }
            let is_live = dropped.is_none();
            let access = self.catalog.access_mut(relation);
            for &grantee in &grantees {
                if is_revoke && grantee == access.owner {
                    refuse_if(is_live, "revoking from the owner")?;
                    if changed.intersects(Privileges::SELECT | Privileges::USAGE) {
                        (access.owner, access.reads_as) = (RoleId::NOBODY, Some(access.reader()));
                    }
                }
                access.grants.entry(grantee).or_default().set(changed, !is_revoke);
                if is_revoke {
                    access.revoke_on_columns(grantee, changed);
                }
            }
            access.grants.retain(|_, held| !held.is_empty());
            for (column, changed) in on_columns {
                self.change_on_column(direction, (relation, &column), changed, &grantees)?;
            }
        }
        Ok(())
    }

    fn change_on_column(
        &mut self,
        direction: Direction,
        (relation, column): (Space, &str),
        changed: Privileges,
        grantees: &[RoleId],
    ) -> Result<()> {
        let cell = match self.catalog.table_by_id(relation) {
            Some(table) => Some(table.columns[names::place(table, column)?].cell),
            // Its columns' names are gone, so all of them lose the privilege.
            None if direction == Direction::Revoke && self.catalog.is_dropped(relation) => None,
            None => {
                return Err(SqlError::unsupported("a grant on a column of anything but a table")
                    .with_hint("Grant a view that has only those columns."));
            }
        };
        let access = self.catalog.access_mut(relation);
        for &grantee in grantees {
            match cell {
                Some(cell) => {
                    access.set_on_column(cell, grantee, changed, direction == Direction::Grant)
                }
                None => access.revoke_on_columns(grantee, changed),
            }
        }
        Ok(())
    }

    fn objects(
        &self,
        direction: Direction,
        objects: Option<&ast::GrantObjects>,
    ) -> Result<Vec<(Space, String)>> {
        let mut found = Vec::new();
        match objects {
            Some(ast::GrantObjects::Tables(tables)) => {
                for table in tables {
                    found.extend(self.relations_called(direction, table)?);
                }
            }
            Some(ast::GrantObjects::AllTablesInSchema { schemas }) => {
                for name in schemas {
                    for schema in self.schemas_called(direction, name)? {
                        if !schema.is_dropped {
                            self.catalog.check_schema(self.run.role, schema, Privileges::USAGE)?;
                            let live =
                                self.catalog.relations().filter(|it| it.schema() == schema.name);
                            let live = live.filter(|it| it.as_type().is_none());
                            found.extend(live.map(|it| (it.id(), it.qualified_name().to_string())));
                        }
                        if direction == Direction::Revoke || schema.is_dropped {
                            let dropped = self
                                .dropped(direction)
                                .filter(|it| self.catalog.schema_of(it.0) == Some(schema));
                            found.extend(dropped.map(|(id, name)| (id, name.to_string())));
                        }
                    }
                }
            }
            Some(ast::GrantObjects::Schemas(schemas)) => {
                for name in schemas {
                    let named = self.schemas_called(direction, name)?;
                    found.extend(named.iter().map(|it| (it.id, format!("schema {}", it.name))));
                }
            }
            Some(ast::GrantObjects::Databases(databases)) => {
                for name in databases {
                    if !["daybook", &self.run.writer.database].contains(&&*names::bare(name)?) {
                        let message = format!("database \"{}\" does not exist", names::bare(name)?);
                        return Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, message));
                    }
                    found.push((spaces::DATABASE, "database daybook".to_owned()));
                }
            }
            _ => return Err(SqlError::unsupported("a grant on this kind of object")),
        }
        Ok(found)
    }

    /// Dropped ones count as dropped relations do.
    fn schemas_called(
        &self,
        direction: Direction,
        written: &ast::ObjectName,
    ) -> Result<Vec<&Schema>> {
        let name = names::bare(written)?;
        refuse_if(SYSTEM_SCHEMAS.contains(&&*name), "a grant on a whole system schema")?;
        let mut found = Vec::from_iter(self.catalog.schema(&name));
        if found.is_empty() || direction == Direction::Revoke {
            found.extend(self.catalog.dropped_schemas().filter(|it| it.name == name));
        }
        if found.is_empty() { Err(names::no_schema(&name)) } else { Ok(found) }
    }

    /// A name means the dropped relations that last had it if no live one has it now. A revoke
    /// always means them too, and those that had it earlier, since `AS OF` finds them by it.
    fn relations_called(
        &self,
        direction: Direction,
        written: &ast::ObjectName,
    ) -> Result<Vec<(Space, String)>> {
        if let (Some(schema), name) = names::split(written)?
            && schema == "daybook"
            && let Some((_, id)) = spaces::GRANTABLE.iter().find(|(known, _)| *known == name)
        {
            // 0.6.0 could not revoke it.
            if *id == spaces::EVENTS {
                self.require_eighth_version("a grant on daybook.events")?;
            }
            return Ok(vec![(*id, format!("daybook.{name}"))]);
        }
        let name = self.live_or_dropped(direction, written)?;
        let mut found =
            Vec::from_iter(self.catalog.relation_named(&name).map(|r| (r.id(), name.to_string())));
        if found.is_empty() || direction == Direction::Revoke {
            let earlier = match direction {
                Direction::Grant => Vec::new(),
                Direction::Revoke => {
                    bearers(self.run.txn.snapshot(), Some(&name.schema), &name.name)?
                }
            };
            let has_had_it = |id| earlier.iter().any(|(bearer, _)| *bearer == id);
            let dropped = self.dropped(direction);
            let dropped = dropped.filter(|(id, last_name)| *last_name == name || has_had_it(*id));
            found.extend(dropped.map(|(id, name)| (id, name.to_string())));
        }
        if found.is_empty() { Err(names::no_relation(&name)) } else { Ok(found) }
    }

    /// A bare name that nothing on the path has today is looked for among the dropped relations.
    fn live_or_dropped(
        &self,
        direction: Direction,
        written: &ast::ObjectName,
    ) -> Result<QualifiedName> {
        let (schema, bare) = names::split(written)?;
        // A revoke may mean a name from before its schema was renamed.
        let may_be_gone = direction == Direction::Revoke
            || self.catalog.dropped_schemas().any(|it| Some(&it.name) == schema.as_ref());
        let name = self.existing(written, may_be_gone)?;
        if schema.is_some() || self.is_taken(&name) {
            return Ok(name);
        }
        for schema in self.run.extensions.search_path().iter() {
            let name = QualifiedName::new(schema, &bare);
            if self.dropped(direction).any(|(_, last)| last == name)
                || direction == Direction::Revoke
                    && !bearers(self.run.txn.snapshot(), Some(schema), &bare)?.is_empty()
            {
                return Ok(name);
            }
        }
        Err(names::no_relation(bare))
    }

    /// A grant covers those that the current role owns. A revoke covers them all, or fails.
    fn dropped(&self, direction: Direction) -> impl Iterator<Item = (Space, QualifiedName)> {
        let covered = self.catalog.accesses().filter(move |(id, _)| {
            direction == Direction::Revoke || self.catalog.owns(self.run.role, *id)
        });
        covered.filter_map(|(id, access)| {
            Some((
                id,
                QualifiedName::new(&self.catalog.schema_of(id)?.name, access.dropped_as.as_ref()?),
            ))
        })
    }

    pub(super) fn grantee(&self, grantee: &ast::Grantee) -> Result<RoleId> {
        use ast::GranteesType::{Group, None, Public};
        match (&grantee.grantee_type, &grantee.name) {
            (Public, _) => Ok(RoleId::PUBLIC),
            (None | Group, Some(ast::GranteeName::ObjectName(ast::ObjectName(parts))))
                if let [ast::ObjectNamePart::Identifier(name)] = parts.as_slice() =>
            {
                Ok(self.role(name)?.id)
            }
            _ => Err(SqlError::unsupported(format_args!("the grantee {grantee}"))),
        }
    }

    /// A view reads with its owner's privileges, so a role may only give to a role it inherits.
    /// `SUPERUSER` is not inherited.
    pub(super) fn change_owner(&mut self, relation: &Relation, owner: &ast::Owner) -> Result<()> {
        let owner = self.role_meant(owner)?;
        self.require_membership(owner)?;
        // Earlier releases let any role be given a relation in the first schema.
        if let Some(schema) = self.catalog.schema_of(relation.id())
            && schema.id != spaces::PUBLIC_SCHEMA
            && owner != self.catalog.owner(relation.id())
            && !self.catalog.is_superuser(self.run.role)
        {
            self.catalog.check_schema(owner, schema, Privileges::CREATE)?;
        }
        if relation.as_view().is_some() && self.catalog.is_superuser(owner) {
            self.require_superuser("give a view to a superuser")?;
        }
        // Whoever reviews the query sees only today's, and AS OF would run the earlier ones too.
        let has_hidden_past = relation.as_view().is_some_and(|view| view.was_replaced);
        let old = self.catalog.owner(relation.id());
        if has_hidden_past && !self.catalog.is_superuser(old) && !self.catalog.inherits(old, owner)
        {
            return Err(SqlError::unsupported(
                "changing the owner of a view that has been replaced",
            )
            .with_detail("Its earlier queries would gain the new owner's privileges.")
            .with_hint("Drop the view, and create it again as the new owner."));
        }
        let access = self.catalog.access_mut(relation.id());
        if old != owner && !planted("sql-old-owner-keeps-access") {
            // What was granted to the owner could be neither seen nor revoked.
            access.forget(old);
        }
        (access.owner, access.reads_as) = (owner, None);
        self.follow_up().everywhere = true;
        Ok(())
    }

    fn privileges_on(
        &self,
        relation: Space,
        privileges: &ast::Privileges,
        direction: Direction,
    ) -> Result<Named> {
        let possible = match relation {
            spaces::DATABASE => Privileges::CREATE,
            _ if self.catalog.schema_by_id(relation).is_some() => Privileges::ON_SCHEMA,
            system if system < spaces::FIRST_USER => Privileges::SELECT,
            _ => Privileges::ON_TABLE,
        };
        match (relation, direction, privileges) {
            (spaces::DATABASE, Direction::Revoke, ast::Privileges::All { .. }) => {
                Err(SqlError::unsupported("revoking CONNECT, as REVOKE ALL would,")
                    .with_hint("Revoke CREATE, or use ALTER ROLE ... NOLOGIN."))
            }
            // Every role has `CONNECT`, and none can lose it.
            (spaces::DATABASE, Direction::Grant, ast::Privileges::Actions(actions)) => {
                let others = actions.iter().filter(|it| **it != ast::Action::Connect);
                privileges_among(possible, &ast::Privileges::Actions(others.cloned().collect()))
            }
            _ => privileges_among(possible, privileges),
        }
    }
}

/// The privileges that a statement names on a whole object, and on each of some columns.
type Named = (Privileges, Vec<(String, Privileges)>);

pub(super) fn privileges_among(possible: Privileges, written: &ast::Privileges) -> Result<Named> {
    let ast::Privileges::Actions(actions) = written else { return Ok((possible, Vec::new())) };
    let (mut whole, mut on_columns) = Named::default();
    for action in actions {
        let (privilege, columns) = match action {
            ast::Action::Select { columns } => (Privileges::SELECT, columns),
            ast::Action::Insert { columns } => (Privileges::INSERT, columns),
            ast::Action::Update { columns } => (Privileges::UPDATE, columns),
            ast::Action::References { columns } => (Privileges::REFERENCES, columns),
            ast::Action::Delete => (Privileges::DELETE, &None),
            ast::Action::Truncate => (Privileges::TRUNCATE, &None),
            ast::Action::Create { obj_type: None } => (Privileges::CREATE, &None),
            ast::Action::Usage => (Privileges::USAGE, &None),
            // There are no triggers to make. A dump names it for `ALL` less some other.
            ast::Action::Trigger if possible == Privileges::ON_TABLE => continue,
            other => return Err(SqlError::unsupported(format_args!("the privilege {other}"))),
        };
        if !possible.contains(privilege) {
            let message = format!("invalid privilege type {action} for this object");
            return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        match columns {
            Some(columns) => {
                on_columns.extend(columns.iter().map(|it| (identifier(it), privilege)))
            }
            None => whole |= privilege,
        }
    }
    Ok((whole, on_columns))
}
