//! What the leader and the feeds say to a projection.

use daybook_format::protocol::{Answer, FromLog, Query, ToLog};
use daybook_format::{
    KeyHash, KeyRange, LinkName, MAX_BODY_BYTES, Op, Position, Proposal, Reads, Refusal,
    SpeculativeRead, Write, key,
};
use daybook_log::Sizes;

use crate::client::{add_one, body, counter_row};
use crate::cluster::Cluster;
use crate::history::count_in;

/// The test's own link to the leader.
pub struct Script {
    pub leader: usize,
    pub link: Position,
    sequence: u64,
}

pub fn full_key(key: &[u8]) -> Vec<u8> {
    [b"\0\0\0\x02", key].concat()
}

pub fn writing(op: Op, key: &[u8], value: &[u8], snapshot: Position) -> Proposal {
    let body = body(&[Write { op, key, value }]);
    Proposal {
        sequence: 0,
        snapshot,
        place: None,
        reads: Reads::default(),
        rebases: Vec::new(),
        body,
    }
}

fn reading(keys: &[&[u8]], prefixes: &[&[u8]], snapshot: Position) -> Proposal {
    let reads = Reads {
        keys: keys.iter().map(|key| KeyHash::of(&full_key(key))).collect(),
        ranges: prefixes.iter().map(|prefix| KeyRange::prefixed(&full_key(prefix))).collect(),
        ..Reads::default()
    };
    Proposal { reads, ..writing(Op::Insert, &full_key(b"~"), b"", snapshot) }
}

impl Script {
    pub fn new(cluster: &mut Cluster) -> Self {
        let leader = cluster.leader().unwrap();
        cluster.send(leader, ToLog::OpenLink(LinkName { process: 9, count: cluster.now_ms }));
        cluster.run(20);
        Self { leader, link: cluster.history.tip().position, sequence: 0 }
    }

    fn send(&mut self, cluster: &mut Cluster, proposal: Proposal) {
        self.sequence += 1;
        let proposals = vec![Proposal { sequence: self.sequence, ..proposal }];
        cluster.send(
            self.leader,
            ToLog::Propose {
                link: self.link,
                proposals: daybook_format::Proposals::of(&proposals),
            },
        );
    }

    pub fn propose(
        &mut self,
        cluster: &mut Cluster,
        proposal: Proposal,
    ) -> Result<Position, Refusal> {
        let before = cluster.history.tip();
        cluster.heard.clear();
        self.send(cluster, proposal);
        cluster.until("it is judged", 100, |it| it.history.tip() != before || !it.heard.is_empty());
        match cluster.heard.pop() {
            None => Ok(cluster.history.tip().position),
            Some(FromLog::Refused { refusals, .. }) => Err(refusals[0].1),
            Some(other) => panic!("{other:?}"),
        }
    }

    pub fn put(&mut self, cluster: &mut Cluster, key: &[u8], value: &[u8]) -> Position {
        let snapshot = cluster.history.tip().position;
        self.propose(cluster, writing(Op::Insert, &full_key(key), value, snapshot)).unwrap()
    }
}

pub fn start(sizes: Sizes) -> (Cluster, Script) {
    let mut cluster = Cluster::quiet(3, 1, sizes);
    let script = Script::new(&mut cluster);
    (cluster, script)
}

#[test]
fn only_later_writes_to_what_was_read_conflict() {
    let (cluster, script) = &mut start(Sizes::default());
    let with = script.put(cluster, b"rx/88", b"");
    let (before, conflict) = (with.previous(), Err(Refusal::Conflict { with }));
    assert_eq!(script.propose(cluster, reading(&[b"rx/88"], &[], before)), conflict);
    assert_eq!(script.propose(cluster, reading(&[], &[b"a", b"rx/9", b"rx/"], before)), conflict);
    assert!(script.propose(cluster, reading(&[b"rx/8"], &[b"rx/9", b"rx/880"], before)).is_ok());
    assert!(script.propose(cluster, reading(&[b"rx/88"], &[b"rx/"], with)).is_ok());
    let reads = Reads { ranges: vec![KeyRange::all()], ..Reads::default() };
    let everything = script.propose(cluster, Proposal { reads, ..reading(&[], &[], with) });
    assert!(matches!(everything, Err(Refusal::Conflict { .. })));
}

#[test]
fn a_key_whose_hash_starts_with_zeros_conflicts_with_its_last_write() {
    // The integer 1934945756 in a cluster's first table.
    let key = b"\0\0\x01\0\xf3\x73\x54\xed\xdc";
    assert_eq!(KeyHash::of(key).get() >> 32, 0);
    let (cluster, script) = &mut start(Sizes::default());
    let reads = Reads { keys: vec![KeyHash::of(key)], ..Reads::default() };
    for _ in 0..6 {
        let before = cluster.history.tip().position;
        let update = Proposal { reads: reads.clone(), ..writing(Op::Update, key, b"", before) };
        let with = script.propose(cluster, update.clone()).unwrap();
        assert_eq!(script.propose(cluster, update), Err(Refusal::Conflict { with }));
    }
}

