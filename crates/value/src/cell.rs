//! Values as the cells of a stored row.
#![allow(unused, clippy::ptr_arg)]
use crate::*;
use daybook_format::row::Cell;
/// Appends one cell, length included. The value must already have been cast to `ty`.
pub fn put(row: &mut Vec<u8>, ty: Type, value: &Value) -> Result<()> {
    todo!()
}
/// Reads a cell that `daybook_format::row::cells` gave.
pub fn get(ty: Type, cell: Cell<'_>) -> Result<Value> {
    todo!()
}
/// Whether every cell and key of type `from` is, unchanged, the same value of type `to`.
pub fn widens_in_place(from: Type, to: Type) -> bool {
    todo!()
}
/// A column that the leader can add to: an integer, or `NUMERIC(p, s)` with `p <= 18`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IntegerCell {
    pub min: i64,
    pub max: i64,
    scale: u16,
}
impl IntegerCell {
    pub fn of(ty: Type) -> Option<Self> {
        todo!()
    }
    /// An `Int` or `Numeric` in the cell's units; `None` if it is NULL, too large or would round.
    pub fn delta(&self, value: &Value) -> Option<i64> {
        todo!()
    }
}
