//! Keeping the files of a store whose tip is unknown, or cannot be compared with the log.
//!
//! Nothing can then show that the log still has what it holds.

use std::sync::atomic::Ordering::Relaxed;

use daybook_disk::{ASIDE, Disk};
use daybook_format::probe;

use crate::folder::{FileId, io_error};
use crate::layout::MANIFEST;
use crate::store::{EMPTIED, REPAIR};
use crate::{Result, Store};

fn list(disk: &dyn Disk) -> Result<Vec<String>> {
    disk.list().map_err(|cause| io_error("the folder", cause))
}

fn is_table(name: &str) -> bool {
    FileId::parse(name).is_some()
}

pub(crate) fn is_table_aside(name: &str) -> bool {
    name.strip_suffix(ASIDE).is_some_and(is_table)
}

impl Store {
    /// Whether the folder has tables and no manifest, though none was removed on purpose.
    pub fn has_lost_manifest(disk: &dyn Disk) -> Result<bool> {
        let names = list(disk)?;
        Ok(names.iter().any(|name| is_table(name))
            && !names.iter().any(|name| matches!(&**name, MANIFEST | EMPTIED)))
    }

    /// Empties a store that [`Store::open`] refused as damaged, and keeps its files under other names.
    pub fn set_aside(disk: &dyn Disk) -> Result<()> {
        probe::reached("store-set-aside");
        let set_aside = |name: &str| disk.set_aside(name).map_err(|cause| io_error(name, cause));
        // The tables go first, so that the store is still refused after a crash among them.
        list(disk)?.iter().filter(|name| is_table(name)).try_for_each(|name| set_aside(name))?;
        disk.sync().map_err(|cause| io_error("the folder", cause))?;
        disk.replace(REPAIR, &[]).map_err(|cause| io_error(REPAIR, cause))?;
        set_aside(MANIFEST)
    }

    /// Keeps an open store's tables under other names. Call [`Store::reset`] next.
    pub fn set_tables_aside(&self) -> Result<()> {
        let folder = &self.0.folder;
        folder.had_aside.store(true, Relaxed);
        for id in self.0.layout().files().keys() {
            folder.disk.set_aside(&id.to_string()).map_err(|cause| io_error(id, cause))?;
        }
        folder.sync()
    }

    /// Whether the folder still has tables that were set aside. If it had none, this does no I/O.
    pub fn has_files_aside(&self) -> bool {
        let folder = &self.0.folder;
        let has_none = |names: Vec<String>| !names.iter().any(|name| is_table_aside(name));
        folder.had_aside.load(Relaxed) && !list(&*folder.disk).is_ok_and(has_none)
    }
}
