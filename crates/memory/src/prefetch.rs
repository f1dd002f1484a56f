//! Asking the processor for memory before it is needed.

use std::ops::Range;
use std::ptr;

const LINE_BYTES: usize = 64;

/// Starts loading a cache line, so that several misses overlap.
#[inline(always)]
pub fn prefetch<T>(item: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no visible effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch(item.cast(), _MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = item;
}

/// Starts loading all of a value, but nothing that it points to.
#[inline]
pub fn prefetch_whole<T: ?Sized>(value: &T) {
    lines(addresses(value)).for_each(prefetch_line);
}

/// The cache lines that some recurring work is likely to touch. Only a hint: it borrows nothing, and
/// what it names may since have moved.
#[derive(Default)]
pub struct Footprint(Vec<Range<usize>>);

impl Footprint {
    /// Adds a value, and the counts before it in case it is in an `Arc`.
    pub fn add<T>(&mut self, value: &T) {
        let Range { start, end } = addresses(value);
        self.0.push(start.saturating_sub(size_of::<[usize; 2]>())..end);
    }

    /// Adds the room for a list's first `count` items, as far as it has any.
    pub fn add_room<T>(&mut self, list: &Vec<T>, count: usize) {
        let (start, bytes) = (list.as_ptr().addr(), size_of::<T>() * count.min(list.capacity()));
        self.0.extend((bytes > 0).then_some(start..start + bytes));
    }

    #[inline]
    pub fn prefetch(&self) {
        self.0.iter().cloned().flat_map(lines).for_each(prefetch_line);
    }
}

#[inline]
fn addresses<T: ?Sized>(value: &T) -> Range<usize> {
    let start = ptr::from_ref(value).addr();
    start..start + size_of_val(value)
}

/// Their lines' numbers.
#[inline]
fn lines(addresses: Range<usize>) -> Range<usize> {
    addresses.start / LINE_BYTES..addresses.end.div_ceil(LINE_BYTES)
}

#[inline]
fn prefetch_line(number: usize) {
    prefetch(ptr::without_provenance::<u8>(number * LINE_BYTES));
}
