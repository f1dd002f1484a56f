//! Keeps a list of the work in parts that cannot go on, so that a report never waits for the disk.

use std::sync::Arc;
use std::time::Duration;

use daybook_format::Position;
use daybook_lock::Mutex;
use daybook_session::Engine;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const LOOK_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(super) struct StrandedWork(Arc<Mutex<Vec<Position>>>);

impl StrandedWork {
    pub async fn follow(self, engine: Engine) {
        loop {
            let engine = engine.clone();
            // A store that cannot be read is reported by others.
            if let Ok(Ok(lasts)) = spawn_blocking(move || engine.stranded_work()).await {
                *self.0.lock() = lasts;
            }
            sleep(LOOK_GAP).await;
        }
    }

    pub fn names(&self) -> Vec<u64> {
        self.0.lock().iter().map(|it| it.get()).collect()
    }
}
