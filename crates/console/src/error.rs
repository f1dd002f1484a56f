//! A refusal, as the pages are told it.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use daybook_value::SqlError;
use serde_json::json;

use crate::times::Unclear;

pub enum Refusal {
    Sql(SqlError),
    Unclear(Unclear),
}

pub type Answer<T> = Result<T, Refusal>;

impl From<SqlError> for Refusal {
    fn from(error: SqlError) -> Self {
        Self::Sql(error)
    }
}

impl From<Unclear> for Refusal {
    fn from(unclear: Unclear) -> Self {
        Self::Unclear(unclear)
    }
}

/// For someone who writes no SQL. The server's own message follows it.
fn in_plain_words(code: &str) -> Option<&'static str> {
    Some(match code {
        "28P01" => "The role or the password is wrong.",
        "42501" => "Your role may not see this. An administrator can grant it.",
        "42P01" | "42703" => "That table or column did not exist at the position shown.",
        "22P02" | "22003" | "22007" | "22008" => "That value does not suit the column.",
        "57014" => "This took too long, and was stopped. Ask for less.",
        "YD003" | "57P03" => "The cluster is busy or out of reach. Try again in a moment.",
        _ => return None,
    })
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let error = match self {
            Self::Sql(error) => error,
            Self::Unclear(unclear) => {
                return (StatusCode::BAD_REQUEST, Json(unclear)).into_response();
            }
        };
        let code = error.code.as_str();
        let status = match (&code[..2], code) {
            ("28", _) => StatusCode::UNAUTHORIZED,
            (_, "42501") => StatusCode::FORBIDDEN,
            ("53" | "57", _) | (_, "YD003") => StatusCode::SERVICE_UNAVAILABLE,
            ("58" | "XX", _) => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        };
        let (plain, message, hint) = (in_plain_words(code), &error.message, &error.hint);
        let body = json!({ "code": code, "plain": plain, "message": message, "hint": hint });
        (status, Extension(error), Json(body)).into_response()
    }
}
