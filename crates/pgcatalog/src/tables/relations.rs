//! Tables, views and indexes, with their columns and constraints.

use std::ops::ControlFlow;

use daybook_catalog::{Column, Constraint as KeyKind, Index, Relation, Table, Timing};
use daybook_query::{ast, identifier, is_value_word, parse_expr};
use daybook_value::Value;

use super::roles::acl;
use super::types::{DEFAULT_OPCLASS, collation, storage};
use super::{Declaration, Row, Rows, array, row};
use crate::Schema;
use crate::definitions::action;
use crate::objects::{
    Constraint, Oid, Sequence, attnum, comments, default_of, index_oid, indexes, oid_of, role_oid,
    sequences,
};

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_class",
        oid: 1259,
        columns: "oid oid, relname name, relnamespace oid = 2200, reltype oid = 0,
            reloftype oid = 0, relowner oid, relam oid, reltablespace oid = 0, relpages int4 = 0,
            reltuples float4 = -1, reltoastrelid oid = 0, relhasindex bool, relisshared bool = f,
            relpersistence char = p, relkind char, relnatts int2, relchecks int2,
            relhasrules bool = f, relhastriggers bool, relhassubclass bool = f,
            relrowsecurity bool = f, relforcerowsecurity bool = f, relispopulated bool = t,
            relreplident char = d, relispartition bool = f, relacl text[],
            reloptions text[] = null, relpartbound text = null",
        rows: |schema| Box::new(schema.relations().flat_map(move |it| classes(schema, it))),
    },
    Declaration {
        name: "pg_attribute",
        oid: 1249,
        columns: "attrelid oid, attname name, atttypid oid, attstattarget int4 = -1, attlen int2,
            attnum int2, attndims int4 = 0, atttypmod int4, attstorage char, attcompression char =,
            attnotnull bool, atthasdef bool, atthasmissing bool = f, attidentity char,
            attgenerated char =, attisdropped bool = f, attislocal bool = t, attinhcount int4 = 0,
            attcollation oid, attacl text[] = null, attoptions text[] = null,
            attfdwoptions text[] = null",
        rows: |schema| Box::new(schema.relations().flat_map(attributes)),
    },
    Declaration {
        name: "pg_attrdef",
        oid: 2604,
        columns: "adrelid oid, adnum int2, adbin text",
        rows: defaults,
    },
    Declaration {
        name: "pg_index",
        oid: 2610,
        columns: "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool,
            indnullsnotdistinct bool = f, indisprimary bool, indisexclusion bool = f,
            indimmediate bool = t, indisclustered bool = f, indisvalid bool, indisready bool = t,
            indislive bool = t, indisreplident bool = f, indkey int2vector, indcollation oid[],
            indclass oid[], indoption int2vector, indexprs text = null, indpred text = null",
        rows: |schema| {
            Box::new(schema.tables().flat_map(|t| indexes(t).map(|index| index_row(t, &index))))
        },
    },
    Declaration {
        name: "pg_constraint",
        oid: 2606,
        columns: "oid oid, conrelid oid, convalidated bool, condeferrable bool, condeferred bool,
            conname name, connamespace oid = 2200, contype char, contypid oid = 0,
            conindid oid, conparentid oid = 0, conislocal bool = t, coninhcount int4 = 0,
            connoinherit bool = f, conkey int2[], conbin text, confrelid oid, confupdtype char,
            confdeltype char, confmatchtype char, confkey int2[]",
        rows: |schema| {
            Box::new(schema.tables().flat_map(move |table| {
                schema.constraints(table).map(move |found| constraint_row(schema, table, found))
            }))
        },
    },
    Declaration {
        name: "pg_sequence",
        oid: 2224,
        columns: "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
            seqmin int8, seqcache int8 = 1, seqcycle bool = f",
        rows: |schema| Box::new(schema.tables().flat_map(sequences).map(sequence_row)),
    },
    // Only of sequences on their columns.
    Declaration {
        name: "pg_depend",
        oid: 2608,
        columns: "classid oid = 1259, objid oid, objsubid int4 = 0, refclassid oid = 1259,
            refobjid oid, refobjsubid int4, deptype char",
        rows: |schema| {
            Box::new(schema.tables().flat_map(sequences).map(|it| {
                let kind = if it.identity.is_serial { "a" } else { "i" };
                row![it.oid(), oid_of(it.table.id), attnum(it.column), kind]
            }))
        },
    },
    Declaration {
        name: "pg_description",
        oid: 2609,
        columns: "objoid oid, classoid oid = 1259, objsubid int4, description text",
        rows: |schema| {
            Box::new(schema.tables().flat_map(|table| {
                comments(table).map(|(number, text)| row![oid_of(table.id), number, text])
            }))
        },
    },
];

const BTREE: Oid = 403;
/// `indoption` for `DESC NULLS FIRST`.
const DESCENDING: i64 = 3;

