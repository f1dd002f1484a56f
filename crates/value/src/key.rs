//! Values as parts of a key: bytes that sort as `Value` does, NULL last.
//!
//! No encoding is a prefix of another, so parts concatenate, and inverting a part's bytes
//! reverses its order. The bytes depend on the value alone, not on its width or modifier.
#![allow(unused, clippy::ptr_arg)]
use crate::*;
/// NULL's whole encoding. Every other value starts with a lower byte.
pub const NULL: u8 = 0xff;
pub fn put(key: &mut Vec<u8>, value: &Value) {
    todo!()
}
/// Appends the bytes that start the encoding of exactly those texts that start with `prefix`.
pub fn put_text_prefix(key: &mut Vec<u8>, prefix: &str) {
    todo!()
}
/// Reads one part of a storable type from the front of `key`.
pub fn take(key: &mut &[u8], ty: Type) -> Result<Value> {
    todo!()
}
/// Steps over one part.
pub fn skip(key: &mut &[u8], ty: Type) -> Result<()> {
    todo!()
}
/// Whether [`take`] gives back the identical value. If not (unconstrained `numeric` and `jsonb`
/// lose trailing zeros), it gives an equal one, and the row must hold the column too.
pub fn round_trips(ty: Type) -> bool {
    todo!()
}
