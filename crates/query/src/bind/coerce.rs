//! Giving operands the types that their uses want.

mod names;

use daybook_value::{
    Cast, Coercion, Context, Dependence, Function, Result, SqlError, SqlState, Type, Value,
    common_type,
};
use sqlparser::ast;

use super::scope::Column;
use super::{Binder, Purpose, Query, Typed};
use crate::Expr;

impl Typed {
    pub(super) fn boolean(expr: Expr) -> Self {
        Self { expr, ty: Type::Bool }
    }

    pub(super) fn untyped(text: &str) -> Self {
        Self { expr: Expr::constant(text), ty: Type::Unknown }
    }
}

pub(super) fn types_of(values: &[Typed]) -> Vec<Type> {
    values.iter().map(|value| value.ty).collect()
}

/// The type that all of `types` convert to. It keeps a modifier only if they all have it.
pub(super) fn shared_type(construct: &str, types: &[Type]) -> Result<Type> {
    match types {
        [first, rest @ ..] if *first != Type::Unknown && rest.iter().all(|ty| ty == first) => {
            Ok(*first)
        }
        _ => common_type(construct, types).map(Type::base),
    }
}

/// Whether `to` is a wider float than `from`, or a wider kind of date.
pub(super) fn widens(from: Type, to: Type) -> bool {
    matches!(
        (from, to),
        (Type::Float4, Type::Float8)
            | (Type::Date, Type::Timestamp(_))
            | (Type::Date | Type::Timestamp(_), Type::TimestampTz(_))
    )
}

/// Refuses a type that cannot be sorted or grouped.
pub(super) fn check_ordered(ty: Type) -> Result<()> {
    if ty.is_ordered() {
        return Ok(());
    }
    let message = format!("could not identify an ordering or equality operator for type {ty}");
    Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
}

/// Whether the result may depend on which characters are letters, and of which case.
fn classifies_letters(function: &Function) -> bool {
    let is_pattern = matches!(function.name.trim_start_matches('!'), "~" | "~*" | "~~*");
    (is_pattern && function.args.len() == 2)
        || matches!(function.name, "upper" | "lower" | "initcap")
        || function.name.starts_with("regexp_")
}

