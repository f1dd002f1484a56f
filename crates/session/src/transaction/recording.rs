//! Making a request's record: what its client was told, and what became of each statement.

use daybook_format::Position;
use daybook_value::{Result, SqlError};

use super::run::Earlier;
use super::{Effect, Step, Work};
use crate::Outcome;
use crate::job::Job;
use crate::request::{Fingerprint, Part, Record, Recorded, Repeat};
use crate::statement::Action;
use crate::syntax::Command;
use crate::witness::may_quote_value;

/// Past this, results of the past are left for a repeat to read again.
const MAX_PAST_BYTES: usize = 1 << 20;

/// Answers that are no steps, so that no run repeats them: transient errors that the client may go
/// on from, and queries of the past.
#[derive(Default)]
pub struct Asides {
    /// Each with the number of steps before it.
    told: Vec<(usize, Recorded)>,
    past_bytes: usize,
}

impl Asides {
    pub fn forget_after(&mut self, steps: usize) {
        self.told.retain(|(place, _)| *place <= steps);
    }
}

impl Work {
    /// The record of the first `steps`.
    pub(super) fn record(&mut self, steps: usize) -> Record {
        let (steps, mut asides) =
            (&self.steps[..steps], self.request.asides.told.iter().peekable());
        let mut recorded = Vec::with_capacity(steps.len() + asides.len());
        let last = steps.last().filter(|last| last.order.changes_savepoints());
        let error =
            self.request.commit_error.take().or_else(|| last?.result.as_ref().err().cloned());
        let kept = kept(steps);
        let succeeds = error.is_none()
            && !steps.iter().zip(&kept).any(|(step, &is_kept)| is_kept && step.result.is_err());
        for (place, (step, is_kept)) in steps.iter().zip(kept).enumerate() {
            while let Some((_, aside)) = asides.next_if(|(before, _)| *before <= place) {
                recorded.push(aside.clone());
            }
            let Step { order, result } = step;
            let part = match result {
                Ok(effect) if effect.is_drivers => Part::Aside,
                _ if is_kept => Part::Kept,
                _ => Part::Undone,
            };
            let is_wanted =
                !order.changes_savepoints() && !result.as_ref().is_err_and(crate::is_stale);
            let fingerprint = order.fingerprint.filter(|_| is_wanted);
            let Some(fingerprint) = fingerprint else { continue };
            let mut step = Recorded::new(&order.job, fingerprint, part, result.as_ref());
            if let Some(run) = self.run.own()
                && let Some((permit, lookups)) = run.permits.get(&order.job.number)
            {
                step.relations = permit.relations_to_record();
                if result.as_ref().map_or_else(may_quote_value, Effect::shows_rows) {
                    step.grounds = Some(permit.grounds_to_record(succeeds.then_some(&run.catalog)));
                    if succeeds && lookups.as_ref().is_some_and(|it| run.has_changed(it)) {
                        step.note_changed_lookups();
                    }
                }
            }
            recorded.push(step);
        }
        recorded.extend(asides.map(|(_, aside)| aside.clone()));
        let follow_ups = steps.iter().flat_map(|it| &it.result).flat_map(|it| &it.follow_up);
        Record {
            steps: recorded,
            error,
            has_follow_up: follow_ups.clone().next().is_some(),
            builds: Some(follow_ups.flat_map(|it| it.builds()).collect()),
            read_at: None,
            is_ambiguous: false,
        }
    }

    pub fn note_aside(&mut self, aside: Recorded) {
        self.request.asides.told.push((self.steps.len(), aside));
    }

    /// Call when text has failed before it had arguments.
    pub fn note_unprepared(&mut self, text: Fingerprint, error: &SqlError) {
        match self.run.own_mut().map(|run| &mut run.earlier) {
            Some(Earlier::Repeat(repeat)) => _ = repeat.pass_unprepared(text),
            _ => self.note_aside(Recorded::unprepared(text, error.clone())),
        }
    }

    /// Gives the error that an earlier try noted here in that way, if it did.
    pub async fn recall_unprepared(&mut self, job: &Job, text: Fingerprint) -> Result<()> {
        self.name_request(&job.settings)?;
        let run = self.fresh_run().await?;
        run.look_up(job)?;
        let Earlier::Repeat(repeat) = &mut run.earlier else { return Ok(()) };
        repeat.pass_unprepared(text).cloned().map_or(Ok(()), Err)
    }

    /// Notes what a query of the past has given, and the position that it read, if any.
    pub fn note_past(
        &mut self,
        job: &Job,
        result: Result<&Outcome, &SqlError>,
        at: Option<Position>,
    ) {
        let part = at.map_or(Part::Aside, Part::Past);
        self.request.asides.past_bytes +=
            result.map_or(0, Outcome::memory_bytes) + size_of::<Recorded>();
        if self.request.asides.past_bytes <= MAX_PAST_BYTES {
            let effect = result.map(|outcome| Effect::from(outcome.clone()));
            let result = effect.as_ref().map_err(|error| *error);
            let mut aside = Recorded::new(job, Fingerprint::of(job), part, result);
            aside.grounds = job.settings_read.take_permit().map(|it| it.grounds_to_record(None));
            self.note_aside(aside);
        }
    }

    /// What an earlier try was given for a query of the past. `None` if it is to run.
    pub async fn recall(&mut self, job: &Job) -> Result<Option<Outcome>> {
        self.attempts.note_statement(job.settings.wait_limit);
        self.name_request(&job.settings)?;
        let fingerprint = self.fingerprint(job);
        let run = self.fresh_run().await?;
        run.look_up(job)?;
        let Earlier::Repeat(repeat) = &mut run.earlier else { return Ok(None) };
        let answer = repeat.answer(job, fingerprint, (false, true));
        let answer = answer
            .map(|answer| job.witness_repeat(repeat, answer, run.txn.snapshot()))
            .transpose()?;
        Ok(answer.map(|effect| effect.outcome))
    }

    /// The record that it is being answered from.
    pub fn repeat(&self) -> Option<&Repeat> {
        self.run.own()?.repeat()
    }
}

/// For each step, whether no `ROLLBACK TO` has undone it.
fn kept(steps: &[Step]) -> Vec<bool> {
    let (mut savepoints, mut kept) = (Vec::new(), vec![false; steps.len()]);
    for (place, step) in steps.iter().enumerate() {
        let newest = |name| savepoints.iter().rposition(|&(open, _)| open == name);
        match (step.order.job.call.action(), &step.result) {
            (Action::Command(Command::Savepoint(name)), Ok(_)) => savepoints.push((name, place)),
            (Action::Command(Command::Release(name)), Ok(_)) if let Some(open) = newest(name) => {
                savepoints.truncate(open);
            }
            (Action::Command(Command::RollbackTo(name)), Ok(_))
                if let Some(open) = newest(name) =>
            {
                savepoints.truncate(open + 1);
                // A later return to this savepoint need not pass over these steps again.
                let since = std::mem::replace(&mut savepoints[open].1, place);
                kept[since..place].fill(false);
            }
            _ => kept[place] = true,
        }
    }
    kept
}
