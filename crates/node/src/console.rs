//! What the web console is told of the cluster around its projection.

use std::sync::Arc;
use std::time::Duration;

use daybook_cluster::Peer;
use daybook_console::Surroundings;
use daybook_identity::Provider;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::advice::{advise, all_clear, start_command};
use crate::node::Role;
use crate::{Node, Survey, cosign, sites};

/// Beyond the time that the query itself may take.
const COSIGN_MARGIN: Duration = Duration::from_secs(30);

pub(crate) struct Outlook(pub Arc<Node>);

impl Surroundings for Outlook {
    fn address(&self) -> String {
        self.0.address.to_string()
    }

    fn provider(&self) -> Option<Arc<Provider>> {
        match &self.0.role {
            Role::Log(_) => None,
            Role::Projection(handle) => handle.certificate.provider(),
        }
    }

    async fn health(&self) -> Value {
        let roster = self.0.membership.roster();
        let survey = Survey::take(self.0.membership.cluster(), &roster).await;
        let (advice, all_clear) = (advise(&survey, roster.generation), all_clear(&survey));
        let me = self.0.membership.me();
        let others = (roster.node.iter())
            .filter(|it| matches!(it.name, Peer::Projection(_)) && it.name != me)
            .map(|it| json!({ "name": it.name, "address": it.address.to_string() }));
        let server =
            json!({ "name": me, "start": start_command(me), "others": Vec::from_iter(others) });
        json!({
            "advice": advice,
            "all_clear": all_clear,
            "site_warnings": sites::warnings(&roster),
            "preference": sites::preference(&roster),
            "nodes": sites::with_sites(&survey, &roster),
            "server": server,
        })
    }

    fn peers(&self) -> Vec<String> {
        let (membership, connected) = (&self.0.membership, self.0.network.connected());
        let mut peers: Vec<_> = membership.roster().projections().map(Peer::Projection).collect();
        peers.retain(|peer| *peer != membership.me());
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| !connected.contains(peer));
        peers.iter().map(Peer::to_string).collect()
    }

    async fn ask(&self, peer: &str, json: Vec<u8>) -> Result<String, String> {
        let membership = &self.0.membership;
        let limit = Duration::from_secs(membership.first_config().settings.query_limit_seconds);
        let name = peer.parse().map_err(|_| "it is not a node's name")?;
        let asking = cosign::ask(membership, name, &json);
        let answer = timeout(limit + COSIGN_MARGIN, asking).await.map_err(|_| "no answer")?;
        answer.map_err(|why| why.to_string())
    }
}
