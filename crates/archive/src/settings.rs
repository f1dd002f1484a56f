//! Where a cluster archives to, and the keys for that. The log holds them as one value.

use daybook_format::probe::planted;
use daybook_format::{ClusterId, Position};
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
    cluster: ClusterId,
    /// Absolute folders and S3 URLs.
    pub places: Vec<String>,
    /// How much log replicas keep of what is archived, once they trim. That is never undone.
    pub keep_bytes: Option<u64>,
    pub key_ids: Vec<KeyId>,
    /// Of the roster whose members the keys are wrapped for.
    pub generation: u64,
    wrapped: Vec<Wrapped>,
}

/// Archives that have just been read from their first entry to `upto`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadBack {
    pub places: Vec<String>,
    pub upto: Position,
}

/// Why settings may not be replaced.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsafe {
    #[error(
        "the archives are encrypted with key {0}, which keys/operator/archive.key here lacks. Copy \
         that file from where `archive set` or `rotate-key` was run. If it is lost, run `daybook \
         archive stop`, and then set new places"
    )]
    LosesKey(KeyId),

    #[error("trimming needs two archives; name them with `daybook archive set`")]
    TooFew,

    #[error(
        "log replicas trim, so only the archives have the oldest entries, and two must stay. To \
         leave one, first add its successor with `daybook archive set`, and let that catch up"
    )]
    LosesEntries,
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

    /// How much log replicas keep, if they are to trim.
    pub fn trims_to(&self) -> Option<u64> {
        self.keep_bytes.filter(|_| self.places.len() >= Self::COPIES)
    }

    /// Whether they differ only in whom the keys are wrapped for.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.places, self.keep_bytes, &self.key_ids)
            == (&other.places, other.keep_bytes, &other.key_ids)
    }

    /// Whether `new` leaves an archive that log replicas rely on.
    pub fn is_left_by(&self, new: &Self) -> bool {
        self.keep_bytes.is_some() && self.places.iter().any(|it| !new.places.contains(it))
    }

    /// Whether `new` may replace these, which the entry at `written` made.
    ///
    /// Whatever a replica unlinks from that entry on, it has read back from all these archives or
    /// all of later settings. So those that stay need only be shown to hold what came before.
    pub fn check_successor(
        &self,
        written: Position,
        new: &Self,
        read: &ReadBack,
    ) -> Result<(), Unsafe> {
        let is_whole = |it: &&String| {
            (read.places.contains(it) && read.upto >= written) || planted("trim-drops-unread")
        };
        let staying = self.places.iter().filter(|it| new.places.contains(it)).filter(is_whole);
        if self.keep_bytes.is_some() && new.keep_bytes.is_none()
            || self.is_left_by(new) && staying.count() < Self::COPIES
        {
            return Err(Unsafe::LosesEntries);
        }
        if new.keep_bytes != new.trims_to() {
            return Err(Unsafe::TooFew);
        }
        let lost = self.key_ids.iter().find(|it| !new.key_ids.contains(it));
        let is_in_use = !self.places.is_empty() && !new.places.is_empty();
        lost.filter(|_| is_in_use).map_or(Ok(()), |&key| Err(Unsafe::LosesKey(key)))
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector takes any value")
    }

    /// `None` unless they are this cluster's own.
    pub fn decode(value: &[u8], cluster: ClusterId) -> Option<Self> {
        let settings: Self = postcard::from_bytes(value.strip_prefix(&[VERSION])?).ok()?;
        (settings.cluster == cluster).then_some(settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_is_left_only_for_two_that_were_listed_and_have_been_read_back() {
        let (keys, written) = (Keyring::generate(), Position::new(9));
        let names = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
        let settings = |places, keep_bytes| Settings {
            keep_bytes,
            ..Settings::new(ClusterId([1; 16]), names(places), &keys, (0, []))
        };
        let check = |old, new, read, upto| {
            let read = ReadBack { places: names(read), upto: Position::new(upto) };
            settings(old, Some(1)).check_successor(written, &settings(new, Some(1)), &read)
        };
        assert_eq!([check("ab", "abc", "", 0), check("abc", "bc", "bc", 9)], [Ok(()), Ok(())]);
        for (old, new, read, upto) in [
            ("abc", "bc", "bc", 8),
            ("abc", "bc", "ab", 9),
            ("ab", "bc", "bc", 9),
            ("ab", "b", "ab", 9),
            ("ab", "", "ab", 9),
        ] {
            assert_eq!(check(old, new, read, upto), Err(Unsafe::LosesEntries), "{old} to {new}");
        }
        let unread = |old: Settings, new| old.check_successor(written, &new, &ReadBack::default());
        assert_eq!(
            unread(settings("ab", Some(1)), settings("ab", None)),
            Err(Unsafe::LosesEntries)
        );
        assert_eq!(unread(settings("a", None), settings("a", Some(1))), Err(Unsafe::TooFew));
        assert_eq!(unread(settings("ab", None), settings("c", None)), Ok(()));
    }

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
