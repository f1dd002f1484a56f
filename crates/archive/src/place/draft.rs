//! Replacing a file in a folder on a condition, with no lock that a stalled run could keep.
//!
//! A writer makes a draft, removes every other draft, tests the file, and renames its draft. Of two
//! writers that overlap, the later to make its draft removes the other's, whose rename then fails.
//! So nobody replaces the file between a test and a rename that succeeds.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

pub struct Draft {
    path: PathBuf,
    target: PathBuf,
    file: File,
}

impl Draft {
    /// From now on, no earlier draft can become `file`.
    pub fn make(folder: &Path, file: &str) -> io::Result<Self> {
        // Listings pass over a name that ends in `#` and a number.
        let prefix = format!("next-{file}#");
        let path = folder.join(format!("{prefix}{}", rand::random::<u64>()));
        let draft = Self { target: folder.join(file), file: File::create_new(&path)?, path };
        for other in fs::read_dir(folder)? {
            let other = other?;
            let is_draft = other.file_name().as_encoded_bytes().starts_with(prefix.as_bytes());
            if is_draft && other.path() != draft.path {
                was_there(fs::remove_file(other.path()))?;
            }
        }
        Ok(draft)
    }

    /// Returns false if a later draft has displaced it.
    pub fn publish(mut self, bytes: &[u8]) -> io::Result<bool> {
        self.file.write_all(bytes)?;
        self.file.sync_all()?;
        let is_published = was_there(fs::rename(&self.path, &self.target))?;
        File::open(self.target.with_file_name(""))?.sync_all()?;
        Ok(is_published)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

fn was_there(outcome: io::Result<()>) -> io::Result<bool> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        outcome => outcome.map(|()| true),
    }
}
