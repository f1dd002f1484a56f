//! Every error has a cause.

use std::time::Duration;

use daybook_format::Position;

use super::replay::Replay;
use super::transcript::{Sent, Transcript};
use super::views::{BAD_CAST, BASE};
use super::{Ledger, TryId, Wait};
use crate::sql::STALE;
use crate::sql::step::{Name, Query, Role, Step, When, Write};
use crate::sql::views::CHARTS;

/// A result that leaves sooner is not checked again. That is the manual's second, on a clock that drifts.
pub const SHORTEST_HOLD: Duration = Duration::from_millis(995);

/// Whether the tables alone decide that a statement gets it.
pub fn is_modelled(code: &str) -> bool {
    code.starts_with("23") || code == BAD_CAST
}

/// Whether the same request may succeed if it is sent again.
pub fn is_transient(code: &str) -> bool {
    ["40", "53", "57", "58", "XX001", "YD003", "YD004", STALE].iter().any(|it| code.starts_with(it))
}

/// The oldest position that a statement names.
pub fn oldest_named(step: &Step) -> Option<Position> {
    match *step {
        Step::Select(_, query, When::AsOf(position)) => query.start().or(Some(position)),
        Step::Select(_, query, _) => query.start(),
        Step::Restore(_, position) => Some(position),
        _ => None,
    }
}

impl Ledger {
    /// `step` is the statement that got the error.
    pub(super) fn has_cause(&self, code: &str, step: &Step, attempt: TryId, wait: Wait) -> bool {
        let transcript = self.transcript(attempt);
        let may_be_withheld = !transcript.is_first
            && self.timeline.has_lacked_select(
                transcript.role,
                transcript.began.commit,
                self.known.commit,
            );
        let may_be_withheld =
            may_be_withheld || transcript.may_lose_charts(&self.timeline, self.known.commit);
        let has_expired = transcript.began.commit < self.horizon;
        let names_expired =
            |sent: &Sent| oldest_named(&sent.step).is_some_and(|position| position < self.horizon);
        let mut unrefused =
            transcript.sent.iter().filter(|it| !matches!(it.told, Some((Err(_), _))));
        let was_cut_short =
            self.has_faults && self.troubles.may_have_stopped(wait) || transcript.is_canceled;
        let mut waiting = transcript.sent.iter().filter(|sent| sent.told.is_none());
        let loses_savepoint =
            is_writer(transcript) && waiting.any(|sent| is_about_savepoint(&sent.step));
        let has_id = transcript.id().is_some();
        // Another try may have held the id when this one began, and have let go of it since.
        let (request, start) = (&self.requests[attempt.request], transcript.sent[0].known.commit);
        let may_reserve = |other: &Transcript| {
            other.has(|step| *step == Step::Savepoint)
                || other.unanswered.contains(&Step::Savepoint)
        };
        let has_rival = request.tries[..attempt.number].iter().any(may_reserve);
        let outcome = transcript.id().and_then(|id| request.outcomes.get(id));
        match code {
            _ if *step == Step::End && transcript.has(|it| *it == Step::Commit) => code == "40003",
            // A view's stored answer is withheld only if it has expired, or may quote a value.
            "42501" if matches!(*step, Step::Select(name, Query::Through(_), _) if name != CHARTS) =>
            {
                let mut states =
                    self.timeline.span(transcript.began.access, self.known.commit).iter();
                has_expired || states.any(|(_, tables)| tables.with_id(BASE).clerk_may_read)
            }
            // The replay judges these.
            "23503" | "23505" | "23514" | "42501" | BAD_CAST => true,
            "57014" => transcript.is_canceled,
            // It also stands for any error that takes a writer's command about a savepoint with it,
            // or hides the error that reserved its id, and for another try's reservation that could not be closed.
            "40001" => {
                may_conflict(transcript) && self.has_lost_ground(transcript)
                    || (loses_savepoint || has_id && may_reserve(transcript))
                        && (was_cut_short || has_expired)
                    || loses_savepoint && unrefused.any(names_expired)
                    || has_lost_command(transcript, self.has_faults)
                    || has_rival && (was_cut_short || request.last_mark > start)
            }
            "40003" if transcript.is_first => {
                self.has_lapsed(step, attempt, wait)
                    || was_cut_short
                        && (has_id || transcript.has(|step| step.writes() || step.locks()))
            }
            "40003" => {
                was_cut_short
                    || may_be_withheld
                    || has_expired
                    || has_rival && outcome > Some(&start)
            }
            // It has gone on from a denial that took the place of a failed request's rows.
            "22023" => may_be_withheld && self.requests[attempt.request].written.is_none(),
            "YD002" => has_expired || transcript.sent.iter().any(names_expired),
            // Beside a foreign key, or an index that is being built.
            "0A000" => matches!(step, Step::Write(_, Write::Truncate)),
            "YD004" => has_rival,
            // Only `*` gives other columns under another schema.
            STALE => {
                let has_changed = |name| {
                    self.is_redefined_since(name, self.first)
                        || transcript.has(|step| matches!(step, Step::Alter(..)))
                };
                let mut steps = transcript.sent.iter().map(|sent| &sent.step);
                let cursor = steps.find(|step| matches!(step, Step::Declare { .. }));
                match (step, cursor) {
                    (Step::Select(name, Query::All, _), _) => has_changed(name),
                    // Its driver may have described it for another cursor.
                    (Step::Fetch(_), Some(_)) => true,
                    _ => false,
                }
            }
            "55000" => {
                matches!(*step, Step::Select(name, Query::Diff(from, _), _) if self.is_redefined_since(name, from))
            }
            // A cursor reads ahead, so it may have met the error before this statement.
            "YD003"
                if matches!(step, Step::Fetch(_))
                    && let Some(since) = transcript.cursor_began
                    && self.troubles.has_failed_fetch_since(wait.projection, since) =>
            {
                self.has_faults
            }
            _ => self.has_faults && self.troubles.explain(code, wait),
        }
    }

