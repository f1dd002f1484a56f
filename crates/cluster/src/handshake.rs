//! Opening a connection between two members.
//!
//! 1. In the clear, each side names its newest cluster version, its cluster and itself. This decides
//!    nothing; it lets a mistake be refused by name instead of by a TLS alert.
//! 2. Mutual TLS. Each side checks that the other's certificate is for the name it gave, and
//!    that today's roster lists that key.
//! 3. The dialler names its lane and its versions. The other side gives its own, or its reason
//!    for refusing. They then speak the newest version that both support.
//!
//! Every release must keep these steps, since they come before any version is agreed.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use daybook_format::{ClusterId, ClusterVersion};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{Address, ClusterError, Lane, Membership, Peer, frame, tls};

/// Opens every connection between members. No SQL, HTTP or TLS client starts with its first byte.
pub const MAGIC: [u8; 8] = *b"\xDBdaybook";

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(4);
/// The system repeats a lost SYN only after a second, so new attempts overlap the old.
const ATTEMPT_GAP: Duration = Duration::from_millis(200);
const NEWEST: ClusterVersion = ClusterVersion::NEWEST;
const GREETING_BYTES: usize = 1024;
/// TLS would otherwise read from the socket 4 KiB at a time, and write 64 KiB at a time.
const SOCKET_BUFFER_BYTES: usize = 256 << 10;

pub type Stream = TlsStream<BufReader<TcpStream>>;

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error("{0}")]
    Unreachable(#[from] io::Error),
    #[error("it is not a Daybook node")]
    NotDaybook,
    #[error("its build is of cluster version {newest}, and this node needs {needed} or later")]
    TooOld { newest: ClusterVersion, needed: ClusterVersion },
    #[error(
        "it runs a release before 0.6.0, which cannot run beside this one; stop every node, then \
         start them all with this build"
    )]
    NeedsFullStop,
    #[error("it needs cluster version {0} or later, and this build is of {NEWEST}")]
    TooNew(ClusterVersion),
    #[error("it is {name} of cluster {theirs}, and this is cluster {ours}")]
    OtherCluster { name: Peer, theirs: ClusterId, ours: ClusterId },
    #[error("it is {found}, not {wanted}; check the addresses in cluster.toml")]
    OtherNode { found: Peer, wanted: Peer },
    #[error("TLS failed: {0}")]
    Tls(io::Error),
    #[error(transparent)]
    Unwelcome(#[from] ClusterError),
    #[error("it refused this node: {0}")]
    Refused(String),
}

/// The cluster versions in which a node can take part.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Versions {
    oldest: ClusterVersion,
    newest: ClusterVersion,
}

impl Versions {
    fn of(membership: &Membership) -> Self {
        Self { oldest: membership.version(), newest: NEWEST }
    }
}

/// An authenticated connection.
pub struct Connection {
    /// The newest that both builds support.
    pub version: ClusterVersion,
    /// The newest that the other side knew the cluster to have reached.
    pub cluster_version: ClusterVersion,
    pub peer: Peer,
    pub lane: Lane,
    pub certificate: CertificateDer<'static>,
    pub stream: Stream,
}

/// Connects to `peer` at its address in today's roster.
pub async fn dial(
    membership: &Membership,
    peer: Peer,
    lane: Lane,
) -> Result<Connection, HandshakeError> {
    let roster = membership.roster();
    let address = &roster.member(peer).ok_or(ClusterError::NotMember(peer))?.address;
    within_limit(async {
        let mut socket = connect(address).await?;
        let found = greet(membership, &mut socket).await?;
        if found != peer {
            return Err(HandshakeError::OtherNode { found, wanted: peer });
        }
        let mut connection = secure(membership, peer, lane, socket).await?;
        frame::send(&mut connection.stream, &(lane, Versions::of(membership))).await?;
        let verdict: Result<Versions, String> =
            frame::receive(&mut connection.stream, GREETING_BYTES).await.map_err(tls_error)?;
        let theirs = verdict.map_err(HandshakeError::Refused)?;
        connection.agree(membership, theirs)?;
        Ok(connection)
    })
    .await
}

async fn secure(
    membership: &Membership,
    peer: Peer,
    lane: Lane,
    socket: TcpStream,
) -> Result<Connection, HandshakeError> {
    let connector = TlsConnector::from(membership.credentials().dial.clone());
    let name = tls::server_name(membership.cluster(), peer);
    let stream = connector.connect(name, buffered(socket)).await.map_err(tls_error)?;
    let connection = Connection::new(peer, lane, stream.into());
    membership.vouch(peer, &connection.certificate)?;
    Ok(connection)
}

