//! The events that change who may do what: roles, passwords, owners, grants and row security.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::{
    Access, Catalog, Command, Condition, DefaultGrants, Duty, Grants, LoginMethod, NewObjects,
    Policy, Privileges, ReadLogMode, ReadRate, Role, RoleId, RowSecurity, spaces,
};
use daybook_format::{Entry, Space, Timestamp, Write};
use daybook_value::{Context, Type, text};

use super::facts::{Thing, compare, compare_parts};
use super::names::Sides;
use super::output::{Detail, Flow, Output, member};

pub(super) fn role(entry: &Entry<'_>, sides: Sides<'_>, id: RoleId, out: &mut Output<'_>) -> Flow {
    let roles = sides.both().map(|it| it.role(id));
    let name = sides.role_name(id).unwrap_or_default();
    let [old, new] = roles.map(|it| it.map(describe_role));
    compare(entry, name, [old.as_ref(), new.as_ref()], out)?;

    let [old, new] = roles.map(|it| it.map(|it| it.member_of.clone()).unwrap_or_default());
    for (kind, groups) in [("revoke role", &old - &new), ("grant role", &new - &old)] {
        for group in groups {
            let group = sides.role_name(group).unwrap_or_default();
            out.change(entry, kind, group, vec![member("member", name)])?;
        }
    }

    let [old, new] = roles.map(|it| it.map(|it| it.administers.clone()).unwrap_or_default());
    for (kind, groups) in [("revoke admin", &old - &new), ("grant admin", &new - &old)] {
        for group in groups {
            let group = sides.role_name(group).unwrap_or_default();
            out.change(entry, kind, group, vec![member("member", name)])?;
        }
    }

    let [old, new] = roles.map(|it| it.map(|it| it.duties.clone()).unwrap_or_default());
    for (kinds, duties) in
        [(["revoke", "revoke role"], &old - &new), (["grant", "grant role"], &new - &old)]
    {
        for duty in duties {
            if duty == Duty::Monitor {
                out.change(entry, kinds[1], duty.name(), vec![member("member", name)])?;
            } else {
                let privileges = member("privileges", vec!["EXECUTE"]);
                let detail = vec![member("on", "procedure"), member("grantee", name), privileges];
                out.change(entry, kinds[0], duty.name(), detail)?;
            }
        }
    }

    let [old, new] = roles.map(|it| it.map_or(&[][..], |it| &it.defaults));
    let is_new = |it: &&DefaultGrants| old.iter().all(|was| was.on != it.on);
    for &DefaultGrants { on, .. } in old.iter().chain(new.iter().filter(is_new)) {
        let grants = [old, new].map(|all| all.iter().find(|it| it.on == on).map(|it| &it.grants));
        let scope = match on {
            NewObjects::Tables => vec![member("on", "tables")],
            NewObjects::TablesIn(schema) => {
                vec![member("on", "tables"), member("schema", sides.object_name(schema))]
            }
            NewObjects::Schemas => vec![member("on", "schemas")],
        };
        let granting = Granting { entry, sides, object: name, scope };
        granting.compare(["revoke default", "grant default"], grants, out)?;
    }
    Ok(())
}

fn describe_role(role: &Role) -> Thing {
    let Role {
        login,
        valid_until,
        connection_limit,
        superuser,
        bypasses_policies,
        creates_roles,
        sealed_verifier,
        inherits_nothing,
        settings,
        id: _,
        name: _,
        lockouts: _,
        created_by: _,
        // These have events of their own.
        administers: _,
        duties: _,
        member_of: _,
        defaults: _,
    } = role;
    let in_utc =
        |time: Timestamp| text::to_string(Type::TIMESTAMPTZ, &time.into(), &Context::default());
    let thing = Thing::new("role")
        .with("login", *login)
        .with("valid_until", valid_until.map(in_utc))
        .with("connection_limit", *connection_limit)
        .with("superuser", *superuser)
        .with("bypassrls", *bypasses_policies)
        .with("createrole", *creates_roles)
        .with("noinherit", *inherits_nothing)
        .withholding("password", sealed_verifier.as_ref());
    settings.iter().fold(thing, |thing, (name, value)| match &**name {
        // These take only a number or one of a few words. Others, such as `app.patient`, take any text.
        LoginMethod::SETTING | ReadLogMode::SETTING | ReadRate::SETTING => {
            thing.with(name, value.to_ascii_lowercase())
        }
        _ => thing.withholding(name, Some(value)),
    })
}

/// `catalog` is the one after the entry.
pub(super) fn password(
    entry: &Entry<'_>,
    write: &Write<'_>,
    catalog: &Catalog,
    out: &mut Output<'_>,
) -> Flow {
    let (id, is_set) = RoleId::of_password(write)?;
    let kind = if is_set { "set password" } else { "remove password" };
    out.change(entry, kind, catalog.role(id).map_or("", |it| &it.name), Vec::new())
}

/// A relation or a schema, dropped or not, or one of Daybook's own tables.
pub(super) fn object(entry: &Entry<'_>, sides: Sides<'_>, id: Space, out: &mut Output<'_>) -> Flow {
    let name = &sides.object_name(id);
    owner(entry, sides, (id, name), out)?;
    grants(entry, sides, (id, name), out)?;
    row_security(entry, sides, (id, name), out)
}

