//! The horizon against holds, and following the log's clock.

use std::time::{Duration, SystemTime};

use daybook_catalog::{Catalog, CatalogCache, Change, genesis_after, spaces};
use daybook_format::destruction::{Destruction, Step, Terms};
use daybook_format::{Body, KeyRange, Label, Position, Timestamp, Tip};
use daybook_runtime::block_on;
use daybook_store::Reader;
use daybook_value::SqlState;

use crate::cluster::{Cluster, survives};

fn with_history() -> (Cluster, [Position; 2]) {
    let cluster = Cluster::with("CREATE TABLE t (a INT)");
    let positions = [(); 2].map(|()| {
        cluster.ok("INSERT INTO t VALUES (1)");
        cluster.latest().position()
    });
    (cluster, positions)
}

fn step(cluster: &Cluster, clock_error: Duration) -> Position {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap() + clock_error;
    let wall = Timestamp(wall.as_micros().try_into().unwrap());
    let writer = &cluster.nodes[0].writer;
    block_on(writer.step_retention(wall)).unwrap();
    if let Some(leftovers) = writer.find_leftovers().unwrap() {
        block_on(writer.delete_leftovers(leftovers)).unwrap();
    }
    cluster.latest().horizon()
}

fn step_until(cluster: &Cluster, wanted: Position) -> Position {
    let mut horizons = (0..1200).map(|_| {
        std::thread::sleep(Duration::from_millis(50));
        step(cluster, Duration::ZERO)
    });
    horizons.find(|&horizon| horizon >= wanted).expect("the horizon moves")
}

#[test]
fn the_horizon_and_what_protects_history_cannot_pass_each_other() {
    for protection in ["place_hold('case', EARLY)", "set_retention('1 day')"] {
        let (cluster, [early, late]) = with_history();
        let protect = format!("CALL daybook.{}", protection.replace("EARLY", &early.to_string()));
        assert!(!survives(&cluster, &format!("CALL daybook.advance_horizon({late})"), &protect));
        assert_eq!(cluster.latest().horizon(), Position::ORIGIN);
    }
    let (cluster, [early, late]) = with_history();
    let hold = format!("CALL daybook.place_hold('case', {early})");
    assert!(!survives(&cluster, &hold, &format!("CALL daybook.advance_horizon({late})")));
}

#[test]
fn the_horizon_follows_an_idle_log_s_clock_as_far_as_the_holds_allow() {
    let (cluster, [early, late]) = with_history();
    cluster.ok(&format!("CALL daybook.place_hold('case', {early})"));
    cluster.ok("CALL daybook.set_retention('10 milliseconds')");
    assert_eq!(step_until(&cluster, early), early);
    cluster.ok("CALL daybook.release_hold('case')");
    step_until(&cluster, late);
    assert_eq!(cluster.ok("SELECT count(*) FROM t"), "2");
}

#[test]
fn advancing_the_horizon_by_hand_does_not_hold_back_expiry() {
    let (cluster, [_, late]) = with_history();
    cluster.ok("CALL daybook.set_retention('10 milliseconds')");
    let mut horizons = (0..1200).map(|_| {
        std::thread::sleep(Duration::from_millis(50));
        cluster.ok("CALL daybook.advance_horizon(0)");
        step(&cluster, Duration::ZERO)
    });
    assert!(horizons.any(|horizon| horizon >= late));
}

#[test]
fn a_projection_s_wrong_clock_expires_nothing() {
    let (cluster, _) = with_history();
    let year = Duration::from_secs(365 * 86_400);
    assert_eq!(step(&cluster, year), Position::ORIGIN);
    cluster.ok("CALL daybook.set_retention('1 day')");
    assert_eq!(step(&cluster, year), Position::ORIGIN);
}

#[test]
fn a_dropped_table_s_keys_are_deleted_without_touching_its_past_or_other_tables() {
    let cluster = Cluster::with(
        "CREATE TABLE gone (id INT PRIMARY KEY, a INT UNIQUE); CREATE TABLE kept (a INT UNIQUE);
         INSERT INTO gone SELECT n, n FROM generate_series(1, 20000) n; INSERT INTO kept VALUES (1)",
    );
    let keys_at = |position| {
        let users = KeyRange { start: spaces::FIRST_USER.prefix().to_vec(), ..KeyRange::all() };
        let mut keys = cluster.latest().view().at(position).unwrap().scan(&users).unwrap();
        std::iter::from_fn(|| keys.next().unwrap().map(drop)).count()
    };
    let before = cluster.latest().position();
    cluster.ok("DROP TABLE gone");
    cluster.ok("CALL daybook.advance_horizon(1)");
    let positions = [(); 10].map(|()| {
        step(&cluster, Duration::ZERO);
        cluster.latest().position()
    });
    assert_eq!(positions[8], positions[9], "the work ends");
    assert_eq!((keys_at(before), keys_at(positions[9])), (40_002, 2));
    assert_eq!(cluster.checked_indexes("kept"), [true]);
}

