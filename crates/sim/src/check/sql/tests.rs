//! The checks themselves: which histories they accept, and which they do not.

use std::time::Duration;

use daybook_format::{Position, Time};

use super::tables::Tables;
use super::{Ledger, TryId, Wait};
use crate::sql::Sql;
use crate::sql::step::{Change, Name, Query, Role, Step, When, Write};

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
