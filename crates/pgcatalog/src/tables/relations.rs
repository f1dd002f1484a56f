//! Tables, views and indexes, with their columns and constraints.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use daybook_catalog::{Column, Constraint as KeyKind, Index, Relation, Table, Timing, UserType};
use daybook_query::{Bounds, ast, identifier, is_value_word, parse_expr};
use daybook_value::{Result, Value};

use super::types::{DEFAULT_OPCLASS, collation, storage};
use super::{Declaration, Row, Rows, array, row, rows};
use crate::definitions::{self, action};
use crate::index_columns::{IndexColumn, Source, all_columns, key_columns};
use crate::objects::{
    Constraint, Oid, attnum, begun_indexes, class, has_default, index_oid, indexes, oid_of,
    role_oid,
};
use crate::sequences::sequences;
use crate::user_types::{domain_checks, type_oid};
use crate::{Listing, Sequence, Sought};

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_class",
        oid: class::RELATION,
        columns: "oid oid key, relname name key, relnamespace oid, reltype oid = 0,
            reloftype oid = 0, relowner oid, relam oid, reltablespace oid = 0, relpages int4 = 0,
            reltuples float4 = -1, reltoastrelid oid = 0, relhasindex bool, relisshared bool = f,
            relpersistence char = p, relkind char, relnatts int2, relchecks int2,
            relhasrules bool = f, relhastriggers bool, relhassubclass bool = f,
            relrowsecurity bool, relforcerowsecurity bool, relispopulated bool = t,
            relreplident char = d, relispartition bool = f, relacl text[],
            reloptions text[], relpartbound text = null; relallvisible int4 = 0,
            relfrozenxid oid = 0, relminmxid oid = 0",
        rows: |listing| rows(listing.sought_relations().flat_map(move |it| classes(listing, it))),
    },
    Declaration {
        name: "pg_attribute",
        oid: 1249,
        columns: "attrelid oid key, attname name, atttypid oid, attstattarget int4 = -1, attlen int2,
            attnum int2, attndims int4, atttypmod int4, attstorage char, attcompression char =,
            attnotnull bool, atthasdef bool, atthasmissing bool = f, attidentity char,
            attgenerated char, attisdropped bool, attislocal bool = t, attinhcount int4 = 0,
            attcollation oid, attacl text[], attoptions text[] = null,
            attfdwoptions text[] = null; attalign char = i, attmissingval text[] = null",
        rows: |listing| {
            rows(listing.sought_relations().flat_map(move |it| attributes(listing, it)))
        },
    },
    Declaration {
        name: "pg_attrdef",
        oid: class::DEFAULT,
        columns: "adrelid oid key, adnum int2, adbin text; oid oid",
        rows: defaults,
    },
    Declaration {
        name: "pg_index",
        oid: 2610,
        columns: "indexrelid oid key, indrelid oid key, indnatts int2, indnkeyatts int2, indisunique bool,
            indnullsnotdistinct bool = f, indisprimary bool, indisexclusion bool = f,
            indimmediate bool = t, indisclustered bool = f, indisvalid bool, indisready bool = t,
            indislive bool = t, indisreplident bool = f, indkey int2vector, indcollation oid[],
            indclass oid[], indoption int2vector, indexprs text, indpred text",
        rows: |listing| {
            let of =
                |table| begun_indexes(table).map(move |index| index_row(listing, table, &index));
            rows(listing.sought_tables().flat_map(of).collect::<Result<Vec<_>>>()?)
        },
    },
    Declaration {
        name: "pg_constraint",
        oid: class::CONSTRAINT,
        columns: "oid oid, conrelid oid key, convalidated bool, condeferrable bool, condeferred bool,
            conname name, connamespace oid, contype char, contypid oid,
            conindid oid, conparentid oid = 0, conislocal bool = t, coninhcount int4 = 0,
            connoinherit bool = f, conkey int2[], conbin text, confrelid oid, confupdtype char,
            confdeltype char, confmatchtype char, confkey int2[]",
        rows: |listing| {
            // pg_dump asks for each definition by itself, so one that it leaves out must not stop it here.
            let listing = Listing { dump: None, ..listing };
            let of_tables = listing.sought_tables().flat_map(move |table| {
                listing.constraints(table).map(move |found| constraint_row(listing, table, found))
            });
            let has_domains = matches!(listing.sought, None | Some(Sought::Oid(0)));
            let domains = has_domains.then(|| listing.types()).into_iter().flatten();
            let of_domains = domains.flat_map(move |it| domain_rows(listing, it));
            rows(of_tables.chain(of_domains).collect::<Result<Vec<_>>>()?)
        },
    },
    Declaration {
        name: "pg_sequence",
        oid: 2224,
        columns: "seqrelid oid key, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
            seqmin int8, seqcache int8 = 1, seqcycle bool = f",
        rows: |listing| rows(listing.sought_relations().flat_map(sequences).map(sequence_row)),
    },
    Declaration {
        name: "pg_description",
        oid: 2609,
        columns: "objoid oid, classoid oid, objsubid int4, description text",
        rows: |listing| {
            rows(listing.comments().map(|it| row![it.oid, it.class, it.column, it.text]))
        },
    },
];

