//! C2SP checkpoints: the log's signed word for a size and a root.

use daybook_format::{Hash, Position};
use tlog_tiles::{checkpoint, tlog};

use crate::{NoteError, NoteKey, PublicKeys};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub origin: String,
    pub size: Position,
    pub root: Hash,
}

impl Checkpoint {
    /// The signed note. Entries `1..=size` must have committed. Every replica makes the same bytes.
    pub fn sign(key: &NoteKey, size: Position, root: Hash) -> String {
        let text =
            checkpoint::Checkpoint::new(&key.name().origin, size.get(), tlog::Hash(root.0), "");
        key.sign(&String::from_utf8_lossy(&text.expect("an origin is not empty").to_bytes()))
    }

    /// Reads a signed note, and checks its signature.
    pub fn open(note: &str, keys: &PublicKeys) -> Result<Self, NoteError> {
        let claimed = Self::unchecked(note)?;
        keys.open_from_log(note, &claimed.origin).map(|_| claimed)
    }

    /// Reads a signed note without looking at its signature.
    pub fn unchecked(note: &str) -> Result<Self, NoteError> {
        let malformed = NoteError::Malformed("checkpoint");
        let (text, _) = note.rsplit_once("\n\n").ok_or(malformed.clone())?;
        let read = checkpoint::Checkpoint::from_bytes(format!("{text}\n").as_bytes());
        let read = read.map_err(|_| malformed)?;
        Ok(Self {
            origin: read.origin().into(),
            size: Position::new(read.size()),
            root: Hash(read.hash().0),
        })
    }
}
