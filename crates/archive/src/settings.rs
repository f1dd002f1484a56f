//! Where a cluster archives to, and the keys for that. The log holds them as one value.

use daybook_format::ClusterId;
use ed25519_dalek::{SigningKey, VerifyingKey};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use serde::{Deserialize, Serialize};

use crate::{KeyId, Keyring};

const VERSION: u8 = 1;
const PURPOSE: &[u8] = b"daybook archive keys";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// They bind no other. A restore's genesis names a new cluster, and so ends archiving and trimming.
    pub(crate) cluster: ClusterId,
    /// Absolute folders and S3 URLs.
    pub places: Vec<String>,
    /// How much log replicas keep of what is archived, once they trim. That is never undone.
    pub keep_bytes: Option<u64>,
    /// The newest first. Those of the archives come before the first key of backups.
    pub key_ids: Vec<KeyId>,
    /// Of the roster whose members the keys are wrapped for.
    pub generation: u64,
    wrapped: Vec<Wrapped>,
}

/// The keys, encrypted by HPKE (RFC 9180) to the X25519 form of one member's Ed25519 key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Wrapped {
    member: [u8; 32],
    encapsulated: Vec<u8>,
    keys: Vec<u8>,
}

impl Wrapped {
    fn new(member: [u8; 32], cluster: ClusterId, keys: &Keyring) -> Option<Self> {
        let public = VerifyingKey::from_bytes(&member).ok()?.to_montgomery().to_bytes();
        let public = <X25519 as Kem>::PublicKey::from_bytes(&public).ok()?;
        let seal = hpke::single_shot_seal::<ChaCha20Poly1305, HkdfSha256, X25519>;
        let (encapsulated, keys) =
            seal(&OpModeS::Base, &public, PURPOSE, keys.expose().as_bytes(), &cluster.0).ok()?;
        Some(Self { member, encapsulated: encapsulated.to_bytes().to_vec(), keys })
    }

    fn open(&self, own: &SigningKey, cluster: ClusterId) -> Option<Keyring> {
        let secret = <X25519 as Kem>::PrivateKey::from_bytes(&own.to_scalar_bytes()).ok()?;
        let encapsulated = <X25519 as Kem>::EncappedKey::from_bytes(&self.encapsulated).ok()?;
        let open = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>;
        let text = open(&OpModeR::Base, &secret, &encapsulated, PURPOSE, &self.keys, &cluster.0);
        Keyring::parse(str::from_utf8(&text.ok()?).ok()?)
    }
}

impl Settings {
    /// In the cluster's own space. It is written only from cluster version 6.
    pub const KEY: &[u8] = b"\0\0\0\0archive";

    /// An entry leaves the log replicas only for this many archives, or more.
    pub const COPIES: usize = 2;

    /// `members` are the public signing keys in the roster of this `generation`.
    pub fn new(
        cluster: ClusterId,
        places: Vec<String>,
        keys: &Keyring,
        (generation, members): (u64, impl IntoIterator<Item = [u8; 32]>),
    ) -> Self {
        let wrapped =
            members.into_iter().filter_map(|it| Wrapped::new(it, cluster, keys)).collect();
        Self {
            cluster,
            places,
            keep_bytes: None,
            key_ids: keys.ids().collect(),
            generation,
            wrapped,
        }
    }

    /// `None` unless they are wrapped for the member whose signing key has this seed.
    pub fn keys_for(&self, seed: [u8; 32]) -> Option<Keyring> {
        let own = SigningKey::from_bytes(&seed);
        let wrapped = self.wrapped.iter().find(|it| it.member == own.verifying_key().to_bytes());
        wrapped?.open(&own, self.cluster)
    }

    /// The newest key, if `rotate-key` made it. Only that command makes sure that the off-site copy
    /// has a key. Before it there are two: the first of the archives, and that of the backups.
    pub fn rotated_key(&self) -> Option<KeyId> {
        self.key_ids.first().copied().filter(|_| self.key_ids.len() > 2)
    }

    /// How much log replicas keep, if they are to trim.
    pub fn trims_to(&self) -> Option<u64> {
        self.keep_bytes.filter(|_| self.places.len() >= Self::COPIES)
    }

    /// Whether they differ only in whom the keys are wrapped for.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.places, self.keep_bytes, &self.key_ids)
            == (&other.places, other.keep_bytes, &other.key_ids)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector takes any value")
    }

    /// `None` unless they are this cluster's own.
    pub fn decode(value: &[u8], cluster: ClusterId) -> Option<Self> {
        Self::decode_any(value).filter(|it| it.cluster == cluster)
    }

    /// What an ancestor's settings mean to a restored cluster: it has no archive, and none may get
    /// an older key than the ancestor's last did.
    pub fn inherit(value: &[u8], cluster: ClusterId) -> Option<Self> {
        let key_ids = Some(Self::decode_any(value)?.key_ids).filter(|it| !it.is_empty())?;
        Some(Self { key_ids, ..Self::new(cluster, Vec::new(), &Keyring::default(), (0, [])) })
    }

    fn decode_any(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value.strip_prefix(&[VERSION])?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_listed_members_of_that_cluster_get_the_keys() {
        let (cluster, keys) = (ClusterId([1; 16]), Keyring::generate().and(Keyring::generate()));
        let members = [[1; 32], [2; 32]].map(|it| SigningKey::from_bytes(&it).verifying_key());
        let roster = (7, members.map(|it| it.to_bytes()));
        let value = Settings::new(cluster, vec!["/archive".into()], &keys, roster).encode();
        let settings = Settings::decode(&value, cluster).unwrap();
        let opened = [1, 2, 3].map(|seed| settings.keys_for([seed; 32]));
        assert_eq!(opened, [Some(keys.clone()), Some(keys), None]);
        assert!(!String::from_utf8_lossy(&value).contains("daybook-archive-key"));
        assert_eq!(Settings::decode(&value, ClusterId([2; 16])), None);
    }
}
