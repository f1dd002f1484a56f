//! Keeping the files of a store that has lost its manifest.
//!
//! Its tip is then unknown, so nothing can show that the log still has what it holds.

use daybook_disk::{ASIDE, Disk};
use daybook_format::probe;

use crate::folder::{FileId, io_error};
use crate::layout::MANIFEST;
use crate::store::REPAIR;
use crate::transfer::IMPORT;
use crate::{Result, Store};

fn list(disk: &dyn Disk) -> Result<Vec<String>> {
    disk.list().map_err(|cause| io_error("the folder", cause))
}

fn is_table(name: &str) -> bool {
    FileId::parse(name).is_some()
}

impl Store {
    /// Whether the folder has tables that no manifest, copy or repair accounts for.
    pub fn has_lost_manifest(disk: &dyn Disk) -> Result<bool> {
        let names = list(disk)?;
        Ok(names.iter().any(|name| is_table(name))
            && !names.iter().any(|name| matches!(&**name, MANIFEST | IMPORT | REPAIR)))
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

    /// Whether the folder still has tables that were set aside.
    pub fn has_files_aside(disk: &dyn Disk) -> Result<bool> {
        Ok(list(disk)?.iter().any(|name| name.strip_suffix(ASIDE).is_some_and(is_table)))
    }
}
