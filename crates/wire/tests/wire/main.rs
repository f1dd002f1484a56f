//! The protocol, message by message, against a cluster in one process.

mod client;
mod copy;
mod endings;
mod fuzz;
mod labels;
mod login;
mod lookups;
mod memory;
mod pipelines;
mod portals;
mod positions;
mod read_log;
mod revocations;
mod savepoints;
mod schema_changes;
mod stalls;
mod straight;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use daybook_catalog::{ClusterKey, genesis};
use daybook_disk::SimDisk;
use daybook_projection::standalone::Standalone;
use daybook_session::{Engine, Options};
use daybook_wire::{Habit, Server, Tls};
use rustls::pki_types::CertificateDer;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;

use crate::client::Client;

const KEY: [u8; 32] = [7; 32];

struct Cluster {
    address: SocketAddr,
    certificate: CertificateDer<'static>,
    server: Server,
    engine: Engine,
    running: Standalone,
}

impl Cluster {
    async fn start() -> Self {
        Self::with(Options::default()).await
    }

    async fn with(options: Options) -> Self {
        Self::with_projections(options, 1).await
    }

    /// Clients connect to the first.
    async fn with_projections(options: Options, projections: u16) -> Self {
        let genesis = genesis("admin", "secret", &ClusterKey::new(KEY));
        let running = Standalone::start(&genesis, projections);
        let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let certificate = identity.cert.der().clone();
        let tls = Tls::new(vec![certificate.clone()], identity.signing_key.into()).unwrap();
        let engine = Engine::new(running.projection(0), KEY, options);
        let server = Server::new(tls, engine.clone());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(server.clone(), listener));
        Self { address, certificate, server, engine, running }
    }

    /// With a disk that the administrator's answers rely on, so that they need no housekeeping.
    async fn synced_on(disk: &SimDisk) -> Self {
        let options = Options { disk: Some(Arc::new(disk.clone())), ..Options::default() };
        let cluster = Self::with(options).await;
        cluster.engine.read_log().take_custody(&cluster.running.projection(0)).await;
        for (role, sql) in [
            ("admin", "CREATE ROLE deputy LOGIN SUPERUSER"),
            ("deputy", "ALTER ROLE admin SET daybook.read_log = synced"),
        ] {
            let login = cluster.engine.begin_login(role, None).await.unwrap();
            let patient = [("daybook.wait_limit".into(), "1min".into())];
            login.accept(&patient).unwrap().query(sql).await.unwrap();
        }
        cluster
    }

    async fn client(&self) -> Client {
        let mut client = Client::connect(self, false).await;
        assert_eq!(client.log_in("admin", "secret", None).await, "ready I");
        client
    }
}

/// Moves each connection between two runtimes as often as it may, which must change no answer.
async fn serve(server: Server, listener: TcpListener) {
    static OTHER: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
    });
    while let Ok((socket, _)) = listener.accept().await {
        let server = server.clone();
        tokio::spawn(async move {
            let mut client = server.admit(socket).await;
            for runtime in [&Handle::current(), OTHER.handle()].into_iter().cycle() {
                let Some(open) = client else { return };
                let is_new = AtomicBool::new(true);
                let stay = open.serve_while(move |_| is_new.swap(false, Relaxed));
                client = runtime.spawn(stay).await.unwrap();
            }
        });
    }
}

#[tokio::test]
async fn a_client_is_a_reader_after_many_reads_and_until_its_next_write() {
    let mut cluster = Cluster::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.address = listener.local_addr().unwrap();
    let (server, (tell, mut habits)) = (cluster.server.clone(), mpsc::unbounded_channel());
    tokio::spawn(async move {
        let mut client = server.admit(listener.accept().await.unwrap().0).await;
        while let Some(open) = client {
            let habit = open.habit();
            tell.send(habit).unwrap();
            client = open.serve_while(|now| now == habit).await;
        }
    });
    let mut client = cluster.client().await;
    client.script("CREATE TABLE t (k INT PRIMARY KEY)").answer().await;
    for (reads, change) in [(8, Some(Habit::Writes)), (8, None), (40, Some(Habit::Reads))] {
        for _ in 0..reads {
            client.script("SELECT k FROM t").answer().await;
        }
        assert_eq!(habits.try_recv().ok(), change);
    }
    client.script("INSERT INTO t VALUES (1)").answer().await;
    // It moves as its next request arrives.
    client.script("SELECT k FROM t").answer().await;
    assert_eq!(habits.try_recv(), Ok(Habit::Writes));
}
