//! What SQL clients must be told. The log gives the order of their transactions, and a model that
//! runs them alone in that order gives every answer.

mod answers;
mod gaps;
mod outcomes;
mod parts;
mod reads;
mod refusals;
mod replay;
mod tables;
#[cfg(test)]
mod tests;
mod timeline;
mod transcript;
mod troubles;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use daybook_catalog::spaces;
use daybook_format::{Actor, Entry, Position, Time, key};
use daybook_store::View;

pub use answers::{Exchange, Seen};
pub use gaps::Loss;
pub use refusals::is_transient;
use timeline::Timeline;
use transcript::{Known, Sent, Transcript};
pub use troubles::Wait;

use crate::sql::Sql;
use crate::sql::step::{Role, Step};

/// One sending of a request. Its entry has the request as its person, and the number as its reason.
#[derive(Clone, Copy)]
pub struct TryId {
    pub request: usize,
    pub number: usize,
}

impl fmt::Display for TryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "request {} try {}", self.request, self.number)
    }
}

struct Request {
    role: Role,
    began: Known,
    tries: Vec<Transcript>,
    /// Where it committed, and which try did.
    written: Option<(Position, usize)>,
    /// Its client has been told of an error that every later try must get too.
    has_failed: bool,
    /// Where each of its ids got its outcome.
    outcomes: BTreeMap<String, Position>,
    /// Where one of them was last reserved or freed.
    last_mark: Position,
    progress: parts::Progress,
}

impl Request {
    /// An error that the tables decide ends a run by itself, so only the others count.
    fn has_rows_before_stored_error(&self, message: &[Step]) -> bool {
        let Some((_, by)) = self.written else { return false };
        let has_failed = |step: &Step| {
            self.tries[by].sent.iter().any(|sent| {
                sent.step == *step
                    && matches!(&sent.told, Some((Err(code), _)) if !refusals::is_modelled(code))
            })
        };
        message.iter().skip_while(|step| !step.shows_rows()).skip(1).any(has_failed)
    }
}

pub struct Ledger {
    has_faults: bool,
    timeline: Timeline,
    requests: Vec<Request>,
    known: Known,
    /// What was known at each moment when a `REVOKE` or a move of the horizon had just returned.
    returned: Vec<(Time, Known)>,
    /// A position that has the tables.
    first: Position,
    /// As it has committed.
    horizon: Position,
    schema_changed: Position,
    pub reads: reads::Reads,
    pub troubles: troubles::Troubles,
    pub counts: BTreeMap<&'static str, u64>,
    /// See [`Ledger::awaits_rows_before_stored_error`].
    exposed_repeats: BTreeSet<usize>,
    /// What has been sent and heard, until the trace takes it.
    dialogue: Vec<String>,
}

impl Ledger {
    pub fn new(has_faults: bool, habits: &Sql) -> Self {
        Self {
            has_faults,
            timeline: Timeline::new(habits.charts),
            requests: Vec::new(),
            known: Known::default(),
            returned: Vec::new(),
            first: Position::ORIGIN,
            horizon: Position::ORIGIN,
            schema_changed: Position::ORIGIN,
            reads: reads::Reads::new(habits.is_clerk_synced),
            troubles: troubles::Troubles::default(),
            counts: BTreeMap::new(),
            exposed_repeats: BTreeSet::new(),
            dialogue: Vec::new(),
        }
    }

    /// Call once the tables have been made.
    pub fn open(&mut self) {
        self.first = self.known.commit;
    }

    pub fn first(&self) -> Position {
        self.first
    }

    pub fn commit(&self) -> Position {
        self.known.commit
    }

    pub fn oldest_retained(&self) -> Position {
        self.first.max(self.horizon)
    }

