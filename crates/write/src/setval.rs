//! `SELECT setval(sequence, value [, is_called]) [FROM ...]`: a query in form, but a schema change.

use daybook_catalog::Catalog;
use daybook_query::{Binder, OutputColumn, Plan};
use daybook_value::{Result, SqlError, Type, Value};
use sqlparser::ast::{self, SelectItem, SetExpr, Statement};

use crate::{Execution, Outcome, ddl, names};

pub(crate) struct Setval {
    /// Gives the three arguments.
    arguments: Plan,
    pub columns: [OutputColumn; 1],
}

/// The arguments of a plain call of one of PostgreSQL's functions.
pub(crate) fn arguments_of<'a>(call: &'a ast::Expr, function: &str) -> Option<Vec<&'a ast::Expr>> {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr::Expr, FunctionArguments::List};
    let ast::Expr::Function(ast::Function {
        name, args: List(list), over: None, filter: None, ..
    }) = call
    else {
        return None;
    };
    let (schema, name) = names::split(name).ok()?;
    let is_it = name == function && schema.is_none_or(|schema| schema == "pg_catalog");
    let plain = |argument: &'a _| if let Unnamed(Expr(it)) = argument { Some(it) } else { None };
    is_it.then(|| list.args.iter().map(plain).collect())?
}

/// The query, and the arguments of its one output.
pub(crate) fn of(statement: &Statement) -> Option<(&ast::Query, Vec<&ast::Expr>)> {
    let Statement::Query(query) = statement else { return None };
    let SetExpr::Select(select) = &*query.body else { return None };
    let [SelectItem::UnnamedExpr(call)] = &select.projection[..] else { return None };
    Some((query, arguments_of(call, "setval").filter(|given| matches!(given.len(), 2 | 3))?))
}

impl Setval {
    pub fn bind(query: &ast::Query, given: &[&ast::Expr], binder: &mut Binder<'_>) -> Result<Self> {
        let is_called = ast::Expr::value(ast::Value::Boolean(true));
        let types = [ast::DataType::Text, ast::DataType::BigInt(None), ast::DataType::Boolean];
        let cast = |(argument, data_type): (&ast::Expr, _)| {
            let mut cast = daybook_query::parse_expr("CAST(NULL AS text)")?;
            if let ast::Expr::Cast { expr, data_type: ty, .. } = &mut cast {
                (**expr, *ty) = (argument.clone(), data_type);
            }
            Ok(SelectItem::UnnamedExpr(cast))
        };
        let mut query = query.clone();
        if let SetExpr::Select(select) = &mut *query.body {
            let arguments = given.iter().copied().chain([&is_called]);
            select.projection = arguments.zip(types).map(cast).collect::<Result<_>>()?;
        }
        let arguments = binder.query(&query)?;
        let column = OutputColumn { name: "setval".into(), ty: Type::Int8 };
        Ok(Self { arguments, columns: [column] })
    }

    pub fn execute(&self, catalog: &Catalog, run: &mut Execution<'_>) -> Result<Outcome> {
        let mut found = None;
        self.arguments.execute(&run.env(), &mut |row| match found.replace(row.to_vec()) {
            Some(_) => Err(SqlError::unsupported("setval for more than one row")),
            None => Ok(()),
        })?;
        let (value, outcome) = match found.as_deref() {
            Some([Value::Text(name), Value::Int(value), Value::Bool(is_called)]) => {
                (Value::Int(*value), ddl::set_sequence(catalog, run, name, *value, *is_called)?)
            }
            _ => (Value::Null, Outcome::of("SELECT")),
        };
        let rows: Vec<_> = found.map(|_| vec![value]).into_iter().collect();
        Ok(Outcome { count: Some(rows.len() as u64), rows, ..outcome })
    }
}