#[test]
fn keys_that_share_a_tag_miss_no_conflict() {
    for certifier_tag_bits in 0..3 {
        let sizes = Sizes { certifier_keys: 4, certifier_tag_bits, ..Sizes::default() };
        let (cluster, script) = &mut start(sizes);
        for step in 0..40u8 {
            let before = script.put(cluster, &[step % 7], b"").previous();
            script.put(cluster, &[step % 5], b"");
            let verdict = script.propose(cluster, reading(&[&[step % 7]], &[], before));
            assert!(matches!(verdict, Err(Refusal::Conflict { .. })), "{step}: {verdict:?}");
        }
    }
}

#[test]
fn a_row_that_need_only_exist_conflicts_with_its_delete_but_not_its_updates() {
    let (cluster, script) = &mut start(Sizes::default());
    let (parent, snapshot) = (full_key(b"parent"), script.put(cluster, b"parent", b"1"));
    let reads = Reads { live: vec![parent.clone()], ..Reads::default() };
    let child = Proposal { reads, ..reading(&[], &[], snapshot) };
    script.propose(cluster, writing(Op::Update, &parent, b"2", snapshot)).unwrap();
    assert!(script.propose(cluster, child.clone()).is_ok());
    let with = script.propose(cluster, writing(Op::Delete, &parent, b"2", snapshot)).unwrap();
    assert_eq!(script.propose(cluster, child), Err(Refusal::Conflict { with }));
}

#[test]
fn a_schema_change_conflicts_with_everything() {
    let (cluster, script) = &mut start(Sizes::default());
    let snapshot = script.link;
    let with = script.propose(cluster, writing(Op::Update, key::SCHEMA, b"", snapshot)).unwrap();
    assert_eq!(
        script.propose(cluster, reading(&[], &[], snapshot)),
        Err(Refusal::Conflict { with })
    );
}

#[test]
fn a_forgotten_write_is_too_old_and_never_missed() {
    let (cluster, script) = &mut start(Sizes::tiny());
    let snapshot = script.put(cluster, b"first", b"").previous();
    (0..2000u32).for_each(|key| _ = script.put(cluster, &key.to_be_bytes(), b""));
    for proposal in [
        reading(&[b"first"], &[], snapshot),
        reading(&[], &[b"first"], snapshot),
        reading(&[], &[], Position::ORIGIN),
    ] {
        let verdict = script.propose(cluster, proposal.clone());
        assert!(matches!(verdict, Err(Refusal::TooOld { oldest }) if oldest > proposal.snapshot));
    }
}

#[test]
fn a_large_proposal_is_checked_against_the_entries_once_their_keys_are_forgotten() {
    let (cluster, script) = &mut start(Sizes { certifier_keys: 4, ..Sizes::default() });
    let with = script.put(cluster, b"rx/1", b"");
    (0..20).for_each(|key| _ = script.put(cluster, &[key], &[0; 1000]));
    let (snapshot, large) = (script.link, writing(Op::Insert, &full_key(b"~"), &[0; 50_000], with));
    for (small, is_conflict) in [
        (reading(&[b"rx/1"], &[], snapshot), true),
        (reading(&[], &[b"rx/"], snapshot), true),
        (reading(&[b"rx/2"], &[b"sx/"], snapshot), false),
    ] {
        assert!(matches!(script.propose(cluster, small.clone()), Err(Refusal::TooOld { .. })));
        let verdict = script.propose(cluster, Proposal { body: large.body.clone(), ..small });
        assert_eq!(verdict.err(), is_conflict.then_some(Refusal::Conflict { with }));
    }
}

#[test]
fn updates_are_rebased_onto_uncommitted_rows_but_not_deleted_ones() {
    let (cluster, script) = &mut start(Sizes::default());
    let snapshot = script.put(cluster, b"row", &counter_row(0, 5));
    let update = writing(Op::Update, &full_key(b"row"), &counter_row(1, 5), snapshot);
    let update = Proposal { rebases: add_one(), ..update };
    (0..100).for_each(|_| script.send(cluster, update.clone()));
    cluster.run(20);
    let last = cluster.history.entry(snapshot.plus(100));
    assert_eq!(count_in(last.body.writes().next().unwrap().value), 100);

    let delete = writing(Op::Delete, &full_key(b"row"), &counter_row(100, 5), snapshot);
    let with = script.propose(cluster, delete).unwrap();
    assert_eq!(script.propose(cluster, update), Err(Refusal::Conflict { with }));
}

#[test]
fn bad_proposals_are_malformed() {
    let (cluster, script) = &mut start(Sizes::default());
    let sound = reading(&[], &[], script.link);
    for proposal in [
        Proposal { body: vec![9].into(), ..sound.clone() },
        Proposal { snapshot: Position::new(1 << 40), ..sound.clone() },
        Proposal { rebases: add_one(), ..sound.clone() },
        writing(Op::Insert, &full_key(b""), &vec![0; MAX_BODY_BYTES], script.link),
    ] {
        assert_eq!(script.propose(cluster, proposal), Err(Refusal::Malformed));
    }
}

