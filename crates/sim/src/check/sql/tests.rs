//! The checks themselves: which histories they accept, and which they do not.

use std::time::Duration;

use daybook_format::{Position, Time};

use super::tables::Tables;
use super::{Ledger, TryId, Wait};
use crate::sql::Sql;
use crate::sql::step::{Change, Name, Query, Role, Step, When, Write};
use crate::sql::views::{Policy, UTC};

const SWAP: [(Name, Name); 3] = [("a", "spare"), ("b", "a"), ("spare", "b")];

/// One open transaction, beside others that commit.
struct Story {
    ledger: Ledger,
    attempt: TryId,
}

impl Story {
    fn begin(role: Role, before: impl FnOnce(&mut Tables)) -> Self {
        let mut story = Self {
            ledger: Ledger::new(false, &Sql::default()),
            attempt: TryId { request: 0, number: 0 },
        };
        story.commit(before);
        let request = story.ledger.begin_request(role);
        story.ledger.begin_try(request);
        story.tell(Step::Begin, Ok("BEGIN"));
        story
    }

    fn commit(&mut self, change: impl FnOnce(&mut Tables)) {
        let Ledger { timeline, known, .. } = &mut self.ledger;
        let mut tables = timeline.at(known.commit).clone();
        change(&mut tables);
        known.commit = known.commit.next();
        timeline.push(known.commit, tables);
    }

    fn tell(&mut self, step: Step, answer: Result<&str, &str>) {
        self.ledger.send(self.attempt, &[step], false);
        let told = (answer.map(|it| vec![it.into()]).map_err(Into::into), self.ledger.commit());
        self.ledger.transcript_mut(self.attempt).sent.last_mut().unwrap().told = Some(told);
    }

    fn go_on_from(&mut self, step: Step, code: &str) {
        self.tell(Step::Savepoint, Ok("SAVEPOINT"));
        self.tell(step, Err(code));
        self.tell(Step::RollbackTo, Ok("ROLLBACK"));
    }

    fn may_conflict(&self) -> bool {
        let (lasted, limit) = (Duration::ZERO, Duration::MAX);
        let wait = Wait { projection: 0, began: Time(0), lasted, limit };
        self.ledger.has_cause("40001", &Step::Commit, self.attempt, wait)
    }
}

fn insert(table: Name, id: i64, n: i64) -> impl FnOnce(&mut Tables) {
    move |tables| _ = tables.write(table, Write::Insert([id, n, 10, 50])).unwrap()
}

fn revoke(table: Name) -> impl FnOnce(&mut Tables) {
    move |tables| _ = tables.alter(table, Change::Revoke)
}

#[test]
fn a_denial_conflicts_only_once_another_table_that_it_reads_is_denied() {
    let mut story = Story::begin(Role::Clerk, revoke("a"));
    story.go_on_from(Step::Restore("a", story.ledger.commit()), "42501");
    story.commit(insert("a", 1, 1));
    story.commit(insert("b", 1, 1));
    assert!(!story.may_conflict());
    story.commit(revoke("b"));
    assert!(story.may_conflict());
}

#[test]
fn a_broken_check_conflicts_only_once_a_cell_that_it_quotes_would_differ() {
    let mut story = Story::begin(Role::Admin, insert("a", 5, 0));
    story.tell(Step::Write("a", Write::Summarize(5)), Ok("UPDATE 1"));
    story.go_on_from(Step::Write("a", Write::Add { id: 5, amount: -1, returns: false }), "23514");
    story.commit(insert("b", 1, 0));
    assert!(!story.may_conflict());
    story.commit(insert("b", 2, 3));
    assert!(story.may_conflict());
}

#[test]
fn statements_that_have_no_answer_are_no_cause_of_a_conflict() {
    let mut story = Story::begin(Role::Admin, |_| {});
    story.tell(Step::Alter("a", Change::Rename("spare")), Ok("ALTER TABLE"));
    let rest = SWAP[1..].iter().map(|&(from, to)| Step::Alter(from, Change::Rename(to)));
    let rest = Vec::from_iter(rest.chain([Step::Write("a", Write::Delete(1))]));
    story.ledger.send(story.attempt, &rest, false);
    assert!(!story.may_conflict());
}

#[test]
fn only_a_late_result_is_withheld_for_a_policy_and_only_once_that_is_altered() {
    let stands = |is_late, change: fn(&mut Tables)| {
        let mut story = Story::begin(Role::Clerk, |_| {});
        story.commit(change);
        story.tell(Step::RaiseCharts(None), Err("42501"));
        let Story { mut ledger, attempt } = story;
        ledger.transcript_mut(attempt).sent[1].is_late = is_late;
        ledger.transcript(attempt).replay(&ledger.timeline, ledger.commit()).is_ok()
    };
    assert!(stands(true, |tables| tables.policy = Policy::Few));
    assert!(stands(true, |tables| tables.policy_zone = UTC));
    assert!(!stands(false, |tables| tables.policy = Policy::Few));
    assert!(!stands(true, |tables| insert("a", 1, 1)(tables)));
}

#[test]
fn a_late_denial_for_another_table_stands_only_for_an_error() {
    let stands = |is_late, id, change: fn(&mut Tables)| {
        let mut story = Story::begin(Role::Clerk, insert("a", 1, 1));
        story.commit(change);
        story.tell(Step::Write("a", Write::Insert([id, 1, 10, 50])), Err("42501"));
        let Story { mut ledger, attempt } = story;
        ledger.transcript_mut(attempt).sent[1].is_late = is_late;
        ledger.transcript(attempt).replay(&ledger.timeline, ledger.commit()).is_ok()
    };
    assert!(stands(true, 1, |tables| revoke("b")(tables)));
    assert!(!stands(false, 1, |tables| revoke("b")(tables)));
    assert!(!stands(true, 2, |tables| revoke("b")(tables)));
    assert!(!stands(true, 1, |_| {}));
}

#[test]
fn a_committed_result_is_in_doubt_only_if_it_is_late_and_its_own_table_is_denied() {
    let has_cause = |lasted, denied| {
        let mut story = Story::begin(Role::Clerk, |_| {});
        let step = Step::Write("a", Write::Add { id: 1, amount: 1, returns: true });
        story.ledger.send(story.attempt, &[step.clone(), Step::Commit], false);
        story.commit(|_| {});
        story.ledger.requests[0].written = Some((story.ledger.commit(), 0));
        story.commit(revoke(denied));
        let (lasted, limit) = (Duration::from_millis(lasted), Duration::MAX);
        let wait = Wait { projection: 0, began: Time(0), lasted, limit };
        story.ledger.has_cause("40003", &step, story.attempt, wait)
    };
    assert!(has_cause(1000, "a"));
    assert!(!has_cause(900, "a") && !has_cause(1000, "b"));
}

#[test]
fn a_denial_stands_where_its_name_means_another_table_that_is_denied() {
    let mut story = Story::begin(Role::Clerk, revoke("b"));
    story.go_on_from(Step::Select("b", Query::Sum, When::Now), "42501");
    let stands = |story: &Story, at| {
        let Story { ledger, attempt } = story;
        ledger.transcript(*attempt).replay(&ledger.timeline, Position::new(at)).is_ok()
    };
    story.commit(|tables| {
        SWAP.into_iter().for_each(|(from, to)| _ = tables.alter(from, Change::Rename(to)));
    });
    story.commit(revoke("b"));
    assert_eq!([1, 2, 3].map(|at| stands(&story, at)), [true, false, true]);
}
