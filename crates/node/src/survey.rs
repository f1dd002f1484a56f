//! Every node's report, gathered at once. It needs `cluster.toml` and no key.

use std::time::Duration;

use axum::body::Bytes;
use daybook_cluster::{Address, Member, Peer, Roster, handshake};
use daybook_format::ClusterId;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use crate::report::{LogReport, Process, Report, RoleReport};

/// A node that takes longer than this counts as down.
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
const MAX_PAGE_BYTES: usize = 1 << 20;

pub(crate) type Cause = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub nodes: Vec<Report>,
}

impl Survey {
    pub async fn take(cluster: ClusterId, roster: &Roster) -> Self {
        let mut nodes = join_all(roster.node.iter().map(|member| ask(cluster, member))).await;
        // A deposed leader may not know it yet.
        let newest = nodes.iter().filter_map(|node| node.log()?.term).max();
        for node in &mut nodes {
            if let RoleReport::Log(log) = &mut node.role {
                log.leader &= log.term == newest;
            }
        }
        Self { nodes }
    }

    pub fn node(&self, name: Peer) -> Option<&Report> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn logs(&self) -> impl Iterator<Item = (&Report, &LogReport)> {
        self.nodes.iter().filter_map(|node| Some((node, node.log()?)))
    }

    pub fn leader(&self) -> Option<Peer> {
        self.logs().find(|(_, log)| log.leader).map(|(node, _)| node.name)
    }

    /// The highest that any log replica knows of.
    pub fn commit_position(&self) -> Option<u64> {
        self.logs().filter_map(|(_, log)| log.commit_position).max()
    }

    /// Whether a node may be relied on while another is away. A log replica's own word is not
    /// enough: it does not know that its peers refuse it, or how far behind it is.
    pub fn is_sound(&self, node: &Report) -> bool {
        let vouches = |(leader, log): (&Report, &LogReport)| {
            let is_linked = |process: &Process| !process.unreachable.contains(&node.name);
            log.leader && log.sound.contains(&node.name) && leader.process.iter().all(is_linked)
        };
        node.is_serving()
            && node.log().is_none_or(|log| {
                !log.slow_disk && !log.doubted_witness && self.logs().any(vouches)
            })
    }

    /// How many log replicas besides `away` could commit together: they are sound, their clocks
    /// agree, and each has a link to the others.
    pub fn sound_without(&self, away: Peer) -> usize {
        let is_on_time =
            |name| !self.logs().any(|(_, log)| log.leader && log.wrong_clocks.contains(&name));
        let mut kept: Vec<_> = self.logs().map(|it| it.0).collect();
        kept.retain(|node| node.name != away && self.is_sound(node) && is_on_time(node.name));
        loop {
            let cuts = |node: &Report| kept.iter().filter(|it| is_cut(node, it)).count();
            match kept.iter().filter(|node| cuts(node) > 0).max_by_key(|node| cuts(node)) {
                Some(&worst) => kept.retain(|node| node.name != worst.name),
                None => return kept.len(),
            }
        }
    }

    /// Whether writes are taken, every node is sound, and that would outlast any one log replica.
    pub fn is_whole(&self) -> bool {
        let all = self.logs().count();
        let can_spare = |(away, _): (&Report, _)| {
            let has_source = |node: &Report| {
                self.logs().any(|(log, _)| log.name != away.name && !is_cut(node, log))
            };
            self.sound_without(away.name) > all / 2 && self.nodes.iter().all(has_source)
        };
        self.takes_writes()
            && self.nodes.iter().all(|node| self.is_sound(node))
            && (all < 3 || self.logs().all(can_spare))
    }

    /// Whether there is a leader that can date entries, and a projection through which to reach it.
    pub fn takes_writes(&self) -> bool {
        let serving_projection = |node: &Report| !node.name.is_log() && node.is_serving();
        self.logs().any(|(_, log)| log.leader && !log.clocks_disagree)
            && self.nodes.iter().any(serving_projection)
    }
}

/// Whether either says that it has no connection to the other.
fn is_cut(one: &Report, other: &Report) -> bool {
    let lacks =
        |a: &Report, b: &Report| a.process.iter().any(|it| it.unreachable.contains(&b.name));
    lacks(one, other) || lacks(other, one)
}

async fn ask(cluster: ClusterId, member: &Member) -> Report {
    let report = async {
        let report: Report = serde_json::from_slice(&get(&member.address, "/health").await?)
            .map_err(|_| "something else answers there")?;
        match &report.process {
            Some(process) if process.cluster != cluster.to_string() => {
                Err(format!("{} of cluster {} answers there", report.name, process.cluster))?
            }
            _ if report.name != member.name => Err(format!("{} answers there", report.name))?,
            _ => Ok::<_, Cause>(report),
        }
    };
    report.await.unwrap_or_else(|why| Report::down(member, why.to_string()))
}

/// The body of one of a node's pages, whatever its status.
pub async fn get(address: &Address, path: &str) -> Result<Bytes, Cause> {
    let page = async {
        let socket = handshake::connect(address).await.map_err(|error| error.kind().to_string())?;
        let request = Request::get(path).header(header::HOST, address.to_string());
        Ok(exchange(socket, request.body(Full::default())?, MAX_PAGE_BYTES).await?.1)
    };
    timeout(ANSWER_LIMIT, page).await.map_err(|_| format!("no answer in {ANSWER_LIMIT:?}"))?
}

/// One request on a new connection, and its whole answer.
async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: Request<Full<Bytes>>,
    max_bytes: usize,
) -> Result<(StatusCode, Bytes), Cause> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let (head, body) = sender.send_request(request).await?.into_parts();
    Ok((head.status, Limited::new(body, max_bytes).collect().await?.to_bytes()))
}
