//! `SET ROLE`. It changes whose privileges and policies apply. The actor, the record of a read and the
//! request ids stay those of the role that logged in.

use daybook_catalog::{Catalog, Role, RoleId};
use daybook_format::ClusterVersion;
use daybook_value::{Result, SqlError, SqlState};

use super::Settings;
use crate::caller::Caller;

pub const ROLE: &str = "role";
const NONE: &str = "none";

/// A value of the setting that its session may have.
pub struct Taken {
    /// `None` for the role that logged in.
    id: Option<RoleId>,
    name: String,
    is_superuser: bool,
}

impl Caller {
    /// The role whose privileges and policies apply under these settings.
    #[inline]
    pub fn role_under(&self, settings: &Settings) -> RoleId {
        settings.role.unwrap_or(self.role)
    }

    pub fn role_to_take(&self, name: &str, today: &Catalog) -> Result<Taken> {
        if name == NONE {
            return Ok(Taken {
                id: None,
                name: name.into(),
                is_superuser: today.is_superuser(self.role),
            });
        }
        if !self.engine.0.has_version(ClusterVersion::SIXTH) {
            return Err(SqlError::unsupported("SET ROLE, before cluster version 6,")
                .with_hint("Finish the upgrade of every member."));
        }
        let Role { id, superuser, .. } = *today.role_named(name).ok_or_else(|| {
            SqlError::invalid_parameter(format!("role \"{name}\" does not exist"))
        })?;
        self.check_acting_as(id, today)?;
        Ok(Taken { id: Some(id), name: name.into(), is_superuser: superuser })
    }

    /// [`Caller::check_role`], and whether it may still act as `role`.
    pub fn check_acting_as(&self, role: RoleId, today: &Catalog) -> Result<()> {
        self.check_role(today)?;
        if role == self.role || today.may_act_as(self.role, role) {
            return Ok(());
        }
        let (message, hint) = match today.role(role) {
            Some(role) => (
                format!("permission denied to set role \"{}\"", role.name),
                "Only a role's members may take it, and only a superuser may take a superuser.",
            ),
            None => ("the role that was set has been dropped".into(), "Use RESET ROLE."),
        };
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(hint))
    }
}

impl Settings {
    pub fn take(&mut self, role: &Taken) {
        self.role = role.id;
        self.fix(ROLE, &role.name);
        self.fix("is_superuser", if role.is_superuser { "on" } else { "off" });
    }

    pub fn taken(&self) -> Taken {
        let text = |name| self.get(name).map_or("", |(_, value)| value);
        Taken { id: self.role, name: text(ROLE).into(), is_superuser: text("is_superuser") == "on" }
    }

    /// Call once a new session has its settings, among which the role is so far only a name.
    pub fn take_first_role(&mut self, caller: &Caller) -> Result<()> {
        let Taken { name, .. } = self.taken();
        if name != NONE {
            self.take(&caller.role_to_take(&name, &*caller.engine.0.local_catalog()?)?);
        }
        Ok(())
    }
}
