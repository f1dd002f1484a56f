//! Large operands that wait while a later operand is computed.
//!
//! In `a || (b || (c || ...))` every left side is in memory at once, though no list has them all.

use std::cell::Cell;

use daybook_value::{Result, SqlError, Value};

use crate::limits::MAX_WAITING_BYTES;

/// Smaller values cannot add up to much within the limit on nesting.
const LARGE_BYTES: usize = 4096;

thread_local! {
    static WAITING_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Runs `later`, counting `bytes` of earlier operands against this thread's limit meanwhile.
#[inline]
pub(super) fn holding<T>(bytes: usize, later: impl FnOnce() -> Result<T>) -> Result<T> {
    let _held = if bytes < LARGE_BYTES { None } else { Some(Held::new(bytes)?) };
    later()
}

/// The memory that only this operand holds. A column or a constant is shared.
#[inline]
pub(super) fn own_bytes(operand: &super::Expr, value: &Value) -> usize {
    use super::Expr::{Const, Param, Slot};
    if matches!(operand, Slot(_) | Const(_) | Param(_)) { 0 } else { value.heap_bytes() }
}

struct Held(usize);

impl Held {
    #[cold]
    fn new(bytes: usize) -> Result<Self> {
        let total = WAITING_BYTES.get() + bytes;
        if total > MAX_WAITING_BYTES {
            return Err(SqlError::limit(format!(
                "the operands of one nested expression may have at most {MAX_WAITING_BYTES} bytes"
            )));
        }
        WAITING_BYTES.set(total);
        Ok(Self(bytes))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        WAITING_BYTES.set(WAITING_BYTES.get() - self.0);
    }
}
