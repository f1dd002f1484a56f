//! How far a follower has got, and the file that keeps that.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::output::to_file;

/// No cursor's file is nearly as long.
const MAX_FILE_BYTES: u64 = 4096;

/// The end of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub position: i64,
    /// The chain hash, which tells this history from one that a restore began.
    #[serde(with = "hash_text")]
    pub hash: Vec<u8>,
}

mod hash_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(hash: &[u8], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&hex::encode(hash))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<u8>, D::Error> {
        let mut hash = [0; 32];
        let decoded = hex::decode_to_slice(String::deserialize(input)?, &mut hash);
        decoded.map(|()| hash.into()).map_err(|_| Error::custom("a hash has 64 hex digits"))
    }
}

pub struct CursorFile {
    path: PathBuf,
    /// Two followers with one cursor could each skip what the other had written. The lock is on a
    /// file of its own, since each save replaces the cursor's.
    _lock: File,
}

impl CursorFile {
    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let name = path.display();
        let is_fit = |found: fs::Metadata| found.is_file() && found.len() <= MAX_FILE_BYTES;
        ensure!(fs::metadata(path).ok().is_none_or(is_fit), "{name} is not a cursor's file");
        let lock =
            File::options().create(true).append(true).open(path.with_added_extension("lock"));
        let lock = lock.with_context(|| format!("cannot write beside {name}"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => bail!("another follower is using {name}"),
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {name}")),
        }
    }

    /// `None` if there is none yet. An empty file, as `mktemp` makes, has none.
    pub fn load(&self) -> anyhow::Result<Option<Cursor>> {
        let name = self.path.display();
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read {name}"))?,
        };
        let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        let cursor = (!json.is_empty()).then(|| serde_json::from_slice(json)).transpose();
        cursor.with_context(|| format!("{name} is not a cursor's file"))
    }

    pub fn save(&self, cursor: &Cursor) -> anyhow::Result<()> {
        let line = serde_json::to_string(cursor)? + "\n";
        let failure = || format!("cannot write {}", self.path.display());
        to_file(&self.path, |mut file| file.write_all(line.as_bytes()).with_context(failure))
    }
}