    /// Whether this try has committed, and a result that waited a second for that may no longer leave.
    fn has_lapsed(&self, step: &Step, attempt: TryId, wait: Wait) -> bool {
        let (request, transcript) = (&self.requests[attempt.request], self.transcript(attempt));
        // One that wrote no row has committed only the outcome of its id.
        let id = transcript.id().filter(|_| transcript.has_settled_id);
        let settled = id.and_then(|id| Some((*request.outcomes.get(id)?, attempt.number)));
        let Some((own, by)) = request.written.or(settled) else { return false };
        let timeline = &self.timeline;
        // A count that comes with its commit is not checked again. A cursor makes it final sooner.
        let is_checked =
            step.shows_rows() || transcript.has(|it| matches!(it, Step::Declare { .. }));
        if by != attempt.number || wait.lasted < SHORTEST_HOLD || !is_checked {
            return false;
        }
        // A horizon that the batch itself has set withholds nothing.
        let mut horizons = timeline.horizons.iter().filter(|it| *it.0 != own);
        let has_expired = matches!(*step, Step::Select(_, _, When::AsOf(at))
            if horizons.any(|(_, &horizon)| at < horizon));
        let waiting = transcript.sent.iter().find(|sent| sent.told.is_none());
        let oldest = transcript.oldest_access(waiting.expect("that step has no answer yet"));
        let is_denied = || {
            let reads = Replay::new(timeline, own.previous(), transcript.role).reads(step);
            timeline.has_revoked(oldest, self.known.commit, &reads)
                || step.is_under_policy() && timeline.has_altered_policy(oldest, self.known.commit)
        };
        has_expired || transcript.role == Role::Clerk && is_denied()
    }

