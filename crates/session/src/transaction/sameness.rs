//! Whether a try that asks to commit is the request whose errors stand.
//!
//! Its client may have given up at any of them. Only a try that has been given each one, and has
//! gone on, shows otherwise. So one that has taken another way past an error neither commits nor
//! frees the request.

use daybook_format::Position;
use daybook_projection::CommitError;
use daybook_value::{Result, SqlError};
use daybook_write::commit_error;

use super::recording::kept;
use super::run::{Attempt, Order};
use super::{Step, Work};
use crate::request::{self, Fingerprint, Part, Record, Recorded, Refusal};
use crate::statement::Action;

impl Work {
    /// Refuses to commit other statements than those of the tries that have failed.
    pub(super) fn check_is_same_request(&self) -> Result<()> {
        let Some(Attempt { refusals, .. }) = &self.run else { return Ok(()) };
        if refusals.standing.is_empty() && refusals.resumed.is_none() {
            return Ok(());
        }
        if let Some((record, position)) = &refusals.resumed
            && self.tried_to_write
            && !self.begins_as(record)
        {
            let earlier_skips = record.steps.iter().filter(|it| it.was_skipped()).count();
            if self.next_try_may_reach(record.steps.len(), earlier_skips, *position) {
                return Err(commit_error(CommitError::Changed));
            }
            return Err(request::reused(&self.request_id, *position));
        }
        let has_skipped = !self.skips(self.steps.len(), None).is_empty();
        // Where tries have had the same answers, only other work sends other statements.
        let may_have_branched = self.has_followed || self.has_untrue_answer() || has_skipped;
        for refusal in &refusals.standing {
            let Some(at) = refusal.read_at else { continue };
            let must_meet = may_have_branched
                || !refusal.skips.is_empty()
                || !self.is_id_left_over && self.may_differ_unseen(&refusals.standing, at);
            if !must_meet || self.has_met(refusal) {
                continue;
            }
            if refusal.has_skips && self.next_try_may_reach(refusal.place, refusal.skips.len(), at)
            {
                return Err(commit_error(CommitError::Changed));
            }
            return Err(request::passed_by(&self.request_id, at));
        }
        Ok(())
    }

    /// Whether the try that failed at a position may have had other answers, which are not stored.
    /// Those are the catalog's and the past's, errors of preparing, and any before an error that it did not find first.
    fn may_differ_unseen(&self, standing: &[Refusal], at: Position) -> bool {
        let is_earlier = |it: &&Refusal| it.read_at.is_some_and(|earlier| earlier < at);
        self.has_schema_changed_since(at)
            || self.asides.has_read_after(at)
            || standing.iter().filter(is_earlier).any(|it| self.has_met(it))
    }

    fn has_schema_changed_since(&self, at: Position) -> bool {
        self.run.as_ref().is_some_and(|run| run.committed.version() > at)
    }

    /// Whether only a lock or a timeout, which the next try may be spared, has kept this one from the
    /// place at which an earlier one failed. Otherwise `40001` could go on for ever.
    fn next_try_may_reach(&self, place: usize, earlier_skips: usize, at: Position) -> bool {
        let before = |skips: Vec<usize>| skips.into_iter().filter(|&it| it <= place).count();
        let has_other_cause = self.has_followed && self.has_schema_changed_since(at);
        !has_other_cause
            && before(self.skips(self.steps.len(), None)) > earlier_skips
            && before(self.skips_where(self.steps.len(), None, Recorded::was_held_up)) > 0
    }

    /// Whether it has yet to meet the error of a try that had skipped a statement. It may be sending
    /// what that one left out, so the stored answers cannot show that it is on its way there.
    pub(super) fn may_be_on_detour(&self) -> bool {
        let mut standing = self.run.iter().flat_map(|run| &run.refusals.standing);
        standing.any(|it| !it.skips.is_empty() && !self.has_met(it))
    }

    /// Call before a commit runs anything again, since a conflict leaves no run to ask.
    pub(super) fn note_committing(&mut self) {
        self.is_committing = true;
        self.has_strayed = self.check_is_same_request().is_err();
    }

    fn has_met(&self, refusal: &Refusal) -> bool {
        self.steps.iter().enumerate().any(|(place, Step { order, result })| {
            let Err(error) = result else { return false };
            // If its place and its values have both changed, only the key that it names can tell.
            let names_same_key = error.detail.is_some() && *error == refusal.error;
            let fails_in_same_way = || {
                fails_alike(order, error, (refusal.shape, &refusal.error))
                    && refusal.skips == self.skips(place, Some(order))
            };
            order.fingerprint.is_some_and(|it| refusal.statement.fits(&order.job, it))
                || refusal.place == self.ordinal(place) && fails_in_same_way()
                || refusal.place == self.ordinal(place) && self.has_shape_of(refusal, order, place)
                || names_same_key && refusal.shape == Fingerprint::shape_of(&order.job)
        })
    }

    /// Whether it has sent all that a try kept before it left off, and no other write on the way.
    fn begins_as(&self, record: &Record) -> bool {
        let mut sent = self.steps.iter();
        let mut wanted = record.steps.iter().filter(|it| it.part == Part::Kept);
        if !wanted.all(|first| sent.any(|step| self.repeats(first, step))) {
            return false;
        }
        let steps = &self.steps[..self.steps.len() - sent.len()];
        // A statement that timed out in that try, or was refused its lock, may lead to more writes.
        let was_skipped = |Step { order, .. }: &Step| {
            let mut skipped = record.steps.iter().filter(|it| it.was_skipped());
            order.fingerprint.is_some_and(|given| skipped.any(|it| it.fits(&order.job, given)))
        };
        let shared = steps.iter().zip(kept(steps)).take_while(|(step, _)| !was_skipped(step));
        let mut writes = shared.filter(|(step, is_kept)| {
            *is_kept && step.is_own() && step.result.is_ok() && step.order.job.call.is_write()
        });
        let mut recorded = record.steps.iter();
        writes.all(|(step, _)| recorded.any(|first| self.repeats(first, step)))
    }

    fn repeats(&self, first: &Recorded, Step { order, result }: &Step) -> bool {
        let is_same = order.fingerprint.is_some_and(|it| first.fits(&order.job, it));
        match &first.result {
            // `COPY` and `LOCK` have no shape.
            Ok(_) if first.shape.is_none() => {
                is_same || self.has_followed && Fingerprint::shape_of(&order.job).is_none()
            }
            Ok(_) => is_same || self.may_stand_for(first.shape, order),
            Err(error) => result.as_ref().is_err_and(|it| {
                is_same
                    || it == error
                    || self.has_followed && fails_alike(order, it, (first.shape, error))
            }),
        }
    }
}

/// Whether a statement of the earlier one's shape has failed by itself with its code and message.
/// `COPY` has no shape.
fn fails_alike(
    order: &Order,
    error: &SqlError,
    (shape, earlier): (Option<Fingerprint>, &SqlError),
) -> bool {
    let is_alike = match shape {
        None => matches!(order.job.call.action(), Action::Load { .. }),
        shape => shape == Fingerprint::shape_of(&order.job),
    };
    is_alike && (error.code, &error.message) == (earlier.code, &earlier.message)
}
