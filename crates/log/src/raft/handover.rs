//! Leadership transfer: the leader stops taking proposals, and tells an heir to stand.
//!
//! One that an operator has planned first waits for large entries, while small ones go on. If they
//! take too long it is refused, unless this leader is stopping.
//!
//! It waits for no other entry to commit. The order to stand names the leader's last entry and travels
//! behind it, so an heir that obeys has the whole log, and commits the rest in its own term. The
//! heir is elected by an ordinary vote, so a late or mistaken order costs time and nothing else.

use daybook_format::probe::reached;
use daybook_format::{LogId, Position, Time};

use super::progress::Report;
use super::streak::Streak;
use crate::core::{Core, Latencies, Preference};
use crate::message::Says;
use crate::serve::{Draining, Sequencer};
use crate::{Drained, TICK};

#[derive(Debug)]
pub struct Handover {
    request: Option<Request>,
    attempt: Option<Attempt>,
    /// Until then, a leader with a failing disk or clock does not try again.
    resting_until: Time,
    review_at: Time,
    outdone: Streak,
    lacks_time: Streak,
    /// The last entry that an order with locks has named. An heir may obey that order, however
    /// late, until a later entry has committed.
    pub bequeathed_at: Option<Position>,
    pub drained: Drained,
}

/// A chosen heir.
#[derive(Clone, Copy, Debug)]
struct Request {
    heir: LogId,
    /// Writes go on until the heir holds this, so one that is far behind costs them nothing.
    needs: Position,
    expires: Time,
    is_planned: bool,
}

#[derive(Debug)]
struct Attempt {
    ends: Time,
    /// Whom the last order went to, what that replica held, and when to repeat it anyway.
    ordered: Option<(LogId, Position, Time)>,
}

impl Handover {
    pub fn new(core: &Core) -> Self {
        let resting_until = core.now.time + core.config.timing.election;
        Self {
            request: None,
            attempt: None,
            resting_until,
            review_at: core.now.time,
            outdone: Streak::default(),
            lacks_time: Streak::default(),
            bequeathed_at: None,
            drained: Drained::Idle,
        }
    }

    /// An operator's. Only a planned one drains.
    pub fn request(&mut self, core: &Core, heir: LogId, is_planned: bool) {
        self.drained = Drained::Idle;
        self.choose(core, heir, is_planned);
    }

    fn choose(&mut self, core: &Core, heir: LogId, is_planned: bool) {
        let (needs, expires) = (core.storage.commit(), core.now.time + core.config.timing.election);
        self.request = Some(Request { heir, needs, expires, is_planned });
    }

    /// A leader that cannot commit, be reached or date entries gives way to a replica that can. One that
    /// has no such fault gives way to a preferred replica, as if the operator had asked.
    pub fn review(&mut self, core: &mut Core, live: impl Iterator<Item = Report> + Clone) {
        if core.now.time < self.review_at {
            return;
        }
        self.review_at = core.now.time + TICK / 2;
        let follows = |id| live.clone().any(|it| it.member.id == id);
        let (now, better) = (core.now.time, Latencies::better_leader(core, follows));
        let (better, patience) = better.unzip();
        let has_lasted = self.outdone.reaches(patience.unwrap_or_default(), now, better.is_some());
        if has_lasted {
            reached("log-leader-outdone");
            core.latencies.stand_back(now);
        }
        // A replica that has just started reads the leader's clock before the leader has read its own.
        let timekeeper = Latencies::better_timekeeper(core);
        let lacks_time =
            self.lacks_time.reaches(core.latencies.exchange(), now, timekeeper.is_some());
        if self.request.is_none()
            && now >= self.resting_until
            && let Some(heir) = better.filter(|_| has_lasted).or(timekeeper.filter(|_| lacks_time))
        {
            self.choose(core, heir, false);
        }
        let is_free = self.request.is_none() && self.attempt.is_none();
        if let Some(heir) = Preference::review(core, |id| is_free && follows(id)) {
            self.choose(core, heir, true);
        }
    }

