//! What a folder holds, where that may be the top of a disk of its own.

use std::path::{Path, PathBuf};
use std::{fs, io};

use daybook_format::Hash;

/// A new file system has it, and only root may read it.
const SALVAGE: &str = "lost+found";

/// In order.
pub fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder)?.map(|it| Ok(it?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|it| !it.ends_with(SALVAGE));
    paths.sort();
    Ok(paths)
}

/// Of all the names and bytes in it. Links are not followed.
pub(crate) fn digest(folder: &Path) -> io::Result<Hash> {
    let mut summary = Vec::new();
    for path in list(folder)? {
        let content = match fs::symlink_metadata(&path)? {
            it if it.is_dir() => digest(&path)?,
            it if it.is_file() && it.len() <= 1 << 20 => Hash::leaf(&fs::read(&path)?),
            // No key is so.
            it => Hash::leaf(format!("{} {:?}", it.len(), it.modified()?).as_bytes()),
        };
        let name = path.file_name().unwrap_or_default();
        summary.extend([Hash::leaf(name.as_encoded_bytes()).0, content.0].concat());
    }
    Ok(Hash::leaf(&summary))
}

pub(crate) fn remove(folder: &Path) -> io::Result<()> {
    list(folder)?.iter().try_for_each(|path| match fs::symlink_metadata(path)?.is_dir() {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    })
}
