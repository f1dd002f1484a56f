//! `ALTER TABLE`: its operations, one after another.

use daybook_catalog::{Index, QualifiedName, Relation, Table};
use daybook_format::Space;
use daybook_query::identifier;
use daybook_value::{Result, SqlError};
use sqlparser::ast::{self, AlterTableOperation as Op};

use super::columns::check_column_name;
use super::constraints::given_name;
use super::sequences::Change;
use super::{Editor, checks, formulas, generated};
use crate::errors::refuse_if;
use crate::names;

impl Editor<'_, '_> {
    pub(super) fn alter_table(&mut self, alter: &ast::AlterTable) -> Result<()> {
        // No table inherits from another, so ONLY is always so.
        let ast::AlterTable {
            name,
            if_exists,
            only: _,
            operations,
            location: None,
            on_cluster: None,
            table_type: None,
            end_token: _,
        } = alter
        else {
            return Err(SqlError::unsupported("this form of ALTER TABLE"));
        };
        let (written, name) = (name, self.existing(name, *if_exists)?);
        let Some(id) = self.catalog.relation_named(&name).map(Relation::id) else {
            return self.alter_part(written, &name, operations, *if_exists);
        };
        self.require_owner(id, &name.name)?;
        // An index that is built after the commit could not take other operations back with it.
        self.run.alone &=
            operations.len() == 1 && matches!(operations[0], Op::AddConstraint { .. });
        let renames = |it: &Op| {
            matches!(
                it,
                Op::RenameColumn { .. } | Op::RenameConstraint { .. } | Op::RenameTable { .. }
            )
        };
        if operations.iter().any(renames) || self.catalog.table_by_id(id).is_none() {
            // PostgreSQL has no such list, and a name means what it does at its place.
            operations.iter().try_for_each(|operation| self.alter(id, operation))?;
        } else {
            self.alter_drops_first(id, operations)?;
        }
        let is_empty = self.catalog.table_by_id(id).is_some_and(|table| table.columns.is_empty());
        refuse_if(is_empty, "a table without columns")
    }

    /// A column's sequence and an index are parts of a table here, and relations in PostgreSQL.
    fn alter_part(
        &mut self,
        written: &ast::ObjectName,
        name: &QualifiedName,
        operations: &[Op],
        if_exists: bool,
    ) -> Result<()> {
        let is_sequence = self.sequence_in_use(name).is_some();
        match operations {
            [Op::OwnerTo { new_owner }] if is_sequence => {
                self.change_sequence(name, Change::Owner(new_owner.clone()))
            }
            [Op::RenameTable { table_name: ast::RenameTableNameKind::To(new) }] if is_sequence => {
                let new = ast::Ident::with_quote('"', names::bare(new)?);
                self.change_sequence(name, Change::Rename(new))
            }
            [Op::RenameTable { table_name: ast::RenameTableNameKind::To(new) }]
                if self.table_with_index(name).is_some() =>
            {
                let rename = ast::AlterIndexOperation::RenameIndex { index_name: new.clone() };
                self.alter_index(written, &rename)
            }
            _ => self.skip_if_free(if_exists, name, "a table"),
        }
    }

    /// Ends a statement that found nothing of its kind. `IF EXISTS` does not excuse another kind.
    pub(super) fn skip_if_free(
        &mut self,
        if_exists: bool,
        name: &QualifiedName,
        kind: &str,
    ) -> Result<()> {
        if self.is_any_relation(name) {
            return Err(names::wrong_kind(&name.name, kind));
        }
        self.skip_if(if_exists, names::no_relation(name))
    }

