//! Following one term's leader: matching its log by position and hash, and acknowledging.

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Incarnation, LogId, MAX_BODY_BYTES, Position, Tip};

use super::election::is_blank_under_leader;
use crate::LogError;
use crate::core::Core;
use crate::message::{Ack, Append, Assembled, Far, Rewind, Says};

/// Made anew for each term.
#[derive(Debug, Default)]
pub struct Follower {
    leader: Option<(LogId, Incarnation)>,
    /// This log is known to equal the leader's up to here. No commit point is taken past it,
    /// because what lies beyond may be an old leader's.
    matched: Position,
    leader_commit: Position,
    /// A commit point that the leader has named, and that is being fetched.
    goal: Option<Tip>,
    round: u64,
    /// The pieces so far of the batch that ends at this tip.
    pieces: Option<(Tip, Vec<u8>)>,
    /// The leader's latest attempt.
    attempt: u64,
    rewind: Option<Rewind>,
    owes_ack: bool,
    /// What the last acknowledgement said: durable, confirmed and stalled.
    reported: (Position, bool, bool),
}

impl Follower {
    pub fn receive(
        &mut self,
        core: &mut Core,
        leader: (LogId, Incarnation),
        append: Append,
    ) -> Result<(), LogError> {
        self.leader = Some(leader);
        self.owes_ack |= append.round > self.round;
        self.round = self.round.max(append.round);
        self.leader_commit = self.leader_commit.max(append.commit);
        core.me.must_hold = core.me.must_hold.max((core.term(), append.incarnations_at));
        let may_fetch =
            |far: &Far| far.to == Some(core.me.incarnation) || !is_blank_under_leader(core);
        let far = append.far.filter(may_fetch);
        core.storage.catch_up.aim(far.map(|far| (append.before, far)));
        self.match_fetched(core, far.map(|_| append.before));
        let attempt = append.attempt;
        self.attempt = self.attempt.max(attempt);
        if append.after.position > self.matched
            && let Some(after) = self.join(core, append)?
        {
            // Appends behind one that failed only find a gap. The first has the real reason.
            let earlier = self.rewind.filter(|earlier| earlier.attempt >= attempt);
            self.rewind = earlier.or(Some(Rewind { attempt, after }));
        }
        core.storage.commit_to(self.leader_commit.min(self.matched));
        Ok(())
    }

    /// Under load the log never holds the leader's latest commit point, so an earlier one is kept
    /// to compare with.
    fn match_fetched(&mut self, core: &Core, latest: Option<Tip>) {
        let storage = &core.storage;
        if let Some(goal) = self.goal.take_if(|goal| goal.position <= storage.commit())
            && storage.tail.tip_at(goal.position) == Some(goal)
        {
            self.matched = self.matched.max(goal.position);
        }
        self.goal = self.goal.or(latest);
    }

    pub fn owe_ack(&mut self) {
        self.owes_ack = true;
    }

    /// Takes an append's entries, or says from where the leader should send instead.
    fn join(&mut self, core: &mut Core, append: Append) -> Result<Option<Position>, LogError> {
        let Append { before, after, .. } = append;
        let (commit, last) = (core.storage.commit(), core.storage.last().position);
        if core.storage.is_refilling() {
            return Ok(Some(last));
        }
        // Raft's log matching, by hash instead of term: equal chain hashes at one position mean
        // equal logs up to it. Every leader has every committed entry, so a difference at or below
        // the commit point is damage, and one above it is an old leader's tail. That is sent again
        // from the last position known to agree.
        match core.storage.tail.tip_at(before.position) {
            Some(tip) if tip == before => {}
            Some(_) if before.position <= commit => {
                return Err(LogError::Forked { position: before.position });
            }
            None if before.position > last && append.far.is_none() => return Ok(Some(last)),
            None if before.position > last => return Ok(Some(commit.max(self.matched))),
            _ => {
                reached("log-append-mismatch");
                return Ok(Some(commit.max(self.matched)));
            }
        }
        self.matched = self.matched.max(before.position);
        let (offset, expected) = (append.piece_offset, append.batch_bytes);
        match self.assemble(append) {
            Some(entries)
                if core.storage.accept(&Stretch { before, entries: entries.clone(), after })? =>
            {
                self.matched = after.position;
            }
            None if self.pieces.as_ref().is_some_and(|(tip, bytes)| {
                *tip == after && (offset..expected).contains(&bytes.len())
            }) =>
            {
                self.owes_ack = true;
            }
            _ => return Ok(Some(before.position)),
        }
        Ok(None)
    }

    /// The whole batch, once its last piece has come.
    fn assemble(&mut self, append: Append) -> Option<Batch> {
        if append.piece.len_bytes() == append.batch_bytes {
            return Some(append.piece);
        }
        reached("log-append-in-pieces");
        if append.piece_offset == 0 {
            let room = append.batch_bytes.min(2 * MAX_BODY_BYTES);
            self.pieces = Some((append.after, Vec::with_capacity(room)));
        }
        let (tip, bytes) = self.pieces.as_mut()?;
        if *tip == append.after && bytes.len() == append.piece_offset {
            bytes.extend_from_slice(append.piece.bytes());
        }
        let whole = self
            .pieces
            .take_if(|(tip, bytes)| *tip == append.after && bytes.len() == append.batch_bytes);
        whole.map(|(_, bytes)| Batch::new(bytes.into()))
    }

    /// Synced entries past `matched` may be an old leader's. Reporting them would let this
    /// leader count a copy of its own entries that does not exist.
    pub fn durable(&self, core: &Core) -> Position {
        core.held().min(self.matched)
    }

    /// Acknowledges, if there is news. Entries are acknowledged only once they are synced.
    pub fn advance(&mut self, core: &mut Core) {
        let Some((leader, to)) = self.leader else { return };
        let durable = self.durable(core);
        core.confirm_if_ready(durable);
        core.me.confirmed |= planted("catch-up-then-vote")
            && self.matched > Position::ORIGIN
            && durable >= self.leader_commit;
        let confirmed = core.me.confirmed;
        let stalled = core.storage.is_stalled();
        let (rewind, report) = (self.rewind.take(), (durable, confirmed, stalled));
        if std::mem::take(&mut self.owes_ack) || rewind.is_some() || report != self.reported {
            self.reported = report;
            let round = self.round;
            let assembled = self.pieces.as_ref().map(|(tip, bytes)| Assembled {
                attempt: self.attempt,
                last: tip.position,
                bytes: bytes.len(),
            });
            let is_blank = is_blank_under_leader(core);
            let (stored, commit) = (core.held(), core.storage.commit().min(self.matched));
            let ack = Ack {
                to,
                round,
                durable,
                stored,
                commit,
                rewind,
                assembled,
                confirmed,
                is_blank,
                stalled,
            };
            core.say(leader, Says::Ack(ack));
        }
    }
}
