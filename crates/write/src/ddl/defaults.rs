//! `ALTER DEFAULT PRIVILEGES`.

use daybook_catalog::{DefaultGrants, NewObjects, Privileges, Role, RoleId};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast::{
    self, AlterDefaultPrivilegesOperation as Op, DefaultPrivilegesObjectType as Kind,
    DefaultPrivilegesOption,
};

use super::Editor;
use super::grants::{Direction, privileges_among};
use crate::errors::refuse_if;
use crate::names;

impl Editor<'_, '_> {
    pub(super) fn alter_defaults(&mut self, alter: &ast::AlterDefaultPrivileges) -> Result<()> {
        let (direction, privileges, kind, grantees) = match &alter.operation {
            Op::Grant { privileges, object_type, grantees, with_grant_option: false } => {
                (Direction::Grant, privileges, object_type, grantees)
            }
            Op::Revoke {
                grant_option_for: false,
                privileges,
                object_type,
                grantees,
                cascade: _,
            } => (Direction::Revoke, privileges, object_type, grantees),
            _ => return Err(SqlError::unsupported("WITH GRANT OPTION or GRANT OPTION FOR")),
        };
        let (mut owners, mut schemas) = (Vec::new(), Vec::new());
        for option in &alter.options {
            match option {
                DefaultPrivilegesOption::ForRole(all) if owners.is_empty() => {
                    owners = all.iter().map(|it| Ok(self.role(it)?.id)).collect::<Result<_>>()?;
                }
                DefaultPrivilegesOption::InSchema(all) if schemas.is_empty() => {
                    let within = |it| {
                        Ok(NewObjects::TablesIn(
                            names::schema(&self.catalog, &names::bare(it)?)?.id,
                        ))
                    };
                    schemas = all.iter().map(within).collect::<Result<_>>()?;
                }
                _ => return Err(SqlError::syntax("conflicting or redundant options")),
            }
        }
        owners.extend(owners.is_empty().then_some(self.run.role));
        if !owners.iter().all(|&owner| self.catalog.inherits(self.run.role, owner)) {
            self.require_superuser(
                "change the default privileges of a role that one is not a member of",
            )?;
        }
        let grantees: Vec<_> = grantees.iter().map(|it| self.grantee(it)).collect::<Result<_>>()?;
        let (everywhere, possible) = match (kind, direction) {
            (Kind::Tables, _) => (NewObjects::Tables, Privileges::ON_TABLE),
            (Kind::Schemas, _) if schemas.is_empty() => {
                (NewObjects::Schemas, Privileges::ON_SCHEMA)
            }
            (Kind::Schemas, _) => return Err(invalid("cannot use IN SCHEMA with ON SCHEMAS")),
            (Kind::Sequences, Direction::Grant) => return self.grant_on_sequences(privileges, &[]),
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "this default privilege on {kind}"
                )));
            }
        };
        schemas.extend(schemas.is_empty().then_some(everywhere));
        let (changed, on_columns) = privileges_among(possible, privileges)?;
        if !on_columns.is_empty() {
            return Err(invalid("default privileges cannot be set for columns"));
        }
        for id in owners {
            refuse_if(
                direction == Direction::Revoke && grantees.contains(&id),
                "revoking from the owner",
            )?;
            let mut owner = self.catalog.role(id).expect("it was looked up").clone();
            for &on in &schemas {
                if owner.defaults.iter().all(|it| it.on != on) {
                    owner.defaults.push(DefaultGrants { on, grants: <_>::default() });
                }
                for DefaultGrants { grants, .. } in
                    owner.defaults.iter_mut().filter(|it| it.on == on)
                {
                    for &grantee in grantees.iter().filter(|&&it| it != id) {
                        grants
                            .entry(grantee)
                            .or_default()
                            .set(changed, direction == Direction::Grant);
                    }
                }
            }
            self.catalog.put_role(retained(owner, |_, _| true));
        }
        Ok(())
    }

    /// Of every role. `keeps` is given what each is on, and its grantee.
    pub(super) fn retain_default_grants(&mut self, keeps: impl Fn(NewObjects, RoleId) -> bool) {
        let owners = self.catalog.roles().filter(|role| !role.defaults.is_empty());
        for owner in Vec::from_iter(owners.cloned()) {
            self.catalog.put_role(retained(owner, &keeps));
        }
    }
}

fn retained(mut owner: Role, keeps: impl Fn(NewObjects, RoleId) -> bool) -> Role {
    owner.defaults.retain_mut(|DefaultGrants { on, grants }| {
        grants.retain(|&grantee, held| !held.is_empty() && keeps(*on, grantee));
        !grants.is_empty()
    });
    owner
}

fn invalid(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_GRANT_OPERATION, message)
}
