use bytes::Bytes;
use daybook_format::queue::{Claim, Grant, Note};
use daybook_format::{ProjectionId, Proposals, Reads};

use super::*;

const PROCESS: u64 = 7;
const OPENED_AT: Position = Position::new(10);

fn apply(link: &mut Link, position: u64, term: u64, kind: Kind) {
    let (position, term, mut settled) = (Position::new(position), Term(term), Vec::new());
    link.applied(&Header { position, term, time: Timestamp(0), kind }, &mut settled);
    settled.into_iter().for_each(|(waiter, verdict)| waiter.answer(verdict));
}

fn opened() -> Link {
    let mut link = Link::new(&Config::new(ProjectionId(0), 3, Vec::new(), PROCESS));
    apply(&mut link, OPENED_AT.get(), 2, Kind::Link(LinkName { process: PROCESS, count: 1 }));
    link
}

fn queue(link: &mut Link) -> Reply<Verdict> {
    let (snapshot, reads, rebases) = (OPENED_AT, Reads::default(), Vec::new());
    let body = Bytes::new();
    link.propose(
        Proposal { sequence: 0, snapshot, place: None, reads, rebases, body },
        Ack::OnApply,
        Time(100),
    )
}

fn send(link: &mut Link) -> Reply<Verdict> {
    let reply = queue(link);
    link.flush(Time(0), drop);
    reply
}

fn verdict(reply: &mut Reply<Verdict>) -> Option<Verdict> {
    reply.try_recv().expect("a proposal is always answered")
}

#[test]
fn an_applied_proposal_commits_and_those_that_it_overtook_are_lost() {
    let mut link = opened();
    let mut replies = [(); 3].map(|()| send(&mut link));
    apply(&mut link, 11, 2, Kind::Transaction { link: OPENED_AT, sequence: 2 });
    let expected =
        [Some(Verdict::Lost), Some(Verdict::Committed(Position::new(11), Timestamp(0))), None];
    assert_eq!(replies.each_mut().map(verdict), expected);
}

#[test]
fn news_of_a_later_term_settles_nothing_until_an_entry_of_it_is_applied() {
    let mut link = opened();
    let mut reply = send(&mut link);
    link.leader_changed(Term(3));
    assert_eq!(verdict(&mut reply), None);
    apply(&mut link, 11, 3, Kind::Mark);
    assert_eq!(verdict(&mut reply), Some(Verdict::Lost));
}

#[test]
fn at_the_deadline_only_what_was_sent_is_unknown() {
    let mut link = opened();
    let mut replies = [send(&mut link), queue(&mut link)];
    link.expire(Time(100), None);
    assert_eq!(replies.each_mut().map(verdict), [Some(Verdict::Unknown), Some(Verdict::Lost)]);
}

#[test]
fn skipping_entries_leaves_what_was_sent_unknown() {
    let mut link = opened();
    let mut reply = send(&mut link);
    link.skipped_entries();
    assert_eq!(verdict(&mut reply), Some(Verdict::Unknown));
}

#[test]
fn a_refusal_on_another_link_is_ignored() {
    let mut link = opened();
    let mut reply = send(&mut link);
    link.refused(OPENED_AT.previous(), 1, Refusal::Busy);
    assert_eq!(verdict(&mut reply), None);
}

#[test]
fn the_next_link_is_taken_even_if_it_opens_before_the_last_is_given_up() {
    let mut link = opened();
    let mut old = send(&mut link);
    let ToLog::OpenLink(next) = link.open_next() else { panic!("it asks for a link") };
    apply(&mut link, 11, 2, Kind::Link(next));
    assert_eq!(verdict(&mut old), Some(Verdict::Lost));
    let mut new = send(&mut link);
    apply(&mut link, 12, 2, Kind::Transaction { link: Position::new(11), sequence: 2 });
    assert_eq!(verdict(&mut new), Some(Verdict::Committed(Position::new(12), Timestamp(0))));
}

#[test]
fn only_places_with_locks_outlast_a_term() {
    let mut link = opened();
    let places = [true, false].map(|is_lock| {
        let (place, (spans, lease, applied)) = (link.places().open(), Default::default());
        let claim = Claim { spans, lease, applied, wants_rows: false, may_wait: true, is_lock };
        let _reply = link.places().claim(place, claim, Time(100));
        link.heard_of_place(OPENED_AT, place, News { step: 0, answer: Ok(Grant::default()) });
        place
    });
    apply(&mut link, 11, 3, Kind::Mark);
    assert_eq!(places.map(|place| link.places().is_live(place)), [true, false]);
}

