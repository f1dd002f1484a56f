//! One transaction's dealings with chains.

use daybook_format::probe::reached;
use daybook_format::{Space, Time};
use daybook_store::Result;

use super::waits::Waits;
use crate::Transaction;
use crate::desk::{Baton, Proposed, Seat};

/// A transaction that chains have failed this often takes turns of its own, which cannot fail it.
const MAX_TRIES: u32 = 4;

#[derive(Default)]
pub(super) struct Chaining {
    /// The first space whose rows may be guessed. `None` if it may not join a chain.
    pub first_space: Option<Space>,
    tries: u32,
    /// Invariant: kept from joining until the chain has been told to go on.
    seat: Option<Seat>,
    baton: Option<Baton>,
}

impl Chaining {
    /// Waits in a chain for its time to run. Returns false if there is none for it to join.
    pub async fn wait(
        &mut self,
        waits: &mut Waits,
        run: &Transaction,
        may_start: bool,
    ) -> Result<bool> {
        let Some(first) = self.first_space.filter(|_| self.tries < MAX_TRIES) else {
            return Ok(false);
        };
        let Some(loser) = run.as_loser(&waits.projection.view(), first)? else { return Ok(false) };
        let now = waits.now();
        let times = (now, now + waits.for_turn());
        let joined = waits.leave(|desk| desk.chains().join(loser, may_start, times));
        let Some((seat, reply)) = joined else { return Ok(false) };
        (self.seat, self.tries) = (Some(seat), self.tries + 1);
        self.baton = waits.wait(reply, now).await;
        self.seat = self.seat.filter(|_| self.baton.is_some());
        Ok(true)
    }

    pub fn begin(&mut self) -> Option<Transaction> {
        self.baton.take().map(Transaction::chained)
    }

    /// Whether a run from [`Chaining::begin`] has yet to be proposed.
    pub fn is_running(&self) -> bool {
        self.seat.is_some() && self.baton.is_none()
    }

    /// What the desk needs in order to pass on, if this run is holding up a chain.
    pub fn hand_on(&mut self, waits: &Waits, run: &Transaction) -> Option<(Seat, Proposed, Time)> {
        let first = self.first_space?;
        Some((self.seat.take()?, run.hand_on(first), waits.now()))
    }

    /// Lets the chain go on without this run.
    pub fn drop_out(&mut self, waits: &Waits, run: &Transaction) {
        reached("chain-left");
        self.tries = if run.is_spoilt() { MAX_TRIES } else { self.tries + 1 };
        self.leave(waits);
    }

    pub fn leave(&mut self, waits: &Waits) {
        self.baton = None;
        if let Some(seat) = self.seat.take() {
            let now = waits.now();
            waits.leave(|desk| desk.chains().pass_on(seat, Proposed::new(), now));
        }
    }
}