const BTREE: Oid = 403;
/// `indoption` for `DESC NULLS FIRST`.
const DESCENDING: i64 = 3;

fn classes(listing: Listing, relation: &Relation) -> Vec<Row> {
    let (id, namespace) = (relation.id(), listing.namespace_of(relation.schema()));
    // PostgreSQL would refuse a sequence whose owner is not that of the table that it goes with.
    let owned_by = if let Relation::Sequence(it) = relation { it.owned_by } else { None };
    let owned_by = listing.dump.and(owned_by).map(|it| it.0).filter(|&table| listing.sees(table));
    let owner = role_oid(listing.catalog.owner(owned_by.unwrap_or(id)));
    let class = |oid, name: &str, rest| [row![oid, name, namespace, owner], rest].concat();
    let mut all = Vec::new();
    match relation {
        Relation::Table(table) => {
            let (width, checks) = (i64::from(table.width), table.checks.len() as i64);
            let is_indexed = indexes(table).next().is_some();
            // psql looks for foreign keys, in either direction, only where there may be triggers.
            let security = listing.catalog.security(id);
            let (is_on, is_forced) =
                security.map_or((false, false), |it| (it.is_enabled, it.is_forced));
            let own = row![
                0,
                is_indexed,
                "r",
                width,
                checks,
                true,
                is_on,
                is_forced,
                listing.acl(id),
                Value::Null
            ];
            all.push(class(oid_of(id), &table.name, own));
            all.extend(indexes(table).map(|index| {
                let own = row![
                    BTREE,
                    false,
                    "i",
                    all_columns(table, &index).len() as i64,
                    0,
                    false,
                    false,
                    false,
                    Value::Null,
                    Value::Null
                ];
                class(index_oid(id, index.space), &index.name, own)
            }));
        }
        Relation::View(view) => {
            let (width, acl) = (view.columns.len() as i64, listing.acl(id));
            // Every view is one here. PostgreSQL must be told, if others are to read it.
            let is_barrier = listing.dump.is_some() && !acl.is_null();
            let options = is_barrier.then(|| array(["security_barrier=true"]));
            let own = row![0, false, "v", width, 0, false, false, false, acl, options];
            all.push(class(oid_of(id), &view.name, own));
        }
        Relation::Sequence(_) | Relation::Type(_) => {}
    }
    all.extend(sequences(relation).into_iter().map(|it| {
        let acl = it.identity.filter(|it| it.is_serial).map(|_| listing.serial_acl(id));
        class(it.oid, &it.name, row![0, false, "S", 3, 0, false, false, false, acl, Value::Null])
    }));
    all
}

