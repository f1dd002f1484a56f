//! Requests to the identity provider. They go only where its discovery document says.

use std::error::Error;
use std::time::Duration;

use reqwest::{Client, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::{Host, Url};

use crate::Oidc;

const TIME_LIMIT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: usize = 1 << 20;

/// It never has an answer's body, which may hold a token.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error("{}", with_causes(.0))]
    Request(#[from] reqwest::Error),
    #[error("it answers with the status {0}")]
    Status(reqwest::StatusCode),
    #[error("its answer is not the JSON that OIDC asks for, or has over 1 MiB")]
    Unreadable,
    #[error("it calls itself {0:?}, and `issuer` must be exactly that")]
    OtherIssuer(String),
    #[error("it names an endpoint without HTTPS")]
    Insecure,
}

fn with_causes(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

pub struct Endpoints {
    pub keys: Url,
    /// Where browsers sign on, and where their codes are exchanged.
    pub sign_on: Option<(Url, Url)>,
}

#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    jwks_uri: String,
    authorization_endpoint: Option<String>,
    token_endpoint: Option<String>,
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

/// Whether nobody on the network can read or alter what goes there. An issuer on another machine
/// cannot send a projection to its own loopback without TLS.
pub fn is_safe(url: &Url, issuer: &Url) -> bool {
    url.scheme() == "https" || url.scheme() == "http" && is_loopback(url) && is_loopback(issuer)
}

pub fn client(issuer: &Url) -> reqwest::Result<Client> {
    // It fails only if there already is one.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let _installed = rustls::crypto::ring::default_provider().install_default();
    // A kept connection would belong to the runtime that opened it, and several use this client.
    let builder = Client::builder()
        .pool_max_idle_per_host(0)
        .redirect(reqwest::redirect::Policy::none())
        .timeout(TIME_LIMIT);
    if is_loopback(issuer) { builder.no_proxy().build() } else { builder.build() }
}

pub async fn fetch<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, FetchError> {
    let (mut response, mut body) = (request.send().await?, Vec::new());
    if !response.status().is_success() {
        return Err(FetchError::Status(response.status()));
    }
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_ANSWER_BYTES {
            return Err(FetchError::Unreadable);
        }
    }
    serde_json::from_slice(&body).map_err(|_| FetchError::Unreadable)
}

impl Endpoints {
    pub async fn discover(client: &Client, settings: &Oidc) -> Result<Self, FetchError> {
        Self::named_in(fetch(client.get(settings.discovery_url())).await?, &settings.issuer)
    }

    fn named_in(found: Discovery, issuer: &str) -> Result<Self, FetchError> {
        if found.issuer != issuer {
            return Err(FetchError::OtherIssuer(found.issuer));
        }
        let parse = |text: &str| Url::parse(text).map_err(|_| FetchError::Unreadable);
        let checked = |text: &str| match parse(text)? {
            url if is_safe(&url, &parse(issuer)?) => Ok(url),
            _ => Err(FetchError::Insecure),
        };
        let sign_on = match found.authorization_endpoint.zip(found.token_endpoint) {
            Some((start, exchange)) => Some((checked(&start)?, checked(&exchange)?)),
            None => None,
        };
        Ok(Self { keys: checked(&found.jwks_uri)?, sign_on })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_issuer_on_loopback_may_do_without_tls() {
        let accepts = |issuer: &str, keys: &str| {
            let found = Discovery {
                issuer: issuer.into(),
                jwks_uri: keys.into(),
                authorization_endpoint: None,
                token_endpoint: None,
            };
            Endpoints::named_in(found, issuer).is_ok()
        };
        assert!(accepts("https://id.example", "https://keys.example/"));
        assert!(accepts("http://[::1]:9", "http://localhost:9/keys"));
        assert!(!accepts("https://id.example", "http://id.example/keys"));
        assert!(!accepts("https://id.example", "http://127.0.0.1/keys"));
        assert!(!accepts("http://127.0.0.1", "http://localhost.example/keys"));
        assert!(!accepts("http://127.0.0.1", "file:///keys"));
    }
}
