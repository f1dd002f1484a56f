//! What the operator's commands ask of a node, one request at a time over mutual TLS.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use daybook_cluster::frame::{self, MAX_FRAME_BYTES};
use daybook_cluster::handshake::{self, HandshakeError, Stream};
use daybook_cluster::{ClusterError, Lane, Membership, Peer, Roster};
use daybook_format::LogId;
use daybook_format::protocol::{Answer, Query};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Node;
use crate::node::Role;

const REPLY_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
enum Request {
    Adopt(Roster),
    InstallCertificate(String),
    Query(Query),
    HandOver(LogId),
}

/// Only a query has an answer. An error is the node's reason, in words.
type Reply = Result<Option<Answer>, String>;

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error(transparent)]
    Connect(#[from] HandshakeError),
    #[error("the connection failed: {0}")]
    Lost(#[from] io::Error),
    #[error("it refused: {0}")]
    Refused(String),
}

/// The operator's connection to one node. After any error but a refusal, make a new one.
pub struct Control(Stream);

impl Control {
    /// `operator` is `Membership::load(home, Peer::Operator)`.
    pub async fn connect(operator: &Membership, node: Peer) -> Result<Self, ControlError> {
        Ok(Self(handshake::dial(operator, node, Lane::Bulk).await?.stream))
    }

    /// A node whose key the roster revokes winds down first, and may exit before it replies.
    pub async fn adopt(&mut self, roster: Roster) -> Result<(), ControlError> {
        self.ask(Request::Adopt(roster)).await.map(drop)
    }

    pub async fn install_certificate(&mut self, pem: String) -> Result<(), ControlError> {
        self.ask(Request::InstallCertificate(pem)).await.map(drop)
    }

    /// Asks a log replica about committed entries.
    pub async fn query(&mut self, query: Query) -> Result<Answer, ControlError> {
        Ok(self.ask(Request::Query(query)).await?.unwrap_or(Answer::Unavailable))
    }

    /// Asks the leader to pass the lead to `heir`. The reply does not wait for the outcome.
    pub async fn hand_over(&mut self, heir: LogId) -> Result<(), ControlError> {
        self.ask(Request::HandOver(heir)).await.map(drop)
    }

    async fn ask(&mut self, request: Request) -> Result<Option<Answer>, ControlError> {
        let exchange = async {
            frame::send(&mut self.0, &request).await?;
            frame::receive::<Reply>(&mut self.0, MAX_FRAME_BYTES).await
        };
        let reply = timeout(REPLY_LIMIT, exchange).await.map_err(io::Error::from)??;
        reply.map_err(ControlError::Refused)
    }
}

pub(crate) async fn serve(node: &Node, mut stream: Stream) {
    while let Ok(request) = frame::receive(&mut stream, MAX_FRAME_BYTES).await {
        let reply: Reply = match request {
            Request::Adopt(roster) => {
                // Once its peers hear of this roster, no verdict could reach this node's clients.
                if node.membership.is_dismissed_by(&roster) {
                    node.wind_down().await;
                }
                change(node, |me| me.adopt(roster)).await
            }
            Request::InstallCertificate(pem) => {
                change(node, |me| me.install_certificate(pem)).await
            }
            Request::Query(query) => Ok(node.role.query(query).await),
            Request::HandOver(heir) => match &node.role {
                Role::Log(log) => {
                    log.hand_over_to(heir);
                    Ok(None)
                }
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
        };
        if frame::send(&mut stream, &reply).await.is_err() {
            return;
        }
    }
}

/// Syncs a file, so it runs beside the core.
async fn change(
    node: &Node,
    change: impl FnOnce(&Membership) -> Result<(), ClusterError> + Send + 'static,
) -> Reply {
    let membership = Arc::clone(&node.membership);
    let outcome = tokio::task::spawn_blocking(move || change(&membership)).await;
    outcome.map_err(|error| error.to_string())?.map(|()| None).map_err(|error| error.to_string())
}
