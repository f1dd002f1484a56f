//! Following a record, statement by statement.
//!
//! Drivers add savepoints and queries of their own to one try and not to another. So a repeat may
//! leave out what its first try undid, and what was aside. It must keep exactly what that kept.

use std::collections::BTreeSet;

use daybook_format::Position;
use daybook_value::{Result, SqlError, SqlState, Text};

use super::circumstances::PoliciesUsed;
use super::{Fingerprint, Part, Record, Recorded, Relied};
use crate::TrueAt;
use crate::errors::is_transient;
use crate::failure::CommitStatus;
use crate::job::Job;
use crate::permit::Grounds;
use crate::position::Basis;
use crate::transaction::Effect;

/// An earlier try's record, which a run answers from.
pub struct Repeat {
    pub record: Record,
    pub position: Position,
    /// That of the record's entry.
    person: Text,
    /// The step that gave its last answer, if one did.
    given: Option<usize>,
    /// The code of its last answer, if that was a stored error which has not been rolled back.
    given_error: Option<SqlState>,
    /// The first step that it has not passed.
    next: usize,
    /// The steps that it has been given and has not undone. Invariant: in rising order.
    kept: Vec<usize>,
    given_asides: BTreeSet<usize>,
    /// Whether it has been given anything that is true only of the first try.
    pub has_answered: bool,
    /// The transaction began with another query. It may go on for as long as it only reads.
    pub has_strayed: bool,
}

impl Repeat {
    pub fn new(record: Record, position: Position, person: Text) -> Self {
        let (kept, given_asides) = Default::default();
        Self {
            record,
            position,
            person,
            given: None,
            given_error: None,
            next: 0,
            kept,
            given_asides,
            has_answered: false,
            has_strayed: false,
        }
    }

    /// What the first try got for this statement. `None` if it did not send it here. A run that
    /// `is_again` has only statements whose transient errors are behind them. One that has no
    /// savepoint, and so may not undo, can only mean a statement that was kept.
    pub fn answer(
        &mut self,
        job: &Job,
        as_given: Fingerprint,
        (is_again, may_undo): (bool, bool),
    ) -> Option<Result<Effect>> {
        (self.given, self.given_error) = (None, None);
        let is_passed = |step: &Recorded| match &step.result {
            Ok(_) => !may_undo && step.part == Part::Undone,
            Err(error) => is_again && is_transient(error),
        };
        let (place, step) = self.within_reach().find(|(place, step)| {
            // Drivers send their own queries at any point. In other circumstances, they really run.
            let is_others = || step.part == Part::Aside && !self.has_same_circumstances(step, job);
            !self.given_asides.contains(place)
                && !is_passed(step)
                && step.fits(job, as_given)
                && !is_others()
        })?;
        if !self.has_same_circumstances(step, job) {
            return Some(Err(super::taken(&job.settings.request_id, self.position)));
        }
        if let Ok(stored) = &step.result
            && let Err(error) = job.call.expected.check(stored.columns())
        {
            return Some(Err(error));
        }
        let stored = step.result.as_ref().map_err(Clone::clone);
        let mut answer = stored.and_then(|stored| stored.restore(&step.wording, job.context()));
        let part = step.part;
        self.given_error = answer.as_ref().err().map(|error| error.code);
        self.given = Some(place);
        match (part, &mut answer) {
            (Part::Past(position), Ok(effect)) => {
                effect.outcome.at = Some(TrueAt { position, basis: Basis::Past });
                self.given_asides.insert(place);
                return Some(answer);
            }
            (Part::Aside | Part::Past(_), _) => {
                answer.iter_mut().for_each(|effect| effect.is_drivers = true);
                self.given_asides.insert(place);
            }
            _ => {
                self.kept.push(place);
                self.next = place + 1;
            }
        }
        self.has_answered = true;
        Some(answer)
    }

    /// Whether the statement under way got an error of this kind in the first try.
    pub fn has_just_given(&self, error: &SqlError) -> bool {
        self.given_error == Some(error.code)
    }

    /// What an error would hide, if it took the place of the answers that this has given.
    pub fn commit_status(&self) -> CommitStatus {
        match (self.has_answered, self.record.has_succeeded()) {
            (false, _) => CommitStatus::Unwritten,
            (true, false) => CommitStatus::Ended,
            (true, true) => CommitStatus::Committed(self.position),
        }
    }

