//! The committed log, for a worker thread that may block while the runtime asks for it.

use std::sync::mpsc;

use daybook_format::Position;
use daybook_format::protocol::{Answer, Query, Stretch};
use daybook_proof::{Entries, EntriesError};
use futures_util::future::BoxFuture;
use tokio::runtime::Handle;

type Ask = dyn Fn(Query) -> BoxFuture<'static, Option<Answer>> + Send + Sync;

pub(crate) struct RemoteLog {
    runtime: Handle,
    ask: Box<Ask>,
}

impl RemoteLog {
    /// Call it inside the runtime. `ask` must give up after a while.
    pub fn new<F>(ask: impl Fn(Query) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Option<Answer>> + Send + 'static,
    {
        Self { runtime: Handle::current(), ask: Box::new(move |query| Box::pin(ask(query))) }
    }
}

impl Entries for RemoteLog {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let ((reply, answer), asked) =
            (mpsc::channel(), (self.ask)(Query::Entries { after, last }));
        self.runtime.spawn(async move { reply.send(asked.await) });
        match answer.recv() {
            Ok(Some(Answer::Entries(stretch))) => Ok(stretch),
            _ => Err(EntriesError::Unreadable(format!("the log cannot give entry {last} now"))),
        }
    }
}
