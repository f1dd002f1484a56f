//! Transactions that the leader cannot rebase, racing for one row. Every session is on the test's
//! thread, so that it can tell that they met in groups.

use std::time::Duration;

use daybook_format::probe::take_reached;
use daybook_session::{Options, Session};
use tokio::task::JoinSet;

use crate::{Cluster, say};

const CLIENTS: usize = 32;
const ROUNDS: usize = 10;
const ALL: usize = CLIENTS * ROUNDS;
const SCHEMA: &str =
    "CREATE TABLE t (k INT PRIMARY KEY, n INT CHECK (n >= 0), x BIGINT, list TEXT);
    CREATE UNIQUE INDEX ON t (x); CREATE VIEW stamped AS SELECT k, n, _position AS at FROM t;
    CREATE TABLE seen (number INT PRIMARY KEY); INSERT INTO t VALUES (1, 0, 1, '')";

/// A transaction's number, what it was told, and at which position.
struct Told {
    number: usize,
    lines: Vec<String>,
    position: u64,
}

async fn start() -> (Cluster, Session) {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(1));
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    (cluster, admin)
}

/// Runs `script(number)` for every number, and sorts the answers by position.
async fn race(cluster: &Cluster, script: fn(usize) -> String) -> Vec<Told> {
    race_to(cluster, "speculative-read", script).await
}

async fn race_to(cluster: &Cluster, probe: &str, script: fn(usize) -> String) -> Vec<Told> {
    let mut sessions = Vec::new();
    for client in 0..CLIENTS {
        sessions.push(cluster.session(client, "admin").await);
    }
    let mut clients = JoinSet::new();
    for (client, mut session) in sessions.into_iter().enumerate() {
        clients.spawn(async move {
            let mut told = Vec::new();
            for number in (client..ALL).step_by(CLIENTS) {
                let lines = say(&mut session, &script(number)).await;
                let position = session.position().unwrap_or_default().get();
                told.push(Told { number, lines, position });
            }
            told
        });
    }
    let mut told: Vec<_> = clients.join_all().await.into_iter().flatten().collect();
    told.sort_by_key(|told| told.position);
    assert!(take_reached().contains_key(probe), "no group formed");
    told
}

#[tokio::test]
async fn updates_that_do_not_commute_take_effect_in_the_order_of_their_positions() {
    let (cluster, mut admin) = start().await;
    let told = race(&cluster, |number| {
        let returning = "RETURNING x, _position";
        match number % 3 {
            0 => format!("UPDATE t SET x = (x * 3 + {number}) % 1000003 WHERE k = 1 {returning}"),
            1 => format!("UPDATE t SET list = list || ' {number}' WHERE k = 1 {returning}"),
            _ => format!(
                "INSERT INTO t VALUES (1, {number}) ON CONFLICT (k)
                 DO UPDATE SET x = t.x / 2 + excluded.n {returning}"
            ),
        }
    });
    let (mut x, mut list) = (1, String::new());
    for Told { number, lines, position } in told.await {
        match number % 3 {
            0 => x = (x * 3 + number) % 1_000_003,
            1 => list += &format!(" {number}"),
            _ => x = x / 2 + number,
        }
        assert_eq!(lines, [format!("| {x} | {position}")]);
    }
    let by_index = format!("SELECT x, list FROM t WHERE x = {x}");
    assert_eq!(say(&mut admin, &by_index).await, [format!("| {x} | {list}")]);
}

#[tokio::test]
async fn a_rows_stamp_is_never_speculative() {
    let (cluster, mut admin) = start().await;
    let mut before = admin.position().unwrap().get();
    let told = race(&cluster, |number| {
        let update = "UPDATE t SET n = n + 1, list = list || '' WHERE k = 1";
        match number % 4 {
            0 => format!("SELECT _position FROM t WHERE k = 1; {update}"),
            1 => format!("SELECT at FROM stamped WHERE k = 1; {update}"),
            2 => {
                "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1, x = t._position
                  RETURNING x"
                    .into()
            }
            _ => "UPDATE t SET n = n + 1, x = _position WHERE k = 1 RETURNING x".into(),
        }
    });
    for Told { lines, position, .. } in told.await {
        assert_eq!(lines[0], format!("| {before}"));
        before = position;
    }
    assert_eq!(say(&mut admin, "SELECT n FROM t").await, [format!("| {ALL}")]);
}

