//! Signing on in a browser: OIDC's authorization code flow, with PKCE (RFC 7636).
//!
//! The browser's tab keeps one secret while it is away, so a stranger's request costs no memory
//! here. The provider's tokens come straight to the projection, and the tab never sees them.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use reqwest::header::CONTENT_TYPE;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use url::{Url, form_urlencoded};

use crate::endpoints::{FetchError, fetch};
use crate::token::Expected;
use crate::{Provider, Refusal, Subject};

/// What a tab needs to go to the provider, and to come back.
#[derive(Serialize)]
pub struct Departure {
    url: String,
    /// The tab must come back with this, or someone else has sent it there.
    state: String,
    /// PKCE's verifier. Without it, the code that the tab comes back with is useless.
    secret: String,
}

#[derive(Deserialize)]
struct Tokens {
    id_token: String,
}

fn hash(text: &str) -> String {
    BASE64.encode(digest(&SHA256, text.as_bytes()))
}

fn nonce_of(secret: &str) -> String {
    hash(&format!("nonce {secret}"))
}

impl Provider {
    /// `back` is the console's address. The provider accepts only those that it has been told of.
    pub async fn begin_sign_on(&self, back: &str) -> Result<Departure, Refusal> {
        let (client, (mut url, _)) = self.for_browsers().await?;
        let [state, secret] = rand::random::<[[u8; 32]; 2]>().map(|it| BASE64.encode(it));
        url.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", client),
            ("redirect_uri", back),
            ("scope", &self.settings.scopes()),
            ("state", &state),
            ("nonce", &nonce_of(&secret)),
            ("code_challenge", &hash(&secret)),
            ("code_challenge_method", "S256"),
        ]);
        Ok(Departure { url: url.into(), state, secret })
    }

    /// Exchanges the code that a tab has come back with, and judges the ID token for `role`.
    pub async fn finish_sign_on(
        &self,
        back: &str,
        (code, secret): (&str, &str),
        role: &str,
    ) -> Result<Subject, Refusal> {
        let (client, (_, url)) = self.for_browsers().await?;
        let form = form_urlencoded::Serializer::new(String::new())
            .extend_pairs([
                ("grant_type", "authorization_code"),
                ("client_id", client),
                ("redirect_uri", back),
                ("code", code),
                ("code_verifier", secret),
            ])
            .finish();
        let request =
            self.client.post(url).header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let Tokens { id_token } = fetch(request.body(form)).await.map_err(|error| {
            tracing::warn!(%error, "the identity provider gave no token for a sign-on");
            match error {
                FetchError::Request(_) => Refusal::ProviderOutOfReach,
                _ => Refusal::CodeRefused,
            }
        })?;
        let expected = Expected { role, audience: client, nonce: Some(&nonce_of(secret)) };
        self.judge_as(id_token.as_bytes(), expected).await
    }

    /// The console's id, and the two endpoints that it uses.
    async fn for_browsers(&self) -> Result<(&str, (Url, Url)), Refusal> {
        let client = self.settings.console_client_id.as_deref().ok_or(Refusal::NoConsoleClient)?;
        let endpoints = match self.known().endpoints {
            None => self.afresh().await.and_then(|it| it.endpoints),
            known => known,
        };
        Ok((
            client,
            endpoints.and_then(|it| it.sign_on.clone()).ok_or(Refusal::ProviderOutOfReach)?,
        ))
    }
}
