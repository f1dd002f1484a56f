//! All of the crate's unsafe code: an array that grows under its readers, memory hints, and one
//! vector instruction.

use std::mem::MaybeUninit;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

/// An array of fixed capacity. One [`Appender`] fills it while any thread reads, without locks.
pub struct AppendOnly<T: Copy> {
    cells: NonNull<[MaybeUninit<T>]>,
    /// Invariant: this many cells are initialised, and are never written again.
    length: AtomicUsize,
}

// SAFETY: the array owns its cells, like a `Box`.
unsafe impl<T: Copy + Send> Send for AppendOnly<T> {}
// SAFETY: threads share only cells below `length`, which nobody writes.
unsafe impl<T: Copy + Send + Sync> Sync for AppendOnly<T> {}

impl<T: Copy> AppendOnly<T> {
    #[inline]
    pub fn as_slice(&self) -> &[T] {
        let length = self.length.load(Ordering::Acquire);
        // SAFETY: see `length`; this load pairs with the store in `Appender::extend`.
        unsafe { std::slice::from_raw_parts(self.cells.cast().as_ptr(), length) }
    }
}

impl<T: Copy> Drop for AppendOnly<T> {
    fn drop(&mut self) {
        // SAFETY: `Appender::new` leaked this box, and nothing else frees it.
        drop(unsafe { Box::from_raw(self.cells.as_ptr()) });
    }
}

/// The only writer of an [`AppendOnly`].
pub struct Appender<T: Copy>(Arc<AppendOnly<T>>);

impl<T: Copy> Appender<T> {
    pub fn new(capacity: usize) -> Self {
        let cells = Box::leak(Box::new_uninit_slice(capacity));
        prefer_huge_pages(cells);
        Self(Arc::new(AppendOnly { cells: cells.into(), length: AtomicUsize::new(0) }))
    }

    /// Empties an array for another use, unless it is still shared.
    pub fn reuse(mut array: Arc<AppendOnly<T>>) -> Option<Self> {
        *Arc::get_mut(&mut array)?.length.get_mut() = 0;
        Some(Self(array))
    }

    pub fn share(&self) -> Arc<AppendOnly<T>> {
        self.0.clone()
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.length.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn room(&self) -> usize {
        self.0.cells.len() - self.len()
    }

    #[inline]
    pub fn extend(&mut self, items: &[T]) {
        assert!(items.len() <= self.room(), "no room for {} more items", items.len());
        let length = self.len();
        // SAFETY: the cells are in bounds, no reader sees them yet, and there is no other writer.
        unsafe {
            let free = self.0.cells.cast::<T>().as_ptr().add(length);
            free.copy_from_nonoverlapping(items.as_ptr(), items.len());
        }
        self.0.length.store(length + items.len(), Ordering::Release);
    }
}

/// Zeros that cost nothing until they are touched.
pub fn zeroed_words(length: usize) -> Box<[AtomicU64]> {
    let words = Box::new_zeroed_slice(length);
    prefer_huge_pages(&words);
    // SAFETY: zero bytes are a valid `AtomicU64`.
    unsafe { words.assume_init() }
}

/// Large arrays are read at random, and with small pages nearly every read misses the TLB.
fn prefer_huge_pages<T>(cells: &[MaybeUninit<T>]) {
    #[cfg(target_os = "linux")]
    {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let range = cells.as_ptr_range();
        let start = range.start.addr().next_multiple_of(HUGE_PAGE_BYTES);
        let length = range.end.addr().saturating_sub(start) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if length > 0 {
            let start = range.start.with_addr(start).cast_mut().cast();
            // SAFETY: the range lies within `cells`, and this advice never changes contents.
            unsafe { libc::madvise(start, length, libc::MADV_HUGEPAGE) };
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = cells;
}

/// A bit for each byte that is a space, the first byte's lowest.
#[inline(always)]
pub fn spaces_in(bytes: &[u8; 64]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE2 is part of x86-64, and each load takes a chunk's 16 bytes at any alignment.
    return bytes.as_chunks::<16>().0.iter().rfold(0, |bits, chunk| unsafe {
        use std::arch::x86_64::{
            _mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8, _mm_set1_epi8,
        };
        let spaces =
            _mm_cmpeq_epi8(_mm_loadu_si128(chunk.as_ptr().cast()), _mm_set1_epi8(b' ' as i8));
        bits << 16 | _mm_movemask_epi8(spaces) as u64
    });
    #[cfg(not(target_arch = "x86_64"))]
    bytes.iter().rfold(0, |bits, &byte| bits << 1 | u64::from(byte == b' '))
}
