//! What depends on what. pg_dump orders a dump by this, and pg_restore its parallel jobs.

use daybook_catalog::{Table, UserType, View};
use daybook_value::Result;

use super::{Declaration, Row, Rows, row, rows};
use crate::objects::{Constraint, Oid, RULE, attnum, class, index_oid, oid_of};
use crate::user_types::type_oid;
use crate::{Listing, Sequence};

pub(super) const TABLES: &[Declaration] = &[
    Declaration {
        name: "pg_depend",
        oid: 2608,
        columns: "classid oid, objid oid, objsubid int4 = 0, refclassid oid, refobjid oid,
            refobjsubid int4, deptype char",
        rows: dependencies,
    },
    Declaration {
        name: "pg_rewrite",
        oid: class::RULE,
        columns: "oid oid, rulename name = _RETURN, ev_class oid, ev_type char = 1,
            ev_enabled char = O; is_instead bool = t",
        rows: |listing| rows(listing.views().map(|it| row![oid_of(it.id) + RULE, oid_of(it.id)])),
    },
];

/// It needs the other.
const NORMAL: &str = "n";
/// It goes when the other does.
const AUTOMATIC: &str = "a";
/// It is part of the other.
const INTERNAL: &str = "i";

fn dependencies(listing: Listing<'_>) -> Rows<'_> {
    let mut all = Vec::new();
    for sequence in listing.sequences() {
        let kind = if sequence.is_internal() { INTERNAL } else { AUTOMATIC };
        if let Some((table, cell)) = sequence.owned_by.filter(|(table, _)| listing.sees(*table)) {
            let (table, column) = (oid_of(table), i64::from(cell) + 1);
            all.push(row![class::RELATION, sequence.oid, class::RELATION, table, column, kind]);
        }
    }
    for (oid, table, column) in listing.defaults() {
        let on =
            |other, column, kind| row![class::DEFAULT, oid, class::RELATION, other, column, kind];
        all.push(on(oid_of(table.id), attnum(column), AUTOMATIC));
        all.extend(Sequence::of(table, column).map(|serial| on(serial.oid, 0, NORMAL)));
    }
    all.extend(listing.tables().flat_map(|table| of_parts(listing, table)));
    all.extend(listing.types().flat_map(|defined| of_domain(listing, defined)));
    for view in listing.views() {
        all.extend(of_view(listing, view)?);
    }
    rows(all)
}

/// Each is a catalog and an OID in it.
fn whole(object: (Oid, Oid), other: (Oid, Oid), kind: &str) -> Row {
    row![object.0, object.1, other.0, other.1, 0, kind]
}

fn of_parts(listing: Listing, table: &Table) -> Vec<Row> {
    let own = (class::RELATION, oid_of(table.id));
    let index = |table, space| (class::RELATION, index_oid(table, space));
    let plain = table.indexes.iter().filter(|it| it.constraint.is_none());
    let mut all = Vec::from_iter(plain.map(|it| whole(index(table.id, it.space), own, AUTOMATIC)));
    for (oid, constraint) in listing.constraints(table) {
        let this = (class::CONSTRAINT, oid);
        all.push(whole(this, own, AUTOMATIC));
        match constraint {
            Constraint::Key(key) => all.push(whole(index(table.id, key.space), this, INTERNAL)),
            Constraint::Check(_) => {}
            Constraint::Foreign(key) => all.extend([
                whole(this, (class::RELATION, oid_of(key.parent)), NORMAL),
                whole(this, index(key.parent, key.parent_key), NORMAL),
            ]),
        }
    }
    all
}

/// The enum that it is over, and those that its text may name. Types are dumped before all that can use them.
fn of_domain(listing: Listing, defined: &UserType) -> Vec<Row> {
    let Some(domain) = defined.as_domain() else { return Vec::new() };
    let texts = || domain.checks.iter().map(|it| &it.expression).chain(&domain.value.default);
    let enums = listing.catalog.types().filter(|it| it.as_enum().is_some()).filter(|it| {
        let name = it.qualified_name().quoted();
        domain.value.ty.enum_id() == Some(it.id.0) || texts().any(|text| text.contains(&name))
    });
    let [own, class] = [type_oid(defined), class::TYPE];
    enums.map(|it| whole((class, own), (class, type_oid(it)), NORMAL)).collect()
}

fn of_view(listing: Listing, view: &View) -> Result<Vec<Row>> {
    let rule = (class::RULE, oid_of(view.id) + RULE);
    let sources = view.sources.iter().filter(|source| listing.sees(source.id));
    let sources = sources.map(|source| (class::RELATION, oid_of(source.id)));
    let more = listing.portable().map(|it| it.prerequisites(view)).transpose()?.unwrap_or_default();
    let named = more
        .classes
        .iter()
        .filter_map(|name| Some((class::RELATION, listing.class_named(&name.quoted())?)));
    let keys = more.keyed.into_iter().filter_map(|id| {
        let table = listing.relation(oid_of(id))?.as_table()?;
        let (_, space, _) = table.primary_key()?;
        let is_key = |it: &_| matches!(it, (_, Constraint::Key(key)) if key.space == space);
        Some((class::CONSTRAINT, listing.constraints(table).find(is_key)?.0))
    });
    let needs = sources.chain(named).chain(keys).map(|other| whole(rule, other, NORMAL));
    Ok(needs.chain([whole(rule, (class::RELATION, oid_of(view.id)), INTERNAL)]).collect())
}
