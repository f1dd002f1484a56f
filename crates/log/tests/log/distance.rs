//! Receivers that are so far away that much commits during each round trip.

use std::time::Duration;

use daybook_format::Position;
use daybook_format::protocol::{Answer, FromLog, Query, ToLog};
use daybook_log::{ClientId, Effect, Input, Sizes};

use crate::cluster::Cluster;

/// The clients write more than is near in each round trip.
fn busy_cluster() -> Cluster {
    let mut cluster = Cluster::running_with(3, 1, Sizes { near_bytes: 512, ..Sizes::default() });
    cluster.run(2000);
    cluster
}

#[test]
fn a_distant_replica_that_has_rebooted_counts_again_and_follows_closely_under_load() {
    let mut cluster = busy_cluster();
    let [leader, far, ..] = cluster.cast();
    cluster.cut_power(far);
    cluster.machines[far].distance_ms = 100;
    cluster.run(1000);
    cluster.start(far);
    cluster.until("it counts", 4000, |it| it.status(far).confirmed);
    cluster.run(2000);
    for _ in 0..20 {
        let last = cluster.status(leader).last;
        cluster.run(110);
        assert!(cluster.status(far).last >= last);
    }
}

#[test]
fn a_projection_is_fed_once_it_is_as_near_as_a_fetch_can_bring_it() {
    for (round_trip_ms, is_fed) in [(1, false), (200, true)] {
        let mut cluster = busy_cluster();
        let (after, round_trip) =
            (cluster.history.tip().position, Duration::from_millis(round_trip_ms));
        cluster.run(500);
        cluster.send(0, ToLog::Follow { feed: 1, after, round_trip });
        cluster.run(5);
        assert_eq!(matches!(cluster.heard[0], FromLog::Feed { .. }), is_fed);
    }
}

#[test]
fn a_leader_puts_little_of_a_backlog_in_the_way_of_its_answers() {
    let mut cluster = busy_cluster();
    let (after, round_trip) = (cluster.history.tip().position, Duration::ZERO);
    cluster.send(cluster.leader().unwrap(), ToLog::Follow { feed: 1, after, round_trip });
    cluster.run(900);
    let fed_bytes = |message: &FromLog| match message {
        FromLog::Feed { stretch, .. } => stretch.entries.len_bytes(),
        _ => 0,
    };
    assert!((512..1024).contains(&cluster.heard.iter().map(fed_bytes).sum::<usize>()));
    assert!(matches!(cluster.heard.last(), Some(FromLog::Far { .. })));
}

/// Such work makes the driver put off elections.
#[test]
fn answering_a_query_is_not_work_on_a_large_entry() {
    let mut cluster = busy_cluster();
    let query = Query::Entries { after: Position::ORIGIN, last: Position::ORIGIN.plus(20) };
    cluster.send(0, ToLog::Query { ask: 1, query });
    cluster.run(10);
    let message = cluster.heard.remove(0);
    assert!(matches!(message, FromLog::Answer { answer: Answer::Entries(_), .. }));
    assert_eq!(Effect::SendClient { to: ClientId(0), message }.work_bytes(), 0);
}

#[test]
fn long_messages_excuse_a_slow_leader_only_until_its_link_has_stayed_full() {
    for (lull_ms, is_replaced) in [(0, true), (400, false)] {
        let mut cluster = Cluster::running_with(3, 1, Sizes::default());
        cluster.run(3000);
        let [leader, a, b, ..] = cluster.cast();
        let (id, began) = (cluster.machines[leader].id, cluster.now_ms);
        cluster.machines[leader].distance_ms = 30;
        while cluster.leader() == Some(leader) && cluster.now_ms < began + 5000 {
            [a, b].iter().for_each(|&it| cluster.give(it, Input::PeerSending(id, 300_000)));
            cluster.run(20 + lull_ms);
        }
        assert_eq!(cluster.leader() != Some(leader), is_replaced);
        assert!(cluster.now_ms >= began + 2000);
    }
}
