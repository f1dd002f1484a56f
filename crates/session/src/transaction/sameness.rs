//! Whether a try that asks to commit is the request whose errors stand.
//!
//! Its client may have given up at any of them. Only a try that has been given each one, and has
//! gone on, shows otherwise. So one that has taken another way past an error neither commits nor
//! frees the request.

use daybook_projection::CommitError;
use daybook_value::{Result, SqlError};
use daybook_write::commit_error;

use super::recording::kept;
use super::run::Attempt;
use super::{Step, Work};
use crate::request::{self, Fingerprint, Part, Record, Recorded, Refusal};

impl Work {
    /// Refuses to commit other statements than those of the tries that have failed.
    pub(super) fn check_is_same_request(&self) -> Result<()> {
        let Some(Attempt { refusals, .. }) = &self.run else { return Ok(()) };
        if refusals.standing.is_empty() && refusals.resumed.is_none() {
            return Ok(());
        }
        let skips = self.skips(self.steps.len(), None).len();
        // The next try may get the lock that this one was refused.
        let refuse = |earlier_skips: usize, error: SqlError| {
            Err(if skips > earlier_skips { commit_error(CommitError::Changed) } else { error })
        };
        if let Some((record, position)) = &refusals.resumed
            && self.tried_to_write
            && !self.begins_as(record)
        {
            let earlier_skips = record.steps.iter().filter(|it| it.was_skipped()).count();
            return refuse(earlier_skips, request::reused(&self.request_id, *position));
        }
        // Where tries have had the same answers, only other work sends other statements.
        let may_have_branched = self.has_followed || self.has_untrue_answer() || skips > 0;
        let missed = refusals.standing.iter().find_map(|it| {
            let must_meet = may_have_branched || !it.skips.is_empty();
            Some((it, it.read_at.filter(|_| must_meet && !self.has_met(it))?))
        });
        missed.map_or(Ok(()), |(refusal, at)| {
            refuse(refusal.skips.len(), request::passed_by(&self.request_id, at))
        })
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
            order.fingerprint.is_some_and(|it| refusal.statement.fits(&order.job, it))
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
            Err(error) => result.as_ref().is_err_and(|it| is_same || it == error),
        }
    }
}
