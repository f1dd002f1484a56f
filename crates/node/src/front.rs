//! A node's one port. The first bytes of a connection say what it is for.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use daybook_cluster::handshake::{self, HandshakeError};
use daybook_cluster::{Address, Lane, Peer};
use daybook_console::Places;
use daybook_lock::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::descriptors::{Acceptor, Descriptors, Slot};
use crate::node::Role;
use crate::sniff::{Protocol, sniff};
use crate::{Node, control, cosign, http};

/// Thousands of clients may reconnect at once.
const BACKLOG: u32 = 8192;
const REFUSAL_LOG_GAP: Duration = Duration::from_secs(5);

/// Listens at the first of the host's addresses that this machine has.
pub async fn listen(address: &Address) -> io::Result<TcpListener> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for local in tokio::net::lookup_host((address.host(), address.port())).await? {
        outcome = bind(local);
        if !matches!(&outcome, Err(error) if error.kind() != io::ErrorKind::AddrInUse) {
            break;
        }
    }
    outcome
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

struct Front {
    node: Arc<Node>,
    routes: Router,
    http_places: Places,
    last_refusal: Mutex<Option<Instant>>,
}

pub(crate) async fn serve(listener: TcpListener, node: Arc<Node>) {
    let routes = http::routes(node.clone());
    let most = Descriptors::of_process().http;
    let http_places = Places::new(most, most / 2);
    let front = Arc::new(Front { node, routes, http_places, last_refusal: Mutex::new(None) });
    let acceptor = Acceptor::new(listener);
    loop {
        match acceptor.accept().await {
            Ok((socket, from, slot)) => drop(tokio::spawn(front.clone().route(socket, from, slot))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

impl Front {
    async fn route(self: Arc<Self>, socket: TcpStream, from: SocketAddr, slot: Slot) {
        let Some(protocol) = sniff(&socket).await else { return };
        _ = socket.set_nodelay(true);
        // Boxed, so that each connection is not as large as all of these.
        match protocol {
            Protocol::Member => Box::pin(self.member(socket, from)).await,
            Protocol::Http | Protocol::Https => {
                let Some(_place) = self.http_places.take(from.ip()) else { return };
                http::limit_stalls(&socket);
                match protocol {
                    Protocol::Http => Box::pin(http::plain(socket, self.routes.clone())).await,
                    _ => Box::pin(http::secure(socket, &self.node, self.routes.clone())).await,
                }
            }
            Protocol::Sql => {
                if let Role::Projection(projection) = &self.node.role {
                    projection.serve_sql(socket, slot);
                }
            }
        }
    }

    async fn member(&self, socket: TcpStream, from: SocketAddr) {
        match handshake::accept(&self.node.membership, socket).await {
            Ok(connection) if connection.lane == Lane::Cosign => {
                cosign::serve(&self.node, connection).await;
            }
            Ok(connection) if connection.peer == Peer::Operator => {
                control::serve(&self.node, connection.stream).await;
            }
            Ok(connection) => self.node.network.serve(connection).await,
            Err(HandshakeError::Unreachable(_)) => {}
            Err(reason) => {
                let mut last = self.last_refusal.lock();
                if last.is_none_or(|last| last.elapsed() > REFUSAL_LOG_GAP) {
                    *last = Some(Instant::now());
                    tracing::warn!(%from, %reason, "refused a node");
                }
            }
        }
    }
}
