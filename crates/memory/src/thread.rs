//! Each thread's own count, which reaches the shared totals only now and then.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr::NonNull;

use crate::{Account, Exceeded};

/// A thread reports each time that it has allocated this much, or frees as much in one piece.
const REPORT_BYTES: usize = 64 << 10;

/// What a thread leaves unreported when its work ends. A lookup thus touches nothing shared.
const NEGLIGIBLE_BYTES: usize = 4 << 10;

/// It has no destructor, so using it never allocates.
struct Tally {
    /// Both since the last report.
    allocated: Cell<usize>,
    freed: Cell<usize>,
    /// The first less the second, over all earlier reports. It wraps.
    reported: Cell<usize>,
    /// Invariant: set only while [`working_for`] holds a reference to that account.
    account: Cell<Option<NonNull<Account>>>,
    verdict: Cell<Option<Exceeded>>,
    /// The latest that [`check`] has given, for [`with_refusal`].
    refusal: Cell<Option<Exceeded>>,
}

thread_local! {
    static TALLY: Tally = const {
        Tally {
            allocated: Cell::new(0),
            freed: Cell::new(0),
            reported: Cell::new(0),
            account: Cell::new(None),
            verdict: Cell::new(None),
            refusal: Cell::new(None),
        }
    };
}

impl Tally {
    #[inline]
    fn account(&self) -> Option<&Account> {
        // SAFETY: see the field's invariant. No caller keeps the reference past its own return.
        self.account.get().map(|account| unsafe { account.as_ref() })
    }

    #[inline]
    fn allocate(&self, bytes: usize) {
        self.allocated.set(self.allocated.get().wrapping_add(bytes));
        if self.allocated.get() >= REPORT_BYTES {
            self.report();
        }
    }

    #[inline]
    fn free(&self, bytes: usize) {
        self.freed.set(self.freed.get().wrapping_add(bytes));
        if bytes >= REPORT_BYTES {
            self.report();
        }
    }

    #[cold]
    fn report(&self) {
        let (allocated, freed) = (self.allocated.take(), self.freed.take());
        self.reported.set(self.reported.get().wrapping_add(allocated).wrapping_sub(freed));
        self.verdict.set(self.account().and_then(|account| account.add(allocated, freed)));
    }

    /// Returns the account that it had.
    #[inline]
    fn switch_to(&self, account: Option<NonNull<Account>>) -> Option<NonNull<Account>> {
        if self.account.get().is_some()
            && self.allocated.get().abs_diff(self.freed.get()) >= NEGLIGIBLE_BYTES
        {
            self.report();
        }
        self.allocated.set(0);
        self.freed.set(0);
        self.verdict.set(None);
        self.account.replace(account)
    }
}

/// An allocator that counts. Without it as the `#[global_allocator]`, only bookings are counted.
pub struct Counting<A>(pub A);

// SAFETY: every call is passed on unchanged, and counting neither allocates nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        TALLY.with(|tally| tally.allocate(layout.size()));
        // SAFETY: the caller's promises are those that `A` needs.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        TALLY.with(|tally| tally.allocate(layout.size()));
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        TALLY.with(|tally| match size.checked_sub(layout.size()) {
            Some(more) => tally.allocate(more),
            None => tally.free(layout.size() - size),
        });
        // SAFETY: as above.
        unsafe { self.0.realloc(block, layout, size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        TALLY.with(|tally| tally.free(layout.size()));
        // SAFETY: as above.
        unsafe { self.0.dealloc(block, layout) }
    }
}

#[inline]
pub(crate) fn working_for<T>(account: Option<&Account>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<NonNull<Account>>, Option<Exceeded>);

    impl Drop for Restore {
        #[inline]
        fn drop(&mut self) {
            TALLY.with(|tally| {
                tally.switch_to(self.0);
                tally.verdict.set(self.1);
            });
        }
    }

    let _restore = TALLY.with(|tally| {
        let verdict = tally.verdict.get();
        Restore(tally.switch_to(account.map(NonNull::from)), verdict)
    });
    work()
}

/// Runs `work` for no account: it fills a cache that has a bound of its own.
pub fn uncharged<T>(work: impl FnOnce() -> T) -> T {
    working_for(None, work)
}

/// Lends this thread's account, so that other threads can work for it too.
pub fn with_account<T>(work: impl FnOnce(Option<&Account>) -> T) -> T {
    TALLY.with(|tally| work(tally.account()))
}

/// Fails if this thread's account is past its allowance. It costs one load.
#[inline]
pub fn check() -> Result<(), Exceeded> {
    #[cold]
    fn check_again() -> Result<(), Exceeded> {
        TALLY.with(|tally| {
            tally.report();
            let Some(why) = tally.verdict.get() else { return Ok(()) };
            tally.account().inspect(|account| account.note_refusal(why));
            tally.refusal.set(Some(why));
            Err(why)
        })
    }

    if TALLY.with(|tally| tally.verdict.get().is_none()) { Ok(()) } else { check_again() }
}

/// Runs `work`, and also gives the latest refusal that it met on this thread, whether or not it went on.
pub fn with_refusal<T>(work: impl FnOnce() -> T) -> (T, Option<Exceeded>) {
    let earlier = TALLY.with(|tally| tally.refusal.take());
    let outcome = work();
    (outcome, TALLY.with(|tally| tally.refusal.replace(tally.refusal.get().or(earlier))))
}

/// Whether work that can do with less memory should, rather than take `more_bytes`.
pub fn is_short_of(more_bytes: usize) -> bool {
    with_account(|account| account.is_some_and(|account| account.is_short_of(more_bytes)))
}

/// Measures how much more a thread holds than when it made this. Ask on that thread.
pub struct Growth(usize);

impl Growth {
    #[inline]
    pub fn from_now() -> Self {
        Self(TALLY.with(|tally| {
            tally.reported.get().wrapping_add(tally.allocated.get()).wrapping_sub(tally.freed.get())
        }))
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        (Self::from_now().0.wrapping_sub(self.0) as isize).max(0) as usize
    }
}

/// Counts as allocated until it is dropped. It stays on the thread that made it.
pub struct Booking(usize, PhantomData<*const ()>);

/// Makes room for a step that cannot be stopped halfway. Threads that start such steps at the
/// same moment then see each other's.
#[inline]
pub fn book(bytes: usize) -> Result<Booking, Exceeded> {
    let booking = Booking(bytes, PhantomData);
    TALLY.with(|tally| tally.allocate(bytes));
    check().map(|()| booking)
}

impl Drop for Booking {
    #[inline]
    fn drop(&mut self) {
        TALLY.with(|tally| tally.free(self.0));
    }
}
