//! The leader's queue for conflicts.

use std::time::Duration;

use daybook_format::probe::take_reached;
use daybook_format::protocol::{FromLog, ToLog};
use daybook_format::queue::{
    Access, Claim, Denial, Grant, GrantedRow, MAX_SPANS, News, Note, Span,
};
use daybook_format::{KeyRange, LinkName, Op, Position, Proposal, Refusal};
use daybook_log::{Input, Sizes};

use crate::cluster::Cluster;
use crate::proposals::{Script, full_key, start, writing};

/// A name that ends with a slash stands for all the keys that start with it.
fn claim(access: Access, names: &[&str]) -> Claim {
    let span = |name: &&str| {
        let range = if name.ends_with('/') { KeyRange::prefixed } else { KeyRange::single };
        Span { range: range(&full_key(name.as_bytes())), access }
    };
    Claim {
        spans: names.iter().map(span).collect(),
        lease: Duration::from_millis(200),
        applied: Position::ORIGIN,
        wants_rows: true,
        may_wait: true,
        is_lock: false,
    }
}

fn join(place: u64, access: Access, names: &[&str]) -> Note {
    Note::Join { place, step: 0, claim: claim(access, names) }
}

fn leave(place: u64) -> Note {
    Note::Leave { place }
}

/// Sends notes, and tells what the leader says in the next few milliseconds.
fn say(cluster: &mut Cluster, script: &Script, notes: impl Into<Vec<Note>>) -> String {
    cluster.heard.clear();
    cluster.send(script.leader, ToLog::Queue { link: script.link, notes: notes.into() });
    cluster.run(5);
    heard(cluster)
}

fn heard(cluster: &Cluster) -> String {
    let words = cluster.heard.iter().map(|message| match message {
        FromLog::Place { place, news, .. } => match &news.answer {
            Err(Denial::Taken(_)) => format!("{place}:taken"),
            Ok(_) => format!("{place}"),
            Err(denial) => format!("{place}:{denial:?}").to_lowercase(),
        },
        other => panic!("{other:?}"),
    });
    words.collect::<Vec<_>>().join(" ")
}

fn write(script: &Script, name: &str, place: Option<u64>) -> Proposal {
    Proposal { place, ..writing(Op::Update, &full_key(name.as_bytes()), b"new", script.link) }
}

#[test]
fn claims_that_conflict_are_granted_in_order_and_the_rest_together() {
    use Access::*;
    let (cluster, script) = &mut start(Sizes::default());
    let all = [Both, Write, Write, Read, Read, Both].into_iter().zip(1..);
    let notes: Vec<_> = all.map(|(access, place)| join(place, access, &["row"])).collect();
    assert_eq!(say(cluster, script, notes), "1");
    assert_eq!(say(cluster, script, [join(7, Both, &["else"])]), "7");
    assert_eq!(say(cluster, script, [leave(1)]), "2 3");
    assert!(script.propose(cluster, write(script, "row", None)).is_ok());
    assert_eq!(say(cluster, script, [leave(2), leave(3)]), "4 5");
    assert_eq!(
        script.propose(cluster, write(script, "row", None)),
        Err(Refusal::Held { write: 0 })
    );
    assert_eq!(say(cluster, script, [leave(4), leave(5)]), "6");
}

#[test]
fn a_range_waits_for_the_rows_in_it_and_is_not_overtaken() {
    let (cluster, script) = &mut start(Sizes::default());
    let names = ["rx/1", "rx/", "rx/2", "sx/1"].into_iter().zip(1..);
    let notes: Vec<_> = names.map(|(name, place)| join(place, Access::Both, &[name])).collect();
    assert_eq!(say(cluster, script, notes), "1 4");
    assert_eq!(say(cluster, script, [leave(1)]), "2");
    assert_eq!(
        script.propose(cluster, write(script, "rx/9", Some(4))),
        Err(Refusal::Held { write: 0 })
    );
    assert!(script.propose(cluster, write(script, "rx/9", Some(2))).is_ok());
    assert_eq!(say(cluster, script, [leave(2)]), "3");
}

