//! `CREATE`, `ALTER` and `DROP ROLE`.

use daybook_catalog::{
    Catalog, Change, LoginMethod, ReadRate, Role, RoleId, Verifier, is_portable_password,
};
use daybook_format::{ClusterVersion, Timestamp};
use daybook_query::identifier;
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, text};
use sqlparser::ast;

use super::Editor;
use super::memberships::Part;
use crate::errors::{denied, refuse_if};
use crate::limits::{self, MAX_PASSWORD_BYTES, MAX_ROLES};
use crate::{keys, names};

const RESERVED: [&str; 5] = ["public", "none", "current_role", "current_user", "session_user"];

impl Editor<'_, '_> {
    pub(super) fn create_role(&mut self, create: &ast::CreateRole) -> Result<()> {
        let ast::CreateRole {
            keyword: _,
            names: written,
            if_not_exists,
            login,
            inherit,
            bypassrls,
            password,
            superuser,
            create_db,
            create_role,
            replication,
            connection_limit,
            valid_until,
            in_role,
            in_group,
            role: members,
            user: users,
            admin,
            authorization_owner: None,
        } = create
        else {
            return Err(SqlError::unsupported("CREATE ROLE ... AUTHORIZATION"));
        };
        self.require_createrole("create a role")?;
        let [written] = written.as_slice() else {
            return Err(SqlError::syntax("CREATE ROLE takes one name"));
        };
        let name = names::bare(written)?;
        names::check_new(&name)?;
        if RESERVED.contains(&name.as_str()) || name.starts_with("pg_") {
            let message = format!("role name \"{name}\" is reserved");
            return Err(SqlError::new(SqlState::RESERVED_NAME, message));
        }
        if self.catalog.role_named(&name).is_some() {
            let message = format!("role \"{name}\" already exists");
            return self
                .skip_if(*if_not_exists, SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        limits::check(self.catalog.roles().len() + 1, MAX_ROLES, "a cluster", "roles")?;

        use ast::RoleOption as O;
        let options = [
            login.map(O::Login),
            inherit.map(O::Inherit),
            bypassrls.map(O::BypassRLS),
            password.clone().map(O::Password),
            superuser.map(O::SuperUser),
            create_db.map(O::CreateDB),
            create_role.map(O::CreateRole),
            replication.map(O::Replication),
            connection_limit.clone().map(O::ConnectionLimit),
            valid_until.clone().map(O::ValidUntil),
        ];
        let id = self.catalog.new_role_id();
        let created_by = (!self.is_superuser()).then_some(self.run.role);
        let (own_name, plain) = (ast::Ident::with_quote('"', &name), Role::new(id, name));
        let plain = Role { created_by, ..plain };
        let mut role = plain.clone();
        options.iter().flatten().try_for_each(|option| self.set_option(&mut role, option))?;
        self.check_managed_change(&plain, &role)?;
        self.catalog.put_role(role);
        for group in in_role.iter().chain(in_group) {
            self.join(id, group, Part::Membership)?;
        }
        for member in members.iter().chain(users) {
            self.join(self.role(member)?.id, &own_name, Part::Membership)?;
        }
        for member in admin {
            self.join(self.role(member)?.id, &own_name, Part::AdminOption)?;
        }
        Ok(())
    }

    pub(super) fn alter_role(
        &mut self,
        name: &ast::Ident,
        operation: &ast::AlterRoleOperation,
    ) -> Result<()> {
        let options = match operation {
            ast::AlterRoleOperation::WithOptions { options } => options,
            ast::AlterRoleOperation::RenameRole { .. } => {
                return Err(SqlError::unsupported("renaming a role")
                    .with_detail("Past entries name their actor by the role's name."));
            }
            _ => return self.alter_settings(name, operation),
        };
        let stored = self.role(name)?.clone();
        let old = stored.with_current_password(self.run.txn)?;
        let mut role = old.clone();
        let is_password = |option: &_| matches!(option, ast::RoleOption::Password(_));
        // With the password of a role that it has taken, it could log in as another actor.
        // Nor may one of those who share a role by their tokens leave a password in it.
        let is_own_password = options.iter().all(is_password)
            && [self.run.role, self.run.login] == [role.id; 2]
            && role.login_method() == LoginMethod::Scram;
        let is_managed =
            self.before.creates_roles(self.run.role) && !options.iter().any(is_password);
        if !is_own_password && !is_managed {
            self.require_superuser("alter a role, except for its own password")?;
        }
        options.iter().try_for_each(|option| self.set_option(&mut role, option))?;
        if is_managed {
            self.check_managed_change(&old, &role)?;
        }
        let is_whole = role.login && role.superuser && role.sealed_verifier.is_some();
        if role.id == RoleId::ADMINISTRATOR && !is_whole {
            return Err(denied("the administrator must keep LOGIN, SUPERUSER and a password"));
        }
        if role.id == RoleId::ADMINISTRATOR && role.valid_until.is_some() {
            return Err(denied("the administrator's login cannot expire"));
        }
        if options.iter().any(is_password) {
            let Change { key, value } = role.password_change();
            keys::set(self.run.txn, key, value)?;
        }
        role.lockouts += u64::from(stored.login && !role.login);
        self.catalog.put_role(Role { sealed_verifier: stored.sealed_verifier, ..role });
        Ok(())
    }

    /// Changes what a role's later sessions start with.
    fn alter_settings(
        &mut self,
        name: &ast::Ident,
        operation: &ast::AlterRoleOperation,
    ) -> Result<()> {
        use ast::AlterRoleOperation::{Reset, Set};
        use ast::{ResetConfig, SetConfigValue};
        let spelt = |name: &ast::ObjectName| name.to_string().replace('"', "").to_ascii_lowercase();
        let is_of_login = matches!(
            operation,
            Set { config_name: it, .. } | Reset { config_name: ResetConfig::ConfigName(it), .. }
                if spelt(it) == LoginMethod::SETTING
        );
        if !(is_of_login && self.before.creates_roles(self.run.role)) {
            self.require_superuser("change a role's settings")?;
        }
        let old = self.role(name)?.clone();
        let (mut role, recorded, cap) = (old.clone(), old.read_log_mode(), old.read_rate());
        match operation {
            Set { config_name, config_value: SetConfigValue::Value(value), in_database: None } => {
                let (setting, value) = (spelt(config_name), setting_text(value));
                (self.run.writer.check_setting)(&setting, &value)?;
                role.settings.insert(setting, value);
            }
            Set { config_name, config_value: SetConfigValue::Default, in_database: None }
            | Reset { config_name: ResetConfig::ConfigName(config_name), in_database: None } => {
                role.settings.remove(&spelt(config_name));
            }
            Reset { config_name: ResetConfig::ALL, in_database: None } => role.settings.clear(),
            _ => return Err(SqlError::unsupported("this form of ALTER ROLE")),
        }
        if role.read_log_mode() < recorded && role.id == self.run.login {
            return Err(denied("a role cannot weaken the recording of its own reads")
                .with_hint("Another superuser can."));
        }
        let is_lifted = cap.is_some_and(|cap| role.read_rate().is_none_or(|rate| rate > cap));
        if is_lifted && role.id == self.run.login {
            return Err(denied("a role cannot raise or lift its own rate of reads")
                .with_hint("Another superuser can."));
        }
        // 0.6.0 would pass over these settings, and answer at any rate or take a password.
        for setting in [ReadRate::SETTING, LoginMethod::SETTING] {
            if role.settings.contains_key(setting) {
                self.require_eighth_version(setting)?;
            }
        }
        if is_of_login {
            let with_password = |it: &Role| it.with_current_password(self.run.txn);
            self.check_managed_change(&with_password(&old)?, &with_password(&role)?)?;
        }
        if role.id == RoleId::ADMINISTRATOR && role.login_method() != LoginMethod::Scram {
            return Err(denied("the administrator must log in by its password"));
        }
        // So all that a role does while it takes tokens is by a person whom one has proved.
        role.lockouts += u64::from(role.login_method() != old.login_method());
        self.catalog.put_role(role);
        Ok(())
    }

    pub(super) fn require_eighth_version(&self, what: &str) -> Result<()> {
        if self.cluster_version()? >= Some(ClusterVersion::EIGHTH) {
            return Ok(());
        }
        Err(SqlError::unsupported(format!("{what}, before cluster version 8,"))
            .with_hint("Finish the upgrade of every member."))
    }

    fn set_option(&self, role: &mut Role, option: &ast::RoleOption) -> Result<()> {
        use ast::RoleOption as O;
        match option {
            O::Login(login) => role.login = *login,
            O::SuperUser(superuser) => role.superuser = *superuser,
            O::BypassRLS(bypasses) => {
                role.bypasses_policies = *bypasses;
            }
            O::Inherit(inherits) => {
                role.inherits_nothing = !inherits;
            }
            O::Password(password) => {
                let key = &self.run.writer.key;
                role.sealed_verifier = verifier(password)?.map(|new| key.seal(&role.name, &new));
            }
            // 0.6.0 would pass over these two, and let the role in.
            O::ValidUntil(time) => {
                role.valid_until = expiry(time, self.run.context.settings)?;
                role.valid_until.map_or(Ok(()), |_| self.require_eighth_version("VALID UNTIL"))?;
            }
            O::ConnectionLimit(number) => {
                role.connection_limit = connection_limit(number)?;
                if role.connection_limit.is_some() {
                    self.require_eighth_version("CONNECTION LIMIT")?;
                }
            }
            O::CreateRole(creates) => {
                role.creates_roles = *creates;
                if *creates {
                    self.require_eighth_version("CREATEROLE")?;
                }
            }
            // Every role is like this already.
            O::CreateDB(false) | O::Replication(false) => {}
            other => return Err(SqlError::unsupported(format_args!("the role option {other}"))),
        }
        Ok(())
    }

    pub(super) fn drop_role(&mut self, name: &ast::ObjectName, if_exists: bool) -> Result<()> {
        self.require_createrole("drop a role")?;
        let name = names::bare(name)?;
        let Some(id) = self.catalog.role_named(&name).map(|role| role.id) else {
            return self.skip_if(if_exists, no_role(&name));
        };
        if [self.run.role, self.run.login, RoleId::ADMINISTRATOR].contains(&id) {
            let message = "the current user and the administrator cannot be dropped";
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, message));
        }
        self.check_managed_drop(id)?;
        let relation = self.catalog.relations().find(|it| self.catalog.owner(it.id()) == id);
        let schema = self.catalog.schemas().find(|it| self.catalog.owner(it.id) == id);
        let relation = relation.map(|it| it.qualified_name().to_string());
        let owned = relation.or(schema.map(|it| format!("schema {}", it.name)));
        let policy = self.catalog.policies().find(|(_, policy)| policy.roles.contains(&id));
        let policy = policy.map(|(table, it)| {
            format!("target of policy {} on table {}", it.name, self.table(table).name)
        });
        if let Some(detail) = owned.map(|owned| format!("owner of {owned}")).or(policy) {
            let message =
                format!("role \"{name}\" cannot be dropped because some objects depend on it");
            return Err(
                SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message).with_detail(detail)
            );
        }
        forget(&mut self.catalog, id);
        self.retain_default_grants(|_, grantee| grantee != id);
        keys::set(self.run.txn, id.password_key(), None)?;
        Ok(())
    }

    pub(super) fn role_meant(&self, written: &ast::Owner) -> Result<RoleId> {
        match written {
            ast::Owner::Ident(name) => Ok(self.role(name)?.id),
            word => Ok(self.role(&ast::Ident::new(word.to_string()))?.id),
        }
    }

    pub(super) fn role(&self, name: &ast::Ident) -> Result<&Role> {
        let written = identifier(name);
        let found = match (written.as_str(), name.quote_style) {
            ("current_user" | "current_role", None) => self.catalog.role(self.run.role),
            ("session_user", None) => self.catalog.role(self.run.login),
            _ => self.catalog.role_named(&written),
        };
        found.ok_or_else(|| no_role(&written))
    }
}

