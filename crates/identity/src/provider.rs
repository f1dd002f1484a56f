//! An identity provider, and the thread that keeps its keys at hand.
//!
//! A token whose key is known costs no request, so logins go on while the provider is down.

use std::sync::Arc;
use std::time::{Duration, Instant};

use reqwest::Client;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use url::Url;

use crate::endpoints::{self, Endpoints, FetchError, fetch};
use crate::keys::Keys;
use crate::token::{self, Expected};
use crate::{Oidc, Refusal, Subject};

/// A key that the provider has withdrawn is good for at most this long, and one fetch.
const FETCH_EVERY: Duration = Duration::from_secs(20);
/// Strangers can ask for a fetch, with a token that names a new key. This spares the provider.
const LEAST_GAP: Duration = Duration::from_millis(500);
/// How long such a token waits for that fetch.
const MOST_WAIT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum ProviderError {
    #[error("in [oidc], `issuer` must be a URL with https, unless its host is on loopback")]
    Issuer,
    #[error("in [oidc], `audience`, `role_claim` and `console_client_id` cannot be empty")]
    Empty,
    #[error("cannot prepare to ask the identity provider: {0}")]
    Client(#[from] reqwest::Error),
    #[error("cannot start a thread for the identity provider: {0}")]
    Thread(#[from] std::io::Error),
}

/// Dropping it ends its thread.
pub struct Provider {
    pub(crate) settings: Oidc,
    pub(crate) client: Client,
    known: watch::Receiver<Known>,
    wishes: mpsc::Sender<()>,
}

#[derive(Clone, Default)]
pub(crate) struct Known {
    /// These two are from the last fetch that succeeded.
    keys: Arc<Keys>,
    pub endpoints: Option<Arc<Endpoints>>,
    /// When the last fetch began, whatever became of it.
    asked: Option<Instant>,
    has_failed: bool,
}

impl Provider {
    /// It does not wait for the provider, which may be down.
    pub fn start(settings: Oidc) -> Result<Self, ProviderError> {
        let issuer = Url::parse(&settings.issuer).ok().filter(|it| endpoints::is_safe(it, it));
        let names = [&settings.audience, &settings.role_claim];
        if names.into_iter().chain(&settings.console_client_id).any(String::is_empty) {
            return Err(ProviderError::Empty);
        }
        let client = endpoints::client(&issuer.ok_or(ProviderError::Issuer)?)?;
        let ((publisher, known), (wishes, wished)) =
            (watch::channel(Known::default()), mpsc::channel(1));
        let following = follow(client.clone(), settings.clone(), publisher, wished);
        let runtime = tokio::runtime::Builder::new_current_thread();
        std::thread::Builder::new().name("db-identity".into()).spawn(move || {
            match { runtime }.enable_all().build() {
                Ok(runtime) => runtime.block_on(following),
                Err(error) => tracing::error!(%error, "cannot follow the identity provider"),
            }
        })?;
        Ok(Self { settings, client, known, wishes })
    }

    pub fn settings(&self) -> &Oidc {
        &self.settings
    }

    /// Judges the token of a SQL client that wants to log in as `role`.
    pub async fn judge(&self, token: &[u8], role: &str) -> Result<Subject, Refusal> {
        self.judge_as(token, Expected { role, audience: &self.settings.audience, nonce: None })
            .await
    }

    pub(crate) async fn judge_as(
        &self,
        token: &[u8],
        expected: Expected<'_>,
    ) -> Result<Subject, Refusal> {
        let judge = |known: &Known| token::judge(token, &known.keys, &self.settings, expected);
        match judge(&self.known()) {
            Err(Refusal::UnknownKey) => judge(&self.afresh().await.ok_or(Refusal::KeysOutOfReach)?),
            verdict => verdict,
        }
    }

    pub(crate) fn known(&self) -> Known {
        self.known.borrow().clone()
    }

    /// What a fetch finds that begins from now on. All who wait together share one.
    pub(crate) async fn afresh(&self) -> Option<Known> {
        let (now, mut known) = (Some(Instant::now()), self.known.clone());
        // If the channel is full, a fetch has been wished for already, and has not begun.
        _ = self.wishes.try_send(());
        let fresh = timeout(MOST_WAIT, known.wait_for(|it| it.asked >= now)).await.ok()?.ok()?;
        (!fresh.has_failed).then(|| fresh.clone())
    }
}

async fn follow(
    client: Client,
    settings: Oidc,
    publisher: watch::Sender<Known>,
    mut wished: mpsc::Receiver<()>,
) {
    let (issuer, mut last_problem) = (&settings.issuer, None);
    loop {
        let asked = Some(Instant::now());
        let problem = match ask(&client, &settings).await {
            Ok((endpoints, keys)) => {
                let problem = keys.is_empty().then(|| "it has no key for signatures".to_owned());
                let (keys, endpoints) = (keys.into(), Some(endpoints.into()));
                publisher.send_replace(Known { keys, endpoints, asked, has_failed: false });
                problem
            }
            Err(error) => {
                publisher.send_modify(|known| (known.asked, known.has_failed) = (asked, true));
                Some(error.to_string())
            }
        };
        match &problem {
            _ if problem == last_problem => {}
            Some(problem) => tracing::warn!(issuer, problem, "cannot use the identity provider"),
            None => tracing::info!(issuer, "the identity provider answers again"),
        }
        last_problem = problem;
        sleep(LEAST_GAP).await;
        if timeout(FETCH_EVERY, wished.recv()).await == Ok(None) {
            return;
        }
    }
}

async fn ask(client: &Client, settings: &Oidc) -> Result<(Endpoints, Keys), FetchError> {
    let endpoints = Endpoints::discover(client, settings).await?;
    let keys = fetch(client.get(endpoints.keys.clone())).await?;
    Ok((endpoints, Keys::from_set(keys)))
}
