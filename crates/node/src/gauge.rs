//! A figure that a thread of its own measures, since measuring may hang with a mount.

use std::sync::Arc;
use std::time::Duration;

use daybook_lock::Mutex;

use crate::process::{Priority, spawn_worker};

const GAP: Duration = Duration::from_millis(100);

pub(crate) struct Gauge<T>(Arc<Mutex<T>>);

impl<T: Copy + Send + 'static> Gauge<T> {
    /// It waits for the first figure.
    pub fn start(name: &'static str, measure: impl Fn() -> T + Send + 'static) -> Self {
        let latest = Arc::new(Mutex::new(measure()));
        let wanted = Arc::downgrade(&latest);
        spawn_worker(name, Priority::Normal, move || {
            while let Some(latest) = wanted.upgrade() {
                std::thread::sleep(GAP);
                let figure = measure();
                *latest.lock() = figure;
            }
        });
        Self(latest)
    }

    pub fn latest(&self) -> T {
        *self.0.lock()
    }
}

#[test]
fn the_last_figure_is_given_while_the_next_hangs() {
    let ((give, figures), (ask, asked)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    [1, 2].into_iter().for_each(|figure| give.send(figure).unwrap());
    let gauge = Gauge::start("test", move || {
        _ = ask.send(());
        figures.recv().unwrap_or(0)
    });
    assert_eq!((asked.iter().take(3).count(), gauge.latest()), (3, 2));
}
