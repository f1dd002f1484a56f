//! Replacing a file in a folder on a condition, with no lock that a stalled run could keep.
//!
//! A writer makes a draft, removes every other draft, tests the file, and renames its draft. Of two
//! writers that overlap, the later to make its draft removes the other's, whose rename then fails.
//! So nobody replaces the file between a test and a rename that succeeds.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use crate::file::{CHECKED, HEAD, part_after};
use crate::{small, snapshot};

/// No write takes so long. If one did, deleting its draft would only fail it.
const ABANDONED_AGE: Duration = Duration::from_secs(3600);
const NEXT: &str = "next-";

pub struct Draft {
    name: String,
    pub target: String,
    file: File,
}

impl Draft {
    /// From now on, no earlier draft can become `target`.
    pub fn make(folder: &Path, target: String) -> io::Result<Self> {
        // Listings pass over a name that ends in `#` and a number.
        let prefix = format!("{NEXT}{target}#");
        let name = format!("{prefix}{}", rand::random::<u64>());
        let file = File::create_new(folder.join(&name))?;
        for other in fs::read_dir(folder)? {
            let other = other?.file_name();
            let number =
                other.to_str().and_then(|it| it.strip_prefix(&prefix)?.parse::<u64>().ok());
            if number.is_some() && other != *name {
                was_there(fs::remove_file(folder.join(other)))?;
            }
        }
        Ok(Self { name, target, file })
    }

    /// Makes `bytes` the target, or with none, only removes the draft. Returns false if a later
    /// draft has displaced it.
    pub fn finish(mut self, folder: &Path, bytes: Option<&[u8]>) -> io::Result<bool> {
        let outcome = bytes.map_or(Ok(true), |bytes| was_there(self.publish(folder, bytes)));
        _ = fs::remove_file(folder.join(&self.name));
        outcome
    }

    fn publish(&mut self, folder: &Path, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        self.file.sync_all()?;
        fs::rename(folder.join(&self.name), folder.join(&self.target))?;
        File::open(folder)?.sync_all()
    }
}

/// Deletes the abandoned drafts of an archive's own files, and calls `on_progress` as it goes.
pub fn delete_old(root: &Path, on_progress: impl Fn()) -> io::Result<()> {
    for subfolder in ["", small::PREFIX, snapshot::MANIFEST_PREFIX, snapshot::PIECE_PREFIX] {
        let delete_if_old = |file: io::Result<fs::DirEntry>| {
            let file = file?;
            on_progress();
            let is_abandoned = is_draft(&format!("{subfolder}{}", file.file_name().display()))
                && file.metadata()?.modified()?.elapsed().is_ok_and(|age| age >= ABANDONED_AGE);
            if is_abandoned { fs::remove_file(file.path()) } else { Ok(()) }
        };
        was_there(fs::read_dir(root.join(subfolder)).and_then(|mut files| {
            files.try_for_each(|file| was_there(delete_if_old(file)).map(drop))
        }))?;
    }
    Ok(())
}

fn is_draft(name: &str) -> bool {
    let is_own = |target: &str| {
        [HEAD, CHECKED].contains(&target)
            || target.strip_prefix(NEXT) == Some(HEAD)
            || part_after(target).is_some()
            || small::is_own_name(target)
            || crate::cut::is_own_name(target)
            || snapshot::is_own_name(target)
    };
    name.split_once('#').is_some_and(|(target, end)| end.parse::<u64>().is_ok() && is_own(target))
}

/// On NFS, an open file that another machine has removed is stale.
pub fn was_there(outcome: io::Result<()>) -> io::Result<bool> {
    match outcome {
        Err(error)
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) =>
        {
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}