#[test]
fn spaces_that_never_had_keys_are_not_swept() {
    let cluster = Cluster::with("CREATE TABLE t (a SERIAL, b SERIAL)");
    (0..50).for_each(|_| drop(cluster.ok("TRUNCATE t RESTART IDENTITY")));
    cluster.ok("CALL daybook.advance_horizon(1)");
    let before = cluster.latest().position();
    step(&cluster, Duration::ZERO);
    assert_eq!(cluster.latest().position(), before);
}

#[test]
fn no_space_is_given_out_whose_oid_would_wrap() {
    let cluster = Cluster::with("CREATE TABLE t (a SERIAL)");
    let old = CatalogCache::default().of(&cluster.latest()).unwrap();
    let mut worn = Catalog::clone(&old);
    while worn.new_space().0 < (1 << 24) - 2 {}
    let mut open = cluster.begin();
    for Change { key, value } in worn.changes_since(&old) {
        open.txn.put(key, value.unwrap()).unwrap();
    }
    open.try_commit().unwrap();
    cluster.ok("CREATE TABLE last (a INT)");
    for sql in ["CREATE TABLE u (a INT)", "CREATE INDEX ON t (a)", "TRUNCATE t RESTART IDENTITY"] {
        assert_eq!(cluster.refusal(sql), SqlState::PROGRAM_LIMIT_EXCEEDED);
    }
    cluster.ok("INSERT INTO t DEFAULT VALUES");
    cluster.ok("DROP TABLE last");
}

#[test]
fn one_role_cannot_take_the_last_spaces() {
    let cluster = Cluster::with("CREATE ROLE ann");
    cluster.ok("CREATE ROLE bob");
    cluster.ok("GRANT CREATE ON SCHEMA public TO ann, bob");
    let old = CatalogCache::default().of(&cluster.latest()).unwrap();
    let (mut worn, ann) = (Catalog::clone(&old), old.role_named("ann").unwrap().id);
    while worn.new_space().0 < 1 << 23 {}
    while worn.count_late_space(ann) < (1 << 20) - 1 {}
    let mut open = cluster.begin();
    for Change { key, value } in worn.changes_since(&old) {
        open.txn.put(key, value.unwrap()).unwrap();
    }
    open.try_commit().unwrap();
    let run = |role, sql| cluster.nodes[0].run(role, sql).map(drop).map_err(|error| error.code);
    assert_eq!(run("ann", "CREATE TABLE last (a INT)"), Ok(()));
    assert_eq!(run("ann", "CREATE TABLE more (a INT)"), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
    assert_eq!(run("bob", "CREATE TABLE more (a INT)"), Ok(()));
    assert_eq!(run("ann", "DROP TABLE last"), Ok(()));
}

#[test]
fn later_drops_are_swept_too_and_each_key_once() {
    let cluster = Cluster::with("CALL daybook.advance_horizon(1)");
    let names = ["a", "b", "c", "d"];
    for name in names {
        cluster.ok(&format!("CREATE TABLE {name} (n INT)"));
        cluster.ok(&format!("INSERT INTO {name} VALUES (1)"));
    }
    let users = KeyRange { start: spaces::FIRST_USER.prefix().to_vec(), ..KeyRange::all() };
    let writer = &cluster.nodes[0].writer;
    for (name, left) in [("c", 3), ("a", 2), ("b", 1), ("d", 0)] {
        cluster.ok(&format!("DROP TABLE {name}"));
        let [first, again] = [(); 2].map(|()| writer.find_leftovers().unwrap().unwrap());
        block_on(writer.delete_leftovers(first)).unwrap();
        let swept = cluster.latest().position();
        block_on(writer.delete_leftovers(again)).unwrap();
        assert_eq!(cluster.latest().position(), swept);
        assert!(writer.find_leftovers().unwrap().is_none());
        let mut keys = cluster.latest().scan(&users).unwrap();
        assert_eq!(std::iter::from_fn(|| keys.next().unwrap().map(drop)).count(), left);
    }
}

/// Another cluster's leftovers stand in for those that a faulty search would give.
#[test]
fn a_batch_with_one_key_of_a_live_table_deletes_nothing() {
    let tables = "CALL daybook.advance_horizon(1); CREATE TABLE a (n INT); CREATE TABLE b (n INT);
        INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); DROP TABLE a";
    let [cluster, other] = [(); 2].map(|()| Cluster::with(tables));
    other.ok("DROP TABLE b");
    while cluster.latest().position() < other.latest().position() {
        cluster.ok("INSERT INTO b VALUES (2)");
    }
    let leftovers = other.nodes[0].writer.find_leftovers().unwrap().unwrap();
    let before = cluster.latest().position();
    let refusal = block_on(cluster.nodes[0].writer.delete_leftovers(leftovers)).unwrap_err();
    assert!(refusal.to_string().contains("a table that is in use"), "{refusal}");
    assert_eq!(cluster.latest().position(), before);
}

