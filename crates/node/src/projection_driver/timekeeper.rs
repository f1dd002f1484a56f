//! Ends clients' waits at their limits while the driver is held up, as by a stalled store.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use daybook_projection::TICK;

/// Its task ends when it is dropped.
pub struct Timekeeper(Arc<AtomicBool>);

impl Timekeeper {
    pub fn start(end_overdue_waits: impl Fn() + Send + 'static) -> Self {
        let has_ticked = Arc::new(AtomicBool::new(false));
        let watched = Arc::downgrade(&has_ticked);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(3 * TICK).await;
                let Some(has_ticked) = watched.upgrade() else { return };
                if !has_ticked.swap(false, Relaxed) {
                    end_overdue_waits();
                }
            }
        });
        Self(has_ticked)
    }

    pub fn note_tick(&self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn waits_are_ended_for_as_long_as_the_driver_does_not_tick() {
        let (ended, mut calls) = tokio::sync::mpsc::unbounded_channel();
        let timekeeper = Timekeeper::start(move || ended.send(()).unwrap());
        timekeeper.note_tick();
        for _ in 0..3 {
            assert_eq!(calls.recv().await, Some(()));
        }
        drop(timekeeper);
        while calls.recv().await.is_some() {}
    }
}
