//! Founding a cluster whose log starts with a backup's entries.
//!
//! The backup is read once. One log and one store are made from it side by side, and then copied.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use daybook_cluster::{Config, Home, KeyFile, Layout, Peer, Settings};
use daybook_disk::{Disk, RealDisk};
use daybook_evidence::replay_into;
use daybook_format::protocol::Stretch;
use daybook_format::{Body, ClusterId, Label, Position, Tip};
use daybook_log::{Genesis, LogBuilder, Sizes};
use daybook_proof::PublicKeys;

use crate::live::checkpoint_keys;
use crate::part::Part;
use crate::place::failed;
use crate::read::Parts;
use crate::{BackupError, Place, copy};

/// Stretches, of about a megabyte each, that may wait for the log's maker and for the store's.
const QUEUE: usize = 64;

/// A backup, the keys that go with it and a position in it.
pub struct Restore {
    parts: Parts,
    old_home: Home,
    old: Config,
    keys: PublicKeys,
    position: Position,
}

#[derive(Debug)]
pub struct Restored {
    pub config: Config,
    /// The cluster that the backup was of.
    pub from: ClusterId,
    /// The last of the old entries. The new cluster's genesis follows it.
    pub tip: Tip,
}

impl Restore {
    /// `position` defaults to the backup's end. Parts wholly after it may be damaged or missing.
    pub fn prepare(
        place: Place,
        old_home: Home,
        position: Option<Position>,
    ) -> Result<Self, BackupError> {
        if !old_home.config_path().exists() {
            return Err(BackupError::NoKeys(old_home.config_path().into()));
        }
        let (parts, old) = (Parts::open(place)?, old_home.config()?);
        // The signatures are checked by the very key that the new cluster will sign with.
        let checkpoint_key = old_home.secret(Peer::Operator, KeyFile::Checkpoint)?.public_key();
        let keys = checkpoint_keys(&Config { checkpoint_key, ..old.clone() });
        let position = match (position, parts.last_header()) {
            (Some(position), Err(_)) if position > Position::ORIGIN => position,
            (position, last) => {
                let last = last?.ok_or_else(|| BackupError::NoBackup(parts.place.to_string()))?;
                let last = last.after.position;
                let requested = position.unwrap_or(last);
                if requested == Position::ORIGIN || requested > last {
                    return Err(BackupError::Outside { requested, last });
                }
                requested
            }
        };
        parts.header(Position::ORIGIN)?.check_signature(&keys)?;
        Ok(Self { parts, old_home, old, keys, position })
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn old_settings(&self) -> Settings {
        self.old.settings.clone()
    }

    /// Writes the new cluster, calling `progress` after each part. The first `replayed` projections
    /// get their stores too. After an error `home` has no `cluster.toml`, and the next attempt
    /// clears what is left.
    pub fn run(
        self,
        home: &Home,
        (layout, replayed): (&Layout, usize),
        settings: Settings,
        progress: impl FnMut(Position),
    ) -> Result<Restored, BackupError> {
        let (from, mut tip) = (self.parts.head.cluster, Tip::ORIGIN);
        let folders = |logs: bool| {
            let nodes = layout.nodes().filter(move |(name, _)| name.is_log() == logs);
            nodes.map(|(name, _)| home.data_folder(name))
        };
        let logs: Vec<_> = folders(true).collect();
        let stores: Vec<_> = folders(false).take(replayed.max(1)).collect();
        let reason = &format!("restored from cluster {from} at position {}", self.position);
        let mut body = Vec::new();
        Body::encode(Label { reason, ..Label::default() }, [], &mut body);

        let write = |mut disks: Vec<Arc<dyn Disk>>, genesis: Genesis<'_>| {
            let (log, genesis) = (disks.swap_remove(0), Genesis { body: &body, ..genesis });
            tip = std::thread::scope(|scope| {
                let [(to_log, for_log), (to_store, for_store)] =
                    [(); 2].map(|()| sync_channel(QUEUE));
                let makers = [
                    scope.spawn(|| self.make_logs(for_log, log, genesis, &logs)),
                    scope.spawn(|| self.make_stores(for_store, &stores)),
                ];
                let read = self.read_into([to_log, to_store], progress);
                makers.into_iter().try_for_each(|maker| maker.join().expect("a maker panicked"))?;
                read
            })?;
            Ok::<_, BackupError>(())
        };
        let config = daybook_node::found(home, layout, settings, Some(&self.old_home), write)?;
        Ok(Restored { config, from, tip })
    }

    /// Returns the last entry's tip.
    fn read_into(
        &self,
        queues: [SyncSender<Stretch>; 2],
        mut progress: impl FnMut(Position),
    ) -> Result<Tip, BackupError> {
        let mut tip = Tip::ORIGIN;
        self.parts.for_each(Position::ORIGIN, self.position, |part| {
            part.header.check_signature(&self.keys)?;
            for stretch in self.wanted_of(part) {
                tip = stretch.after;
                // The maker's own error is the one that is shown.
                let mut sends = queues.iter().map(|queue| queue.send(stretch.clone()));
                sends.try_for_each(|sent| sent.map_err(failed("pass on", "the entries")))?;
            }
            progress(tip.position);
            Ok(())
        })?;
        Ok(tip)
    }

    /// Makes the first replica's log, and copies it. It stops short if the entries do.
    fn make_logs(
        &self,
        stretches: Receiver<Stretch>,
        disk: Arc<dyn Disk>,
        genesis: Genesis<'_>,
        folders: &[PathBuf],
    ) -> Result<(), BackupError> {
        let mut builder = LogBuilder::new(disk, Sizes::default())?;
        for stretch in stretches {
            let tip = builder.append(&stretch.entries)?;
            assert_eq!(tip, stretch.after, "the restored log left the backup's chain");
            if tip.position == self.position {
                builder.finish(genesis)?;
                return copy::to_all(&folders[0], &folders[1..]);
            }
        }
        Ok(())
    }

    /// The same for the projections' stores.
    fn make_stores(
        &self,
        stretches: Receiver<Stretch>,
        folders: &[PathBuf],
    ) -> Result<(), BackupError> {
        let disk = RealDisk::new(&folders[0]).map_err(failed("open", folders[0].display()))?;
        let store = replay_into(Arc::new(disk), || Ok::<_, BackupError>(stretches.recv().ok()))?;
        if store.view().tip().position < self.position {
            return Ok(());
        }
        store.flush()?;
        drop(store);
        copy::to_all(&folders[0], &folders[1..])
    }

    fn wanted_of(&self, part: &Part) -> Vec<Stretch> {
        let last = self.position.min(part.header.after.position);
        let after = |position| (position < last).then(|| part.read(position, last));
        let first = after(part.header.before.position);
        std::iter::successors(first, |stretch| after(stretch.after.position)).collect()
    }
}
