//! The events of DDL: schemas, tables, views, sequences and types, and their parts.
//!
//! Each definition is taken apart field by field, so that whoever adds one must say what it shows.

use std::collections::BTreeMap;

use daybook_catalog::{
    Action, Catalog, Check, Column, Constraint, ForeignKey, Identity, Index, IndexNotes, Relation,
    Schema, Sequence, Table, Timing, TypeKind, UserType, View,
};
use daybook_format::{Entry, Space};
use daybook_value::Type;

use super::facts::{Thing, compare, compare_parts};
use super::names::{Sides, object_name};
use super::output::{Flow, Output};

/// What makes a part the same one on both sides of an entry.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum PartKey<'a> {
    Column(u16),
    PrimaryKey,
    Index(Space),
    /// `TRUNCATE` gives each index a new space.
    MovedIndex(&'a str),
    Check(&'a str),
    ForeignKey(&'a str),
}

type Parts<'a> = BTreeMap<PartKey<'a>, Thing>;

pub(super) fn object(entry: &Entry<'_>, sides: Sides<'_>, id: Space, out: &mut Output<'_>) -> Flow {
    let relations = sides.both().map(|it| it.relation_by_id(id));
    if relations[0].is_some() && relations[0] == relations[1] {
        return Ok(());
    }
    let name = &sides.object_name(id);
    let [old, mut new] = sides.both().map(|it| describe(it, id));
    if old.is_none() {
        new = new.map(|it| it.with("owner", sides.role_name(sides.new.owner(id))));
    }
    // It may have been renamed before it was dropped. The drop, and the reads that commit after it,
    // have only its last name.
    if let (Some(old), None) = (&old, &new)
        && let Some(last) = last_names(sides.new, id, old)
    {
        compare(entry, name, [Some(old), Some(&last)], out)?;
    }
    compare(entry, name, [old.as_ref(), new.as_ref()], out)?;
    if new.is_none() {
        return Ok(());
    }
    let [was, is] = sides.both().map(|it| it.table_by_id(id).map(|table| table.space()));
    let is_moved = was.is_some() && was != is;
    if is_moved {
        out.change(entry, "truncate", name, Vec::new())?;
    }
    compare_parts(entry, name, sides.both().map(|it| parts(it, id, is_moved)), out)
}

/// `old`, under the names that `catalog` keeps for it now that it has been dropped.
fn last_names(catalog: &Catalog, id: Space, old: &Thing) -> Option<Thing> {
    if let Some(schema) = catalog.schema_by_id(id) {
        return Some(old.clone().with("name", &*schema.name));
    }
    let (name, schema) = (catalog.access(id)?.dropped_as.as_deref()?, catalog.schema_of(id)?);
    Some(old.clone().with("name", name).with("schema", &*schema.name))
}

/// `None` unless it exists.
fn describe(catalog: &Catalog, id: Space) -> Option<Thing> {
    let Some(relation) = catalog.relation_by_id(id) else {
        let Schema { id: _, name, comment, is_dropped } = catalog.schema_by_id(id)?;
        let schema = Thing::new("schema").with("name", &**name);
        return (!is_dropped).then(|| schema.withholding("comment", comment.as_ref()));
    };
    let (thing, comment) = match relation {
        Relation::Table(table) => (Thing::new("table"), &table.comment),
        Relation::View(it) => (view(it), &it.comment),
        Relation::Sequence(it) => (sequence(catalog, it), &it.comment),
        Relation::Type(it) => (user_type(catalog, it), &it.comment),
    };
    let thing = thing.with("name", relation.name()).with("schema", relation.schema());
    Some(thing.withholding("comment", comment.as_ref()))
}

fn view(view: &View) -> Thing {
    let View {
        sql,
        zone,
        columns,
        sources,
        id: _,
        schema: _,
        name: _,
        comment: _,
        // These say how its text is read.
        reading: _,
        path: _,
        renamed: _,
        was_replaced: _,
        lineage: _,
        earlier_lineage: _,
        earlier_sources: _,
    } = view;
    let sources = Vec::from_iter(sources.iter().map(|it| it.id));
    let comments = Vec::from_iter(columns.iter().map(|it| &it.comment).enumerate());
    let comments = Vec::from_iter(comments.into_iter().filter(|it| it.1.is_some()));
    Thing::new("view")
        .withholding("query", Some((sql, zone, sources)))
        .with("columns", Vec::from_iter(columns.iter().map(|it| &*it.name)))
        .withholding("column_comments", (!comments.is_empty()).then_some(comments))
}

fn sequence(catalog: &Catalog, sequence: &Sequence) -> Thing {
    let Sequence { start, increment, restart, owned_by, id: _, schema: _, name: _, comment: _ } =
        sequence;
    let owner = owned_by.and_then(|(table, _)| object_name(catalog, table));
    Thing::new("sequence")
        .withholding("counter", Some((start, increment, restart)))
        .with_essence("owned_by", owner, owned_by)
}

fn user_type(catalog: &Catalog, it: &UserType) -> Thing {
    let UserType { kind, id: _, schema: _, name: _, comment: _ } = it;
    match kind {
        TypeKind::Enum(labels) => Thing::new("type").withholding("labels", Some(labels)),
        TypeKind::Domain(domain) => with_rules(Thing::new("domain"), catalog, &domain.value),
    }
}

fn parts(catalog: &Catalog, id: Space, is_moved: bool) -> Parts<'_> {
    match catalog.relation_by_id(id) {
        Some(Relation::Table(table)) => parts_of_table(catalog, table, is_moved),
        Some(Relation::Type(it)) => {
            it.as_domain().into_iter().flat_map(|it| &it.checks).map(check).collect()
        }
        _ => Parts::new(),
    }
}

fn parts_of_table<'a>(catalog: &Catalog, table: &'a Table, is_moved: bool) -> Parts<'a> {
    let Table {
        columns,
        key,
        key_name,
        key_notes,
        indexes,
        checks,
        foreign_keys,
        id: _,
        moved_to: _,
        schema: _,
        name: _,
        width: _,
        comment: _,
    } = table;
    let mut parts = Parts::from_iter(checks.iter().map(check));
    for it in columns {
        let column = with_rules(Thing::part("column", &it.name), catalog, it);
        parts.insert(PartKey::Column(it.cell), column);
    }
    if !key.is_empty() {
        let thing = Thing::part("constraint", key_name).with("type", "primary key");
        parts.insert(PartKey::PrimaryKey, with_notes(over(thing, table, key), key_notes));
    }
    for it in indexes {
        let key = if is_moved { PartKey::MovedIndex(&it.name) } else { PartKey::Index(it.space) };
        parts.insert(key, index(table, it));
    }
    for it in foreign_keys {
        parts.insert(PartKey::ForeignKey(&it.name), foreign_key(catalog, table, it));
    }
    parts
}

