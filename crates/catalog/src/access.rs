//! Roles, and what each may do. Always ask today's catalog, whatever position is read.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use daybook_format::{Space, Timestamp};
use daybook_value::{SqlError, SqlState};
use serde::{Deserialize, Serialize};

use crate::{
    Catalog, ClusterKey, DefaultGrants, Duty, Grants, LoginMethod, Relation, Verifier, View, spaces,
};

/// Names a role for good: a new role with an old name gets none of its grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoleId(pub u32);

impl RoleId {
    /// Stands for every role in a grant.
    pub const PUBLIC: Self = Self(0);
    /// Made by the first entry. It cannot be dropped, or lose its login or its powers.
    pub const ADMINISTRATOR: Self = Self(1);
    /// Owns a dropped relation that has been revoked from its owner. No role has this id.
    pub const NOBODY: Self = Self(u32::MAX);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    pub id: RoleId,
    /// Never changes, because entries name their actor by it.
    pub name: String,
    pub login: bool,
    /// How many times it has lost `LOGIN` or changed its login method. Each time ends its sessions
    /// and passes for good.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub lockouts: u64,
    /// `VALID UNTIL`: from then on it cannot log in. It needs cluster version 8, as does the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub valid_until: Option<Timestamp>,
    /// The most sessions that it may have on one projection, unless it is a superuser.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub connection_limit: Option<u32>,
    pub superuser: bool,
    /// `BYPASSRLS`. Members do not inherit it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bypasses_policies: bool,
    /// `CREATEROLE`. Members do not inherit it. It needs cluster version 8, as do the next three.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub creates_roles: bool,
    /// The role that made it, unless that was a superuser.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_by: Option<RoleId>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub duties: BTreeSet<Duty>,
    /// The groups on which it has `ADMIN OPTION`. Invariant: each is in `member_of`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub administers: BTreeSet<RoleId>,
    /// From [`ClusterKey::seal`]. A role without one has no password. In a catalog it may be
    /// out of date: see [`Role::with_current_password`].
    pub sealed_verifier: Option<String>,
    /// The roles that it may act as. Invariant: there is no cycle.
    pub member_of: BTreeSet<RoleId>,
    /// `NOINHERIT`: it has their privileges only after `SET ROLE`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inherits_nothing: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub defaults: Vec<DefaultGrants>,
    /// Values that its sessions start with, by setting.
    pub settings: BTreeMap<String, String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Role {
    /// A role with no login and no powers.
    pub fn new(id: RoleId, name: String) -> Self {
        Self {
            id,
            name,
            login: false,
            lockouts: 0,
            valid_until: None,
            connection_limit: None,
            superuser: false,
            bypasses_policies: false,
            creates_roles: false,
            created_by: None,
            duties: BTreeSet::new(),
            administers: BTreeSet::new(),
            sealed_verifier: None,
            member_of: BTreeSet::new(),
            inherits_nothing: false,
            defaults: Vec::new(),
            settings: BTreeMap::new(),
        }
    }

    pub fn read_log_mode(&self) -> ReadLogMode {
        let named = self.settings.get(ReadLogMode::SETTING);
        named.and_then(|name| ReadLogMode::parse(name).ok()).unwrap_or_default()
    }

    pub fn read_rate(&self) -> Option<ReadRate> {
        ReadRate::parse(self.settings.get(ReadRate::SETTING)?).ok()?
    }

    /// What to check a login against, or `None` if the role cannot log in by password.
    pub fn verifier(&self, key: &ClusterKey) -> Option<Verifier> {
        let uses_password = self.login && self.login_method() == LoginMethod::Scram;
        key.open(&self.name, self.sealed_verifier.as_deref().filter(|_| uses_password)?)
    }
}

/// The most reads and refusals that one projection records for a role in a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadRate(pub NonZeroU32);

impl ReadRate {
    pub const SETTING: &str = "daybook.read_rate";

    /// `None` for 0, which means no cap.
    pub fn parse(text: &str) -> Result<Option<Self>, SqlError> {
        let rate = text.parse().map_err(|_| {
            let name = Self::SETTING;
            SqlError::invalid_parameter(format!(
                "{name} must be a whole number of reads a second, or 0 for no cap"
            ))
        })?;
        Ok(NonZeroU32::new(rate).map(Self))
    }
}

/// How a role's reads are recorded, from the weakest way to the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadLogMode {
    /// No record of reads. Never the default, since nobody can then say who read what. It gave
    /// 64,900 lookups a second against `Batched`'s 51,300. Set it only for a role whose reads need
    /// no audit. See `journal/read-log.md`.
    Off,
    /// Written before the answer, and committed soon after it. Not the default, since a power cut
    /// loses records. It gave three times `Synced`'s closed-loop lookups. Set it for a role that
    /// needs that rate, and whose records may be lost. See `journal/read-log.md`.
    Batched,
    /// Synced before the answer, and committed soon after it. Not the default, since a lost disk
    /// loses records. It spares each read a commit: 0.3.0 had it, and a median lookup of 1.1 ms
    /// against 5.1. Set it for a role that must read while the log cannot write. See
    /// `journal/bugs/S3-default-trusted-one-disk.md`.
    Synced,
    /// Committed before the answer.
    #[default]
    Strict,
}