#[test]
fn the_next_leader_is_told_of_a_lock_that_was_left_just_before_its_term() {
    for (waited_ms, is_told) in [(0, true), (1000, true), (3000, false)] {
        let mut link = opened();
        let (place, (spans, lease, applied)) = (link.places().open(), Default::default());
        let claim =
            Claim { spans, lease, applied, wants_rows: false, may_wait: true, is_lock: true };
        let _reply = link.places().claim(place, claim, Time(100));
        link.heard_of_place(OPENED_AT, place, News { step: 0, answer: Ok(Grant::default()) });
        link.places().leave(place);
        (0..=waited_ms).step_by(100).for_each(|ms| link.flush(Time(ms * 1000), drop));
        apply(&mut link, 11, 3, Kind::Mark);
        let expected = Vec::from_iter(is_told.then_some(Note::Leave { place }));
        assert_eq!(link.places().take_notes(), expected);
    }
}

fn long(link: &mut Link, place: Option<u64>) -> (Proposal, Reply<Verdict>) {
    let (reads, rebases) = Default::default();
    let body = (0..3 << 20).map(|at| (at % 251) as u8).collect();
    let proposal = Proposal { sequence: 1, snapshot: OPENED_AT, place, reads, rebases, body };
    (proposal.clone(), link.propose(proposal, Ack::OnApply, Time(100)))
}

/// Acknowledges parts for as long as they come. Returns their bytes, and the other messages.
fn take_parts(link: &mut Link) -> (Vec<u8>, Vec<ToLog>) {
    let (mut joined, mut others) = (Vec::new(), Vec::new());
    loop {
        let mut sent = Vec::new();
        link.flush(Time(0), |message| sent.push(message));
        if sent.is_empty() {
            return (joined, others);
        }
        for message in sent {
            let ToLog::SendAhead { link: at, part } = message else {
                others.push(message);
                continue;
            };
            assert_eq!(part.offset, joined.len());
            joined.extend(part.bytes.bytes());
            link.arrived(Time(0), at, part.number, part.offset..joined.len());
        }
    }
}

#[test]
fn a_long_proposal_is_not_overtaken_by_those_that_pass_it_and_keeps_its_place() {
    let mut link = opened();
    let place = link.places().open();
    let (proposal, mut reply) = long(&mut link, Some(place));
    link.places().leave(place);
    let _small = queue(&mut link);
    let (joined, others) = take_parts(&mut link);
    assert!(Proposals::of_pieces(joined.into()) == Proposals::of([&proposal]));
    let [ToLog::Propose { .. }, ToLog::ProposeAhead { sequence, .. }, ToLog::Queue { notes, .. }] =
        &others[..]
    else {
        panic!("{others:?}")
    };
    assert_eq!(notes[..], [Note::Leave { place }]);
    apply(&mut link, 11, 2, Kind::Transaction { link: OPENED_AT, sequence: 2 });
    assert_eq!(verdict(&mut reply), None);
    apply(&mut link, 12, 2, Kind::Transaction { link: OPENED_AT, sequence: *sequence });
    assert_eq!(verdict(&mut reply), Some(Verdict::Committed(Position::new(12), Timestamp(0))));
}

#[test]
fn a_new_leader_gets_every_part_and_a_proposal_that_is_still_on_its_way_is_not_in_doubt() {
    let mut link = opened();
    let (_, mut first) = long(&mut link, None);
    link.flush(Time(0), drop);
    link.arrived(Time(0), OPENED_AT, 1, 0..2000);
    apply(&mut link, 11, 3, Kind::Link(LinkName { process: PROCESS, count: 2 }));
    assert_eq!((verdict(&mut first), link.pending()), (Some(Verdict::Lost), 0));
    let (proposal, _reply) = long(&mut link, None);
    let proposal = Proposal { sequence: 2, ..proposal };
    assert!(Proposals::of_pieces(take_parts(&mut link).0.into()) == Proposals::of([&proposal]));

    let (_, mut late) = long(&mut link, None);
    link.flush(Time(0), drop);
    link.expire(Time(100), None);
    assert_eq!((verdict(&mut late), link.pending()), (Some(Verdict::Lost), 0));
}

#[test]
fn a_long_proposal_is_withdrawn_alone_and_only_until_the_leader_has_it() {
    let mut link = opened();
    let [mut early, mut late] = [(); 2].map(|()| long(&mut link, None).1);
    link.flush(Time(0), drop);
    link.withdraw(&early);
    assert_eq!(verdict(&mut early), Some(Verdict::Lost));
    assert!(matches!(take_parts(&mut link).1[..], [ToLog::ProposeAhead { number: 2, .. }]));
    link.withdraw(&late);
    assert_eq!((verdict(&mut late), link.pending()), (None, 1));
}