#[test]
fn a_restored_cluster_expires_nothing_until_the_period_is_set_again() {
    let (cluster, [_, late]) = with_history();
    let set_period = "CALL daybook.set_retention('1 microsecond')";
    cluster.ok(set_period);
    let restore = genesis_after(cluster.latest().position(), "restored", &[]);
    let mut open = cluster.begin();
    for write in Body::decode(&restore).unwrap().writes() {
        open.txn.insert(write.key.to_vec(), write.value.to_vec()).unwrap();
    }
    open.try_commit().unwrap();
    cluster.ok("INSERT INTO t VALUES (1)");
    // A step waits until history is a second overdue.
    let overdue = || {
        std::thread::sleep(Duration::from_millis(1100));
        cluster.ok("INSERT INTO t VALUES (1)");
        step(&cluster, Duration::ZERO)
    };
    assert_eq!(overdue(), Position::ORIGIN);
    cluster.ok(set_period);
    assert!(overdue() >= late);
}

#[test]
fn an_entry_that_was_dated_in_the_future_expires_nothing() {
    const DAY: Duration = Duration::from_secs(86_400);
    let (cluster, [_, late]) = with_history();
    cluster.ok("CALL daybook.set_retention('1 hour')");
    cluster.running.set_clock_ahead(DAY);
    cluster.ok("INSERT INTO t VALUES (2)");
    cluster.running.set_clock_ahead(Duration::ZERO);
    assert_eq!(step(&cluster, DAY), Position::ORIGIN);
    let refusal = cluster.refusal(&format!("CALL daybook.advance_horizon({late})"));
    assert_eq!(refusal, daybook_value::SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
}

#[test]
fn an_open_destruction_keeps_the_horizon_until_it_ends() {
    let (cluster, [early, late]) = with_history();
    cluster.ok(&format!("CALL daybook.advance_horizon({early})"));
    let (older_than, reason, proposer) = Default::default();
    let mut record = Destruction {
        number: 1,
        tip: Tip { position: early, ..Tip::ORIGIN },
        time: Timestamp(1),
        terms: Terms { older_than, reason, proposer, wait_seconds: 0 },
        steps: Vec::new(),
    };
    let mut take = |step| {
        record.take(step);
        let terms = (Position::ORIGIN, Label::default(), Duration::from_secs(60));
        let put = cluster.nodes[0]
            .projection
            .transact(terms, |txn| txn.put(record.key(), record.encode()));
        block_on(put).unwrap().0.unwrap();
    };
    take(Step::Proposed);
    let refusal = cluster.run(&format!("CALL daybook.advance_horizon({late})")).unwrap_err();
    assert!(refusal.message.contains("destruction is open"), "{refusal}");
    cluster.ok("CALL daybook.set_retention('1 millisecond')");
    std::thread::sleep(Duration::from_millis(1100));
    assert_eq!(step(&cluster, Duration::ZERO), early);
    take(Step::Cancelled);
    step_until(&cluster, late);
}

#[test]
fn a_dropped_table_is_swept_before_the_first_horizon_if_a_period_is_set() {
    let (cluster, _) = with_history();
    cluster.ok("DROP TABLE t");
    let has_leftovers = || cluster.nodes[0].writer.find_leftovers().unwrap().is_some();
    assert!(!has_leftovers());
    cluster.ok("CALL daybook.set_retention('7 years')");
    assert!(has_leftovers());
}
