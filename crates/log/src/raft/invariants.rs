//! What must hold from one step of a replica to the next, checked in every build.
//!
//! These are the parts of the model's properties (`tests/model`) that one replica can see. Only a
//! bug of ours can break them, and stopping then costs less than a vote or a commit would.

use daybook_format::probe::planted;
use daybook_format::{Position, Term};

use crate::core::{Core, ignores_incarnations};
use crate::hard_state::HardState;

#[derive(Clone, Copy, Debug)]
pub struct Observed {
    me: HardState,
    commit: Position,
    last: Position,
    /// The term that it leads, if any.
    leads: Option<Term>,
}

impl Observed {
    pub fn of(core: &Core, is_leading: bool) -> Self {
        let (commit, last) = (core.storage.commit(), core.storage.last().position);
        Self { me: core.me, commit, last, leads: is_leading.then_some(core.term()) }
    }

    /// Moves on to the present state, and asserts that it may follow this one.
    pub fn advance(&mut self, core: &Core, is_leading: bool) {
        let (old, new) = (*self, Self::of(core, is_leading));
        *self = new;
        let (before, vote) = (old.me.vote, new.me.vote);
        assert!(before.term <= vote.term, "the term fell from {before:?} to {vote:?}");
        let keeps_vote = before.term < vote.term || before.choice.is_none() || before == vote;
        assert!(
            keeps_vote || ignores_incarnations() || planted("no-incarnation-in-votes"),
            "two votes in one term: {before:?} and {vote:?}"
        );
        assert!(old.commit <= new.commit, "the commit point fell from {old:?} to {new:?}");
        assert!(new.commit <= new.last, "the commit point passed the log's end: {new:?}");
        if old.me.incarnation == new.me.incarnation {
            assert!(new.me.confirmed || !old.me.confirmed, "{:?} became unconfirmed", old.me);
            if new.me.confirmed && !old.me.confirmed && !ignores_incarnations() {
                // Otherwise some later leader might not know of it, and count its predecessor.
                let named_at =
                    core.storage.incarnations.first_named(core.config.id, new.me.incarnation);
                let is_sure = named_at.is_some_and(|at| at <= new.commit);
                assert!(is_sure, "confirmed, but named at {named_at:?}: {new:?}");
            }
        }
        let Some(term) = new.leads else { return };
        let own = (core.config.id, new.me.incarnation);
        assert_eq!(vote.choice, Some(own), "it leads {term:?} without its own vote");
        assert_eq!(core.storage.last_term, term, "a leader's log ends in its own term");
        assert_eq!(core.storage.incarnations.current(own.0), Some(own.1), "a leader names itself");
        assert!(old.leads != new.leads || old.last <= new.last, "a leader cut its log: {new:?}");
    }
}
