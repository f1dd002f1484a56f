//! The link to the leader, and the fate of each proposal sent over it.
//!
//! A proposal is acknowledged when this projection applies its entry or, if its client allows,
//! when the leader says that it has committed. It is known to be
//! dead, and so safe to send again, on any of: the leader's refusal; a later proposal of the
//! link applied; an entry of a later term applied; a later link of this process applied.

mod ahead;
mod batching;
mod places;
mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::ToLog;
use daybook_format::queue::News;
use daybook_format::{
    Header, Kind, LinkName, Position, Proposal, QueueTimer, Refusal, Term, Time, Timestamp,
};

use super::round_trip::RoundTrip;
use super::waiter::{Reply, Waiter};
use crate::{Ack, Config, ProposalTimes};
use ahead::{Ahead, Long};
use batching::Batching;
pub(crate) use places::Places;
use queue::Queue;

/// The least rate at which a large proposal can reach the leader without costing the link its places.
const SLOW_BYTES_PER_SECOND: usize = 6 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Committed(Position, Timestamp),
    Refused(Refusal),
    /// It was never sent, or can never commit.
    Lost,
    /// It was sent, and the wait ended before its fate was known.
    Unknown,
}

#[derive(Clone, Copy)]
struct Opened {
    position: Position,
    term: Term,
}

pub(crate) struct Link {
    /// The name of the link that is open, or that is being opened.
    name: LinkName,
    /// The last link of this process that was applied. Invariant: all of `sent` went over it.
    opened: Option<Opened>,
    /// Whether `opened` takes new proposals.
    usable: bool,
    open_sent: Option<Time>,
    /// The latest [`RoundTrip::patience`].
    pub patience: Duration,
    /// The latest [`RoundTrip::distance`].
    pub distance: Option<Duration>,
    /// When the leader was last at work on a large entry, behind which proposals commit late.
    pub held_up_at: Time,
    long_bytes: usize,
    next_number: u64,
    ahead: Ahead,
    queued: Queue,
    sent: BTreeMap<u64, (Time, Waiter<Verdict>)>,
    /// The sequences of those, queued or sent, that wait to be applied whatever the leader says.
    on_apply: BTreeSet<u64>,
    places: Places,
    batching: Batching,
    pub times: ProposalTimes,
    queued_timer: QueueTimer,
    sent_timer: QueueTimer,
}

impl Link {
    pub fn new(config: &Config) -> Self {
        Self {
            name: LinkName { process: config.process, count: 1 },
            opened: None,
            usable: false,
            open_sent: None,
            patience: RoundTrip::default().patience(),
            distance: None,
            held_up_at: Time::default(),
            long_bytes: config.long_proposal_bytes,
            next_number: 1,
            ahead: Ahead::new(config.least_part_bytes),
            queued: Queue::default(),
            sent: BTreeMap::new(),
            on_apply: BTreeSet::new(),
            places: Places::default(),
            batching: Batching::default(),
            times: ProposalTimes::default(),
            queued_timer: QueueTimer::default(),
            sent_timer: QueueTimer::default(),
        }
    }

    pub fn pending(&self) -> usize {
        self.ahead.len() + self.queued.len() + self.sent.len()
    }

    pub fn time_proposals(&mut self, now: Time) {
        let queued = self.ahead.len() + self.queued.len();
        self.times.queued += self.queued_timer.note(now, queued as u64);
        self.times.sent += self.sent_timer.note(now, self.sent.len() as u64);
    }

    fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    fn open(&self) -> Option<Opened> {
        self.opened.filter(|_| self.usable)
    }

    /// Queues a proposal, giving it its sequence. The reply is always answered.
    pub fn propose(&mut self, mut proposal: Proposal, ack: Ack, deadline: Time) -> Reply<Verdict> {
        let (waiter, reply) = Waiter::until(deadline);
        proposal.sequence = self.number();
        self.times.proposals += 1;
        // The members of a group must be judged in the order in which they ran.
        let keeps_order = ack == Ack::Urgently || !proposal.reads.speculative.is_empty();
        if proposal.body.len() >= self.long_bytes && !keeps_order {
            proposal.place.into_iter().for_each(|place| self.places.pin(place));
            self.ahead.push(Long::new(proposal.sequence, &proposal, ack, waiter));
            return reply;
        }
        self.on_apply.extend((ack == Ack::OnApply).then_some(proposal.sequence));
        if ack == Ack::Urgently {
            self.batching.hurry();
        }
        self.queued.push(&proposal, waiter);
        reply
    }