    /// While it is, the log must not grow, or the heir would never have all of it.
    pub fn is_under_way(&self) -> bool {
        self.attempt.is_some()
    }

    /// Hands over when asked, when stopping, or when this disk cannot keep up and another can.
    /// `live` are the followers that have answered lately. Returns false once a stopping leader
    /// has waited long enough.
    pub fn advance(
        &mut self,
        core: &mut Core,
        live: impl Iterator<Item = Report> + Clone,
        is_retiring: bool,
        sequencer: &mut Sequencer,
    ) -> bool {
        let (now, storage, timing) = (core.now.time, &core.storage, core.config.timing);
        let is_struggling =
            storage.is_full() || storage.unwritten_bytes() >= core.config.sizes.unwritten_bytes / 2;
        self.request.take_if(|request| self.attempt.is_none() && now >= request.expires);
        if self.drained == Drained::Waiting {
            self.drained = Drained::Idle;
        }
        if !is_retiring && !is_struggling && self.request.is_none() {
            self.attempt = None;
            sequencer.drain.end();
            return true;
        }
        // An election gains nothing if its winner could not commit.
        let could_commit = |it: &Report| is_retiring || Latencies::could_commit(core, it.member.id);
        let fit = live.filter(|it| !it.stalled && core.counts(it.member) && could_commit(it));
        let planned = self.request.filter(|it| it.is_planned).map(|it| it.heir);
        let awaited = fit.clone().filter(|it| is_retiring || planned == Some(it.member.id));
        if self.attempt.is_none()
            && !is_struggling
            && let Some(held) = awaited.map(|it| it.durable).max()
        {
            match sequencer.drain.advance(core, held) {
                Draining::Waits => {
                    reached("log-handover-drains");
                    self.request.iter_mut().for_each(|it| it.expires = now + timing.election);
                    self.drained = Drained::Waiting;
                    return true;
                }
                Draining::Overdue(lagging) if !is_retiring => {
                    (self.request, self.drained) = (None, Drained::Refused(lagging));
                    sequencer.drain.end();
                    return true;
                }
                Draining::Overdue(_) | Draining::Finished => {}
            }
        }
        let is_chosen = |it: &Report| {
            self.request.is_some_and(|r| r.heir == it.member.id && it.durable >= r.needs)
        };
        let heir = fit
            .filter(|it| is_retiring || is_struggling || is_chosen(it))
            .max_by_key(|it| (is_chosen(it), it.durable, it.round));
        let is_better = |heir: &Report| {
            is_chosen(heir)
                || (heir.durable > storage.durable().position && now >= self.resting_until)
        };
        if self.attempt.is_none() && (is_retiring || heir.as_ref().is_some_and(is_better)) {
            reached("log-handover");
            self.attempt =
                Some(Attempt { ends: now + core.latencies.exchange() * 4, ordered: None });
        }
        let Some(attempt) = &mut self.attempt else { return true };
        let last = storage.last().position;
        if now >= attempt.ends || (heir.is_none() && storage.commit() == last) {
            let (resting_until, bequeathed_at) = (now + timing.election * 2, self.bequeathed_at);
            *self = Self { resting_until, bequeathed_at, ..Self::new(core) };
            return !is_retiring;
        }
        // An heir that lacked entries ignored the last order, so each gain earns it another.
        if let Some(Report { member, durable, .. }) = heir
            && attempt
                .ordered
                .is_none_or(|(to, held, due)| (to == member.id && held < durable) || now >= due)
        {
            attempt.ordered = Some((member.id, durable, now + core.latencies.exchange()));
            let locks = sequencer.bequeath(core);
            if !locks.is_empty() {
                self.bequeathed_at = Some(last);
            }
            core.say(member.id, Says::TakeOver { last, locks });
        }
        true
    }
}
