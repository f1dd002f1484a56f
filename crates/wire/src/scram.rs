//! The server's side of SCRAM-SHA-256 and its channel-bound form (RFC 5802, RFC 7677).

use base64::prelude::{BASE64_STANDARD as BASE64, Engine as _};
use daybook_session::Verifier;
use daybook_value::Result;
use ring::{digest, hmac};
use subtle::ConstantTimeEq;

use crate::frontend::violation;

const PLAIN: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";

/// What to offer, best first.
pub fn mechanisms(end_point: Option<&[u8]>) -> &'static [&'static str] {
    if end_point.is_some() { &[BOUND, PLAIN] } else { &[PLAIN] }
}

/// An exchange that waits for the client's proof.
pub struct Exchange {
    verifier: Verifier,
    client_first_bare: String,
    server_first: String,
    /// What the client's last message must begin with: the channel binding and both nonces.
    expected: String,
}

impl Exchange {
    pub fn start(
        mechanism: &str,
        client_first: &str,
        end_point: Option<&[u8]>,
        verifier: Verifier,
        server_nonce: &str,
    ) -> Result<Self> {
        let malformed = || violation("malformed SCRAM message");
        let (flag, bare) = client_first.split_once(",,").ok_or_else(malformed)?;
        let binding = match (mechanism, flag, end_point) {
            (BOUND, "p=tls-server-end-point", Some(end_point)) => end_point,
            // "y" says that the client saw no offer to bind, so someone must have removed ours.
            (PLAIN, "n", _) | (PLAIN, "y", None) => &[],
            _ => return Err(violation("SCRAM channel binding negotiation failed")),
        };
        // As in PostgreSQL, the role is the one in the startup message, not the one named here.
        let mut attributes = bare.split(',');
        attributes.next().filter(|name| name.starts_with("n=")).ok_or_else(malformed)?;
        let client_nonce =
            attributes.next().and_then(|nonce| nonce.strip_prefix("r=")).ok_or_else(malformed)?;
        let nonce = format!("r={client_nonce}{server_nonce}");
        let salt = BASE64.encode(&verifier.salt);
        let binding = BASE64.encode([flag.as_bytes(), b",,", binding].concat());
        Ok(Self {
            client_first_bare: bare.to_owned(),
            server_first: format!("{nonce},s={salt},i={}", verifier.iterations),
            expected: format!("c={binding},{nonce}"),
            verifier,
        })
    }

    pub fn server_first(&self) -> &str {
        &self.server_first
    }

    /// The server's last message, or `None` unless the client has proved its password on this
    /// very channel.
    pub fn finish(&self, client_final: &str) -> Option<String> {
        let (without_proof, proof) = client_final.rsplit_once(",p=")?;
        let extensions = without_proof.strip_prefix(&self.expected)?;
        if !extensions.is_empty() && !extensions.starts_with(',') {
            return None;
        }
        let transcript = [&self.client_first_bare, &self.server_first, without_proof].join(",");
        let sign = |key| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), transcript.as_bytes());
        let mut client_key: [u8; 32] = BASE64.decode(proof).ok()?.try_into().ok()?;
        for (byte, mask) in client_key.iter_mut().zip(sign(&self.verifier.stored_key).as_ref()) {
            *byte ^= mask;
        }
        let stored_key = digest::digest(&digest::SHA256, &client_key);
        bool::from(stored_key.as_ref().ct_eq(&self.verifier.stored_key))
            .then(|| format!("v={}", BASE64.encode(sign(&self.verifier.server_key))))
    }
}

pub fn new_nonce() -> String {
    BASE64.encode(rand::random::<[u8; 18]>())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT_FIRST: &str = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    const SERVER_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const CLIENT_FINAL: &str = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                                p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    fn start(mechanism: &str, client_first: &str, server_nonce: &str) -> Result<Exchange> {
        let pencil = "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$\
            WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU=";
        let verifier = Verifier::parse(pencil).unwrap();
        Exchange::start(mechanism, client_first, Some(b"certificate"), verifier, server_nonce)
    }

    #[test]
    fn the_exchange_of_rfc_7677_succeeds() {
        let server_final = start(PLAIN, CLIENT_FIRST, SERVER_NONCE).unwrap().finish(CLIENT_FINAL);
        assert_eq!(server_final.unwrap(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    #[test]
    fn a_wrong_or_replayed_proof_fails() {
        let exchange = start(PLAIN, CLIENT_FIRST, SERVER_NONCE).unwrap();
        assert_eq!(exchange.finish(&CLIENT_FINAL.replace("p=d", "p=e")), None);
        assert_eq!(start(PLAIN, CLIENT_FIRST, "later").unwrap().finish(CLIENT_FINAL), None);
    }

    #[test]
    fn a_removed_offer_of_channel_binding_is_noticed() {
        assert!(start(PLAIN, "y,,n=,r=abc", SERVER_NONCE).is_err());
        assert!(start(BOUND, "n,,n=,r=abc", SERVER_NONCE).is_err());
    }
}
