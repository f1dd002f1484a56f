//! Starting with holes in the open segments: filling them from peers before taking part.
//!
//! Damaged is not absent. A hole is given up, with everything after it, when an entry on one
//! of its sides is known never to have committed. Committed entries that go with it are on a peer,
//! and the replica then starts unconfirmed, like any other whose disk has forgotten something.
//! It is also given up if a majority of others holds the log, and only the archives keep it waiting.

use std::collections::BTreeMap;

use daybook_fetch::{Demand, EntryFetch, Found};
use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::pull::WantedEntries;
use daybook_format::{LogId, Position, Term, Time, Tip};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::driver::Outbox;
use crate::message::Message;
use crate::others::{Others, PATIENCE};
use crate::serve::Loans;
use crate::storage::frame::Slice;
use crate::storage::{Borrower, Hole, Scan, Shelf, is_chained};
use crate::storage::{Outcome, Requests};
use crate::{Config, Input, LogError, PeerMessage, Sizes};

#[derive(Debug)]
pub struct Mending {
    pub config: Config,
    pub scan: Scan,
    pub rng: ChaCha8Rng,
    /// Peers may be mending too, with their damage in other places.
    pub loans: Loans,
    fetch: EntryFetch,
    /// About the first hole.
    question: Option<Question>,
    others: Others,
    /// When entries last came.
    gained_at: Time,
    /// Whether it has given up entries that it once had.
    pub has_dropped_entries: bool,
}

#[derive(Debug)]
struct Question {
    /// The hole is filled up to here.
    filled: Tip,
    /// The peers that could not help, with where its log ends for each that lacks the entries.
    refusals: BTreeMap<LogId, Option<Position>>,
}

impl Question {
    fn after(filled: Tip) -> Self {
        Self { filled, refusals: BTreeMap::new() }
    }
}

