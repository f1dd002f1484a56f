//! What every role of a running replica shares, and the quorum rule.

mod clock;
mod excuse;
mod latencies;
mod preference;
mod reach;
mod samples;

use daybook_format::excuse::ExcuseId;
use daybook_format::probe::planted;
use daybook_format::{Incarnation, LogId, Now, Position, Term, Timestamp};
use rand_chacha::ChaCha8Rng;

pub use clock::DRIFT_DIVISOR;
pub use excuse::HeldExcuse;
pub use latencies::{Latencies, is_clearly_slower};
pub use preference::{Preference, Ranks};

use crate::driver::Outbox;
use crate::hard_state::HardState;
use crate::message::{Message, Says};
use crate::storage::Storage;
use crate::{Config, Trouble};

#[derive(Debug)]
pub struct Core {
    pub config: Config,
    pub rng: ChaCha8Rng,
    pub now: Now,
    pub storage: Storage,
    pub me: HardState,
    pub excuse: Option<HeldExcuse>,
    pub tear: Option<crate::storage::Tear>,
    pub latencies: Latencies,
    pub clock: clock::Clock,
    pub reach: reach::Reach,
    pub out: Outbox,
}

/// A replica, as it last described itself.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub id: LogId,
    pub incarnation: Incarnation,
    pub confirmed: bool,
    /// The one that it held.
    pub excuse: Option<ExcuseId>,
}

/// Whether a planted bug takes incarnations out of the protocol.
pub fn ignores_incarnations() -> bool {
    planted("plain-raft") || planted("catch-up-then-vote")
}

impl Core {
    pub fn term(&self) -> Term {
        self.me.vote.term
    }

    pub fn member(&self) -> Member {
        Member {
            id: self.config.id,
            incarnation: self.me.incarnation,
            confirmed: self.me.confirmed,
            excuse: self.excuse_id(),
        }
    }

    /// The present, if a majority of the replicas' clocks agrees on it. It is a whole millisecond,
    /// which every driver can hand back unchanged. See [`crate::Job::run_and_rest`].
    pub fn agreed_time(&self) -> Option<Timestamp> {
        self.clock.read(self.now, self.config.majority()).map(Timestamp::whole_millisecond)
    }

    /// What is wrong with the time that it would give entries as leader.
    pub fn clock_trouble(&self) -> Option<Trouble> {
        let Some(agreed) = self.agreed_time() else { return Some(Trouble::ClocksDisagree) };
        let seconds = self.storage.last_time.0.saturating_sub(agreed.0) / 1_000_000;
        (seconds > 0).then_some(Trouble::DatedAhead { seconds })
    }

    pub fn say(&mut self, to: LogId, says: Says) {
        let says = says.under(self.excuse_id());
        self.out
            .peer(to, Message::Raft { term: self.term(), incarnation: self.me.incarnation, says });
    }

    pub fn offer_floor(&mut self, to: LogId) {
        if let Some(floor) = self.storage.floor() {
            self.say(to, Says::Floor(Box::new((**floor).clone())));
        }
    }

    /// How far this replica may claim to hold the log.
    pub fn held(&self) -> Position {
        if planted("ack-before-sync") { self.storage.last() } else { self.storage.durable() }
            .position
    }

    /// Whether this log has named a later incarnation of that replica.
    pub fn has_retired(&self, id: LogId, incarnation: Incarnation) -> bool {
        self.storage.incarnations.has_retired(id, incarnation)
            && !(ignores_incarnations() || planted("no-last-incarnation-check"))
    }

    /// A replica counts if it is confirmed, under the incarnation that this log named last.
    pub fn counts(&self, member: Member) -> bool {
        let is_current = self.storage.incarnations.current(member.id) == Some(member.incarnation);
        member.confirmed
            && (is_current || ignores_incarnations() || planted("no-last-incarnation-check"))
    }

    /// A majority that counts, or every replica. `members` has each at most once.
    pub fn is_quorum(&self, members: impl Iterator<Item = Member> + Clone) -> bool {
        members.clone().filter(|&it| self.counts(it)).count() >= self.config.majority()
            || self.is_everyone(members.filter(|it| !self.has_retired(it.id, it.incarnation)))
    }

    /// Every replica, or every one that the operator has not excused.
    pub fn is_everyone(&self, members: impl Iterator<Item = Member> + Clone) -> bool {
        members.clone().count() == self.config.replicas || self.has_all_vouched(members)
    }

    /// Confirms this replica if it may be, given that its disk has the leader's log up to `held`.
    /// A pledge ends once the disk stands for it.
    pub fn confirm_if_ready(&mut self, held: Position) {
        let (term, incarnations_at) = self.me.must_hold;
        let named_at = self.storage.incarnations.named_at(self.config.id, self.me.incarnation);
        let is_named = named_at.is_some_and(|at| at <= self.storage.commit().min(held));
        let holds = term == self.term() && held >= incarnations_at;
        self.me.confirmed |= is_named && holds;
        self.me.has_forgotten &= !self.me.confirmed;
        self.me.pledge.take_if(|_| holds);
    }
}