fn classes(schema: Schema, relation: &Relation) -> Vec<Row> {
    let (id, name) = (relation.id(), relation.name());
    let (owner, acl) = (role_oid(schema.catalog.owner(id)), acl(schema, id));
    let sequence =
        |oid, name: &str| row![oid, name, owner, 0, false, "S", 3, 0, false, Value::Null];
    let table = match relation {
        Relation::Table(table) => table,
        Relation::View(view) => {
            let width = view.columns.len() as i64;
            return vec![row![oid_of(id), name, owner, 0, false, "v", width, 0, false, acl]];
        }
        Relation::Sequence(_) => return vec![sequence(oid_of(id), name)],
    };
    let (width, checks) = (i64::from(table.width), table.checks.len() as i64);
    let is_indexed = indexes(table).next().is_some();
    // psql looks for foreign keys, in either direction, only where there may be triggers.
    let own = row![oid_of(id), name, owner, 0, is_indexed, "r", width, checks, true, acl];
    let indexes = indexes(table).map(|index| {
        let (oid, width) = (index_oid(id, index.space), index.columns.len() as i64);
        row![oid, &*index.name, owner, BTREE, false, "i", width, 0, false, Value::Null]
    });
    let sequences = sequences(table).map(|it| sequence(it.oid(), &it.name()));
    [own].into_iter().chain(indexes).chain(sequences).collect()
}

fn attributes(relation: &Relation) -> Vec<Row> {
    let oid = oid_of(relation.id());
    let bare = |oid, (cell, name, ty): (u16, &String, _)| {
        attribute_row(oid, &Column { cell, ..Column::new(name.clone(), ty) })
    };
    match relation {
        Relation::Sequence(_) => Vec::new(),
        Relation::View(view) => {
            (0..).zip(&view.columns).map(|(cell, c)| bare(oid, (cell, &c.name, c.ty))).collect()
        }
        Relation::Table(table) => {
            let mut rows: Vec<_> = table.columns.iter().map(|c| attribute_row(oid, c)).collect();
            for index in indexes(table) {
                let oid = index_oid(table.id, index.space);
                let columns = (0..).zip(index.columns.iter().map(|&place| &table.columns[place]));
                rows.extend(columns.map(|(cell, c)| bare(oid, (cell, &c.name, c.ty))));
            }
            rows
        }
    }
}

fn attribute_row(relation: Oid, column: &Column) -> Row {
    let (ty, is_serial) = (column.ty, column.identity.is_some_and(|identity| identity.is_serial));
    let identity = column.identity.filter(|_| !is_serial);
    row![
        relation,
        &*column.name,
        ty.oid(),
        ty.size(),
        attnum(column),
        ty.typmod(),
        storage(ty),
        column.not_null,
        column.default.is_some() || is_serial,
        identity.map_or("", |identity| if identity.always { "a" } else { "d" }),
        collation(ty),
    ]
}

fn defaults(schema: Schema<'_>) -> Rows<'_> {
    Box::new(schema.tables().flat_map(|table| {
        let row = |c: &Column| Some(row![oid_of(table.id), attnum(c), default_of(table, c)?]);
        table.columns.iter().filter_map(row)
    }))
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

fn index_row(table: &Table, index: &Index) -> Row {
    let places = || index.columns.iter();
    row![
        index_oid(table.id, index.space),
        oid_of(table.id),
        places().len() as i64,
        places().len() as i64,
        index.unique,
        index.constraint == Some(KeyKind::PrimaryKey),
        index.valid,
        attnums(table, &index.columns),
        array(places().map(|&place| collation(table.columns[place].ty))),
        array(places().map(|_| DEFAULT_OPCLASS)),
        array(places().map(|place| if index.descending.contains(place) { DESCENDING } else { 0 })),
    ]
}

fn constraint_row(schema: Schema, table: &Table, (oid, constraint): (Oid, Constraint)) -> Row {
    let (is_valid, timing) = (constraint.is_valid(), constraint.timing());
    let is_deferred = timing == Timing::InitiallyDeferred;
    let not_foreign = row![0, " ", " ", " ", Value::Null];
    let (own, foreign) = match constraint {
        Constraint::Key(index) => {
            let kind = if index.constraint == Some(KeyKind::PrimaryKey) { "p" } else { "u" };
            let (oid, columns) = (index_oid(table.id, index.space), attnums(table, &index.columns));
            (row![&*index.name, kind, oid, columns, Value::Null], not_foreign)
        }
        Constraint::Check(check) => (
            row![&*check.name, "c", 0, columns_in(table, &check.expression), &*check.expression],
            not_foreign,
        ),
        Constraint::Foreign(key) => {
            let index = index_oid(key.parent, key.parent_key);
            let target = schema.parent(key).map(|(parent, places)| attnums(parent, places));
            let (on_update, on_delete) = (action(key.on_update).0, action(key.on_delete).0);
            (
                row![&*key.name, "f", index, attnums(table, &key.columns), Value::Null],
                row![oid_of(key.parent), on_update, on_delete, "s", target],
            )
        }
    };
    [row![oid, oid_of(table.id), is_valid, !timing.is_fixed(), is_deferred], own, foreign].concat()
}

fn sequence_row(Sequence { column, identity, .. }: Sequence) -> Row {
    let (start, max) =
        (identity.start, column.ty.integer_range().map_or(i64::MAX, |range| range.1));
    row![oid_of(identity.counter), column.ty.oid(), start, identity.increment, max, start.min(1)]
}
