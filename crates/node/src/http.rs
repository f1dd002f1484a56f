//! `/health` and `/metrics`. They show no secret and no record, and ask for no login.
//!
//! They answer with and without TLS. A projection adds the console, which needs [`Encrypted`].

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::map_request;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use daybook_console::Encrypted;
use futures_util::StreamExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Duration, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::console::Outlook;
use crate::node::Role;
use crate::report::NodeState;
use crate::{Node, metrics};

const TLS_LIMIT: Duration = Duration::from_secs(10);
/// How long a request's body may take, and how long a client may take none of an answer.
const STALL_LIMIT: Duration = Duration::from_secs(25);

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
        .layer(map_request(limit_body))
}

/// A body that is late ends where it is, so that its request is refused.
async fn limit_body(request: Request) -> Request {
    request.map(|body| Body::from_stream(body.into_data_stream().take_until(sleep(STALL_LIMIT))))
}

/// Has the kernel end a connection whose client takes none of what is sent.
pub(crate) fn limit_stalls(socket: &TcpStream) {
    // It fails only for a socket that has been reset.
    _ = sockopt::set_tcp_user_timeout(socket, STALL_LIMIT.as_millis() as u32);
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
    let acceptor = TlsAcceptor::from(match &node.role {
        Role::Log(_) => node.membership.credentials().web.clone(),
        Role::Projection(handle) => handle.certificate.for_web(),
    });
    if let Ok(peer) = socket.peer_addr()
        && let Ok(Ok(stream)) = timeout(TLS_LIMIT, acceptor.accept(socket)).await
    {
        plain(stream, routes.layer(Extension(Encrypted { peer }))).await;
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_whose_body_never_ends_is_refused_and_its_connection_closed() {
        let route = post(async |Json(number): Json<[u8; 1]>| Json(number));
        let routes = Router::new().route("/", route).layer(map_request(limit_body));
        let ((mut client, server), mut answer) = (tokio::io::duplex(4096), String::new());
        tokio::spawn(plain(server, routes));
        let request =
            "POST / HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length: 3\r\n\r\n[1";
        client.write_all(request.as_bytes()).await.unwrap();
        timeout(STALL_LIMIT * 2, client.read_to_string(&mut answer)).await.unwrap().unwrap();
        assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
    }
}