/// Adds what a column or a domain requires of its values.
fn with_rules(thing: Thing, catalog: &Catalog, column: &Column) -> Thing {
    let Column {
        ty,
        domain,
        not_null,
        default,
        identity,
        generated,
        sequence,
        sequence_comment,
        comment,
        name: _,
        cell: _,
        default_zone: _,
        default_reading: _,
        // These say how older rows are read.
        missing: _,
        widened_rows: _,
        earlier: _,
    } = column;
    let counted = |it: Identity| match it {
        Identity { is_serial: true, .. } => "serial",
        Identity { always: true, .. } => "always",
        _ => "by default",
    };
    thing
        .with_essence("type", type_name(catalog, *ty, *domain), (ty, domain))
        .with("not_null", *not_null)
        .withholding("default", default.as_ref())
        .withholding("generated", generated.as_ref().map(|it| &it.expression))
        .with("identity", identity.map(counted))
        // It may have been set to the highest id in the table.
        .withholding("counter", identity.map(|it| (it.counter, it.start, it.increment, it.restart)))
        .with("sequence", sequence.as_deref())
        .withholding("sequence_comment", sequence_comment.as_ref())
        .withholding("comment", comment.as_ref())
}

fn type_name(catalog: &Catalog, ty: Type, domain: Option<Space>) -> String {
    match domain.or(ty.enum_id().map(Space)).and_then(|id| object_name(catalog, id)) {
        Some(name) if domain.is_none() && ty.element().is_some() => name + "[]",
        Some(name) => name,
        None => ty.to_string(),
    }
}

fn over(thing: Thing, table: &Table, places: &[usize]) -> Thing {
    let columns = places.iter().map(|&place| &table.columns[place]);
    let (names, cells): (Vec<_>, Vec<_>) = columns.map(|it| (&*it.name, it.cell)).unzip();
    thing.with_essence("columns", names, cells)
}

fn with_notes(thing: Thing, notes: &IndexNotes) -> Thing {
    let IndexNotes { comment, constraint_comment, included: _ } = notes;
    let comments = [comment, constraint_comment];
    thing.withholding("comment", Some(comments).filter(|it| it.iter().any(|it| it.is_some())))
}

fn index(table: &Table, index: &Index) -> Thing {
    let Index {
        name,
        columns,
        computed,
        unique,
        constraint,
        valid,
        notes,
        space: _,
        // These change no answer.
        descending: _,
        classes: _,
        unfinished_at: _,
        covers_past: _,
        resumed: _,
    } = index;
    let thing = match constraint {
        Some(Constraint::PrimaryKey) => Thing::part("constraint", name).with("type", "primary key"),
        Some(Constraint::Unique) => Thing::part("constraint", name).with("type", "unique"),
        None => Thing::part("index", name).with("unique", *unique),
    };
    with_notes(over(thing, table, columns), notes)
        .withholding("expression", computed.as_ref())
        .with("not_valid", !valid)
}

fn check(check: &Check) -> (PartKey<'_>, Thing) {
    let Check { name, expression, not_valid, comment, zone: _, reading: _ } = check;
    let thing = Thing::part("constraint", name)
        .with("type", "check")
        .withholding("expression", Some(expression))
        .with("not_valid", *not_valid)
        .withholding("comment", comment.as_ref());
    (PartKey::Check(name), thing)
}

fn foreign_key(catalog: &Catalog, table: &Table, key: &ForeignKey) -> Thing {
    let ForeignKey {
        name,
        columns,
        parent,
        not_valid,
        on_delete,
        on_update,
        timing,
        comment,
        parent_key: _,
        declared: _,
    } = key;
    let action = |action: &Action| match action {
        Action::NoAction => None,
        Action::Restrict => Some("restrict"),
        Action::Cascade => Some("cascade"),
        Action::SetNull => Some("set null"),
    };
    let thing = Thing::part("constraint", name).with("type", "foreign key");
    over(thing, table, &key.as_declared(columns))
        .with_essence("references", object_name(catalog, *parent), parent)
        .with("on_delete", action(on_delete))
        .with("on_update", action(on_update))
        .with("deferrable", *timing != Timing::NotDeferrable)
        .with("initially_deferred", *timing == Timing::InitiallyDeferred)
        .with("not_valid", *not_valid)
        .withholding("comment", comment.as_ref())
}
