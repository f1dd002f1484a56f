//! Adding constraints. Unless it is `NOT VALID`, each is tested against the rows already there, in
//! the same transaction, so it holds for every live row at every position that has it.

use std::fmt::Arguments;

use daybook_catalog::{Action, Check, Constraint, ForeignKey, Index, Privileges, Table, Timing};
use daybook_format::Space;
use daybook_query::identifier;
use daybook_value::{Result, SqlError, SqlState, Type};
use sqlparser::ast::{self, TableConstraint};

use super::indexes::Wanted;
use super::validate::{self, Rule};
use super::{Editor, checks};
use crate::dml::{bind_check, no_parent, parent_key, without_values};
use crate::errors::refuse_if;
use crate::limits::{self, MAX_INDEXES};
use crate::names;

impl Editor<'_, '_> {
    /// Adds a check or a foreign key that only later writes must meet.
    pub(super) fn add_not_valid(&mut self, id: Space, constraint: &TableConstraint) -> Result<()> {
        match constraint {
            TableConstraint::Check(check) => self.add_check(id, check, true),
            TableConstraint::ForeignKey(foreign) => self.add_foreign_key(id, foreign, true),
            _ => Err(SqlError::unsupported("NOT VALID on anything but a check or a foreign key")),
        }
    }

    pub(super) fn validate_constraint(&mut self, id: Space, name: &str) -> Result<()> {
        let (before, mut table) = (self.table(id), self.table(id));
        if let Some(check) = table.checks.iter_mut().find(|check| check.name == name) {
            let on_rows = std::mem::take(&mut check.not_valid);
            self.validate_check(&before, check, on_rows)?;
        } else if let Some(foreign) = table.foreign_keys.iter_mut().find(|key| key.name == name) {
            if std::mem::take(&mut foreign.not_valid) {
                self.validate_foreign_key(&before, foreign)?;
            }
        } else if has_constraint(&table, name) {
            let message = format!("constraint \"{name}\" is not a foreign key or check constraint");
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        } else {
            return Err(names::no_constraint(&table, name));
        }
        self.catalog.put_relation(table);
        Ok(())
    }

    pub(super) fn add_constraint(&mut self, id: Space, constraint: &TableConstraint) -> Result<()> {
        match constraint {
            TableConstraint::PrimaryKey(ast::PrimaryKeyConstraint {
                name,
                index_name: None,
                index_type: None,
                columns,
                include,
                index_options,
                characteristics,
            }) if index_options.is_empty() => {
                check_immediate(characteristics.as_ref())?;
                self.add_key(id, Constraint::PrimaryKey, name.as_ref(), columns, include)
            }
            TableConstraint::Unique(ast::UniqueConstraint {
                name,
                index_name: None,
                index_type_display: _,
                index_type: None,
                columns,
                include,
                index_options,
                characteristics,
                nulls_distinct: ast::NullsDistinctOption::None | ast::NullsDistinctOption::Distinct,
            }) if index_options.is_empty() => {
                check_immediate(characteristics.as_ref())?;
                self.add_key(id, Constraint::Unique, name.as_ref(), columns, include)
            }
            TableConstraint::Check(check) => self.add_check(id, check, false),
            TableConstraint::ForeignKey(foreign) => self.add_foreign_key(id, foreign, false),
            other => Err(SqlError::unsupported(format_args!("the constraint {other}"))),
        }
    }

