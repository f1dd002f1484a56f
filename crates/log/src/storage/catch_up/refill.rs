//! Writing checked blocks into sealed segments, one job at a time.

use std::sync::Arc;

use daybook_disk::Disk;

use super::checking::CheckedBlock;
use crate::storage::sealed::{Draft, Summary, discard_if_full};
use crate::{LogError, Sizes};

/// The segment that is being filled. A repair may be making another at the same time.
pub const REFILL_DRAFT: &str = "refill.new";

#[derive(Debug)]
pub struct Writer {
    disk: Arc<dyn Disk>,
    segment_bytes: usize,
    /// Up to the last block written.
    summary: Summary,
    /// With the size of its entries before compression.
    draft: Option<(Draft, usize)>,
}

#[derive(Debug)]
pub struct Writing {
    pub(super) writer: Box<Writer>,
    pub(super) checked: Vec<CheckedBlock>,
    /// Whether to seal what there is, however little.
    pub(super) is_last: bool,
}

#[derive(Debug)]
pub struct Written {
    /// The segments that were made durable, even if the job then failed.
    pub(super) sealed: Vec<Summary>,
    pub(super) writer: Result<Box<Writer>, LogError>,
}

impl Writer {
    pub fn new(disk: Arc<dyn Disk>, summary: Summary, sizes: &Sizes) -> Self {
        Self { disk, segment_bytes: sizes.segment_bytes, summary, draft: None }
    }

    pub fn has_draft(&self) -> bool {
        self.draft.is_some()
    }

    fn add(
        &mut self,
        CheckedBlock { block, stretch, parsed }: CheckedBlock,
    ) -> Result<(), LogError> {
        let after = self.summary.tip.position;
        let (draft, bytes) = match &mut self.draft {
            Some(draft) => draft,
            none => none.insert((Draft::named(self.disk.clone(), REFILL_DRAFT, after)?, 0)),
        };
        draft.add_packed(&block, parsed.ending)?;
        *bytes += stretch.entries.len_bytes();
        self.summary.extend(block.after, &parsed);
        Ok(())
    }

    /// Seals the segment if it has `least_bytes` of entries.
    fn seal(&mut self, least_bytes: usize) -> Result<Option<Summary>, LogError> {
        let Some((draft, _)) = self.draft.take_if(|(_, bytes)| *bytes >= least_bytes) else {
            return Ok(None);
        };
        draft.finish(self.summary.incarnations.clone())?;
        Ok(Some(self.summary.clone()))
    }
}

impl Writing {
    pub fn run(self) -> Written {
        let (Self { mut writer, checked, is_last }, mut sealed) = (self, Vec::new());
        let write = || {
            for block in checked {
                writer.add(block)?;
                sealed.extend(writer.seal(writer.segment_bytes)?);
            }
            if is_last {
                sealed.extend(writer.seal(0)?);
            }
            Ok(())
        };
        let result = write().map_err(|error| discard_if_full(&*writer.disk, REFILL_DRAFT, error));
        Written { sealed, writer: result.map(|()| writer) }
    }
}