#[test]
fn a_long_queue_for_one_row_does_not_hold_up_another() {
    let (cluster, script) = &mut start(Sizes::default());
    let notes =
        (1..=5000).map(|n| join(n, Access::Both, &[if n < 5000 { "busy" } else { "else" }]));
    assert_eq!(say(cluster, script, notes.collect::<Vec<_>>()), "1 5000");
}

#[test]
fn a_grant_carries_the_latest_updates_and_the_position_of_any_other_write() {
    let (cluster, script) = &mut start(Sizes::default());
    let after = script.put(cluster, b"inserted", b"");
    let position = script.propose(cluster, write(script, "updated", None)).unwrap();
    script.put(cluster, b"else", b"");
    say(cluster, script, [join(1, Access::Read, &["inserted", "updated", "untouched"])]);
    let rows = vec![GrantedRow { key: full_key(b"updated"), position, image: b"new"[..].into() }];
    let news = News { step: 0, answer: Ok(Grant { after, rows }) };
    assert_eq!(cluster.heard, [FromLog::Place { link: script.link, place: 1, news }]);
}

#[test]
fn a_holder_passes_waiters_but_is_denied_a_deadlock() {
    let (cluster, script) = &mut start(Sizes::default());
    let more = |place, step, name, may_wait| Note::Join {
        place,
        step,
        claim: Claim { may_wait, ..claim(Access::Both, &[name]) },
    };
    let first = [more(1, 0, "a", true), join(2, Access::Both, &["a", "b"]), more(3, 0, "c", true)];
    assert_eq!(say(cluster, script, first), "1 3");
    assert_eq!(say(cluster, script, [more(1, 1, "b", true)]), "1");
    assert_eq!(say(cluster, script, [more(1, 2, "c", false)]), "1:taken");
    assert_eq!(say(cluster, script, [more(1, 3, "c", true), more(3, 1, "a", true)]), "3:deadlock");
    assert_eq!(say(cluster, script, [leave(3)]), "1");
}

#[test]
fn a_place_ends_when_it_is_overdue_and_wanted_or_silent_and_never_comes_back() {
    let (cluster, script) = &mut start(Sizes::default());
    assert_eq!(say(cluster, script, [join(1, Access::Both, &["row"])]), "1");
    cluster.run(500);
    assert!(script.propose(cluster, write(script, "row", Some(1))).is_ok());
    say(cluster, script, [join(2, Access::Write, &["row"])]);
    cluster.run(20);
    assert_eq!(heard(cluster), "1:ended 2");
    assert_eq!(say(cluster, script, [join(1, Access::Both, &["else"])]), "1:ended");
    assert_eq!(script.propose(cluster, write(script, "else", Some(1))), Err(Refusal::Lapsed));

    cluster.run(800);
    assert_eq!(say(cluster, script, [Note::Keep { place: 2, awaited: Some(0) }]), "2");
    cluster.run(900);
    assert_eq!(heard(cluster), "2");
    cluster.run(200);
    assert_eq!(heard(cluster), "2 2:ended");
}

#[test]
fn a_lock_outlasts_a_brief_claim_beside_it_and_one_that_was_lost() {
    let (cluster, script) = &mut start(Sizes::default());
    let lease = Duration::from_secs(2);
    let lock = Claim { is_lock: true, lease, ..claim(Access::Both, &["a"]) };
    say(cluster, script, [Note::Join { place: 1, step: 0, claim: lock }]);
    let brief = Note::Join { place: 1, step: 1, claim: claim(Access::Write, &["a", "b"]) };
    let others = [join(2, Access::Both, &["b"]), join(3, Access::Read, &["a"])];
    assert_eq!(say(cluster, script, [&[brief][..], &others].concat()), "1");
    cluster.run(300);
    assert_eq!(heard(cluster), "1 2");
    assert_eq!(say(cluster, script, [Note::Keep { place: 1, awaited: Some(2) }]), "1:unheard");
    say(cluster, script, [leave(3)]);
    assert_eq!(script.propose(cluster, write(script, "a", None)), Err(Refusal::Held { write: 0 }));
    assert!(script.propose(cluster, write(script, "a", Some(1))).is_ok());
}

