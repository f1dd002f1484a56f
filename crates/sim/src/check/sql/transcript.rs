//! What one try sent and was told, and whether running it alone at some position explains that.

use std::rc::Rc;

use daybook_format::{Position, Time};

use super::refusals::is_modelled;
use super::replay::Replay;
use super::tables::{Answer, Table, TableId, Tables};
use super::timeline::Timeline;
use super::views::{BAD_CAST, BASE, Sight};
use crate::sql::step::{Change, Name, Query, Role, Step, TABLES, When, Write};
use crate::sql::views::{CHARTS, is_derived};

/// What all clients together know at one moment.
#[derive(Clone, Copy, Default)]
pub struct Known {
    pub commit: Position,
    /// A `REVOKE` has returned, so no projection goes by older privileges than these.
    pub access: Position,
    /// `advance_horizon` has returned, so no projection answers below this.
    pub horizon: Position,
}

pub struct Sent {
    pub step: Step,
    /// When it was sent.
    pub known: Known,
    /// With the commit point when it came.
    pub told: Option<(Answer, Position)>,
    /// Its error came after the first rows of a long result.
    pub is_cut_short: bool,
    /// Its error came so late that a result in that place would have been checked again.
    pub is_late: bool,
}

impl Sent {
    pub fn new(step: Step, known: Known) -> Self {
        Self { step, known, told: None, is_cut_short: false, is_late: false }
    }

    /// The tables whose rows its error may quote. Under a request id, a write's `YD003` may stand
    /// for a broken constraint whose record was late. A cancel may stand for the rows that had left before it.
    fn quoted(&self, code: &str, has_id: bool) -> Vec<Name> {
        match self.step {
            Step::Select(name, ..) if code == "57014" && self.is_cut_short => vec![name],
            _ if code == "23503" || code == "YD003" && has_id && self.step.writes() => {
                TABLES.into()
            }
            Step::Write(name, _)
            | Step::Alter(name, _)
            | Step::Restore(name, _)
            | Step::CopyData(name, _)
                if is_modelled(code) || code == "57014" && self.is_cut_short =>
            {
                vec![name]
            }
            _ => Vec::new(),
        }
    }
}

#[derive(PartialEq, Eq)]
pub enum ErrorInput {
    /// A denial names one of the tables that the role may not read.
    Denials(Vec<bool>),
    /// `None` in the middle of a swap of names.
    Rows(Option<Rc<Table>>),
}

pub struct Transcript {
    pub role: Role,
    /// When the request's first try began. A repeat may have that one's answers.
    pub began: Known,
    pub is_first: bool,
    pub sent: Vec<Sent>,
    pub messages: usize,
    /// When the message that opened its cursor was sent.
    pub cursor_began: Option<Time>,
    /// A cancel has followed its last message, or the start of the `COPY` that this ends.
    pub is_canceled: bool,
    /// Its connection dropped before it had asked to commit.
    pub is_cut_off: bool,
    /// Its client has been told that it wrote nothing.
    pub is_refused: bool,
    /// That was by an error which the tables decide, and the client has given up at it.
    pub has_failed: bool,
    /// It has given its id an outcome, and written nothing else.
    pub has_settled_id: bool,
    /// What was sent after the statement that got its last error. That may have run too.
    pub unanswered: Vec<Step>,
}

impl Transcript {
    pub fn has(&self, test: impl Fn(&Step) -> bool) -> bool {
        self.sent.iter().any(|sent| test(&sent.step))
    }

    pub fn id(&self) -> Option<&str> {
        self.sent.iter().find_map(|sent| match &sent.step {
            Step::SetLocal("daybook.request_id", id) => Some(id.as_str()),
            _ => None,
        })
    }

    /// Whether its last statement ran inside a savepoint. One outlasts `ROLLBACK TO`.
    pub fn is_in_savepoint(&self) -> bool {
        let count = |step| self.sent.iter().filter(|sent| sent.step == step).count();
        count(Step::Savepoint) > count(Step::Release) && count(Step::Commit) == 0
    }

    /// Such a statement may commit several entries.
    pub fn builds_index(&self) -> bool {
        self.has(|step| matches!(step, Step::Alter(_, Change::CreateIndex)))
    }

