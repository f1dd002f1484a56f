//! Background disk work, in steps of a megabyte at most.

use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_fetch::Block;
use daybook_format::Position;
use daybook_format::protocol::Stretch;

use super::catalog::{ReadDone, ReadJob};
use super::sealed::{DRAFT, Draft, discard_if_full};
use super::segment::{Segment, open_if_present, remove_if_present};
use crate::incarnations::Incarnations;
use crate::{LogError, Sizes};

/// An allocated file that is waiting to become the next segment.
pub const SPARE: &str = "spare";

/// How many blocks' worth of bytes one step of sealing handles.
const STEP_BLOCKS: usize = 2;

/// Frames that average a block divided by this, compressed, are sealed as they are.
const COPIED_SHARE: usize = 16;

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
    Tidied {
        has_spare: bool,
    },
    Scrubbed(ReadDone),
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
            Self::Scrub(job) => ChoreDone::Scrubbed(job.run()),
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

/// Copies a segment, open or sealed, into a new sealed one. Repair is the same work, with
/// the unreadable parts patched from a peer.
#[derive(Debug)]
pub struct Sealing {
    disk: Arc<dyn Disk>,
    pub source: Segment,
    incarnations: Incarnations,
    sizes: Sizes,
    draft: Option<Draft>,
    /// Committed entries from a peer that come next.
    pub patch: Vec<Block>,
    patched: bool,
}

impl Sealing {
    pub fn new(
        disk: Arc<dyn Disk>,
        source: Segment,
        incarnations: Incarnations,
        sizes: Sizes,
    ) -> Self {
        Self { disk, source, incarnations, sizes, draft: None, patch: Vec::new(), patched: false }
    }

    /// The last position copied.
    pub fn progress(&self) -> Position {
        self.draft.as_ref().map_or(self.source.after, Draft::last)
    }

    fn step(mut self: Box<Self>) -> Result<ChoreDone, LogError> {
        let mut draft = match self.draft.take() {
            Some(draft) => draft,
            None => Draft::new(self.disk.clone(), self.source.after)?,
        };
        let blocks = std::mem::take(&mut self.patch);
        for patch in blocks.iter().map_while(|block| block.unpack().filter(is_chained)) {
            draft.add(patch)?;
            self.patched = true;
        }
        let mut copied_bytes = 0;
        while draft.last() < self.source.last {
            if copied_bytes >= STEP_BLOCKS * self.sizes.block_bytes {
                self.draft = Some(draft);
                return Ok(ChoreDone::Unfinished(Chore::Seal(self)));
            }
            let least_bytes = self.sizes.block_bytes / COPIED_SHARE;
            if let Some(blocks) = self.source.ready_blocks(&*self.disk, draft.last(), least_bytes) {
                for block in blocks {
                    copied_bytes += block.bytes.len();
                    // The segment's last block, which comes the other way, gives its ending.
                    draft.add_packed(&block, Default::default())?;
                }
                continue;
            }
            match self.source.read(&*self.disk, draft.last(), self.source.last, 1) {
                Ok(block) => {
                    copied_bytes += block.entries.len_bytes();
                    draft.add(block)?;
                }
                Err(LogError::Damaged { .. }) => {
                    self.draft = Some(draft);
                    return Ok(ChoreDone::NeedsPatch(self));
                }
                Err(error) => return Err(error),
            }
        }
        draft.finish(self.incarnations)?;
        Ok(ChoreDone::Sealed { source: self.source, patched: self.patched })
    }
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
