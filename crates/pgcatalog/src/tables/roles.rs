//! Roles, and their grants. No password verifier is ever shown.

use daybook_catalog::{Privileges, Role, RoleId, spaces};
use daybook_format::Space;
use daybook_value::{Value, quote_identifier};

use super::{Declaration, Row, Rows, array, row};
use crate::Schema;
use crate::objects::{NAMESPACES, PUBLIC, oid_of, role_oid};

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_roles",
        oid: 12000,
        columns: "rolname name, rolsuper bool, rolinherit bool = t, rolcreaterole bool,
            rolcreatedb bool = f, rolcanlogin bool, rolreplication bool = f,
            rolconnlimit int4 = -1, rolpassword text = ********, rolvaliduntil timestamptz = null,
            rolbypassrls bool = f, rolconfig text[], oid oid",
        rows: |schema| Box::new(schema.roles().map(move |role| role_row(schema, role))),
    },
    Declaration {
        name: "pg_auth_members",
        oid: 1261,
        columns: "roleid oid, member oid, grantor oid = 10, admin_option bool = f",
        rows: memberships,
    },
    Declaration {
        name: "pg_namespace",
        oid: 2615,
        columns: "oid oid, nspname name, nspowner oid = 10, nspacl text[]",
        rows: |schema| {
            let acl = move |oid| (oid == PUBLIC).then(|| acl(schema, spaces::PUBLIC_SCHEMA));
            Box::new(NAMESPACES.into_iter().map(move |(oid, name)| row![oid, name, acl(oid)]))
        },
    },
    // Daybook's own, beneath `information_schema.table_privileges`.
    Declaration {
        name: "pg_table_grants",
        oid: 12001,
        columns: "relid oid, grantee name, privilege text",
        rows: table_grants,
    },
];

/// Each privilege's letter, in the order in which PostgreSQL writes them.
const LETTERS: [(Privileges, char); 7] = [
    (Privileges::INSERT, 'a'),
    (Privileges::SELECT, 'r'),
    (Privileges::UPDATE, 'w'),
    (Privileges::DELETE, 'd'),
    (Privileges::TRUNCATE, 'D'),
    (Privileges::REFERENCES, 'x'),
    (Privileges::CREATE, 'C'),
];

fn role_row(schema: Schema, role: &Role) -> Row {
    let settings = role.settings.iter().map(|(name, value)| format!("{name}={value}"));
    let is_shown = !role.settings.is_empty() && schema.acts_as(role.id);
    let settings = is_shown.then(|| array(settings));
    row![&*role.name, role.superuser, role.superuser, role.login, settings, role_oid(role.id)]
}

fn memberships(schema: Schema<'_>) -> Rows<'_> {
    let members = schema.catalog.roles().filter(move |role| schema.acts_as(role.id));
    Box::new(members.flat_map(move |member| {
        let groups = member.member_of.iter().filter(move |&&group| schema.acts_as(group));
        groups.map(|&group| row![role_oid(group), role_oid(member.id)])
    }))
}

/// The owner's privileges, then the grants: all of them for the owner, and for others their own.
fn grants(schema: Schema<'_>, relation: Space) -> impl Iterator<Item = (RoleId, Privileges)> {
    let (owner, owns) = (schema.catalog.owner(relation), schema.today.owns(schema.role, relation));
    let all = match relation {
        spaces::PUBLIC_SCHEMA => Privileges::CREATE,
        _ => Privileges::ON_TABLE,
    };
    let granted = schema.catalog.access(relation).into_iter().flat_map(|access| &access.grants);
    let shown =
        granted.filter(move |(role, _)| **role != owner && (owns || schema.acts_as(**role)));
    [(owner, all)].into_iter().chain(shown.map(|(&role, &held)| (role, held)))
}

/// An array of `grantee=letters/owner`, or NULL if nothing has been granted.
pub(super) fn acl(schema: Schema, relation: Space) -> Value {
    let name = |id| schema.catalog.role(id).map(|role| quote_identifier(&role.name));
    let owner = name(schema.catalog.owner(relation)).unwrap_or_default();
    let item = |(role, held): (RoleId, Privileges)| {
        let letters = LETTERS.iter().filter(|(one, _)| held.contains(*one)).map(|one| one.1);
        format!("{}={}/{owner}", name(role).unwrap_or_default(), String::from_iter(letters))
    };
    let items: Vec<_> = grants(schema, relation).map(item).collect();
    (items.len() > 1).then(|| array(items)).into()
}

fn table_grants(schema: Schema<'_>) -> Rows<'_> {
    Box::new(schema.relations().flat_map(move |relation| {
        let oid = oid_of(relation.id());
        grants(schema, relation.id()).flat_map(move |(role, held)| {
            let grantee = schema.catalog.role(role).map_or("PUBLIC", |role| &role.name);
            held.iter_names().map(move |(name, _)| row![oid, grantee, name])
        })
    }))
}
