//! What the operator's commands ask of a node, one request at a time over mutual TLS.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use daybook_archive::{Keyring, Settings};
use daybook_cluster::frame::{self, MAX_FRAME_BYTES};
use daybook_cluster::handshake::{self, HandshakeError, Stream};
use daybook_cluster::{ClusterError, KeyFile, Lane, Membership, Peer, Roster};
use daybook_destruction::{Refusal, State};
use daybook_format::excuse::Excuse;
use daybook_format::protocol::{Answer, Query};
use daybook_format::{ClusterVersion, LogId, Position};
use daybook_log::Account;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;

use crate::archiver::Change;
use crate::node::Role;
use crate::{Node, archiver};

/// A reply may take any time, so long as its bytes keep coming.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
enum Request {
    Adopt(Roster),
    InstallCertificate(String),
    Query(Query),
    HandOver(LogId),
    AskCommit,
    Leave(Roster),
    AskRosters,
    AskBackupKey,
    SetArchives(Box<Change>),
    AskSnapshot,
    CommitWitnessed,
    AskArchives,
    ProveArchives(Vec<String>, Position),
    HandOverNow(LogId),
    AskDestruction,
    AskAccount(Vec<Position>),
    Excuse(Excuse, String),
}

#[derive(Debug, Serialize, Deserialize)]
enum Outcome {
    Nothing,
    Answer(Answer),
    Commit(Position),
    /// The roster was refused for the one of this generation.
    OtherRoster(u64),
    Rosters(Vec<Roster>),
    Keys(Exposed),
    Archives(Option<Settings>, Position),
    Destruction(Box<State>),
    Account(Account),
}

/// What [`Keyring::expose`] gives.
#[derive(Serialize, Deserialize)]
struct Exposed(String);

impl fmt::Debug for Exposed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Exposed(..)")
    }
}

