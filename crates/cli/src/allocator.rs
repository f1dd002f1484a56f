//! The program's allocator.

use daybook_memory::Counting;
use libmimalloc_sys::{mi_option_set_default, mi_option_t};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Counting<MiMalloc> = Counting(MiMalloc);

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings have no name for it.
const PURGE_DELAY: mi_option_t = 15;
const KEEP_FREED_MS: std::ffi::c_long = 30_000;

/// Keeps freed memory for reuse, where mimalloc would give it back after a second.
///
/// A node's needs rise and fall with every flush. Each huge page that it takes again must be
/// cleared and, once the page cache has filled the machine, reclaimed first, while clients wait.
pub fn keep_freed_memory() {
    // SAFETY: it only stores a number, and the caller has started no other thread yet.
    unsafe { mi_option_set_default(PURGE_DELAY, KEEP_FREED_MS) }
}

/// Never gives memory back. A virtual machine stalls while it returns pages to its host, and the
/// load tool would count that against the servers.
pub fn keep_all_memory() {
    // SAFETY: as above.
    unsafe { mi_option_set_default(PURGE_DELAY, -1) }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_option_is_still_the_one_that_defaults_to_a_second() {
        // SAFETY: it only reads a number, which no test changes.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}
