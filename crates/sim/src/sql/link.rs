//! The bytes between a client and a projection, whose end is the production connection.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use daybook_runtime::spawn;
use daybook_session::{CancelKey, Engine};
use daybook_wire::{Client, Transport};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf, duplex};
use tokio::sync::{mpsc, oneshot};

use super::step::Role;
use crate::workload::ROW_LEASE;

/// More than any request has, so a client never waits to send.
const REQUEST_BYTES: usize = 1 << 20;

pub type Door = mpsc::UnboundedSender<Knock>;
/// Where each projection takes connections.
pub type Doors = Rc<RefCell<BTreeMap<usize, Door>>>;

/// What a new socket asks for. TLS and passwords are left out.
pub enum Knock {
    Login {
        role: Role,
        wait_limit: Duration,
        end: End,
    },
    /// The sender is dropped once that is done, as such a socket is closed.
    Cancel(CancelKey, oneshot::Sender<()>),
}

/// One end of a connection. Dropping it closes that.
pub struct End {
    pub incoming: DuplexStream,
    pub outgoing: DuplexStream,
    ends: Arc<()>,
}

/// Returns the client's end, which holds at most `window_bytes` that it has not read.
pub fn connect(door: &Door, role: Role, wait_limit: Duration, window_bytes: usize) -> End {
    let (requests, replies, ends) = (duplex(REQUEST_BYTES), duplex(window_bytes), Arc::new(()));
    let end = End { incoming: requests.0, outgoing: replies.0, ends: ends.clone() };
    _ = door.send(Knock::Login { role, wait_limit, end });
    End { incoming: replies.1, outgoing: requests.1, ends }
}

/// Call it on the projection's runtime.
pub fn answer(engine: &Engine, knock: Knock) {
    match knock {
        Knock::Cancel(key, _done) => engine.cancel(key),
        Knock::Login { role, wait_limit, end } => {
            let served = serve(engine.clone(), role, wait_limit, end);
            spawn(async { _ = served.await });
        }
    }
}

/// A failed login only closes the connection.
async fn serve(engine: Engine, role: Role, wait_limit: Duration, end: End) -> Option<Box<Client>> {
    let settings = [("daybook.wait_limit", wait_limit), ("daybook.lock_lease", ROW_LEASE)]
        .map(|(name, time)| (name.into(), format!("{}ms", time.as_millis())));
    let login = engine.begin_login(role.name(), None).await.ok()?;
    let session = login.admit(&settings).await.ok()?;
    Client::local(end, session).await?.serve_while(|_| true).await
}

impl Transport for End {
    fn is_closed(&self) -> bool {
        Arc::strong_count(&self.ends) == 1
    }
}

impl AsyncRead for End {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.incoming).poll_read(task, buffer)
    }
}

impl AsyncWrite for End {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.outgoing).poll_write(task, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.outgoing).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.outgoing).poll_shutdown(task)
    }
}
