//! Records the errors of requests that are more than one statement, or none.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use daybook_session::{Engine, Pass};
use daybook_value::SqlError;

use crate::error::Refusal;
use crate::{Console, Surroundings};

pub async fn layer<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    request: Request,
    next: Next,
) -> Response {
    let Ok(pass) = console.logins.pass(request.headers(), false) else {
        return next.run(request).await;
    };
    let (parts, body) = request.into_parts();
    let name = format!("POST {}", parts.uri.path());
    let body = match Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await {
        Ok(body) => body,
        Err(rejection) => return rejection.into_response(),
    };
    let mut response = next.run(Request::from_parts(parts, Body::from(body.clone()))).await;
    let Some(error) = response.extensions_mut().remove::<SqlError>() else { return response };
    let given = String::from_utf8_lossy(&body);
    Refusal::from(record(&console.engine, &pass, error, (&name, &given)).await).into_response()
}

/// Returns the error that the visitor may be given. A pass that opens no session has none to record it.
pub async fn record(
    engine: &Engine,
    pass: &Pass,
    error: SqlError,
    (name, given): (&str, &str),
) -> SqlError {
    match engine.resume(pass, &[]).await {
        Ok(mut session) => session.refuse_request(error, name, given).await,
        Err(_) => error,
    }
}
