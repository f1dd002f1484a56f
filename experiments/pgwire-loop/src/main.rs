//! Sends Bind, Execute, Bind, Execute, Sync over TLS on many connections, and prints the server
//! thread's CPU time for each request. Both servers decode seven arguments twice and run a
//! statement that does nothing in a real session, so the difference is the protocol layer's.
//!
//! `cargo run --release`. The figures are in `journal/wire-protocol.md`.

#![allow(deprecated)]
#![recursion_limit = "256"]

mod client;
mod on_pgwire;

use std::sync::Arc;

use daybook_catalog::{ClusterKey, genesis};
use daybook_projection::standalone::Standalone;
use daybook_session::{Engine, Options};
use daybook_value::Type;
use daybook_wire::{Server, Tls};
use rustls::ServerConfig;
use rustls::pki_types::PrivateKeyDer;
use tokio::net::TcpListener;
use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEY: [u8; 32] = [7; 32];
const CONNECTIONS: usize = 250;
const ROUNDS: usize = 400;
const STATEMENT: &str = "UNLISTEN *";
/// Those of a dispensing.
const TYPES: [Type; 7] =
    [Type::Text, Type::Int8, Type::Int4, Type::Text, Type::Text, Type::NUMERIC, Type::TIMESTAMPTZ];

#[derive(Clone, Copy, Debug)]
enum Loop {
    Daybook,
    Pgwire,
    /// With Bind overridden so that it does not flush.
    PgwireTuned,
}

/// The calling thread's user and system time, in microseconds.
fn thread_micros() -> [f64; 2] {
    // SAFETY: zero is a valid `rusage`, and the call only writes to it.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    [usage.ru_utime, usage.ru_stime].map(|time| time.tv_sec as f64 * 1e6 + time.tv_usec as f64)
}

async fn serve(server: Server, listener: TcpListener) {
    while let Ok((socket, _)) = listener.accept().await {
        let server = server.clone();
        tokio::spawn(async move { server.admit(socket).await?.serve_while(|_| true).await });
    }
}

async fn measure(which: Loop, engine: Engine) {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (certificate, key) =
        (identity.cert.der().clone(), PrivateKeyDer::from(identity.signing_key));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, chain) = (listener.local_addr().unwrap(), vec![certificate.clone()]);
    if let Loop::Daybook = which {
        tokio::spawn(serve(Server::new(Tls::new(chain, key).unwrap(), engine), listener));
    } else {
        let tls = ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key);
        let is_tuned = matches!(which, Loop::PgwireTuned);
        tokio::spawn(on_pgwire::serve(listener, Arc::new(tls.unwrap()).into(), engine, is_tuned));
    }
    let connect = move || client::Clients::connect(address, certificate);
    let mut clients = tokio::task::spawn_blocking(connect).await.unwrap();
    let before = thread_micros();
    tokio::task::spawn_blocking(move || (0..ROUNDS).for_each(|_| clients.round())).await.unwrap();
    let after = thread_micros();
    let [user, system] =
        [0, 1].map(|kind| (after[kind] - before[kind]) / (CONNECTIONS * ROUNDS) as f64);
    println!("{which:?}: {user:.1} us user + {system:.1} us system = {:.1} us", user + system);
}

fn main() {
    let cluster = Standalone::start(&genesis("admin", "secret", &ClusterKey::new(KEY)), 1);
    let engine = Engine::new(cluster.projection(0), KEY, Options::default());
    for _ in 0..5 {
        for which in [Loop::Daybook, Loop::Pgwire, Loop::PgwireTuned] {
            let runtime = Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(measure(which, engine.clone()));
        }
    }
}
