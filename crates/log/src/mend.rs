//! Starting with holes in the open segments: filling them from peers before taking part.
//!
//! Damaged is not absent. A hole is given up, with everything after it, only when the entry
//! at its end is known never to have committed. Committed entries that go with it are on a peer,
//! and the replica then starts unconfirmed, like any other whose disk has forgotten something.

use std::collections::BTreeMap;

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{LogId, Position, Term, Time, Tip};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::driver::Outbox;
use crate::fetch::Fetcher;
use crate::job::{Outcome, Work};
use crate::message::{Fetch, Found, Message, Says};
use crate::storage::frame::Slice;
use crate::storage::{Hole, ReadDone, Reader, Scan, is_chained};
use crate::{Config, Input, LogError, PeerMessage};

#[derive(Debug)]
pub struct Mending {
    pub config: Config,
    pub scan: Scan,
    pub rng: ChaCha8Rng,
    /// About the first hole.
    question: Option<Question>,
}

#[derive(Debug)]
struct Question {
    /// The hole is filled up to here.
    filled: Tip,
    fetcher: Fetcher,
    /// The peers that could not help, with where its log ends for each that lacks the entries.
    refusals: BTreeMap<LogId, Option<Position>>,
}

impl Mending {
    pub fn new(config: Config, scan: Scan, rng: ChaCha8Rng) -> Self {
        Self { config, scan, rng, question: None }
    }

    pub fn is_finished(&self) -> bool {
        self.scan.holes.is_empty()
    }

    pub fn handle(&mut self, input: Input, out: &mut Outbox) -> Result<(), LogError> {
        match input {
            Input::Peer { from, message: PeerMessage(Message::Fetch(fetch)) } => {
                self.serve(from, fetch, out);
            }
            Input::Peer { from, message: PeerMessage(Message::Fetched { ask, found }) } => {
                return self.take_answer(from, ask, found);
            }
            // There is no leader, and the election may be waiting for this replica.
            Input::Peer {
                message: PeerMessage(Message::Raft { says: Says::RequestVote(_), .. }),
                ..
            } => {
                self.question.iter_mut().for_each(|it| it.fetcher.hurry(&self.config));
            }
            Input::Done(done) => {
                if let Outcome::Read(ReadDone { reader, result }) = *done.0 {
                    out.answer(reader, result.ok());
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn ask_if_due(&mut self, now: Time, out: &mut Outbox) {
        let Some(&hole) = self.scan.holes.front() else { return };
        if self.question.is_none() {
            self.ask_from(hole.before, hole);
        }
        if let Some(question) = &mut self.question {
            question.fetcher.ask_if_due(now, &self.config, out);
        }
    }

    fn ask_from(&mut self, filled: Tip, hole: Hole) {
        let (after, last, hash) = (filled.position, hole.last.position, Some(hole.last.hash));
        let fetcher = Fetcher::new(Fetch { ask: self.rng.random(), after, last, hash });
        self.question = Some(Question { filled, fetcher, refusals: BTreeMap::new() });
    }

    /// Peers may be mending too, with their damage in other places.
    fn serve(&self, peer: LogId, fetch: Fetch, out: &mut Outbox) {
        let holds = match fetch.hash {
            Some(hash) if fetch.last > self.scan.commit => {
                self.scan.holds(Tip { position: fetch.last, hash })
            }
            _ => Some(false),
        };
        let last = if holds == Some(true) { fetch.last } else { fetch.last.min(self.scan.commit) };
        if last > fetch.after {
            let reader = Reader::Fetch { peer, ask: fetch.ask };
            let max_bytes = self.config.sizes.message_bytes;
            return out.run(Work::Read(self.scan.catalog.job(
                reader,
                fetch.after,
                last,
                max_bytes,
            )));
        }
        let absent =
            Found::Absent { committed_term: Term::default(), last: self.scan.last.position };
        let found = holds.map_or(Found::Damaged, |_| absent);
        out.peer(peer, Message::Fetched { ask: fetch.ask, found });
    }

    fn take_answer(&mut self, from: LogId, ask: u64, found: Found) -> Result<(), LogError> {
        let question = self.question.as_mut().filter(|it| it.fetcher.fetch.ask == ask);
        let (Some(question), Some(&hole)) = (question, self.scan.holes.front()) else {
            return Ok(());
        };
        let filled = question.filled;
        let is_superseded = match found {
            Found::Entries(patch) => return self.take_patch(filled, hole, &patch),
            Found::Absent { committed_term, last } => {
                question.refusals.insert(from, Some(last));
                committed_term > hole.term
            }
            Found::Damaged => {
                question.refusals.insert(from, None);
                false
            }
        };
        let lacking = question.refusals.values().flatten();
        let nobody_has_it = question.refusals.len() == self.config.replicas - 1
            && lacking.clone().count() >= self.config.majority();
        let commit = self.scan.commit;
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

    fn take_patch(&mut self, filled: Tip, hole: Hole, patch: &Stretch) -> Result<(), LogError> {
        let end = patch.after.position;
        if patch.before.position != filled.position
            || end > hole.last.position
            || !is_chained(patch)
        {
            return Ok(());
        }
        // A peer sends either this log's entries or committed ones. These are the latter.
        if patch.before != filled || (end == hole.last.position && patch.after != hole.last) {
            let differs = if patch.before == filled { end } else { filled.position };
            if differs <= self.scan.commit {
                return Err(LogError::Forked { position: differs });
            }
            self.give_up(hole);
            return Ok(());
        }
        let taken = self.scan.take_entries(Slice::of(patch));
        taken.map_err(|source| LogError::BadEntries { after: filled.position, source })?;
        if patch.after == hole.last {
            reached("log-hole-filled");
            self.scan.holes.pop_front();
            self.question = None;
        } else {
            self.ask_from(patch.after, hole);
        }
        Ok(())
    }

    fn give_up(&mut self, hole: Hole) {
        reached("log-hole-never-committed");
        self.scan.end_at(hole.before);
        self.question = None;
    }
}
