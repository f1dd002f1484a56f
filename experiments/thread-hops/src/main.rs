//! Echoes messages between two nodes over the real transport, on loopback.
//!
//! Each node has a thread for its sockets. Its core, which only echoes, is either a task on that
//! thread or a thread of its own. Run it with `cargo run --release`.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_cluster::{
    Address, Authority, Event, Home, Lane, Layout, Membership, Network, Peer, frame, handshake,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::sync::mpsc::Receiver;

#[derive(Clone, Copy, Debug)]
enum Core {
    SharesThread,
    OwnThread,
}

struct Echo {
    network: Network,
    /// What the dialling side sends first.
    first: Option<Bytes>,
    left: usize,
    sent: Instant,
    round_trips: Vec<Duration>,
}

impl Echo {
    /// Returns whether there is more to do.
    fn step(&mut self, event: Event) -> bool {
        let (to, message): (Peer, Bytes) = match (event, self.first.take()) {
            (Event::Connected(peer), Some(first)) => (peer, first),
            (Event::Message { from, message }, _) => {
                self.round_trips.push(self.sent.elapsed());
                self.left -= 1;
                (from, frame::decode(&message).unwrap())
            }
            _ => return true,
        };
        self.sent = Instant::now();
        self.network.send(to, Lane::Main, &message);
        self.left > 0
    }

    async fn run(mut self, core: Core, mut events: Receiver<Event>) -> Vec<Duration> {
        match core {
            Core::SharesThread => {
                while self.step(events.recv().await.unwrap()) {}
                self.round_trips
            }
            Core::OwnThread => tokio::task::spawn_blocking(move || {
                while self.step(events.blocking_recv().unwrap()) {}
                self.round_trips
            })
            .await
            .unwrap(),
        }
    }
}

enum Side {
    Listens(std::net::TcpListener),
    Dials(Bytes),
}

#[tokio::main(flavor = "current_thread")]
async fn node(me: Arc<Membership>, side: Side, core: Core, left: usize) -> Vec<Duration> {
    let (network, events) = Network::start(me.clone());
    let first = match side {
        Side::Dials(first) => Some(first),
        Side::Listens(listener) => {
            let listener = TcpListener::from_std(listener).unwrap();
            for _ in [Lane::Main, Lane::Bulk] {
                let socket = listener.accept().await.unwrap().0;
                let connection = handshake::accept(&me, socket).await.unwrap();
                let network = network.clone();
                tokio::spawn(async move { network.serve(connection).await });
            }
            None
        }
    };
    let echo = Echo { network, first, left, sent: Instant::now(), round_trips: Vec::new() };
    let round_trips = tokio::spawn(echo.run(core, events)).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    round_trips
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn measure(core: Core, bytes: usize, count: usize) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let logs = vec![Address::loopback(listener.local_addr().unwrap().port())];
    let layout = Layout::of_addresses(logs, vec!["never-dialled.invalid:1".parse().unwrap()]);
    let folder = tempfile::tempdir().unwrap();
    let home = Home::in_folder(folder.path()).unwrap();
    home.save_config(&Authority::found(&home, &layout, None).unwrap()).unwrap();
    let [log, projection] =
        ["log1", "proj1"].map(|name| Membership::load(&home, name.parse().unwrap()).unwrap());

    let before = cpu();
    let listening = thread::spawn(move || node(log, Side::Listens(listener), core, count));
    let mut round_trips = node(projection, Side::Dials(vec![7; bytes].into()), core, count);
    listening.join().unwrap();
    let each = (cpu() - before) / (2 * count as u32);
    round_trips.sort();
    let median = round_trips[count / 2];
    println!("{core:?}, {bytes} bytes: median round trip {median:.1?}, CPU {each:.1?} a message");
}

fn main() {
    for (bytes, count) in [(400, 20_000), (32 << 10, 10_000), (1 << 20, 1000)] {
        for core in [Core::SharesThread, Core::OwnThread].repeat(3) {
            measure(core, bytes, count);
        }
    }
}
