//! The hash chain: `hash(p) = H(hash(p-1) || H(0x00 || bytes(p)))`, with SHA-256 as `H`.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Position;

/// A SHA-256 digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The RFC 6962 leaf hash of an entry's bytes.
    pub fn leaf(entry: &[u8]) -> Self {
        Self(Sha256::new().chain_update([0]).chain_update(entry).finalize().into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..", hex::encode(&self.0[..6]))
    }
}

/// A position with its chain hash. Together they name one history and no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    pub position: Position,
    pub hash: Hash,
}

impl Tip {
    /// The empty log.
    pub const ORIGIN: Self = Self { position: Position::ORIGIN, hash: Hash([0; 32]) };

    /// The tip after one more entry.
    pub fn extend(self, entry: &[u8]) -> Self {
        self.extend_leaf(Hash::leaf(entry))
    }

    /// As [`Tip::extend`], for a caller that also needs the leaf hash.
    pub fn extend_leaf(self, leaf: Hash) -> Self {
        let hash = Sha256::new().chain_update(self.hash.0).chain_update(leaf.0).finalize();
        Self { position: self.position.next(), hash: Hash(hash.into()) }
    }
}