impl Binder<'_> {
    /// A parameter that has no type yet takes this one.
    pub(super) fn coerce(&mut self, value: Typed, to: Type, coercion: Coercion) -> Result<Expr> {
        let Typed { mut expr, ty: mut from } = value;
        if to == Type::Unknown {
            return Ok(self.settle(Typed { expr, ty: from })?.expr);
        }
        if let (&Expr::Param(index), Type::Unknown) = (&expr, from) {
            // A name is looked up when the statement runs, in the catalog that it reads.
            let is_name = matches!(to, Type::RegClass | Type::RegNamespace);
            from =
                *self.parameters[index].get_or_insert(if is_name { Type::Text } else { to.base() });
            expr = self.parameter(index, from)?;
        }
        self.uses_type_names |=
            [from, to].iter().any(|it| it.element().unwrap_or(*it) == Type::RegType);
        self.uses_names |= from.is_object_name() || to.is_object_name();
        if from == to {
            return Ok(expr);
        }
        let mut cast = Cast::resolve(from, to, coercion)?.under(self.reading());
        self.limit_names(&mut cast);
        if from == Type::Unknown
            && let Some(Value::Text(written)) = expr.as_const()
            && let Some(tied) = self.tie_names(written, to)?
        {
            expr = Expr::constant(tied);
        }
        cast.zone = self.own_zone(cast.dependence());
        if cast.is_noop() {
            return Ok(expr);
        }
        cast.labels = self.labels(to)?;
        self.note_zone_of_cast(&cast, &expr);
        if let Some(constant) = expr.as_const()
            && !to.element().unwrap_or(to).is_oid()
            && (from == Type::Unknown || !self.keeps_casts)
        {
            self.refuse_new(
                self.purpose == Purpose::NewDefinition
                    && from == Type::Unknown
                    && cast.dependence_for(constant) == Dependence::Clock,
                "a constant such as 'now' or 'today' in a definition",
                "Write now() or current_date for the time of each use, or else give the date.",
            )?;
            let is_instant = matches!(to.element().unwrap_or(to), Type::TimestampTz(_));
            let is_fixed = is_instant && cast.zone.is_some();
            let known = if is_fixed { Dependence::Settings } else { Dependence::Immutable };
            match cast.apply(constant.clone(), &Context::default()) {
                Ok(value) if cast.dependence_for(constant) <= known => {
                    if is_fixed && from == Type::Unknown {
                        self.note_instant_meant(constant, to, &value);
                    }
                    return Ok(Expr::constant(value));
                }
                Err(error) if from == Type::Unknown => return Err(error),
                _ => {}
            }
        }
        // Text that is not yet known may say `now`.
        let dependence = expr.as_const().map_or(cast.dependence(), |it| cast.dependence_for(it));
        self.uses_clock |= dependence == Dependence::Clock;
        Ok(Expr::Cast { cast, input: Box::new(expr) })
    }

    /// Inside a view, its author's zone, for whatever may depend on one.
    pub(super) fn own_zone(&mut self, dependence: Dependence) -> daybook_value::OwnZone {
        self.zoned_views.extend(self.open_view().filter(|_| dependence > Dependence::Immutable));
        let zone = self.views.iter().rev().find_map(|view| view.zone.as_ref());
        zone.filter(|_| dependence > Dependence::Immutable).cloned()
    }

    pub(super) fn zoned(&mut self, function: Function) -> Function {
        self.uses_clock |= function.dependence == Dependence::Clock;
        Function { zone: self.own_zone(function.dependence), ..function }
    }

    /// Makes a value of no type text.
    pub(super) fn settle(&mut self, value: Typed) -> Result<Typed> {
        let ty = match (&value.expr, value.ty) {
            (Expr::Param(index), Type::Unknown) => self.parameters[*index].unwrap_or(Type::Text),
            (_, Type::Unknown) => Type::Text,
            _ => return Ok(value),
        };
        Ok(Typed { expr: self.coerce(value, ty, Coercion::Implicit)?, ty })
    }

    pub(super) fn settle_columns(&mut self, columns: &mut [Column]) -> Result<()> {
        for column in columns.iter_mut().filter(|column| column.value.ty == Type::Unknown) {
            column.value = self.settle(column.value.clone())?;
        }
        Ok(())
    }

    pub(super) fn settle_query(&mut self, mut query: Query) -> Result<Query> {
        self.settle_columns(&mut query.columns).map(|()| query)
    }

    /// Converts arguments to the types of a resolved function.
    pub(super) fn coerce_all(
        &mut self,
        values: Vec<Typed>,
        types: impl IntoIterator<Item = Type>,
    ) -> Result<Vec<Expr>> {
        values
            .into_iter()
            .zip(types)
            .map(|(value, ty)| self.coerce(value, ty, Coercion::Implicit))
            .collect()
    }

    /// Converts the values of a `construct` such as CASE to one type.
    pub(super) fn unify(
        &mut self,
        construct: &str,
        values: Vec<Typed>,
    ) -> Result<(Vec<Expr>, Type)> {
        let ty = shared_type(construct, &types_of(&values))?;
        Ok((self.coerce_all(values, std::iter::repeat(ty))?, ty))
    }

    pub(super) fn boolean(&mut self, expr: &ast::Expr, construct: &str) -> Result<Expr> {
        self.argument_of(construct, expr, Type::Bool, Coercion::Implicit)
    }

    /// Binds the operand of a `construct` that wants one type.
    pub(super) fn argument_of(
        &mut self,
        construct: &str,
        expr: &ast::Expr,
        ty: Type,
        coercion: Coercion,
    ) -> Result<Expr> {
        let value = self.bind_expr(expr)?;
        if !Cast::exists(value.ty, ty, coercion) {
            let message =
                format!("argument of {construct} must be type {ty}, not type {}", value.ty);
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        self.coerce(value, ty, coercion)
    }

    pub(super) fn apply(&mut self, function: Function, args: Vec<Typed>) -> Result<Typed> {
        if self.has_ascii_collation && classifies_letters(&function) {
            return Err(SqlError::unsupported(format_args!(
                "{} after COLLATE \"C\"",
                function.name
            ))
            .with_hint("Text sorts by its bytes without COLLATE."));
        }
        let operands = if self.meanings.is_some() { args.clone() } else { Vec::new() };
        let mut args = self.coerce_all(args, function.args.iter().copied())?;
        self.note_zone_of_call(&function, &operands, &args);
        if function.name == "format_type" {
            self.uses_type_names = true;
            args[0] = self.type_to_spell(std::mem::replace(&mut args[0], Expr::NULL))?;
        }
        let function = function.under(self.reading());
        Ok(Typed { ty: function.result, expr: Expr::Call { function: self.zoned(function), args } })
    }

    pub(super) fn builtin(&mut self, name: &str, args: Vec<Typed>) -> Result<Typed> {
        self.apply(Function::resolve(name, &types_of(&args))?, args)
    }

    pub(super) fn operator(&mut self, symbol: &str, mut args: Vec<Typed>) -> Result<Typed> {
        let is_named = |ty: Type| ty.is_oid() && ty != Type::Oid;
        // Such a value would fit two of the signatures equally well.
        if symbol == "||" && args.iter().all(|arg| !arg.ty.is_array()) {
            for arg in args.iter_mut().filter(|arg| is_named(arg.ty)) {
                self.check_seventh_has(true, "|| on an object's name")?;
                let expr = self.coerce(arg.clone(), Type::Text, Coercion::Explicit)?;
                *arg = Typed { expr, ty: Type::Text };
            }
        }
        let reads_json = symbol.starts_with("->") && args[0].ty == Type::Json;
        self.check_seventh_has(reads_json, "reading a part of json")?;
        self.apply(Function::operator(symbol, &types_of(&args))?, args)
    }
}
