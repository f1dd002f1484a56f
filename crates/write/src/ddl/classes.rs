//! Views with a constant such as `'rx'::regclass` or `'state'::regtype`, which follows a rename and prevents a drop.
//!
//! Such a name is looked up when the view is read, so no statement may let it come to mean
//! another object.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::{Column, PUBLIC, QualifiedName, Relation, View, name_in_text};
use daybook_pgcatalog::classes_of;
use daybook_value::Result;
use sqlparser::ast::{AlterTableOperation, DropBehavior, Statement};

use super::Editor;

impl Editor<'_, '_> {
    /// Ties a new view's bare constants to what its author's path finds.
    pub(super) fn fix_classes(&mut self, view: &mut View) -> Result<()> {
        let path = self.run.extensions.search_path();
        for (id, written) in self.read(&self.catalog, view)?.classes {
            let of_type = View::type_in(&written);
            let locate = |name| match of_type {
                Some(text) => self.catalog.type_named(path, text).map(|it| it.schema.as_str()),
                None => self.catalog.locate(path, name),
            };
            if id == view.id
                && let Some((None, name)) = name_in_text(of_type.unwrap_or(&written))
            {
                let today = match (locate(&name).filter(|&it| it != PUBLIC), of_type) {
                    (Some(schema), _) => QualifiedName::new(schema, name).quoted(),
                    (None, Some(bare)) => bare.to_owned(),
                    (None, None) => continue,
                };
                view.renamed.insert(written, today);
            }
        }
        self.catalog.put_relation(view.clone());
        Ok(())
    }

    pub(super) fn follow_classes(&mut self, statement: &Statement) -> Result<()> {
        let freed = self.freed_names();
        let views =
            self.catalog.views().filter(|view| freed.keys().any(|it| may_name(view, &it.name)));
        let mut orphans = Vec::new();
        for view in Vec::from_iter(views.cloned()) {
            self.run.env().check()?;
            let Some(old) = self.before.relation_by_id(view.id).and_then(|it| it.as_view()) else {
                continue;
            };
            let Ok(bound) = self.read(self.before, old) else { continue };
            let mut followed = View::clone(&view);
            for (_, written) in bound.classes.into_iter().filter(|(id, _)| *id == view.id) {
                match view.class(&written).and_then(|name| freed.get_key_value(&name)) {
                    Some((_, Some(new))) => {
                        followed.renamed.insert(written, new.quoted());
                    }
                    Some((name, None)) => orphans.push((Arc::clone(&view), name)),
                    None => {}
                }
            }
            self.catalog.put_relation(followed);
        }
        orphans.into_iter().try_for_each(|(view, name)| {
            self.drop_views(vec![view], &format!("drop {name}"), cascades(statement))
        })?;
        // A view that the drop took with it may be named in the same way.
        match self.freed_names().len() > freed.len() {
            true => self.follow_classes(statement),
            false => Ok(()),
        }
    }

    /// A `regnamespace` constant cannot follow a rename, so it prevents that too.
    pub(super) fn keep_named_schemas(&mut self, statement: &Statement) -> Result<()> {
        for old in self.before.schemas().map(|it| &it.name) {
            if self.catalog.schema(old).is_some() {
                continue;
            }
            let mut views = Vec::from_iter(self.catalog.views().cloned());
            views.retain(|it| {
                may_name(it, old) && self.breakage(&Relation::View(it.clone())).is_err()
            });
            let verb = if matches!(statement, Statement::Drop { .. }) { "drop" } else { "rename" };
            self.drop_views(views, &format!("{verb} schema {old}"), cascades(statement))?;
        }
        Ok(())
    }

    /// The names that the statement has taken from their objects, each with any new name.
    fn freed_names(&self) -> BTreeMap<QualifiedName, Option<QualifiedName>> {
        let mut freed = BTreeMap::new();
        let touched = self.catalog.touched_since(self.before);
        for old in touched.into_iter().filter_map(|id| self.before.relation_by_id(id)) {
            let new = self.catalog.relation_by_id(old.id());
            if new.is_some_and(|new| std::ptr::eq(old, new)) {
                continue;
            }
            // A column that takes a sequence keeps its name.
            let new = new.or_else(|| {
                let Relation::Sequence(sequence) = old else { return None };
                let has_it = |it: &Column| it.sequence.as_ref() == Some(&sequence.name);
                let mut beside = self.catalog.relations().filter(|it| it.schema() == old.schema());
                beside.find(|it| it.as_table().is_some_and(|it| it.columns.iter().any(has_it)))
            });
            let now = BTreeMap::from_iter(new.into_iter().flat_map(qualified_classes));
            let gone =
                qualified_classes(old).filter(|(_, name)| !now.values().any(|it| it == name));
            freed.extend(gone.map(|(oid, name)| (name, now.get(&oid).cloned())));
        }
        freed
    }
}

fn qualified_classes(relation: &Relation) -> impl Iterator<Item = (i64, QualifiedName)> {
    let of_type = relation.as_type().map(|it| (it.id.0.into(), it.name.clone()));
    classes_of(relation)
        .chain(of_type)
        .map(|(oid, name)| (oid, QualifiedName::new(relation.schema(), name)))
}

/// Spares most views their binding. Quotes and escapes can hide only a name with other characters.
fn may_name(view: &View, name: &str) -> bool {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    !is_plain
        || !view.renamed.is_empty()
        || view.sql.to_ascii_lowercase().contains(&name.to_ascii_lowercase())
}

fn cascades(statement: &Statement) -> bool {
    use AlterTableOperation::{DropColumn, DropConstraint};
    match statement {
        Statement::Drop { cascade, .. } => *cascade,
        Statement::AlterTable(alter) => alter.operations.iter().any(|operation| {
            matches!(
                operation,
                DropColumn { drop_behavior: Some(DropBehavior::Cascade), .. }
                    | DropConstraint { drop_behavior: Some(DropBehavior::Cascade), .. }
            )
        }),
        _ => false,
    }
}
