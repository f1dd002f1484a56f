//! `GRANT` and `REVOKE` of a role, with `ADMIN OPTION`.
//!
//! Only a superuser gives or takes that option. So no membership rests on another, and `CASCADE`
//! has nothing to follow.

use daybook_catalog::{Duty, RoleId};
use daybook_query::identifier;
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::Editor;
use super::grants::Direction;
use super::roles::{edit, no_role};
use crate::errors::{denied, refuse_if};

const OTHER_OPTION: &str = "an option on a membership, other than ADMIN OPTION,";

/// What a statement grants or revokes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Membership,
    AdminOption,
}

impl Editor<'_, '_> {
    pub(super) fn grant_role(&mut self, grant: &ast::GrantRole) -> Result<()> {
        let ast::GrantRole { roles, grantees, options, granted_by } = grant;
        let is_admin = |it: &ast::RoleGrantOption| {
            identifier(&it.name) == "admin" && it.value != ast::RoleGrantOptionValue::False
        };
        refuse_if(!options.iter().all(is_admin) || granted_by.is_some(), OTHER_OPTION)?;
        let part = if options.is_empty() { Part::Membership } else { Part::AdminOption };
        for member in self.members(grantees)? {
            roles.iter().try_for_each(|group| self.join(member, group, part))?;
        }
        Ok(())
    }

    pub(super) fn revoke_role(&mut self, revoke: &ast::RevokeRole) -> Result<()> {
        let ast::RevokeRole { option_for, roles, grantees, granted_by, cascade: _ } = revoke;
        let is_other = option_for.as_ref().is_some_and(|it| identifier(it) != "admin");
        refuse_if(is_other || granted_by.is_some(), OTHER_OPTION)?;
        let part = if option_for.is_none() { Part::Membership } else { Part::AdminOption };
        for member in self.members(grantees)? {
            roles.iter().try_for_each(|group| self.leave(member, group, part))?;
        }
        Ok(())
    }

    fn members(&self, written: &[ast::Grantee]) -> Result<Vec<RoleId>> {
        let member = |written| match self.grantee(written)? {
            RoleId::PUBLIC => Err(no_role("public")),
            member => Ok(member),
        };
        written.iter().map(member).collect()
    }

    pub(super) fn join(&mut self, member: RoleId, group: &ast::Ident, part: Part) -> Result<()> {
        let Some(group) = self.administered(group, part)? else {
            return self.change_duty(Direction::Grant, member, Duty::Monitor);
        };
        if self.catalog.is_member(group, member) {
            let message = "a role cannot be a member of itself, directly or through others";
            return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        edit(&mut self.catalog, member, |member| member.member_of.insert(group));
        if part == Part::AdminOption {
            // 0.6.0 could not revoke it.
            self.require_eighth_version("ADMIN OPTION")?;
            edit(&mut self.catalog, member, |member| member.administers.insert(group));
        }
        // A restrictive policy may now apply to it.
        if self.before.role(member).is_some() && self.catalog.has_row_security() {
            self.follow_up().everywhere = true;
        }
        Ok(())
    }

    fn leave(&mut self, member: RoleId, group: &ast::Ident, part: Part) -> Result<()> {
        let Some(group) = self.administered(group, part)? else {
            return self.change_duty(Direction::Revoke, member, Duty::Monitor);
        };
        if self.catalog.role(member).is_some_and(|it| it.administers.contains(&group)) {
            self.require_superuser("revoke a membership that has ADMIN OPTION")?;
            edit(&mut self.catalog, member, |member| member.administers.remove(&group));
        }
        if part == Part::Membership {
            edit(&mut self.catalog, member, |member| member.member_of.remove(&group));
        }
        Ok(())
    }

    /// The group of that name, if the current role may change who has this part of it.
    /// `None` stands for `pg_monitor`, which has no record of its own.
    fn administered(&self, written: &ast::Ident, part: Part) -> Result<Option<RoleId>> {
        if part == Part::AdminOption {
            self.require_superuser("grant or revoke ADMIN OPTION")?;
        }
        let name = identifier(written);
        if name == Duty::Monitor.name() {
            self.require_superuser("grant or revoke pg_monitor")?;
            return refuse_if(part == Part::AdminOption, "ADMIN OPTION on pg_monitor")
                .map(|()| None);
        }
        let group = self.role(written)?.id;
        if self.before.administers(self.run.role, group) {
            return Ok(Some(group));
        }
        Err(denied(format!(
            "permission denied: it takes ADMIN OPTION to grant or revoke \"{name}\""
        )))
    }
}