    /// As in PostgreSQL, what a statement drops is what was there before it, so that goes first.
    fn alter_drops_first(&mut self, id: Space, operations: &[Op]) -> Result<()> {
        use ast::AlterColumnOperation::{DropDefault, DropNotNull};
        let mut rest = Vec::new();
        for operation in operations {
            match operation {
                Op::DropConstraint { .. } | Op::DropColumn { .. } => {}
                Op::AlterColumn { column_name, op: DropDefault | DropNotNull }
                    if self.table(id).place(&identifier(column_name)).is_some() => {}
                _ => {
                    rest.push(operation);
                    continue;
                }
            }
            self.alter(id, operation)?;
        }
        // Columns come next, since one may take a dropped one's name. Their constraints wait.
        let mut added = Vec::new();
        for operation in &rest {
            added.push(match operation {
                Op::AddColumn { if_not_exists, column_def, column_position: None, .. } => {
                    Some(self.add_new_column(id, column_def, *if_not_exists)?)
                }
                _ => None,
            });
        }
        rest.into_iter().zip(added).try_for_each(|(operation, added)| match added {
            Some(constraints) => constraints.iter().try_for_each(|it| self.add_constraint(id, it)),
            None => self.alter(id, operation),
        })
    }

    fn alter(&mut self, id: Space, operation: &Op) -> Result<()> {
        let relation = self.catalog.relation_by_id(id).expect("no operation drops it").clone();
        let cascades = |behavior: &Option<_>| *behavior == Some(ast::DropBehavior::Cascade);
        match operation {
            Op::RenameTable { table_name: ast::RenameTableNameKind::To(new) } => {
                self.rename_relation(&relation, new)
            }
            Op::OwnerTo { new_owner } => self.change_owner(&relation, new_owner),
            _ if relation.as_table().is_none() => {
                Err(names::wrong_kind(relation.name(), "a table"))
            }
            Op::AddColumn {
                column_keyword: _,
                if_not_exists,
                column_def,
                column_position: None,
            } => {
                let constraints = self.add_new_column(id, column_def, *if_not_exists)?;
                constraints.iter().try_for_each(|constraint| self.add_constraint(id, constraint))
            }
            Op::DropColumn { has_column_keyword: _, column_names, if_exists, drop_behavior } => {
                column_names.iter().try_for_each(|name| {
                    match names::place(&self.table(id), &identifier(name)) {
                        Ok(place) => self.drop_column(id, place, cascades(drop_behavior)),
                        Err(error) => self.skip_if(*if_exists, error),
                    }
                })
            }
            Op::RenameColumn { old_column_name, new_column_name } => {
                self.rename_column(id, old_column_name, new_column_name)
            }
            Op::AlterColumn { column_name, op } => self.alter_column(id, column_name, op),
            Op::AddConstraint { constraint, not_valid: false } => {
                self.add_constraint(id, constraint)
            }
            Op::AddConstraint { constraint, not_valid: true } => self.add_not_valid(id, constraint),
            Op::ValidateConstraint { name } => self.validate_constraint(id, &identifier(name)),
            Op::DropConstraint { if_exists, name, drop_behavior } => {
                self.drop_constraint(id, &identifier(name), *if_exists, cascades(drop_behavior))
            }
            Op::RenameConstraint { old_name, new_name } => {
                self.rename_constraint(id, &identifier(old_name), new_name)
            }
            Op::EnableRowLevelSecurity => self.security(id).map(|it| it.is_enabled = true),
            Op::DisableRowLevelSecurity => self.security(id).map(|it| it.is_enabled = false),
            Op::ForceRowLevelSecurity => self.security(id).map(|it| it.is_forced = true),
            Op::NoForceRowLevelSecurity => self.security(id).map(|it| it.is_forced = false),
            other => Err(SqlError::unsupported(format_args!("ALTER TABLE ... {other}"))),
        }
    }

    /// Returns the constraints written on it, for the caller to add.
    fn add_new_column(
        &mut self,
        id: Space,
        definition: &ast::ColumnDef,
        if_not_exists: bool,
    ) -> Result<Vec<ast::TableConstraint>> {
        let (table, name) = (self.table(id), identifier(&definition.name));
        if table.place(&name).is_none() {
            let constraints = self.add_column(id, definition)?;
            return self.set_generation(id, definition).map(|()| constraints);
        }
        check_column_name(&table, &name).or_else(|error| self.skip_if(if_not_exists, error))?;
        Ok(Vec::new())
    }

