//! Calls: of the host's functions, of built-in ones, of aggregates, and of those that give rows.

use std::cmp::Ordering;

use daybook_value::{Aggregate, Coercion, Result, SetFunction, SqlError, SqlState, Type};
use sqlparser::ast;

use super::coerce::{check_ordered, types_of};
use super::scope::Clause;
use super::{Binder, HostCall, Purpose, Typed, qualified_name, refuse, unsupported};
use crate::expr::{SubqueryKind, slots_of};
use crate::tree::AggregateCall;
use crate::{Comparison, Expr, identifier};

/// No definition may keep these. They answer for whoever runs the statement, and 0.4.0 lacks them.
const FOR_IMPORT: [&str; 6] = [
    "table_name",
    "table_is_empty",
    "load_is_known",
    "load_is_unfinished",
    "load_name_is_taken",
    "load_receipt",
];

/// What a call has in and after its brackets.
#[derive(Default)]
pub(super) struct Arguments<'e> {
    pub values: Vec<&'e ast::Expr>,
    /// `count(*)`.
    pub star: bool,
    pub distinct: bool,
    pub order: &'e [ast::OrderByExpr],
    pub filter: Option<&'e ast::Expr>,
    pub over: Option<&'e ast::WindowType>,
}

impl<'e> Arguments<'e> {
    fn of(call: &'e ast::Function) -> Result<Self> {
        let ast::Function {
            name: _,
            uses_odbc_syntax,
            parameters,
            args,
            within_group,
            filter,
            null_treatment,
            over,
        } = call;
        refuse([
            (*uses_odbc_syntax, "ODBC's call syntax"),
            (*parameters != ast::FunctionArguments::None, "a call with two lists of arguments"),
            (!within_group.is_empty(), "WITHIN GROUP"),
            (null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS"),
        ])?;
        let mut arguments =
            Self { filter: filter.as_deref(), over: over.as_ref(), ..Self::default() };
        let ast::FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
            ast::FunctionArguments::None => return Ok(arguments),
            ast::FunctionArguments::Subquery(_) => return Err(unsupported(call)),
            ast::FunctionArguments::List(list) => list,
        };
        arguments.distinct = *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        match clauses.as_slice() {
            [] => {}
            [ast::FunctionArgumentClause::OrderBy(order)] => arguments.order = order,
            _ => return Err(unsupported(call)),
        }
        match args.as_slice() {
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)] => arguments.star = true,
            args => arguments.values = positional(args)?,
        }
        Ok(arguments)
    }

    /// The arguments of a function that is not an aggregate.
    fn plain(self, name: &str) -> Result<Vec<&'e ast::Expr>> {
        if self.star
            || self.distinct
            || !self.order.is_empty()
            || self.filter.is_some()
            || self.over.is_some()
        {
            let message = format!("{name} is not an aggregate or window function");
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        Ok(self.values)
    }
}

pub(super) fn plain_arguments(call: &ast::Function) -> Result<Vec<&ast::Expr>> {
    Arguments::of(call)?.plain("this")
}

