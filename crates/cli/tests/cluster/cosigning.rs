//! Who may ask a projection to sign for a console's visitor.

use std::io;

use daybook_cluster::handshake::{self, Stream};
use daybook_cluster::{Lane, Membership, frame};

use crate::harness::Cluster;

async fn dial(asker: &Membership) -> Option<Stream> {
    let dialled = handshake::dial(asker, "proj1".parse().unwrap(), Lane::Cosign).await;
    dialled.ok().map(|connection| connection.stream)
}

/// Why a request with no pass is refused.
async fn refusal(mut stream: Stream) -> io::Result<String> {
    frame::send(&mut stream, &&b"{}"[..]).await?;
    Ok(frame::receive::<Result<String, String>>(&mut stream, 1 << 20).await?.unwrap_err())
}

#[tokio::test]
async fn only_a_present_projection_has_its_request_read() {
    let cluster = Cluster::up(1, 2).await;
    let member = |name: &str| Membership::load(&cluster.home(), name.parse().unwrap()).unwrap();
    let (log, leaver) = (member("log1"), member("proj2"));
    assert!(refusal(dial(&leaver).await.unwrap()).await.unwrap().contains("missing field"));
    assert!(refusal(dial(&log).await.unwrap()).await.is_err());

    let opened_before = dial(&leaver).await.unwrap();
    cluster.run("member remove proj2").await;
    assert!(!refusal(opened_before).await.unwrap_or_default().contains("missing field"));
    assert!(dial(&leaver).await.is_none());
}
