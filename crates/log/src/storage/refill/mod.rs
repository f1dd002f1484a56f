//! Filling an empty disk from the peers' sealed segments, without compressing anything again.
//!
//! Blocks are fetched in order, checked on several threads, and written straight into sealed
//! segments. Only committed entries are sealed, so any peer will do. It runs only while the log
//! here has no open segment, and ordinary appends take over where it ends.

mod checking;
mod writing;

use std::collections::{BTreeSet, VecDeque};

use daybook_format::probe::reached;
use daybook_format::{LogId, Position, Time, Tip};

pub use checking::{Check, Checked};
pub use writing::{REFILL_DRAFT, Writing, Written};

use super::Storage;
use super::sealed::{Packed, Summary};
use super::tail::Tail;
use crate::driver::Outbox;
use crate::job::Work;
use crate::message::Message;
use crate::{Config, LogError};
use writing::Writer;

/// Answers that may be waiting to be checked or written.
const MAX_QUEUED: usize = 8;
/// The wait for an answer doubles this many times, in case it is merely large.
const MAX_DOUBLINGS: u32 = 3;

#[derive(Debug)]
pub struct Refill {
    leader: LogId,
    /// Where the leader's sealed segments end.
    goal: Position,
    fetched: Tip,
    /// The one peer to ask. Never the leader, which has other work and is asked only with the rest.
    source: Option<LogId>,
    refusals: BTreeSet<LogId>,
    tries: u32,
    due: Time,
    /// Nothing more will be fetched.
    is_ending: bool,
    pub is_full: bool,
    /// Each answer in order, by the tips on both sides, once it has been checked.
    queue: VecDeque<((Tip, Tip), Option<Checked>)>,
    /// `None` while a job has it.
    writer: Option<Box<Writer>>,
}

impl Refill {
    fn ask_if_due(&mut self, now: Time, config: &Config, out: &mut Outbox) {
        let is_due = now >= self.due;
        // Those that have answered have nothing, and the rest are not worth waiting for.
        self.is_ending |= self.fetched.position >= self.goal
            || self.refusals.len() == config.replicas - 1
            || (is_due && self.refusals.contains(&self.leader));
        if self.is_ending || !is_due || self.queue.len() >= MAX_QUEUED {
            return;
        }
        self.source = self.source.filter(|_| self.tries == 0);
        self.due = now + config.timing.heartbeat * (2 << self.tries.min(MAX_DOUBLINGS));
        self.tries += 1;
        let (after, last) = (self.fetched.position, self.goal);
        for peer in config.peers().filter(|&peer| self.source.is_none_or(|it| it == peer)) {
            out.peer(peer, Message::FetchBlocks { after, last });
        }
    }

    /// The next job for the writer, if it is free and has anything to do.
    fn writing(&mut self) -> Option<Writing> {
        self.writer.as_ref()?;
        let ready = std::iter::from_fn(|| self.queue.pop_front_if(|(_, it)| it.is_some())?.1);
        let checked: Vec<_> = ready.collect();
        let is_last = self.is_ending && self.queue.is_empty();
        let writer =
            self.writer.take_if(|it| !checked.is_empty() || (is_last && it.has_draft()))?;
        Some(Writing { writer, checked, is_last })
    }
}

impl Storage {
    pub fn is_refilling(&self) -> bool {
        self.refill.is_some()
    }

    pub fn sealed_end(&self) -> Position {
        self.catalog.sealed_end()
    }

    /// Starts or steers a refill, given that the leader's sealed segments end at `goal`.
    pub fn refill_toward(&mut self, leader: LogId, goal: Position) {
        let is_all_sealed = self.catalog.open.is_empty()
            && self.last().position == self.sealed_end()
            && !self.placement.has_doomed();
        if let Some(refill) = &mut self.refill {
            (refill.leader, refill.goal) = (leader, goal.max(refill.goal));
        } else if is_all_sealed && goal > self.sealed_end() && !self.has_refilled {
            self.has_refilled = true;
            self.refill = Some(self.new_refill(leader, goal));
        }
    }

