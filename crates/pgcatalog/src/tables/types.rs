//! Types, and what is the same in every cluster, such as the one database.

use daybook_catalog::{Domain, UserType, spaces};
use daybook_format::Space;
use daybook_value::{Result, Type, Value};

use super::{Declaration, Row, Rows, row, rows, single};
use crate::definitions::domain_default;
use crate::objects::{LABEL, Oid, oid_of, role_oid};
use crate::procedures::{ARRAY_IN, receiver};
use crate::user_types::type_oid;
use crate::{Listing, Sought};

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_type",
        oid: 1247,
        columns: "oid oid key, typname name, typnamespace oid, typowner oid, typlen int2,
            typbyval bool, typtype char, typcategory char, typispreferred bool,
            typisdefined bool = t, typdelim char, typrelid oid = 0, typelem oid, typarray oid,
            typinput regproc, typstorage char, typnotnull bool, typbasetype oid, typtypmod int4,
            typndims int4 = 0, typcollation oid, typdefault text, typacl text[] = null;
            typreceive regproc, typsend regproc, typdefaultbin text",
        rows: types,
    },
    Declaration {
        name: "pg_enum",
        oid: 3501,
        columns: "oid oid, enumtypid oid, enumsortorder float4, enumlabel name",
        rows: labels,
    },
    Declaration {
        name: "pg_database",
        oid: 1262,
        columns: "oid oid = 16384, datname name, datdba oid = 10, encoding int4 = 6,
            datlocprovider char = c, datistemplate bool = f, datallowconn bool = t,
            datconnlimit int4 = -1, dattablespace oid = 1663, datcollate text = C,
            datctype text = C.UTF-8, daticulocale text = null, datacl text[] = null;
            datfrozenxid oid = 0, datminmxid oid = 0, datcollversion text = null",
        rows: |listing| rows([row![listing.server.map(|it| it.database())]]),
    },
    Declaration {
        name: "pg_tablespace",
        oid: 1213,
        columns: "oid oid = 1663, spcname name = pg_default, spcowner oid = 10;
            spcacl text[] = null, spcoptions text[] = null",
        rows: single,
    },
    Declaration {
        name: "pg_collation",
        oid: 3456,
        columns: "oid oid = 100, collname name = default, collnamespace oid = 11;
            collowner oid = 10, collencoding int4 = -1",
        rows: single,
    },
    Declaration {
        name: "pg_am",
        oid: 2601,
        columns: "oid oid = 403, amname name = btree, amtype char = i; amhandler oid = 0",
        rows: single,
    },
    // Every column of every index is ordered in its type's default way.
    Declaration {
        name: "pg_opclass",
        oid: 2616,
        columns: "oid oid = 10000, opcmethod oid = 403, opcname name = default_ops,
            opcnamespace oid = 11, opcdefault bool = t; opcowner oid = 10",
        rows: single,
    },
];

pub(super) const DEFAULT_OPCLASS: Oid = 10000;

pub(super) fn collation(ty: Type) -> Oid {
    if ty.element().unwrap_or(ty).is_string() { 100 } else { 0 }
}

/// PostgreSQL's letter for a type of fixed size, or of any.
pub(super) fn storage(ty: Type) -> &'static str {
    match ty {
        Type::Numeric(_) => "m",
        _ if ty.size() == -1 => "x",
        _ => "p",
    }
}

fn types(listing: Listing<'_>) -> Rows<'_> {
    let built_in =
        |ty: Type| [row![ty.oid(), ty.catalog_name(), 11, 10], nature(ty, None, None)].concat();
    let sought = if let Some(Sought::Oid(oid)) = listing.sought { Some(oid) } else { None };
    let defined = match sought {
        Some(oid) => Vec::from_iter(listing.user_type(oid)),
        None => listing.types().collect(),
    };
    let own = defined.into_iter().map(|defined| user_rows(listing, defined));
    let own = own.collect::<Result<Vec<_>>>()?.concat();
    let is_wanted = move |ty: &Type| sought.is_none_or(|oid| oid == Oid::from(ty.oid()));
    rows(Type::all().chain([Type::INT2VECTOR]).filter(is_wanted).map(built_in).chain(own))
}

fn user_rows(listing: Listing, defined: &UserType) -> Result<Vec<Row>> {
    let UserType { id, schema, name, .. } = defined;
    let (namespace, owner) = (listing.namespace_of(schema), role_oid(listing.catalog.owner(*id)));
    if let Some(domain) = defined.as_domain() {
        let rest = nature(domain.value.ty, Some(domain), domain_default(listing, domain)?);
        return Ok(vec![[row![type_oid(defined), &**name, namespace, owner], rest].concat()]);
    }
    let named = |(ty, name): (Type, String)| {
        [row![ty.oid(), name, namespace, owner], nature(ty, None, None)].concat()
    };
    let both = [Type::Enum(id.0)].into_iter().chain(Type::Enum(id.0).array());
    Ok(both.zip([name.clone(), format!("_{name}")]).map(named).collect())
}

/// Their OIDs hold only for one position and role.
fn labels(listing: Listing<'_>) -> Rows<'_> {
    let all = listing.types().flat_map(|defined| {
        let mut labels = defined.as_enum().map_or(Vec::new(), |labels| labels.to_vec());
        labels.sort();
        (1_u16..).zip(labels).map(move |(place, label)| (defined, place, label))
    });
    rows(all.zip(spaces::FIRST_USER.0..).map(|((defined, place, label), count)| {
        let order = Value::Float4(place.into());
        row![oid_of(Space(count)) + LABEL, type_oid(defined), order, &*label.text]
    }))
}

/// The columns after `typowner`, for a type or for a domain over it.
fn nature(ty: Type, domain: Option<&Domain>, default: Option<String>) -> Row {
    let own = |other: Option<Type>| other.filter(|_| domain.is_none()).map_or(0, Type::oid);
    let kind = match ty {
        _ if domain.is_some() => "d",
        Type::Unknown | Type::Void => "p",
        Type::Enum(_) => "e",
        _ => "b",
    };
    row![
        ty.size(),
        (1..=8).contains(&ty.size()),
        kind,
        ty.category().to_string(),
        ty.is_preferred() && domain.is_none(),
        ",",
        own(ty.element()),
        own(ty.array()),
        if own(ty.element()) != 0 { ARRAY_IN } else { 0 },
        storage(ty),
        domain.is_some_and(|domain| domain.value.not_null),
        domain.map_or(0, |_| ty.oid()),
        domain.map_or(-1, |_| ty.typmod()),
        collation(ty),
        default.clone(),
        receiver(ty),
        receiver(ty) + 1,
        default,
    ]
}
