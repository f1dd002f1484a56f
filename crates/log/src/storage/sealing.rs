//! Copying a segment, open or sealed, into a new sealed one. Repair is the same work, with the
//! unreadable parts patched from a peer.
//!
//! The copy is kept only if it chains to the hash with which the rest of the log goes on. So
//! neither a wrong file here nor a wrong peer can put other entries in its place.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_fetch::Block;
use daybook_format::probe::reached;
use daybook_format::{Position, Tip};

use super::chore::{Chore, ChoreDone, is_chained};
use super::sealed::{self, Draft};
use super::segment::{Index, Segment};
use crate::incarnations::Incarnations;
use crate::{LogError, Sizes};

/// How many blocks' worth of bytes one step handles.
const STEP_BLOCKS: usize = 2;

/// Frames that average a block divided by this, compressed, are sealed as they are.
const COPIED_SHARE: usize = 16;

/// How a segment must end.
#[derive(Debug)]
pub enum Ending {
    At(Tip),
    /// As this one begins.
    Before(Segment),
}

/// Where a copy ended, since no peer had what came next.
#[derive(Clone, Copy, Debug)]
pub struct Obstacle {
    after: Position,
    distrusts_source: bool,
}

#[derive(Debug)]
pub struct Sealing {
    pub disk: Arc<dyn Disk>,
    pub source: Segment,
    ending: Ending,
    /// Of a sealed source, made from its frames, since its footer may be the damaged part.
    index: Option<Index>,
    incarnations: Incarnations,
    sizes: Sizes,
    draft: Option<Draft>,
    /// Committed entries from a peer that come next.
    pub patch: Vec<Block>,
    patched: bool,
    /// A copy did not chain, so this one takes nothing from the source.
    distrusts_source: bool,
    /// An earlier copy's. Nothing is written until this disk or a peer can get past it.
    obstacle: Option<Obstacle>,
}

/// How far a step got.
enum Copied {
    Some,
    All,
    UpToDamage,
}

impl Sealing {
    pub fn new(
        disk: Arc<dyn Disk>,
        (source, ending): (Segment, Ending),
        incarnations: Incarnations,
        sizes: Sizes,
        obstacle: Option<Obstacle>,
    ) -> Self {
        let (index, draft, patch, patched, distrusts_source) = Default::default();
        Self {
            disk,
            source,
            ending,
            index,
            incarnations,
            sizes,
            draft,
            patch,
            patched,
            distrusts_source,
            obstacle,
        }
    }

    /// The last position copied, by an earlier copy if this one waits to begin.
    pub fn progress(&self) -> Position {
        let copied = || self.draft.as_ref().map_or(self.source.after, Draft::last);
        self.obstacle.map_or_else(copied, |obstacle| obstacle.after)
    }

    pub fn give_up(self) -> Obstacle {
        let (after, distrusts_source) = (self.progress(), self.distrusts_source);
        self.obstacle.unwrap_or(Obstacle { after, distrusts_source })
    }

    fn is_blocked(&mut self) -> bool {
        let Some(Obstacle { after, distrusts_source }) = self.obstacle else { return false };
        let is_lent = !std::mem::take(&mut self.patch).is_empty();
        let read = || self.source.read(&*self.disk, after, self.source.last, 1);
        if is_lent || !(distrusts_source || matches!(read(), Err(LogError::Damaged { .. }))) {
            self.obstacle = None;
        }
        self.obstacle.is_some()
    }

    pub fn step(mut self: Box<Self>) -> Result<ChoreDone, LogError> {
        if self.is_blocked() {
            return Ok(ChoreDone::NeedsPatch(self));
        }
        let Some(end) = self.end()? else { return Ok(ChoreDone::Postponed(self.source.last)) };
        let mut draft = match self.draft.take() {
            Some(draft) => draft,
            None => Draft::new(self.disk.clone(), self.source.after)?,
        };
        match self.copy_some(&mut draft) {
            Ok(Copied::Some) => {
                self.draft = Some(draft);
                Ok(ChoreDone::Unfinished(Chore::Seal(self)))
            }
            Ok(Copied::UpToDamage) => {
                self.draft = Some(draft);
                Ok(ChoreDone::NeedsPatch(self))
            }
            Ok(Copied::All) if draft.tip() == Some(end) => {
                draft.finish(self.incarnations)?;
                Ok(ChoreDone::Sealed { source: self.source, patched: self.patched })
            }
            Ok(Copied::All) | Err(LogError::Forked { .. }) => {
                reached("log-copy-does-not-chain");
                Ok(match std::mem::replace(&mut self.distrusts_source, true) {
                    false => ChoreDone::NeedsPatch(self),
                    true => ChoreDone::Postponed(self.source.last),
                })
            }
            Err(error) => Err(error),
        }
    }

    /// `None` while neither the next segment nor the source's own footer can tell.
    fn end(&mut self) -> Result<Option<Tip>, LogError> {
        let (disk, last) = (&*self.disk, self.source.last);
        let end = match &self.ending {
            Ending::At(tip) => Some(*tip),
            Ending::Before(next) => match next.read(disk, last, last, 1) {
                Ok(stretch) => Some(stretch.before),
                Err(LogError::Damaged { .. }) => {
                    sealed::read_summary(disk, &self.source)?.map(|summary| summary.tip)
                }
                Err(error) => return Err(error),
            },
        };
        end.inspect(|&tip| self.ending = Ending::At(tip));
        Ok(end)
    }

    fn copy_some(&mut self, draft: &mut Draft) -> Result<Copied, LogError> {
        let blocks = std::mem::take(&mut self.patch);
        for patch in blocks.iter().map_while(|block| block.unpack().filter(is_chained)) {
            draft.add(patch)?;
            self.patched = true;
        }
        let (disk, source, mut copied_bytes) = (&*self.disk, &self.source, 0);
        if source.is_sealed() && self.index.is_none() {
            self.index = Some(sealed::index_frames(disk, source)?);
        }
        while draft.last() < source.last {
            if self.distrusts_source {
                return Ok(Copied::UpToDamage);
            }
            if copied_bytes >= STEP_BLOCKS * self.sizes.block_bytes {
                return Ok(Copied::Some);
            }
            let least_bytes = self.sizes.block_bytes / COPIED_SHARE;
            if let Some(blocks) = source.ready_blocks(disk, draft.last(), least_bytes) {
                for block in blocks {
                    copied_bytes += block.bytes.len();
                    // The segment's last block, which comes the other way, gives its ending.
                    draft.add_packed(&block, Default::default())?;
                }
                continue;
            }
            match source.read_by(disk, self.index.as_ref(), draft.last(), source.last, 1) {
                Ok(block) => {
                    copied_bytes += block.entries.len_bytes();
                    draft.add(block)?;
                }
                Err(LogError::Damaged { .. }) => return Ok(Copied::UpToDamage),
                Err(error) => return Err(error),
            }
        }
        Ok(Copied::All)
    }
}
