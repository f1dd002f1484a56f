use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use ring::hmac;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::json;

use super::*;

const SECRET: &[u8] = b"a secret that the provider should not have published";

fn key_pair(seed: u8) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
}

fn public_key(seed: u8, more: Value) -> Value {
    let x = BASE64.encode(key_pair(seed).public_key());
    merged(json!({ "kty": "OKP", "crv": "Ed25519", "x": x, "kid": seed.to_string() }), more)
}

/// A null removes its member.
fn merged(mut base: Value, changes: Value) -> Value {
    let members = base.as_object_mut().unwrap();
    members.extend(changes.as_object().unwrap().clone());
    members.retain(|_, value| !value.is_null());
    base
}

fn now() -> u64 {
    jsonwebtoken::get_current_timestamp()
}

fn unsigned(header: Value, changes: Value) -> String {
    let usual = json!({
        "iss": "https://id.example", "aud": "daybook", "sub": "ana", "exp": now() + 600,
        "groups": ["staff", "pharmacists"],
    });
    [header, merged(usual, changes)].map(|it| BASE64.encode(it.to_string())).join(".")
}

fn signed(seed: u8, header: Value, changes: Value) -> String {
    let text = unsigned(merged(json!({ "alg": "EdDSA" }), header), changes);
    format!("{text}.{}", BASE64.encode(key_pair(seed).sign(text.as_bytes())))
}

fn with(changes: Value) -> String {
    signed(1, json!({ "kid": "1" }), changes)
}

fn judge_by(role_claim: &str, nonce: Option<&str>, token: &str) -> Result<String, Refusal> {
    let keys = json!({ "keys": [
        "not a key",
        { "kty": "future" },
        { "kty": "oct", "kid": "shared", "k": BASE64.encode(SECRET) },
        public_key(1, json!({ "use": "sig", "alg": "EdDSA" })),
        public_key(2, json!({})),
        public_key(3, json!({ "use": "enc" })),
        public_key(4, json!({ "alg": "ES256" })),
    ]});
    let keys = Keys::from_set(serde_json::from_value(keys).unwrap());
    let settings = Oidc {
        issuer: "https://id.example".into(),
        audience: "daybook".into(),
        role_claim: role_claim.into(),
        console_client_id: None,
        scope: None,
    };
    let expected = Expected { role: "pharmacists", audience: "daybook", nonce };
    judge(token.as_bytes(), &keys, &settings, expected).map(|subject| subject.name)
}

fn verdict(token: &str) -> Result<String, Refusal> {
    judge_by("groups", None, token)
}

#[test]
fn a_good_token_names_its_subject() {
    for token in [
        with(json!({})),
        with(json!({ "groups": "pharmacists", "aud": ["other", "daybook"] })),
        with(json!({ "exp": now() - 10, "nbf": now() + 50 })),
        with(json!({ "exp": u64::MAX / 2 })),
        signed(2, json!({}), json!({})),
        format!("\u{feff}{}\r\n", with(json!({}))),
    ] {
        assert_eq!(verdict(&token), Ok("ana".into()), "{token}");
    }
}

#[test]
fn each_claim_is_checked() {
    for (changes, refusal) in [
        (json!({ "exp": now() - 61 }), Refusal::Expired),
        (json!({ "nbf": now() + 600 }), Refusal::Early),
        (json!({ "iss": "https://id.example/" }), Refusal::OtherIssuer),
        (json!({ "aud": "daybook-console" }), Refusal::OtherAudience),
        (json!({ "aud": [] }), Refusal::OtherAudience),
        (json!({ "iss": null }), Refusal::BadClaims),
        (json!({ "aud": null }), Refusal::BadClaims),
        (json!({ "exp": null }), Refusal::BadClaims),
        (json!({ "sub": null }), Refusal::BadClaims),
        (json!({ "sub": "" }), Refusal::BadSubject),
        (json!({ "sub": "ana\0bo" }), Refusal::BadSubject),
        (json!({ "sub": "a".repeat(257) }), Refusal::BadSubject),
        (json!({ "groups": null }), Refusal::OtherRole),
        (json!({ "groups": ["Pharmacists", "pharmacists "] }), Refusal::OtherRole),
        (json!({ "groups": "staff pharmacists" }), Refusal::OtherRole),
        (json!({ "padding": "a".repeat(MAX_TOKEN_BYTES) }), Refusal::TooLong),
    ] {
        assert_eq!(verdict(&with(changes.clone())), Err(refusal), "{changes}");
    }
}

#[test]
fn only_a_published_signing_key_counts() {
    let shared = unsigned(json!({ "alg": "HS256", "kid": "shared" }), json!({}));
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, SECRET), shared.as_bytes());
    let good = with(json!({}));
    let edited = unsigned(json!({ "alg": "EdDSA", "kid": "1" }), json!({ "sub": "bo" }));
    for (token, refusal) in [
        (String::new(), Refusal::NotSigned),
        ("correct horse".into(), Refusal::NotSigned),
        (unsigned(json!({ "alg": "none" }), json!({})) + ".", Refusal::NotSigned),
        (format!("{shared}.{}", BASE64.encode(tag)), Refusal::NotSigned),
        (signed(1, json!({ "crit": ["b64"] }), json!({})), Refusal::NotSigned),
        (format!("{edited}."), Refusal::UnknownKey),
        (format!("{edited}.{}", good.rsplit('.').next().unwrap()), Refusal::UnknownKey),
        (signed(2, json!({ "kid": "1" }), json!({})), Refusal::UnknownKey),
        (signed(3, json!({ "kid": "3" }), json!({})), Refusal::UnknownKey),
        (signed(4, json!({ "kid": "4" }), json!({})), Refusal::UnknownKey),
        (signed(9, json!({ "jwk": public_key(9, json!({})) }), json!({})), Refusal::UnknownKey),
    ] {
        assert_eq!(verdict(&token), Err(refusal), "{token}");
    }
}

#[test]
fn the_role_claim_may_be_nested_or_have_dots_in_its_name() {
    let roles = json!(["pharmacists"]);
    let token = with(json!({ "realm": { "roles": roles }, "https://a.example/roles": roles }));
    assert!(judge_by("realm.roles", None, &token).is_ok());
    assert!(judge_by("https://a.example/roles", None, &token).is_ok());
    assert_eq!(judge_by("realm", None, &token), Err(Refusal::OtherRole));
}

#[test]
fn a_sign_on_takes_only_its_own_token() {
    let judge = |changes| judge_by("groups", Some("mine"), &with(changes));
    assert!(judge(json!({ "nonce": "mine" })).is_ok());
    assert_eq!(judge(json!({ "nonce": "another" })), Err(Refusal::OtherSignOn));
    assert_eq!(judge(json!({})), Err(Refusal::OtherSignOn));
}
