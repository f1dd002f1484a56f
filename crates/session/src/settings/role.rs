//! `SET ROLE`. It changes whose privileges and policies apply. The actor, the record of a read and the
//! request ids stay those of the role that logged in.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::{Catalog, Role, RoleId};
use daybook_value::{Result, SqlError, SqlState};

use super::Settings;
use crate::caller::Caller;

pub const ROLE: &str = "role";
const NONE: &str = "none";

/// A role that `SET ROLE` has taken. Clones share its id.
///
/// Until a role has committed, each run of its transaction may give it another id, and the last
/// one may by then be another role's. So each run finds it again.
#[derive(Clone, Debug)]
pub struct ActingRole(Arc<AtomicU32>);

impl ActingRole {
    /// No role has it.
    const DROPPED: RoleId = RoleId(u32::MAX - 1);

    fn new(id: RoleId) -> Self {
        Self(Arc::new(id.0.into()))
    }

    pub fn id(&self) -> RoleId {
        RoleId(self.0.load(Relaxed))
    }
}

impl Taken {
    pub fn is_missing_from(&self, catalog: &Catalog) -> bool {
        self.role.as_ref().is_some_and(|role| catalog.role(role.id()).is_none())
    }

    /// Call with a later run's catalog, as it is where the role was taken. Roles keep their names.
    pub fn find_again(&self, catalog: &Catalog) {
        let id = catalog.role_named(&self.name).map_or(ActingRole::DROPPED, |role| role.id);
        self.role.iter().for_each(|role| role.0.store(id.0, Relaxed));
    }
}

/// A value of the setting that its session may have.
pub struct Taken {
    /// `None` for the role that logged in.
    role: Option<ActingRole>,
    name: String,
    is_superuser: bool,
}

impl Caller {
    /// The role whose privileges and policies apply under these settings.
    #[inline]
    pub fn role_under(&self, settings: &Settings) -> RoleId {
        settings.role.as_ref().map_or(self.role, ActingRole::id)
    }

    /// The same, for whatever may outlast this run of the transaction.
    pub fn lasting_role(&self, settings: &Settings) -> ActingRole {
        settings.role.clone().unwrap_or_else(|| ActingRole::new(self.role))
    }

    pub fn role_to_take(&self, name: &str, today: &Catalog) -> Result<Taken> {
        if name == NONE {
            return Ok(Taken {
                role: None,
                name: name.into(),
                is_superuser: today.is_superuser(self.role),
            });
        }
        let Role { id, superuser, .. } = *today.role_named(name).ok_or_else(|| {
            SqlError::invalid_parameter(format!("role \"{name}\" does not exist"))
        })?;
        self.check_acting_as(id, today)?;
        Ok(Taken { role: Some(ActingRole::new(id)), name: name.into(), is_superuser: superuser })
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
        self.role.clone_from(&role.role);
        self.fix(ROLE, &role.name);
        self.fix("is_superuser", if role.is_superuser { "on" } else { "off" });
    }

    /// For a query that goes on reading this run of its transaction, whatever later runs do.
    pub fn with_role_of_this_run(self: &Arc<Self>) -> Arc<Self> {
        let Some(role) = &self.role else { return Arc::clone(self) };
        Arc::new(Self { role: Some(ActingRole::new(role.id())), ..Self::clone(self) })
    }

    pub fn acting_role(&self) -> Option<ActingRole> {
        self.role.clone()
    }

    /// That of the role which has been taken, if any.
    pub fn role_name(&self) -> Option<&str> {
        self.role.as_ref().and_then(|_| Some(self.get(ROLE).ok()?.1))
    }

    pub fn taken(&self) -> Taken {
        let text = |name| self.get(name).map_or("", |(_, value)| value);
        Taken {
            role: self.role.clone(),
            name: text(ROLE).into(),
            is_superuser: text("is_superuser") == "on",
        }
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
