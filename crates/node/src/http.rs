//! `/health` and `/metrics`. They show no secret and no record, and ask for no login.
//!
//! They answer with and without TLS. A projection adds the console, which needs [`Encrypted`].

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use daybook_console::Encrypted;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Duration, timeout};
use tokio_rustls::TlsAcceptor;

use crate::console::Outlook;
use crate::node::Role;
use crate::report::NodeState;
use crate::{Node, metrics};

const TLS_LIMIT: Duration = Duration::from_secs(10);

pub(crate) fn routes(node: Arc<Node>) -> Router {
    let console = match &node.role {
        Role::Log(_) => Router::new(),
        Role::Projection(handle) => {
            daybook_console::routes(handle.engine.clone(), Outlook(node.clone()))
        }
    };
    Router::new()
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .with_state(node)
        .merge(console)
}

async fn health(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let report = node.report();
    let serving = report.state == NodeState::Serving;
    (if serving { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(report))
}

async fn metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], metrics::render(&node))
}

pub(crate) async fn plain(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Router) {
    // The timer enables hyper's limit on how long a request's head may take.
    let mut server = http1::Builder::new();
    let server = server.timer(TokioTimer::new());
    _ = server.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await;
}

pub(crate) async fn secure(socket: TcpStream, node: &Node, routes: Router) {
    let acceptor = TlsAcceptor::from(node.membership.credentials().web.clone());
    if let Ok(peer) = socket.peer_addr()
        && let Ok(Ok(stream)) = timeout(TLS_LIMIT, acceptor.accept(socket)).await
    {
        plain(stream, routes.layer(Extension(Encrypted { peer }))).await;
    }
}
