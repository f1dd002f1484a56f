//! The log as other archives hold it, so that archives mend each other.

use std::cell::RefCell;

use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Hash, Position, Tip};
use daybook_proof::{Entries, EntriesError, PublicKeys};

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

impl<L: Log, O: Objects + Sync, I: Iterator<Item = Archive<O>>> Log for Copies<'_, L, I> {
    fn cluster(&self) -> ClusterId {
        self.log.cluster()
    }

    fn keys(&self) -> &PublicKeys {
        self.log.keys()
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let from_others = || {
            let mut others = self.others.borrow_mut();
            loop {
                let other = others.peek()?;
                match (other.cluster() == self.cluster()).then(|| other.read(after, last)) {
                    Some(Ok(stretch)) => return Some(stretch),
                    _ => others.next(),
                };
            }
        };
        match from_others() {
            Some(stretch) => Ok(stretch),
            None => self.log.entries(after, last).await,
        }
    }

    async fn own_tip(&self, position: Position) -> Result<Tip, EntriesError> {
        self.log.own_tip(position).await
    }

    async fn checkpoint(&self, size: Position, root: Hash) -> Result<String, EntriesError> {
        self.log.checkpoint(size, root).await
    }
}
