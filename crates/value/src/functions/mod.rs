//! Operators and functions.
#![allow(unused)]
use crate::*;
pub type ScalarFn = fn(&[Value], &Context) -> Result<Value>;
/// A resolved operator or scalar function.
///
/// AND, OR, NOT, IS, CASE, COALESCE, NULLIF, GREATEST, LEAST, IN, ANY and ARRAY[] are the
/// evaluator's. Other special syntax goes by PostgreSQL's own names: LIKE is `~~`, `!~~`, `~~*` or
/// `!~~*` (with `like_escape(pattern, escape)`); SIMILAR TO is `~` with `similar_to_escape`;
/// `extract(text, x)`, `timezone(zone, x)`, `position(haystack, needle)`, `substring`, `overlay`,
/// `btrim`, `ltrim`, `rtrim`; `current_date`, `current_timestamp`, `localtimestamp` and
/// `localtime` take no arguments. Subscripts are the operator `[]`.
#[derive(Clone, Debug)]
pub struct Function {
    /// With `args`, this identifies the function.
    pub name: &'static str,
    /// Cast each argument to its type here, implicitly.
    pub args: Vec<Type>,
    pub result: Type,
    /// If so, any NULL argument makes the result NULL, and `call` must not be called.
    pub strict: bool,
    pub dependence: Dependence,
    pub call: ScalarFn,
}
impl Function {
    /// `name` is in lower case, without a schema.
    pub fn resolve(name: &str, args: &[Type]) -> Result<Self> {
        todo!()
    }
    /// A prefix or infix operator, by its symbol (`<>`, not `!=`).
    pub fn operator(symbol: &str, args: &[Type]) -> Result<Self> {
        todo!()
    }
    /// Calls the function, minding `strict`.
    #[inline]
    pub fn apply(&self, args: &[Value], context: &Context) -> Result<Value> {
        todo!()
    }
}
impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name && self.args == other.args
    }
}
/// A function that gives rows of one column: `generate_series`, `unnest` and the like.
#[derive(Clone, Debug)]
pub struct SetFunction {
    pub name: &'static str,
    pub args: Vec<Type>,
    pub result: Type,
    pub dependence: Dependence,
}
impl SetFunction {
    pub fn exists(name: &str) -> bool {
        todo!()
    }
    pub fn resolve(name: &str, args: &[Type]) -> Result<Self> {
        todo!()
    }
    /// The rows, made as they are asked for. A NULL argument gives none.
    pub fn rows(
        &self,
        args: &[Value],
        context: &Context,
    ) -> Result<Box<dyn Iterator<Item = Result<Value>> + Send>> {
        todo!()
    }
}
/// The text that every match of a LIKE pattern starts with.
pub fn like_prefix(pattern: &str) -> String {
    todo!()
}