fn class_of(sides: Sides<'_>, id: Space) -> &'static str {
    match id {
        spaces::DATABASE => "database",
        _ if sides.new.schema_by_id(id).is_some() => "schema",
        _ if sides.new.type_by_id(id).is_some() => "type",
        _ => "table",
    }
}

fn owner(
    entry: &Entry<'_>,
    sides: Sides<'_>,
    (id, name): (Space, &str),
    out: &mut Output<'_>,
) -> Flow {
    // The event that creates an object names its first owner.
    let is_new = id >= spaces::FIRST_USER && sides.old.access(id).is_none();
    if is_new || sides.new.access(id).is_none() {
        return Ok(());
    }
    let [old, new] = sides.both().map(|catalog| {
        let (owner, reader) = (catalog.owner(id), catalog.reader(id));
        let reader = Some(reader).filter(|&it| it != owner);
        Thing::new("owner").with_essence("owner", sides.role_name(owner), owner).with_essence(
            "reads_as",
            reader.and_then(|it| sides.role_name(it)),
            reader,
        )
    });
    let mut detail = new.changes_since(&old);
    if detail.is_empty() {
        return Ok(());
    }
    detail.push(member("on", class_of(sides, id)));
    out.change(entry, "alter owner", name, detail)
}

fn grants(
    entry: &Entry<'_>,
    sides: Sides<'_>,
    (id, object): (Space, &str),
    out: &mut Output<'_>,
) -> Flow {
    const KINDS: [&str; 2] = ["revoke", "grant"];
    let [old, new] = sides.both().map(|catalog| {
        let mut access = catalog.access(id).cloned().unwrap_or(Access::owned_by(RoleId::NOBODY));
        if catalog.unrecorded_schema().is_some_and(|it| it.id == id) {
            access.grants.entry(RoleId::PUBLIC).or_default().insert(Privileges::USAGE);
        }
        access
    });
    let on = member("on", class_of(sides, id));
    let whole = Granting { entry, sides, object, scope: vec![on.clone()] };
    whole.compare(KINDS, [Some(&old.grants), Some(&new.grants)], out)?;
    for cell in BTreeSet::from_iter(old.columns.keys().chain(new.columns.keys())) {
        let name = [sides.new, sides.old].into_iter().find_map(|catalog| {
            let table = catalog.table_by_id(id)?;
            Some(&*table.columns[table.place_of_cell(*cell)?].name)
        });
        let column = Granting { scope: vec![on.clone(), member("column", name)], ..whole };
        column.compare(KINDS, [&old, &new].map(|it| it.columns.get(cell)), out)?;
    }
    Ok(())
}

/// One list of grants.
struct Granting<'a> {
    entry: &'a Entry<'a>,
    sides: Sides<'a>,
    object: &'a str,
    /// What they are on.
    scope: Detail,
}

impl Granting<'_> {
    /// `kinds` are those of a loss and of a gain.
    fn compare(
        &self,
        kinds: [&str; 2],
        grants: [Option<&Grants>; 2],
        out: &mut Output<'_>,
    ) -> Flow {
        for &role in BTreeSet::from_iter(grants.into_iter().flatten().flat_map(Grants::keys)) {
            let [old, new] =
                grants.map(|it| it?.get(&role).copied()).map(Option::unwrap_or_default);
            for (kind, changed) in kinds.into_iter().zip([old - new, new - old]) {
                if changed.is_empty() {
                    continue;
                }
                let names = Vec::from_iter(changed.iter_names().map(|(name, _)| name));
                let own =
                    [member("grantee", self.sides.role_name(role)), member("privileges", names)];
                out.change(self.entry, kind, self.object, [&self.scope, &own[..]].concat())?;
            }
        }
        Ok(())
    }
}

fn row_security(
    entry: &Entry<'_>,
    sides: Sides<'_>,
    (id, name): (Space, &str),
    out: &mut Output<'_>,
) -> Flow {
    let unset = &RowSecurity::default();
    let both = sides.both().map(|it| it.security(id).unwrap_or(unset));
    let [old, new] =
        both.map(|RowSecurity { is_enabled, is_forced, policies: _, has_lapsed: _ }| {
            Thing::new("row security").with("enabled", *is_enabled).with("forced", *is_forced)
        });
    compare(entry, name, [Some(&old), Some(&new)], out)?;
    let policies = both.map(|security| {
        BTreeMap::from_iter(security.policies.iter().map(|it| (&it.name, policy(sides, it))))
    });
    compare_parts(entry, name, policies, out)
}

fn policy(sides: Sides<'_>, policy: &Policy) -> Thing {
    let Policy { name, command, is_restrictive, roles, using, check, comment } = policy;
    let command = match command {
        None => "ALL",
        Some(Command::Select) => "SELECT",
        Some(Command::Insert) => "INSERT",
        Some(Command::Update) => "UPDATE",
        Some(Command::Delete) => "DELETE",
    };
    let meaning = |it: &Condition| {
        let cells = Vec::from_iter(it.table.columns.iter().map(|&(cell, _)| cell));
        (it.sql.clone(), it.zone.clone(), cells, Vec::from_iter(it.sources.iter().map(|it| it.id)))
    };
    Thing::part("policy", name)
        .with("command", command)
        .with("restrictive", *is_restrictive)
        .with_essence("roles", Vec::from_iter(roles.iter().map(|&it| sides.role_name(it))), roles)
        .withholding("using", using.as_ref().map(meaning))
        .withholding("check", check.as_ref().map(meaning))
        .withholding("comment", comment.as_ref())
}