    /// What clients have been told holds everywhere, and does not hold in this view.
    pub fn missed_by(&self, view: &View) -> Option<&'static str> {
        let access = self.known.access;
        let (its, told) =
            (self.timeline.at(view.tip().position.min(access)), self.timeline.at(access));
        if view.tip().position >= self.first
            && (0..2).any(|id| its.with_id(id).clerk_may_read && !told.with_id(id).clerk_may_read)
        {
            return Some("a REVOKE");
        }
        if view.tip().position >= self.first && its.policy != told.policy {
            return Some("an ALTER POLICY");
        }
        (view.horizon() < self.known.horizon).then_some("a horizon")
    }

    pub fn last_reader(&self) -> Option<usize> {
        self.reads.last_reader
    }

    pub fn next_request(&self) -> usize {
        self.requests.len()
    }

    pub fn take_dialogue(&mut self) -> Vec<String> {
        std::mem::take(&mut self.dialogue)
    }

    fn count(&mut self, outcome: &'static str) {
        *self.counts.entry(outcome).or_default() += 1;
    }

    fn transcript(&self, attempt: TryId) -> &Transcript {
        &self.requests[attempt.request].tries[attempt.number]
    }

    fn transcript_mut(&mut self, attempt: TryId) -> &mut Transcript {
        &mut self.requests[attempt.request].tries[attempt.number]
    }

    pub fn begin_request(&mut self, role: Role) -> usize {
        let (began, tries) = (self.known, Vec::new());
        self.requests.push(Request {
            role,
            began,
            tries,
            written: None,
            has_failed: false,
            outcomes: BTreeMap::new(),
            last_mark: Position::ORIGIN,
            progress: parts::Progress::default(),
        });
        self.requests.len() - 1
    }

    pub fn begin_try(&mut self, request: usize) -> TryId {
        let Request { role, began, ref mut tries, .. } = self.requests[request];
        let (is_first, sent) = (tries.is_empty(), Vec::new());
        tries.push(Transcript {
            role,
            began,
            is_first,
            sent,
            messages: 0,
            is_canceled: false,
            is_cut_off: false,
            is_refused: false,
            has_failed: false,
            has_settled_id: false,
            cursor_began: None,
            unanswered: Vec::new(),
        });
        TryId { request, number: tries.len() - 1 }
    }

    pub fn send(&mut self, attempt: TryId, steps: &[Step], is_canceled: bool) {
        let text = steps.iter().map(Step::text).collect::<Vec<_>>().join("; ");
        self.dialogue.push(format!("{attempt} as {:?}: {text}", self.transcript(attempt).role));
        let (known, transcript) = (self.known, self.transcript_mut(attempt));
        transcript.sent.extend(steps.iter().cloned().map(|step| Sent::new(step, known)));
        transcript.messages += 1;
        transcript.is_canceled &= matches!(steps[0], Step::CopyData(..));
        transcript.is_canceled |= is_canceled;
        if self.requests[attempt.request].has_rows_before_stored_error(steps) {
            self.exposed_repeats.insert(attempt.request);
        }
    }

    /// Whether a repeat waits for rows, and then for an error that its committed try went on from.
    /// If the rows cannot leave, that error is at hand, and must not take their place.
    pub fn awaits_rows_before_stored_error(&self) -> bool {
        !self.exposed_repeats.is_empty()
    }

    pub(super) fn committed(&mut self, entry: &Entry<'_>) {
        let (position, label) = (entry.header.position, entry.body.label);
        self.known.commit = position;
        if let Some(write) = entry.body.writes().find(|write| write.key == key::HORIZON) {
            self.horizon = key::horizon_from(write.value).expect("a horizon decodes");
            self.timeline.horizons.insert(position, self.horizon);
        }
        let Ok(request) = Actor::decode(label.actor).person.parse() else { return };
        let attempt = TryId { request, number: label.reason.parse().unwrap_or(0) };
        let is_outcome = !label.request_id.is_empty();
        if is_outcome {
            self.requests[request].outcomes.insert(label.request_id.into(), position);
        }
        if entry.body.writes().all(|write| spaces::REQUESTS.range().contains(write.key)) {
            return self.settle(attempt, is_outcome, position);
        }
        match self.requests[request].is_in_parts() {
            true => self.apply_part(request, entry),
            false => self.apply(attempt, position),
        }
        .unwrap_or_else(|wrong| panic!("{attempt} committed at {position}, but {wrong}"));
    }

    fn apply(&mut self, attempt: TryId, position: Position) -> Result<(), String> {
        self.dialogue.push(format!("{attempt} has committed at {position}"));
        if self
            .transcript(attempt)
            .has(|step| matches!(step, Step::Alter(..) | Step::SetPolicy(..)))
        {
            self.schema_changed = position;
        }
        let (request, transcript) = (&self.requests[attempt.request], self.transcript(attempt));
        let is_given_up =
            request.tries.iter().any(|it| it.has_failed && it.id() == transcript.id());
        match request.written {
            Some(_) if transcript.builds_index() => return Ok(()),
            Some((first, _)) => return Err(format!("the request had done so at {first}")),
            None if request.has_failed || is_given_up || transcript.is_refused => {
                return Err("its client had been told that it failed".into());
            }
            None if transcript.ending().is_none() || transcript.is_cut_off => {
                return Err("it had not asked to".into());
            }
            None => {}
        }
        let at = position.previous();
        let tables = transcript.replay(&self.timeline, at)?;
        transcript.check_meanings(&self.timeline, at)?;
        transcript.check_locks(Step::locks, &self.timeline, at)?;
        self.timeline.push(position, tables);
        self.requests[attempt.request].written = Some((position, attempt.number));
        self.check_table_locks(attempt.request, position)
    }

    /// Without faults, a table's lock outlasts any pause of its client. So no other request writes
    /// that table meanwhile, whether or not the holder goes on to commit.
    fn check_table_locks(&self, writer: usize, position: Position) -> Result<(), String> {
        let others =
            self.requests.iter().enumerate().filter(|it| it.0 != writer && !self.has_faults);
        let mut idle =
            others.flat_map(|(_, request)| request.tries.first()).filter(|it| it.is_idle());
        idle.try_for_each(|holder| {
            holder.check_locks(|step| matches!(step, Step::LockTable(_)), &self.timeline, position)
        })
    }
}
