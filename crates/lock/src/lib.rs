//! Locks on state that clients share.
//!
//! They are `parking_lot`'s, and each thread counts those that it holds for writing. A panic that
//! unwinds through one would release state that is half changed, so a node's panic hook asks
//! [`is_held`] and stops the process first. State that only one statement uses needs none of this.

use std::cell::Cell;

use parking_lot::lock_api::{self, GuardNoSend, RawMutex, RawRwLock};

pub type Mutex<T> = lock_api::Mutex<Counted<parking_lot::RawMutex>, T>;
pub type RwLock<T> = lock_api::RwLock<Counted<parking_lot::RawRwLock>, T>;

thread_local! {
    static HELD: Cell<u32> = const { Cell::new(0) };
}

/// Whether this thread may be in the middle of changing shared state.
pub fn is_held() -> bool {
    HELD.get() > 0
}

/// A raw lock whose exclusive holder is counted. Its guards stay on their thread.
pub struct Counted<Raw>(Raw);

fn count(is_taken: bool) -> bool {
    HELD.set(HELD.get() + u32::from(is_taken));
    is_taken
}

// SAFETY: every call is passed to a sound lock.
unsafe impl<Raw: RawMutex> RawMutex for Counted<Raw> {
    const INIT: Self = Self(Raw::INIT);
    type GuardMarker = GuardNoSend;

    #[inline]
    fn lock(&self) {
        self.0.lock();
        count(true);
    }

    #[inline]
    fn try_lock(&self) -> bool {
        count(self.0.try_lock())
    }

    #[inline]
    unsafe fn unlock(&self) {
        HELD.set(HELD.get() - 1);
        // SAFETY: the caller holds the lock.
        unsafe { self.0.unlock() }
    }
}

// SAFETY: every call is passed to a sound lock.
unsafe impl<Raw: RawRwLock> RawRwLock for Counted<Raw> {
    const INIT: Self = Self(Raw::INIT);
    type GuardMarker = GuardNoSend;

    #[inline]
    fn lock_shared(&self) {
        self.0.lock_shared();
    }

    #[inline]
    fn try_lock_shared(&self) -> bool {
        self.0.try_lock_shared()
    }

    #[inline]
    unsafe fn unlock_shared(&self) {
        // SAFETY: the caller holds the lock for reading.
        unsafe { self.0.unlock_shared() }
    }

    #[inline]
    fn lock_exclusive(&self) {
        self.0.lock_exclusive();
        count(true);
    }

    #[inline]
    fn try_lock_exclusive(&self) -> bool {
        count(self.0.try_lock_exclusive())
    }

    #[inline]
    unsafe fn unlock_exclusive(&self) {
        HELD.set(HELD.get() - 1);
        // SAFETY: the caller holds the lock for writing.
        unsafe { self.0.unlock_exclusive() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_can_change_the_state_holds_a_lock() {
        let (mutex, table) = (Mutex::new(0), RwLock::new(0));
        let reading = table.read();
        assert!(!is_held() && table.try_write().is_none() && !is_held());
        drop(reading);

        let (outer, inner) = (mutex.lock(), table.write());
        assert!(mutex.try_lock().is_none());
        assert!(!std::thread::spawn(is_held).join().unwrap());
        drop(outer);
        assert!(is_held());
        drop(inner);
        assert!(!is_held());
    }
}
