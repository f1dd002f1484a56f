//! The log as other archives hold it, so that archives mend each other.

use std::cell::RefCell;

use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Hash, Position, Tip};
use daybook_proof::{Entries, EntriesError, Kept, PublicKeys};

use crate::{Archive, Log, Objects};

/// Takes entries from the first of the other archives that has them, and else from the log. A
/// writer believes none of them: the cluster's checkpoint must vouch for what it is given.
pub struct Copies<'a, L, I: Iterator> {
    log: &'a L,
    /// Each is opened when it is first needed, and is left after its first failure.
    others: RefCell<std::iter::Peekable<I>>,
}

impl<'a, L, I: Iterator> Copies<'a, L, I> {
    pub fn new(log: &'a L, others: I) -> Self {
        Self { log, others: RefCell::new(others.peekable()) }
    }
}

impl<L: Log, O: Objects + Sync, I: Iterator<Item = Archive<O>>> Copies<'_, L, I> {
    fn ask_others<T>(&self, read: impl Fn(&Archive<O>) -> Option<T>) -> Option<T> {
        let mut others = self.others.borrow_mut();
        loop {
            match Some(others.peek()?)
                .filter(|it| it.cluster() == self.log.cluster())
                .and_then(&read)
            {
                None => others.next(),
                found => return found,
            };
        }
    }
}

impl<L: Log, O: Objects + Sync, I: Iterator<Item = Archive<O>>> Log for Copies<'_, L, I> {
    fn cluster(&self) -> ClusterId {
        self.log.cluster()
    }

    fn keys(&self) -> &PublicKeys {
        self.log.keys()
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let read = |other: &Archive<O>| {
            other.believe(self.log.cut());
            Kept::of(other.read(after, last)).ok()
        };
        match self.ask_others(read) {
            Some(kept) => kept.into_entries(),
            None => self.log.entries(after, last).await,
        }
    }

    fn cut(&self) -> Option<LoggedCut> {
        self.log.cut()
    }

    async fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        match self.ask_others(|other| other.base_piece((cut, None), number).ok()) {
            Some(piece) => Ok(piece),
            None => self.log.base_piece(cut, number).await,
        }
    }

    async fn own_tip(&self, position: Position) -> Result<Tip, EntriesError> {
        self.log.own_tip(position).await
    }

    async fn checkpoint(&self, size: Position, root: Hash) -> Result<String, EntriesError> {
        self.log.checkpoint(size, root).await
    }
}
