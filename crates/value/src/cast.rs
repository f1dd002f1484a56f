//! Conversions between types.
#![allow(unused)]
use crate::*;
/// Where a cast is wanted. Each allows all that the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}
/// A resolved conversion, modifier included. From `Unknown`, it parses the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
}
impl Cast {
    /// Fails with `42846` if there is no such cast.
    pub fn resolve(from: Type, to: Type, coercion: Coercion) -> Result<Self> {
        todo!()
    }
    pub fn exists(from: Type, to: Type, coercion: Coercion) -> bool {
        todo!()
    }
    /// Whether every value comes out unchanged, as from `integer` to `bigint`.
    pub fn is_noop(&self) -> bool {
        todo!()
    }
    pub fn dependence(&self) -> Dependence {
        todo!()
    }
    /// Like `dependence`, for one known input: a literal date depends on nothing, `'today'` does.
    pub fn dependence_for(&self, value: &Value) -> Dependence {
        todo!()
    }
    /// NULL stays NULL.
    pub fn apply(&self, value: Value, context: &Context) -> Result<Value> {
        todo!()
    }
}
/// The type of a `construct` such as CASE, COALESCE, UNION or IN. All unknown gives `text`.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    todo!()
}
