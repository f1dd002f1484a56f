//! `GRANT` and `REVOKE` on tables, views and the schema, and changes of owner.

use daybook_catalog::{Privileges, Relation, RoleId, bearers, spaces};
use daybook_format::Space;
use daybook_query::Edition;
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::Editor;
use crate::errors::{denied, refuse_if};
use crate::names;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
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
                schemas.iter().try_for_each(require_public)?;
                return self.grant_on_sequences(privileges, &[]);
            }
            _ => {}
        }
        for (relation, name) in self.objects(direction, objects)? {
            let is_revoke = direction == Direction::Revoke;
            let changed = privileges_on(relation, privileges, direction)?;
            let dropped =
                self.catalog.access(relation).filter(|access| access.dropped_as.is_some());
            if !self.catalog.owns(self.run.role, relation) {
                let Some(access) = dropped else {
                    return Err(denied(format!("must be owner of {name}")));
                };
                if grantees.iter().any(|&grantee| access.given_to(grantee).intersects(changed)) {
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
                    if changed.contains(Privileges::SELECT) {
                        (access.owner, access.reads_as) = (RoleId::NOBODY, Some(access.reader()));
                    }
                }
                access.grants.entry(grantee).or_default().set(changed, !is_revoke);
            }
            access.grants.retain(|_, held| !held.is_empty());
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
                schemas.iter().try_for_each(require_public)?;
                found.extend(self.catalog.relations().map(|r| (r.id(), r.name().to_owned())));
                if direction == Direction::Revoke {
                    found.extend(self.dropped(direction));
                }
            }
            Some(ast::GrantObjects::Schemas(schemas)) => {
                schemas.iter().try_for_each(require_public)?;
                found.push((spaces::PUBLIC_SCHEMA, "schema public".to_owned()));
            }
            _ => return Err(SqlError::unsupported("a grant on this kind of object")),
        }
        Ok(found)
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
            // 0.4.0 would neither honour such a grant nor revoke it.
            if *id == spaces::FEED && !Edition::in_force(self.run.txn.snapshot())?.is_corrected() {
                return Err(SqlError::unsupported(
                    "a grant on daybook.changes, before cluster version 6,",
                )
                .with_hint("Finish the upgrade of every member, or grant SELECT on each table."));
            }
            return Ok(vec![(*id, format!("daybook.{name}"))]);
        }
        let name = names::in_public(written)?;
        let mut found =
            Vec::from_iter(self.catalog.relation(&name).map(|r| (r.id(), name.clone())));
        if found.is_empty() || direction == Direction::Revoke {
            let earlier = match direction {
                Direction::Grant => Vec::new(),
                Direction::Revoke => bearers(self.run.txn.snapshot(), &name)?,
            };
            let has_had_it = |id| earlier.iter().any(|(bearer, _)| *bearer == id);
            let dropped = self.dropped(direction);
            found.extend(dropped.filter(|(id, last_name)| *last_name == name || has_had_it(*id)));
        }
        if found.is_empty() { Err(names::no_relation(&name)) } else { Ok(found) }
    }

    /// A grant covers those that the current role owns. A revoke covers them all, or fails.
    fn dropped(&self, direction: Direction) -> impl Iterator<Item = (Space, String)> {
        let covered = self.catalog.accesses().filter(move |(id, _)| {
            direction == Direction::Revoke || self.catalog.owns(self.run.role, *id)
        });
        covered.filter_map(|(id, access)| Some((id, access.dropped_as.clone()?)))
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
        let owner = match owner {
            ast::Owner::Ident(name) => self.role(name)?.id,
            _ => self.run.role,
        };
        if !self.catalog.inherits(self.run.role, owner) {
            self.require_superuser("give a relation to a role that one is not a member of")?;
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
        if old != owner {
            // What was granted to the owner could be neither seen nor revoked.
            access.grants.remove(&old);
        }
        (access.owner, access.reads_as) = (owner, None);
        self.follow_up().everywhere = true;
        Ok(())
    }
}

fn require_public(schema: &ast::ObjectName) -> Result<()> {
    match names::bare(schema)?.as_str() {
        "public" => Ok(()),
        "daybook" | "pg_catalog" => Err(SqlError::unsupported("a grant on a whole system schema")),
        other => Err(names::no_schema(other)),
    }
}

fn privileges_on(
    relation: Space,
    privileges: &ast::Privileges,
    direction: Direction,
) -> Result<Privileges> {
    let possible = match relation {
        spaces::PUBLIC_SCHEMA => Privileges::CREATE,
        system if system < spaces::FIRST_USER => Privileges::SELECT,
        _ => Privileges::ON_TABLE,
    };
    let ast::Privileges::Actions(actions) = privileges else { return Ok(possible) };
    actions.iter().try_fold(Privileges::empty(), |named, action| {
        let privilege = match action {
            ast::Action::Select { columns: None } => Privileges::SELECT,
            ast::Action::Insert { columns: None } => Privileges::INSERT,
            ast::Action::Update { columns: None } => Privileges::UPDATE,
            ast::Action::Delete => Privileges::DELETE,
            ast::Action::Truncate => Privileges::TRUNCATE,
            ast::Action::References { columns: None } => Privileges::REFERENCES,
            ast::Action::Create { obj_type: None } => Privileges::CREATE,
            // Every role has it, and none can lose it.
            ast::Action::Usage
                if (relation, direction) == (spaces::PUBLIC_SCHEMA, Direction::Grant) =>
            {
                Privileges::empty()
            }
            other => return Err(SqlError::unsupported(format_args!("the privilege {other}"))),
        };
        if !possible.contains(privilege) {
            let message = format!("invalid privilege type {action} for this object");
            return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        Ok(named | privilege)
    })
}