fn setting_text(value: &ast::Expr) -> String {
    match value {
        ast::Expr::Identifier(word) => identifier(word),
        ast::Expr::Value(literal) if let Some(text) = literal.clone().into_string() => text,
        other => other.to_string(),
    }
}

/// `None` for never. No error here quotes the text, which may be a password in the wrong place.
fn expiry(written: &ast::Expr, context: &Context) -> Result<Option<Timestamp>> {
    let given = match written {
        ast::Expr::Value(literal) => literal.clone().into_string(),
        _ => None,
    };
    let given = given.ok_or_else(|| SqlError::syntax("VALID UNTIL takes a quoted time"))?;
    match text::parse(Type::TIMESTAMPTZ, &given, context) {
        Ok(Value::TimestampTz(time)) if time != daybook_value::Timestamp::INFINITY => {
            Ok(Some(time.into()))
        }
        Ok(_) => Ok(None),
        Err(error) => Err(SqlError::new(error.code, "the time after VALID UNTIL is not valid")
            .with_hint("Write it as '2030-01-31 18:00+01', or 'infinity' for never.")),
    }
}

/// `None` for -1.
fn connection_limit(written: &ast::Expr) -> Result<Option<u32>> {
    match written.to_string().parse::<i32>() {
        Ok(limit @ -1..) => Ok(limit.try_into().ok()),
        _ => Err(SqlError::invalid_parameter(
            "a connection limit must be a whole number, or -1 for none",
        )),
    }
}

