//! Expressions as EXPLAIN shows them.

use daybook_value::{Context, Text, Type, Value, text};
use itertools::Itertools;

use super::{Constant, Expr, SubqueryKind, Test};

/// Longer lists are cut short.
const SHOWN_ITEMS: usize = 8;

impl Expr {
    /// `names` has each slot's name.
    pub(crate) fn show(&self, names: &[Text]) -> String {
        let show = |expr: &Self| crate::with_stack(|| expr.show(names));
        let list = |exprs: &[Self], between| exprs.iter().map(show).join(between);
        match self {
            Self::Held(name) => format!("held{name}"),
            Self::Let { name, value, body } => {
                format!("({} WITH held{name} = {})", show(body), show(value))
            }
            Self::Slot(slot) => names[slot.0].to_string(),
            Self::Param(index) => format!("${}", index + 1),
            Self::Const(Constant(value)) => literal(value),
            Self::Compare { op, left, right } => {
                format!("({} {} {})", show(left), op.symbol(), show(right))
            }
            Self::And(parts) => format!("({})", list(parts, " AND ")),
            Self::Or(parts) => format!("({})", list(parts, " OR ")),
            Self::Not(input) => format!("NOT {}", show(input)),
            Self::IsNull(input) => format!("({} IS NULL)", show(input)),
            Self::Same(left, right) => {
                format!("({} IS NOT DISTINCT FROM {})", show(left), show(right))
            }
            Self::Cast { cast, input } => format!("{}::{}", show(input), cast.to),
            Self::Call { function, args }
                if args.len() == 2 && !function.name.starts_with(char::is_alphabetic) =>
            {
                format!("({} {} {})", show(&args[0]), function.name, show(&args[1]))
            }
            Self::Call { function, args } => format!("{}({})", function.name, list(args, ", ")),
            Self::Host { name, args, .. } => format!("{name}({})", list(args, ", ")),
            Self::Case(parts) => {
                let branches = parts.chunks(2).map(|branch| match branch {
                    [condition, result] => {
                        format!("WHEN {} THEN {}", show(condition), show(result))
                    }
                    otherwise => format!("ELSE {}", list(otherwise, "")),
                });
                format!("CASE {} END", branches.format(" "))
            }
            Self::Coalesce(args) => format!("COALESCE({})", list(args, ", ")),
            Self::Extreme { wanted, args } => {
                format!(
                    "{}({})",
                    if wanted.is_gt() { "GREATEST" } else { "LEAST" },
                    list(args, ", ")
                )
            }
            Self::Array(items) => format!("ARRAY[{}]", list(items, ", ")),
            Self::Quantified { test, all, input, array } => {
                let symbol = match test {
                    Test::Compare(op) => op.symbol(),
                    Test::Call(function) => function.name,
                };
                format!(
                    "({} {symbol} {} ({}))",
                    show(input),
                    if *all { "ALL" } else { "ANY" },
                    show(array)
                )
            }
            Self::In { input, set, .. } => format!("({} IN ({}))", show(input), literals(set)),
            Self::Subquery { query, operands } => match query.kind {
                SubqueryKind::Scalar => "(subquery)".to_owned(),
                SubqueryKind::Exists => "EXISTS (subquery)".to_owned(),
                SubqueryKind::Array => "ARRAY(subquery)".to_owned(),
                SubqueryKind::Any(op) => {
                    format!("({} {} ANY (subquery))", list(operands, ", "), op.symbol())
                }
            },
            Self::Tentative(inner) | Self::Failing(inner) => show(inner),
            Self::Horizon => "daybook.horizon()".to_owned(),
        }
    }
}

fn literals(values: &[Value]) -> String {
    let more = if values.len() > SHOWN_ITEMS { ", ..." } else { "" };
    format!("{}{more}", values.iter().take(SHOWN_ITEMS).map(literal).format(", "))
}

fn literal(value: &Value) -> String {
    // The type matters to the text form only for the `reg` types, which show here as numbers.
    let written = || text::to_string(Type::Unknown, value, &Context::default());
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Bool(truth) => truth.to_string(),
        Value::Int(_) | Value::Numeric(_) | Value::Float4(_) | Value::Float8(_) => written(),
        Value::Array(items) => format!("ARRAY[{}]", literals(items)),
        _ => format!("'{}'", written().replace('\'', "''")),
    }
}
