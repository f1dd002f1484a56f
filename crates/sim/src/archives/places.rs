//! The buckets, and the production code that fills and mends them.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::time::Duration;

use daybook_archive::bucket::Bucket;
use daybook_archive::{Keyring, Log, Upkeep, Uploader, Writer, blocking, claim};
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Hash, Position};
use daybook_proof::{Checkpoint, Entries, EntriesError, Name, NoteKey, PublicKeys};
use rand::Rng;

use super::faults::Spell;
use crate::trees::OwnLog;
use crate::world::{CLUSTER, World};

/// Uploaders count in seconds and minutes, so their clocks run this much faster.
const HASTE: u64 = 100;
/// The most files that one turn adds to an archive.
const UPLOADS: usize = 8;

pub struct Site {
    pub bucket: Bucket,
    /// An [`super::faults::Outage`], or zero.
    pub outage: Arc<AtomicU8>,
    pub spell: Option<Spell>,
    uploader: Uploader,
    upkeep: Upkeep,
}

impl Site {
    pub fn new(seed: u64) -> Self {
        let (bucket, (outage, spell, uploader, upkeep)) = (Bucket::new(seed), Default::default());
        blocking(claim(&bucket, CLUSTER)).expect("it is empty");
        Self { bucket, outage, spell, uploader, upkeep }
    }
}

pub fn keys() -> Keyring {
    Keyring::of_backups([7; 32])
}

pub fn note_key() -> NoteKey {
    NoteKey::new(Name::of_log(CLUSTER), [7; 32])
}

pub fn signers() -> PublicKeys {
    let mut signers = PublicKeys::default();
    signers.add(Name::of_log(CLUSTER), note_key().public_key());
    signers
}

/// A log that signs whatever root its reader has computed.
pub struct Signing<'a>(pub &'a dyn Entries, pub PublicKeys);

impl Log for Signing<'_> {
    fn cluster(&self) -> ClusterId {
        CLUSTER
    }

    fn keys(&self) -> &PublicKeys {
        &self.1
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        self.0.read(after, last)
    }

    async fn checkpoint(&self, size: Position, root: Hash) -> Result<String, EntriesError> {
        Ok(Checkpoint::sign(&note_key(), size, root))
    }
}

impl World {
    pub fn bucket(&self, place: usize, is_faulty: bool) -> Bucket {
        self.archives().sites[place].bucket.link(false, is_faulty)
    }

    /// So a new archive is filled, and a lost part made again, through a replica that has trimmed.
    pub(super) fn upload_from(&mut self, index: usize) {
        let listed = self.listed_at(self.checker.borrow().commit());
        let (node, archives) = (&self.logs[index], self.archives.as_mut().expect("it has them"));
        let Some(replica) = &node.replica else { return };
        let (log, keys) = (&Signing(&OwnLog(replica, &node.trim), signers()), &keys());
        let (now, commit) = (Duration::from_micros(self.now.0 * HASTE), replica.commit().position);
        for place in listed {
            let (site, part_bytes) = (&mut archives.sites[place], archives.how.part_bytes);
            if site.spell.is_some() || !replica.status().confirmed {
                continue;
            }
            if self.rng.random_ratio(1, 30) {
                (site.uploader, site.upkeep) = Default::default();
            }
            site.bucket.contents.lock().deliver_one_late();
            let objects = &site.bucket.link(false, true);
            let writer = Writer { objects, log, keys, part_bytes };
            for _ in 0..UPLOADS {
                if site.uploader.is_due(now, commit) {
                    _ = blocking(site.uploader.step(&writer, now, (commit, 0)));
                }
                if let Some(join) = site.uploader.take_join() {
                    site.uploader.note_joined(blocking(join.run(&writer)));
                }
            }
            if self.rng.random_ratio(1, 10) {
                _ = blocking(site.upkeep.step(&writer, now));
            }
        }
    }
}
