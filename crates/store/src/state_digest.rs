//! A digest of everything that a store can be asked, for comparing it with another.

use daybook_format::{Hash, KeyRange, Position};
use sha2::{Digest, Sha256};

use crate::cursors::History;
use crate::source::Window;
use crate::{Cursor, Result, View};

/// Versions or stamps hashed by one step.
const STEP_ITEMS: usize = 1024;

/// SHA-256 over the retained history in order, then every stamp. It reads as a query does, so it
/// does not depend on how far flushing, merging or cleanup has got.
pub struct StateDigest {
    view: View,
    through: Position,
    /// `None` once it has ended.
    history: Option<History>,
    stamped: Position,
    hasher: Sha256,
}

fn hash_fields(hasher: &mut Sha256, kind: u8, number: u64, texts: [&[u8]; 2]) {
    hasher.update([kind]);
    hasher.update(number.to_le_bytes());
    for text in texts {
        hasher.update((text.len() as u32).to_le_bytes());
        hasher.update(text);
    }
}

impl StateDigest {
    const STAMP: u8 = u8::MAX;

    pub(crate) fn new(view: View, retained: Window) -> Result<Self> {
        let (all, through) = (KeyRange::all(), retained.through);
        let history = Some(History::with_start(&view, &all, retained)?);
        let mut hasher = Sha256::new();
        hasher.update(retained.after.get().to_le_bytes());
        hasher.update(through.get().to_le_bytes());
        Ok(Self { view, through, history, stamped: Position::ORIGIN, hasher })
    }

    /// Does a piece of the work, and returns the digest once it is complete.
    /// Do not call it again after an error.
    pub fn step(&mut self) -> Result<Option<Hash>> {
        for _ in 0..STEP_ITEMS {
            if let Some(history) = &mut self.history {
                match history.next()? {
                    Some(version) => {
                        let texts = [version.key, version.value];
                        hash_fields(
                            &mut self.hasher,
                            version.op as u8,
                            version.position.get(),
                            texts,
                        );
                    }
                    None => self.history = None,
                }
            } else if self.stamped < self.through {
                self.hash_stamps()?;
            } else {
                return Ok(Some(Hash(self.hasher.clone().finalize().into())));
            }
        }
        Ok(None)
    }

    fn hash_stamps(&mut self) -> Result<()> {
        self.view.with_stamps(self.stamped.next(), |stamps| {
            for stamp in stamps.iter().take(self.through.since(self.stamped) as usize) {
                let texts = [stamp.actor, stamp.reason];
                hash_fields(&mut self.hasher, Self::STAMP, stamp.time.0 as u64, texts);
                self.stamped = self.stamped.next();
            }
        })
    }
}