#[test]
fn a_place_outlasts_the_silence_that_a_large_proposal_causes() {
    let (cluster, script) = &mut start(Sizes::default());
    say(cluster, script, [join(1, Access::Both, &["row"])]);
    let silence = Duration::from_secs(2);
    cluster.send(script.leader, ToLog::AllowSilence { link: script.link, silence });
    cluster.run(2900);
    assert_eq!(heard(cluster), "1");
    cluster.run(200);
    assert_eq!(heard(cluster), "1 1:ended");
}

#[test]
fn a_place_is_not_silent_while_its_next_link_waits_to_commit() {
    let (cluster, script) = &mut start(Sizes::default());
    assert_eq!(say(cluster, script, [lock(1, 0, "row")]), "1");
    cluster.machines.iter_mut().for_each(|machine| machine.write_ms = 1500);
    let name = LinkName { process: 9, count: u64::MAX };
    cluster.send(script.leader, ToLog::OpenLink(name));
    let before = cluster.history.tip();
    cluster.run(100);
    cluster.machines.iter_mut().for_each(|machine| machine.write_ms = 1);
    assert!(cluster.until("the link commits", 2000, |it| it.history.tip() != before) > 1000);
    assert_eq!(heard(cluster), "1");
    cluster.run(900);
    assert_eq!(heard(cluster), "1");
    cluster.run(200);
    assert_eq!(heard(cluster), "1 1:ended");
}

