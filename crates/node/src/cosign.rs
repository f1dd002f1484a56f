//! One projection asks another to sign a console's receipt.
//!
//! The request carries a pass, which anyone who has ever held a projection's files could make. So
//! it travels only between today's projections, each proven by its key.

use std::time::Duration;

use daybook_cluster::frame::{self, MAX_FRAME_BYTES};
use daybook_cluster::handshake::{self, Connection};
use daybook_cluster::{Lane, Membership, Peer};
use tokio::time::timeout;

use crate::Node;
use crate::node::Role;
use crate::survey::Cause;

/// Above what the console takes from a browser.
const MAX_REQUEST_BYTES: usize = 16 << 20;
const REQUEST_LIMIT: Duration = Duration::from_secs(30);

/// A receipt, or why there is none.
type Reply = Result<String, String>;

pub(crate) async fn ask(membership: &Membership, peer: Peer, json: &[u8]) -> Result<String, Cause> {
    let mut stream = handshake::dial(membership, peer, Lane::Cosign).await?.stream;
    frame::send(&mut stream, &json).await?;
    Ok(frame::receive::<Reply>(&mut stream, MAX_FRAME_BYTES).await??)
}

pub(crate) async fn serve(node: &Node, connection: Connection) {
    let Connection { peer, certificate, mut stream, .. } = connection;
    let (Peer::Projection(_), Role::Projection(handle)) = (peer, &node.role) else { return };
    let request = frame::receive::<Vec<u8>>(&mut stream, MAX_REQUEST_BYTES);
    let Ok(Ok(json)) = timeout(REQUEST_LIMIT, request).await else { return };
    // Its key may be revoked at any time after the handshake.
    let vouch = || node.membership.vouch(peer, &certificate).map_err(|error| error.to_string());
    let answer = async {
        vouch()?;
        let signed = daybook_console::cosign(&handle.engine, &json).await;
        vouch().and(signed.map_err(|error| error.message.to_string()))
    };
    let reply: Reply = answer.await;
    _ = frame::send(&mut stream, &reply).await;
}
