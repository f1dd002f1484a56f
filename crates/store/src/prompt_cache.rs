//! A cache that no reader waits for.
//!
//! Scans and merges have a low priority, so on busy cores one can stand still for most of a second
//! with a lock in hand. Every client and the links to the log would stand still behind it. So what is
//! locked for more than a moment counts as absent, and nothing is added there.

use std::hash::Hash;

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter};

/// A few microseconds, which is enough for a holder that is running.
const TRIES: usize = 128;

pub struct PromptCache<K, V, W = UnitWeighter>(Cache<K, V, W, FixedState>);

impl<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone> PromptCache<K, V, W> {
    /// It behaves alike on every machine.
    pub fn new(items: usize, weight: usize, weighter: W) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(16).estimated_items_capacity(items).weight_capacity(weight as u64);
        let (options, hasher) = (options.build().expect("both are set"), FixedState::default());
        Self(Cache::with_options(options, weighter, hasher, DefaultLifecycle::default()))
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<V> {
        (0..TRIES).find_map(|_| self.0.try_get(key).map_err(|_| std::hint::spin_loop()).ok())?
    }

    pub fn insert(&self, key: K, value: V) {
        (0..TRIES).try_fold((key, value), |(key, value), _| {
            self.0.try_insert(key, value).err().inspect(|_| std::hint::spin_loop())
        });
    }

    /// This waits.
    pub fn remove(&self, key: &K) {
        self.0.remove(key);
    }

    /// This waits too, and looks at every key.
    pub fn remove_all(&self, is_unwanted: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| !is_unwanted(key));
    }

    pub fn weight(&self) -> u64 {
        self.0.weight()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::sync::{Arc, Barrier};
    use std::thread;
    use std::time::Duration;

    use super::*;

    const STALLING: u32 = 0;

    /// It is called with the lock in hand.
    #[derive(Clone)]
    struct Stall(Arc<Barrier>);

    impl Weighter<u32, u32> for Stall {
        fn weight(&self, _: &u32, &value: &u32) -> u64 {
            if value == STALLING {
                self.0.wait();
                self.0.wait();
            }
            1
        }
    }

    #[test]
    fn nobody_waits_for_a_thread_that_stands_still_inside_it() {
        let (barrier, (done, outcome)) = (Arc::new(Barrier::new(2)), channel());
        let cache = &PromptCache::new(1000, 1000, Stall(barrier.clone()));
        let meanwhile = thread::scope(|scope| {
            scope.spawn(|| cache.insert(7, STALLING));
            barrier.wait();
            scope.spawn(move || {
                cache.insert(7, 1);
                done.send(cache.get(&7))
            });
            (outcome.recv_timeout(Duration::from_secs(20)), barrier.wait()).0
        });
        assert_eq!((meanwhile, cache.get(&7)), (Ok(None), Some(STALLING)));
    }
}
