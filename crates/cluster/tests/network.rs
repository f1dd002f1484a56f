//! Members on loopback sockets: who is let in, and what arrives.

use std::sync::Arc;
use std::time::Duration;

use daybook_cluster::handshake::{self, HandshakeError, MAGIC};
use daybook_cluster::{
    Address, Authority, ClusterError, Config, Event, Home, KeyFile, Lane, Layout, Membership,
    Network, Peer, frame,
};
use daybook_format::{LogId, ProjectionId};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::sync::mpsc::Receiver;

const LOG: Peer = Peer::Log(LogId(0));
const PROJECTION: Peer = Peer::Projection(ProjectionId(0));

/// One log replica, which listens, and one projection, which dials it.
struct Pair {
    home: Home,
    config: Config,
    listener: TcpListener,
    _folder: TempDir,
}

impl Pair {
    async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let logs: Vec<Address> = vec![listener.local_addr().unwrap().to_string().parse().unwrap()];
        let layout = Layout::of_addresses(logs, vec!["never-dialled.invalid:1".parse().unwrap()]);
        let _folder = tempfile::tempdir().unwrap();
        let home = Home::in_folder(_folder.path()).unwrap();
        let config = Authority::found(&home, &layout, None).unwrap();
        home.save_config(&config).unwrap();
        Self { home, config, listener, _folder }
    }

    fn load(&self, peer: Peer) -> Arc<Membership> {
        Membership::load(&self.home, peer).unwrap()
    }

    async fn accept(&self, log: &Membership) -> Result<handshake::Connection, HandshakeError> {
        handshake::accept(log, self.listener.accept().await.unwrap().0).await
    }

    /// What the dialler and the listener each make of one attempt.
    async fn refusals(&self, dialler: &Membership, log: &Membership) -> [String; 2] {
        let (dialled, accepted) =
            tokio::join!(handshake::dial(dialler, LOG, Lane::Main), self.accept(log));
        [dialled, accepted].map(|outcome| outcome.err().unwrap().to_string())
    }

    /// Starts the log's side, and serves both lanes.
    async fn serve(&self, log: &Arc<Membership>) -> (Network, Receiver<Event>) {
        let (network, events) = Network::start(log.clone());
        for _ in [Lane::Main, Lane::Bulk] {
            let (network, connection) = (network.clone(), self.accept(log).await.unwrap());
            tokio::spawn(async move { network.serve(connection).await });
        }
        (network, events)
    }
}

async fn next(events: &mut Receiver<Event>) -> Event {
    tokio::time::timeout(Duration::from_secs(60), events.recv()).await.unwrap().unwrap()
}

#[tokio::test]
async fn messages_of_any_size_arrive_in_order_under_the_senders_name() {
    let pair = Pair::new().await;
    let (projection, mut replies) = Network::start(pair.load(PROJECTION));
    let (log, mut events) = pair.serve(&pair.load(LOG)).await;
    assert_eq!(next(&mut replies).await, Event::Connected(LOG));
    assert_eq!(next(&mut events).await, Event::Connected(PROJECTION));

    let messages = [0, 1, 70_000, 70_000, 2, 5 << 20, 1 << 20, 3].map(|length| "x".repeat(length));
    messages.iter().for_each(|message| projection.send(LOG, Lane::Main, message));
    for sent in messages {
        let (from, message) = loop {
            match next(&mut events).await {
                Event::Message { from, message } => break (from, message),
                event => assert!(matches!(event, Event::Arriving { .. }), "{event:?}"),
            }
        };
        assert!(from == PROJECTION && frame::decode::<String>(&message).unwrap() == sent);
    }
    let bytes = log.traffic().received_bytes.load(std::sync::atomic::Ordering::Relaxed);
    assert!(bytes > (6 << 20) + 140_000);
}

#[tokio::test]
async fn long_work_is_announced_by_short_notices_that_are_renewed() {
    let pair = Pair::new().await;
    let (projection, mut replies) = Network::start(pair.load(PROJECTION));
    let (_log, mut events) = pair.serve(&pair.load(LOG)).await;
    assert_eq!(next(&mut replies).await, Event::Connected(LOG));
    assert_eq!(next(&mut events).await, Event::Connected(PROJECTION));
    projection.announce_silence(Duration::from_secs(600));
    for _ in 0..3 {
        assert_eq!(next(&mut events).await, Event::Busy(PROJECTION, Duration::from_millis(500)));
    }
}

