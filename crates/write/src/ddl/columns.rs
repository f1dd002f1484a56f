//! Adding a column, and changing its default, identity and nullability.
//!
//! No change rewrites a committed row: old rows are read through [`Column::missing`], so they
//! keep their position, time and actor.

use daybook_catalog::{Column, Identity, QualifiedName, Table};
use daybook_format::{Space, row};
use daybook_query::{Expr, NamedType, Reach, identifier, parse_expr, type_from};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Type, Value, cell};
use sqlparser::ast::{self, ColumnOption, TableConstraint};

use super::validate::{self, Rule};
use super::{Editor, generated, sequences, stored_text};
use crate::dml::bind_default;
use crate::errors::{refuse_if, too_large};
use crate::limits::{self, MAX_COLUMNS};
use crate::{identity, names};

/// The hidden columns, and those that `history()` and `diff()` add.
const RESERVED: [&str; 6] = ["_position", "_until", "_time", "_actor", "_reason", "_op"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Numbering {
    Serial,
    ByDefault,
    Always,
}

impl From<ast::GeneratedAs> for Numbering {
    fn from(written: ast::GeneratedAs) -> Self {
        if written == ast::GeneratedAs::Always { Self::Always } else { Self::ByDefault }
    }
}

impl Editor<'_, '_> {
    /// Adds a column, and returns the constraints written on it for the caller to add. The caller
    /// also calls [`Editor::set_generation`].
    pub(super) fn add_column(
        &mut self,
        id: Space,
        definition: &ast::ColumnDef,
    ) -> Result<Vec<TableConstraint>> {
        let mut table = self.table(id);
        let home = table.qualified_name();
        let name = identifier(&definition.name);
        names::check_not_value_word(&definition.name)?;
        check_column_name(&table, &name)?;
        check_room(&table)?;
        let serial = serial_type(&definition.data_type);
        let mut column = match self.named_type(&definition.data_type)? {
            _ if let Some(ty) = serial => Column::new(name, ty),
            Some(NamedType { definition: named, is_array: false })
                if let Some(domain) = named.as_domain() =>
            {
                Column { domain: Some(named.id), ..Column::new(name, domain.value.ty) }
            }
            _ => Column::new(name, self.storable_type(&definition.data_type)?),
        };
        if serial.is_some() {
            self.make_identity(&home, &mut column, Numbering::Serial, &[])?;
        }
        let (mut constraints, mut nullable) = (Vec::new(), false);
        for ast::ColumnOptionDef { name, option } in &definition.options {
            match option {
                ColumnOption::Null => nullable = true,
                ColumnOption::NotNull => column.not_null = true,
                ColumnOption::Default(default) => {
                    check_no_default(&column)?;
                    self.set_default(&home.schema, &mut column, default)?;
                }
                ColumnOption::Generated {
                    generated_as,
                    sequence_options,
                    generation_expr: None,
                    ..
                } => {
                    let options = sequence_options.as_deref().unwrap_or_default();
                    self.make_identity(&home, &mut column, (*generated_as).into(), options)?;
                }
                ColumnOption::Generated {
                    generation_expr_mode: Some(ast::GeneratedExpressionMode::Stored),
                    ..
                } => {}
                other => constraints.push(as_table_constraint(&definition.name, name, other)?),
            }
        }
        if nullable && column.not_null {
            let name = &column.name;
            let message = format!("conflicting NULL/NOT NULL declarations for column \"{name}\"");
            return Err(SqlError::syntax(message));
        }
        if !self.is_new(id) && generated::expression_of(definition)?.is_none() {
            self.fill_existing_rows(&table, &mut column)?;
        }
        let has_default = column.missing.is_some();
        let place = table.add_column(Column { widened_rows: has_default, ..column });
        if has_default {
            self.widen_own_rows(&table)?;
        }
        if let Some(domain) = self.catalog.domain_of(&table.columns[place])
            && !self.is_new(id)
        {
            self.validate_domain(domain, &table, place)?;
        }
        self.catalog.put_relation(table);
        Ok(constraints)
    }

    /// Gives this transaction's rows the new cell. Once the horizon has passed the entry that added
    /// the column, that tells `history()` that they never lacked it.
    fn widen_own_rows(&mut self, table: &Table) -> Result<()> {
        for key in self.run.txn.written_keys(&table.space().range()) {
            let Some(row) = self.run.txn.get(&key)? else { continue };
            let (mut values, mut image) = (Vec::new(), Vec::new());
            table.decode(&key, &row.value, None, &mut values)?;
            table.encode_value(&values, &mut image)?;
            self.run.txn.update(key, image).map_err(too_large)?;
        }
        Ok(())
    }

    pub(super) fn storable_type(&self, written: &ast::DataType) -> Result<Type> {
        let ty = self.named_type(written)?.map_or_else(|| type_from(written), |it| it.ty())?;
        storable(ty)
    }

    pub(super) fn has_rows(&self, table: &Table) -> Result<bool> {
        Ok(self.run.txn.scan(&table.space().range())?.next()?.is_some())
    }

    /// Fixes what a new column reads as in the rows that are already there.
    fn fill_existing_rows(&self, table: &Table, column: &mut Column) -> Result<()> {
        let default = bind_default(&self.catalog, self.run.extensions, column)?;
        if column.identity.is_some() || default.as_ref().is_some_and(Expr::is_volatile) {
            let clause = "adding an identity column or a volatile default to a table with rows";
            let hint = "Add a plain column, set its default, and fill it with UPDATE, through \
                        daybook.in_parts if the table is large.";
            return refuse_if(self.has_rows(table)?, clause).map_err(|error| error.with_hint(hint));
        }
        let value =
            default.map_or(Ok(Value::Null), |default| default.eval(&[], &self.run.env()))?;
        if value.is_null() && column.not_null && self.has_rows(table)? {
            return Err(contains_nulls(table, &column.name));
        }
        value.check_limits()?;
        let mut stored = Vec::new();
        cell::put(&mut stored, column.ty, &value)?;
        column.missing = row::cells(&stored).next().transpose()?.flatten().map(<[u8]>::to_vec);
        Ok(())
    }

    pub(super) fn alter_column(
        &mut self,
        id: Space,
        name: &ast::Ident,
        operation: &ast::AlterColumnOperation,
    ) -> Result<()> {
        use ast::AlterColumnOperation as Op;
        let mut table = self.table(id);
        let home = table.qualified_name();
        let place = names::place(&table, &identifier(name))?;
        let is_primary =
            table.declared_primary_key().is_some_and(|key| key.places.contains(&place));
        let column = &mut table.columns[place];
        let is_identity = column.identity.is_some_and(|identity| !identity.is_serial);
        match operation {
            Op::SetNotNull => self.set_not_null(&mut table, place)?,
            Op::DropNotNull if is_primary || is_identity => {
                let message = format!("column \"{}\" is a primary key or an identity", column.name);
                return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
            Op::DropNotNull => column.not_null = false,
            Op::SetDefault { .. } | Op::DropDefault | Op::AddGenerated { .. }
                if column.generated.is_some() =>
            {
                return Err(generated::no_default(&column.name));
            }
            Op::SetDefault { .. } | Op::DropDefault if is_identity => {
                return Err(SqlError::unsupported("changing the default of an identity column"));
            }
            Op::SetDefault { value } => {
                self.release_sequence(&mut table, place)?;
                self.catalog.put_relation(table.clone());
                self.set_default(&home.schema, &mut table.columns[place], value)?;
            }
            Op::DropDefault => {
                column.default = None;
                self.release_sequence(&mut table, place)?;
            }
            Op::AddGenerated { generated_as, sequence_options } => {
                let kind = generated_as.map_or(Numbering::ByDefault, Numbering::from);
                let options = sequence_options.as_deref().unwrap_or_default();
                self.make_identity(&home, column, kind, options)?;
                column.not_null = false;
                self.set_not_null(&mut table, place)?;
            }
            Op::SetDataType { data_type, using, had_set: _ }
                if using.as_ref().is_none_or(|using| is_plain_cast(using, name, data_type)) =>
            {
                return self.change_type(table, place, self.storable_type(data_type)?);
            }
            other => return Err(SqlError::unsupported(format_args!("ALTER COLUMN ... {other}"))),
        }
        self.catalog.put_relation(table);
        Ok(())
    }

    pub(super) fn set_not_null(&self, table: &mut Table, place: usize) -> Result<()> {
        if !table.columns[place].not_null && !self.is_new(table.id) {
            let refuse = |_: &_| contains_nulls(table, &table.columns[place].name);
            validate::all_rows(self.run, table, Rule::NotNull(place), refuse)?;
        }
        table.columns[place].not_null = true;
        Ok(())
    }

    fn set_default(
        &mut self,
        schema: &str,
        column: &mut Column,
        default: &ast::Expr,
    ) -> Result<()> {
        if let Some(name) = sequences::named_by_default(default) {
            return self.take_sequence(schema, column, name);
        }
        self.set_plain_default(column, default)
    }

    pub(super) fn set_plain_default(&self, column: &mut Column, default: &ast::Expr) -> Result<()> {
        let (ref default, zone) = self.zoned(default, Reach::Constants, "a default")?;
        let mut binder = self.definition_binder();
        binder.expr_as(default, column.ty)?;
        let bound = binder.finish()?;
        bound.check_names_nothing("a default")?;
        self.check_storable(default, &bound, "a default")?;
        column.default = Some(stored_text(default, parse_expr)?);
        (column.default_zone, column.default_reading) = (zone, self.reading()?);
        bind_default(&self.catalog, self.run.extensions, column).map(drop)
    }

    fn make_identity(
        &mut self,
        table: &QualifiedName,
        column: &mut Column,
        kind: Numbering,
        options: &[ast::SequenceOptions],
    ) -> Result<()> {
        check_no_default(column)?;
        let Some((least, greatest)) = column.ty.integer_range().filter(|_| column.domain.is_none())
        else {
            let message = "identity column type must be smallint, integer, or bigint";
            return Err(SqlError::invalid_parameter(message));
        };
        let (start, increment, name) = sequences::read_options(options, greatest)?;
        if !(least..=greatest).contains(&start) {
            return Err(SqlError::invalid_parameter("START is out of range"));
        }
        let stem = format!("{}_{}", table.name, column.name);
        let name = match name.map(names::split).transpose()? {
            Some((Some(schema), _)) if schema != table.schema => {
                return Err(sequences::apart_from_table());
            }
            Some((_, name)) => name,
            None => {
                names::numbered(&stem, "seq", |name| self.catalog.is_taken(&table.schema, name))
            }
        };
        self.check_free(&table.schema, &name)?;
        let (always, is_serial) = (kind == Numbering::Always, kind == Numbering::Serial);
        let counter = self.new_counter()?;
        let identity = Identity {
            counter,
            always,
            is_serial,
            start,
            increment,
            restart: None,
            is_unowned: false,
        };
        (column.identity, column.sequence, column.not_null) = (Some(identity), Some(name), true);
        Ok(())
    }

    pub(super) fn new_counter(&mut self) -> Result<Space> {
        let counter = self.new_space()?;
        identity::create(self.run.txn, counter)?;
        Ok(counter)
    }
}

/// Whether a `USING` clause only spells out the cast, as migration tools do.
fn is_plain_cast(using: &ast::Expr, column: &ast::Ident, to: &ast::DataType) -> bool {
    if let ast::Expr::Nested(inner) = using {
        return is_plain_cast(inner, column, to);
    }
    let ast::Expr::Cast {
        kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
        expr,
        data_type,
        format: None,
        ..
    } = using
    else {
        return false;
    };
    data_type == to
        && matches!(&**expr, ast::Expr::Identifier(name) if identifier(name) == identifier(column))
}

pub(super) fn check_column_name(table: &Table, name: &str) -> Result<()> {
    names::check_new(name)?;
    let message = if RESERVED.contains(&name) {
        format!("column name \"{name}\" conflicts with a system column name")
    } else if table.place(name).is_some() {
        format!("column \"{name}\" of relation \"{}\" already exists", table.name)
    } else {
        return Ok(());
    };
    Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message))
}

