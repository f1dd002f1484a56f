//! Judges one token by keys that are at hand.

use std::time::Duration;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{AlgorithmFamily, Validation};
use serde_json::Value;

use crate::keys::Keys;
use crate::{Oidc, Refusal};

/// PostgreSQL's figure.
pub const MAX_TOKEN_BYTES: usize = 65_535;
/// That of `daybook.person`.
const MAX_SUBJECT_BYTES: usize = 256;
/// How far the provider's clock may be from this machine's.
const LEEWAY: Duration = Duration::from_secs(60);

/// Whom a token stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    pub name: String,
    /// Since 1970. From then on the token is refused.
    pub expires: Duration,
}

/// What a token must say, beside its issuer.
#[derive(Clone, Copy)]
pub struct Expected<'a> {
    pub role: &'a str,
    pub audience: &'a str,
    /// For a sign-on through a browser.
    pub nonce: Option<&'a str>,
}

pub fn judge(
    token: &[u8],
    keys: &Keys,
    settings: &Oidc,
    expected: Expected<'_>,
) -> Result<Subject, Refusal> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err(Refusal::TooLong);
    }
    // It may have been read from a file.
    let token = token.strip_prefix("\u{feff}".as_bytes()).unwrap_or(token).trim_ascii();
    let claims = signed_claims(token, keys, &settings.issuer, expected.audience)?;
    if expected.nonce.is_some_and(|nonce| claims["nonce"] != nonce) {
        return Err(Refusal::OtherSignOn);
    }
    let is_fit = |name: &&str| {
        (1..=MAX_SUBJECT_BYTES).contains(&name.len()) && !name.contains(char::is_control)
    };
    let name = claims["sub"].as_str().filter(is_fit).ok_or(Refusal::BadSubject)?;
    if !roles(&claims, &settings.role_claim).iter().any(|role| role == expected.role) {
        return Err(Refusal::OtherRole);
    }
    let expiry = claims["exp"].as_f64().and_then(|it| Duration::try_from_secs_f64(it).ok());
    let expires = expiry.ok_or(Refusal::BadClaims)?.saturating_add(LEEWAY);
    Ok(Subject { name: name.into(), expires })
}

fn signed_claims(
    token: &[u8],
    keys: &Keys,
    issuer: &str,
    audience: &str,
) -> Result<Value, Refusal> {
    let header = jsonwebtoken::decode_header(token).map_err(|_| Refusal::NotSigned)?;
    // `crit` lists extensions that must be understood, and none is.
    if AlgorithmFamily::Hmac.algorithms().contains(&header.alg) || header.crit.is_some() {
        return Err(Refusal::NotSigned);
    }
    let mut rules = Validation::new(header.alg);
    rules.set_required_spec_claims(&["iss", "aud", "exp", "sub"]);
    rules.set_issuer(&[issuer]);
    rules.set_audience(&[audience]);
    (rules.validate_nbf, rules.leeway) = (true, LEEWAY.as_secs());
    for key in keys.for_header(&header) {
        let error = match jsonwebtoken::decode(token, key, &rules) {
            Ok(decoded) => return Ok(decoded.claims),
            Err(error) => error,
        };
        return Err(match error.kind() {
            ErrorKind::InvalidSignature => continue,
            ErrorKind::ExpiredSignature => Refusal::Expired,
            ErrorKind::ImmatureSignature => Refusal::Early,
            ErrorKind::InvalidIssuer => Refusal::OtherIssuer,
            ErrorKind::InvalidAudience => Refusal::OtherAudience,
            ErrorKind::MissingRequiredClaim(_) | ErrorKind::InvalidClaimFormat(_) => {
                Refusal::BadClaims
            }
            _ => Refusal::NotSigned,
        });
    }
    Err(Refusal::UnknownKey)
}

/// The claim of exactly that name, or else the one that its dots lead to. It may be a list, or one name.
fn roles<'a>(claims: &'a Value, name: &str) -> &'a [Value] {
    let nested = || name.split('.').try_fold(claims, |outer, part| outer.get(part));
    match claims.get(name).or_else(nested) {
        Some(Value::Array(all)) => all,
        one => one.map(std::slice::from_ref).unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests;
