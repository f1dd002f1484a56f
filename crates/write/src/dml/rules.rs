//! A table's constraints, bound, and the errors for breaking them.
//!
//! An error shows a row's values only to a role that may read all of the table.

use std::sync::Arc;

use daybook_catalog::{Catalog, Check, Column, Domain, ForeignKey, Table};
use daybook_format::Space;
use daybook_query::{
    Binder, BoundFormula, BoundIndex, Env, Expr, Extensions, Purpose, Slot, parse_expr,
};
use daybook_value::{Dependence, Result, SqlError, SqlState, Type, Value, key, text};

use super::generated::Generated;
use super::policies::Policies;
use crate::Execution;
use crate::ddl::parse_check;
use crate::errors::refuse_if;

/// The most of one value that an error shows.
const SHOWN_BYTES: usize = 64;

#[derive(Clone)]
pub(super) struct Rules {
    pub table: Arc<Table>,
    /// Those of its columns' domains, and then [`Table::checks`].
    pub checks: Vec<BoundCheck>,
    /// Its partial indexes, and those over expressions.
    pub computed: Vec<BoundIndex>,
    pub generated: Vec<Generated>,
    /// The foreign keys that point at this table.
    pub referrers: Vec<Referrer>,
    /// Set once the statement has been bound.
    pub policies: Policies,
}

#[derive(Clone)]
pub(crate) struct BoundCheck {
    /// Its slots are places.
    pub test: Expr,
    pub places: Vec<usize>,
    /// Whether every stored row has passed it, and its verdict on a row can never change.
    is_settled: bool,
    /// Empty for a domain's `NOT NULL`.
    name: String,
    /// The name of the domain that has it, unless the table does.
    domain: Option<String>,
}

#[derive(Clone)]
pub(super) struct Referrer {
    pub child: Arc<Table>,
    pub foreign: ForeignKey,
}

impl BoundCheck {
    /// The error for a value that breaks it, if it is a domain's.
    pub fn domain_error(&self) -> Option<SqlError> {
        let (domain, check) = (self.domain.as_ref()?, &self.name);
        Some(if check.is_empty() {
            let message = format!("domain {domain} does not allow null values");
            SqlError::new(SqlState::NOT_NULL_VIOLATION, message)
        } else {
            let message =
                format!("value for domain {domain} violates check constraint \"{check}\"");
            SqlError::new(SqlState::CHECK_VIOLATION, message).with_constraint(check)
        })
    }

    /// Whether a stored row may fail once `assigned` places change.
    pub fn is_affected_by(&self, assigned: &[usize]) -> bool {
        !self.is_settled || self.places.iter().any(|place| assigned.contains(place))
    }
}

fn stored_binder<'a>(catalog: &'a Catalog, extensions: &'a dyn Extensions) -> Binder<'a> {
    Binder::new(catalog, extensions, Vec::new()).with_purpose(Purpose::StoredDefinition)
}

pub(crate) fn bind_check(
    catalog: &Catalog,
    extensions: &dyn Extensions,
    table: &Table,
    check: &Check,
) -> Result<BoundCheck> {
    let mut binder = stored_binder(catalog, extensions).with_reading(check.reading);
    let slots = binder.add_table(&Arc::new(table.clone()), &table.name)?;
    let mut test = binder.condition(&parse_check(&check.expression)?)?.in_zone(&check.zone)?;
    if !check.follows_writer() {
        test.work_in(&daybook_value::TimeZone::parse(&check.zone)?);
    }
    let definition = match &*table.name {
        "" => format!("check \"{}\" of a domain", check.name),
        _ => format!("check \"{}\" of table \"{}\"", check.name, table.name),
    };
    test.look_in_all_schemas(extensions, &definition);
    check_stands_alone(binder, &test, "a check constraint")?;
    let places: Option<_> = test.slots().into_iter().map(|slot| slots.place(slot)).collect();
    let places = places.ok_or_else(|| SqlError::unsupported("a hidden column in a check"))?;
    let is_settled = !check.not_valid && test.dependence() == Dependence::Immutable;
    Ok(BoundCheck { is_settled, test, places, name: check.name.clone(), domain: None })
}

