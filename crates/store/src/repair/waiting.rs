//! Reads that meet a decayed file wait for its replacement, and go on from there.

use crate::folder::Folder;
use crate::{Result, Store, StoreError, View};

/// Blocks until its argument says that a repair is over, and returns whether this thread's limit
/// came first. It must return `false` at once on a thread that steps the store or repairs it.
pub type Wait = fn(&dyn Fn() -> bool) -> bool;

impl Store {
    /// Without this, a read that meets a decayed file fails at once.
    pub fn wait_for_repairs(&self, wait: Wait) {
        self.0.folder.wait.get_or_init(|| wait);
    }
}

impl View {
    fn folder(&self) -> Option<&Folder> {
        let table = self.parts.layout.runs.iter().find_map(|run| run.tables.first())?;
        Some(&table.stored.folder)
    }

    /// Whether a read may meet damage that has been found already.
    #[inline]
    pub(crate) fn may_meet_damage(&self) -> bool {
        self.folder().is_some_and(Folder::has_damage)
    }

    /// The store's newest view, once that is rid of the file that `error` names.
    pub(crate) fn after_repair(&self, error: &StoreError) -> Result<Option<Self>> {
        let store = self.folder().and_then(|folder| folder.store.get()?.upgrade()).map(Store);
        let (StoreError::Damaged { file, is_decay: true, .. }, Some(store)) = (error, store) else {
            return Ok(None);
        };
        let repaired = || {
            let newest = store.view();
            let damaged = store.0.folder.damaged_files(&newest.parts.layout);
            damaged.iter().all(|(id, _)| id.to_string() != *file).then_some(newest)
        };
        match store.0.folder.wait.get().is_some_and(|wait| wait(&|| repaired().is_some())) {
            true => Err(StoreError::Unrepaired { file: file.clone() }),
            false => Ok(repaired()),
        }
    }
}