impl Mending {
    pub fn new(config: Config, scan: Scan, mut rng: ChaCha8Rng, now: Time) -> Self {
        let (loans, fetch) = (Loans::default(), EntryFetch::new(rng.random()));
        let others = Others::new(&config, Some(scan.last.position), now);
        Self {
            config,
            scan,
            rng,
            loans,
            fetch,
            question: None,
            others,
            gained_at: now,
            has_dropped_entries: false,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.scan.holes.is_empty()
    }

    pub fn handle(&mut self, now: Time, input: Input) -> Result<(), LogError> {
        self.others.hear(&input);
        match input {
            Input::Peer { from, message: PeerMessage(Message::Pull(pull)) } => {
                self.loans.hear(now, Borrower::Peer(from), pull, false);
            }
            Input::Peer { from, message: PeerMessage(Message::Piece(piece)) } => {
                for found in self.fetch.take(now, from, piece) {
                    if let Found::Blocks(_) = found {
                        self.gained_at = now;
                    }
                    self.take_answer(from, found)?;
                }
            }
            Input::Done(done) => {
                if let Outcome::Lent(lent) = *done.0 {
                    self.loans.finish_read(lent);
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn end_step(&mut self, now: Time, out: &mut Outbox) {
        self.leave_to_others(now, out);
        if let Some(hole) = self.scan.holes.front() {
            let after = self.question.get_or_insert(Question::after(hole.before)).filled.position;
            let wanted =
                WantedEntries { after, last: hole.last.position, hash: Some(hole.last.hash) };
            // There may be no leader until this replica takes part.
            let (sources, least_rate) = (&self.config.sources(), f64::INFINITY);
            self.fetch.advance(now, wanted, Demand { sources, least_rate, has_room: true });
        }
        self.fetch.pulls().for_each(|(to, pull)| out.pull(to, pull));
        self.loans.advance(now, out, |wanted| shelf(&self.scan, wanted, self.config.sizes));
    }

    /// A leader that sends nothing, and has no damage there, has left the entries to the archives.
    /// It gives its floor only to a replica that takes part.
    fn leave_to_others(&mut self, now: Time, out: &mut Outbox) {
        if self.others.look(&self.config, now, out) == Some(true)
            && now.since(self.gained_at) >= PATIENCE
            && let (Some(question), Some(&hole)) = (&self.question, self.scan.holes.front())
            && question.refusals.values().all(Option::is_some)
        {
            self.give_up(hole);
        }
    }

    fn take_answer(&mut self, from: LogId, found: Found) -> Result<(), LogError> {
        let (Some(question), Some(&hole)) = (&mut self.question, self.scan.holes.front()) else {
            return Ok(());
        };
        let filled = question.filled;
        let is_superseded = match found {
            Found::Blocks(blocks) => {
                // One at a time, since a parcel may unpack to far more than its size.
                for block in blocks {
                    let Some(patch) = block.unpack().filter(is_chained) else {
                        self.fetch.pass_over(from);
                        break;
                    };
                    self.take_patch(hole, &patch)?;
                }
                return Ok(());
            }
            Found::Absent { committed_term, last } => {
                question.refusals.insert(from, Some(last));
                committed_term > hole.term
            }
            Found::Unavailable | Found::Offer(_) => return Ok(()),
            Found::Damaged => {
                question.refusals.insert(from, None);
                false
            }
        };
        let lacking = question.refusals.values().flatten();
        let nobody_has_it = question.refusals.len() == self.config.replicas - 1
            && lacking.clone().count() >= self.config.majority();
        let commit = self.scan.claimed_commit();
        if (is_superseded || nobody_has_it) && filled.position >= commit {
            self.give_up(hole);
        } else if nobody_has_it && commit < hole.last.position && lacking.max() >= Some(&commit) {
            // No peer can prove the committed part, since none knows that it committed, and the
            // only hash to check it by is the hole's last. The election will find it.
            reached("log-hole-left-to-peers");
            self.give_up(hole);
        }
        Ok(())
    }

    fn take_patch(&mut self, hole: Hole, patch: &Stretch) -> Result<(), LogError> {
        let filled = self.question.as_ref().map(|question| question.filled);
        let Some(filled) = filled.filter(|it| it.position == patch.before.position) else {
            return Ok(());
        };
        let end = patch.after.position;
        // A peer sends committed entries, or those that lead to the hole's end. If they do not
        // fit, the two sides are of different logs, and only the earlier is joined to the rest.
        if patch.before != filled || (end == hole.last.position && patch.after != hole.last) {
            self.give_up(hole);
            return Ok(());
        }
        let taken = self.scan.take_entries(Slice::of(patch));
        taken.map_err(|source| LogError::BadEntries { after: filled.position, source })?;
        if patch.after == hole.last {
            reached("log-hole-filled");
            self.scan.close_hole();
            self.end_question();
        } else {
            self.question = Some(Question::after(patch.after));
        }
        Ok(())
    }

    fn give_up(&mut self, hole: Hole) {
        reached("log-hole-never-committed");
        self.scan.end_at(hole.before);
        self.has_dropped_entries = true;
        self.end_question();
    }

    fn end_question(&mut self) {
        self.question = None;
        self.fetch.finish();
    }
}

/// Where to read for a peer, from a folder that may have holes.
fn shelf(scan: &Scan, WantedEntries { after, last, hash }: WantedEntries, sizes: Sizes) -> Shelf {
    let commit = if scan.is_founded() { scan.commit } else { Position::ORIGIN };
    // What lies before a hole need not lead to what lies after it.
    let has_hole =
        scan.holes.iter().any(|it| after < it.last.position && it.before.position < last);
    let holds = match hash {
        Some(hash) if last > commit => {
            scan.holds(Tip { position: last, hash }).filter(|&holds| !(holds && has_hole))
        }
        _ => Some(false),
    };
    let last = if holds == Some(true) { last } else { last.min(commit) };
    if last > after {
        return scan.catalog.shelf(after, last, sizes);
    }
    let absent = Found::Absent { committed_term: Term::default(), last: scan.last.position };
    Shelf::Empty(holds.map_or(Found::Damaged, |_| absent))
}
