//! Calls with an OVER clause.

use daybook_value::{Aggregate, Coercion, Function, Result, SqlError, SqlState, Type};
use sqlparser::ast;

use super::call::Arguments;
use super::coerce::check_ordered;
use super::scope::Clause;
use super::{Binder, Typed, refuse};
use crate::tree::{Edge, Frame, SortKey, Window, WindowCall, WindowFunction};
use crate::{Expr, identifier};

pub(super) fn function_named(name: &str) -> Option<WindowFunction> {
    Some(match name {
        "row_number" => WindowFunction::RowNumber,
        "rank" => WindowFunction::Rank,
        "dense_rank" => WindowFunction::DenseRank,
        "percent_rank" => WindowFunction::PercentRank,
        "cume_dist" => WindowFunction::CumeDist,
        "ntile" => WindowFunction::Ntile,
        "lag" => WindowFunction::Lag,
        "lead" => WindowFunction::Lead,
        "first_value" => WindowFunction::FirstValue,
        "last_value" => WindowFunction::LastValue,
        "nth_value" => WindowFunction::NthValue,
        _ => return None,
    })
}

fn windowing(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::WINDOWING_ERROR, message)
}

impl Binder<'_> {
    /// Reads a WINDOW clause. A definition may build on those before it.
    pub(super) fn name_windows(
        &mut self,
        definitions: &[ast::NamedWindowDefinition],
    ) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let name = identifier(name);
            if self.level().named_windows.iter().any(|(known, _)| *known == name) {
                return Err(windowing(format!("window \"{name}\" is already defined")));
            }
            let spec = match definition {
                ast::NamedWindowExpr::NamedWindow(other) => self.named_window(other)?,
                ast::NamedWindowExpr::WindowSpec(spec) => self.whole_spec(spec)?,
            };
            self.level().named_windows.push((name, spec));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<ast::WindowSpec> {
        let name = identifier(name);
        let found = self.level().named_windows.iter().find(|(known, _)| *known == name);
        let missing = || {
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"))
        };
        found.map(|(_, spec)| copy_spec(spec)).ok_or_else(missing)
    }

    /// A window with what it takes from the one that it names.
    fn whole_spec(&mut self, spec: &ast::WindowSpec) -> Result<ast::WindowSpec> {
        let mut whole = copy_spec(spec);
        if let Some(name) = whole.window_name.take() {
            let base = self.named_window(&name)?;
            let both_ordered = !(whole.order_by.is_empty() || base.order_by.is_empty());
            if !whole.partition_by.is_empty() || both_ordered || base.window_frame.is_some() {
                return Err(windowing(format!("cannot override the clauses of window \"{name}\"")));
            }
            whole.partition_by = base.partition_by;
            whole.order_by.extend(base.order_by);
        }
        Ok(whole)
    }

    pub(super) fn window_call(
        &mut self,
        name: &str,
        arguments: &Arguments,
        over: &ast::WindowType,
    ) -> Result<Typed> {
        let clause = self.level().clause;
        if !clause.windows {
            return Err(windowing(format!("window functions are not allowed in {}", clause.name)));
        }
        refuse([
            (arguments.distinct, "DISTINCT in a window function"),
            (!arguments.order.is_empty(), "ORDER BY in a window function's arguments"),
        ])?;
        let spec = match over {
            ast::WindowType::NamedWindow(name) => self.named_window(name)?,
            ast::WindowType::WindowSpec(spec) => self.whole_spec(spec)?,
        };
        self.in_clause(Clause::with_aggregates("a window function"), |binder| {
            let (function, args, filter, ty) = binder.window_function(name, arguments)?;
            let args =
                args.into_iter().map(|arg| binder.window_argument(arg)).collect::<Result<_>>()?;
            let filter = filter.map(|filter| binder.window_argument(filter)).transpose()?;
            let (window, frame) = binder.window(&spec)?;
            let expr =
                binder.add_to_window(name, window, WindowCall { function, args, filter, frame })?;
            Ok(Typed { expr, ty })
        })
    }

    /// Calls that share their partitions and order share a sort.
    fn add_to_window(&mut self, name: &str, window: Window, call: WindowCall) -> Result<Expr> {
        let slot = self.new_slot(format!("{name}(...)"))?;
        let windows = &mut self.level().windows;
        let known = windows
            .iter()
            .position(|known| known.partition == window.partition && known.order == window.order);
        let index = known.unwrap_or_else(|| {
            windows.push(window);
            windows.len() - 1
        });
        let calls = &mut windows[index].calls;
        if let Some((slot, _)) = calls.iter().find(|(_, known)| *known == call) {
            return Ok(Expr::Slot(*slot));
        }
        calls.push((slot, call));
        Ok(Expr::Slot(slot))
    }

    /// Equal windows share their keys, but each call draws its own arguments.
    fn window_argument(&mut self, expr: Expr) -> Result<Expr> {
        if self.draws_anew(&expr) { self.new_window_input(expr) } else { self.window_input(expr) }
    }

    /// Has an expression worked out before the windows, unless it is the same for every row.
    fn window_input(&mut self, expr: Expr) -> Result<Expr> {
        if expr.slots().is_empty() && !self.draws(&expr) {
            return Ok(expr);
        }
        if let Some((slot, _)) = self.level().window_inputs.iter().find(|(_, known)| *known == expr)
        {
            return Ok(Expr::Slot(*slot));
        }
        self.new_window_input(expr)
    }

    fn new_window_input(&mut self, expr: Expr) -> Result<Expr> {
        let slot = expr.as_slot().map_or_else(|| self.new_slot(expr.show(&self.names)), Ok)?;
        self.level().window_inputs.push((slot, expr));
        Ok(Expr::Slot(slot))
    }

    fn window_function(
        &mut self,
        name: &str,
        arguments: &Arguments,
    ) -> Result<(WindowFunction, Vec<Expr>, Option<Expr>, Type)> {
        use WindowFunction as F;
        if Aggregate::exists(name) {
            let call = self.resolve_aggregate(name, arguments)?;
            let ty = call.function.result;
            return Ok((F::Aggregate(call.function), call.args, call.filter, ty));
        }
        let function = function_named(name).ok_or_else(|| {
            let message = format!(
                "OVER specified, but {name} is not a window function nor an aggregate function"
            );
            SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
        })?;
        refuse([(
            arguments.filter.is_some(),
            "FILTER for a window function that is not an aggregate",
        )])?;
        let mut args = self.bind_exprs(arguments.values.iter().copied())?;
        let types = match (&function, args.as_slice()) {
            (F::RowNumber | F::Rank | F::DenseRank, []) => {
                return Ok((function, Vec::new(), None, Type::Int8));
            }
            (F::PercentRank | F::CumeDist, []) => {
                return Ok((function, Vec::new(), None, Type::Float8));
            }
            (F::Ntile, [_]) => vec![Type::Int4],
            (F::FirstValue | F::LastValue | F::NthValue, [value, rest @ ..])
                if rest.len() == usize::from(function == F::NthValue) =>
            {
                vec![self.settle(value.clone())?.ty.base(), Type::Int4]
            }
            (F::Lag | F::Lead, [_] | [_, _] | [_, _, _]) => {
                let defaults = [
                    Typed { expr: Expr::constant(1), ty: Type::Int4 },
                    Typed { expr: Expr::NULL, ty: Type::Unknown },
                ];
                args.extend(defaults.into_iter().skip(args.len() - 1));
                let ty = super::coerce::shared_type(name, &[args[0].ty, args[2].ty])?.base();
                vec![ty, Type::Int4, ty]
            }
            _ => {
                let message = format!("function {name} does not take {} arguments", args.len());
                return Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message));
            }
        };
        Ok((function, self.coerce_all(args, types.iter().copied())?, None, types[0]))
    }

    fn window(&mut self, spec: &ast::WindowSpec) -> Result<(Window, Frame)> {
        let ast::WindowSpec { window_name: _, partition_by, order_by, window_frame } = spec;
        let mut partition = Vec::new();
        for expr in partition_by {
            let value = self.bind_expr(expr).and_then(|value| self.settle(value))?;
            check_ordered(value.ty)?;
            partition.push(self.window_input(value.expr)?);
        }
        let mut types = Vec::new();
        let order = self.sort_keys(order_by, |binder, expr| {
            let Typed { expr, ty } = binder.bind_expr(expr)?;
            types.push(ty);
            Ok(Typed { expr: binder.window_input(expr)?, ty })
        })?;
        let frame = self.frame(
            window_frame.as_ref().unwrap_or(&ast::WindowFrame::default()),
            &order,
            &types,
        )?;
        Ok((Window { partition, order, calls: Vec::new() }, frame))
    }

    fn frame(
        &mut self,
        frame: &ast::WindowFrame,
        order: &[SortKey],
        types: &[Type],
    ) -> Result<Frame> {
        use ast::WindowFrameBound as B;
        let ast::WindowFrame { units, start_bound: start, end_bound } = frame;
        let end = end_bound.as_ref().unwrap_or(&B::CurrentRow);
        let rank = |bound: &B| match bound {
            B::Preceding(_) => 0,
            B::CurrentRow => 1,
            B::Following(_) => 2,
        };
        if *start == B::Following(None) || *end == B::Preceding(None) || rank(start) > rank(end) {
            return Err(windowing("the frame's end lies before its start"));
        }
        if *units == ast::WindowFrameUnits::Groups && order.is_empty() {
            return Err(windowing("GROUPS mode requires an ORDER BY clause"));
        }
        Ok(Frame {
            start: self.edge(*units, start, order, types)?,
            end: self.edge(*units, end, order, types)?,
        })
    }

    fn edge(
        &mut self,
        units: ast::WindowFrameUnits,
        bound: &ast::WindowFrameBound,
        order: &[SortKey],
        types: &[Type],
    ) -> Result<Edge> {
        use ast::{WindowFrameBound as B, WindowFrameUnits as U};
        let preceding = matches!(bound, B::Preceding(_));
        let distance = match bound {
            B::Preceding(None) | B::Following(None) => return Ok(Edge::Unbounded),
            B::CurrentRow => Expr::constant(0),
            B::Preceding(Some(distance)) | B::Following(Some(distance)) if units == U::Range => {
                return self.range_edge(distance, preceding, order, types);
            }
            B::Preceding(Some(distance)) | B::Following(Some(distance)) => self
                .apart(0, |binder| {
                    binder.argument_of("a frame", distance, Type::Int8, Coercion::Assignment)
                })?,
        };
        Ok(if units == U::Rows {
            Edge::Rows { distance, preceding }
        } else {
            Edge::Groups { distance, preceding }
        })
    }

    fn range_edge(
        &mut self,
        distance: &ast::Expr,
        preceding: bool,
        order: &[SortKey],
        types: &[Type],
    ) -> Result<Edge> {
        let ([key], &[ty]) = (order, types) else {
            return Err(windowing("RANGE with an offset requires exactly one ORDER BY column"));
        };
        // Integers are shifted as numerics, so that the edge cannot overflow.
        let (key_type, distance_type) = match ty.base() {
            Type::Int2 | Type::Int4 | Type::Int8 | Type::NUMERIC => (Type::NUMERIC, Type::NUMERIC),
            Type::Float4 | Type::Float8 => (Type::Float8, Type::Float8),
            Type::Date | Type::TIMESTAMP => (Type::TIMESTAMP, Type::Interval),
            ty @ (Type::TIMESTAMPTZ | Type::Interval) => (ty, Type::Interval),
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "RANGE with an offset over type {ty}"
                )));
            }
        };
        let distance = self.apart(0, |binder| {
            binder.argument_of("a frame", distance, distance_type, Coercion::Implicit)
        })?;
        let shift = Function::operator(
            if preceding == key.descending { "+" } else { "-" },
            &[key_type, distance_type],
        )?;
        let key =
            self.coerce(Typed { expr: key.expr.clone(), ty }, key_type, Coercion::Implicit)?;
        self.note_zone_of_steps(key_type, &distance);
        Ok(Edge::Range { key, distance, shift: self.zoned(shift) })
    }
}

fn copy_spec(spec: &ast::WindowSpec) -> ast::WindowSpec {
    super::cte::copy_syntax(spec)
}
