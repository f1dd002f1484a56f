//! Lets `jsonwebtoken` check signatures with `ring`.
//!
//! Only algorithms with a public key are here. With a shared secret, whoever could check a token
//! could also make one.

use jsonwebtoken::crypto::{CryptoProvider, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::{ErrorKind, Result};
use jsonwebtoken::signature::{Error, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};
use ring::signature::{self as schemes, RsaPublicKeyComponents, UnparsedPublicKey};

static RING: CryptoProvider = CryptoProvider {
    signer_factory: |_, _| Err(ErrorKind::UnsupportedAlgorithm.into()),
    verifier_factory: verifier,
    key_utils: KeyUtils::new_unimplemented(),
};

/// Call before a token is checked.
pub fn install() {
    // It fails only if this has been called before.
    _ = RING.install_default();
}

enum Key {
    Rsa(&'static schemes::RsaParameters, RsaPublicKeyComponents<Vec<u8>>),
    Curve(UnparsedPublicKey<Vec<u8>>),
}

struct Check(Algorithm, Key);

fn verifier(algorithm: &Algorithm, key: &DecodingKey) -> Result<Box<dyn JwtVerifier>> {
    let rsa = |parameters| match key.kind() {
        DecodingKeyKind::RsaModulusExponent { n, e } => {
            // Some providers publish a leading zero, which `ring` refuses.
            let [n, e] = [n, e].map(|it| it.iter().copied().skip_while(|&it| it == 0).collect());
            Ok(Key::Rsa(parameters, RsaPublicKeyComponents { n, e }))
        }
        DecodingKeyKind::SecretOrDer(_) => Err(ErrorKind::InvalidKeyFormat.into()),
    };
    let curve = |curve: &'static dyn schemes::VerificationAlgorithm| {
        key.try_get_as_bytes().map(|it| Key::Curve(UnparsedPublicKey::new(curve, it.to_vec())))
    };
    let key = match algorithm {
        Algorithm::RS256 => rsa(&schemes::RSA_PKCS1_2048_8192_SHA256),
        Algorithm::RS384 => rsa(&schemes::RSA_PKCS1_2048_8192_SHA384),
        Algorithm::RS512 => rsa(&schemes::RSA_PKCS1_2048_8192_SHA512),
        Algorithm::PS256 => rsa(&schemes::RSA_PSS_2048_8192_SHA256),
        Algorithm::PS384 => rsa(&schemes::RSA_PSS_2048_8192_SHA384),
        Algorithm::PS512 => rsa(&schemes::RSA_PSS_2048_8192_SHA512),
        Algorithm::ES256 => curve(&schemes::ECDSA_P256_SHA256_FIXED),
        Algorithm::ES384 => curve(&schemes::ECDSA_P384_SHA384_FIXED),
        Algorithm::EdDSA => curve(&schemes::ED25519),
        _ => Err(ErrorKind::UnsupportedAlgorithm.into()),
    };
    Ok(Box::new(Check(*algorithm, key?)))
}

impl Verifier<Vec<u8>> for Check {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> std::result::Result<(), Error> {
        let verdict = match &self.1 {
            Key::Rsa(parameters, key) => key.verify(parameters, message, signature),
            Key::Curve(key) => key.verify(message, signature),
        };
        verdict.map_err(|_| Error::new())
    }
}

impl JwtVerifier for Check {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}
