//! One transaction's dealings with the leader's queue, and with the groups that share its places.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::queue::{Claim, Denial, Grant, Span};
use daybook_format::{Position, Proposal, Refusal, Space, Time};
use daybook_store::{Reader, View};

use super::attempts::Attempts;
use crate::desk::{Call, Desk, MAX_RUNNING, Permit, Proposed, Reply, Seat, Verdict};
use crate::{Ack, ReadError, Transaction};

/// After this many speculative runs, a transaction waits for committed rows, which cannot fail it.
const MAX_SPECULATIVE_RUNS: u32 = 4;

#[derive(Default)]
pub(super) struct Queueing {
    /// The first space whose rows may be read speculatively. `None` if none may.
    pub first_space: Option<Space>,
    speculative_runs: u32,
    pub place: Option<u64>,
    /// What `place` holds until the transaction ends. If nothing, it is for one proposal.
    pub locked: BTreeSet<Span>,
    pub locked_weight: usize,
    /// Whether the client has been shown a result under those locks. Until then they can be retaken.
    pub is_relied_on: bool,
    pub losses_to_schema: u32,
    /// Whether `place` holds the schema for a long run, which may be proposed more than once.
    pub holds_schema: bool,
    /// Invariant: kept from joining a group until passing on.
    seat: Option<Seat>,
    /// For the next run.
    pub permit: Option<Permit>,
    /// Whether the current run came from a permit, and has yet to be proposed.
    pub is_speculating: bool,
}

impl Attempts {
    pub fn is_locking(&self) -> bool {
        !self.queueing.locked.is_empty()
    }

    /// Adds a claim to its place, taking one if it has none.
    pub(super) async fn claim(&mut self, claim: Claim, longest: Duration) -> Result<Grant, Denial> {
        // A holder takes a wait that ends early for the end of its place.
        let longest = if self.is_locking() { self.waits.left() } else { longest };
        self.claim_within(claim, longest).await
    }

    /// [`Attempts::claim`], for which even a holder of locks waits no longer than `longest`.
    pub(super) async fn claim_within(
        &mut self,
        claim: Claim,
        longest: Duration,
    ) -> Result<Grant, Denial> {
        let now = self.waits.now();
        let reply = self.leave_claim(claim, now + longest.min(self.waits.left()));
        let answer = self.waits.wait_for_turn(reply, now);
        answer.await.unwrap_or(Err(Denial::Ended)).inspect_err(|_| self.leave_unless_locked())
    }

    /// The same, for a wait that takes nothing from the wait limit.
    pub(super) async fn claim_beyond_limit(
        &mut self,
        claim: Claim,
        longest: Duration,
    ) -> Result<Grant, Denial> {
        let now = self.waits.now();
        let reply = self.leave_claim(claim, now + longest);
        let answer = self.waits.apart().wait_for_turn(reply, now).await;
        answer.unwrap_or(Err(Denial::Ended)).inspect_err(|_| self.leave_unless_locked())
    }

    fn leave_claim(&mut self, claim: Claim, deadline: Time) -> Reply<Result<Grant, Denial>> {
        let place = &mut self.queueing.place;
        self.waits.leave(|desk| {
            let place = *place.get_or_insert_with(|| desk.places().open());
            desk.places().claim(place, claim, deadline)
        })
    }

    /// A claim that lasts for `work` and the journeys around it.
    pub(super) fn brief_claim(&self, spans: Vec<Span>, work: Duration) -> Claim {
        Claim {
            spans,
            lease: work + self.waits.patience(),
            applied: self.waits.projection.view().tip().position,
            wants_rows: false,
            may_wait: true,
            is_lock: false,
        }
    }

    /// Claims what the next proposal can do without. Locks are not put at risk by waiting for it.
    pub(super) async fn claim_briefly(
        &mut self,
        spans: Vec<Span>,
        work: Duration,
        wants_rows: bool,
        longest: Duration,
    ) -> Result<Grant, Denial> {
        let may_wait = !self.is_locking();
        let claim = Claim { wants_rows, may_wait, ..self.brief_claim(spans, work) };
        self.claim(claim, longest).await
    }

    /// A view that has `after`. That entry may never commit, but then the place ends too.
    pub(super) async fn await_grant(&mut self, after: Position) -> Option<View> {
        let after = if planted("grant-not-awaited") { Position::ORIGIN } else { after };
        loop {
            let view = self.waits.try_applied(after, self.waits.patience()).await;
            if view.is_some() {
                return view;
            }
            if !self.has_place() || self.waits.left().is_zero() {
                self.leave_unless_locked();
                return None;
            }
        }
    }

    pub(super) fn has_place(&self) -> bool {
        let is_live = |place| self.waits.projection.0.desk.lock().places().is_live(place);
        self.queueing.place.is_some_and(is_live)
    }

