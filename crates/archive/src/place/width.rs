//! How many large requests a bucket is sent at once.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

/// Eight pieces of a snapshot take 64 MiB, with their copies as read back.
const MOST_DOUBLINGS: u32 = 3;
/// A group that takes longer is held back by the link, so more requests would gain nothing. And its
/// caller has a turn to renew in between.
const QUICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Width {
    doublings: AtomicU32,
}

impl Width {
    pub fn get(&self) -> usize {
        1 << self.doublings.load(Relaxed)
    }

    /// Gives each item a thread, and learns from how long they took.
    pub fn map<T: Sync, R: Send>(&self, items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
        let began = Instant::now();
        let outcomes = thread::scope(|scope| {
            let others = Vec::from_iter(items.iter().skip(1).map(|it| scope.spawn(|| work(it))));
            let others = others.into_iter().map(|it| it.join().expect("a request does not panic"));
            items.first().map(&work).into_iter().chain(others).collect()
        });
        self.learn(items.len(), began.elapsed());
        outcomes
    }

    fn learn(&self, requests: usize, took: Duration) {
        let Some(tried) = requests.checked_ilog2() else { return };
        if took < QUICK {
            self.doublings.fetch_max((tried + 1).min(MOST_DOUBLINGS), Relaxed);
        } else {
            self.doublings.store(0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn requests_are_out_together_and_their_outcomes_keep_their_order() {
        let all_out = Barrier::new(3);
        assert_eq!(
            Width::default().map(&[1, 2, 3], |item| (all_out.wait(), item * 10).1),
            [10, 20, 30]
        );
    }

    #[test]
    fn it_widens_only_while_the_link_keeps_up() {
        let widths = |each: Duration| {
            let width = Width::default();
            [(); 5].map(|()| {
                width.learn(width.get(), each * width.get() as u32);
                width.get()
            })
        };
        assert_eq!(widths(Duration::from_millis(10)), [2, 4, 8, 8, 8]);
        assert_eq!(widths(Duration::from_millis(300)), [2, 4, 1, 2, 4]);
        assert_eq!(widths(Duration::from_secs(5)), [1; 5]);
    }
}