/// A domain's rules, as checks of the column at `place`.
pub(crate) fn bind_domain(
    catalog: &Catalog,
    extensions: &dyn Extensions,
    (name, domain): (&str, &Domain),
    place: usize,
) -> Result<Vec<BoundCheck>> {
    let not_null = domain.value.not_null.then(|| {
        let test = Expr::Not(Box::new(Expr::IsNull(Box::new(Expr::Slot(Slot(0))))));
        Ok(BoundCheck {
            test,
            places: vec![0],
            is_settled: true,
            name: String::new(),
            domain: None,
        })
    });
    let table = domain.as_table();
    let checks = domain.checks.iter().map(|check| bind_check(catalog, extensions, &table, check));
    let placed = |mut check: BoundCheck| {
        check.test.replace(&mut |term| term.as_slot().map(|_| Expr::Slot(Slot(place))));
        BoundCheck { places: vec![place], domain: Some(name.to_owned()), ..check }
    };
    not_null.into_iter().chain(checks).map(|check| check.map(placed)).collect()
}

pub(crate) fn bind_default(
    catalog: &Catalog,
    extensions: &dyn Extensions,
    column: &Column,
) -> Result<Option<Expr>> {
    let definition = format_args!("the default of column \"{}\"", column.name);
    let inherited = catalog.domain_of(column).filter(|_| column.default.is_none());
    let column = inherited.map_or(column, |(_, domain)| &domain.value);
    let Some(text) = &column.default else { return Ok(None) };
    let mut binder = stored_binder(catalog, extensions).with_reading(column.default_reading);
    let mut default =
        binder.expr_as(&parse_expr(text)?, column.ty)?.in_zone(&column.default_zone)?;
    default.look_in_all_schemas(extensions, &definition);
    check_stands_alone(binder, &default, "a default")?;
    Ok(Some(default))
}

fn check_stands_alone(binder: Binder<'_>, expr: &Expr, what: &str) -> Result<()> {
    let is_dependent = expr.has_subquery() || !binder.finish()?.parameters.is_empty();
    // They would act for the owner with the privileges of whoever writes the row.
    for function in ["receipt", "pg_cancel_backend", "pg_terminate_backend"] {
        let is_call = |term: &Expr| matches!(term, Expr::Host { name, .. } if &**name == function);
        let schema = if function == "receipt" { "daybook." } else { "" };
        refuse_if(expr.terms().any(is_call), &format!("{schema}{function} in {what}"))?;
    }
    refuse_if(expr.any(|term| *term == Expr::Horizon), &format!("daybook.horizon() in {what}"))?;
    refuse_if(is_dependent, &format!("a subquery or a parameter in {what}"))
}

impl Rules {
    pub fn new(catalog: &Catalog, extensions: &dyn Extensions, table: &Arc<Table>) -> Result<Self> {
        let mut checks = Vec::new();
        for (place, column) in table.columns.iter().enumerate() {
            if let Some(domain) = catalog.domain_of(column) {
                checks.extend(bind_domain(catalog, extensions, domain, place)?);
            }
        }
        for check in &table.checks {
            checks.push(bind_check(catalog, extensions, table, check)?);
        }
        Ok(Self {
            table: Arc::clone(table),
            checks,
            computed: BoundIndex::all(catalog, table)?,
            generated: Generated::all(catalog, table)?,
            referrers: Referrer::all(catalog, table),
            policies: Policies::default(),
        })
    }

    /// Tests `NOT NULL` and the checks: all of them, or those that an update of `assigned` places
    /// could break. The other places of `row` are then not looked at.
    #[inline]
    pub fn test(
        &self,
        row: &[Value],
        assigned: Option<&[usize]>,
        env: &Env<'_>,
    ) -> Result<(), Broken<'_>> {
        let is_null = |&place: &usize| row[place].is_null() && self.table.columns[place].not_null;
        let null = match assigned {
            Some(assigned) => assigned.iter().copied().find(is_null),
            None => (0..self.table.columns.len()).find(is_null),
        };
        if let Some(place) = null {
            return Err(Broken::NotNull(place));
        }
        for check in &self.checks {
            if assigned.is_none_or(|assigned| check.is_affected_by(assigned)) {
                match check.test.eval(row, env) {
                    Ok(Value::Bool(false)) => return Err(Broken::Check(check)),
                    Ok(_) => {}
                    Err(error) => return Err(Broken::Failed(check, error)),
                }
            }
        }
        Ok(())
    }

    /// `None` for an index of plain columns and all rows.
    #[inline]
    pub fn formulas_of(&self, index: Space) -> Option<&BoundIndex> {
        self.computed.iter().find(|bound| bound.index.space == index)
    }

    /// Whether a change of these places may have to look for children, which has no bound.
    pub fn is_referred_to(&self, places: &[usize]) -> bool {
        let mut referred =
            self.referrers.iter().flat_map(|referrer| referrer.referred(&self.table));
        referred.any(|place| places.contains(place))
    }
}

