//! A projection's part in archiving. It follows the settings in the log, and has threads for each
//! archive. Nothing waits for those, so no fault of an archive holds up a client, or another archive.

mod request;
mod settings;
pub mod state;
mod workers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::Settings;
use daybook_cluster::KeyFile;
use daybook_format::Position;
use daybook_lock::Mutex;
use daybook_snapshots::{agreed_time, read_register};

pub(crate) use request::request_snapshot;
pub use settings::{Change, wrapped_for};
pub(crate) use settings::{read_fresh, store};
use state::{ArchiveReport, Gauges};
pub(crate) use workers::Surroundings;

use crate::NodeError;

const LOOK_GAP: Duration = Duration::from_millis(250);

/// One for each archive, once the settings have been read. Its threads end once it has been dropped
/// from here.
#[derive(Clone, Default)]
pub(crate) struct Archiver(Arc<Mutex<Option<Vec<Arc<Gauges>>>>>);

impl Archiver {
    pub fn start(around: Surroundings) -> Result<Self, NodeError> {
        let membership = &around.membership;
        let seed = membership.home().secret(membership.me(), KeyFile::Signing)?.expose();
        let archiver = Self::default();
        tokio::spawn(archiver.clone().follow(Arc::new(around), seed));
        Ok(archiver)
    }

    pub fn reports(&self) -> Vec<ArchiveReport> {
        self.0.lock().iter().flatten().map(|gauges| gauges.report()).collect()
    }

    /// Until it has, an empty list of reports does not mean that there is no archive.
    pub fn has_read_settings(&self) -> bool {
        self.0.lock().is_some()
    }

    async fn follow(self, around: Arc<Surroundings>, seed: [u8; 32]) {
        let (projection, membership) = (&around.projection, &around.membership);
        let (mut seen, mut running) = (None::<Settings>, None);
        let mut still = (Position::ORIGIN, Instant::now());
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            // While it replays, it would meet settings that have since been replaced.
            let Some(commit) = around.look_at_log(&mut still).await else { continue };
            self.0.lock().iter().flatten().for_each(|gauges| gauges.note_commit(commit));
            let rows = projection.view().latest();
            let Ok(found) = settings::read(&rows, membership) else { continue };
            let Some(found) = found else {
                self.0.lock().get_or_insert_default();
                continue;
            };
            if seen.as_ref() != Some(&found) {
                let wanted = Some((found.places.clone(), found.keys_for(seed)));
                if let Some((places, keys)) = wanted.as_ref().filter(|_| wanted != running) {
                    tracing::info!(?places, "archiving");
                    let start = |place| workers::start(&around, place, places, keys.as_ref());
                    *self.0.lock() = Some(places.iter().map(start).collect());
                }
                (seen, running) = (Some(found.clone()), wanted);
            }
            let all = self.0.lock().clone().unwrap_or_default();
            for (place, gauges) in found.places.iter().zip(all) {
                if let Ok(seen) = read_register(&rows, membership.cluster(), place) {
                    gauges.note_snapshots(&seen, agreed_time(projection));
                }
            }
            drop(rows);
            // A member that has been added, or given a new key, gets the archive's from the others.
            if let Some((places, Some(keys))) = &running
                && found.generation < membership.roster().generation
                && around.commit().is_some()
            {
                let new = wrapped_for(membership, places.clone(), found.keep_bytes, keys);
                let change = Change { old: Some(found), new, read_back: Default::default() };
                if let Err(error) = store(projection, membership, &change).await {
                    tracing::debug!(%error, "the archive's keys were not wrapped for new members");
                }
            }
        }
    }
}
