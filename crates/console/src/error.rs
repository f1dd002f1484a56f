//! A refusal, as the pages are told it.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use daybook_value::SqlError;
use serde_json::json;

pub struct Refusal(pub SqlError);

pub type Answer<T> = Result<T, Refusal>;

impl From<SqlError> for Refusal {
    fn from(error: SqlError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (error, code) = (&self.0, self.0.code.as_str());
        let status = match (&code[..2], code) {
            ("28", _) => StatusCode::UNAUTHORIZED,
            (_, "42501") => StatusCode::FORBIDDEN,
            ("53" | "57", _) | (_, "YD003") => StatusCode::SERVICE_UNAVAILABLE,
            ("58" | "XX", _) => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        };
        let body = json!({ "code": code, "message": error.message, "hint": error.hint });
        (status, Json(body)).into_response()
    }
}
