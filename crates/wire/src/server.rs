//! All the SQL connections of one projection.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Poll, Waker};
use std::time::Duration;

use daybook_identity::Provider;
use daybook_lock::Mutex;
use daybook_memory::Footprint;
use daybook_session::{Engine, Session};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use crate::attendance::{Attendance, Attendee};
use crate::backend::Messages;
use crate::connection::{Connection, Habit};
use crate::input::Input;
use crate::login::Door;
use crate::stream::{Stream, Transport};
use crate::{Tls, Waits};

/// The pause between looks at a drain's progress.
const PAUSE: Duration = Duration::from_millis(20);
/// After how many requests a connection's footprint is taken again, at first and in the end.
const FIRST_SURVEY: u32 = 4;
const SURVEY_GAP: u32 = 256;

/// Cloning shares it. It may serve while the projection is still recovering: connections are then
/// refused with `57P03`.
#[derive(Clone)]
pub struct Server {
    door: Arc<Door>,
    roster: Arc<Roster>,
}

/// The clients that have logged in.
struct Roster {
    attendance: Arc<Attendance>,
    /// Each session's task, registered beforehand so that an ordinary read pays nothing for draining.
    sessions: Mutex<HashMap<u64, (Waker, Arc<Attendee>)>>,
    next_session: AtomicU64,
}

impl Roster {
    fn new() -> Arc<Self> {
        let (sessions, next_session) = Default::default();
        Arc::new(Self { attendance: Arc::new(Attendance::new()), sessions, next_session })
    }

    fn enrol(self: Arc<Self>, stream: Stream, input: Input, mut session: Session) -> Box<Client> {
        session.rest();
        let attendee = Arc::new(Attendee::new(self.attendance.clone()));
        let number = self.next_session.fetch_add(1, Relaxed);
        let expire = |left| self.clone().expire_after(left, (number, attendee.clone()));
        Box::new(Client {
            _expiry: session.token_time_left().map(expire),
            connection: Connection::new(stream, session, attendee.clone()),
            input,
            attendee,
            registered: Registered(self, number),
        })
    }

    /// Dismisses a client when its token expires. Dropping the result ends that wait.
    fn expire_after(
        self: Arc<Self>,
        left: Duration,
        (number, attendee): (u64, Arc<Attendee>),
    ) -> oneshot::Sender<()> {
        let (guard, dropped) = oneshot::channel();
        daybook_runtime::spawn(async move {
            if daybook_runtime::timeout(left, dropped).await.is_err() {
                attendee.has_expired.store(true, SeqCst);
                self.sessions.lock().get(&number).inspect(|(task, _)| task.wake_by_ref());
            }
        });
        guard
    }
}

impl Server {
    pub fn new(tls: Tls, engine: Engine) -> Self {
        Self { door: Arc::new(Door::new(tls, engine)), roster: Roster::new() }
    }

    /// Gives later connections another certificate.
    pub fn set_tls(&self, tls: Tls) {
        self.door.set_tls(tls);
    }

    /// The one whose tokens later logins may use.
    pub fn set_provider(&self, provider: Option<Arc<Provider>>) {
        *self.door.provider.write() = provider;
    }

    pub fn provider(&self) -> Option<Arc<Provider>> {
        self.door.provider.read().clone()
    }

    /// Logs a client in, from the first byte that it sends. Give each a task of its own.
    pub async fn admit(&self, socket: TcpStream) -> Option<Box<Client>> {
        // Boxed so that the login's state is freed, not carried for the life of the connection.
        let admitted = Box::pin(self.door.admit(socket, self.roster.attendance.dismissal())).await;
        let (stream, input, session) = admitted?;
        Some(self.roster.clone().enrol(Stream::Tls(stream), input, session))
    }

    /// Sends clients away as [`Server::drain`] does, or stops doing so.
    pub fn shed(&self, is_shedding: bool) {
        self.roster.attendance.is_shedding.store(is_shedding, SeqCst);
        self.wake_sessions();
    }

    fn wake_sessions(&self) {
        self.roster.sessions.lock().values().for_each(|(task, _)| task.wake_by_ref());
    }

    pub fn waits(&self) -> Waits {
        self.roster.attendance.waits()
    }

    /// How many requests that are still unanswered have waited for longer than this.
    pub fn waiting_longer_than(&self, time: Duration) -> usize {
        self.roster.sessions.lock().values().filter(|(_, it)| it.waited() > Some(time)).count()
    }

    /// Refuses new connections with `57P03`, and ends each session with `57P01` once it is idle
    /// outside a transaction. Returns when none is left.
    pub async fn drain(&self) {
        self.roster.attendance.is_draining.store(true, SeqCst);
        self.wake_sessions();
        while !self.roster.sessions.lock().is_empty() {
            daybook_runtime::sleep(PAUSE).await;
        }
    }
}

/// A client that has logged in.
pub struct Client {
    connection: Connection,
    input: Input,
    attendee: Arc<Attendee>,
    registered: Registered,
    _expiry: Option<oneshot::Sender<()>>,
}

impl Client {
    /// Gives a session that is already open to a client within the process, which hears what ends
    /// any login. It belongs to no server, so none sends it away. `None` if it has gone.
    pub async fn local(
        transport: impl Transport + 'static,
        mut session: Session,
    ) -> Option<Box<Self>> {
        let mut stream = Stream::Local(Box::new(transport));
        Messages::default().welcome(&mut session).send(&mut stream).await.ok()?;
        Some(Roster::new().enrol(stream, Input::new(), session))
    }

    pub fn habit(&self) -> Habit {
        self.connection.habit()
    }

    /// Serves it to its end, or until `may_stay` is false between two requests. It then comes back,
    /// and must be served again at once, by any task of any runtime.
    pub async fn serve_while(
        mut self: Box<Self>,
        may_stay: impl Fn(Habit) -> bool,
    ) -> Option<Box<Self>> {
        let waker = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
        self.connection.settle_in(waker.clone());
        let Registered(roster, number) = &self.registered;
        roster.sessions.lock().insert(*number, (waker, self.attendee.clone()));
        let mut requests = FIRST_SURVEY;
        loop {
            let mut left = requests;
            let may_go_on = |habit| {
                left -= 1;
                left > 0 && may_stay(habit)
            };
            let is_open = self.serve_prefetching(may_go_on).await;
            if left > 0 {
                return is_open.then_some(self);
            }
            requests = SURVEY_GAP.min(2 * requests);
        }
    }

    /// Returns false at the connection's end. See [`crate::warmth`].
    async fn serve_prefetching(&mut self, may_go_on: impl FnMut(Habit) -> bool) -> bool {
        let (mut of_turn, mut of_request) = (Footprint::default(), Footprint::default());
        of_turn.add(&*self);
        self.input.add_to(&mut of_request);
        self.connection.add_to(&mut of_turn, &mut of_request);
        let interrupter = self.connection.interrupter.clone();
        let mut run = pin!(self.connection.run(&mut self.input, may_go_on, &of_request));
        let turn = poll_fn(move |task| {
            of_turn.prefetch();
            interrupter.serve(|| run.as_mut().poll(task))
        });
        turn.await
    }
}

struct Registered(Arc<Roster>, u64);

impl Drop for Registered {
    fn drop(&mut self) {
        self.0.sessions.lock().remove(&self.1);
    }
}
