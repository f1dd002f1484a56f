//! Which files a replica could do without, and the order to unlink them.

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::{ClusterId, Position, Tip};

use crate::LogError;
use crate::storage::segment::Segment;
use crate::storage::{USUAL_OPEN_SEGMENTS, sealed};

/// The entries `after + 1..=tip`, which are the oldest in a replica's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Surplus {
    pub after: Position,
    pub tip: Tip,
}

/// Says that every archive has just given these entries back, and that they led to that tip.
#[derive(Clone, Debug)]
pub struct Trim {
    pub surplus: Surplus,
    /// For [`super::Floor::note`].
    pub note: Bytes,
}

impl Surplus {
    /// What is left below the floor. Or else the oldest sealed segment that can be a floor, if the
    /// sealed ones and those overdue for sealing take more than `keep_bytes`. It blocks, and may run beside the replica.
    pub fn find(
        disk: &dyn Disk,
        cluster: ClusterId,
        floor: Tip,
        keep_bytes: u64,
    ) -> Result<Option<Self>, LogError> {
        let mut files = Segment::list(disk)?;
        if let Some(oldest) = files.iter().find(|it| it.is_below(floor.position)) {
            return Ok(Some(Self { after: oldest.after, tip: floor }));
        }
        let newest_open = files.iter().rev().take_while(|it| !it.is_sealed()).count();
        files.truncate(files.len() - newest_open.min(USUAL_OPEN_SEGMENTS));
        // An open segment and its sealed copy are both there for a moment.
        let sealed_end = files.iter().filter(|it| it.is_sealed()).map(|it| it.last).max();
        files.retain(|it| it.is_sealed() || Some(it.after) >= sealed_end);
        let mut kept_bytes = 0;
        while let Some(newest) = files.last() {
            let size = newest.file(disk)?.map_or(Ok(0), |file| file.size());
            kept_bytes += size.map_err(LogError::io("read", &newest.name()))?;
            if kept_bytes > keep_bytes {
                break;
            }
            files.pop();
        }
        for segment in files.into_iter().filter(Segment::is_sealed) {
            let summary = sealed::read_summary(disk, &segment)?;
            if let Some(end) = summary.filter(|it| it.incarnations.founded_at(cluster).is_some()) {
                return Ok(Some(Self { after: floor.position, tip: end.tip }));
            }
        }
        Ok(None)
    }
}
