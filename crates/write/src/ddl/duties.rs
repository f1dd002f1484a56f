//! Granting duties, and what a role with `CREATEROLE` may do to others.
//!
//! Whoever decides how a role logs in can become that role. So `CREATEROLE` decides that only for
//! its own new roles, while they have nothing worth taking. Any other it can only shut out.

use daybook_catalog::{Duty, LoginMethod, Role, RoleId};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::Editor;
use super::grants::Direction;
use super::roles::edit;
use crate::errors::{denied, refuse_if};
use crate::names;

impl Editor<'_, '_> {
    /// `EXECUTE` on the procedures that place and release holds.
    pub(super) fn change_on_procedures(
        &mut self,
        direction: Direction,
        privileges: &ast::Privileges,
        procedures: &[ast::FunctionDesc],
        grantees: &[RoleId],
    ) -> Result<()> {
        self.require_superuser("grant or revoke a procedure")?;
        if let ast::Privileges::Actions(actions) = privileges
            && let Some(other) =
                actions.iter().find(|it| !matches!(it, ast::Action::Execute { .. }))
        {
            let message = format!("invalid privilege type {other} for a procedure");
            return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        let is_to_all = direction == Direction::Grant && grantees.contains(&RoleId::PUBLIC);
        refuse_if(is_to_all, "granting a procedure to PUBLIC")?;
        for procedure in procedures {
            let (schema, name) = names::split(&procedure.name)?;
            let name = format!("{}.{name}", schema.unwrap_or_default());
            let duty =
                [Duty::PlaceHold, Duty::ReleaseHold].into_iter().find(|it| it.name() == name);
            let duty = duty.ok_or_else(|| {
                SqlError::unsupported(format_args!("a grant on the procedure {}", procedure.name))
                    .with_hint("Only daybook.place_hold and daybook.release_hold take one.")
            })?;
            grantees.iter().try_for_each(|&role| self.change_duty(direction, role, duty))?;
        }
        Ok(())
    }

    pub(super) fn change_duty(
        &mut self,
        direction: Direction,
        role: RoleId,
        duty: Duty,
    ) -> Result<()> {
        if direction == Direction::Grant {
            // 0.6.0 could not revoke it.
            self.require_eighth_version(&format!("a grant of {}", duty.name()))?;
        }
        edit(&mut self.catalog, role, |role| match direction {
            Direction::Grant => role.duties.insert(duty),
            Direction::Revoke => role.duties.remove(&duty),
        });
        Ok(())
    }

    pub(super) fn require_createrole(&self, action: &str) -> Result<()> {
        if self.before.creates_roles(self.run.role) {
            return Ok(());
        }
        Err(denied(format!("permission denied: it takes CREATEROLE to {action}")))
    }

    /// Checks a change by a role that has `CREATEROLE`. Both versions have their current password.
    pub(super) fn check_managed_change(&self, old: &Role, new: &Role) -> Result<()> {
        if self.is_superuser() {
            return Ok(());
        }
        if old.superuser {
            return self.require_superuser("alter a superuser");
        }
        if new.sealed_verifier != old.sealed_verifier {
            return self.require_superuser("set another role's password");
        }
        let powers = |it: &Role| (it.superuser, it.bypasses_policies, it.creates_roles);
        if powers(new) != powers(old) {
            return self.require_superuser("change SUPERUSER, BYPASSRLS or CREATEROLE");
        }
        if self.is_own_new_role(old) || only_shuts_out(old, new) {
            return Ok(());
        }
        let message = format!("permission denied: CREATEROLE can only lock \"{}\"", old.name);
        Err(denied(message).with_hint(
            "It sets up a role that it has created, until that is granted anything. \
             After that, ask a superuser.",
        ))
    }

    /// Whether the current role made it, and nobody has given it anything since.
    fn is_own_new_role(&self, role: &Role) -> bool {
        let Role { login, lockouts, valid_until, connection_limit, inherits_nothing, .. } = *role;
        let mut settings = role.settings.clone();
        settings.retain(|name, _| name == LoginMethod::SETTING);
        let as_created = Role {
            settings,
            login,
            lockouts,
            valid_until,
            connection_limit,
            inherits_nothing,
            created_by: Some(self.run.role),
            ..Role::new(role.id, role.name.clone())
        };
        *role == as_created && !self.catalog.refers_to(role.id)
    }

    /// Dropping a group takes its members out of it, which may free them from a restrictive policy.
    pub(super) fn check_managed_drop(&self, role: RoleId) -> Result<()> {
        if self.catalog.is_superuser(role) {
            return self.require_superuser("drop a superuser");
        }
        if self.catalog.has_members(role) {
            return self.require_superuser("drop a role that has members");
        }
        Ok(())
    }
}

/// Whether `new` differs only in that it can log in less.
fn only_shuts_out(old: &Role, new: &Role) -> bool {
    fn is_within<T: Ord>(new: Option<T>, old: Option<T>) -> bool {
        old.is_none() || new.is_some() && new <= old
    }
    let Role { login, lockouts, valid_until, connection_limit, .. } = *new;
    *new == Role { login, lockouts, valid_until, connection_limit, ..old.clone() }
        && (old.login || !login)
        && is_within(valid_until, old.valid_until)
        && is_within(connection_limit, old.connection_limit)
}