#[tokio::test]
async fn errors_and_no_ops_in_a_group_are_true_of_committed_rows() {
    let (cluster, mut admin) = start().await;
    say(&mut admin, "UPDATE t SET n = 100").await;
    let told = race(&cluster, |number| {
        let guard = ["", "AND n > 0"][number % 2];
        format!("UPDATE t SET n = n - 1, x = x * 2 % 1000003 WHERE k = 1 {guard} RETURNING n")
    });
    let (taken, refused): (Vec<_>, Vec<_>) =
        told.await.into_iter().partition(|told| told.lines.concat().starts_with('|'));
    let left: Vec<_> = taken.iter().map(|told| told.lines.concat()).collect();
    assert_eq!(left, (0..100).rev().map(|n| format!("| {n}")).collect::<Vec<_>>());
    for Told { number, lines, position } in refused {
        assert_eq!(lines.concat(), ["error 23514", ""][number % 2]);
        assert!(number % 2 == 0 || position >= taken[99].position, "nothing was left too soon");
    }
}

#[tokio::test]
async fn a_member_that_fails_leaves_no_trace_in_those_after_it() {
    let (cluster, mut admin) = start().await;
    let told = race(&cluster, |number| {
        let key = number / 2;
        format!("UPDATE t SET list = list || ' {key}' WHERE k = 1; INSERT INTO seen VALUES ({key})")
    });
    let (done, refused): (Vec<_>, Vec<_>) =
        told.await.into_iter().partition(|told| told.lines == ["UPDATE 1", "INSERT 0 1"]);
    assert!(refused.iter().all(|told| told.lines == ["error 23505"]));
    assert_eq!(done.len(), ALL / 2);
    let list: String = done.iter().map(|told| format!(" {}", told.number / 2)).collect();
    assert_eq!(say(&mut admin, "SELECT list FROM t").await, [format!("| {list}")]);
}

#[tokio::test]
async fn a_repeated_request_in_a_group_writes_once() {
    let (cluster, mut admin) = start().await;
    let mut told = race(&cluster, |number| {
        let id = number / 4;
        format!("SET daybook.request_id = '{id}'; UPDATE t SET n = n + 1 WHERE k = 1 RETURNING n")
    })
    .await;
    told.sort_by_key(|told| (told.position, told.number));
    for (place, told) in told.iter().enumerate() {
        assert_eq!(told.lines, ["SET".into(), format!("| {}", place / 4 + 1)]);
    }
    assert_eq!(say(&mut admin, "SELECT n FROM t").await, [format!("| {}", ALL / 4)]);
}

#[tokio::test]
async fn the_read_log_has_a_position_at_which_each_speculative_read_is_true() {
    let (cluster, mut admin) = start().await;
    cluster.deliver();
    let told = race(&cluster, |number| {
        format!("SELECT n AS n{number} FROM t WHERE k = 1; UPDATE t SET n = n + 1 WHERE k = 1")
    })
    .await;
    cluster.flush().await;
    for Told { number, lines, .. } in told.iter().step_by(8) {
        let last = format!(
            "SELECT max(position) FROM daybook.reads WHERE statement LIKE 'SELECT n AS n{number} %'"
        );
        let at = &say(&mut admin, &last).await[0][2..];
        let again = say(&mut admin, &format!("SELECT n FROM t AS OF POSITION {at}")).await;
        assert_eq!(again, lines[..1]);
    }
}

#[tokio::test]
async fn transactions_that_draw_an_identity_and_a_uuid_form_groups() {
    let (cluster, mut admin) = start().await;
    let table =
        "CREATE TABLE drawn (id SERIAL PRIMARY KEY, u UUID UNIQUE DEFAULT gen_random_uuid(),
        number INT)";
    admin.query(table).await.unwrap();
    let told = race_to(&cluster, "speculative-run-committed", |number| {
        format!(
            "UPDATE t SET n = n + 1 WHERE k = 1 RETURNING n;
             INSERT INTO drawn (number) VALUES ({number}) RETURNING id, u"
        )
    });
    let mut told = told.await;
    assert!(told.iter().zip(1..).all(|(told, n)| told.lines[0] == format!("| {n}")));
    told.sort_by_key(|told| told.number);
    let saved = say(&mut admin, "SELECT id, u FROM drawn ORDER BY number").await;
    assert_eq!(saved, Vec::from_iter(told.iter().map(|told| told.lines[1].clone())));
}
