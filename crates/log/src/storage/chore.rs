//! Background disk work, in steps of a megabyte at most.

use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_format::Position;
use daybook_format::protocol::Stretch;

use super::catalog::{ReadDone, ReadJob};
use super::floor::{Floor, Raising};
use super::sealed::{DRAFT, discard_if_full};
use super::sealing::Sealing;
use super::segment::{Segment, open_if_present, remove_if_present};
use crate::{LogError, Sizes};

/// An allocated file that is waiting to become the next segment.
pub const SPARE: &str = "spare";

#[derive(Debug)]
pub enum Chore {
    Seal(Box<Sealing>),
    /// Disposes of an open segment's file, now that it has a sealed copy.
    Retire {
        disk: Arc<dyn Disk>,
        name: String,
        as_spare: bool,
        sizes: Sizes,
    },
    Allocate(Allocation),
    Scrub(ReadJob),
    SyncEnd(Arc<dyn Disk>),
    Raise {
        disk: Arc<dyn Disk>,
        raising: Raising,
        sizes: Sizes,
    },
}

#[derive(Debug)]
pub enum ChoreDone {
    Unfinished(Chore),
    Sealed {
        source: Segment,
        patched: bool,
    },
    /// The next entries cannot be read here.
    NeedsPatch(Box<Sealing>),
    /// No copy of the segment that ends here could be shown to chain to the next.
    Postponed(Position),
    Tidied {
        has_spare: bool,
    },
    Scrubbed(ReadDone),
    Raised(Option<Arc<Floor>>),
    NotRaised(LogError),
    Failed(LogError),
}

impl Chore {
    pub fn run(self) -> ChoreDone {
        match self {
            Self::Seal(sealing) => discarding(sealing.disk.clone(), DRAFT, sealing.step()),
            Self::Retire { disk, name, as_spare, sizes } => {
                retire(&*disk, &name, as_spare, &sizes).unwrap_or_else(ChoreDone::Failed)
            }
            Self::Allocate(it) => discarding(it.disk.clone(), SPARE, it.step()),
            Self::Raise { disk, raising, sizes } => {
                raising.run(&*disk, &sizes).map_or_else(ChoreDone::NotRaised, ChoreDone::Raised)
            }
            Self::Scrub(job) => ChoreDone::Scrubbed(job.run()),
            Self::SyncEnd(disk) => super::end::sync(&*disk)
                .map_or_else(ChoreDone::Failed, |()| ChoreDone::Tidied { has_spare: false }),
        }
    }
}

fn discarding(disk: Arc<dyn Disk>, name: &str, result: Result<ChoreDone, LogError>) -> ChoreDone {
    result.unwrap_or_else(|error| ChoreDone::Failed(discard_if_full(&*disk, name, error)))
}

/// Reusing a full-size file saves writing its length in zeros.
fn retire(
    disk: &dyn Disk,
    name: &str,
    as_spare: bool,
    sizes: &Sizes,
) -> Result<ChoreDone, LogError> {
    let size = match open_if_present(disk, name)? {
        Some(file) => file.size().map_err(LogError::io("read", name))? as usize,
        None => 0,
    };
    let has_spare =
        as_spare && (sizes.segment_bytes * 3 / 4..=sizes.segment_bytes * 5 / 4).contains(&size);
    if has_spare {
        disk.rename(name, SPARE).map_err(LogError::io("rename", name))?;
    } else {
        remove_if_present(disk, name)?;
    }
    Ok(ChoreDone::Tidied { has_spare })
}

/// Whether a stretch has entries, and they lead from its first tip to its last.
pub fn is_chained(stretch: &Stretch) -> bool {
    !stretch.entries.is_empty() && stretch.entries.chain(stretch.before) == Ok(stretch.after)
}

/// Fills the spare file with zeros. Merely setting its length would leave each later sync
/// to allocate blocks.
#[derive(Debug)]
pub struct Allocation {
    disk: Arc<dyn Disk>,
    file: Option<Arc<dyn File>>,
    done_bytes: usize,
    total_bytes: usize,
    step_bytes: usize,
}

impl Allocation {
    pub fn new(disk: Arc<dyn Disk>, total_bytes: usize, sizes: &Sizes) -> Self {
        Self { disk, file: None, done_bytes: 0, total_bytes, step_bytes: sizes.message_bytes }
    }

    fn step(mut self) -> Result<ChoreDone, LogError> {
        let file = self.file.take().map_or_else(|| self.disk.create(SPARE), Ok);
        let file = file.map_err(LogError::io("create", SPARE))?;
        let zeros = vec![0; self.step_bytes.min(self.total_bytes - self.done_bytes)];
        file.write_at(self.done_bytes as u64, &zeros).map_err(LogError::io("write", SPARE))?;
        file.sync().map_err(LogError::sync(SPARE))?;
        self.done_bytes += zeros.len();
        if self.done_bytes == self.total_bytes {
            return Ok(ChoreDone::Tidied { has_spare: true });
        }
        Ok(ChoreDone::Unfinished(Chore::Allocate(Self { file: Some(file), ..self })))
    }
}
