//! The times that entries get, under wrong clocks and late messages.

use daybook_format::protocol::ToLog;
use daybook_format::{Op, Refusal, Space, Timestamp, key};
use daybook_log::{Input, Sizes, Trouble};

use crate::cluster::{Cluster, EPOCH_MICROS};
use crate::proposals::{full_key, start, writing};

const HOUR_MICROS: i64 = 3_600_000_000;

fn true_time(cluster: &Cluster) -> i64 {
    EPOCH_MICROS + cluster.now_ms as i64 * 1000
}

#[test]
fn a_leaders_wrong_clock_does_not_move_entry_times() {
    let mut cluster = Cluster::running(5, 7);
    let [leader, follower, ..] = cluster.cast();
    for skew_micros in [1 << 48, -1 << 48] {
        cluster.machines[leader].skew_micros = skew_micros;
        cluster.machines[follower].skew_micros = skew_micros;
        cluster.run(1000);
        let Timestamp(time) = cluster.history.time;
        assert!((time - EPOCH_MICROS - cluster.now_ms as i64 * 1000).abs() < 200_000);
    }
}

#[test]
fn late_replies_do_not_date_an_entry_before_its_request() {
    let mut cluster = Cluster::running(5, 8);
    let leader = cluster.leader().unwrap();
    cluster.is_writing = false;
    cluster.tap = Some((leader, Vec::new()));
    cluster.run(500);
    let (_, replies) = cluster.tap.take().unwrap();
    cluster.run(1000);

    let asked = Timestamp(EPOCH_MICROS + cluster.now_ms as i64 * 1000);
    for (from, message) in replies {
        cluster.give(leader, Input::Peer { from, message });
    }
    cluster.send(leader, ToLog::AskMark { after: cluster.history.time });
    cluster.run(100);
    assert!(cluster.history.time >= asked, "{:?} is before {asked:?}", cluster.history.time);
}

#[test]
fn two_clocks_that_differ_refuse_writes_until_a_third_decides() {
    for (is_leaders, skew_micros) in
        [(false, -HOUR_MICROS), (true, -HOUR_MICROS), (true, HOUR_MICROS)]
    {
        let (cluster, script) = &mut start(Sizes::default());
        let (leader, follower, third) =
            (script.leader, (script.leader + 1) % 3, (script.leader + 2) % 3);
        cluster.kill(third);
        cluster.run(31_000);
        cluster.machines[if is_leaders { leader } else { follower }].skew_micros = skew_micros;
        cluster.run(200);
        let write = writing(Op::Insert, &full_key(b"rx"), b"", script.link);
        assert_eq!(script.propose(cluster, write.clone()), Err(Refusal::Busy));
        assert_eq!(cluster.status(leader).troubles, [Trouble::ClocksDisagree]);
        let last = cluster.history.time;
        script.propose(cluster, writing(Op::Insert, key::VERSION, &[4], script.link)).unwrap();
        let record = [&Space::READ_LOG.prefix()[..], b"batch"].concat();
        script.propose(cluster, writing(Op::Insert, &record, b"", script.link)).unwrap();
        assert_eq!(cluster.history.time, last);

        cluster.start(third);
        cluster.run(1000);
        let sent = true_time(cluster);
        script.propose(cluster, write).unwrap();
        assert!((cluster.history.time.0 - sent).abs() <= 110_000);
        assert_eq!(cluster.status(leader).troubles, []);
    }
}

#[test]
fn a_leader_says_that_the_last_entry_is_dated_in_the_future() {
    let (cluster, script) = &mut start(Sizes::default());
    for skew_micros in [HOUR_MICROS, 0] {
        cluster.machines.iter_mut().for_each(|machine| machine.skew_micros = skew_micros);
        cluster.run(200);
        script.put(cluster, b"rx", b"");
    }
    assert_eq!(cluster.status(script.leader).troubles, [Trouble::DatedAhead { seconds: 3599 }]);
}

#[test]
fn a_leader_that_cannot_date_entries_gives_way_to_a_replica_that_can() {
    let (cluster, script) = &mut start(Sizes::default());
    let (leader, middle, far) = (script.leader, (script.leader + 1) % 3, (script.leader + 2) % 3);
    for (machine, sides) in [(leader, 1), (middle, 3), (far, 2)] {
        cluster.machines[machine].sides = sides;
    }
    cluster.machines[leader].skew_micros = HOUR_MICROS;
    cluster.until("it hands over", 7000, |it| it.leader() == Some(middle));
    cluster.run(10_000);
    assert_eq!(cluster.leader(), Some(middle));
    assert_eq!(cluster.status(middle).troubles, []);
}
