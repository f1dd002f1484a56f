//! Loading a cut's base from the log replicas, in place of the entries that the cut has destroyed.
//!
//! A replica reads each piece from an archive, so a projection needs no archive's key or address.
//! It believes no piece that the cut's hash does not vouch for.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use daybook_format::probe::reached;
use daybook_format::protocol::cut::{BaseIndex, Cut};
use daybook_format::protocol::{Answer, Query};
use daybook_format::{LogId, Time};
use daybook_store::{BaseLoader, StoreError};

use crate::desk::Reply;
use crate::shared::Shared;

/// How many pieces may be on their way, or waiting for an earlier one.
const PIECES_AT_ONCE: usize = 4;
/// How long a replica has to answer. It doubles with each silence, in case the archive is merely slow.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(60);
/// Before the next replica is asked for a piece that one could not give.
const REFUSAL_GAP: Duration = Duration::from_millis(100);
/// With no piece for this long, the archives are taken to be away.
const STALL: Duration = Duration::from_secs(10);

pub(super) struct BaseLoad {
    pub cut: Cut,
    /// `None` until the index has come.
    loader: Option<BaseLoader>,
    /// For the first pieces that are wanted, in order.
    requests: VecDeque<Request>,
    /// The replica that was asked last.
    turn: LogId,
    progressed_at: Time,
}

struct Request {
    number: u64,
    patience: Duration,
    state: State,
}

enum State {
    Due(Time),
    Asked(Reply<Answer>),
    Here(Bytes),
}

impl BaseLoad {
    pub fn new(cut: Cut, now: Time) -> Self {
        reached("base-load-begun");
        Self { cut, loader: None, requests: VecDeque::new(), turn: LogId(0), progressed_at: now }
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        now.since(self.progressed_at) >= STALL
    }

    /// Takes the pieces that have come, and asks for more. Once it has them all, it gives up the
    /// loader to be installed. Drop it then, and after an error.
    pub fn advance(&mut self, shared: &Shared) -> Result<Option<BaseLoader>, StoreError> {
        let now = shared.host.now();
        self.requests.iter_mut().for_each(|request| request.listen(now));
        while let Some(Request { state: State::Here(piece), .. }) = self.requests.front() {
            if self.take(shared, &piece.clone())? {
                self.requests.pop_front();
                self.progressed_at = now;
            } else {
                reached("base-piece-refused");
                self.requests[0].state = State::Due(now + REFUSAL_GAP);
            }
        }
        let wanted = match &self.loader {
            Some(loader) => loader.wanted().take(PIECES_AT_ONCE).collect(),
            None => vec![BaseIndex::NUMBER],
        };
        let new = |&number| Request { number, patience: PATIENCE, state: State::Due(now) };
        self.requests.extend(wanted[self.requests.len()..].iter().map(new));
        for request in &mut self.requests {
            if matches!(request.state, State::Due(due) if due <= now) {
                self.turn = LogId((self.turn.0 + 1) % shared.config.logs);
                let query = Query::Base { cut: self.cut, number: request.number };
                let reply = shared.desk.lock().query(self.turn, query, now + request.patience);
                request.state = State::Asked(reply);
            }
        }
        Ok(self.loader.take_if(|_| wanted.is_empty()))
    }

    /// Returns whether it was the piece that is wanted first.
    fn take(&mut self, shared: &Shared, piece: &[u8]) -> Result<bool, StoreError> {
        let Some(loader) = &mut self.loader else {
            let index = BaseIndex::open(&self.cut, piece).ok();
            self.loader = index.map(|it| shared.store.load_base(it)).transpose()?;
            return Ok(self.loader.is_some());
        };
        match loader.take(piece) {
            Err(StoreError::BadTransfer { .. }) => Ok(false),
            taken => taken.map(|()| true),
        }
    }
}

impl Request {
    fn listen(&mut self, now: Time) {
        let State::Asked(reply) = &mut self.state else { return };
        self.state = match reply.try_recv() {
            Ok(None) => return,
            Ok(Some(Answer::Base(piece))) => State::Here(piece),
            Ok(Some(_)) => State::Due(now + REFUSAL_GAP),
            Err(_) => {
                self.patience = (self.patience * 2).min(MAX_PATIENCE);
                State::Due(now)
            }
        };
    }
}