fn attributes(listing: Listing, relation: &Relation) -> Vec<Row> {
    let oid = oid_of(relation.id());
    let bare = |oid, (cell, name, ty): (u16, &String, _)| {
        attribute_row(oid, &Column { cell, ..Column::new(name.clone(), ty) }, Value::Null)
    };
    match relation {
        Relation::Sequence(_) | Relation::Type(_) => Vec::new(),
        Relation::View(view) => {
            (0..).zip(&view.columns).map(|(cell, c)| bare(oid, (cell, &c.name, c.ty))).collect()
        }
        Relation::Table(table) => {
            let mut rows = Vec::new();
            for column in &table.columns {
                let gap = rows.len() as i64 + 1..attnum(column);
                rows.extend(gap.map(|number| dropped_row(oid, number)));
                rows.push(attribute_row(oid, column, listing.column_acl(table.id, column.cell)));
            }
            for index in indexes(table) {
                let oid = index_oid(table.id, index.space);
                let columns = (0..).zip(all_columns(table, &index));
                rows.extend(columns.map(|(cell, c)| bare(oid, (cell, c.name, c.ty))));
            }
            rows
        }
    }
}

fn attribute_row(relation: Oid, column: &Column, acl: Value) -> Row {
    let (ty, identity) = (column.ty, column.identity.filter(|identity| !identity.is_serial));
    row![
        relation,
        &*column.name,
        column.domain.map_or(ty.oid().into(), oid_of),
        ty.size(),
        attnum(column),
        i64::from(ty.is_array()),
        if column.domain.is_some() { -1 } else { ty.typmod() },
        storage(ty),
        column.not_null,
        has_default(column),
        identity.map_or("", |identity| if identity.always { "a" } else { "d" }),
        if column.generated.is_some() { "s" } else { "" },
        false,
        collation(ty),
        acl
    ]
}

/// A cell that no column has any more. pg_dump stops at a gap in the numbers.
fn dropped_row(relation: Oid, number: i64) -> Row {
    let name = format!("........pg.dropped.{number}........");
    row![relation, name, 0, -1, number, 0, -1, "p", false, false, "", "", true, 0, Value::Null]
}