/// A lock on 4,096 rows that no other `batch` has.
fn many(place: u64, step: u32, batch: u64) -> Note {
    let names: Vec<_> = (0..MAX_SPANS).map(|row| format!("{batch}-{row}")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    Note::Join { place, step, claim: Claim { is_lock: true, ..claim(Access::Both, &names) } }
}

#[test]
fn idle_locks_are_not_looked_at_until_they_are_wanted() {
    let (cluster, script) = &mut start(Sizes::default());
    assert_eq!(say(cluster, script, [many(1, 0, 1)]), "1");
    assert_eq!(say(cluster, script, [many(1, 1, 2)]), "1");
    cluster.run(300);
    take_reached();
    cluster.run(300);
    assert!(!take_reached().contains_key("log-lease-reviewed"));
    say(cluster, script, [join(2, Access::Write, &["2-7"])]);
    cluster.run(30);
    assert_eq!(heard(cluster), "1:ended 2");
    assert_eq!(take_reached().get("log-lease-reviewed"), Some(&1));
}

#[test]
fn a_full_queue_takes_small_claims_and_ends_idle_holders_for_large_ones() {
    let (cluster, script) = &mut start(Sizes::default());
    say(cluster, script, Vec::from_iter((1..=62).map(|place| many(place, 0, place))));
    assert_eq!(say(cluster, script, [many(30, 1, 63), many(30, 2, 64)]), "30");
    assert_eq!(say(cluster, script, [join(63, Access::Both, &["else"])]), "63");
    assert_eq!(say(cluster, script, [many(64, 0, 65)]), "64:ended");
    cluster.run(300);
    assert_eq!(say(cluster, script, [many(65, 0, 65)]), "30:ended 65");
    assert!(script.propose(cluster, write(script, "64-0", None)).is_ok());
    assert!(script.propose(cluster, write(script, "1-0", None)).is_err());
}

fn lock(place: u64, step: u32, name: &str) -> Note {
    let lease = Duration::from_millis(600);
    Note::Join {
        place,
        step,
        claim: Claim { is_lock: true, lease, ..claim(Access::Both, &[name]) },
    }
}

#[test]
fn locks_pass_to_an_heir_with_their_leases_and_are_lost_with_a_leader() {
    for is_planned in [true, false] {
        let (cluster, old) = &mut start(Sizes::default());
        let notes = [lock(1, 0, "a"), lock(2, 0, "b"), join(3, Access::Both, &["c"])];
        assert_eq!(say(cluster, old, notes), "1 2 3");
        cluster.run(300);
        match is_planned {
            true => cluster.give(old.leader, Input::HandOver),
            false => cluster.kill(old.leader),
        }
        cluster.until("another leads", 5000, |it| it.leader().is_some_and(|new| new != old.leader));
        let new = &mut Script::new(cluster);
        assert_eq!(new.propose(cluster, write(new, "c", Some(3))), Err(Refusal::Lapsed));
        if !is_planned {
            assert_eq!(new.propose(cluster, write(new, "a", Some(1))), Err(Refusal::Lapsed));
            continue;
        }
        assert_eq!(new.propose(cluster, write(new, "a", None)), Err(Refusal::Held { write: 0 }));
        assert!(new.propose(cluster, write(new, "a", Some(1))).is_ok());
        let notes = [Note::Keep { place: 2, awaited: None }, lock(4, 0, "b")];
        assert_eq!(say(cluster, new, notes), "");
        cluster.run(330);
        assert_eq!(heard(cluster), "2:ended 4");
    }
}

#[test]
fn an_heir_that_wakes_late_cannot_bring_back_a_lock_that_has_ended() {
    let (cluster, script) = &mut start(Sizes::default());
    assert_eq!(say(cluster, script, [lock(1, 0, "a"), lock(2, 0, "b")]), "1 2");
    let heir = cluster.cast()[1];
    cluster.machines[heir].is_paused = true;
    cluster.give(script.leader, Input::HandOverTo(cluster.machines[heir].id));
    cluster.run(700);
    assert_eq!(say(cluster, script, [lock(2, 1, "c")]), "2");
    say(cluster, script, [lock(3, 0, "a")]);
    cluster.run(20);
    assert_eq!(heard(cluster), "1:ended 3");
    cluster.machines[heir].is_paused = false;
    cluster.run(10);
    cluster.until("one leads", 5000, |it| it.leader().is_some());
    let new = &mut Script::new(cluster);
    assert_eq!(new.propose(cluster, write(new, "a", Some(1))), Err(Refusal::Lapsed));
}

#[test]
fn a_claim_that_may_not_wait_is_told_what_others_hold_or_await() {
    let (cluster, script) = &mut start(Sizes::default());
    let others = [lock(1, 0, "t/1"), join(2, Access::Both, &["t/1", "t/5"]), lock(3, 0, "u/1")];
    assert_eq!(say(cluster, script, others), "1 3");
    let claim = Claim { may_wait: false, ..claim(Access::Write, &["t/"]) };
    say(cluster, script, [Note::Join { place: 4, step: 0, claim }]);
    let taken = ["t/1", "t/5"].map(|name| KeyRange::single(&full_key(name.as_bytes())));
    let news = News { step: 0, answer: Err(Denial::Taken(taken.into())) };
    assert_eq!(cluster.heard, [FromLog::Place { link: script.link, place: 4, news }]);
}

#[test]
fn a_joined_span_ends_no_row_lock_unless_its_claim_names_the_row() {
    let cases = [
        ("t/1", &["t/"][..], "2:unheard"),
        ("t/1", &["t/", "t/2"], "2:unheard"),
        ("t/1", &["t/", "t/1"], "1:ended 2"),
        ("t/", &["t/"], "1:ended 2"),
    ];
    for (held, wanted, expected) in cases {
        let (cluster, script) = &mut start(Sizes::default());
        assert_eq!(say(cluster, script, [lock(1, 0, held), join(2, Access::Write, wanted)]), "1");
        cluster.heard.clear();
        cluster.run(700);
        assert_eq!(heard(cluster), expected, "{held} {wanted:?}");
    }
}

#[test]
fn a_scan_passes_a_lock_and_does_not_end_it_while_it_waits_for_another() {
    let (cluster, script) = &mut start(Sizes::default());
    assert_eq!(say(cluster, script, [lock(1, 0, "t/1"), join(2, Access::Read, &["t/"])]), "1 2");
    // It keeps its turn behind a lock that has yet to be granted.
    assert_eq!(
        say(cluster, script, [leave(2), lock(3, 0, "t/1"), join(4, Access::Read, &["t/"])]),
        ""
    );
    assert_eq!(say(cluster, script, [leave(1)]), "3 4");
    let behind_writer =
        [leave(4), join(5, Access::Write, &["t/2"]), join(6, Access::Read, &["t/"])];
    assert_eq!(say(cluster, script, behind_writer), "5");
    cluster.heard.clear();
    cluster.run(700);
    assert_eq!(heard(cluster), "5:ended 6");
}
