//! The committed log, for a worker thread that may block while the runtime asks for it.

use std::sync::mpsc;

use daybook_format::Position;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::protocol::{Answer, Query, Stretch};
use daybook_proof::{Entries, EntriesError, Kept};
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

    fn answer(&self, query: Query) -> Option<Answer> {
        let ((reply, answer), asked) = (mpsc::channel(), (self.ask)(query));
        self.runtime.spawn(async move { reply.send(asked.await) });
        answer.recv().ok()?
    }
}

impl Entries for RemoteLog {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        match self.answer(Query::Entries { after, last }).and_then(Kept::in_answer) {
            Some(kept) => kept.into_entries(),
            None => Err(EntriesError::Unreadable(format!("the log cannot give entry {last} now"))),
        }
    }

    /// Ask only after meeting a destroyed entry, since earlier releases do not know the question.
    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        match self.answer(Query::Cut) {
            Some(Answer::Cut(cut)) => Ok(cut),
            _ => Err(EntriesError::Unreadable("the log cannot name its cut now".into())),
        }
    }

    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        match self.answer(Query::Base { cut: *cut, number }) {
            Some(Answer::Base(piece)) => Ok(piece.into()),
            _ => Err(EntriesError::no_base(cut)),
        }
    }
}
