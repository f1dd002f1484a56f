//! The recycling allocator, over one that checks every layout that it is given back.

use std::alloc::{GlobalAlloc, Layout, System, alloc, alloc_zeroed, dealloc, realloc};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::thread;

use daybook_memory::{Recycling, recycle_here};

// SAFETY: it is the only one.
#[global_allocator]
static ALLOCATOR: Recycling<Checking> = unsafe { Recycling::new(Checking) };

/// Writes each block's layout before it, and aborts if it is freed with another.
struct Checking;

const HEADER_BYTES: usize = 256;

thread_local! {
    /// What this thread has taken from [`Checking`], less what it has given back.
    static TAKEN: Cell<Option<&'static AtomicIsize>> = const { Cell::new(None) };
}

fn with_header(layout: Layout, sign: isize) -> Layout {
    TAKEN.get().map(|taken| taken.fetch_add(sign * layout.size() as isize, Relaxed));
    Layout::from_size_align(HEADER_BYTES + layout.size(), HEADER_BYTES).unwrap()
}

// SAFETY: each block lies in a larger one of the system's, and no test needs a wider alignment.
unsafe impl GlobalAlloc for Checking {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the header has room for a layout.
        unsafe {
            let header = System.alloc(with_header(layout, 1));
            header.cast::<Layout>().write(layout);
            header.add(HEADER_BYTES)
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` made it.
        unsafe {
            let header = block.sub(HEADER_BYTES);
            if header.cast::<Layout>().read() != layout {
                std::process::abort();
            }
            System.dealloc(header, with_header(layout, -1));
        }
    }
}

#[test]
fn a_thread_gets_back_the_block_that_it_freed_last() {
    static BYTES: AtomicIsize = AtomicIsize::new(0);
    recycle_here();
    let (first, second) = (Vec::<u8>::with_capacity(40), Vec::<u8>::with_capacity(48));
    let places = [second.as_ptr(), first.as_ptr()];
    TAKEN.set(Some(&BYTES));
    drop((first, second));
    assert_eq!(BYTES.load(Relaxed), 0);
    let again = [33, 41].map(Vec::<u8>::with_capacity);
    assert_eq!(again.each_ref().map(Vec::as_ptr), places);
}

#[test]
fn a_thread_keeps_four_megabytes_and_gives_them_back_at_its_end() {
    static BYTES: AtomicIsize = AtomicIsize::new(0);
    let churn = || {
        recycle_here();
        TAKEN.set(Some(&BYTES));
        drop(Vec::from_iter((0..100_000).map(|it| Vec::<u8>::with_capacity(1 + it % 2000))));
        BYTES.load(Relaxed)
    };
    let kept = thread::spawn(churn).join().unwrap();
    assert!((4_100_000..4_200_000).contains(&kept), "{kept}");
    assert!(BYTES.load(Relaxed) <= 0);
}

/// A block that is filled with one byte.
struct Block(*mut u8, Layout, u8);

// SAFETY: it owns its memory.
unsafe impl Send for Block {}

impl Block {
    fn fill(&mut self, byte: u8) {
        assert_eq!(self.0.addr() % self.1.align(), 0);
        // SAFETY: that is its size.
        unsafe { self.0.write_bytes(byte, self.1.size()) };
        self.2 = byte;
    }

    fn check(&self, bytes: usize) {
        // SAFETY: so much has been filled.
        let contents = unsafe { std::slice::from_raw_parts(self.0, bytes) };
        assert!(contents.iter().all(|&byte| byte == self.2));
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.check(self.1.size());
        // SAFETY: that is its layout.
        unsafe { dealloc(self.0, self.1) }
    }
}

fn shuffle(mut blocks: Vec<Option<Block>>, mut seed: usize) -> Vec<Option<Block>> {
    let mut below = |limit: usize| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) % limit
    };
    for turn in 0..30_000 {
        let (place, longest) = (below(blocks.len()), 4 << below(11));
        let layout = Layout::from_size_align(1 + below(longest), 1 << below(6)).unwrap();
        // SAFETY: no layout is empty, and each block is kept with its own.
        let block = unsafe {
            match (&mut blocks[place], below(3)) {
                (Some(block), 0) => {
                    let old = block.1;
                    block.1 = Layout::from_size_align(layout.size(), old.align()).unwrap();
                    block.0 = realloc(block.0, old, layout.size());
                    block.check(old.size().min(layout.size()));
                    block
                }
                (slot, 1) => {
                    let block = slot.insert(Block(alloc_zeroed(layout), layout, 0));
                    block.check(layout.size());
                    block
                }
                (slot, _) => slot.insert(Block(alloc(layout), layout, 0)),
            }
        };
        block.fill(turn as u8);
    }
    blocks
}

#[test]
fn blocks_keep_their_contents_and_layouts_between_threads_that_recycle_and_others() {
    let mut blocks = Vec::from_iter((0..3000).map(|_| None));
    for seed in 0..6 {
        let work = move || {
            (seed % 3 > 0).then(recycle_here);
            shuffle(blocks, seed)
        };
        blocks = thread::spawn(work).join().unwrap();
    }
}