pub(super) fn no_role(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
}

pub(super) fn edit(catalog: &mut Catalog, id: RoleId, change: impl FnOnce(&mut Role) -> bool) {
    if let Some(mut role) = catalog.role(id).cloned()
        && change(&mut role)
    {
        catalog.put_role(role);
    }
}

/// Removes a role with its grants and memberships. It stays the owner of what it dropped: a dropped
/// view still runs at earlier positions, and must not gain an heir's privileges.
fn forget(catalog: &mut Catalog, id: RoleId) {
    catalog.remove_role(id);
    let members = catalog.roles().filter(|role| role.member_of.contains(&id));
    for member in members.map(|role| role.id).collect::<Vec<_>>() {
        edit(catalog, member, |it| it.member_of.remove(&id) | it.administers.remove(&id));
    }
    let granting = catalog.accesses().filter(|(_, access)| !access.given_to(id).is_empty());
    for relation in granting.map(|(relation, _)| relation).collect::<Vec<_>>() {
        catalog.access_mut(relation).forget(id);
    }
}

/// No error here quotes the password.
fn verifier(password: &ast::Password) -> Result<Option<Verifier>> {
    let text = match password {
        ast::Password::NullPassword => return Ok(None),
        ast::Password::Password(ast::Expr::Value(literal)) => literal.clone().into_string(),
        ast::Password::Password(_) => None,
    };
    let text = text.ok_or_else(|| SqlError::syntax("a password must be a quoted string"))?;
    limits::check(text.len(), MAX_PASSWORD_BYTES, "a password", "bytes")?;
    let is_md5 = text
        .strip_prefix("md5")
        .is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit()));
    refuse_if(is_md5, "an MD5 password hash")?;
    if !is_portable_password(&text) {
        return Err(SqlError::invalid_parameter(
            "some drivers could not log in with this password",
        )
        .with_detail("They normalize its unusual characters in different ways.")
        .with_hint("Choose another."));
    }
    Ok((!text.is_empty()).then(|| Verifier::parse(&text).unwrap_or_else(|| Verifier::new(&text))))
}