/// Answers [`dial`].
pub async fn accept(
    membership: &Membership,
    mut socket: TcpStream,
) -> Result<Connection, HandshakeError> {
    within_limit(async {
        let peer = greet(membership, &mut socket).await?;
        let acceptor = TlsAcceptor::from(membership.credentials().accept.clone());
        let mut stream = acceptor.accept(buffered(socket)).await.map_err(tls_error)?;
        let (lane, theirs) = frame::receive(&mut stream, GREETING_BYTES).await?;
        let mut connection = Connection::new(peer, lane, stream.into());
        let verdict = membership.vouch(peer, &connection.certificate);
        let verdict = verdict.map(|()| Versions::of(membership));
        frame::send(&mut connection.stream, &verdict.as_ref().map_err(ToString::to_string)).await?;
        verdict?;
        connection.agree(membership, theirs)?;
        Ok(connection)
    })
    .await
}

impl Connection {
    fn new(peer: Peer, lane: Lane, mut stream: Stream) -> Self {
        match &mut stream {
            TlsStream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(SOCKET_BUFFER_BYTES)),
            TlsStream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(SOCKET_BUFFER_BYTES)),
        }
        let chain = stream.get_ref().1.peer_certificates().expect("both sides need a certificate");
        let certificate = chain[0].clone().into_owned();
        let version = ClusterVersion::OLDEST;
        Self { version, cluster_version: version, peer, lane, certificate, stream }
    }

    fn agree(&mut self, membership: &Membership, theirs: Versions) -> Result<(), HandshakeError> {
        if theirs.oldest > NEWEST {
            return Err(HandshakeError::TooNew(theirs.oldest));
        }
        (self.version, self.cluster_version) = (theirs.newest.min(NEWEST), theirs.oldest);
        check_version(membership, theirs.newest)
    }
}

/// Refuses a peer whose build the cluster has left behind.
pub(crate) fn check_version(
    membership: &Membership,
    newest: ClusterVersion,
) -> Result<(), HandshakeError> {
    match membership.version() {
        _ if newest < ClusterVersion::OLDEST => Err(HandshakeError::NeedsFullStop),
        needed if newest < needed => Err(HandshakeError::TooOld { newest, needed }),
        _ => Ok(()),
    }
}

/// Connects to the first of a host's addresses that answers.
pub async fn connect(address: &Address) -> io::Result<TcpStream> {
    let targets: Vec<SocketAddr> =
        tokio::net::lookup_host((address.host(), address.port())).await?.collect();
    let mut attempts = JoinSet::new();
    loop {
        for &target in &targets {
            attempts.spawn(TcpStream::connect(target));
        }
        let first = async {
            let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
            while let Some(attempt) = attempts.join_next().await {
                match attempt? {
                    Ok(socket) => return Ok(socket),
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        };
        tokio::select! {
            outcome = first => return outcome,
            () = sleep(ATTEMPT_GAP) => {}
        }
    }
}

/// Exchanges greetings, and returns the name that the other side claims.
async fn greet(membership: &Membership, socket: &mut TcpStream) -> Result<Peer, HandshakeError> {
    socket.set_nodelay(true)?;
    let ours = membership.cluster();
    let mut greeting = MAGIC.to_vec();
    frame::put(&mut greeting, &NEWEST);
    frame::put(&mut greeting, &(ours, membership.me()));
    socket.write_all(&greeting).await?;

    let mut magic = [0; MAGIC.len()];
    socket.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(HandshakeError::NotDaybook);
    }
    // A build from 0.4.0 on shares the later steps, so it learns there why it is refused.
    let newest: ClusterVersion = frame::receive(socket, GREETING_BYTES).await?;
    if newest < ClusterVersion::CORRECTED {
        return Err(HandshakeError::NeedsFullStop);
    }
    let (theirs, name) = frame::receive(socket, GREETING_BYTES).await?;
    if theirs != ours {
        return Err(HandshakeError::OtherCluster { name, theirs, ours });
    }
    Ok(name)
}

fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket)
}

fn tls_error(error: io::Error) -> HandshakeError {
    match error.kind() {
        io::ErrorKind::InvalidData => HandshakeError::Tls(error),
        _ => HandshakeError::Unreachable(error),
    }
}

async fn within_limit<T>(
    work: impl Future<Output = Result<T, HandshakeError>>,
) -> Result<T, HandshakeError> {
    timeout(HANDSHAKE_LIMIT, work).await.map_err(io::Error::from)?
}