    pub fn arrived(&mut self, now: Time, link: Position, number: u64, bytes: Range<usize>) {
        if self.open().is_some_and(|open| open.position == link) {
            self.ahead.arrived(now, number, bytes);
        }
    }

    /// Whether that reply's proposal is going ahead, and so cannot commit yet.
    pub fn may_withdraw(&self, reply: &Reply<Verdict>) -> bool {
        self.ahead.has(reply)
    }

    /// Answers it as lost, unless that is too late.
    pub fn withdraw(&mut self, reply: &Reply<Verdict>) {
        self.lose_ahead(|waiter| waiter.answers(reply));
    }

    fn lose_ahead(&mut self, is_lost: impl Fn(&Waiter<Verdict>) -> bool) {
        for long in self.ahead.remove(is_lost) {
            long.place.into_iter().for_each(|place| self.places.unpin(place));
            long.waiter.answer(Verdict::Lost);
        }
    }

    pub fn places(&mut self) -> &mut Places {
        &mut self.places
    }

    pub fn heard_of_place(&mut self, link: Position, place: u64, news: News) {
        if self.open().is_some_and(|open| open.position == link) {
            self.places.hear(place, news);
        }
    }

    /// Whether what is queued should go to the leader now. If not, an answer is on its way.
    pub fn is_due(&self, now: Time) -> bool {
        self.places.has_notes()
            || self.ahead.is_due()
            || self.batching.is_due(now, self.queued.len(), self.sent.len())
    }

    /// Everything that should go to the leader now.
    pub fn flush(&mut self, now: Time, mut send: impl FnMut(ToLog)) {
        let Some(open) = self.open() else {
            if self.open_sent.is_none_or(|sent| now.since(sent) >= self.patience) {
                self.open_sent = Some(now);
                send(ToLog::OpenLink(self.name));
            }
            return;
        };
        self.places.renew(now);
        let link = open.position;
        let send_part = |part| send(ToLog::SendAhead { link, part });
        let whole = self.ahead.advance(now, self.distance, send_part);
        if whole.is_empty() && !self.is_due(now) {
            return;
        }
        for (proposals, proposers) in self.queued.take_messages() {
            self.batching.sent(now);
            self.sent.extend(proposers.into_iter().map(|(sequence, it)| (sequence, (now, it))));
            let seconds = (proposals.len_bytes() / SLOW_BYTES_PER_SECOND) as u64;
            if seconds > 0 {
                send(ToLog::AllowSilence {
                    link: open.position,
                    silence: Duration::from_secs(seconds),
                });
            }
            send(ToLog::Propose { link: open.position, proposals });
        }
        for long in whole {
            let (number, bytes, sequence) = (long.number, long.len_bytes(), self.number());
            self.on_apply.extend((long.ack == Ack::OnApply).then_some(sequence));
            self.sent.insert(sequence, (now, long.waiter));
            send(ToLog::ProposeAhead { link, number, bytes, sequence });
            long.place.into_iter().for_each(|place| self.places.unpin(place));
        }
        // A place is left behind the proposals that name it.
        if self.places.has_notes() {
            send(ToLog::Queue { link: open.position, notes: self.places.take_notes() });
        }
    }

    /// Asks for the link that would be needed after a change of leader. A replica that has just
    /// been elected opens it, a round trip or two before this projection hears of that.
    pub fn open_next(&self) -> ToLog {
        ToLog::OpenLink(LinkName { count: self.name.count + u64::from(self.usable), ..self.name })
    }

    /// Stops using the link. What was sent over it is settled once the next link is applied, and
    /// its places pass to that one if the term is the same. After a handover, its locks do.
    pub fn abandon(&mut self) {
        self.name.count += u64::from(self.usable);
        (self.usable, self.open_sent) = (false, None);
    }

    pub fn leader_changed(&mut self, term: Term) {
        if self.open().is_none_or(|open| open.term < term) {
            self.abandon();
        }
    }