    /// The statement that ends the transaction, if that has been sent.
    pub fn ending(&self) -> Option<&Sent> {
        match self.sent.first()?.step {
            Step::Begin => self.sent.iter().find(|sent| sent.step == Step::Commit),
            _ => self.sent.last().filter(|last| !matches!(last.step, Step::CopyIn(_))),
        }
    }

    /// Whether its transaction is open, and all that it has sent has succeeded.
    pub fn is_idle(&self) -> bool {
        self.ending().is_none() && self.sent.iter().all(|it| matches!(it.told, Some((Ok(_), _))))
    }

    /// The tables that it leaves if it runs alone at `at`, or else why it cannot have run there.
    pub fn replay(&self, timeline: &Timeline, at: Position) -> Result<Tables, String> {
        self.replay_only(|_| true, timeline, at)
    }

    pub fn replay_only(
        &self,
        is_wanted: impl Fn(&Step) -> bool,
        timeline: &Timeline,
        at: Position,
    ) -> Result<Tables, String> {
        let mut replay = Replay::new(timeline, at, self.role);
        for sent in self.sent.iter().filter(|sent| is_wanted(&sent.step)) {
            let wrong = |what: &str| format!("at {at}, `{}` {what}", sent.step.text());
            if !self.is_withheld_late(sent, &mut replay, timeline) {
                self.check_access(sent, &replay.reads(&sent.step), timeline, at).map_err(wrong)?;
            }
            let told = sent.told.as_ref().map(|(answer, _)| answer);
            if matches!(told, Some(Err(code)) if !is_modelled(code)) {
                continue;
            }
            let is_right = |expected: &Answer| told.map_or(expected.is_ok(), |it| it == expected);
            let expected = match sent.step {
                Step::Select(name, ..) if is_derived(name) => {
                    let answers = self.sights(sent, timeline, at).into_iter().map(|sight| {
                        let own = std::mem::replace(&mut replay.sight, sight);
                        (replay.run(&sent.step), replay.sight = own).0
                    });
                    answers.max_by_key(is_right).expect("some privileges were in force")
                }
                _ => replay.run(&sent.step),
            };
            if !is_right(&expected) {
                return Err(wrong(&difference(&expected, told)));
            }
        }
        Ok(replay.tables)
    }

    /// Whether its denial may stand for something that was checked again after a second's wait: a
    /// result under a policy that has been altered, or an error, which may quote a row of any table.
    fn is_withheld_late(&self, sent: &Sent, replay: &mut Replay<'_>, timeline: &Timeline) -> bool {
        let Some((Err(code), now)) = &sent.told else { return false };
        if code != "42501" || !sent.is_late || self.role != Role::Clerk {
            return false;
        }
        let oldest = self.oldest_access(sent);
        let is_altered = timeline.has_altered_policy(oldest, *now);
        let has_lost = is_altered || timeline.has_revoked(oldest, *now, &[0, 1]);
        is_altered && sent.step.is_under_policy() || has_lost && replay.would_fail(&sent.step)
    }

    /// The privileges and policies that a query may have gone by: any in force while it ran.
    pub fn sights(&self, sent: &Sent, timeline: &Timeline, at: Position) -> Vec<Sight> {
        let oldest = match sent.step {
            // A repeat has its first try's answers, unless a policy has changed.
            Step::Select(name, ..) if !self.is_first && name != CHARTS => self.began.access,
            _ => self.oldest_access(sent),
        };
        let now = sent.told.as_ref().map_or(at, |told| at.max(told.1));
        let states = timeline.span(oldest, now).iter();
        let mut sights = Vec::from_iter(states.map(|(_, tables)| Sight::of(self.role, tables)));
        sights.dedup();
        sights
    }

    /// Whether it is a repeat that a policy may no longer show the first try's rows to.
    pub fn may_lose_charts(&self, timeline: &Timeline, now: Position) -> bool {
        !self.is_first
            && self.role == Role::Clerk
            && self.has(|step| matches!(step, Step::Select(CHARTS, ..)))
            && (timeline.has_moved_policy(self.began.commit, now)
                || timeline.has_expired_lookups(self.began.commit, now))
    }

