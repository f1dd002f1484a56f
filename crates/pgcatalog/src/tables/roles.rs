//! Roles, and their grants. No password verifier is ever shown.

use daybook_catalog::{LoginMethod, NewObjects, PUBLIC, Privileges, Role, RoleId, spaces};
use daybook_format::Space;
use daybook_value::{SqlError, SqlState, Value};

use super::{Declaration, Row, Rows, array, row, rows};
use crate::Listing;
use crate::objects::{DEFAULT_GRANTS, class, oid_of, role_oid};

const ROLE: &str = "rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool,
    rolcreatedb bool = f, rolcanlogin bool, rolreplication bool = f,
    rolconnlimit int4, rolpassword text = ********, rolvaliduntil timestamptz,
    rolbypassrls bool, rolconfig text[], oid oid";

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_roles",
        oid: 12000,
        columns: ROLE,
        rows: |listing| rows(listing.roles().map(move |role| role_row(listing, role))),
    },
    Declaration {
        name: "pg_auth_members",
        oid: 1261,
        columns: "roleid oid, member oid, grantor oid = 10, admin_option bool",
        rows: memberships,
    },
    Declaration {
        name: "pg_namespace",
        oid: class::NAMESPACE,
        columns: "oid oid, nspname name, nspowner oid, nspacl text[]",
        rows: namespaces,
    },
    Declaration {
        name: "pg_db_role_setting",
        oid: 2964,
        columns: "setdatabase oid = 0, setrole oid, setconfig text[]",
        rows: |listing| {
            let row = move |role: &Role| Some(row![role_oid(role.id), settings(listing, role)?]);
            rows(listing.roles().filter_map(row))
        },
    },
    Declaration {
        name: "pg_authid",
        oid: 1260,
        columns: ROLE,
        rows: |_| {
            Err(SqlError::unsupported("reading pg_authid, which would have passwords,")
                .with_hint("Read pg_roles. For pg_dumpall, add --no-role-passwords."))
        },
    },
    // It is empty. But pg_dumpall reads it, and must not succeed with only some of the roles.
    Declaration {
        name: "pg_parameter_acl",
        oid: 6243,
        columns: "oid oid, parname text, paracl text[]",
        rows: |listing| match listing.today.is_superuser(listing.role) {
            true => rows([]),
            false => {
                let message = "only a superuser may list all roles and their privileges";
                Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
            }
        },
    },
    // Daybook's own, beneath `information_schema.table_privileges`.
    Declaration {
        name: "pg_table_grants",
        oid: 12001,
        columns: "relid oid, grantee name, privilege text",
        rows: table_grants,
    },
    // The same beneath `column_privileges`.
    Declaration {
        name: "pg_column_grants",
        oid: 12003,
        columns: "relid oid, attnum int2, grantee name, privilege text",
        rows: column_grants,
    },
    // Daybook's own: who has `pg_monitor`, or may place or release holds.
    Declaration { name: "pg_duties", oid: 12061, columns: "rolname name, duty text", rows: duties },
    Declaration {
        name: "pg_default_acl",
        oid: 826,
        columns: "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl text[]",
        rows: default_grants,
    },
];

fn settings(listing: Listing, role: &Role) -> Option<Value> {
    let acts_as = listing.acts_as(role.id);
    let is_shown = |name: &str| acts_as || name == LoginMethod::SETTING && listing.manages_roles();
    let shown = role.settings.iter().filter(|(name, _)| is_shown(name));
    let shown = Vec::from_iter(shown.map(|(name, value)| format!("{name}={value}")));
    (!shown.is_empty()).then(|| array(shown))
}

fn role_row(listing: Listing, role: &Role) -> Row {
    let settings = settings(listing, role);
    row![
        &*role.name,
        role.superuser,
        !role.inherits_nothing,
        role.superuser || role.creates_roles,
        role.login,
        role.connection_limit.map_or(-1, i64::from),
        role.valid_until,
        role.bypasses_policies,
        settings,
        role_oid(role.id)
    ]
}

fn memberships(listing: Listing<'_>) -> Rows<'_> {
    rows(listing.catalog.roles().flat_map(move |member| {
        let is_known = move |&&group: &&RoleId| {
            listing.oversees(group) || listing.acts_as(member.id) && listing.acts_as(group)
        };
        let row =
            |group| row![role_oid(group), role_oid(member.id), member.administers.contains(&group)];
        member.member_of.iter().filter(is_known).copied().map(row)
    }))
}

fn duties(listing: Listing<'_>) -> Rows<'_> {
    let is_known = move |role: &&Role| listing.manages_roles() || listing.acts_as(role.id);
    let all = listing.catalog.roles().filter(is_known);
    rows(all.flat_map(|role| role.duties.iter().map(|duty| row![&*role.name, duty.name()])))
}

/// pg_dump reads these before any relation.
fn namespaces(listing: Listing<'_>) -> Rows<'_> {
    listing.check_dump()?;
    rows(listing.namespaces().map(move |it| {
        let id = it.schema.map(|schema| schema.id);
        let owner = id.map_or(RoleId::ADMINISTRATOR, |id| listing.catalog.owner(id));
        // Even with no grants, since pg_dump takes NULL to mean that `public` is open to all.
        let acl = id.map(|id| match it.name {
            PUBLIC => listing.spell(&Vec::from_iter(listing.grants(id))),
            _ => listing.acl(id),
        });
        row![it.oid, it.name, role_oid(owner), acl]
    }))
}

/// As in PostgreSQL, only a list that holds in every schema has the owner's own privileges.
fn default_grants(listing: Listing<'_>) -> Rows<'_> {
    let numbered = listing.default_grants().zip(spaces::FIRST_USER.0..);
    rows(numbered.filter_map(move |((owner, defaults), count)| {
        let (namespace, kind, own) = match defaults.on {
            NewObjects::Tables => (0, "r", Some(Privileges::ON_TABLE)),
            NewObjects::Schemas => (0, "n", Some(Privileges::ON_SCHEMA)),
            NewObjects::TablesIn(id) => {
                (listing.namespace_of(&listing.catalog.schema_by_id(id)?.name), "r", None)
            }
        };
        let grants = own.map(|all| (owner.id, all)).into_iter().chain(defaults.grants.clone());
        let acl = listing.spell_from(owner.id, &Vec::from_iter(grants));
        Some(row![oid_of(Space(count)) + DEFAULT_GRANTS, role_oid(owner.id), namespace, kind, acl])
    }))
}

fn column_grants(listing: Listing<'_>) -> Rows<'_> {
    rows(listing.tables().flat_map(move |table| {
        listing.column_grants(table.id).flat_map(move |(cell, (role, held))| {
            let grantee = listing.catalog.role(role).map_or("PUBLIC", |role| &role.name);
            let (oid, number) = (oid_of(table.id), i64::from(cell) + 1);
            held.iter_names().map(move |(name, _)| row![oid, number, grantee, name])
        })
    }))
}

fn table_grants(listing: Listing<'_>) -> Rows<'_> {
    rows(listing.relations().flat_map(move |relation| {
        let oid = oid_of(relation.id());
        listing.grants(relation.id()).flat_map(move |(role, held)| {
            let grantee = listing.catalog.role(role).map_or("PUBLIC", |role| &role.name);
            held.iter_names().map(move |(name, _)| row![oid, grantee, name])
        })
    }))
}
