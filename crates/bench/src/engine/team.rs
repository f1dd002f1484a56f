//! Running a round from several load machines.
//!
//! The leading machine sends each helper the plan, says when to start, and collects the records, so
//! there is one model and one check. Messages hold only a plan's numbers and a record: each
//! machine is given the database's URL itself. No check compares two machines' clocks.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::machine::Machine;
use super::record::Record;
use super::watch::{self, Watched};
use crate::cluster::Cluster;
use crate::error::{Error, Result};
use crate::load::{Plan, Rows};

/// Opens every link between machines, and carries the version of the messages.
const GREETING: &[u8; 16] = b"daybook-bench/3\n";
const GATHERING_TIME: Duration = Duration::from_secs(300);
/// How long a helper may take to connect its clients, or to send its record.
const HELPER_PATIENCE: Duration = Duration::from_secs(180);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
enum Order {
    Connect { plan: Box<Plan>, machine: u32 },
    Start,
    Report,
    Dismiss,
}

type Report<T> = std::result::Result<T, String>;

/// This machine and its helpers, if any.
#[derive(Default)]
pub struct Team {
    helpers: Vec<TcpStream>,
}

impl Team {
    /// Waits at `address` for `count` helpers.
    pub fn gather(address: &str, count: u32) -> Result<Self> {
        let listener = TcpListener::bind(address)
            .map_err(|e| Error::Usage(format!("cannot listen at {address}: {e}")))?;
        listener.set_nonblocking(true)?;
        let deadline = Instant::now() + GATHERING_TIME;
        let mut helpers = Vec::new();
        while helpers.len() < count as usize {
            match listener.accept() {
                Ok((helper, _)) => helpers.push(greet(helper, Some(HELPER_PATIENCE))?),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error.into()),
                Err(_) if Instant::now() < deadline => thread::sleep(RETRY_PAUSE),
                Err(_) => {
                    return Err(Error::Team(format!("only {} of {count} joined", helpers.len())));
                }
            }
        }
        Ok(Self { helpers })
    }

    pub fn machines(&self) -> u32 {
        self.helpers.len() as u32 + 1
    }

    /// Runs one round everywhere. `before_start` runs once every client is connected.
    pub fn run(
        &mut self,
        cluster: &Arc<Cluster>,
        plan: &Plan,
        rows: &Rows,
        before_start: impl FnOnce() -> Result<()>,
    ) -> Result<(Record, Watched, SystemTime)> {
        for (helper, machine) in self.helpers.iter_mut().zip(1..) {
            send(helper, &Order::Connect { plan: Box::new(plan.clone()), machine })?;
        }
        let machine = Machine::connect(cluster, plan, rows, 0)?;
        for helper in &mut self.helpers {
            receive::<Report<()>>(helper)?.map_err(Error::Team)?;
        }
        before_start()?;
        self.helpers.iter_mut().try_for_each(|helper| send(helper, &Order::Start))?;
        let (start, started_at) = (Instant::now(), SystemTime::now());
        let latest = AtomicU64::new(plan.marks.position.0);
        let (record, watched) =
            watch::during(cluster, plan, start, &latest, || machine.run(start, &latest));
        let mut record = record?;
        self.helpers.iter_mut().try_for_each(|helper| send(helper, &Order::Report))?;
        let reports: Vec<_> = self.helpers.par_iter_mut().map(receive::<Report<Record>>).collect();
        for report in reports {
            record.merge(report?.map_err(Error::Team)?);
        }
        Ok((record, watched, started_at))
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        for helper in &mut self.helpers {
            // A helper that misses this ends anyway, when the connection closes.
            let _ = send(helper, &Order::Dismiss);
        }
    }
}

/// Runs a share of every round that the machine at `leader` starts, until it is done.
pub fn follow(cluster: &Arc<Cluster>, leader: &str) -> Result<()> {
    let deadline = Instant::now() + GATHERING_TIME;
    let socket = loop {
        match TcpStream::connect(leader) {
            Ok(socket) => break socket,
            Err(error)
                if error.kind() == io::ErrorKind::ConnectionRefused
                    && Instant::now() < deadline =>
            {
                thread::sleep(RETRY_PAUSE);
            }
            Err(error) => return Err(Error::Team(format!("{leader}: {error}"))),
        }
    };
    let socket = &mut greet(socket, None)?;
    while let Order::Connect { plan, machine } = receive(socket)? {
        let rows = Rows::new(plan.marks.seed);
        let machine = Machine::connect(cluster, &plan, &rows, machine);
        send(socket, &machine.as_ref().map(drop).map_err(Error::to_string))?;
        let machine = machine?;
        let Order::Start = receive(socket)? else { break };
        let record = machine.run(Instant::now(), &AtomicU64::new(plan.marks.position.0));
        // Sending it at once would take the leader's link and cores from its last requests.
        let Order::Report = receive(socket)? else { break };
        send(socket, &record.map_err(|error| error.to_string()))?;
    }
    Ok(())
}

fn greet(mut socket: TcpStream, patience: Option<Duration>) -> Result<TcpStream> {
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(patience)?;
    socket.write_all(GREETING)?;
    let mut greeting = [0; GREETING.len()];
    socket.read_exact(&mut greeting).map_err(lost)?;
    if &greeting != GREETING {
        return Err(Error::Team("it does not run this version of `daybook bench`".into()));
    }
    Ok(socket)
}

fn send(socket: &mut TcpStream, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(lost)?;
    socket
        .write_all(&(bytes.len() as u64).to_be_bytes())
        .and_then(|()| socket.write_all(&bytes))
        .map_err(lost)
}

fn receive<T: DeserializeOwned>(socket: &mut TcpStream) -> Result<T> {
    let mut length = [0; 8];
    socket.read_exact(&mut length).map_err(lost)?;
    let mut bytes = Vec::new();
    socket.take(u64::from_be_bytes(length)).read_to_end(&mut bytes).map_err(lost)?;
    postcard::from_bytes(&bytes).map_err(lost)
}

fn lost(cause: impl ToString) -> Error {
    Error::Team(cause.to_string())
}
