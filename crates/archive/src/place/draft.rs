//! Replacing a file in a folder on a condition, with no lock that a stalled run could keep.
//!
//! A writer makes a draft, removes every other draft, tests the file, and renames its draft. Of two
//! writers that overlap, the later to make its draft removes the other's, whose rename then fails.
//! So nobody replaces the file between a test and a rename that succeeds.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub struct Draft {
    name: String,
    pub target: String,
    file: File,
}

impl Draft {
    /// From now on, no earlier draft can become `target`.
    pub fn make(folder: &Path, target: String) -> io::Result<Self> {
        // Listings pass over a name that ends in `#` and a number.
        let prefix = format!("next-{target}#");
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
