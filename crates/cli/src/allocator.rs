//! The program's allocator.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_memory::{Counting, Recycling};
use libmimalloc_sys::{mi_collect, mi_malloc, mi_option_set_default, mi_option_t, mi_realloc};
use mimalloc::MiMalloc;

// SAFETY: there is no other, and `Counting` passes every call on.
#[global_allocator]
static ALLOCATOR: Counting<Recycling<WordAligned>> =
    Counting(unsafe { Recycling::new(WordAligned) });

/// mimalloc, by its plain calls wherever a word's alignment is enough. [`MiMalloc`] always makes the
/// aligned ones, which take twice the instructions: see `journal/cheap-path.md`.
struct WordAligned;

// SAFETY: each of mimalloc's blocks is aligned to a word, and one call frees both kinds.
unsafe impl GlobalAlloc for WordAligned {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that either needs.
        unsafe {
            match layout.align() <= align_of::<usize>() {
                true => mi_malloc(layout.size()).cast(),
                false => MiMalloc.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            match layout.align() <= align_of::<usize>() {
                true => mi_realloc(block.cast(), size).cast(),
                false => MiMalloc.realloc(block, layout, size),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings have no name for it.
const PURGE_DELAY: mi_option_t = 15;
const KEEP_FREED_MS: std::ffi::c_long = 30_000;
/// In this time, many threads together can touch about a hundred megabytes.
const WATCH_INTERVAL: Duration = Duration::from_millis(10);
/// With huge pages they can touch far more, so those end this much sooner.
const HUGE_PAGE_MARGIN_BYTES: usize = 512 << 20;

/// Keeps freed memory for reuse, where mimalloc would give it back after a second.
///
/// A node's needs rise and fall with every flush. Each huge page that it takes again must be
/// cleared and, once the page cache has filled the machine, reclaimed first, while clients wait.
pub fn keep_freed_memory() {
    // SAFETY: it only stores a number, and the caller has started no other thread yet.
    unsafe { mi_option_set_default(PURGE_DELAY, KEEP_FREED_MS) }
}

/// Whether the process was last seen to be too large to keep what it frees.
static IS_LARGE: AtomicBool = AtomicBool::new(false);

/// Gives back what has been freed whenever the process is larger than `bytes`. Large buffers seldom
/// fit where others were, so what is kept could otherwise be most of the process.
///
/// Near that size it takes no huge pages. Each thread has a run of memory for each size of block, and
/// touches little of most, but a huge page is resident whole. That triples what reports take.
pub fn keep_freed_memory_within(bytes: usize) -> std::io::Result<()> {
    // It stays open, since clients may later take every descriptor. Only Linux has it.
    let Ok(figures) = File::open("/proc/self/statm") else { return Ok(()) };
    daybook_memory::release_spare_by(release_if_large);
    let watch = move || {
        let mut was_near = false;
        loop {
            let resident = resident_bytes(&figures).unwrap_or(0);
            let is_near = resident + HUGE_PAGE_MARGIN_BYTES > bytes;
            if std::mem::replace(&mut was_near, is_near) != is_near {
                forbid_huge_pages(is_near);
            }
            IS_LARGE.store(resident > bytes, Relaxed);
            release_if_large();
            std::thread::sleep(WATCH_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// It reaches this thread's heap, and what no thread has.
fn release_if_large() {
    if IS_LARGE.load(Relaxed) {
        // SAFETY: any thread may call it at any time.
        unsafe { mi_collect(true) }
    }
}

/// A process that was started without them never takes any.
#[cfg(target_os = "linux")]
fn forbid_huge_pages(is_forbidden: bool) {
    use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
    static AT_START: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    let at_start = *AT_START.get_or_init(|| transparent_huge_pages_are_disabled() == Ok(true));
    // A kernel that refuses this has none.
    _ = disable_transparent_huge_pages(is_forbidden || at_start);
}

#[cfg(not(target_os = "linux"))]
fn forbid_huge_pages(_: bool) {}

/// Without the pages of files.
fn resident_bytes(figures: &File) -> Option<usize> {
    let mut line = [0; 128];
    let length = figures.read_at(&mut line, 0).ok()?;
    let mut pages = str::from_utf8(&line[..length]).ok()?.split(' ').map(str::parse::<usize>);
    let (resident, shared) = (pages.nth(1)?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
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