    /// Queues for what a run has lost on, so that the next cannot lose in the same way.
    /// It goes alone only if it `must`, and otherwise only in a group.
    pub(super) async fn queue(
        &mut self,
        run: &Transaction,
        run_time: Duration,
        must: bool,
    ) -> Result<(), ReadError> {
        let Queueing { first_space, speculative_runs, .. } = self.queueing;
        let may_speculate =
            speculative_runs < MAX_SPECULATIVE_RUNS && !self.is_locking() && run.is_small();
        let first = first_space.filter(|_| may_speculate);
        let loser = first.map(|first| run.as_loser(&self.waits.projection.view(), first));
        let (mut work, mut rows) = (run_time.saturating_mul(2), BTreeSet::new());
        if let Some(loser) = loser.transpose()?.flatten() {
            let (now, longest) = (self.waits.now(), self.longest_after_loss());
            let (seat, reply) =
                self.waits.leave(|desk| desk.groups().join(loser, now, now + longest));
            self.queueing.seat = Some(seat);
            let call = self.waits.wait_for_turn(reply, now).await;
            let Some(Call::Lead(busy)) = call else {
                match call {
                    Some(Call::Run(permit)) => self.queueing.permit = Some(permit),
                    _ => self.unlock(),
                }
                return Ok(());
            };
            (work, rows) = (work + MAX_RUNNING * 2, busy);
        } else if !must {
            return Ok(());
        } else if first.is_none() {
            // The next run needs a commit point, and nobody should wait while it asks for one.
            self.fresh_view().await?;
        }
        let (schema, longest) = (self.schema_span(run), self.longest_after_loss());
        let with_schema = |spans: Vec<Span>| spans.into_iter().chain(schema).collect();
        let answer = match run.exact_spans(rows) {
            Some(all) => self.claim_briefly(with_schema(all), work, first.is_some(), longest).await,
            None => self.claim_writes(run, with_schema(run.read_spans()), work).await,
        };
        let Ok(grant) = answer else { return Ok(()) };
        reached("place-taken");
        let may_be_read = |key: &[u8]| first.is_some_and(|first| Space::of(key) >= Some(first));
        let others = grant.rows.iter().filter(|row| !may_be_read(&row.key));
        let after = others.map(|row| row.position).fold(grant.after, Position::max);
        let Some(view) = self.await_grant(after).await else { return Ok(()) };
        self.floor = self.floor.max(view.tip().position);
        if first.is_some() {
            self.take_permit(&view, grant);
        }
        Ok(())
    }

    /// Readies a run on the granted rows, and starts its group if it leads one.
    pub(super) fn take_permit(&mut self, view: &View, grant: Grant) {
        let Some(place) = self.queueing.place else { return };
        let (snapshot, now) = (view.latest(), self.waits.now());
        let newer = grant.rows.into_iter().filter(|row| row.position > snapshot.position());
        let rows = Arc::new(newer.map(|row| (row.key, Some(row.image))).collect());
        let permit = Permit { place, snapshot, rows };
        if let Some(seat) = self.queueing.seat {
            self.queueing.place = None;
            self.waits.leave(|desk| desk.groups().start(seat, permit.clone(), now));
        }
        self.queueing.permit = Some(permit);
    }

    /// Starts a speculative run, if it has been granted one. Others wait for it, so it must go
    /// straight to `finish` or `stop_speculating`. Nothing of it may leave unless it commits.
    pub(super) fn begin_speculating(&mut self) -> Option<Transaction> {
        let permit = self.queueing.permit.take()?;
        self.queueing.place = Some(permit.place);
        self.queueing.speculative_runs += 1;
        (self.queueing.is_speculating, self.is_fresh, self.begun) = (true, false, self.waits.now());
        Some(Transaction::speculative(permit))
    }

    /// Gives up a run from [`Attempts::begin_speculating`].
    pub(super) fn stop_speculating(&mut self, is_spoilt: bool) {
        reached("speculative-run-dropped");
        self.queueing.speculative_runs += if is_spoilt { MAX_SPECULATIVE_RUNS } else { 1 };
        self.leave_unless_locked();
    }

    /// Sends a proposal in its place. Unless it has locks, that place is left or passed on.
    pub(super) async fn send(
        &mut self,
        run: &Transaction,
        mut proposal: Proposal,
        ack: Ack,
    ) -> Verdict {
        proposal.place = self.queueing.place;
        if let Some(first) = self.first_try.take() {
            match Box::pin(self.recall_verdict(first, proposal)).await {
                Ok(verdict) => return verdict,
                Err(unsent) => proposal = unsent,
            }
        }
        let (queueing, now) = (&mut self.queueing, proposal.place.map(|_| self.waits.now()));
        let first = queueing.first_space.filter(|_| queueing.seat.is_some());
        let writes = first.map(|first| run.hand_on(first)).unwrap_or_default();
        let verdict = self.waits.verdict(|desk, by| {
            let reply = desk.link().propose(proposal, ack, by);
            if let Some(now) = now.filter(|_| queueing.locked.is_empty() && !queueing.holds_schema)
            {
                queueing.leave(desk, writes, now);
            }
            reply
        });
        let verdict = verdict.await;
        let is_sent_again = matches!(
            verdict,
            Verdict::Refused(Refusal::Conflict { .. } | Refusal::TooOld { .. } | Refusal::Busy)
        );
        if self.queueing.holds_schema && !is_sent_again {
            self.leave_unless_locked();
        }
        verdict
    }

    pub(super) fn leave_unless_locked(&mut self) {
        if !self.is_locking() {
            self.unlock();
        }
    }

    /// Gives up its place, with any locks.
    pub fn unlock(&mut self) {
        if self.queueing.place.is_some() || self.queueing.seat.is_some() {
            let now = self.waits.now();
            self.waits.leave(|desk| self.queueing.leave(desk, Proposed::new(), now));
        }
    }
}

impl Queueing {
    fn leave(&mut self, desk: &mut Desk, writes: Proposed, now: Time) {
        let (place, is_speculating) = (self.place.take(), std::mem::take(&mut self.is_speculating));
        self.permit = None;
        self.locked.clear();
        self.locked_weight = 0;
        (self.is_relied_on, self.holds_schema) = (false, false);
        // A running group's place is the group's to leave.
        if let Some(place) = place.filter(|_| !is_speculating || self.seat.is_none()) {
            desk.places().leave(place);
        }
        if let Some(seat) = self.seat.take() {
            desk.pass_on(seat, writes, now);
        }
    }
}
