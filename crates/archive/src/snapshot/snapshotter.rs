//! One projection's part in an archive's snapshots: waiting for a turn, and working through it.
//!
//! Every projection runs a [`Snapshotter`]. Their ranks only save work: the log decides each turn.

use std::time::Duration;

use daybook_format::ProjectionId;

use super::confirm::Confirming;
use super::publish::Publishing;
use super::recheck::Recheck;
use super::register::{Named, RENEWAL_GAP, Register, TERM};
use super::sweep::Sweeper;
use super::{Registry, Rows, Seen, Verdict};
use crate::{ArchiveError, Log, Objects, Writer};

const IDLE_GAP: Duration = Duration::from_millis(200);
const RETRY_GAP: Duration = Duration::from_secs(1);
/// How long each waits for the one before it in the line.
const PATIENCE: Duration = Duration::from_secs(2);
/// For the last publisher, if nobody is waiting. It may be restarting, and has far less to copy.
const PUBLISHER_PATIENCE: Duration = Duration::from_secs(300);

/// The first in line reads the newest snapshot again after this long, and its publisher a day later.
const RECHECK_AGE: Duration = Duration::from_secs(5 * 86_400);
const RECHECK_PATIENCE: Duration = Duration::from_secs(86_400);

/// Where a projection stands among those that it can reach.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    pub me: ProjectionId,
    /// How many come before it.
    pub rank: u32,
    pub others: u32,
}

enum Work<R: Rows> {
    Publishing(Publishing<R::Export>),
    Confirming(Confirming<R::Comparison>),
}

struct Turn<R: Rows> {
    work: Work<R>,
    generation: u64,
    /// Only progress renews it. So it lapses, and passes to another, if this one is stuck.
    renewed_at: Duration,
}

pub struct Snapshotter<R: Rows> {
    rows: R,
    piece_bytes: u32,
    turn: Option<Turn<R>>,
    /// The turn that is open to it, by the last generation and whether it is to confirm, and since when.
    open: Option<((u64, bool), Duration)>,
    sweeper: Sweeper,
    recheck: Option<Recheck>,
    /// When it last stepped, and how long to wait after that.
    rest: (Duration, Duration),
}

impl<R: Rows> Snapshotter<R> {
    /// `piece_bytes` is [`super::PIECE_BYTES`], except in tests.
    pub fn new(rows: R, piece_bytes: u32) -> Self {
        let (sweeper, rest) = Default::default();
        Self { rows, piece_bytes, turn: None, open: None, sweeper, recheck: None, rest }
    }

    /// Why files that are no longer needed were last left in place.
    pub fn undeleted(&self) -> Option<&str> {
        self.sweeper.undeleted.as_deref()
    }

    /// Whether the log's entries were last refused there for lack of room.
    pub fn note_full(&mut self, is_full: bool) {
        self.sweeper.lacks_room = is_full;
    }

    /// Lets go of its store's files. The turn lapses by itself.
    pub fn give_up_turn(&mut self) {
        self.turn = None;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now.abs_diff(self.rest.0) >= self.rest.1
    }

    /// Does a bounded piece of work. Keep calling it after an error.
    pub async fn step(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        seat: Seat,
    ) -> Result<(), ArchiveError> {
        let outcome = match self.turn.take() {
            Some(turn) => self.go_on(turn, writer, registry, seat.me).await,
            None => self.between_turns(writer, registry, seat).await,
        };
        let is_ready = |turn: &Turn<R>| match &turn.work {
            Work::Publishing(publishing) => publishing.is_ready(&self.rows),
            Work::Confirming(_) => true,
        };
        let has_chores = self.recheck.is_some() || self.sweeper.is_listing();
        let gap = match outcome {
            Ok(()) if self.turn.as_ref().is_some_and(is_ready) => Duration::ZERO,
            Ok(()) if self.turn.is_none() && has_chores => Duration::ZERO,
            Ok(()) => IDLE_GAP,
            Err(_) => RETRY_GAP,
        };
        self.rest = (registry.now(), gap);
        outcome
    }

    async fn between_turns(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        seat: Seat,
    ) -> Result<(), ArchiveError> {
        let seen = registry.seen()?;
        self.seek_turn(writer, registry, &seen, seat).await?;
        if self.turn.is_some() {
            return Ok(());
        }
        if let Some(recheck) = &mut self.recheck
            && !recheck.step(writer, registry).await?
        {
            return self.recheck.take().expect("it has just stepped").end(registry).await;
        }
        // The first in line may not reach the archive. The last publisher has shown that it does.
        let register = &seen.register;
        if register.generation() == 0 || seat.rank > 0 && register.preferred != Some(seat.me) {
            self.sweeper.stand_down();
            return Ok(());
        }
        self.sweeper.step(writer, registry, &seen).await?;
        let age = RECHECK_AGE + RECHECK_PATIENCE * seat.rank.min(1);
        let is_stale =
            !register.kept.is_empty() && registry.now().saturating_sub(register.checked_at) >= age;
        if is_stale && !register.is_afresh && self.recheck.is_none() {
            writer.check_archive().await?;
            self.recheck = Recheck::begin(registry, seat.me).await?;
        }
        Ok(())
    }

