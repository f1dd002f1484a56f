//! Answering caches. Every projection does.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use daybook_archive::snapshot::TERM;
use daybook_format::Hash;
use daybook_format::probe::planted;
use daybook_lock::Mutex;
use daybook_projection::{Projection, State, Wanted};
use daybook_store::Export;

use crate::commit_in_touch;
use crate::namings::namings;

pub struct Lender {
    projection: Projection,
    /// The states that it has advanced, by their manifests' hashes, and when each was last wanted.
    advances: Mutex<BTreeMap<[u8; 32], (Export, Duration)>>,
}

impl Lender {
    pub fn new(projection: Projection) -> Self {
        Self { projection, advances: Mutex::default() }
    }

    /// It may read the disk.
    pub fn answer(&self, wanted: Wanted, now: Duration) -> Option<Bytes> {
        let (projection, store) = (&self.projection, self.projection.store());
        // To serve again, it may need the room of the files that it keeps for others.
        let advances = || !store.is_caching() && commit_in_touch(projection).is_some();
        match wanted {
            // Its rows may have been found to be wrong.
            _ if projection.failure().is_some() => None,
            Wanted::Bytes(chunk) => store.lend(chunk),
            Wanted::Namings if projection.status().state == State::Serving => {
                postcard::to_stdvec(&namings(&projection.view().latest()).ok()?)
                    .ok()
                    .map(Into::into)
            }
            Wanted::Advance { from } if advances() => {
                let export = Some(store.export()).filter(|it| it.tip().position >= from)?;
                let manifest = export.manifest();
                self.advances.lock().insert(Hash::leaf(&manifest).0, (export, now));
                Some(manifest)
            }
            Wanted::Renewal(manifest) if advances() => {
                let mut advances = self.advances.lock();
                let (export, wanted_at) = advances.get_mut(&manifest.0)?;
                if planted("cache-advance-not-kept") {
                    *export = store.export();
                }
                *wanted_at = now;
                Some(Bytes::new())
            }
            Wanted::Namings | Wanted::Advance { .. } | Wanted::Renewal(_) => None,
        }
    }

    /// Lets go of the files that no cache has lately asked it to keep.
    pub fn tick(&self, now: Duration) {
        self.advances.lock().retain(|_, (_, wanted_at)| now.saturating_sub(*wanted_at) < TERM);
    }
}
