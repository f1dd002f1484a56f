//! Serving other nodes' fetches of entries.

use daybook_fetch::Lender;
use daybook_format::Time;
use daybook_format::protocol::FromLog;
use daybook_format::pull::{Pull, WantedEntries};

use crate::LogError;
use crate::driver::Outbox;
use crate::message::Message;
use crate::storage::{Borrower, LendJob, Lent, Shelf};
use crate::storage::{Requests, Work};

/// Each stream has what is wanted, and whether a large entry is to be offered.
#[derive(Debug, Default)]
pub struct Loans(Lender<Borrower, (WantedEntries, bool)>);

impl Loans {
    pub fn hear(
        &mut self,
        now: Time,
        from: Borrower,
        mut pull: Pull<WantedEntries>,
        takes_offers: bool,
    ) {
        // Whatever a projection asks, it gets committed entries only.
        if let (Borrower::Client(_), Some(wanted)) = (from, &mut pull.want) {
            wanted.hash = None;
        }
        let Pull { stream, want, until, piece_bytes } = pull;
        let want = want.map(|wanted| (wanted, takes_offers));
        self.0.hear(now, from, Pull { stream, want, until, piece_bytes });
    }

    /// Returns the error that the read met, if any.
    pub fn finish_read(&mut self, lent: Lent) -> Option<LogError> {
        self.0.supply(lent.loan, lent.parcel, lent.rest);
        lent.error
    }

    /// Sends what is allowed, and starts the reads that are due.
    pub fn advance(
        &mut self,
        now: Time,
        out: &mut Outbox,
        mut find: impl FnMut(WantedEntries) -> Shelf,
    ) {
        self.0.send(now, |to, piece| match to {
            Borrower::Peer(peer) => out.peer(peer, Message::Piece(piece)),
            Borrower::Client(client) => out.client(client, FromLog::Piece(piece)),
        });
        while let Some((loan, (wanted, takes_offers))) = self.0.next_read() {
            out.run(Work::Lend(LendJob { loan, wanted, takes_offers, shelf: find(wanted) }));
        }
    }
}
