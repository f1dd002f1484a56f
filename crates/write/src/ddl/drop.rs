//! Dropping tables, views and indexes, and whatever depends on them.
//!
//! Only the definition goes. Earlier positions still have it, and the rows that it described.

use std::collections::BTreeSet;

use daybook_catalog::{ForeignKey, Index, Relation};
use daybook_format::Space;
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast::{self, ObjectType};

use super::Editor;
use crate::names;

impl Editor<'_, '_> {
    pub(super) fn drop_objects(
        &mut self,
        kind: ObjectType,
        written: &[ast::ObjectName],
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        match kind {
            ObjectType::Table | ObjectType::View => {
                self.drop_relations(kind, written, if_exists, cascade)
            }
            ObjectType::Sequence => self
                .resolved(written, if_exists)?
                .iter()
                .try_for_each(|name| self.drop_sequence(name, if_exists, cascade)),
            ObjectType::Schema => {
                written.iter().try_for_each(|name| self.drop_schema(name, if_exists, cascade))
            }
            ObjectType::Index => self
                .resolved(written, if_exists)?
                .iter()
                .try_for_each(|name| self.drop_index(name, if_exists, cascade)),
            _ if cascade => Err(SqlError::unsupported("DROP ROLE ... CASCADE")),
            _ => written.iter().try_for_each(|name| self.drop_role(name, if_exists)),
        }
    }

    /// A list's names, each with the schema that it means before any is dropped, and without repeats.
    fn resolved(
        &self,
        written: &[ast::ObjectName],
        if_exists: bool,
    ) -> Result<Vec<ast::ObjectName>> {
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        for written in written {
            let found = self.existing(written, if_exists)?;
            if !self.is_taken(&found) {
                names.push(written.clone());
            } else if seen.insert(found.clone()) {
                names.push(
                    Vec::from([found.schema, found.name].map(|it| ast::Ident::with_quote('"', it)))
                        .into(),
                );
            }
        }
        Ok(names)
    }

    fn drop_relations(
        &mut self,
        kind: ObjectType,
        written: &[ast::ObjectName],
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let noun = if kind == ObjectType::Table { "table" } else { "view" };
        let mut dropped = Vec::new();
        for name in written {
            let name = self.existing(name, if_exists)?;
            if !self.is_any_relation(&name) {
                let message = format!("{noun} \"{name}\" does not exist");
                self.skip_if(if_exists, SqlError::new(SqlState::UNDEFINED_TABLE, message))?;
                continue;
            }
            let relation = match (self.catalog.relation_named(&name), kind) {
                (Some(it @ Relation::Table(_)), ObjectType::Table)
                | (Some(it @ Relation::View(_)), ObjectType::View) => it,
                _ => return Err(names::wrong_kind(&name.name, &format!("a {noun}"))),
            };
            self.require_right_to_drop(relation.id(), &name.name)?;
            dropped.push((relation.id(), format!("drop {noun} {name}")));
        }
        self.remove_relations(&dropped, cascade)
    }

    /// Each comes with the change that removes it, for messages.
    pub(super) fn remove_relations(
        &mut self,
        dropped: &[(Space, String)],
        cascade: bool,
    ) -> Result<()> {
        // All go first, because they may depend on each other.
        dropped.iter().for_each(|(id, _)| self.catalog.remove_relation(*id));
        for (id, change) in dropped {
            self.drop_references(|foreign| foreign.parent == *id, change, cascade)?;
            self.drop_views(self.views_over(*id), change, cascade)?;
        }
        self.drop_disowned_sequences();
        Ok(())
    }

    fn drop_index(&mut self, name: &ast::ObjectName, if_exists: bool, cascade: bool) -> Result<()> {
        let name = self.existing(name, if_exists)?;
        let Some(table) = self.table_with_index(&name) else {
            if self.is_any_relation(&name) {
                return Err(names::wrong_kind(&name.name, "an index"));
            }
            let message = format!("index \"{name}\" does not exist");
            return self.skip_if(if_exists, SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        };
        self.require_right_to_drop(table.id, &name.name)?;
        match table
            .indexes
            .iter()
            .find(|index| index.name == name.name && index.constraint.is_none())
        {
            Some(index) => self.remove_index(table.id, index, cascade),
            None => {
                let message = format!("cannot drop index {name} because a constraint requires it");
                Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message))
            }
        }
    }

    pub(super) fn remove_index(&mut self, id: Space, index: &Index, cascade: bool) -> Result<()> {
        let change = format!("drop index {}", index.name);
        self.drop_references(|foreign| foreign.parent_key == index.space, &change, cascade)?;
        let mut table = self.table(id);
        table.indexes.retain(|kept| kept.space != index.space);
        self.catalog.put_relation(table);
        // A view may group by a primary key, and show other columns.
        self.drop_views(self.views_broken(id), &change, cascade)
    }

    /// Drops the foreign keys that `change` leaves pointing at nothing.
    pub(super) fn drop_references(
        &mut self,
        is_broken: impl Fn(&ForeignKey) -> bool,
        change: &str,
        cascade: bool,
    ) -> Result<()> {
        let children = self.catalog.tables().filter(|t| t.foreign_keys.iter().any(&is_broken));
        for id in children.map(|table| table.id).collect::<Vec<_>>() {
            let mut table = self.table(id);
            for foreign in table.foreign_keys.extract_if(.., |foreign| is_broken(foreign)) {
                let dependent = format!("constraint {} on table {}", foreign.name, table.name);
                self.cascade_to(&dependent, change, cascade)?;
            }
            self.catalog.put_relation(table);
        }
        Ok(())
    }

    /// Notes that `change` takes `dependent` with it, or refuses if there was no `CASCADE`.
    pub(super) fn cascade_to(
        &mut self,
        dependent: &str,
        change: &str,
        cascade: bool,
    ) -> Result<()> {
        if !cascade {
            let message = format!("cannot {change} because other objects depend on it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("{dependent} depends on it"))
                .with_hint("Drop the dependent objects first, or use DROP ... CASCADE."));
        }
        self.outcome.notices.push(format!("drop cascades to {dependent}"));
        Ok(())
    }
}