    /// No statement goes by older privileges than those of this position.
    pub fn oldest_access(&self, Sent { step, known, .. }: &Sent) -> Position {
        let is_local = matches!(step, Step::Select(_, _, When::AsOf(_) | When::AtLeast(_)));
        if is_local { known.access } else { known.access.max(self.began.commit) }
    }

    /// Whether an answer that it has been given would be otherwise if it ran at `at`.
    pub fn is_changed_at(&self, timeline: &Timeline, at: Position) -> bool {
        let mut replay = Replay::new(timeline, at, self.role);
        self.answered().any(|(Sent { step, .. }, told)| {
            let is_denied = self.denials(&replay.reads(step), timeline.at(at)).contains(&true);
            match told {
                Err(code) if !is_modelled(code) => code == "42501" && !is_denied,
                told => is_denied || *told != replay.run(step),
            }
        })
    }

    /// What the text of each of its errors is made from, if it ran at `at`. The model knows only an
    /// error's code, but a transaction that runs again must get the whole error again.
    pub fn inputs_of_errors(&self, timeline: &Timeline, at: Position) -> Vec<ErrorInput> {
        let (mut replay, mut inputs) = (Replay::new(timeline, at, self.role), Vec::new());
        for (sent, told) in self.answered() {
            if let Err(code) = told {
                if code == "42501" {
                    let denials = self.denials(&replay.reads(&sent.step), timeline.at(at));
                    inputs.push(ErrorInput::Denials(denials));
                }
                if code == BAD_CAST {
                    inputs.push(ErrorInput::Denials(self.denials(&[BASE], timeline.at(at))));
                    inputs.push(ErrorInput::Rows(Some(replay.tables.with_id(BASE).clone().into())));
                }
                // The rows are its own, with cells that its earlier writes took from elsewhere.
                let quoted = sent
                    .quoted(code, self.id().is_some())
                    .into_iter()
                    .map(|name| replay.tables.get(name));
                inputs.extend(quoted.map(|table| ErrorInput::Rows(table.cloned())));
            }
            if !matches!(told, Err(code) if !is_modelled(code)) {
                _ = replay.run(&sent.step);
            }
        }
        inputs
    }

    fn answered(&self) -> impl Iterator<Item = (&Sent, &Answer)> {
        self.sent.iter().filter_map(|sent| Some((sent, &sent.told.as_ref()?.0)))
    }

    /// For each of these tables, whether its role may not read it.
    fn denials(&self, reads: &[TableId], tables: &Tables) -> Vec<bool> {
        let is_denied = |&id| self.role == Role::Clerk && !tables.with_id(id).clerk_may_read;
        reads.iter().map(is_denied).collect()
    }

    /// The rows of the cursor that it has opened, if it ran at `at`.
    pub fn cursor_at(&self, timeline: &Timeline, at: Position) -> Option<Answer> {
        let is_opened = |it: &Sent| matches!(it.step, Step::Declare { .. }) && it.told.is_some();
        let (place, mut replay) =
            (self.sent.iter().position(is_opened)?, Replay::new(timeline, at, self.role));
        self.sent[..=place].iter().for_each(|sent| _ = replay.run(&sent.step));
        Some(replay.run(&Step::Fetch(usize::MAX)))
    }

    pub fn has_answered(&self, test: impl Fn(&Step) -> bool) -> bool {
        self.sent.iter().any(|sent| test(&sent.step) && sent.told.is_some())
    }

