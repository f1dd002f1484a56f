//! PostgreSQL's binary format.
#![allow(unused, clippy::ptr_arg)]
use crate::*;
/// Reads a binary parameter or COPY field, and applies the modifier as assignment does.
pub fn parse(ty: Type, bytes: &[u8]) -> Result<Value> {
    todo!()
}
/// Appends the value's binary form, without its length; nothing for NULL.
pub fn write(out: &mut Vec<u8>, ty: Type, value: &Value) {
    todo!()
}
