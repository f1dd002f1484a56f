//! All the SQL connections of one projection.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Poll, Waker};
use std::time::Duration;

use daybook_lock::Mutex;
use daybook_session::Engine;
use tokio::net::{TcpListener, TcpStream};

use crate::attendance::{Attendance, Attendee};
use crate::connection::Connection;
use crate::login::Door;
use crate::{Tls, Waits};

/// The pause after a failed `accept`, and between looks at a drain's progress.
const PAUSE: Duration = Duration::from_millis(20);

/// Cloning shares it. It may serve while the projection is still recovering: connections are then
/// refused with `57P03`.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

struct Shared {
    door: Door,
    attendance: Arc<Attendance>,
    /// Each session's task, registered once so that an ordinary read pays nothing for draining.
    sessions: Mutex<HashMap<u64, (Waker, Arc<Attendee>)>>,
    next_session: AtomicU64,
}

impl Server {
    pub fn new(tls: Tls, engine: Engine) -> Self {
        Self(Arc::new(Shared {
            door: Door::new(tls, engine),
            attendance: Arc::new(Attendance::new()),
            sessions: Mutex::default(),
            next_session: AtomicU64::new(0),
        }))
    }

    /// Gives later connections another certificate.
    pub fn set_tls(&self, tls: Tls) {
        self.0.door.set_tls(tls);
    }

    /// Serves everything that connects to `listener`, until the future is dropped.
    pub async fn serve(self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let server = self.clone();
                    tokio::spawn(async move { server.connection(socket).await });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a SQL connection");
                    tokio::time::sleep(PAUSE).await;
                }
            }
        }
    }

    /// Serves one client, from the first byte that it sends. Give each a task of its own.
    pub async fn connection(&self, socket: TcpStream) {
        let attendance = &self.0.attendance;
        // Boxed so that the login's state is freed, not carried for the life of the connection.
        let admitted = Box::pin(self.0.door.admit(socket, attendance.dismissal())).await;
        let Some((stream, input, session)) = admitted else { return };
        let registered = Registered(&self.0, self.0.next_session.fetch_add(1, Relaxed));
        let waker = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
        session.interrupter().set_task(waker.clone());
        session.rest();
        let attendee = Arc::new(Attendee::new(attendance.clone()));
        self.0.sessions.lock().insert(registered.1, (waker, attendee.clone()));
        Box::pin(Connection::new(stream, session, attendee).run(input)).await;
    }

    /// Sends clients away as [`Server::drain`] does, or stops doing so.
    pub fn shed(&self, is_shedding: bool) {
        self.0.attendance.is_shedding.store(is_shedding, SeqCst);
        self.wake_sessions();
    }

    fn wake_sessions(&self) {
        self.0.sessions.lock().values().for_each(|(task, _)| task.wake_by_ref());
    }

    pub fn waits(&self) -> Waits {
        self.0.attendance.waits()
    }

    /// How many requests that are still unanswered have waited for longer than this.
    pub fn waiting_longer_than(&self, time: Duration) -> usize {
        self.0.sessions.lock().values().filter(|(_, it)| it.waited() > Some(time)).count()
    }

    /// Refuses new connections with `57P03`, and ends each session with `57P01` once it is idle
    /// outside a transaction. Returns when none is left.
    pub async fn drain(&self) {
        self.0.attendance.is_draining.store(true, SeqCst);
        self.wake_sessions();
        while !self.0.sessions.lock().is_empty() {
            tokio::time::sleep(PAUSE).await;
        }
    }
}

struct Registered<'a>(&'a Shared, u64);

impl Drop for Registered<'_> {
    fn drop(&mut self) {
        self.0.sessions.lock().remove(&self.1);
    }
}
