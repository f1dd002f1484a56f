//! The parts of a superuser's work that other roles can be given. None of them reads a row.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Role, RoleId};

/// What a role can be granted, and its members inherit. Roles' records have these names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    PlaceHold,
    ReleaseHold,
    /// Seeing other roles' sessions, without the constants of their statements.
    Monitor,
}

impl Duty {
    /// The procedure or the predefined role that it is granted as.
    pub const fn name(self) -> &'static str {
        match self {
            Self::PlaceHold => "daybook.place_hold",
            Self::ReleaseHold => "daybook.release_hold",
            Self::Monitor => "pg_monitor",
        }
    }
}

impl Role {
    /// Whether it has been given any such work in its own name.
    pub fn has_any_duty(&self) -> bool {
        self.creates_roles || !self.duties.is_empty() || !self.administers.is_empty()
    }
}

impl Catalog {
    pub fn has_duty(&self, role: RoleId, duty: Duty) -> bool {
        self.is_superuser(role) || self.inherits_from(role, |it| it.duties.contains(&duty))
    }

    /// Whether it may grant and revoke membership of `group`.
    pub fn administers(&self, role: RoleId, group: RoleId) -> bool {
        self.is_superuser(role)
            || !self.is_superuser(group)
                && self.inherits_from(role, |it| it.administers.contains(&group))
    }

    pub fn creates_roles(&self, role: RoleId) -> bool {
        self.role(role).is_some_and(|role| role.superuser || role.creates_roles)
    }

    /// Whether the role, or any whose privileges it has, passes the test.
    pub fn inherits_from(&self, role: RoleId, test: impl Fn(&Role) -> bool) -> bool {
        let passes = |id| self.role(id).is_some_and(&test);
        self.role(role).is_some_and(|role| self.any_inherited(role, passes))
    }

    pub fn has_members(&self, group: RoleId) -> bool {
        self.roles().any(|role| role.member_of.contains(&group))
    }

    /// Whether any record but its own names the role: as a group, an owner, a grantee or in a policy.
    pub fn refers_to(&self, role: RoleId) -> bool {
        let mut policies = self.securities().flat_map(|(_, security)| &security.policies);
        self.has_members(role)
            || self.accesses().any(|(_, it)| it.reader() == role || !it.given_to(role).is_empty())
            || self.roles().flat_map(|it| &it.defaults).any(|it| it.grants.contains_key(&role))
            || policies.any(|policy| policy.roles.contains(&role))
    }
}
