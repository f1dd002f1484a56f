//! The same writes under a declared key and under an added one give the same past, in the same order.
//! And no move of the horizon changes a version that is retained.

use daybook_session::Session;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, say};

const TWINS: [&str; 2] = ["declared", "added"];
const KEYS: u32 = 6;
const STEPS: usize = 40;

/// Ways to come by a table that has rows and an added key. Each is one transaction.
const BEGINNINGS: [&[&str]; 3] = [
    &[ADD_KEY, FILL],
    &[FILL, "UPDATE @ SET a = 9 WHERE k = 1", "DELETE FROM @ WHERE k = 2", ADD_KEY],
    &[FILL, "UPDATE @ SET a = 8 WHERE k < 3; ALTER TABLE added ADD PRIMARY KEY (k)"],
];
const CREATE: &str = "CREATE TABLE declared (k INT PRIMARY KEY, a INT, b INT); \
                      CREATE TABLE added (k INT, a INT, b INT)";
const FILL: &str = "INSERT INTO @ VALUES (3, 0, 0), (1, 1, 0), (2, 2, 0), (0, 1, 1)";
const ADD_KEY: &str = "ALTER TABLE added ADD PRIMARY KEY (k)";

struct Twins {
    session: Session,
    random: ChaCha8Rng,
    story: String,
    keyed: u64,
    horizon: u64,
    now: u64,
    /// How many columns have been added.
    columns: u32,
}

impl Twins {
    async fn new(cluster: &Cluster, seed: u64) -> Self {
        let (session, random) =
            (cluster.session(0, "admin").await, ChaCha8Rng::seed_from_u64(seed));
        let story = format!("seed {seed}\n");
        Self { session, random, story, keyed: 0, horizon: 0, now: 0, columns: 0 }
    }

    /// Does the same to both in one transaction. `@` stands for the table.
    async fn write(&mut self, script: &str) {
        let both = script.split("; ").flat_map(|sql| {
            TWINS
                .map(|name| sql.replace('@', name))
                .into_iter()
                .take(1 + usize::from(sql.contains('@')))
        });
        let answer = say(&mut self.session, &Vec::from_iter(both).join("; ")).await;
        if answer[0].starts_with("error") {
            return assert_eq!(answer, ["error 23505"], "{}{script}", self.story);
        }
        self.now = self.session.position().unwrap().get();
        self.story += &format!("{}: {script}\n", self.now);
    }

    fn statement(&mut self) -> String {
        let [k, other, a] = [KEYS, KEYS, 3].map(|end| self.random.random_range(0..end));
        match self.random.random_range(0..24) {
            0..6 => format!("INSERT INTO @ VALUES ({k}, {a}, 0) ON CONFLICT DO NOTHING"),
            6..8 => format!("DELETE FROM @ WHERE k = {k}"),
            8..10 => format!("DELETE FROM @ WHERE k = {k}; INSERT INTO @ VALUES ({k}, {a}, 1)"),
            10..13 => format!("UPDATE @ SET a = {a} WHERE k <= {k}"),
            13..16 => format!("UPDATE @ SET k = {other} WHERE k = {k}"),
            16 => format!("UPDATE @ SET k = (k + 1) % {KEYS}"),
            17 => format!("UPDATE @ SET k = {k} + {other} - k, b = {a} WHERE k IN ({k}, {other})"),
            18 => format!("TRUNCATE @; {FILL}"),
            // Enough rows for the table to be moved.
            19 | 20 => {
                format!("INSERT INTO @ (k) SELECT generate_series(100, 1100); TRUNCATE @; {FILL}")
            }
            21 => format!("CREATE INDEX ON @ ({})", ["a", "b", "a, k"][a as usize]),
            22 if self.columns > 0 => {
                format!(
                    "ALTER TABLE @ DROP IF EXISTS c{}",
                    self.random.random_range(1..=self.columns)
                )
            }
            _ => {
                self.columns += 1;
                format!("ALTER TABLE @ ADD c{} INT DEFAULT {a}", self.columns)
            }
        }
    }

