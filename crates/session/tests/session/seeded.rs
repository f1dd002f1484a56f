//! On the simulated runtime, a seed fixes all that racing sessions see and write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_runtime::{Random, Simulated, sleep, spawn};
use daybook_session::{Options, Session};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use crate::{Cluster, say};

const CLIENTS: usize = 6;
const REQUESTS: usize = 25;
const SCHEMA: &str = "CREATE TABLE stock (id INT PRIMARY KEY, n INT);
    CREATE TABLE fills (id INT GENERATED ALWAYS AS IDENTITY, at TIMESTAMPTZ DEFAULT now(), n INT);
    CREATE TABLE notes (n INT);
    INSERT INTO stock VALUES (1, 0); INSERT INTO notes SELECT generate_series(1, 10000)";
const FILL: &str = "BEGIN; UPDATE stock SET n = n + 1 RETURNING n;
    INSERT INTO fills (n) SELECT n FROM stock; COMMIT";
/// Between them they wait on tasks, on threads, on timers and inside statements.
const OTHERS: [&str; 7] = [
    "SELECT count(*), max(at) FROM fills",
    "SELECT n, _position FROM history('stock')",
    "SELECT count(*) FROM daybook.changes(5)",
    "SELECT pg_sleep(0.01)",
    "CREATE INDEX ON fills (n)",
    "BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 50) || n FROM notes; MOVE 6000 c; FETCH 2 c; COMMIT",
    "BEGIN; SELECT n FROM stock FOR UPDATE; SAVEPOINT s; DELETE FROM stock; ROLLBACK TO s; COMMIT",
];

async fn client(mut session: Session, told: mpsc::UnboundedSender<Vec<String>>) {
    for _ in 0..REQUESTS {
        let sql = if Random.random() { FILL } else { OTHERS.choose(&mut Random).unwrap() };
        let answer = say(&mut session, sql).await;
        if answer[0].starts_with("error") {
            assert_eq!(answer, ["error 40001"], "{sql}");
            say(&mut session, "ROLLBACK").await;
        }
        told.send(answer).unwrap();
        sleep(Duration::from_micros(Random.random_range(0..2000))).await;
    }
}

/// Every answer in the order given, and then the log's hashes.
fn trace(seed: u64) -> Vec<Vec<String>> {
    Simulated::run(seed, async {
        let options = Options { disk: Some(Arc::new(SimDisk::new(seed))), ..Options::default() };
        let cluster = Cluster::with_each([options, Options::default()], Duration::from_micros(100));
        cluster.engines.iter().for_each(|engine| spawn(engine.clone().housekeep()));
        let mut admin = cluster.session(0, "admin").await;
        say(&mut admin, SCHEMA).await;
        let (told, mut answers) = mpsc::unbounded_channel();
        for number in 0..CLIENTS {
            spawn(client(cluster.session(number, "admin").await, told.clone()));
        }
        let mut trace = Vec::new();
        while trace.len() < CLIENTS * REQUESTS {
            trace.extend(answers.recv().await);
        }
        let fills =
            trace.iter().filter(|answer| answer.iter().any(|it| it == "INSERT 0 1")).count();
        let sums = "SELECT count(DISTINCT id), count(DISTINCT n), (SELECT n FROM stock) FROM fills";
        assert_eq!(say(&mut admin, sums).await, [format!("| {fills} | {fills} | {fills}")]);
        let last =
            say(&mut admin, "SELECT hash FROM daybook.log ORDER BY position DESC LIMIT 1").await;
        assert!(last[0].starts_with("| "), "{last:?}");
        trace.push(last);
        trace
    })
}

#[test]
fn one_seed_gives_one_trace_with_sql_in_it() {
    let mut traces = BTreeSet::new();
    for seed in 0..8 {
        let first = trace(seed);
        assert!(first == trace(seed), "seed {seed} gave two traces");
        traces.insert(first);
    }
    assert_eq!(traces.len(), 8);
}
