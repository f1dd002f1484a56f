//! PostgreSQL's text format.
#![allow(unused, clippy::ptr_arg)]
use crate::*;
/// Reads a literal, a text parameter or a COPY field, and applies the modifier as assignment does.
pub fn parse(ty: Type, text: &str, context: &Context) -> Result<Value> {
    todo!()
}
/// A client's bytes as text: refuses bad UTF-8 and NUL with `22021`.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    todo!()
}
/// Appends the value's text form; nothing for NULL.
pub fn write(out: &mut Vec<u8>, ty: Type, value: &Value, context: &Context) {
    todo!()
}
/// The value's text form; empty for NULL.
pub fn to_string(ty: Type, value: &Value, context: &Context) -> String {
    todo!()
}