    pub fn ended(&mut self, link: Position) {
        if self.open().is_some_and(|open| open.position == link) {
            self.abandon();
        }
    }

    pub fn refused(&mut self, link: Position, sequence: u64, refusal: Refusal) {
        if self.opened.is_some_and(|opened| opened.position == link)
            && let Some((_, waiter)) = self.sent.remove(&sequence)
        {
            waiter.answer(Verdict::Refused(refusal));
        }
    }

    /// The leader says that a proposal has committed. Returns its waiter, if that is enough for it.
    pub fn take_on_notice(&mut self, link: Position, sequence: u64) -> Option<Waiter<Verdict>> {
        let is_enough = self.position() == Some(link) && !self.on_apply.contains(&sequence);
        Some(is_enough.then(|| self.sent.remove(&sequence))??.1)
    }

    /// Learns from a committed entry. The desk passes, in order, every entry of this link and
    /// every one that is not a transaction. Verdicts go to `settled`, to be given out of the lock.
    pub fn applied(&mut self, header: &Header, settled: &mut Vec<(Waiter<Verdict>, Verdict)>) {
        if self.ahead.note_term(header.term) {
            // The new leader would take every part, and then refuse their snapshots as too old.
            self.lose_ahead(|_| true);
        }
        if self.opened.is_some_and(|opened| opened.term < header.term) {
            self.settle_all(Verdict::Lost);
            self.abandon();
            self.places.end_term();
            self.opened = None;
        }
        match header.kind {
            Kind::Link(name) if name.process == self.name.process => {
                self.settle_all(Verdict::Lost);
                if name.count > self.name.count {
                    self.abandon();
                    self.name = name;
                }
                self.opened = Some(Opened { position: header.position, term: header.term });
                self.usable = name == self.name;
            }
            Kind::Transaction { link, sequence } if self.position() == Some(link) => {
                while let Some(first) = self.sent.first_entry().filter(|e| *e.key() <= sequence) {
                    let committed = *first.key() == sequence || planted("ack-overtaken-proposal");
                    let verdict = if committed {
                        Verdict::Committed(header.position, header.time)
                    } else {
                        Verdict::Lost
                    };
                    settled.push((first.remove().1, verdict));
                }
            }
            _ => {}
        }
    }

    pub fn position(&self) -> Option<Position> {
        self.opened.map(|opened| opened.position)
    }

    /// Entries were passed over without being read, so nothing in flight can be settled.
    pub fn skipped_entries(&mut self) {
        self.settle_all(if planted("retry-after-snapshot") {
            Verdict::Lost
        } else {
            Verdict::Unknown
        });
        self.abandon();
        self.places.end_all();
        // The entry that opens the current name may be among those skipped.
        self.name.count += 1;
        self.opened = None;
    }

    fn settle_all(&mut self, verdict: Verdict) {
        for (_, waiter) in std::mem::take(&mut self.sent).into_values() {
            reached(if verdict == Verdict::Lost { "proposal-fenced" } else { "proposal-skipped" });
            waiter.answer(verdict);
        }
    }

    /// Ends waits that are over, and gives up on a link that has lost a message.
    pub fn expire(&mut self, now: Time, complete_at: Option<Time>) {
        for (_, (_, waiter)) in self.sent.extract_if(.., |_, (_, waiter)| !waiter.is_waiting(now)) {
            reached("proposal-timed-out");
            waiter.answer(if planted("retry-on-timeout") {
                Verdict::Lost
            } else {
                Verdict::Unknown
            });
        }
        self.queued.lose(|waiter| !waiter.is_waiting(now));
        self.lose_ahead(|waiter| !waiter.is_waiting(now));
        self.places.expire(now);
        let first_queued = self.queued.first_sequence().unwrap_or(u64::MAX);
        self.on_apply
            .retain(|sequence| *sequence >= first_queued || self.sent.contains_key(sequence));
        let oldest = self.sent.first_key_value().map(|(_, (sent, _))| self.held_up_at.max(*sent));
        // A commit point that was asked for so much later would hold it, had it arrived.
        let lost_after = self.patience * 5 / 2;
        if self.usable && oldest.is_some_and(|sent| complete_at > Some(sent + lost_after)) {
            reached("link-presumed-lossy");
            self.abandon();
        }
    }
}

#[cfg(test)]
mod tests;