impl ReadLogMode {
    pub const SETTING: &str = "daybook.read_log";

    pub fn parse(name: &str) -> Result<Self, SqlError> {
        let modes = [
            ("off", Self::Off),
            ("batched", Self::Batched),
            ("synced", Self::Synced),
            ("strict", Self::Strict),
        ];
        let found = modes.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        found.map(|(_, mode)| mode).ok_or_else(|| {
            SqlError::invalid_parameter(format!(
                "{} must be strict, synced, batched or off",
                Self::SETTING
            ))
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u8);

bitflags::bitflags! {
    impl Privileges: u8 {
        /// Covers the past too: `AS OF`, `history()` and `diff()`.
        const SELECT = 1;
        const INSERT = 2;
        const UPDATE = 4;
        const DELETE = 8;
        const TRUNCATE = 16;
        const REFERENCES = 32;
        /// On a schema: making tables and views. On the database: making schemas.
        const CREATE = 64;
        /// On a schema: naming what is in it.
        const USAGE = 128;
    }
}

impl Privileges {
    pub const ON_SCHEMA: Self = Self::CREATE.union(Self::USAGE);
    pub const ON_COLUMN: Self = Self::ON_TABLE.difference(Self::DELETE.union(Self::TRUNCATE));
    pub const ON_TABLE: Self = Self::all().difference(Self::ON_SCHEMA);
}

/// Who may use one table, view or schema. It outlives the table, because the table's past does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub owner: RoleId,
    /// The schema that a relation is in, or was dropped in.
    #[serde(default = "first_schema", skip_serializing_if = "is_first_schema")]
    pub schema: Space,
    /// The role whose privileges a view reads with, if that is not its owner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads_as: Option<RoleId>,
    pub grants: Grants,
    /// Those on single columns of a table, by cell. Invariant: none is empty.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<u16, Grants>,
    /// The last name of a dropped table or view.
    pub dropped_as: Option<String>,
    /// Whether it is a dropped view that had more than one query.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_replaced: bool,
}

fn first_schema() -> Space {
    spaces::PUBLIC_SCHEMA
}

fn is_first_schema(schema: &Space) -> bool {
    *schema == first_schema()
}

impl Access {
    pub fn owned_by(owner: RoleId) -> Self {
        Self {
            owner,
            schema: first_schema(),
            reads_as: None,
            grants: BTreeMap::new(),
            columns: BTreeMap::new(),
            dropped_as: None,
            was_replaced: false,
        }
    }

    /// Whether the owner has been set since `old`, to another role or to adopt a view.
    pub(crate) fn is_given_since(&self, old: &Self) -> bool {
        self.owner != old.owner || old.reads_as.is_some() && self.reads_as.is_none()
    }

    /// The role whose privileges a view reads its sources with.
    pub fn reader(&self) -> RoleId {
        self.reads_as.unwrap_or(self.owner)
    }

    /// What a role holds in its own name, as the owner or by a grant, even one on a single column.
    pub fn given_to(&self, role: RoleId) -> Privileges {
        match role == self.owner {
            true => Privileges::all(),
            false => self
                .columns
                .values()
                .chain([&self.grants])
                .filter_map(|it| it.get(&role).copied())
                .collect(),
        }
    }
}

impl Catalog {
    pub fn is_superuser(&self, role: RoleId) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    /// Whether `role` is `group`, or a member of it through any chain.
    pub fn is_member(&self, role: RoleId, group: RoleId) -> bool {
        self.role(role).is_some_and(|role| {
            role.member_of.contains(&group) || self.any_group(role, |_| true, |it| it == group)
        })
    }

    /// The same through a chain that passes privileges on.
    pub fn inherits(&self, role: RoleId, group: RoleId) -> bool {
        self.role(role).is_some_and(|role| self.any_inherited(role, |inherited| inherited == group))
    }

    /// `pg_has_role`, whose list of `kinds` has `MEMBER`, `SET` or `USAGE`.
    pub fn has_role(&self, role: RoleId, group: &str, kinds: &str) -> Result<bool, SqlError> {
        /// PostgreSQL 15 always has these, so tools ask about them.
        const PREDEFINED: &str = "pg_checkpoint pg_database_owner pg_execute_server_program \
            pg_monitor pg_read_all_data pg_read_all_settings pg_read_all_stats pg_read_server_files \
            pg_signal_backend pg_stat_scan_tables pg_write_all_data pg_write_server_files";
        let Some(group) = self.role_named(group) else {
            if PREDEFINED.split(' ').any(|it| it == group) {
                let is_plain = !kinds.to_ascii_lowercase().contains(" option");
                let monitors = || self.has_duty(role, Duty::Monitor);
                return Ok(group == Duty::Monitor.name() && is_plain && monitors());
            }
            let message = format!("role \"{group}\" does not exist");
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        };
        kinds.split(',').try_fold(self.is_superuser(role), |has, kind| {
            match &*kind.trim().to_ascii_lowercase() {
                "member" | "set" => Ok(has || self.is_member(role, group.id)),
                "usage" => Ok(has || self.inherits(role, group.id)),
                other if other.ends_with(" option") => Ok(has || self.administers(role, group.id)),
                _ => Err(SqlError::invalid_parameter(format!(
                    "unrecognized privilege type: \"{kind}\""
                ))),
            }
        })
    }

    /// Whether [`Catalog::has_role`] still holds for a role wherever it did `then`.
    pub fn keeps_roles(&self, then: &Self, role: RoleId) -> bool {
        let is_lost = |group| {
            !self.is_member(role, group)
                || then.inherits(role, group) && !self.inherits(role, group)
                || then.administers(role, group) && !self.administers(role, group)
        };
        let monitors = |it: &Self| it.has_duty(role, Duty::Monitor);
        let has_lost = |was: &Role| {
            was.superuser
                || monitors(then) && !monitors(self)
                || then.any_group(was, |_| true, is_lost)
        };
        self.is_superuser(role) || !then.role(role).is_some_and(has_lost)
    }

    /// Whether a session of `login` may take the role. `SUPERUSER` never comes by membership.
    pub fn may_act_as(&self, login: RoleId, role: RoleId) -> bool {
        self.role(role).is_some_and(|role| {
            self.is_superuser(login) || !role.superuser && self.is_member(login, role.id)
        })
    }

    /// Who may alter a relation.
    pub fn owner(&self, relation: Space) -> RoleId {
        self.access(relation).map_or(RoleId::ADMINISTRATOR, |access| access.owner)
    }

    /// See [`Access::reader`].
    pub fn reader(&self, view: Space) -> RoleId {
        self.access(view).map_or(RoleId::ADMINISTRATOR, Access::reader)
    }

    pub fn is_dropped(&self, relation: Space) -> bool {
        self.access(relation).is_some_and(|access| access.dropped_as.is_some())
    }

    pub fn owns(&self, role: RoleId, relation: Space) -> bool {
        self.is_superuser(role) || self.inherits(role, self.owner(relation))
    }

    /// Whether `view`, from any position, may show what its grants no longer stand for.
    pub fn has_replaced(&self, view: &View, uses_zone: bool) -> bool {
        match self.relation_by_id(view.id).and_then(Relation::as_view) {
            Some(today) => {
                let is_in_other_zone = uses_zone && today.zone_name() != view.zone_name();
                today.was_replaced
                    && (is_in_other_zone
                        || !today.has_query_of(view)
                        || today.may_have_rebound(view))
            }
            None => self.access(view.id).is_some_and(|access| access.was_replaced),
        }
    }

    /// Visits `role` and each role that it inherits, until `found` says to stop.
    pub(crate) fn any_inherited(&self, role: &Role, found: impl FnMut(RoleId) -> bool) -> bool {
        self.any_group(role, |member| !member.inherits_nothing, found)
    }

    /// The same for the groups of each member that it `passes`.
    fn any_group(
        &self,
        role: &Role,
        passes: impl Fn(&&Role) -> bool,
        mut found: impl FnMut(RoleId) -> bool,
    ) -> bool {
        if !passes(&role) {
            return found(role.id);
        }
        // Most checks end here, without allocating.
        if found(role.id) || role.member_of.iter().any(|&group| found(group)) {
            return true;
        }
        let mut seen = role.member_of.clone();
        let mut waiting: Vec<RoleId> = seen.iter().copied().collect();
        while let Some(member) = waiting.pop() {
            for &group in
                self.role(member).filter(&passes).into_iter().flat_map(|member| &member.member_of)
            {
                if seen.insert(group) {
                    if found(group) {
                        return true;
                    }
                    waiting.push(group);
                }
            }
        }
        false
    }
}
