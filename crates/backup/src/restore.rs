//! Founding a cluster whose log starts with a backup's entries.

use std::sync::Arc;

use daybook_cluster::{Config, Home, KeyFile, Layout, Peer, Settings};
use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::{Body, ClusterId, Label, Position, Tip};
use daybook_log::{Genesis, LogBuilder, LogError, Sizes};
use daybook_proof::PublicKeys;

use crate::live::checkpoint_keys;
use crate::part::Part;
use crate::read::Parts;
use crate::{BackupError, Place};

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
        let position = match (position, parts.last()) {
            (Some(position), Err(_)) if position > Position::ORIGIN => position,
            (position, last) => {
                let last = last?.ok_or_else(|| BackupError::NoBackup(parts.place.to_string()))?;
                let last = last.header.after.position;
                let requested = position.unwrap_or(last);
                if requested == Position::ORIGIN || requested > last {
                    return Err(BackupError::Outside { requested, last });
                }
                requested
            }
        };
        parts.load(Position::ORIGIN)?.header.check_signature(&keys)?;
        Ok(Self { parts, old_home, old, keys, position })
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn old_settings(&self) -> Settings {
        self.old.settings.clone()
    }

    /// Writes the new cluster, calling `progress` after each part. After an error `home` has no
    /// `cluster.toml`, and the next attempt clears what is left.
    pub fn run(
        self,
        home: &Home,
        layout: &Layout,
        settings: Settings,
        mut progress: impl FnMut(Position),
    ) -> Result<Restored, BackupError> {
        let (from, mut tip) = (self.parts.head.cluster, Tip::ORIGIN);
        let write_logs = |disks: Vec<Arc<dyn Disk>>, genesis: Genesis<'_>| {
            let builders = disks.into_iter().map(|disk| LogBuilder::new(disk, Sizes::default()));
            let mut builders = builders.collect::<Result<Vec<_>, _>>()?;
            while tip.position < self.position {
                let part = self.parts.load(tip.position)?;
                part.header.check_signature(&self.keys)?;
                let stretches = self.wanted_of(&part);
                append_to_all(&mut builders, &stretches)?;
                tip = stretches.last().expect("a part has an entry").after;
                progress(tip.position);
            }
            let reason = &format!("restored from cluster {from} at position {}", tip.position);
            let mut body = Vec::new();
            Body::encode(Label { reason, ..Label::default() }, [], &mut body);
            for builder in builders {
                builder.finish(Genesis { body: &body, ..genesis })?;
            }
            Ok::<_, BackupError>(())
        };
        let config = daybook_node::found(home, layout, settings, Some(&self.old_home), write_logs)?;
        Ok(Restored { config, from, tip })
    }

    fn wanted_of(&self, part: &Part) -> Vec<Stretch> {
        let last = self.position.min(part.header.after.position);
        let after = |position| (position < last).then(|| part.read(position, last));
        let first = after(part.header.before.position);
        std::iter::successors(first, |stretch| after(stretch.after.position)).collect()
    }
}

/// Each replica's log is built on a thread of its own.
fn append_to_all(builders: &mut [LogBuilder], stretches: &[Stretch]) -> Result<(), LogError> {
    let append = |builder: &mut LogBuilder| {
        stretches.iter().try_for_each(|stretch| {
            let tip = builder.append(&stretch.entries)?;
            assert_eq!(tip, stretch.after, "the restored log left the backup's chain");
            Ok(())
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            builders.iter_mut().map(|builder| scope.spawn(move || append(builder))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a builder panicked"))
    })
}