    /// A statement goes by privileges that were in force at some time while it ran.
    fn check_access(
        &self,
        sent @ Sent { step, told, .. }: &Sent,
        reads: &[TableId],
        timeline: &Timeline,
        at: Position,
    ) -> Result<(), &'static str> {
        let allows = |tables: &Tables| !self.denials(reads, tables).contains(&true);
        let verdicts = |from, to| timeline.span(from, to).iter().map(|(_, tables)| allows(tables));
        let oldest = self.oldest_access(sent);
        // A repeat's rows of the feed are withheld for the loss of any table. So may be what a view
        // gave, which can quote a row of its table.
        let is_withheld = |now| match *step {
            Step::Select(CHARTS, ..) => self.may_lose_charts(timeline, now),
            Step::Select(_, Query::Feed(..) | Query::Through(_), _) => {
                !self.is_first && timeline.has_lacked_select(self.role, self.began.commit, now)
            }
            _ => false,
        };
        match told {
            None if !matches!(step, Step::Select(_, _, When::AsOf(_)))
                && !allows(timeline.at(at)) =>
            {
                Err("is not allowed")
            }
            // A repeat is still told what its first try did.
            Some((Ok(lines), _)) if !self.is_first && (lines.is_empty() || !step.shows_rows()) => {
                Ok(())
            }
            // An answer or a denial was judged up to `now` when it came. At a later position its
            // names may mean other tables.
            Some((Ok(_), now)) if !verdicts(oldest, at.max(*now)).any(|allows| allows) => {
                Err("was answered after REVOKE had returned")
            }
            Some((Err(code), now))
                if code == "42501"
                    && verdicts(self.began.access, at.max(*now)).all(|it| it)
                    && !is_withheld(*now) =>
            {
                Err("was denied to a role that had the privilege")
            }
            _ => Ok(()),
        }
    }

    /// Call if it commits on the state at `at`. An answered write must still mean what it did.
    pub fn check_meanings(&self, timeline: &Timeline, at: Position) -> Result<(), String> {
        for Sent { step, told, .. } in self.before_own_changes() {
            let (Step::Write(name, _) | Step::CopyIn(name), Some((Ok(_), then))) = (step, told)
            else {
                continue;
            };
            let is_by_place = matches!(step, Step::CopyIn(_) | Step::Write(_, Write::Insert(_)));
            let meaning = |tables: &Tables| {
                let table = tables.named(name);
                (table.id, is_by_place.then(|| table.defaults()))
            };
            let earlier = timeline.span(self.began.commit, *then);
            if earlier.iter().all(|(_, tables)| meaning(tables) != meaning(timeline.at(at))) {
                return Err(format!("`{}` was answered for another table or columns", step.text()));
            }
        }
        Ok(())
    }

    /// Likewise. Nobody else may have written what it was told that it had locked.
    pub fn check_locks(
        &self,
        is_wanted: impl Fn(&Step) -> bool,
        timeline: &Timeline,
        at: Position,
    ) -> Result<(), String> {
        for Sent { step, told, .. } in self.before_own_changes().filter(|it| is_wanted(&it.step)) {
            let (name, keys, then) = match (step, told) {
                (Step::LockTable(name), Some((Ok(_), then))) => (name, 0..=i64::MAX, *then),
                (Step::LockRow(name, id), Some((Ok(rows), then))) if !rows.is_empty() => {
                    (name, *id..=*id, *then)
                }
                _ => continue,
            };
            let versions = |at| {
                let rows = timeline.at(at).named(name).rows.range(keys.clone());
                rows.map(|(id, row)| (id, row.position))
            };
            // Schema changes wait for no lock, so the name may have passed to another table.
            let mut bearers =
                timeline.span(self.began.commit, at).iter().map(|it| it.1.named(name).id);
            let is_one_table = bearers.all(|id| id == timeline.at(at).named(name).id);
            if is_one_table && !versions(then).eq(versions(at)) {
                return Err(format!("another wrote after {then}, under `{}`", step.text()));
            }
        }
        Ok(())
    }

    /// The statements whose names mean what they do in the committed schema.
    fn before_own_changes(&self) -> impl Iterator<Item = &Sent> {
        self.sent.iter().take_while(|sent| !matches!(sent.step, Step::Alter(..)))
    }
}

/// Leaves out the lines with which both begin.
fn difference(expected: &Answer, told: Option<&Answer>) -> String {
    let (Ok(expected), Some(Ok(told))) = (expected, told) else {
        return format!("gives {expected:?}, not {told:?}");
    };
    let same = expected.iter().zip(told).take_while(|(ours, theirs)| ours == theirs).count();
    let [expected, told] = [expected, told].map(|it| Vec::from_iter(it[same..].iter().take(4)));
    format!("gives {expected:?}, not {told:?}, after {same} lines")
}