    fn rename_column(&mut self, id: Space, old: &ast::Ident, new: &ast::Ident) -> Result<()> {
        let mut table = self.table(id);
        let old = identifier(old);
        let place = names::place(&table, &old)?;
        names::check_not_value_word(new)?;
        check_column_name(&table, &identifier(new))?;
        table.columns[place].name = identifier(new);
        for check in &mut table.checks {
            check.expression = checks::renamed(&check.expression, &old, &identifier(new))?;
        }
        formulas::follow_rename(&mut table, &old, &identifier(new))?;
        self.catalog.put_relation(table);
        Ok(())
    }

    fn drop_column(&mut self, id: Space, place: usize, cascade: bool) -> Result<()> {
        let table = self.table(id);
        let (cell, name) = (table.columns[place].cell, &table.columns[place].name);
        if table.key.contains(&place) || table.key_notes.included.contains(&cell) {
            return Err(key_is_fixed("dropping a column of the primary key"));
        }
        let change = format!("drop column {name} of table {}", table.name);
        let readers = generated::readers_of(&self.catalog, &table, place)?;
        for reader in &readers {
            self.cascade_to(&format!("column {reader} of table {}", table.name), &change, cascade)?;
            self.drop_column(id, names::place(&self.table(id), reader)?, cascade)?;
        }
        if !readers.is_empty() {
            return self.drop_column(id, names::place(&self.table(id), name)?, cascade);
        }
        let has_it = |it: &Index| it.columns.contains(&place) || it.notes.included.contains(&cell);
        for index in table.indexes.iter().filter(|index| has_it(index)) {
            self.drop_references(|foreign| foreign.parent_key == index.space, &change, cascade)?;
        }
        self.drop_views(self.views_using(id, cell), &change, cascade)?;
        let mut table = self.table(id);
        let reading = self.checks_reading(&table, place)?;
        table.checks.retain(|check| !reading.contains(check));
        table.indexes.retain(|index| !has_it(index));
        table.remove_column(place);
        if self.catalog.access_mut(id).columns.remove(&cell).is_some() {
            // That revokes the column's past.
            self.follow_up().everywhere = true;
        }
        self.catalog.put_relation(table);
        self.drop_disowned_sequences();
        self.drop_views(self.views_broken(id), &change, cascade)
    }

    fn drop_constraint(
        &mut self,
        id: Space,
        name: &str,
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let mut table = self.table(id);
        if table.key_name == name {
            return Err(key_is_fixed("dropping the primary key"));
        }
        if let Some(index) = table.indexes.iter().find(|i| i.constraint.is_some() && i.name == name)
        {
            return self.remove_index(id, index, cascade);
        }
        let count = |table: &Table| table.checks.len() + table.foreign_keys.len();
        let before = count(&table);
        table.checks.retain(|check| check.name != name);
        table.foreign_keys.retain(|foreign| foreign.name != name);
        if count(&table) == before {
            return self.skip_if(if_exists, names::no_constraint(&table, name));
        }
        self.catalog.put_relation(table);
        Ok(())
    }

    fn rename_constraint(&mut self, id: Space, old: &str, new: &ast::Ident) -> Result<()> {
        let mut table = self.table(id);
        let (new, missing) = (given_name(&table, new)?, names::no_constraint(&table, old));
        let indexes = table.indexes.iter_mut().filter(|index| index.constraint.is_some());
        let indexed = indexes.map(|index| &mut index.name).chain([&mut table.key_name]);
        let checks = table.checks.iter_mut().map(|check| &mut check.name);
        let others = checks.chain(table.foreign_keys.iter_mut().map(|foreign| &mut foreign.name));
        let names = indexed.map(|name| (name, true)).chain(others.map(|name| (name, false)));
        let (name, is_index) = { names }.find(|(name, _)| *name == old).ok_or(missing)?;
        if is_index {
            self.check_free(&table.schema, &new)?;
        }
        *name = new;
        table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        self.catalog.put_relation(table);
        Ok(())
    }
}

fn key_is_fixed(change: &str) -> SqlError {
    SqlError::unsupported(change)
        .with_detail("The key that a table was created with names each row's history.")
}
