//! Giving several nodes' folders the files that were made in one.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::BackupError;
use crate::place::failed;

/// Copies, durably, the files of `source` that each of `targets` lacks. They are not links, so
/// that damage to one node's file is never another's.
pub fn to_all(source: &Path, targets: &[PathBuf]) -> Result<(), BackupError> {
    std::thread::scope(|scope| {
        let start = |target| {
            scope.spawn(move || {
                to_one(source, target).map_err(failed("fill", Path::display(target)))
            })
        };
        let threads: Vec<_> = targets.iter().map(PathBuf::as_path).map(start).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("copying does not panic"))
    })
}

fn to_one(source: &Path, target: &Path) -> io::Result<()> {
    for file in fs::read_dir(source)? {
        let name = file?.file_name();
        let copy = target.join(&name);
        if !copy.exists() {
            fs::copy(source.join(name), &copy)?;
            fs::File::open(copy)?.sync_all()?;
        }
    }
    fs::File::open(target)?.sync_all()
}
