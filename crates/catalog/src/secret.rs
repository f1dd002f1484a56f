//! Password verifiers, and the key that hides them from readers of the log.

use std::fmt;
use std::num::NonZeroU32;

use daybook_runtime::random;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};

/// PostgreSQL's default, which every driver is tested against.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// A role may give a verifier of its own, and must not make the server hash for hours.
const MAX_ITERATIONS: u32 = 1_000_000;

/// What a server keeps of a password for SCRAM-SHA-256 (RFC 5802, RFC 7677).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    pub salt: Vec<u8>,
    pub iterations: u32,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl Verifier {
    /// Derives a verifier with a fresh salt.
    pub fn new(password: &str) -> Self {
        Self::derive(password, &random::<[u8; 16]>(), ITERATIONS)
    }

    /// For a client that sends its password instead of a proof. It takes a millisecond or more.
    pub fn fits(&self, password: &str) -> bool {
        let iterations = NonZeroU32::new(self.iterations).filter(|n| n.get() <= MAX_ITERATIONS);
        // Under a fresh key, the time that a comparison takes says nothing of the stored one.
        let key = hmac::Key::new(hmac::HMAC_SHA256, &random::<[u8; 32]>());
        iterations.is_some_and(|iterations| {
            let given = Self::derive(password, &self.salt, iterations).stored_key;
            hmac::verify(&key, &given, hmac::sign(&key, &self.stored_key).as_ref()).is_ok()
        })
    }

    fn derive(password: &str, salt: &[u8], iterations: NonZeroU32) -> Self {
        // As in PostgreSQL, a password that SASLprep refuses is used as it is.
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let mut salted = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, iterations, salt, password.as_bytes(), &mut salted);
        let salted = hmac::Key::new(hmac::HMAC_SHA256, &salted);
        let client_key = hmac::sign(&salted, b"Client Key");
        Self {
            salt: salt.to_vec(),
            iterations: iterations.get(),
            stored_key: sha256_bytes(digest::digest(&digest::SHA256, client_key.as_ref())),
            server_key: sha256_bytes(hmac::sign(&salted, b"Server Key")),
        }
    }

    /// Reads PostgreSQL's form, `SCRAM-SHA-256$iterations:salt$stored_key:server_key`, which
    /// psql's `\password` sends.
    pub fn parse(text: &str) -> Option<Self> {
        use base64::prelude::{BASE64_STANDARD, Engine};
        let bytes = |text| BASE64_STANDARD.decode(text).ok();
        let (hashing, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let (iterations, salt) = hashing.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(Self {
            salt: bytes(salt)?,
            iterations: iterations.parse::<NonZeroU32>().ok()?.get(),
            stored_key: bytes(stored_key)?.try_into().ok()?,
            server_key: bytes(server_key)?.try_into().ok()?,
        })
    }
}

fn sha256_bytes(output: impl AsRef<[u8]>) -> [u8; 32] {
    output.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Verifier").finish_non_exhaustive()
    }
}

/// The secret that every projection of a cluster holds. It never enters the log.
#[derive(Clone, Debug)]
pub struct ClusterKey(LessSafeKey);

impl ClusterKey {
    pub fn new(secret: [u8; 32]) -> Self {
        // The secret has other uses, so this one gets a key of its own.
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret), b"daybook verifiers");
        let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_ref());
        Self(LessSafeKey::new(key.expect("SHA-256 gives a key of the right length")))
    }

    /// Encrypts a verifier so that it opens only for `role`: nonce, then ciphertext, in hex.
    pub fn seal(&self, role: &str, verifier: &Verifier) -> String {
        let nonce: [u8; NONCE_LEN] = random();
        let mut sealed = postcard::to_stdvec(verifier).expect("a verifier always encodes");
        self.0
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(role),
                &mut sealed,
            )
            .expect("a verifier is far below the cipher's limit");
        hex::encode([&nonce[..], &sealed].concat())
    }

    /// `None` unless this key sealed it for this role.
    pub fn open(&self, role: &str, sealed: &str) -> Option<Verifier> {
        let mut sealed = hex::decode(sealed).ok()?;
        let (nonce, sealed) = sealed.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        postcard::from_bytes(self.0.open_in_place(nonce, Aad::from(role), sealed).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_STANDARD, Engine};

    use super::*;

    #[test]
    fn the_server_signature_is_that_of_rfc_7677() {
        let salt = "W22ZaJ0SNY7soEsUEjb6gQ==";
        let verifier =
            Verifier::derive("pencil", &BASE64_STANDARD.decode(salt).unwrap(), ITERATIONS);
        let nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let exchange =
            format!("n=user,r=rOprNGfwEbeRWgbNEkqO,r={nonce},s={salt},i=4096,c=biws,r={nonce}");
        let key = hmac::Key::new(hmac::HMAC_SHA256, &verifier.server_key);
        let signature = BASE64_STANDARD.encode(hmac::sign(&key, exchange.as_bytes()));
        assert_eq!(signature, "6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    #[test]
    fn a_verifier_opens_only_with_its_key_and_role() {
        let (key, verifier) = (ClusterKey::new([1; 32]), Verifier::new("pencil"));
        let sealed = key.seal("ana", &verifier);
        assert!(!sealed.contains(&hex::encode(verifier.stored_key)));
        assert_eq!(key.open("ana", &sealed), Some(verifier));
        assert_eq!(key.open("bo", &sealed), None);
        assert_eq!(ClusterKey::new([2; 32]).open("ana", &sealed), None);
    }
}