/// An error is the node's reason, in words.
type Reply = Result<Outcome, String>;

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error(transparent)]
    Connect(#[from] HandshakeError),
    #[error("the connection failed: {0}")]
    Lost(#[from] io::Error),
    #[error("it refused: {0}")]
    Refused(String),
    #[error("it has another list of members, of generation {0}")]
    OtherRoster(u64),
}

/// The operator's connection to one node. After any error but a refusal, make a new one.
pub struct Control(Stream, ClusterVersion);

impl Control {
    /// `operator` is `Membership::load(home, Peer::Operator)`.
    pub async fn connect(operator: &Membership, node: Peer) -> Result<Self, ControlError> {
        let connection = handshake::dial(operator, node, Lane::Bulk).await?;
        Ok(Self(connection.stream, connection.cluster_version))
    }

    /// As far as the node knew when this connection was made.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.1
    }

    /// A node whose key the roster revokes winds down first, and may exit before it replies.
    pub async fn adopt(&mut self, roster: Roster) -> Result<(), ControlError> {
        self.ask(Request::Adopt(roster)).await.map(drop)
    }

    /// Has a projection end its sessions, and commit every record of their reads. It then adopts
    /// `roster`, which dismisses it, even if the caller has gone. The connection ends.
    pub async fn leave(&mut self, roster: Roster) -> Result<(), ControlError> {
        self.ask(Request::Leave(roster)).await.map(drop)
    }

    /// The node's own list of members, and then the rivals of it that it has heard of.
    pub async fn rosters(&mut self) -> Result<Vec<Roster>, ControlError> {
        let outcome = self.ask(Request::AskRosters).await?;
        Ok(if let Outcome::Rosters(rosters) = outcome { rosters } else { Vec::new() })
    }

    pub async fn install_certificate(&mut self, pem: String) -> Result<(), ControlError> {
        self.ask(Request::InstallCertificate(pem)).await.map(drop)
    }

    /// Asks a log replica about committed entries.
    pub async fn query(&mut self, query: Query) -> Result<Answer, ControlError> {
        let outcome = self.ask(Request::Query(query)).await?;
        Ok(if let Outcome::Answer(answer) = outcome { answer } else { Answer::Unavailable })
    }

    /// At least every position that was acknowledged before this call. Only a leader that has
    /// committed in its term, and has since heard from a quorum, gives one.
    pub async fn fresh_commit(&mut self) -> Result<Option<Position>, ControlError> {
        let outcome = self.ask(Request::AskCommit).await?;
        Ok(if let Outcome::Commit(position) = outcome { Some(position) } else { None })
    }

    /// Asks a log replica for the key that backups are encrypted with.
    pub async fn backup_key(&mut self) -> Result<Option<Keyring>, ControlError> {
        let outcome = self.ask(Request::AskBackupKey).await?;
        Ok(if let Outcome::Keys(Exposed(text)) = outcome { Keyring::parse(&text) } else { None })
    }

    /// Has a projection commit it to the log.
    pub async fn set_archives(&mut self, change: Change) -> Result<(), ControlError> {
        self.ask(Request::SetArchives(change.into())).await.map(drop)
    }

    /// Asks a projection for the archives' settings at a fresh commit point, and for that point.
    /// A log replica gives those that it has found so far.
    pub async fn archives(&mut self) -> Result<(Option<Settings>, Position), ControlError> {
        match self.ask(Request::AskArchives).await? {
            Outcome::Archives(settings, position) => Ok((settings, position)),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
    }

    /// Has a log replica show that it can read these archives, and finds this position there.
    pub async fn prove_archives(
        &mut self,
        places: &[String],
        least: Position,
    ) -> Result<(), ControlError> {
        self.ask(Request::ProveArchives(places.into(), least)).await.map(drop)
    }

    /// Has a projection ask, in the log, for a snapshot in each archive. Returns the position that
    /// they will have at least.
    pub async fn request_snapshot(&mut self) -> Result<Position, ControlError> {
        match self.ask(Request::AskSnapshot).await? {
            Outcome::Commit(position) => Ok(position),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
    }

    /// Has a projection commit the records of reads that only witnesses hold, whoever made them.
    /// A log replica cannot, and refuses unless it holds none. It needs cluster version 6.
    pub async fn commit_witnessed(&mut self) -> Result<(), ControlError> {
        self.ask(Request::CommitWitnessed).await.map(drop)
    }

    /// Asks the leader to pass the lead to `heir`. The reply does not wait for the outcome.
    pub async fn hand_over(&mut self, heir: LogId) -> Result<(), ControlError> {
        self.ask(Request::HandOver(heir)).await.map(drop)
    }

    /// The same with no wait for large entries. The leader's build must know cluster version 8.
    pub async fn hand_over_now(&mut self, heir: LogId) -> Result<(), ControlError> {
        self.ask(Request::HandOverNow(heir)).await.map(drop)
    }

    /// Asks a projection what the log says about destroying expired records.
    pub async fn destruction_state(&mut self) -> Result<State, ControlError> {
        if self.1 < ClusterVersion::EIGHTH {
            return Err(ControlError::Refused(Refusal::OldVersion.to_string()));
        }
        match self.ask(Request::AskDestruction).await? {
            Outcome::Destruction(state) => Ok(*state),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
    }

    /// What a log replica says of its disk, with its hashes at `positions`. It needs cluster version 8.
    pub async fn account(&mut self, positions: Vec<Position>) -> Result<Account, ControlError> {
        match self.ask(Request::AskAccount(positions)).await? {
            Outcome::Account(account) => Ok(account),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
    }

    /// Has a log replica hold an excuse that vouches for it. It needs cluster version 8.
    pub async fn excuse(&mut self, excuse: Excuse, reason: String) -> Result<(), ControlError> {
        self.ask(Request::Excuse(excuse, reason)).await.map(drop)
    }

    async fn ask(&mut self, request: Request) -> Result<Outcome, ControlError> {
        let sending = timeout(SILENCE_LIMIT, frame::send(&mut self.0, &request));
        sending.await.map_err(io::Error::from)??;
        match receive_reply(&mut self.0).await?.map_err(ControlError::Refused)? {
            Outcome::OtherRoster(generation) => Err(ControlError::OtherRoster(generation)),
            outcome => Ok(outcome),
        }
    }
}

async fn receive_reply(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Reply> {
    let length = timeout(SILENCE_LIMIT, stream.read_u32_le()).await?? as usize;
    if length > MAX_FRAME_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (mut bytes, mut filled) = (vec![0; length], 0);
    while filled < length {
        match timeout(SILENCE_LIMIT, stream.read(&mut bytes[filled..])).await?? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
    }
    frame::decode(&bytes)
}

pub(crate) async fn serve(node: &Node, mut stream: Stream) {
    while let Ok(request) = frame::receive(&mut stream, MAX_FRAME_BYTES).await {
        let reply: Reply = match request {
            // Before this node gives anything up for it.
            Request::Adopt(roster) | Request::Leave(roster)
                if let Err(refusal) = node.membership.check_roster(&roster) =>
            {
                reply_to(Err(refusal))
            }
            Request::Adopt(roster) => adopt(node, roster).await,
            Request::Leave(roster) => {
                // The reply goes first, since the roster ends this process.
                let reply: Reply = node.leave().await.map(|()| Outcome::Nothing);
                _ = timeout(SILENCE_LIMIT, frame::send(&mut stream, &reply)).await;
                if let Role::Projection(_) = node.role {
                    _ = adopt(node, roster).await;
                }
                return;
            }
            Request::AskRosters => {
                let own = Roster::clone(&node.membership.roster());
                Ok(Outcome::Rosters([vec![own], node.membership.rivals()].concat()))
            }
            Request::InstallCertificate(pem) => {
                change(node, |me| me.install_certificate(pem)).await
            }
            Request::Query(query) => {
                Ok(node.role.query(query).await.map_or(Outcome::Nothing, Outcome::Answer))
            }
            Request::AskCommit => match &node.role {
                Role::Log(log) => {
                    Ok(log.fresh_commit().await.map_or(Outcome::Nothing, Outcome::Commit))
                }
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
            Request::AskBackupKey => {
                let seed = node.membership.home().secret(node.membership.me(), KeyFile::Checkpoint);
                let keys = seed.map(|seed| Keyring::of_backups(seed.expose()));
                keys.map(|it| Outcome::Keys(Exposed(it.expose()))).map_err(|it| it.to_string())
            }
            Request::SetArchives(change) => match &node.role {
                Role::Projection(handle) => {
                    let storing = archiver::store(&handle.projection, &node.membership, &change);
                    storing.await.map(|()| Outcome::Nothing).map_err(|it| it.to_string())
                }
                Role::Log(_) => Err("it is not a projection".into()),
            },
            Request::AskArchives => match &node.role {
                Role::Projection(handle) => {
                    let found = archiver::read_fresh(&handle.projection, &node.membership).await;
                    found.map(|it| Outcome::Archives(it.0, it.1)).map_err(|it| it.to_string())
                }
                Role::Log(log) => {
                    let watch = log.archives();
                    Ok(Outcome::Archives(watch.settings, watch.searched))
                }
            },
            Request::ProveArchives(places, least) => match &node.role {
                Role::Log(log) => {
                    log.prove_archives(places, least).await.map(|()| Outcome::Nothing)
                }
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
            Request::AskSnapshot => match &node.role {
                Role::Projection(handle) => {
                    let asking = archiver::request_snapshot(&handle.projection, &node.membership);
                    asking.await.map(Outcome::Commit).map_err(|it| it.to_string())
                }
                Role::Log(_) => Err("it is not a projection".into()),
            },
            Request::AskDestruction => match &node.role {
                Role::Projection(handle) => {
                    let state = State::fresh(&handle.projection, node.membership.cluster()).await;
                    state.map(|it| Outcome::Destruction(it.into())).map_err(|it| it.to_string())
                }
                Role::Log(_) => Err("it is not a projection".into()),
            },
            Request::CommitWitnessed => match &node.role {
                Role::Projection(handle) if handle.commit_witnessed().await => Ok(Outcome::Nothing),
                Role::Log(log) if log.owes_no_records() => Ok(Outcome::Nothing),
                _ => Err("it could not commit the latest records of reads".into()),
            },
            Request::AskAccount(_) | Request::Excuse(..)
                if node.membership.version() < ClusterVersion::EIGHTH =>
            {
                Err("an excuse needs cluster version 8".into())
            }
            Request::AskAccount(positions) => match &node.role {
                Role::Log(log) => match log.account(&positions).await {
                    Some(account) => Ok(Outcome::Account(account)),
                    None => Err("it takes no part until damage to its files is mended".into()),
                },
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
            Request::Excuse(excuse, reason) => match &node.role {
                Role::Log(log) => match log.accept_excuse(excuse, reason) {
                    Ok(()) => Ok(Outcome::Nothing),
                    Err(refusal) => Err(refusal.to_string()),
                },
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
            Request::HandOverNow(heir) => match &node.role {
                Role::Log(log) => {
                    log.hand_over_now(heir);
                    Ok(Outcome::Nothing)
                }
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
            Request::HandOver(heir) => match &node.role {
                Role::Log(log) => {
                    log.hand_over_to(heir);
                    Ok(Outcome::Nothing)
                }
                Role::Projection(_) => Err("it is not a log replica".into()),
            },
        };
        if frame::send(&mut stream, &reply).await.is_err() {
            return;
        }
    }
}

async fn adopt(node: &Node, roster: Roster) -> Reply {
    // Once its peers hear of this roster, no verdict could reach this node's clients.
    if node.membership.is_dismissed_by(&roster) {
        node.wind_down().await;
    }
    change(node, |me| me.adopt(roster)).await
}

/// Syncs a file, so it runs beside the core.
async fn change(
    node: &Node,
    change: impl FnOnce(&Membership) -> Result<(), ClusterError> + Send + 'static,
) -> Reply {
    let membership = Arc::clone(&node.membership);
    let outcome = tokio::task::spawn_blocking(move || change(&membership)).await;
    reply_to(outcome.map_err(|error| error.to_string())?)
}

fn reply_to(change: Result<(), ClusterError>) -> Reply {
    match change {
        Ok(()) => Ok(Outcome::Nothing),
        Err(ClusterError::OtherRoster(generation)) => Ok(Outcome::OtherRoster(generation)),
        Err(error) => Err(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_silence_ends_the_wait_for_a_reply() {
        for (gap, arrives) in [(SILENCE_LIMIT / 5, true), (SILENCE_LIMIT * 2, false)] {
            let ((mut near, mut far), mut bytes) = (tokio::io::duplex(1), Vec::new());
            frame::put(&mut bytes, &Reply::Err("long".repeat(10)));
            tokio::spawn(async move {
                for byte in bytes {
                    _ = far.write_u8(byte).await;
                    tokio::time::sleep(gap).await;
                }
            });
            assert_eq!(receive_reply(&mut near).await.is_ok(), arrives);
        }
    }
}
