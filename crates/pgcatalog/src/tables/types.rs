//! Types, and what is the same in every cluster, such as the one database.

use daybook_catalog::{UserType, spaces};
use daybook_format::Space;
use daybook_value::{Type, Value};

use super::{Declaration, Row, Rows, row, rows, single};
use crate::Listing;
use crate::objects::{LABEL, Oid, oid_of, role_oid};
use crate::procedures::{ARRAY_IN, receiver};
use crate::user_types::type_oid;

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_type",
        oid: 1247,
        columns: "oid oid, typname name, typnamespace oid, typowner oid, typlen int2,
            typbyval bool, typtype char, typcategory char, typispreferred bool,
            typisdefined bool = t, typdelim char, typrelid oid = 0, typelem oid, typarray oid,
            typinput regproc, typstorage char, typnotnull bool = f, typbasetype oid = 0, typtypmod int4 = -1,
            typndims int4 = 0, typcollation oid, typdefault text = null, typacl text[] = null;
            typreceive regproc, typsend regproc",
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
        columns: "oid oid = 16384, datname name = daybook, datdba oid = 10, encoding int4 = 6,
            datlocprovider char = c, datistemplate bool = f, datallowconn bool = t,
            datconnlimit int4 = -1, dattablespace oid = 1663, datcollate text = C,
            datctype text = C.UTF-8, daticulocale text = null, datacl text[] = null;
            datfrozenxid oid = 0, datminmxid oid = 0, datcollversion text = null",
        rows: single,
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
    let built_in = |ty: Type| [row![ty.oid(), ty.catalog_name(), 11, 10], nature(ty)].concat();
    let own = listing.types().flat_map(move |defined| user_rows(listing, defined));
    rows(Type::all().chain([Type::INT2VECTOR]).map(built_in).chain(own))
}

fn user_rows(listing: Listing, defined: &UserType) -> Vec<Row> {
    let home =
        row![listing.namespace_of(&defined.schema), role_oid(listing.catalog.owner(defined.id))];
    let named =
        |(ty, name): (Type, String)| [row![ty.oid(), name], home.clone(), nature(ty)].concat();
    let (ty, name) = (Type::Enum(defined.id.0), &defined.name);
    [ty].into_iter().chain(ty.array()).zip([name.clone(), format!("_{name}")]).map(named).collect()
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

/// The columns after `typowner`.
fn nature(ty: Type) -> Row {
    let kind = match ty {
        Type::Unknown | Type::Void => "p",
        Type::Enum(_) => "e",
        _ => "b",
    };
    row![
        ty.size(),
        (1..=8).contains(&ty.size()),
        kind,
        ty.category().to_string(),
        ty.is_preferred(),
        ",",
        ty.element().map_or(0, Type::oid),
        ty.array().map_or(0, Type::oid),
        if ty.is_array() { ARRAY_IN } else { 0 },
        storage(ty),
        collation(ty),
        receiver(ty),
        receiver(ty) + 1,
    ]
}
