//! Giving several nodes' folders the files that were made in one.

use std::path::{Path, PathBuf};
use std::{fs, io};

use daybook_archive::ArchiveError;

/// In each group, durably copies the files of the first folder to the others that lack them. They
/// are not links, so that damage to one node's file is never another's.
pub fn spread(groups: &[&[PathBuf]]) -> Result<(), ArchiveError> {
    let pairs = groups.iter().flat_map(|group| group[1..].iter().map(|target| (&group[0], target)));
    std::thread::scope(|scope| {
        let threads: Vec<_> = pairs
            .map(|(source, target)| {
                scope.spawn(move || {
                    to_one(source, target).map_err(ArchiveError::failed("fill", target.display()))
                })
            })
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("copying does not panic"))
    })
}

fn to_one(source: &Path, target: &Path) -> io::Result<()> {
    for file in daybook_node::contents::list(source)? {
        let copy = target.join(file.file_name().expect("it was listed"));
        if !copy.exists() {
            fs::copy(file, &copy)?;
            fs::File::open(copy)?.sync_all()?;
        }
    }
    fs::File::open(target)?.sync_all()
}
