//! 32-byte secrets, and the Ed25519 keys that they can seed.

use std::fmt;

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

const FILE_PREFIX: &str = "daybook-key-1 ";

/// Random bytes that never appear in a log line.
#[derive(Clone)]
pub struct Secret([u8; 32]);

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl Secret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// The bytes themselves: a symmetric key, or an RFC 8032 private key.
    pub fn expose(&self) -> [u8; 32] {
        self.0
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.key_pair().public_key().as_ref().try_into().expect("32 bytes long"))
    }

    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.key_pair().sign(message).as_ref().into()
    }

    fn key_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }

    pub(crate) fn to_file(&self) -> String {
        format!("{FILE_PREFIX}{}\n", hex::encode(self.0))
    }

    pub(crate) fn from_file(text: &str) -> Option<Self> {
        hex::FromHex::from_hex(text.strip_prefix(FILE_PREFIX)?.trim_end()).ok().map(Self)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl PublicKey {
    pub fn verifies(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}
