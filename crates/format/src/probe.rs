//! The simulator's two hooks in production code: counting rare paths, and planting bugs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

thread_local! {
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
    static PLANTED: Cell<&'static str> = const { Cell::new("") };
}

/// Whether this build can plant bugs. Releases cannot.
pub const CAN_PLANT: bool = cfg!(feature = "planted-bugs");

/// Notes that this thread took a rare path. Keep it off common ones.
#[cold]
pub fn reached(path: &'static str) {
    REACHED.with_borrow_mut(|reached| *reached.entry(path).or_default() += 1);
}

/// Returns this thread's counts, and starts again.
pub fn take_reached() -> BTreeMap<&'static str, u64> {
    REACHED.take()
}

/// Whether to misbehave in the named way. A constant `false` unless [`CAN_PLANT`].
#[inline(always)]
pub fn planted(bug: &str) -> bool {
    CAN_PLANT && PLANTED.get() == bug
}

/// Plants one bug on this thread. The empty name plants none.
pub fn plant(bug: &'static str) {
    PLANTED.set(bug);
}
