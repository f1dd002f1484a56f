//! The web console. `docs/console.md` is the manual.
//!
//! The pages in `assets/` are compiled in, and ask for data by POST under `/api`. Each request
//! runs in a session of its own under the visitor's role, so privileges, limits and the read log
//! apply as they do to any client. Nothing here can write.

mod answers;
mod csv_file;
mod error;
mod holders;
mod logins;
mod moments;
mod pages;
mod places;
mod receipts;
mod refusals;
mod sign_on;
mod tables;
mod timeline;
mod timeline_csv;
mod times;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use daybook_identity::Provider;
use daybook_session::Engine;

use self::logins::Logins;
pub use self::places::{Place, Places};
pub use self::receipts::cosign;

/// The server puts this extension on every request that came over TLS.
#[derive(Clone, Copy, Debug)]
pub struct Encrypted {
    pub peer: SocketAddr,
}

/// What the console needs of the node that serves it.
pub trait Surroundings: Send + Sync + 'static {
    /// Where visitors reach this projection, as `host:port`.
    fn address(&self) -> String;

    /// The one whose tokens it takes now, if any.
    fn provider(&self) -> Option<Arc<Provider>>;

    /// What `daybook status --json` would print.
    fn health(&self) -> impl Future<Output = serde_json::Value> + Send;

    /// The names of the other projections, the likeliest to answer first.
    fn peers(&self) -> Vec<String>;

    /// Has a peer give this JSON to [`cosign`]. Returns its answer, or why there is none.
    fn ask(&self, peer: &str, json: Vec<u8>)
    -> impl Future<Output = Result<String, String>> + Send;
}

struct Console<S> {
    engine: Engine,
    surroundings: S,
    logins: Logins,
}

/// The console's routes. They refuse or redirect a request that lacks [`Encrypted`].
pub fn routes<S: Surroundings>(engine: Engine, surroundings: S) -> Router {
    let console = Arc::new(Console { engine, surroundings, logins: Logins::default() });
    let composed = Router::new()
        .route("/api/tables", post(tables::tables))
        .route("/api/moment", post(moments::moment))
        .route("/api/span", post(moments::span))
        .route("/api/timeline", post(timeline::timeline))
        .route("/api/timeline-csv", post(timeline_csv::csv))
        .route_layer(from_fn_with_state(Arc::clone(&console), refusals::layer));
    let for_strangers = Router::new()
        .route("/api/login", post(logins::log_in))
        .route("/api/sign-on/offered", post(sign_on::is_offered))
        .route("/api/sign-on/begin", post(sign_on::begin))
        .route("/api/sign-on/finish", post(sign_on::finish))
        .layer(DefaultBodyLimit::max(logins::MAX_BODY_BYTES));
    pages::routes()
        .merge(composed)
        .merge(for_strangers)
        .route("/api/logout", post(logins::log_out))
        .route("/api/query", post(answers::query))
        .route("/api/csv", post(answers::csv))
        .route("/api/health", post(answers::health))
        .route("/api/receipt", post(receipts::receipt))
        .route_layer(from_fn_with_state(Arc::clone(&console), pages::guard))
        .with_state(console)
}