    fn has_same_circumstances(&self, step: &Recorded, job: &Job) -> bool {
        match &step.circumstances {
            Some(circumstances) => circumstances.hold_for(job),
            // All that is known is the person of its writes.
            None => !job.call.is_write() || job.settings.person == self.person,
        }
    }

    /// Whether its first try may have passed a lock in `ACCESS SHARE` mode that left no step.
    pub fn may_lack_locks(&self) -> bool {
        !self.has_strayed && self.record.steps.first().is_some_and(|step| step.version < 4)
    }

    /// The position that goes with its results.
    pub fn true_at(&self) -> Position {
        self.record.read_at.unwrap_or(self.position)
    }

    /// What the step that it was last given read, if the record says.
    pub fn relations(&self) -> Option<&[Relied]> {
        self.record.steps[self.given?].relations.as_deref()
    }

    pub fn grounds(&self) -> Option<&Grounds> {
        self.record.steps[self.given?].grounds.as_ref()
    }

    /// `None` if that step was under no policy.
    pub fn policies(&self) -> Option<&PoliciesUsed> {
        self.record.steps[self.given?].circumstances.as_ref()?.policies.as_deref()
    }

    /// Whether the step that it was last given, or a later one, may have written.
    pub fn may_write_later(&self) -> bool {
        let rest = self.record.steps[self.given.unwrap_or(0)..].iter();
        let kept = rest.filter(|step| matches!(step.part, Part::Kept | Part::Either));
        kept.flat_map(|step| &step.result).any(|stored| stored.command() != "SELECT")
    }

    /// That of the step that it was last given.
    pub fn part(&self) -> Option<Part> {
        Some(self.record.steps[self.given?].part)
    }

    /// Call when a statement has failed again before it had arguments, or may have done so in the
    /// first try. Gives that try's error.
    pub fn pass_unprepared(&mut self, text: Fingerprint) -> Option<&SqlError> {
        let mut left = self.within_reach().filter(|(place, _)| !self.given_asides.contains(place));
        let place = left.find(|(_, step)| step.is_unprepared(text)).map(|(place, _)| place);
        drop(left);
        self.given_asides.extend(place);
        let error = place.and_then(|place| self.record.steps[place].result.as_ref().err());
        self.given_error = error.map(|error| error.code);
        error
    }

    /// Passes a command about a savepoint. Returns false if the record needs another here.
    pub fn pass_command(&mut self, verb: &str) -> bool {
        if self.has_strayed || self.record.steps.first().is_none_or(|it| it.part != Part::Either) {
            return true;
        }
        let next = self.record.steps.get(self.next).and_then(|step| step.result.as_ref().ok());
        match next.is_some_and(|stored| stored.command() == verb) {
            true => (self.next, self.has_answered) = (self.next + 1, true),
            false if self.has_answered => return false,
            false => self.has_strayed = true,
        }
        true
    }

    /// The steps that may come next: up to the first that cannot be left out.
    fn within_reach(&self) -> impl Iterator<Item = (usize, &Recorded)> {
        let mut is_past_end = self.has_strayed;
        let rest = (self.next..).zip(&self.record.steps[self.next..]);
        rest.take_while(move |(_, step)| {
            !std::mem::replace(&mut is_past_end, matches!(step.part, Part::Kept | Part::Either))
        })
    }

    /// The first step that it has not passed.
    pub fn next(&self) -> usize {
        self.next
    }

    /// For [`Repeat::roll_back_to`].
    pub fn savepoint(&self) -> usize {
        self.kept.len()
    }

    pub fn roll_back_to(&mut self, savepoint: usize) {
        self.given_error = None;
        let undone = self.kept.drain(savepoint.min(self.kept.len())..);
        // What the first try kept may yet be sent again.
        let steps = &self.record.steps;
        self.next = undone.filter(|&it| steps[it].part == Part::Kept).min().unwrap_or(self.next);
    }

    /// Whether it has kept what the first try did, and no more. If so, gives the commit's answer.
    pub fn commit(&self) -> Option<Result<(), &SqlError>> {
        let is_alike = |(place, step): (usize, &Recorded)| {
            let is_kept = self.kept.binary_search(&place).is_ok();
            match step.part {
                Part::Kept => is_kept && step.result.is_ok(),
                Part::Either => place < self.next,
                _ => !is_kept,
            }
        };
        let is_same = self.record.steps.iter().enumerate().all(is_alike);
        is_same.then(|| self.record.error.as_ref().map_or(Ok(()), Err))
    }
}
