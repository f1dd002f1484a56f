//! `information_schema._pg_expandarray`, with which JDBC lists the columns of a key.
//!
//! It gives a record `(x, n)` of each element and its place. Daybook has no records, so the pair
//! is an `int2vector` whose two elements answer to those names.

use daybook_value::{Coercion, Result, Type};
use sqlparser::ast;

use super::compare::array_of;
use super::{Binder, Typed};
use crate::{Expr, identifier};

impl Binder<'_> {
    pub(super) fn expand_array(&mut self, array: &ast::Expr) -> Result<Typed> {
        let first = ast::Expr::value(ast::Value::Number("1".to_owned(), false));
        let element = self.set_call("unnest", &[array])?;
        // Places count from 1, as only a plain array's subscripts do.
        let plain = ast::ArrayElemTypeDef::SquareBracket(Box::new(ast::DataType::Int2(None)), None);
        let (kind, data_type) = (ast::CastKind::Cast, ast::DataType::Array(plain));
        let plain =
            ast::Expr::Cast { kind, expr: Box::new(array.clone()), data_type, format: None };
        let place = self.set_call("generate_subscripts", &[&plain, &first])?;
        let [element, place] =
            [element, place].map(|it| self.coerce(it, Type::Int2, Coercion::Assignment));
        Ok(Typed { expr: array_of(vec![element?, place?]), ty: Type::INT2VECTOR })
    }

    /// `None` unless `step` is `.x` or `.n` of such a pair.
    pub(super) fn expanded_field(
        &mut self,
        pair: &Typed,
        step: &ast::AccessExpr,
    ) -> Result<Option<Typed>> {
        let (Type::INT2VECTOR, ast::AccessExpr::Dot(ast::Expr::Identifier(field))) =
            (pair.ty, step)
        else {
            return Ok(None);
        };
        let index = match identifier(field).as_str() {
            "x" => 1,
            "n" => 2,
            _ => return Ok(None),
        };
        let index = Typed { expr: Expr::constant(index), ty: Type::Int4 };
        self.operator("[]", vec![pair.clone(), index]).map(Some)
    }
}
