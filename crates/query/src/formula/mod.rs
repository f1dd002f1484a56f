//! The catalog's formulas, bound. They run apart from any session, store or clock, so every writer
//! and every reader gets the same value from the same row.

mod index;
mod vacuum;

use std::sync::Arc;

use daybook_catalog::{Catalog, Formula, Table};
use daybook_value::{Dependence, Result, SqlError, SqlState, Type, Value};
use sqlparser::ast;

pub use self::index::BoundIndex;
use self::vacuum::VACUUM;
use crate::{Binder, Expr, NoExtensions, Purpose, Typed, parse_expr};

#[derive(Clone, Debug, PartialEq)]
pub struct BoundFormula {
    /// Its slots are places, and its constants are folded.
    expr: Expr,
    pub ty: Type,
    /// Those that it reads.
    pub places: Vec<usize>,
}

/// What a formula's value is for.
#[derive(Clone, Copy, Debug)]
pub enum Yield {
    IndexPart,
    Condition,
    Column(Type),
}

impl BoundFormula {
    pub fn bind(
        catalog: &Catalog,
        table: &Table,
        formula: &Formula,
        wanted: Yield,
    ) -> Result<Self> {
        let binder = Binder::new(catalog, &NoExtensions, Vec::new())
            .with_purpose(Purpose::StoredDefinition)
            .with_reading(formula.reading);
        let syntax = parse_expr(&formula.expression)?;
        let mut bound = Self::of_syntax(binder, table, (&syntax, &formula.zone), wanted)?;
        bound.expr.fold(&VACUUM);
        Ok(bound)
    }

    /// Refuses what may not become a formula.
    pub fn check_new(
        mut binder: Binder<'_>,
        table: &Table,
        (written, zone): (&ast::Expr, &str),
        wanted: Yield,
    ) -> Result<()> {
        binder.keeps_casts = true;
        let Self { expr, .. } = Self::of_syntax(binder, table, (written, zone), wanted)?;
        if expr.dependence() == Dependence::Immutable && !expr.any(reads_postgres_settings) {
            return Ok(());
        }
        let message = match wanted {
            Yield::IndexPart => "functions in index expression must be marked IMMUTABLE",
            Yield::Condition => "functions in index predicate must be marked IMMUTABLE",
            Yield::Column(_) => "generation expression is not immutable",
        };
        Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message).with_hint(
            "It may not depend on the clock or on settings. Name a zone with AT TIME ZONE, and join \
             text with ||.",
        ))
    }

    fn of_syntax(
        mut binder: Binder<'_>,
        table: &Table,
        (syntax, zone): (&ast::Expr, &str),
        wanted: Yield,
    ) -> Result<Self> {
        let (schema, columns) = (table.schema.clone(), table.columns.clone());
        let bare = Table { schema, columns, ..Table::new(table.id, table.name.clone()) };
        let slots = binder.add_table(&Arc::new(bare), &table.name)?;
        let Typed { expr, ty } = match wanted {
            Yield::IndexPart => binder.expr(syntax)?,
            Yield::Condition => Typed { expr: binder.condition(syntax)?, ty: Type::Bool },
            Yield::Column(ty) => Typed { expr: binder.expr_as(syntax, ty)?, ty },
        };
        let refusal =
            |what| SqlError::unsupported(format_args!("{what} in an index or a generated column"));
        if expr.has_subquery() || !binder.parameter_types().is_empty() {
            return Err(refusal("a subquery or a parameter"));
        }
        let places: Option<_> = expr.slots().into_iter().map(|slot| slots.place(slot)).collect();
        let places = places.ok_or_else(|| refusal("a hidden column"))?;
        Ok(Self { expr: expr.in_zone(zone)?, ty, places })
    }

    /// `row` needs only its [`BoundFormula::places`].
    pub fn eval(&self, row: &[Value]) -> Result<Value> {
        let value = self.expr.eval(row, &VACUUM)?;
        value.check_limits().map(|()| value)
    }

    /// Whether an error of [`BoundFormula::eval`] came from the row, and so would come again. The
    /// others are those of a statement that was stopped, or has met a limit.
    pub fn is_fault_of_row(error: &SqlError) -> bool {
        !["53", "54", "57"].contains(&&error.code.as_str()[..2])
    }

    pub fn may_be_slow(&self) -> bool {
        self.expr.may_be_slow()
    }
}

/// These are fixed here. But in PostgreSQL they may vary, and it would refuse to restore a dump.
fn reads_postgres_settings(term: &Expr) -> bool {
    const FUNCTIONS: &str = "array_to_string concat concat_ws convert_from convert_to format \
        format_type json_build_array json_build_object jsonb_build_array jsonb_build_object \
        make_timestamptz to_char to_date to_json to_jsonb";
    let is_styled =
        |ty: Type| matches!(ty, Type::Date | Type::Timestamp(_) | Type::Interval | Type::Enum(_));
    match term {
        Expr::Cast { cast, .. } => {
            let (from, to) =
                cast.from.element().zip(cast.to.element()).unwrap_or((cast.from, cast.to));
            [(from, to), (to, from)].iter().any(|&(one, other)| {
                other.is_string() && (is_styled(one) || one.element().is_some())
            })
        }
        Expr::Call { function, .. } => match function.name {
            "||" => {
                let is_spelt = |ty: Type| is_styled(ty) || ty.is_oid() && ty != Type::Oid;
                function.result.is_string() && function.args.iter().copied().any(is_spelt)
            }
            "quote_literal" | "quote_nullable" => !function.args[0].is_string(),
            "date_trunc" => function.args.len() == 3,
            name => FUNCTIONS.split(' ').any(|it| it == name),
        },
        _ => false,
    }
}