    async fn ask(&mut self, sql: &str) -> Vec<String> {
        let declared = say(&mut self.session, &sql.replace('@', TWINS[0])).await;
        let added = say(&mut self.session, &sql.replace('@', TWINS[1])).await;
        assert_eq!(added, declared, "{}{sql}", self.story);
        let error = added.iter().find(|line| line.starts_with("error"));
        assert!(error.is_none_or(|it| it == "error 55000"), "{}{sql}: {added:?}", self.story);
        added
    }

    async fn check(&mut self) {
        let first = self.horizon.max(self.keyed);
        let read = self.random.random_range(first..=self.now);
        let to = self.random.random_range(first..=read);
        let from = self.random.random_range(self.horizon..=to);
        let start = self.random.random_range(self.horizon..=read);
        let [k, a] = [KEYS, 3].map(|end| self.random.random_range(0..end));
        for condition in [
            "true".to_owned(),
            format!("k = {k}"),
            format!("k > {k}"),
            format!("a = {a}"),
            format!("k = {k} OR a = {a}"),
            format!("_position > {from}"),
            format!("_position > {from} AND _position <= {to} AND k <> {k}"),
        ] {
            let rest = format!("AS OF POSITION {read} WHERE {condition}");
            self.ask(&format!("SELECT * FROM history('@', daybook.horizon()) {rest}")).await;
            self.ask(&format!("SELECT * FROM history('@', {start}) {rest}")).await;
            self.ask(&format!("SELECT *, _position FROM diff('@', {from}, {to}) {rest}")).await;
        }
        self.ask(
            "SELECT x.k, h.* FROM generate_series(0, 5) x (k) JOIN history('@', daybook.horizon()) h ON h.a = x.k",
        )
        .await;
        self.ask("SELECT (SELECT max(_until) FROM history('@', daybook.horizon()) WHERE b + 0 = x) FROM generate_series(-4, 3) x").await;
        self.ask(&format!("SELECT position, op, old, new FROM daybook.changes({first}, '@')"))
            .await;
    }

    async fn move_horizon(&mut self) {
        let to = self.random.random_range(self.horizon..=self.now);
        let sql = format!("SELECT * FROM history('@', {to}) AS OF POSITION {}", self.now);
        let before = self.ask(&sql).await;
        self.write(&format!("CALL daybook.advance_horizon({to})")).await;
        self.horizon = to;
        assert_eq!(self.ask(&sql).await, before, "{}{sql}", self.story);
    }
}

#[tokio::test]
async fn an_added_key_gives_the_past_that_a_declared_one_does() {
    for seed in super::seeds() {
        let cluster = Cluster::start();
        let mut twins = Twins::new(&cluster, seed).await;
        twins.write(CREATE).await;
        for script in *BEGINNINGS.choose(&mut twins.random).unwrap() {
            twins.write(script).await;
        }
        twins.keyed = twins.now;
        for _ in 0..STEPS {
            let count = twins.random.random_range(1..=3);
            let script = Vec::from_iter((0..count).map(|_| twins.statement())).join("; ");
            twins.write(&script).await;
            if twins.random.random_ratio(1, 10) && twins.horizon < twins.now {
                twins.move_horizon().await;
            }
            if twins.random.random_ratio(1, 3) {
                twins.check().await;
            }
        }
    }
}

/// Large enough to be cut into parts, with the key's index built beside other writes.
#[tokio::test]
async fn so_does_a_large_table() {
    let cluster = Cluster::start();
    let mut twins = Twins::new(&cluster, 0).await;
    for script in [
        CREATE,
        "INSERT INTO @ SELECT n * 7919 % 6007, n % 3, 0 FROM generate_series(1, 6000) n",
        "DELETE FROM @ WHERE k % 5 = 0",
        "INSERT INTO @ SELECT n * 10, 1, 1 FROM generate_series(0, 400) n",
        ADD_KEY,
    ] {
        twins.write(script).await;
    }
    twins.keyed = twins.now;
    for script in ["UPDATE @ SET k = k + 1", "CREATE INDEX ON @ (a)", "DELETE FROM @ WHERE a = 2"] {
        twins.write(script).await;
    }
    twins.check().await;
    assert!(twins.ask("SELECT * FROM history('@')").await.len() > 12_000);
    assert!(twins.ask(&format!("SELECT * FROM diff('@', 0, {})", twins.now)).await.len() > 3_000);
}
