//! Gives a thread the small blocks that it freed last, which are still in its core's cache.
//!
//! A thread that serves hundreds of clients frees blocks in another order than it took them. The
//! general allocator then hands out ones that have long been idle, and must read each to find the next.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ptr::{self, NonNull};

/// Sizes are rounded up to a multiple of this.
const STEP_BYTES: usize = 16;
const ALIGN: usize = align_of::<usize>();
const LARGEST_BYTES: usize = 1536;
const SIZES: usize = LARGEST_BYTES / STEP_BYTES;
/// What one thread keeps: so many blocks of one size, and so many bytes of all.
const DEPTH: usize = 2000;
const KEPT_BYTES: usize = 4 << 20;

/// An allocator that reuses blocks on the threads that have called [`recycle_here`].
pub struct Recycling<A>(A);

impl<A> Recycling<A> {
    /// # Safety
    ///
    /// It must be the only one, and the `#[global_allocator]` must pass every call on to it.
    pub const unsafe fn new(allocator: A) -> Self {
        Self(allocator)
    }
}

/// One of the rounded sizes. Invariant: below `SIZES`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Size(usize);

impl Size {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let number = layout.size().wrapping_sub(1) / STEP_BYTES;
        (number < SIZES && layout.align() <= ALIGN).then_some(Self(number))
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a word's, and the size is small.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * STEP_BYTES, ALIGN) }
    }
}

struct Shelves {
    bytes: usize,
    counts: [u16; SIZES],
    /// Invariant: the first `counts[size]` of each are free blocks with that size's layout.
    blocks: Box<[[MaybeUninit<*mut u8>; DEPTH]; SIZES]>,
}

impl Shelves {
    fn new() -> Self {
        // SAFETY: a `MaybeUninit` needs no value.
        let blocks = unsafe { Box::new_uninit().assume_init() };
        Self { bytes: 0, counts: [0; SIZES], blocks }
    }

    #[inline]
    fn take(&mut self, size: Size) -> Option<*mut u8> {
        let left = self.counts[size.0].checked_sub(1)?;
        self.counts[size.0] = left;
        self.bytes -= size.layout().size();
        // SAFETY: see the field's invariant.
        Some(unsafe { self.blocks[size.0][usize::from(left)].assume_init() })
    }

    /// Returns whether there was room.
    #[inline]
    fn keep(&mut self, size: Size, block: *mut u8) -> bool {
        let count = usize::from(self.counts[size.0]);
        let has_room = count < DEPTH && self.bytes < KEPT_BYTES;
        if has_room {
            self.blocks[size.0][count].write(block);
            self.counts[size.0] += 1;
            self.bytes += size.layout().size();
        }
        has_room
    }
}

thread_local! {
    /// It has no destructor, so using it never allocates. Invariant: set only while `OWNER` lives.
    static SHELVES: Cell<Option<NonNull<Shelves>>> = const { Cell::new(None) };
    static OWNER: Owner = {
        SHELVES.set(Some(Box::leak(Box::new(Shelves::new())).into()));
        Owner
    };
}

/// Gives the blocks back when its thread ends.
struct Owner;

impl Drop for Owner {
    fn drop(&mut self) {
        let Some(shelves) = SHELVES.take() else { return };
        // SAFETY: it was leaked from a box, and no other pointer to it is left.
        let mut shelves = unsafe { Box::from_raw(shelves.as_ptr()) };
        for size in (0..SIZES).map(Size) {
            while let Some(block) = shelves.take(size) {
                // SAFETY: the global allocator shelved it, as `Recycling::new` requires.
                unsafe { std::alloc::dealloc(block, size.layout()) }
            }
        }
    }
}

/// From now on, this thread keeps up to 4 MiB of the small blocks that it frees.
pub fn recycle_here() {
    OWNER.with(|_| {});
}

#[inline]
fn with_shelves<T>(work: impl FnOnce(&mut Shelves) -> T) -> Option<T> {
    // SAFETY: only this thread has them, and neither `take` nor `keep` calls the allocator.
    SHELVES.get().map(|mut shelves| work(unsafe { shelves.as_mut() }))
}

// SAFETY: a small block always has its rounded layout in `A`, and a shelved one has no other owner.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = Size::of(layout);
        let kept = size.and_then(|size| with_shelves(|it| it.take(size))?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(size.map_or(layout, Size::layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(Size::of(layout).map_or(layout, Size::layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for both layouts.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(bytes, layout.align());
            match (Size::of(layout), Size::of(wanted)) {
                (None, None) => self.0.realloc(block, layout, bytes),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, bytes.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let size = Size::of(layout);
        if size.and_then(|size| with_shelves(|it| it.keep(size, block))) != Some(true) {
            // SAFETY: `A` gave it with this layout.
            unsafe { self.0.dealloc(block, size.map_or(layout, Size::layout)) }
        }
    }
}