    async fn seek_turn(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        Seen { register, applied, .. }: &Seen,
        seat: Seat,
    ) -> Result<(), ArchiveError> {
        let now = registry.now();
        let confirms = register.may_undertake(seat.me, now);
        // Alone, it would publish what nobody could confirm.
        let is_open = confirms || seat.others > 0 && register.may_claim(now, *applied);
        let turn = (register.generation(), confirms);
        let since = self.open.filter(|it| it.0 == turn).map_or(now, |it| it.1);
        self.open = is_open.then_some((turn, since));
        if !is_open || now.abs_diff(since) < patience(register, seat, confirms) {
            return Ok(());
        }
        match confirms {
            true => _ = writer.check_archive().await?,
            false => writer.check_to_the_end().await?,
        }
        let (series, piece_bytes) = (register.series, self.piece_bytes);
        let take = |register: &mut Register, applied| {
            let now = registry.now();
            let attempt = match confirms {
                true => register.undertake(seat.me, now),
                false => register.claim(seat.me, now, applied),
            }?;
            let work = match attempt.offer {
                Some(offer) => Work::Confirming(Confirming::new(offer, attempt.base)),
                None => Work::Publishing(Publishing::new(attempt, series, piece_bytes, applied)),
            };
            Some(Turn { work, generation: attempt.generation, renewed_at: now })
        };
        self.turn = registry.change(take).await?;
        Ok(())
    }

    /// Puts the turn back, unless it is over.
    async fn go_on(
        &mut self,
        mut turn: Turn<R>,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        me: ProjectionId,
    ) -> Result<(), ArchiveError> {
        let (generation, now) = (turn.generation, || registry.now());
        let outcome = match &mut turn.work {
            Work::Publishing(publishing) if !publishing.is_ready(&self.rows) => {
                self.turn = Some(turn).filter(|it| now().abs_diff(it.renewed_at) < TERM);
                return Ok(());
            }
            Work::Publishing(publishing) => {
                let named = publishing.step(writer.objects, writer.keys, &self.rows).await;
                named.map(|it| it.map(End::Offer))
            }
            Work::Confirming(confirming) => {
                let verdict = confirming.step(writer, &self.rows).await;
                verdict.map(|it| it.map(|it| End::of(confirming.offer, it)))
            }
        };
        let end = match outcome {
            Ok(Some(end)) => end,
            Err(error @ ArchiveError::Damaged { .. }) => End::Reject(error.to_string()),
            Err(error) if matches!(&turn.work, Work::Confirming(it) if it.is_comparing()) => {
                return Err(error);
            }
            Err(error) => {
                let is_full = matches!(error, ArchiveError::Full(_));
                let may_go_on = now().abs_diff(turn.renewed_at) < TERM && !is_full;
                let (Work::Publishing(publishing), false) = (&turn.work, may_go_on) else {
                    self.turn = Some(turn).filter(|_| may_go_on);
                    return Err(error);
                };
                // What this leaves is swept later.
                _ = publishing.take_back(writer.objects).await;
                match is_full {
                    // That casts no doubt on the kept files, and a whole copy would need more room.
                    true => End::Abandon(format!("the last was not finished: {error}")),
                    false => End::Reject(format!("it was not finished: {error}")),
                }
            }
            Ok(None) if now().abs_diff(turn.renewed_at) < RENEWAL_GAP => {
                self.turn = Some(turn);
                return Ok(());
            }
            Ok(None) => {
                let at = now();
                let renewed = registry.change(|it, _| it.renew(generation, me, at)).await;
                turn.renewed_at = if renewed.is_ok() { at } else { turn.renewed_at };
                self.turn = Some(turn).filter(|_| !matches!(renewed, Ok(None)));
                return renewed.map(drop);
            }
        };
        end.commit(registry, generation, me).await
    }
}

/// How a turn ends.
enum End {
    Offer(Named),
    Confirm(Named),
    Abandon(String),
    Reject(String),
}

impl End {
    /// Hours of work may hang on it, and an election may come between.
    const TRIES: usize = 5;

    fn of(offer: Named, verdict: Verdict) -> Self {
        match verdict {
            Verdict::Same => Self::Confirm(offer),
            Verdict::Unsound(why) => Self::Reject(why),
            Verdict::Expired => {
                Self::Abandon("the horizon passed the last before it was confirmed".into())
            }
        }
    }

    async fn commit(
        self,
        registry: &impl Registry,
        generation: u64,
        me: ProjectionId,
    ) -> Result<(), ArchiveError> {
        let end = |register: &mut Register, _| match &self {
            Self::Offer(named) => register.offer(*named, registry.now()),
            Self::Confirm(named) => register.confirm(*named, registry.now()),
            Self::Abandon(why) => register.abandon(generation, why, registry.now()),
            Self::Reject(why) => {
                let why = format!("the last was rejected, since {why}");
                register.reject(generation, (me, &why), registry.now())
            }
        };
        let mut outcome = registry.change(end).await;
        for _ in 1..Self::TRIES {
            if outcome.is_err() {
                outcome = registry.change(end).await;
            }
        }
        outcome.map(drop)
    }
}

/// How long it leaves an open turn to others.
fn patience(register: &Register, seat: Seat, confirms: bool) -> Duration {
    let lapsed = register.attempt.and_then(|it| it.worker);
    let [accused, accuser] = register.dispute.map_or([None; 2], |both| both.map(Some));
    // In this order, three projections of which one is wrong agree by their third attempt.
    let sent_back = [accused, accuser, lapsed].iter().rposition(|it| *it == Some(seat.me));
    let in_line = PATIENCE * sent_back.map_or(seat.rank, |place| seat.others + 1 + place as u32);
    match register.preferred.filter(|_| !confirms && lapsed.is_none()) {
        None => in_line,
        Some(preferred) if preferred == seat.me => Duration::ZERO,
        Some(_) if register.is_urgent() => PATIENCE + in_line,
        Some(_) => PUBLISHER_PATIENCE + in_line,
    }
}
