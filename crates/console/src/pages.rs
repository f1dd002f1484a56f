//! The files that a browser loads, and what every response is sent with.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;

use crate::{Console, Encrypted, Surroundings};

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, media type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ("/api.js", SCRIPT, include_str!("../assets/api.js")),
    ("/clock.js", SCRIPT, include_str!("../assets/clock.js")),
    ("/cluster.js", SCRIPT, include_str!("../assets/cluster.js")),
    ("/dom.js", SCRIPT, include_str!("../assets/dom.js")),
    ("/drafts.js", SCRIPT, include_str!("../assets/drafts.js")),
    ("/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/place.js", SCRIPT, include_str!("../assets/place.js")),
    ("/query.js", SCRIPT, include_str!("../assets/query.js")),
    ("/readers.js", SCRIPT, include_str!("../assets/readers.js")),
    ("/records.js", SCRIPT, include_str!("../assets/records.js")),
    ("/results.js", SCRIPT, include_str!("../assets/results.js")),
    ("/search.js", SCRIPT, include_str!("../assets/search.js")),
    ("/timeline.js", SCRIPT, include_str!("../assets/timeline.js")),
];

/// With Trusted Types required and no policy allowed, the browser refuses to parse any text as
/// HTML, whatever the scripts do.
const HEADERS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types 'none'",
    ),
    ("cache-control", "no-store"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
];

pub fn routes<State: Clone + Send + Sync + 'static>() -> Router<State> {
    FILES.iter().fold(Router::new(), |routes, &(path, kind, text)| {
        routes.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    })
}

pub async fn guard<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match request.extensions().get::<Encrypted>() {
        Some(_) => next.run(request).await,
        None if request.method() == Method::GET => {
            let secure = format!("https://{}/", console.surroundings.address());
            Redirect::temporary(&secure).into_response()
        }
        None => (StatusCode::FORBIDDEN, "The console needs https.\n").into_response(),
    };
    for (name, value) in HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
