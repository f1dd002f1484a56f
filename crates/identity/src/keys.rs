//! The public keys that a provider publishes.

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Header};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::signatures;

/// A token that names no key is tried against each, so this bounds its cost.
const MAX_KEYS: usize = 100;

#[derive(Default)]
pub struct Keys(Vec<Key>);

struct Key {
    id: Option<String>,
    /// The only one that it may be used with, if the provider names one.
    algorithm: Option<Value>,
    key: DecodingKey,
}

/// RFC 7517's JWK Set.
#[derive(Deserialize)]
pub struct KeySet {
    keys: Vec<Value>,
}

impl Keys {
    /// As the RFC asks, it passes over keys that it cannot use.
    pub fn from_set(set: KeySet) -> Self {
        signatures::install();
        Self(set.keys.iter().filter_map(Key::from_json).take(MAX_KEYS).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that may have signed a token. Any key or address in the header itself is ignored.
    pub fn for_header<'a>(&'a self, header: &'a Header) -> impl Iterator<Item = &'a DecodingKey> {
        let fits = move |it: &&Key| {
            (header.kid.is_none() || header.kid == it.id)
                && it.key.family().algorithms().contains(&header.alg)
                && it.algorithm.as_ref().is_none_or(|only| *only == json!(header.alg))
        };
        self.0.iter().filter(fits).map(|it| &it.key)
    }
}

impl Key {
    fn from_json(json: &Value) -> Option<Self> {
        let jwk = Jwk::deserialize(json).ok()?;
        let key = DecodingKey::from_jwk(&jwk).ok()?;
        let signs = json.get("use").is_none_or(|it| it == "sig");
        let algorithm = json.get("alg").cloned();
        (signs && key.family() != AlgorithmFamily::Hmac).then_some(Self {
            id: jwk.common.key_id,
            algorithm,
            key,
        })
    }
}
