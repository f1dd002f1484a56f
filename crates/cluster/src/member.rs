//! One node of a roster.

use std::ops::RangeInclusive;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Address, Peer, PublicKey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Member {
    pub name: Peer,
    /// Its one port, for other nodes, SQL and HTTP.
    pub address: Address,
    /// The DER `SubjectPublicKeyInfo` of its certificate. A renewal keeps it.
    #[serde(with = "hex")]
    pub tls_key: Vec<u8>,
    pub signing_key: PublicKey,
    /// Set for a projection that keeps only this much of the published store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache_mib: Option<u32>,
}

impl Member {
    pub const CACHE_MIB: RangeInclusive<i64> = 1..=1 << 20;
}

/// A member as it is signed and sent. That form names no fields, and earlier releases' signatures must
/// still hold. So a cache's size follows its address, after a space, which no address has.
#[derive(Serialize, Deserialize)]
struct Packed(Peer, String, #[serde(with = "hex")] Vec<u8>, PublicKey);

impl Serialize for Member {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { name, address, tls_key, signing_key, cache_mib } = self.clone();
        let place = cache_mib.map_or(address.to_string(), |mib| format!("{address} {mib}"));
        Packed(name, place, tls_key, signing_key).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let Packed(name, place, tls_key, signing_key) = Packed::deserialize(deserializer)?;
        let (address, mib) = place.split_once(' ').unzip();
        let address = address.unwrap_or(&place).parse().map_err(D::Error::custom)?;
        let cache_mib = mib.map(str::parse).transpose().map_err(D::Error::custom)?;
        Ok(Self { name, address, tls_key, signing_key, cache_mib })
    }
}