    fn new_refill(&self, leader: LogId, goal: Position) -> Refill {
        let (tip, roster) = (self.last(), self.roster.clone());
        let summary = Summary { tip, term: self.last_term, time: self.last_time, roster };
        let writer = Writer::new(self.catalog.disk.clone(), summary, &self.config.sizes);
        Refill {
            leader,
            goal,
            fetched: tip,
            source: None,
            refusals: BTreeSet::new(),
            tries: 0,
            due: Time::default(),
            is_ending: false,
            is_full: false,
            queue: VecDeque::new(),
            writer: Some(Box::new(writer)),
        }
    }

    pub(super) fn advance_refill(&mut self, now: Time, out: &mut Outbox) {
        let Some(refill) = &mut self.refill else { return };
        let writing = refill.writing();
        refill.ask_if_due(now, &self.config, out);
        match writing.or_else(|| refill.writing()) {
            Some(writing) => out.run(Work::Refill(writing)),
            None if refill.is_ending && refill.queue.is_empty() && refill.writer.is_some() => {
                self.refill = None;
            }
            None => {}
        }
    }

    /// Takes a peer's blocks after `after`, or its word that it has none.
    pub fn take_blocks(
        &mut self,
        from: LogId,
        after: Position,
        blocks: Vec<Packed>,
        out: &mut Outbox,
    ) {
        let Some(refill) = self.refill.as_mut().filter(|it| !it.is_ending) else { return };
        if !blocks.is_empty() && from != refill.leader {
            refill.source.get_or_insert(from);
        }
        if after != refill.fetched.position {
            return;
        }
        let Some(end) = blocks.last().map(|it| it.after).filter(|it| it.position <= refill.goal)
        else {
            refill.refusals.insert(from);
            if refill.source.take_if(|source| *source == from).is_some() {
                refill.due = Time::default();
            }
            return;
        };
        let tips = (std::mem::replace(&mut refill.fetched, end), end);
        refill.queue.push_back((tips, None));
        (refill.tries, refill.due) = (0, Time::default());
        refill.refusals.clear();
        out.run(Work::Check(Check { tips, blocks }));
    }

    /// Blocks that do not continue this log end the refill, and appends then find out why.
    pub fn finish_check(&mut self, tips: (Tip, Tip), checked: Option<Checked>) {
        let Some(refill) = &mut self.refill else { return };
        let Some(place) = refill.queue.iter().position(|(queued, _)| *queued == tips) else {
            return;
        };
        if checked.is_none() {
            refill.queue.truncate(place);
            refill.is_ending = true;
        } else {
            refill.queue[place].1 = checked;
        }
    }

    pub fn finish_refill_write(&mut self, now: Time, written: Written) -> Result<(), LogError> {
        let mut refill = self.refill.take().expect("a refill waits for its writer");
        for summary in written.sealed {
            self.adopt_sealed(summary);
        }
        match written.writer {
            Ok(writer) => (refill.writer, refill.is_full) = (Some(writer), false),
            Err(error) if error.is_disk_full() => {
                reached("log-refill-disk-full");
                refill = self.new_refill(refill.leader, refill.goal);
                (refill.is_full, refill.due) = (true, now + self.config.timing.retry);
            }
            Err(error) => return Err(error),
        }
        self.refill = Some(refill);
        Ok(())
    }

    /// The log now ends with a sealed segment that the writer has made durable.
    fn adopt_sealed(&mut self, Summary { tip, term, time, roster }: Summary) {
        reached("log-segment-refilled");
        assert!(
            self.catalog.open.is_empty() && self.durable == self.last(),
            "a refill met appends"
        );
        self.catalog.add_sealed(tip.position);
        (self.tail, self.durable) = (Tail::new(tip), tip);
        (self.commit, self.commit_on_disk) = (tip.position, tip.position);
        (self.last_term, self.last_time, self.roster) = (term, time, roster);
    }
}
