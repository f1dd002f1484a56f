//! Changing a column's type. No row is rewritten: old ones are read through [`Column::earlier`].
//!
//! [`Column::earlier`]: daybook_catalog::Column::earlier

use std::collections::BTreeSet;
use std::fmt::Display;

use daybook_catalog::{Check, EarlierType, Lineage, Table};
use daybook_format::ClusterVersion;
use daybook_query::Expr;
use daybook_store::Reader;
use daybook_value::{
    Cast, Coercion, Precision, Reading, Result, SqlError, SqlState, Type, binary, cell, key,
    quote_identifier,
};

use super::columns::check_room;
use super::validate::{self, Rule};
use super::{Editor, checks, formulas, generated};
use crate::dml::{bind_check, bind_default};
use crate::errors::refuse_if;

const COPY_INSTEAD: &str = "Add a new column, fill it with UPDATE, and drop the old one. CALL daybook.in_parts runs an UPDATE of any size.";

impl Editor<'_, '_> {
    /// Only live rows must fit a shorter `varchar`. Earlier versions read as they were written.
    fn require_length(&self, table: &Table, column: &str, most: impl Display) -> Result<()> {
        let expression = format!("char_length({}) <= {most}", quote_identifier(column));
        self.require_of_rows(table, expression, Rule::Check, || {
            let message = format!("value too long for type character varying({most})");
            SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message)
        })
    }

    fn require_of_rows(
        &self,
        table: &Table,
        expression: String,
        rule: fn(Expr, Vec<usize>) -> Rule,
        refusal: impl FnOnce() -> SqlError,
    ) -> Result<()> {
        let check = Check {
            comment: None,
            name: String::new(),
            expression,
            zone: self.zone(),
            reading: Reading::LATEST,
            not_valid: false,
        };
        let bound = bind_check(&self.catalog, self.run.extensions, table, &check)?;
        validate::all_rows(self.run, table, rule(bound.test, bound.places), |_| refusal())
    }

    /// `history()` will show every retained version in the new type, so all must have a value in it.
    fn require_convertible(&self, table: &Table, place: usize, to: Type) -> Result<()> {
        let name = quote_identifier(&table.columns[place].name);
        let converts = format!("{name} IS NULL OR CAST({name} AS {to}) IS NOT NULL");
        self.require_of_rows(table, converts, Rule::Lasting, || {
            SqlError::internal("a cast gave NULL")
        })?;

        let cast = Cast::resolve(table.columns[place].ty, to, Coercion::Explicit)?;
        let (past, env) = (self.run.txn.snapshot(), self.run.env());
        let lineage = Lineage::read(past, table.id)?;
        let spaces = BTreeSet::from_iter(lineage.definitions().iter().map(|(_, it)| it.space()));
        let wanted = Vec::from_iter((0..table.columns.len()).map(|other| other == place));
        let mut row = Vec::new();
        for space in spaces {
            let mut versions = past.history(&space.range())?;
            while let Some(version) = versions.next()? {
                crate::run::count_row()?;
                env.check()?;
                row.clear();
                table.decode(version.key, version.value, Some(&wanted), &mut row)?;
                cast.apply(row.swap_remove(place), self.run.context.settings).map_err(|error| {
                    let at = version.position;
                    error
                        .with_detail(format!(
                            "The version of a row at position {at} has such a value."
                        ))
                        .with_hint(COPY_INSTEAD)
                })?;
            }
        }
        Ok(())
    }

    pub(super) fn change_type(&mut self, mut table: Table, place: usize, to: Type) -> Result<()> {
        let (from, id) = (table.columns[place].ty, table.id);
        let name = table.columns[place].name.clone();
        let change = format!("changing column \"{name}\" from {from} to {to}");
        let mut in_place = from == to || cell::widens_in_place(from, to);
        if let (false, Type::Text | Type::Varchar(_), Type::Varchar(Some(most))) =
            (in_place, from, to)
        {
            self.require_length(&table, &name, most)?;
            in_place = true;
        }
        if !in_place && !loses_nothing(from, to) {
            return Err(SqlError::unsupported(change)
                .with_detail("Every past version must stay readable, so a type can only widen.")
                .with_hint(COPY_INSTEAD));
        }
        if !in_place
            && from.enum_id().is_some()
            && self.cluster_version()? < Some(ClusterVersion::SEVENTH)
        {
            return Err(SqlError::unsupported(format!("{change}, before cluster version 7,"))
                .with_hint("Finish the upgrade of every member."));
        }
        let users = self.views_using(id, table.columns[place].cell);
        if let Some(view) = users.first().filter(|_| from != to) {
            let message = format!("cannot alter the type of column {name} because a view uses it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("view {} depends on it", view.name))
                .with_hint("Drop the view, and create it again afterwards."));
        }
        if from != to {
            let is_generated = table.columns[place].generated.is_some();
            if is_generated || !generated::readers_of(&self.catalog, &table, place)?.is_empty() {
                return Err(SqlError::unsupported(change)
                    .with_detail("It is a generated column, or one reads it."));
            }
            self.check_unused_by_policies(id, table.columns[place].cell)?;
        }
        let before = table.clone();
        let same_keys = in_place || from.base() == to.base();
        let in_key = table.key.contains(&place);
        let is_compared = table.indexes.iter().any(|index| index.columns.contains(&place))
            || table.foreign_keys.iter().any(|foreign| foreign.columns.contains(&place));
        if (in_key && !(in_place && key::round_trips(from) == key::round_trips(to)))
            || (is_compared && !same_keys)
        {
            return Err(SqlError::unsupported(change)
                .with_detail("It is in the table's key, an index or a foreign key."));
        }
        refuse_if(table.columns[place].identity.is_some() && !to.is_integer(), &change)?;
        if !in_place {
            check_room(&table)?;
            // Dates reach further than timestamps, and an array's text may be too long.
            if from.element().is_some() || from == Type::Date && !to.is_string() {
                self.require_convertible(&table, place, to).map_err(|error| {
                    self.failure(&table, error, format_args!("the cast to {to}"))
                })?;
            }
            // An unused cell makes every later row longer than every earlier one.
            table.columns[place].earlier.push(EarlierType { width: table.width, ty: from });
            table.width += 1;
        }
        (table.columns[place].ty, table.columns[place].domain) = (to, None);
        formulas::follow_retype(&self.catalog, &before, &mut table, place)?;
        if let Some(default) = &mut table.columns[place].default {
            *default = checks::default_with_type_kept(&self.catalog, default, from, to)?;
        }
        let default = bind_default(&self.catalog, self.run.extensions, &table.columns[place])?;
        if let Some(default) = default.filter(|_| !in_place)
            && default.terms().all(|term| matches!(term, Expr::Const(_) | Expr::Cast { .. }))
        {
            default.eval(&[], &self.run.env()).map_err(|error| {
                error.with_detail(format!("The default of column {name} has such a value."))
            })?;
        }
        let reading = self.checks_reading(&before, place)?;
        for number in (0..table.checks.len()).filter(|&it| reading.contains(&before.checks[it])) {
            let (stored, tables) = (&before.checks[number], [&before, &table]);
            table.checks[number].expression =
                checks::with_types_kept(&self.catalog, self.run.extensions, stored, tables)?;
            self.validate_check(&table, &table.checks[number], !in_place)?;
        }
        if binary::form(from) != binary::form(to) {
            self.outcome.notices.push(format!(
                "column \"{name}\" has another binary form now: clients that have used it through \
                 pooled or unnamed statements will have to reconnect once"
            ));
        }
        self.catalog.put_relation(table);
        Ok(())
    }
}

/// Whether a cast that changes the stored bytes keeps every value, whatever the settings.
fn loses_nothing(from: Type, to: Type) -> bool {
    let whole_digits = |Precision { digits, scale }| i32::from(digits) - i32::from(scale);
    match (from, to) {
        (Type::Numeric(Some(from)), Type::Numeric(Some(to))) => {
            from.scale <= to.scale && whole_digits(from) <= whole_digits(to)
        }
        (Type::Numeric(_), Type::Numeric(None)) | (Type::Date, Type::Timestamp(_)) => true,
        (_, Type::Numeric(to)) => from.integer_range().is_some_and(|(_, greatest)| {
            to.is_none_or(|to| whole_digits(to) > greatest.ilog10() as i32)
        }),
        (Type::Float4, Type::Float8) | (Type::Time(_), Type::Time(None)) => true,
        _ if matches!(from.element().unwrap_or(from), Type::TimestampTz(_)) => false,
        (_, to) => to == Type::Text || to == Type::VARCHAR,
    }
}