    fn add_key(
        &mut self,
        id: Space,
        kind: Constraint,
        name: Option<&ast::Ident>,
        columns: &[ast::IndexColumn],
        include: &[ast::Ident],
    ) -> Result<()> {
        let mut table = self.table(id);
        let mut wanted = Wanted {
            unique: true,
            constraint: Some(kind),
            ..Wanted::over(&table, columns, include)?
        };

        // The same statement again finishes a build that was interrupted.
        let is_same = |index: &&Index| {
            index.constraint == Some(kind)
                && name.is_none_or(|name| identifier(name) == index.name)
                && wanted.is_unfinished(index)
        };
        if let Some(space) = table.indexes.iter().find(is_same).map(|index| index.space) {
            return self.resume_build(table, space, &wanted);
        }
        let is_primary = kind == Constraint::PrimaryKey;
        let (named_after, suffix) =
            if is_primary { (Vec::new(), "pkey") } else { (wanted.all_places(), "key") };
        let name = match name {
            Some(name) => given_name(&table, name)?,
            None => names::invent(&table, &named_after, suffix, |name| {
                self.catalog.is_taken(&table.schema, name) || has_constraint(&table, name)
            }),
        };
        self.check_free(&table.schema, &name)?;
        if is_primary {
            if table.declared_primary_key().is_some() {
                let name = &table.name;
                let message = format!("multiple primary keys for table \"{name}\" are not allowed");
                return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
            // A build that fails later removes the index, and could not undo NOT NULL.
            wanted.at_once = wanted.columns.iter().any(|&place| !table.columns[place].not_null);
            wanted.columns.iter().try_for_each(|&place| self.set_not_null(&mut table, place))?;
        }
        if is_primary && self.is_new(id) {
            refuse_if(!wanted.descending.is_empty(), "DESC in a primary key")?;
            table.key_notes = wanted.notes(&table);
            (table.key, table.key_name) = (wanted.columns, name);
            self.catalog.put_relation(table);
            return Ok(());
        }
        self.add_index(table, name, wanted)
    }

    fn add_check(
        &mut self,
        id: Space,
        written: &ast::CheckConstraint,
        not_valid: bool,
    ) -> Result<()> {
        let ast::CheckConstraint {
            name,
            expr: test,
            no_inherit: false,
            enforced: None | Some(true),
        } = written
        else {
            return Err(SqlError::unsupported(format_args!("the constraint {written}")));
        };
        let mut table = self.table(id);
        limits::check(table.checks.len() + 1, MAX_INDEXES, "a table", "checks")?;
        let (ref test, zone, reading) = self.zoned_check(test)?;
        let expression = checks::stored(&self.catalog, self.run.extensions, &table, test)?;
        let mut binder = self.definition_binder();
        binder.add_table(&table.clone().into(), &table.name)?;
        binder.condition(test)?;
        self.check_storable(test, &binder.finish()?, "a check")?;
        let mut check =
            Check { name: String::new(), expression, zone, reading, not_valid, comment: None };
        let read = bind_check(&self.catalog, self.run.extensions, &table, &check)?.places;
        let named_after = if read.len() == 1 { &read[..] } else { &[] };
        check.name = constraint_name(&table, name.as_ref(), named_after, "check")?;
        self.validate_check(&table, &check, !self.is_new(id))?;
        table.checks.push(check);
        table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        self.catalog.put_relation(table);
        Ok(())
    }

    /// Binds a check, and if asked tests every row against it.
    pub(super) fn validate_check(&self, table: &Table, check: &Check, on_rows: bool) -> Result<()> {
        let bound = bind_check(&self.catalog, self.run.extensions, table, check)?;
        if !on_rows || check.not_valid {
            return Ok(());
        }
        validate::all_rows(self.run, table, Rule::Check(bound.test, bound.places), |_| {
            let (name, table) = (&check.name, &table.name);
            let message = format!(
                "check constraint \"{name}\" of relation \"{table}\" is violated by some row"
            );
            SqlError::new(SqlState::CHECK_VIOLATION, message).with_constraint(name)
        })
        .map_err(|error| self.failure(table, error, format_args!("check \"{}\"", check.name)))
    }

    /// The error of an expression that was tried on every row, as this role may see it.
    pub(super) fn failure(&self, table: &Table, error: SqlError, what: Arguments<'_>) -> SqlError {
        let may_show = !matches!(&error.code.as_str()[..2], "22" | "42" | "3F" | "0A")
            || self.catalog.reads_whole(self.run.role, table.id);
        if may_show { error } else { without_values(error, what) }
    }

    pub(super) fn checks_reading(&self, table: &Table, place: usize) -> Result<Vec<Check>> {
        let mut reading = Vec::new();
        for check in &table.checks {
            if bind_check(&self.catalog, self.run.extensions, table, check)?.places.contains(&place)
            {
                reading.push(check.clone());
            }
        }
        Ok(reading)
    }

    fn validate_foreign_key(&self, table: &Table, foreign: &ForeignKey) -> Result<()> {
        let parent =
            if foreign.parent == table.id { table.clone() } else { self.table(foreign.parent) };
        validate::all_rows(self.run, table, Rule::Foreign(foreign.clone(), parent.into()), |row| {
            let key = parent_key(foreign, row).unwrap_or_default();
            no_parent(self.run, &self.catalog, table, foreign, &key)
        })
    }

    fn add_foreign_key(
        &mut self,
        id: Space,
        written: &ast::ForeignKeyConstraint,
        not_valid: bool,
    ) -> Result<()> {
        let ast::ForeignKeyConstraint {
            name,
            index_name: None,
            columns,
            foreign_table,
            referred_columns,
            on_delete,
            on_update,
            match_kind: None | Some(ast::ConstraintReferenceMatchKind::Simple),
            characteristics,
        } = written
        else {
            return Err(SqlError::unsupported(format_args!("the constraint {written}")));
        };
        let timing = timing(characteristics.as_ref())?;
        let mut table = self.table(id);
        limits::check(table.foreign_keys.len() + 1, MAX_INDEXES, "a table", "foreign keys")?;
        let parent = self.table_named(foreign_table)?;
        let may_refer = |places| {
            self.catalog.check_columns(self.run.role, parent, Privileges::REFERENCES, places)
        };
        may_refer(&[])?;
        let own = names::places(&table, columns.iter().map(identifier))?;
        let referred = names::places(parent, referred_columns.iter().map(identifier))?;
        let (space, columns) = pair_up(&table, &own, parent, &referred)?;
        may_refer(parent.places_of(space).expect("the parent has that key"))?;
        let position = |place| columns.iter().position(|it| it == place);
        let mut declared = Vec::from_iter(own.iter().filter_map(position));
        if declared.is_sorted() {
            declared.clear();
        }
        let foreign = ForeignKey {
            name: constraint_name(&table, name.as_ref(), &own, "fkey")?,
            columns,
            parent: parent.id,
            parent_key: space,
            not_valid,
            on_delete: action(*on_delete)?,
            on_update: action(*on_update)?,
            timing,
            declared,
            comment: None,
        };
        if !self.is_new(id) && !not_valid {
            self.validate_foreign_key(&table, &foreign)?;
        }
        table.foreign_keys.push(foreign);
        self.catalog.put_relation(table);
        Ok(())
    }
}

/// The parent's key or unique index that has the `referred` columns, and the child's places in
/// its order. No `referred` columns mean the primary key.
fn pair_up(
    child: &Table,
    own: &[usize],
    parent: &Table,
    referred: &[usize],
) -> Result<(Space, Vec<usize>)> {
    let invalid = |message| SqlError::new(SqlState::INVALID_FOREIGN_KEY, message);
    let referred = match parent.primary_key() {
        Some((_, _, primary)) if referred.is_empty() => primary,
        _ => referred,
    };
    let (space, places) = parent.unique_keys_over(referred).next().ok_or_else(|| {
        let name = &parent.name;
        invalid(format!("there is no unique constraint matching given keys for table \"{name}\""))
    })?;
    if own.len() != referred.len() {
        return Err(invalid("the numbers of referencing and referenced columns differ".to_owned()));
    }
    let pairs = || own.iter().zip(referred);
    for (&own, &theirs) in pairs() {
        let (own, theirs) = (&child.columns[own], &parent.columns[theirs]);
        if !same_keys(own.ty, theirs.ty) {
            let message = format!(
                "key columns \"{}\" and \"{}\" are of incompatible types: {} and {}",
                own.name, theirs.name, own.ty, theirs.ty
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
    }
    let paired = |place: &usize| pairs().find(|(_, theirs)| *theirs == place).map(|(own, _)| *own);
    Ok((space, places.iter().filter_map(paired).collect()))
}

/// Whether equal values of the two types have equal key bytes.
fn same_keys(a: Type, b: Type) -> bool {
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(_));
    a.base() == b.base() || (a.is_integer() && b.is_integer()) || (is_text(a) && is_text(b))
}

fn action(written: Option<ast::ReferentialAction>) -> Result<Action> {
    Ok(match written {
        None | Some(ast::ReferentialAction::NoAction) => Action::NoAction,
        Some(ast::ReferentialAction::Restrict) => Action::Restrict,
        Some(ast::ReferentialAction::Cascade) => Action::Cascade,
        Some(ast::ReferentialAction::SetNull) => Action::SetNull,
        Some(other) => return Err(SqlError::unsupported(format_args!("the action {other}"))),
    })
}

fn timing(characteristics: Option<&ast::ConstraintCharacteristics>) -> Result<Timing> {
    let Some(given) = characteristics else { return Ok(Timing::NotDeferrable) };
    refuse_if(given.enforced == Some(false), "an unenforced constraint")?;
    match (given.deferrable, given.initially == Some(ast::DeferrableInitial::Deferred)) {
        (Some(false), true) => {
            Err(SqlError::syntax("constraint declared INITIALLY DEFERRED must be DEFERRABLE"))
        }
        (_, true) => Ok(Timing::InitiallyDeferred),
        (Some(true), false) => Ok(Timing::InitiallyImmediate),
        (_, false) => Ok(Timing::NotDeferrable),
    }
}

fn check_immediate(characteristics: Option<&ast::ConstraintCharacteristics>) -> Result<()> {
    if timing(characteristics)?.is_fixed() {
        return Ok(());
    }
    Err(SqlError::unsupported("a deferrable key")
        .with_hint("Uniqueness is tested after each statement, so swap values in one UPDATE."))
}

pub(crate) fn has_constraint(table: &Table, name: &str) -> bool {
    table.key_name == name
        || table.indexes.iter().any(|index| index.constraint.is_some() && index.name == name)
        || table.checks.iter().any(|check| check.name == name)
        || table.foreign_keys.iter().any(|foreign| foreign.name == name)
}

/// A name that the statement gives to a constraint of `table`.
pub(super) fn given_name(table: &Table, name: &ast::Ident) -> Result<String> {
    let name = identifier(name);
    names::check_new(&name)?;
    if has_constraint(table, &name) {
        let message =
            format!("constraint \"{name}\" for relation \"{}\" already exists", table.name);
        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok(name)
}

fn constraint_name(
    table: &Table,
    given: Option<&ast::Ident>,
    places: &[usize],
    suffix: &str,
) -> Result<String> {
    match given {
        Some(name) => given_name(table, name),
        None => Ok(names::invent(table, places, suffix, |name| has_constraint(table, name))),
    }
}