pub(super) fn positional(args: &[ast::FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let values = args.iter().map(|arg| match arg {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => Ok(expr),
        _ => Err(unsupported(arg)),
    });
    values.collect()
}

/// Whether a function in this schema may be a built-in one.
pub(super) fn is_builtin_schema(schema: Option<&str>) -> bool {
    matches!(schema, None | Some("pg_catalog"))
}

/// Whether a word stands for a value of its own in an expression, and so cannot name a column there.
pub fn is_value_word(word: &ast::Ident) -> bool {
    const WORDS: &str = "current_catalog current_date current_role current_schema current_time \
        current_timestamp current_user default false localtime localtimestamp null session_user \
        true user";
    word.quote_style.is_none() && WORDS.split(' ').any(|it| word.value.eq_ignore_ascii_case(it))
}

impl Binder<'_> {
    /// A column, or a word such as `current_schema` that the parser takes for one.
    pub(super) fn column_or_keyword(&mut self, name: &ast::Ident) -> Result<Typed> {
        if !is_value_word(name) {
            return self.column(std::slice::from_ref(name));
        }
        match identifier(name).as_str() {
            "default" => Err(SqlError::syntax("DEFAULT is not allowed in this context")),
            word => self.scalar(None, word, Vec::new()),
        }
    }

    pub(super) fn call(&mut self, call: &ast::Function) -> Result<Typed> {
        let (schema, name) = qualified_name(&call.name)?;
        let builtin = is_builtin_schema(schema.as_deref());
        if let (ast::FunctionArguments::Subquery(query), "array") = (&call.args, name.as_str()) {
            return self.subquery(SubqueryKind::Array, query);
        }
        let arguments = Arguments::of(call)?;
        match arguments.over {
            Some(over) if builtin => return self.window_call(&name, &arguments, over),
            None if builtin && Aggregate::exists(&name) => {
                return self.aggregate(&name, &arguments);
            }
            None if builtin && super::window::function_named(&name).is_some() => {
                let message = format!("window function {name} requires an OVER clause");
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            _ => {}
        }
        let args = arguments.plain(&name)?;
        if builtin
            && name.starts_with("pg_")
            && name.contains("advisory_")
            && name != "pg_advisory_unlock_all"
        {
            return Err(SqlError::unsupported("this form of advisory lock").with_hint(
                "Call pg_advisory_lock, pg_try_advisory_lock or pg_advisory_unlock in a SELECT of \
                 its own, with constants or parameters.",
            ));
        }
        if builtin && matches!(name.as_str(), "nextval" | "currval" | "lastval" | "setval") {
            return Err(SqlError::unsupported(format_args!("{name} here")).with_hint(
                "Make nextval a column's whole default, and read its values with RETURNING. \
                 Send setval as the only output of a SELECT.",
            ));
        }
        if let (Some("information_schema"), "_pg_expandarray", [array]) =
            (schema.as_deref(), name.as_str(), args.as_slice())
        {
            return self.expand_array(array);
        }
        if builtin && SetFunction::exists(&name) {
            return self.set_call(&name, &args);
        }
        let args = match name.as_str() {
            "coalesce" => self.without_sets("COALESCE", |binder| binder.bind_exprs(args))?,
            _ => self.bind_exprs(args)?,
        };
        self.scalar(schema.as_deref(), &name, args)
    }

    pub(super) fn scalar(
        &mut self,
        schema: Option<&str>,
        name: &str,
        mut args: Vec<Typed>,
    ) -> Result<Typed> {
        if let Some(function) = self.extensions.function(schema, name, args.len()) {
            if self.purpose != Purpose::Statement && FOR_IMPORT.contains(&name) {
                let what = format_args!("daybook.{name} in a view, a check or a default");
                return Err(SqlError::unsupported(what).with_hint("Call it in the statement."));
            }
            // A call whose value is not needed never runs, so it cannot be left to refuse itself.
            self.refuse_new(
                name == "set_config",
                "set_config within a larger statement",
                "Send SELECT set_config(...) alone, with constants or parameters.",
            )?;
            // PostgreSQL has forms of these that take text, to which a view is not tied.
            if matches!(name, "has_table_privilege" | "pg_get_viewdef")
                && let Some(first) = args.first_mut()
                && first.ty == Type::Unknown
                && first.expr.as_const().is_some()
            {
                first.ty = Type::Text;
            }
            self.note_lookup(name, &args)?;
            self.refuse_earlier_call(name)?;
            self.check_seventh_has(name == "pg_identity_of" && !self.is_in_host_view(), name)?;
            self.is_volatile |= function.volatile;
            if self.open_policies.is_empty() {
                let about = args.first().and_then(|it| it.expr.as_const()?.as_str());
                let [schema, about] = [schema, about].map(|it| it.map(str::to_owned));
                self.host_calls.insert(HostCall { schema, name: name.to_owned(), about });
            }
            self.guards.asks_roles |= name == "pg_has_role" && !self.open_policies.is_empty();
            let args = self.coerce_all(args, function.parameters.iter().copied())?;
            let (ty, call) = (function.result, Expr::Host { name: name.into(), function, args });
            return Ok(Typed { ty, expr: self.limit_old_lookup(name, call) });
        }
        match (schema, name, args.as_slice()) {
            (Some("daybook"), "horizon", []) => Ok(self.horizon()),
            (Some(schema), ..) if !is_builtin_schema(Some(schema)) => {
                let message = format!("function {schema}.{name} does not exist");
                Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
            }
            (None, "coalesce", [_, ..]) => self
                .unify("COALESCE", args)
                .map(|(args, ty)| Typed { expr: Expr::Coalesce(args), ty }),
            (None, "greatest" | "least", [_, ..]) => {
                let wanted = if name == "least" { Ordering::Less } else { Ordering::Greater };
                let (args, ty) = self.unify(&name.to_ascii_uppercase(), args)?;
                check_ordered(ty).map(|()| Typed { expr: Expr::Extreme { wanted, args }, ty })
            }
            (None, "nullif", [left, right]) => self.holding(|binder| binder.null_if(left, right)),
            (None, "row" | "grouping", _) => {
                Err(SqlError::unsupported(format_args!("{name}(...) here")))
            }
            (_, "enum_range" | "enum_first" | "enum_last", _) => {
                Err(SqlError::unsupported(name).with_hint("pg_enum lists the labels."))
            }
            (_, "pg_typeof", [value]) => {
                self.uses_type_names = true;
                Ok(Typed { expr: Expr::constant(value.ty.oid()), ty: Type::RegType })
            }
            (_, "date" | "text" | "int2" | "int4" | "int8" | "float8" | "bool", [value]) => {
                let ty = Type::parse(name)?;
                Ok(Typed { expr: self.coerce(value.clone(), ty, Coercion::Explicit)?, ty })
            }
            (_, "substring", [_, from, length]) => {
                let is_pattern = |arg: &Typed| arg.ty == Type::Unknown && arg.expr != Expr::NULL;
                self.refuse_new(
                    is_pattern(from) && is_pattern(length),
                    "substring with a pattern and its escape",
                    "For a start and a length, cast one of them to integer, or use substr.",
                )?;
                self.builtin(name, args)
            }
            _ => self.builtin(name, args),
        }
    }

    /// Binds a form that skips some of its parts. A set in one would multiply the rows even then.
    pub(super) fn without_sets<T>(
        &mut self,
        name: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let clause = self.level().clause;
        if !clause.sets || self.purpose() == Purpose::StoredDefinition {
            return bind(self);
        }
        self.in_clause(Clause { name, sets: false, ..clause }, bind)
    }

    fn null_if(&mut self, left: &Typed, right: &Typed) -> Result<Typed> {
        let left = &self.hold(left.clone());
        let (_, [ty, _]) = super::compare::resolve_test("=", left.ty, right.ty)?;
        // The result has the type that `=` gives its left side. PostgreSQL has an `=` for any two
        // integers, floats, or dates and timestamps, so those keep their own.
        let is_kept = ty == left.ty.base()
            || ty.is_integer() && left.ty.is_integer()
            || super::coerce::widens(left.ty, ty) && !self.reading().is_first();
        let ty = if is_kept { left.ty } else { ty };
        let result = self.copy(left)?;
        let result = self.coerce(result, ty, Coercion::Implicit)?;
        let equal = self.compare(Comparison::Eq, left.clone(), right.clone())?;
        Ok(Typed { expr: Expr::Case(vec![equal, Expr::NULL, result]), ty })
    }

    /// Resolves an aggregate, as a group or a window uses it.
    pub(super) fn resolve_aggregate(
        &mut self,
        name: &str,
        arguments: &Arguments,
    ) -> Result<AggregateCall> {
        if arguments.values.is_empty() && name == "count" && !arguments.star {
            return Err(SqlError::new(
                SqlState::WRONG_OBJECT_TYPE,
                "count(*) must be used to count rows",
            ));
        }
        let args = self.bind_exprs(arguments.values.iter().copied())?;
        let mut function = Aggregate::resolve(name, &types_of(&args))?;
        function.zone = self.own_zone(daybook_value::Dependence::Settings);
        self.note_zone_of_aggregate(name, &function.args);
        if arguments.distinct {
            args.iter().try_for_each(|arg| check_ordered(arg.ty))?;
        }
        let plain: Vec<_> = args.iter().map(|arg| arg.expr.clone()).collect();
        let mut args = self.coerce_all(args, function.args.iter().copied())?;
        let mut filter =
            arguments.filter.map(|filter| self.boolean(filter, "FILTER")).transpose()?;
        let mut order = self.sort_keys(arguments.order, Self::bind_expr)?;
        if arguments.distinct && !order.iter().all(|key| plain.contains(&key.expr)) {
            let message =
                "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        for (arg, written) in args.iter_mut().zip(plain) {
            if let Some(slot) = self.share_with_order(&written, &mut order, filter.as_mut())? {
                arg.replace(&mut |term| (*term == written).then_some(Expr::Slot(slot)));
            }
        }
        Ok(AggregateCall { function, args, distinct: arguments.distinct, filter, order })
    }

    fn aggregate(&mut self, name: &str, arguments: &Arguments) -> Result<Typed> {
        let clause = self.level().clause;
        let earlier = self.level().aggregate_inputs.len();
        let call = self.in_clause(Clause::plain("an aggregate's arguments"), |b| {
            b.resolve_aggregate(name, arguments)
        })?;
        let mut read = slots_of(call.exprs());
        for (slot, input) in self.level().aggregate_inputs[earlier..].iter().rev() {
            read.remove(slot);
            read.extend(input.slots());
        }
        if !read.is_empty() && read.is_disjoint(&self.own_slots()) {
            return Err(SqlError::unsupported("an aggregate of only an outer query's columns"));
        }
        if !clause.aggregates {
            let message = format!("aggregate functions are not allowed in {}", clause.name);
            return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
        }
        let ty = call.function.result;
        let draws = call.exprs().any(|expr| self.draws_anew(expr));
        let mut known = self.level().aggregates.iter();
        let slot = match known.find(|(_, known)| !draws && *known == call) {
            Some((slot, _)) => *slot,
            None => {
                let slot = self.new_slot(format!("{name}(...)"))?;
                self.level().aggregates.push((slot, call));
                slot
            }
        };
        Ok(Typed { expr: Expr::Slot(slot), ty })
    }

    pub(super) fn resolve_set(
        &mut self,
        name: &str,
        args: &[&ast::Expr],
    ) -> Result<(SetFunction, Vec<Expr>)> {
        let args = self.bind_exprs(args.iter().copied())?;
        let mut function = SetFunction::resolve(name, &types_of(&args), self.reading())?;
        function.zone = self.own_zone(function.dependence);
        let args = self.coerce_all(args, function.args.iter().copied())?;
        if let ("generate_series", [_, _, step]) = (name, &args[..]) {
            self.note_zone_of_steps(function.result, step);
        }
        Ok((function, args))
    }

    /// A function in a select list that gives several rows.
    pub(super) fn set_call(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Typed> {
        let clause = self.level().clause;
        if !clause.sets {
            return Err(SqlError::unsupported(format_args!(
                "a set-returning function in {}",
                clause.name
            )));
        }
        let inner = Clause { name: "another one", sets: false, ..clause };
        let (function, args) = self.in_clause(inner, |binder| binder.resolve_set(name, args))?;
        let (slot, ty) = (self.new_slot(name)?, function.result);
        self.level().sets.push((slot, function, args));
        Ok(Typed { expr: Expr::Slot(slot), ty })
    }
}