pub(super) fn check_room(table: &Table) -> Result<()> {
    limits::check(usize::from(table.width) + 1, MAX_COLUMNS, "a table", "columns")
}

fn check_no_default(column: &Column) -> Result<()> {
    if column.default.is_some() || column.identity.is_some() {
        let message = format!("multiple default values specified for column \"{}\"", column.name);
        return Err(SqlError::syntax(message));
    }
    Ok(())
}

fn contains_nulls(table: &Table, column: &str) -> SqlError {
    let message =
        format!("column \"{column}\" of relation \"{}\" contains null values", table.name);
    SqlError::new(SqlState::NOT_NULL_VIOLATION, message).with_table(&table.name).with_column(column)
}

fn serial_type(written: &ast::DataType) -> Option<Type> {
    let ast::DataType::Custom(name, modifiers) = written else { return None };
    match names::bare(name).ok().filter(|_| modifiers.is_empty())?.as_str() {
        "smallserial" | "serial2" => Some(Type::Int2),
        "serial" | "serial4" => Some(Type::Int4),
        "bigserial" | "serial8" => Some(Type::Int8),
        _ => None,
    }
}

pub(super) fn storable(ty: Type) -> Result<Type> {
    if !ty.is_storable() {
        return Err(
            SqlError::unsupported(format_args!("a column of type {ty}")).with_hint("Use text.")
        );
    }
    Ok(ty)
}

/// A constraint written on a column, as it would be written on the table.
fn as_table_constraint(
    column: &ast::Ident,
    name: &Option<ast::Ident>,
    option: &ColumnOption,
) -> Result<TableConstraint> {
    let (name, columns) = (name.clone(), vec![ast::IndexColumn::from(column.clone())]);
    Ok(match option.clone() {
        ColumnOption::PrimaryKey(key) => ast::PrimaryKeyConstraint { name, columns, ..key }.into(),
        ColumnOption::Unique(key) => ast::UniqueConstraint { name, columns, ..key }.into(),
        ColumnOption::Check(check) => ast::CheckConstraint { name, ..check }.into(),
        ColumnOption::ForeignKey(key) => {
            ast::ForeignKeyConstraint { name, columns: vec![column.clone()], ..key }.into()
        }
        other => return Err(SqlError::unsupported(format_args!("the column option {other}"))),
    })
}
