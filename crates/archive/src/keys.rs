//! The keys that open an archive, and the cipher of one part.

use std::fmt;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::{hkdf, hmac};
use serde::{Deserialize, Serialize};

const LINE_PREFIX: &str = "daybook-archive-key-1 ";
pub(crate) const TAG_BYTES: usize = 16;

/// Names a key, and gives nothing of it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyId([u8; 8]);

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Key([u8; 32]);

impl Key {
    /// HKDF-SHA256.
    fn derive(&self, purpose: &str, salt: &[u8]) -> [u8; 32] {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(&self.0);
        let (info, mut bytes) = ([b"daybook archive ", purpose.as_bytes()], [0; 32]);
        secret
            .expand(&info, hkdf::HKDF_SHA256)
            .and_then(|it| it.fill(&mut bytes))
            .expect("it fits");
        bytes
    }

    fn id(&self) -> KeyId {
        KeyId(*self.derive("key id", &[]).first_chunk().expect("it is longer"))
    }

    fn cipher(&self, lock: &Lock) -> Cipher {
        let key = UnboundKey::new(&AES_256_GCM, &self.derive("part", &lock.salt));
        Cipher(LessSafeKey::new(key.expect("it has 32 bytes")))
    }
}

/// Keys, the newest first. That one encrypts, and each part names its own. So a key is replaced by
/// putting another in front of it, and no part is written again.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Keyring(Vec<Key>);

/// Which key a part was encrypted with. It is stored in the clear.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lock {
    pub key: KeyId,
    salt: [u8; 32],
}

impl Keyring {
    pub fn generate() -> Self {
        Self(vec![Key(rand::random())])
    }

    /// The first key of a cluster's backups. It comes from one that a restore has always needed, so
    /// no copy of the operator's keys is too old for it. It does not lead back to that one.
    pub fn of_backups(checkpoint_key: [u8; 32]) -> Self {
        Self(vec![Key(Key(checkpoint_key).derive("backups", &[]))])
    }

    /// The first key of its archives, for the same reason.
    pub fn of_archives(checkpoint_key: [u8; 32]) -> Self {
        Self(vec![Key(Key(checkpoint_key).derive("archives", &[]))])
    }

    /// These keys, and then those of `older` that they lack.
    pub fn and(mut self, older: Self) -> Self {
        for key in older.0 {
            if !self.0.contains(&key) {
                self.0.push(key);
            }
        }
        self
    }

    /// The same keys with this one in front, if it is among them.
    pub fn led_by(&self, id: KeyId) -> Option<Self> {
        Some(Self(vec![*self.0.iter().find(|key| key.id() == id)?]).and(self.clone()))
    }

    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        self.0.iter().map(Key::id)
    }

    /// One line for each key. This is the secret itself.
    pub fn expose(&self) -> String {
        self.0.iter().map(|key| format!("{LINE_PREFIX}{}\n", hex::encode(key.0))).collect()
    }

    /// The inverse of [`Keyring::expose`], if there is at least one key.
    pub fn parse(text: &str) -> Option<Self> {
        let key =
            |line: &str| hex::FromHex::from_hex(line.strip_prefix(LINE_PREFIX)?).ok().map(Key);
        let keys = text.trim().lines().map(key).collect::<Option<Vec<_>>>()?;
        (!keys.is_empty()).then_some(Self(keys))
    }

    /// A cipher that is for `content` alone, since its salt is a MAC of it. So no nonce is used for
    /// two texts, and a part that is written again has the same bytes.
    pub(crate) fn lock<'a>(
        &self,
        content: impl Iterator<Item = &'a [u8]>,
    ) -> Option<(Lock, Cipher)> {
        let key = self.0.first()?;
        let mac_key = hmac::Key::new(hmac::HMAC_SHA256, &key.derive("salt", &[]));
        let mut mac = hmac::Context::with_key(&mac_key);
        content.for_each(|bytes| mac.update(bytes));
        let salt = mac.sign().as_ref().try_into().expect("it has 32 bytes");
        let lock = Lock { key: key.id(), salt };
        Some((lock, key.cipher(&lock)))
    }

    pub(crate) fn unlock(&self, lock: &Lock) -> Option<Cipher> {
        self.0.iter().find(|key| key.id() == lock.key).map(|key| key.cipher(lock))
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.ids()).finish()
    }
}

/// AES-256-GCM. A section's nonce is its number in the part.
pub(crate) struct Cipher(LessSafeKey);

fn nonce(section: usize) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&(section as u64).to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher {
    pub fn encrypt(&self, section: usize, bound_to: &[u8], bytes: &mut Vec<u8>) {
        let sealed = self.0.seal_in_place_append_tag(nonce(section), Aad::from(bound_to), bytes);
        sealed.expect("a section is far below the cipher's limit");
    }

    pub fn decrypt(&self, section: usize, bound_to: &[u8], bytes: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = bytes.to_vec();
        self.0.open_in_place(nonce(section), Aad::from(bound_to), &mut bytes).ok()?;
        bytes.truncate(bytes.len() - TAG_BYTES);
        Some(bytes)
    }
}