    /// Whether a result that it was given has changed since, or it had a lock to lose. A cursor's
    /// rows are one result.
    fn has_lost_ground(&self, transcript: &Transcript) -> bool {
        let (timeline, oldest) = (&self.timeline, transcript.began.commit);
        let cursor = transcript.cursor_at(timeline, oldest);
        let inputs = transcript.inputs_of_errors(timeline, oldest);
        let is_changed = |at| {
            transcript.inputs_of_errors(timeline, at) != inputs
                || transcript.is_changed_at(timeline, at)
                || transcript.cursor_at(timeline, at) != cursor
        };
        // The names of its columns are part of such a result, and the model's answers lack them.
        let has_other_columns = |step: &Step| match *step {
            Step::Select(table, Query::All, _) | Step::Declare { table, query: Query::All, .. } => {
                self.is_redefined_since(table, oldest)
            }
            // It would now be refused. It reads no column that changes, so one must have in its span.
            Step::Select(table, Query::Diff(from, to), _) => {
                self.is_swapped_since(table, oldest)
                    || self.is_redefined_since(table, oldest) && self.is_redefined(table, from, to)
            }
            _ => false,
        };
        // Nor do they show what a write's names stood for.
        let is_bound_anew = |step: &Step| match *step {
            Step::Write(_, Write::Summarize(_) | Write::Truncate)
            | Step::Alter(..)
            | Step::SetPolicy(..) => self.schema_changed > oldest,
            Step::Write(table, _)
            | Step::CopyIn(table)
            | Step::CopyData(table, _)
            | Step::Restore(table, _) => self.is_redefined_since(table, oldest),
            _ => false,
        };
        transcript.has_answered(Step::locks)
            || transcript.has_answered(is_bound_anew)
            || transcript.has_answered(has_other_columns)
            || timeline
                .span(oldest, self.known.commit)
                .iter()
                .any(|it| is_changed(oldest.max(it.0)))
    }

    /// Whether a name has stood for another table since then.
    fn is_swapped_since(&self, name: Name, position: Position) -> bool {
        let mut states = self.timeline.span(position, self.known.commit).array_windows();
        states.any(|[old, new]| old.1.named(name).id != new.1.named(name).id)
    }

    /// Whether a name has stood for another table, or other columns, since then.
    fn is_redefined_since(&self, name: Name, position: Position) -> bool {
        self.is_redefined(name, position, self.known.commit)
    }

    fn is_redefined(&self, name: Name, from: Position, to: Position) -> bool {
        let states = self.timeline.span(from, to).array_windows();
        states
            .map(|[old, new]| (old.1.named(name), new.1.named(name)))
            .any(|(old, new)| (old.id, old.columns) != (new.id, new.columns))
    }
}

fn is_writer(transcript: &Transcript) -> bool {
    let writes = |step: &Step| step.writes() || step.locks();
    transcript.has(writes) || transcript.unanswered.iter().any(writes)
}

fn is_about_savepoint(step: &Step) -> bool {
    matches!(step, Step::Savepoint | Step::Release | Step::RollbackTo)
}

/// Whether its last answer was an error that took a writer's savepoint command or `COMMIT` with it.
fn has_lost_command(transcript: &Transcript, has_faults: bool) -> bool {
    let Some(last) = transcript.sent.iter().rfind(|sent| sent.told.is_some()) else { return false };
    let mut lost = transcript.unanswered.iter().chain([&last.step]);
    let may_lose_savepoint = has_faults || transcript.is_canceled || may_conflict(transcript);
    matches!(&last.told, Some((Err(code), _)) if is_transient(code))
        && is_writer(transcript)
        && lost.any(|it| {
            may_lose_savepoint && is_about_savepoint(it) || has_faults && *it == Step::Commit
        })
}

/// A reader never conflicts, and nor does a writer that has been shown nothing.
fn may_conflict(transcript: &Transcript) -> bool {
    let shows_early =
        |step: &Step| matches!(step, Step::Declare { .. } | Step::CopyOut(_) | Step::Select(..));
    transcript.has(|step| step.writes() || step.locks())
        && (transcript.messages > 1 || transcript.has(shows_early))
}