#[test]
fn the_largest_entry_commits_and_survives_a_restart() {
    let (cluster, script) = &mut start(Sizes::default());
    let position = script.put(cluster, b"", &vec![7; MAX_BODY_BYTES - 20]);
    cluster.kill(script.leader);
    cluster.start(script.leader);
    cluster.until("it holds the entry", 1000, |it| it.status(script.leader).commit >= position);
    let stretch = cluster.replica(script.leader).entries(position.previous(), position).unwrap();
    assert_eq!(stretch.entries.chain(stretch.before), Ok(stretch.after));
}

#[test]
fn a_sequence_is_judged_once_and_a_new_link_ends_the_old() {
    let (cluster, script) = &mut start(Sizes::default());
    let last = script.put(cluster, b"key", b"");
    script.sequence -= 1;
    script.send(cluster, reading(&[], &[], last));
    cluster.run(20);
    assert_eq!((cluster.history.tip().position, &cluster.heard[..]), (last, &[][..]));

    Script::new(cluster);
    script.send(cluster, reading(&[], &[], last));
    cluster.run(20);
    assert_eq!(cluster.heard, [FromLog::LinkEnded { link: script.link }]);
}

#[test]
fn a_speculative_read_holds_only_if_it_is_the_latest_write_and_after_the_snapshot() {
    let (cluster, script) = &mut start(Sizes::default());
    let (key, snapshot) = (full_key(b"row"), script.put(cluster, b"row", b"1"));
    let speculation = |image: &'static [u8]| {
        let speculative = vec![SpeculativeRead { key: key.clone(), image: image.into() }];
        Proposal { reads: Reads { speculative, ..Reads::default() }, ..reading(&[], &[], snapshot) }
    };
    assert_eq!(
        script.propose(cluster, speculation(b"1")),
        Err(Refusal::Conflict { with: snapshot })
    );
    script.propose(cluster, writing(Op::Update, &key, b"2", snapshot)).unwrap();
    assert!(script.propose(cluster, speculation(b"2")).is_ok());
    let with = script.propose(cluster, writing(Op::Update, &key, b"3", snapshot)).unwrap();
    assert_eq!(script.propose(cluster, speculation(b"2")), Err(Refusal::Conflict { with }));
    let with = script.propose(cluster, writing(Op::Delete, &key, b"3", snapshot)).unwrap();
    assert_eq!(script.propose(cluster, speculation(b"3")), Err(Refusal::Conflict { with }));
}

#[test]
fn a_leader_that_cannot_commit_becomes_busy() {
    let (cluster, script) = &mut start(Sizes::tiny());
    cluster.split(&[script.leader]);
    let write = writing(Op::Insert, &full_key(b""), &[0; 1000], script.link);
    (0..20).for_each(|_| script.send(cluster, write.clone()));
    cluster.run(5);
    assert_eq!(script.propose(cluster, write), Err(Refusal::Busy));
}

#[test]
fn a_mark_is_appended_only_for_a_time_that_has_passed_unrecorded() {
    let (cluster, script) = &mut start(Sizes::default());
    let time = cluster.history.time;
    for after in [daybook_format::Timestamp(i64::MAX), time, time] {
        cluster.send(script.leader, ToLog::AskMark { after });
        cluster.run(20);
    }
    assert_eq!(cluster.history.tip().position, script.link.next());
    assert!(cluster.history.time > time);
}

#[test]
fn a_feed_stops_at_its_window_and_queries_reach_sealed_entries() {
    let (cluster, script) = &mut start(Sizes::tiny());
    let follow = ToLog::Follow {
        feed: 1,
        after: cluster.history.tip().position,
        round_trip: Default::default(),
    };
    let (mut fed_bytes, mut is_far, follower) = (0, false, cluster.cast()[1]);
    for key in 0..200u8 {
        cluster.send(follower, follow.clone());
        let snapshot = cluster.history.tip().position;
        script.send(cluster, writing(Op::Insert, &full_key(&[key]), &[key; 300], snapshot));
        cluster.run(20);
        for message in cluster.heard.drain(..) {
            match message {
                FromLog::Feed { stretch, .. } => fed_bytes += stretch.entries.len_bytes(),
                other => is_far |= matches!(other, FromLog::Far { .. }),
            }
        }
    }
    let window = Sizes::tiny().feed_window_bytes;
    assert!((window..window * 3 / 2).contains(&fed_bytes) && is_far, "{fed_bytes} bytes were fed");

    cluster.send(follower, ToLog::Unfollow { feed: 1 });
    let mut ask = |after, last| {
        let query = Query::Entries { after: Position::new(after), last: Position::new(last) };
        cluster.send(script.leader, ToLog::Query { ask: 1, query });
        cluster.run(20);
        match cluster.heard.pop() {
            Some(FromLog::Answer { answer: Answer::Entries(it), .. }) => {
                Some(it.entries.entries().count())
            }
            _ => None,
        }
    };
    assert_eq!([ask(0, 0), ask(7, 7), ask(7, 8), ask(7, 999)], [Some(0), Some(0), Some(1), None]);
}
