//! Logging in and out.
//!
//! The browser holds a random token and sends it as a bearer. A cookie would also go to every
//! other port of the host, and with requests that other sites forge.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use axum::{Extension, Json};
use daybook_session::{Engine, Pass};
use daybook_value::{Result, SqlError, SqlState};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::error::{Answer, Refusal};
use crate::{Console, Encrypted, Places, Surroundings};

pub const LIFETIME: Duration = Duration::from_secs(12 * 3600);
const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);
/// Past this, a new login ends the role's least recently used one. Each person who has signed on
/// to a role has as many.
const MAX_LOGINS_PER_ROLE: usize = 100;
/// Attempts that are waiting to be judged.
const MAX_ATTEMPTS: usize = 256;
const MAX_ATTEMPTS_PER_ADDRESS: usize = 32;
const MAX_CREDENTIAL_BYTES: usize = 10_000;
/// JSON may spell one byte with six.
pub const MAX_BODY_BYTES: usize = 7 * MAX_CREDENTIAL_BYTES;

/// Tokens are looked up by their hash, so the time that a lookup takes says nothing of them.
type TokenHash = [u8; 32];

struct Visit {
    role: String,
    pass: Pass,
    last_used: Instant,
}

pub struct Logins {
    visits: Mutex<HashMap<TokenHash, Visit>>,
    attempts: Places,
}

impl Default for Logins {
    fn default() -> Self {
        Self {
            visits: Mutex::default(),
            attempts: Places::new(MAX_ATTEMPTS, MAX_ATTEMPTS_PER_ADDRESS),
        }
    }
}

impl Logins {
    fn admit(&self, role: String, pass: Pass) -> String {
        let mut visits = self.visits.lock();
        visits.retain(|_, visit| visit.last_used.elapsed() < IDLE_LIMIT);
        let own =
            || visits.iter().filter(|(_, it)| it.role == role && it.pass.person() == pass.person());
        if own().count() >= MAX_LOGINS_PER_ROLE
            && let Some((&oldest, _)) = own().min_by_key(|(_, visit)| visit.last_used)
        {
            visits.remove(&oldest);
        }
        let token = hex::encode(rand::random::<[u8; 32]>());
        visits
            .insert(Sha256::digest(&token).into(), Visit { role, pass, last_used: Instant::now() });
        token
    }

    /// A request that a page makes by itself is not a sign that anybody is there.
    pub fn pass(&self, headers: &HeaderMap, is_use: bool) -> Result<Pass> {
        let mut visits = self.visits.lock();
        let visit = visits.get_mut(&token_hash(headers));
        let visit =
            visit.filter(|visit| visit.last_used.elapsed() < IDLE_LIMIT).ok_or_else(|| {
                let message = "this login has ended; log in again";
                SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
            })?;
        if is_use {
            visit.last_used = Instant::now();
        }
        Ok(visit.pass.clone())
    }
}

fn token_hash(headers: &HeaderMap) -> TokenHash {
    let value = headers.get(header::AUTHORIZATION);
    let token = value.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    Sha256::digest(token.unwrap_or_default()).into()
}

/// Whoever sent a request, who must have logged in.
pub struct Visitor(pub Pass);

impl<S: Surroundings> FromRequestParts<Arc<Console<S>>> for Visitor {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, console: &Arc<Console<S>>) -> Answer<Self> {
        Ok(Self(console.logins.pass(&parts.headers, true)?))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    role: String,
    password: String,
}

pub async fn log_in<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Extension(from): Extension<Encrypted>,
    Json(credentials): Json<Credentials>,
) -> Answer<Json<Value>> {
    let (engine, role) = (console.engine.clone(), credentials.role.clone());
    attempt(console, from, role, async move { judge(&engine, credentials, from).await }).await
}

/// Runs `judging` if there is a place for it, and gives the browser a token for its pass.
pub async fn attempt<S: Surroundings>(
    console: Arc<Console<S>>,
    from: Encrypted,
    role: String,
    judging: impl Future<Output = Result<Pass>> + Send + 'static,
) -> Answer<Json<Value>> {
    // A task of its own, so that hanging up does not free its place before it has been judged.
    let attempt = tokio::spawn(async move {
        let _place = console.logins.attempts.take(from.peer.ip()).ok_or_else(|| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "too many logins at once; try again")
        })?;
        let pass = judging.await?;
        let person = pass.person().map(str::to_owned);
        Ok(Json(json!({ "token": console.logins.admit(role, pass), "person": person })))
    });
    attempt.await.map_err(|error| SqlError::internal(error.to_string()))?
}

async fn judge(engine: &Engine, credentials: Credentials, from: Encrypted) -> Result<Pass> {
    let Credentials { role, password } = credentials;
    if role.len() + password.len() > MAX_CREDENTIAL_BYTES {
        let message = format!("a role and its password may take {MAX_CREDENTIAL_BYTES} bytes");
        return Err(SqlError::limit(message));
    }
    let login = engine.begin_login(&role, Some(from.peer)).await?;
    let verifier = login.verifier().clone();
    let fits = tokio::task::spawn_blocking(move || verifier.fits(&password)).await;
    let (login, ()) = login.judge(|| fits.unwrap_or(false).then_some(())).await?;
    login.into_pass(LIFETIME).await
}

pub async fn log_out<S: Surroundings>(State(console): State<Arc<Console<S>>>, headers: HeaderMap) {
    console.logins.visits.lock().remove(&token_hash(&headers));
}
