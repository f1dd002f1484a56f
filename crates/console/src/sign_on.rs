//! Logging in through the company's identity provider.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use daybook_identity::{Departure, Provider, Refusal};
use daybook_value::{SqlError, SqlState};
use serde::Deserialize;
use serde_json::Value;

use crate::error::Answer;
use crate::logins::{self, LIFETIME};
use crate::{Console, Encrypted, Surroundings};

fn provider<S: Surroundings>(console: &Console<S>) -> Result<Arc<Provider>, Refusal> {
    let provider = console.surroundings.provider().ok_or(Refusal::NoProvider)?;
    provider.settings().console_client_id.as_ref().ok_or(Refusal::NoConsoleClient)?;
    Ok(provider)
}

pub async fn is_offered<S: Surroundings>(State(console): State<Arc<Console<S>>>) -> Json<bool> {
    Json(provider(&console).is_ok())
}

/// `back` is the address at which the visitor sees the console.
pub async fn begin<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Json(back): Json<String>,
) -> Answer<Json<Departure>> {
    let departure = async { provider(&console)?.begin_sign_on(&back).await }.await;
    Ok(Json(departure.map_err(|why| SqlError::new(SqlState::CANNOT_CONNECT_NOW, why.to_string()))?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Arrival {
    role: String,
    back: String,
    code: String,
    secret: String,
}

pub async fn finish<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Extension(from): Extension<Encrypted>,
    Json(Arrival { role, back, code, secret }): Json<Arrival>,
) -> Answer<Json<Value>> {
    logins::attempt(console.clone(), from, role.clone(), async move {
        let login = console.engine.begin_login(&role, Some(from.peer)).await?;
        let verdict =
            async { provider(&console)?.finish_sign_on(&back, (&code, &secret), &role).await }
                .await;
        let verdict = verdict.map(|subject| (subject.name, subject.expires));
        login.by_token(verdict).await?.into_pass(LIFETIME).await
    })
    .await
}