#[tokio::test]
async fn a_message_that_is_slow_to_arrive_is_reported_meanwhile() {
    let pair = Pair::new().await;
    let (log, projection) = (pair.load(LOG), pair.load(PROJECTION));
    let (dialled, accepted) =
        tokio::join!(handshake::dial(&projection, LOG, Lane::Main), pair.accept(&log));
    let (network, mut events) = Network::start(log);
    tokio::spawn(async move { network.serve(accepted.unwrap()).await });
    let mut stream = dialled.unwrap().stream;
    tokio::spawn(async move {
        stream.write_all(&100_000_u32.to_le_bytes()).await.unwrap();
        while stream.write_all(&[0]).await.is_ok() && stream.flush().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    assert_eq!(next(&mut events).await, Event::Connected(PROJECTION));
    let arriving = Event::Arriving { from: PROJECTION, lane: Lane::Main, bytes: 100_000 };
    assert_eq!(next(&mut events).await, arriving);
    assert_eq!(next(&mut events).await, arriving);
}

#[tokio::test]
async fn a_peer_that_falls_silent_is_dropped() {
    let pair = Pair::new().await;
    let (log, projection) = (pair.load(LOG), pair.load(PROJECTION));
    let (_open_but_mute, accepted) =
        tokio::join!(handshake::dial(&projection, LOG, Lane::Main), pair.accept(&log));
    let (network, mut events) = Network::start(log);
    network.serve(accepted.unwrap()).await;
    assert_eq!(next(&mut events).await, Event::Connected(PROJECTION));
    assert_eq!(next(&mut events).await, Event::Disconnected(PROJECTION));
}

#[tokio::test]
async fn a_log_replica_that_stops_renewing_its_notice_is_dropped_before_its_work_is_due() {
    let pair = Pair::new().await;
    let (log, projection) = (pair.load(LOG), pair.load(PROJECTION));
    let (_network, mut events) = Network::start(projection);
    let mut lanes = [pair.accept(&log).await.unwrap(), pair.accept(&log).await.unwrap()];
    let main = lanes.iter_mut().find(|it| it.lane == Lane::Main).unwrap();
    frame::send(&mut main.stream, &(3_u8, Duration::from_secs(600))).await.unwrap();
    assert_eq!(next(&mut events).await, Event::Connected(LOG));
    assert_eq!(next(&mut events).await, Event::Busy(LOG, Duration::from_millis(500)));
    // The projection beats until it gives up, so this counts its time and not the machine's.
    let mut beats = Vec::new();
    _ = tokio::io::AsyncReadExt::read_to_end(&mut main.stream, &mut beats).await;
    assert!(beats.len() / size_of::<u32>() < 15, "{beats:?}");
    assert_eq!(next(&mut events).await, Event::Disconnected(LOG));
}

/// A message that is copied into its queue only once the test lets it.
struct SlowToCopy(std::sync::mpsc::Receiver<()>);

impl serde::Serialize for SlowToCopy {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        _ = self.0.recv();
        out.serialize_u8(7)
    }
}

#[tokio::test]
async fn notices_are_renewed_while_a_message_is_being_copied_into_the_queue() {
    let pair = Pair::new().await;
    let (_projection, mut replies) = Network::start(pair.load(PROJECTION));
    let (log, mut events) = pair.serve(&pair.load(LOG)).await;
    assert_eq!(next(&mut replies).await, Event::Connected(LOG));
    assert_eq!(next(&mut events).await, Event::Connected(PROJECTION));
    let busy = Event::Busy(LOG, Duration::from_millis(500));
    log.announce_silence(Duration::from_secs(600));
    assert_eq!(next(&mut replies).await, busy);
    let (copying, held) = std::sync::mpsc::channel();
    std::thread::spawn(move || log.send(PROJECTION, Lane::Main, &SlowToCopy(held)));
    for _ in 0..10 {
        assert_eq!(next(&mut replies).await, busy);
    }
    drop(copying);
    let message = Event::Message { from: LOG, message: vec![7].into() };
    while next(&mut replies).await != message {}
}

#[tokio::test]
async fn a_projection_that_has_stood_still_keeps_its_connection() {
    let pair = Pair::new().await;
    let (log, projection) = (pair.load(LOG), pair.load(PROJECTION));
    let (dialled, accepted) =
        tokio::join!(handshake::dial(&projection, LOG, Lane::Main), pair.accept(&log));
    let (network, mut events) = Network::start(log);
    let (serving, mut stream) = (network.clone(), dialled.unwrap().stream);
    tokio::spawn(async move { serving.serve(accepted.unwrap()).await });
    assert_eq!(next(&mut events).await, Event::Connected(PROJECTION));
    while !network.connected().is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    frame::send(&mut stream, &(0_u8, 7_u8)).await.unwrap();
    assert_eq!(
        next(&mut events).await,
        Event::Message { from: PROJECTION, message: vec![7].into() }
    );
}

#[tokio::test]
async fn another_cluster_or_version_is_refused_by_name() {
    let (pair, other) = (Pair::new().await, Pair::new().await);
    let [dialler, listener] = pair.refusals(&pair.load(PROJECTION), &other.load(LOG)).await;
    assert!(dialler.starts_with(&format!("it is log1 of cluster {}", other.config.cluster)));
    assert!(listener.starts_with(&format!("it is proj1 of cluster {}", pair.config.cluster)));

    let mut greeting = MAGIC.to_vec();
    frame::put(&mut greeting, &3_u32);
    let mut socket = handshake::connect(&pair.config.layout().logs[0]).await.unwrap();
    socket.write_all(&greeting).await.unwrap();
    let refusal = pair.accept(&pair.load(LOG)).await.err().unwrap();
    assert!(matches!(refusal, HandshakeError::NeedsFullStop));
}

#[tokio::test]
async fn a_projections_key_is_not_a_log_replicas() {
    let pair = Pair::new().await;
    let (log, projection) = (pair.load(LOG), pair.load(PROJECTION));
    let refusal = log.vouch(LOG, &projection.credentials().certificate);
    assert!(matches!(refusal, Err(ClusterError::WrongName(LOG))));

    for file in [KeyFile::Tls, KeyFile::Certificate] {
        pair.home.save_key(LOG, file, &pair.home.key_text(PROJECTION, file).unwrap()).unwrap();
    }
    assert!(matches!(Membership::load(&pair.home, LOG), Err(ClusterError::WrongName(LOG))));
}

#[tokio::test]
async fn a_rival_list_is_refused_and_so_is_a_later_one_that_brings_back_a_revoked_key() {
    let pair = Pair::new().await;
    let (log, authority) =
        (pair.load(LOG), Authority::open(&pair.home, pair.config.cluster).unwrap());
    let (mut removal, mut rival) = (pair.config.roster.clone(), pair.config.roster.clone());
    removal.admit(authority.enrol(PROJECTION, "elsewhere.invalid:1".parse().unwrap()).unwrap());
    authority.seal(&mut removal).unwrap();
    log.adopt(removal.clone()).unwrap();
    for _generation in [2, 3] {
        authority.seal(&mut rival).unwrap();
        assert!(matches!(log.adopt(rival.clone()), Err(ClusterError::OtherRoster(2))));
    }
    log.adopt(removal.clone()).unwrap();
    assert_eq!((&*log.roster(), &pair.home.config().unwrap().roster), (&removal, &removal));
}

#[tokio::test]
async fn only_the_operator_can_revoke_a_key_and_that_ends_its_connections() {
    let pair = Pair::new().await;
    let (log, old) = (pair.load(LOG), pair.load(PROJECTION));
    let dialling = tokio::join!(handshake::dial(&old, LOG, Lane::Main), pair.accept(&log));
    let (network, _events) = Network::start(log.clone());
    let authority = Authority::open(&pair.home, pair.config.cluster).unwrap();
    let mut roster = pair.config.roster.clone();
    roster.admit(authority.enrol(PROJECTION, "elsewhere.invalid:1".parse().unwrap()).unwrap());
    roster.generation += 1;
    assert!(matches!(log.adopt(roster.clone()), Err(ClusterError::Unsigned)));

    authority.seal(&mut roster).unwrap();
    log.adopt(roster.clone()).unwrap();
    log.adopt(pair.config.roster.clone()).unwrap();
    assert_eq!(pair.home.config().unwrap().roster, roster);
    network.serve(dialling.1.unwrap()).await;
    assert_eq!(network.traffic().writes.load(std::sync::atomic::Ordering::Relaxed), 0);
    for reason in pair.refusals(&old, &log).await {
        assert!(reason.contains("this key of proj1 has been revoked"), "{reason}");
    }
}

#[tokio::test]
async fn a_rivals_revocations_count_until_the_lists_are_joined() {
    let pair = Pair::new().await;
    let (log, old) = (pair.load(LOG), pair.load(PROJECTION).credentials());
    let authority = Authority::open(&pair.home, pair.config.cluster).unwrap();
    let with = |name| {
        let mut roster = pair.config.roster.clone();
        let address = format!("{name}.invalid:1").parse().unwrap();
        roster.admit(authority.draft(name, address).unwrap().0);
        authority.seal(&mut roster).unwrap();
        roster
    };
    let added = Peer::Projection(pair.config.roster.next_projection());
    let (ours, rival) = (with(added), with(PROJECTION));
    log.adopt(ours.clone()).unwrap();

    let mut unsigned = rival.clone();
    unsigned.signature.reverse();
    log.hear(unsigned).unwrap_err();
    log.vouch(PROJECTION, &old.certificate).unwrap();
    log.hear(rival.clone()).unwrap_err();
    assert!(matches!(log.vouch(PROJECTION, &old.certificate), Err(ClusterError::Revoked(_))));

    // A third list gave the added name another key, and a fourth removed the one replaced.
    let (third, mut fourth) = (with(added), pair.config.roster.clone());
    fourth.retire(PROJECTION);
    let mut joined = ours.clone();
    for (list, replaced) in
        [(&rival, rival.member(PROJECTION)), (&third, rival.member(PROJECTION)), (&fourth, None)]
    {
        joined.join(list);
        authority.seal(&mut joined).unwrap();
        assert!(joined.follows(&ours) && joined.follows(list));
        assert_eq!(
            (joined.member(added), joined.member(PROJECTION)),
            (ours.member(added), replaced)
        );
        log.adopt(joined.clone()).unwrap();
        assert!(log.rivals().is_empty() && log.vouch(PROJECTION, &old.certificate).is_err());
    }
}