impl Referrer {
    /// The foreign keys that point at a table.
    pub fn all(catalog: &Catalog, parent: &Table) -> Vec<Self> {
        let references = catalog.references_to(parent.id);
        references
            .map(|(child, foreign)| Self { child: Arc::clone(child), foreign: foreign.clone() })
            .collect()
    }

    /// The parent's places that it points at.
    pub fn referred<'t>(&self, parent: &'t Table) -> &'t [usize] {
        parent.places_of(self.foreign.parent_key).expect("a foreign key outlives no key")
    }
}

/// A rule that a row does not meet.
pub(super) enum Broken<'r> {
    NotNull(usize),
    Check(&'r BoundCheck),
    /// The check could not be evaluated.
    Failed(&'r BoundCheck, SqlError),
}

impl Broken<'_> {
    #[cold]
    pub fn into_error(
        self,
        run: &Execution<'_>,
        catalog: &Catalog,
        table: &Table,
        row: &[Value],
    ) -> SqlError {
        let (name, may_read) = (&table.name, catalog.reads_whole(run.role, table.id));
        let error = match self {
            Self::NotNull(place) => {
                let column = &table.columns[place].name;
                let message = format!(
                    "null value in column \"{column}\" of relation \"{name}\" violates not-null \
                     constraint"
                );
                SqlError::new(SqlState::NOT_NULL_VIOLATION, message).with_column(column)
            }
            Self::Check(check) if let Some(error) = check.domain_error() => error,
            Self::Check(BoundCheck { name: check, .. }) => {
                let message = format!(
                    "new row for relation \"{name}\" violates check constraint \"{check}\""
                );
                SqlError::new(SqlState::CHECK_VIOLATION, message).with_constraint(check)
            }
            Self::Failed(_, error) if may_read => return error,
            // The evaluator's message may quote a value.
            Self::Failed(BoundCheck { name: check, .. }, error) => SqlError::new(
                error.code,
                format!("check constraint \"{check}\" failed to evaluate"),
            ),
        }
        .with_table(name);
        if !may_read {
            return error;
        }
        let values =
            (0..table.columns.len()).map(|place| show(run, table.columns[place].ty, &row[place]));
        error.with_detail(format!("Failing row contains ({}).", Vec::from_iter(values).join(", ")))
    }
}

/// The evaluator's message may quote a value, so this gives another. `what` has the formula.
#[cold]
pub(crate) fn without_values(error: SqlError, what: std::fmt::Arguments<'_>) -> SqlError {
    if !BoundFormula::is_fault_of_row(&error) {
        return error;
    }
    SqlError::new(error.code, format!("{what} failed to evaluate for a row"))
}

/// Adds the detail "Key (a, b)=(1, 2) `predicate`." for an encoded key that has `parts`.
#[cold]
pub(super) fn with_key<'p>(
    error: SqlError,
    (run, catalog): (&Execution<'_>, &Catalog),
    (table, parts): (&Table, impl IntoIterator<Item = (&'p str, Type)>),
    key: &[u8],
    predicate: &str,
) -> SqlError {
    let mut rest = &key[Space::PREFIX_BYTES..];
    let shown = parts
        .into_iter()
        .map(|(name, ty)| key::take(&mut rest, ty).map(|value| (name, show(run, ty, &value))));
    match shown.collect::<Result<(Vec<_>, Vec<_>)>>() {
        Ok((names, values)) if catalog.reads_whole(run.role, table.id) => {
            let (names, values) = (names.join(", "), values.join(", "));
            error.with_detail(format!("Key ({names})=({values}) {predicate}."))
        }
        _ => error,
    }
}

fn show(run: &Execution<'_>, ty: Type, value: &Value) -> String {
    if value.is_null() {
        return "null".to_owned();
    }
    let shown = text::to_string(ty, value, run.context.settings);
    match shown.floor_char_boundary(SHOWN_BYTES) {
        end if end < shown.len() => format!("{}...", &shown[..end]),
        _ => shown,
    }
}
