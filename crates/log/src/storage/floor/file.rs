//! The floor's two files.
//!
//! They are alike, and are overwritten in place, one after the other. So the floor survives a torn
//! write or a lost file, and can rise on a full disk, which is when that matters most.

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::probe::planted;
use daybook_format::{ClusterId, Position, Tip};
use serde::{Deserialize, Serialize};

use crate::storage::sealed::Summary;
use crate::storage::segment::{open_if_present, read_span, sync_folder};
use crate::{LogError, Sizes, record};

pub const FILES: [&str; 2] = ["floor", "floor-copy"];

/// All that a replica keeps of the entries that it leaves to the archives. They are committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub(super) cluster: ClusterId,
    summary: Summary,
    /// The summary's, which it does not encode.
    geneses: Vec<Position>,
    /// Says where the archives are. The log only carries it.
    pub note: Bytes,
}

impl Floor {
    pub(crate) fn new(cluster: ClusterId, mut summary: Summary, note: Bytes) -> Self {
        Self { cluster, geneses: std::mem::take(&mut summary.incarnations.geneses), summary, note }
    }

    pub fn tip(&self) -> Tip {
        self.summary.tip
    }

    pub(crate) fn summary(&self) -> Summary {
        let mut summary = self.summary.clone();
        let named = &mut summary.incarnations;
        // A footer from before 0.4.0 gave it none. Only the last counts, which is its cluster's own.
        named.geneses = match self.geneses.is_empty() {
            true => Vec::from_iter(named.founded_at(self.cluster)),
            false => self.geneses.clone(),
        };
        summary
    }

    /// The higher intact copy. Another cluster's is none, so what lies below it counts as lost.
    pub(crate) fn load(
        disk: &dyn Disk,
        cluster: Option<ClusterId>,
    ) -> Result<Option<Self>, LogError> {
        let mut copies = Vec::<Self>::new();
        for name in FILES {
            let Some(file) = open_if_present(disk, name)? else { continue };
            let size = file.size().map_err(LogError::io("read", name))?;
            copies.extend(record::decode(&read_span(&*file, name, 0..size)?, name)?);
        }
        copies.retain(|floor| cluster.is_none_or(|id| floor.cluster == id));
        Ok(copies.into_iter().max_by_key(|floor| floor.tip().position))
    }

    pub(crate) fn save(&self, disk: &dyn Disk, sizes: &Sizes) -> Result<(), LogError> {
        let mut bytes = record::encode(self);
        bytes.resize(bytes.len().next_multiple_of(sizes.block_bytes), 0);
        for name in FILES {
            let file = open_if_present(disk, name)?.map_or_else(|| disk.create(name), Ok);
            let file = file.map_err(LogError::io("create", name))?;
            file.write_at(0, &bytes).map_err(LogError::io("write", name))?;
            if !planted("trim-floor-not-synced") {
                file.sync().map_err(LogError::sync(name))?;
            }
        }
        sync_folder(disk)
    }
}