fn defaults(listing: Listing<'_>) -> Rows<'_> {
    const NUMBER_COLUMN: usize = 1;
    const OID_COLUMN: usize = 3;
    let numbers = listing.bounds.map_or(Bounds::ALL, |bounds| bounds.of(NUMBER_COLUMN));
    // Their OIDs are counted over all tables, and are seldom asked for.
    let is_numbered = listing.bounds.is_none_or(|bounds| bounds.uses(OID_COLUMN));
    let numbered = is_numbered.then(|| listing.defaults()).into_iter().flatten();
    let oids = BTreeMap::from_iter(numbered.map(|(oid, table, it)| ((table.id, it.cell), oid)));
    let columns =
        listing.sought_tables().flat_map(|it| it.columns.iter().map(move |own| (it, own)));
    let all = columns.filter(|(_, it)| has_default(it) && numbers.contains(&attnum(it))).map(
        |(table, column)| {
            let oid = oids.get(&(table.id, column.cell)).copied();
            let text = definitions::default(listing, table, column)?;
            Ok(row![oid_of(table.id), attnum(column), text, oid])
        },
    );
    rows(all.collect::<Result<Vec<_>>>()?)
}

fn attnums(table: &Table, places: &[usize]) -> Value {
    array(places.iter().map(|&place| attnum(&table.columns[place])))
}

/// The columns that a check reads, in the order written. NULL if there are none.
fn columns_in(table: &Table, check: &str) -> Value {
    let Ok(test) = parse_expr(check) else { return Value::Null };
    let mut places = Vec::new();
    let _ = ast::visit_expressions(&test, |part| {
        if let ast::Expr::Identifier(name) = part
            && !is_value_word(name)
            && let Some(place) = table.place(&identifier(name)).filter(|it| !places.contains(it))
        {
            places.push(place);
        }
        ControlFlow::<()>::Continue(())
    });
    if places.is_empty() { Value::Null } else { attnums(table, &places) }
}

fn index_row(listing: Listing, table: &Table, index: &Index) -> Result<Row> {
    let (keys, all) = (key_columns(table, index), all_columns(table, index));
    let number = |it: &IndexColumn| if let Source::Column(it) = it.source { attnum(it) } else { 0 };
    let expressions = keys.iter().filter_map(|it| match it.source {
        Source::Expression(formula) => Some(definitions::formula(listing, table, formula, it.ty)),
        Source::Column(_) => None,
    });
    let expressions = expressions.collect::<Result<Vec<_>>>()?;
    Ok(row![
        index_oid(table.id, index.space),
        oid_of(table.id),
        all.len() as i64,
        keys.len() as i64,
        index.valid && index.unique,
        index.valid && index.constraint == Some(KeyKind::PrimaryKey),
        index.valid,
        array(all.iter().map(number)),
        array(keys.iter().map(|it| collation(it.ty))),
        array(keys.iter().map(|_| DEFAULT_OPCLASS)),
        array(keys.iter().map(|it| if it.is_descending { DESCENDING } else { 0 })),
        (!expressions.is_empty()).then(|| expressions.join(", ")),
        definitions::predicate(listing, table, index)?,
    ])
}

fn constraint_row(
    listing: Listing,
    table: &Table,
    (oid, constraint): (Oid, Constraint),
) -> Result<Row> {
    let (is_valid, timing) = (constraint.is_valid(), constraint.timing());
    let is_deferred = timing == Timing::InitiallyDeferred;
    let namespace = listing.namespace_of(&table.schema);
    let (own, foreign) = match constraint {
        Constraint::Key(index) => {
            let kind = if index.constraint == Some(KeyKind::PrimaryKey) { "p" } else { "u" };
            let (oid, columns) = (index_oid(table.id, index.space), attnums(table, &index.columns));
            (row![&*index.name, namespace, kind, 0, oid, columns, Value::Null], not_foreign())
        }
        Constraint::Check(check) => {
            let columns = columns_in(table, &check.expression);
            let test = definitions::check(listing, table, check)?;
            (row![&*check.name, namespace, "c", 0, 0, columns, test], not_foreign())
        }
        Constraint::Foreign(key) => {
            let index = index_oid(key.parent, key.parent_key);
            let target = listing.parent(key).map(|(parent, places)| attnums(parent, &places));
            let (on_update, on_delete) = (action(key.on_update).0, action(key.on_delete).0);
            (
                row![
                    &*key.name,
                    namespace,
                    "f",
                    0,
                    index,
                    attnums(table, &key.as_declared(&key.columns)),
                    Value::Null
                ],
                row![oid_of(key.parent), on_update, on_delete, "s", target],
            )
        }
    };
    let start = row![oid, oid_of(table.id), is_valid, !timing.is_fixed(), is_deferred];
    Ok([start, own, foreign].concat())
}

fn domain_rows(listing: Listing, defined: &UserType) -> Vec<Result<Row>> {
    let Some(domain) = defined.as_domain() else { return Vec::new() };
    let (namespace, ty) = (listing.namespace_of(&defined.schema), type_oid(defined));
    let all = domain_checks(defined).map(|(oid, check)| {
        let test = definitions::domain_check(listing, domain, check)?;
        let own = row![&*check.name, namespace, "c", ty, 0, Value::Null, test];
        Ok([row![oid, 0, true, false, false], own, not_foreign()].concat())
    });
    all.collect()
}

fn not_foreign() -> Row {
    row![0, " ", " ", " ", Value::Null]
}

fn sequence_row(it: Sequence) -> Row {
    let (least, greatest) = it.bounds();
    row![it.oid, it.ty.oid(), it.start, it.increment, greatest, least]
}
