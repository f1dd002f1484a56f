//! Moving the horizon gives the same bytes or `YD002`, but for the plain listing.
//!
//! Each question is made with the last horizon that the rule allows it. So the test also knows
//! which of the two it must be, whatever rows exist or are hidden from its reader.

use daybook_session::Session;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, say};

const TABLES: [&str; 3] = ["declared", "added", "keyless"];
const KEYS: u32 = 6;
const WRITES: usize = 45;
const QUESTIONS: usize = 150;
const MOVES: usize = 5;

const CREATE: &str = "CREATE ROLE reader LOGIN; \
    CREATE TABLE declared (k INT PRIMARY KEY, a INT, shop INT); \
    CREATE TABLE added (k INT, a INT, shop INT); CREATE TABLE keyless (k INT, a INT, shop INT); \
    CREATE TABLE incident (k INT, at BIGINT, shop INT)";

/// `@` and `#` stand for queries that give [`COLUMNS`], as each of these does.
const SHAPES: [&str; 13] = [
    "SELECT * FROM (@) x WHERE a <> 1",
    "SELECT * FROM (@) x WHERE p > $p",
    "SELECT * FROM (@) x ORDER BY p DESC, k LIMIT 3",
    "SELECT DISTINCT ON (k) * FROM (@) x ORDER BY k, p",
    "SELECT k, count(*)::int AS a, min(shop) AS shop, min(p) AS p, min(op) AS op FROM (@) x GROUP BY k",
    "SELECT k, lag(a) OVER (PARTITION BY k ORDER BY p) AS a, shop, p, op FROM (@) x",
    "SELECT x.* FROM incident i JOIN (@) x ON x.k = i.k AND p <= at",
    "SELECT i.k, a, i.shop, p, op FROM incident i LEFT JOIN (@) x ON p = at",
    "SELECT k, (at IN (SELECT p FROM (@) x))::int AS a, shop, at AS p, '' AS op FROM incident",
    "SELECT * FROM (@) x WHERE EXISTS (SELECT FROM (#) y WHERE y.k = x.k AND y.p < x.p)",
    "SELECT x.k, y.a, x.shop, y.p, x.op FROM (@) x FULL JOIN (#) y ON x.p = y.p AND x.k = y.k",
    "(@) EXCEPT ALL (#)",
    "WITH w AS MATERIALIZED (@) SELECT * FROM w UNION SELECT * FROM w WHERE p = $p",
];
const COLUMNS: &str =
    "k, a, shop, _position AS p, _op || coalesce(_until, 0) || _time || _actor AS op";

struct Question {
    sql: String,
    last_horizon: u64,
    is_readers: bool,
}

struct Trial {
    admin: Session,
    random: ChaCha8Rng,
    story: String,
    created: u64,
    /// The last change of a table. Views are made after it.
    written: u64,
    now: u64,
    views: usize,
}

impl Trial {
    async fn write(&mut self, sql: &str) {
        let answer = say(&mut self.admin, sql).await;
        if answer[0].starts_with("error") {
            // A repeated key, or a second one.
            let is_expected = ["error 23505", "error 42P16"].contains(&&*answer[0]);
            return assert!(is_expected, "{}{sql}: {answer:?}", self.story);
        }
        self.now = self.admin.position().unwrap().get();
        self.story += &format!("{}: {sql}\n", self.now);
    }

    fn change(&mut self) -> String {
        let [k, other, a, shop] = [KEYS, KEYS, 3, 2].map(|end| self.random.random_range(0..end));
        let (table, now) = (TABLES.choose(&mut self.random).unwrap(), self.now);
        let row = format!("INSERT INTO {table} VALUES ({k}, {a}, {shop})");
        match self.random.random_range(0..22) {
            0..7 => row,
            7..9 => format!("DELETE FROM {table} WHERE k = {k}"),
            9..13 => format!("UPDATE {table} SET a = {a}, shop = {shop} WHERE k <= {k}"),
            13..15 => format!("UPDATE {table} SET k = {other} WHERE k = {k}"),
            15..17 => format!("INSERT INTO incident VALUES ({k}, {now}, {shop})"),
            // Enough rows for the table to be moved.
            17 => format!(
                "INSERT INTO {table} (k) SELECT generate_series(100, 1100); TRUNCATE {table}; {row}"
            ),
            18 => format!("CREATE INDEX ON {table} (a)"),
            19 => format!("ALTER TABLE {table} ADD c{now} INT DEFAULT {a}"),
            _ => "ALTER TABLE added ADD PRIMARY KEY (k)".to_owned(),
        }
    }

    fn position(&mut self) -> u64 {
        self.random.random_range(self.created..=self.written)
    }

    /// One use of `history()`, and the last horizon that allows it.
    fn source(&mut self, columns: &str) -> (String, u64) {
        let (table, p) = (*TABLES.choose(&mut self.random).unwrap(), self.position());
        let (other, k) = (self.position(), self.random.random_range(0..KEYS));
        let (start, bound, last) = match self.random.random_range(0..10) {
            0 => (String::new(), "a >= 0".to_owned(), self.created),
            1 => (String::new(), format!("(_position > {p} OR a = 1)"), self.created),
            2 => (String::new(), format!("_position > {p}"), p),
            3 => (String::new(), format!("_position BETWEEN {} AND {other}", p + 1), p),
            4 => (format!(", {p}"), format!("_position <= {other}"), p),
            5 => (format!(", {p}"), format!("_position > {other}"), p),
            _ => (format!(", {p}"), "true".to_owned(), p),
        };
        let picks = [format!("k = {k}"), format!("k > {k}"), "a = 1".into(), "true".into()];
        let pick = picks.choose(&mut self.random).unwrap();
        let sql =
            format!("SELECT {columns} FROM history('{table}'{start}) WHERE {bound} AND {pick}");
        (sql, last)
    }

    fn query(&mut self, depth: u32) -> (String, u64) {
        if depth == 0 {
            return self.source(COLUMNS);
        }
        let shape = SHAPES.choose(&mut self.random).unwrap();
        let (mut sql, mut last) = (shape.replace("$p", &self.position().to_string()), u64::MAX);
        for hole in ['#', '@'].into_iter().filter(|&it| shape.contains(it)) {
            let depth = self.random.random_range(0..depth);
            let (inner, allowed) = self.query(depth);
            (sql, last) = (sql.replace(hole, &inner), last.min(allowed));
        }
        (sql, last)
    }

    async fn question(&mut self) -> Question {
        let (depth, k) = (self.random.random_range(0..4), self.random.random_range(0..KEYS));
        let (sql, last_horizon) = if depth == 0 { self.source("*") } else { self.query(depth - 1) };
        if depth == 0 || self.random.random() {
            return Question { sql, last_horizon, is_readers: false };
        }
        self.views += 1;
        let view = format!("v{}", self.views);
        self.write(&format!(
            "CREATE VIEW all_{view} AS {sql}; \
             CREATE VIEW {view} AS SELECT k, a, p, op FROM all_{view} WHERE shop = 0; \
             GRANT SELECT ON {view} TO reader"
        ))
        .await;
        Question {
            sql: format!("SELECT * FROM {view} WHERE k <= {k}"),
            last_horizon,
            is_readers: true,
        }
    }
}

#[tokio::test]
async fn a_move_of_the_horizon_changes_no_answer() {
    let (mut refusals, mut rows) = (0, 0);
    for seed in super::seeds() {
        let cluster = Cluster::start();
        let (admin, random) = (cluster.session(0, "admin").await, ChaCha8Rng::seed_from_u64(seed));
        let story = format!("seed {seed}\n");
        let mut trial = Trial { admin, random, story, created: 0, written: 0, now: 0, views: 0 };
        trial.write(CREATE).await;
        trial.created = trial.now;
        for _ in 0..WRITES {
            let sql = trial.change();
            trial.write(&sql).await;
        }
        trial.written = trial.now;
        let mut horizons = Vec::from_iter((0..MOVES).map(|_| trial.position()));
        horizons.sort_unstable();
        let (mut reader, mut asked) = (cluster.session(1, "reader").await, Vec::new());
        for _ in 0..QUESTIONS {
            let question = trial.question().await;
            let session = if question.is_readers { &mut reader } else { &mut trial.admin };
            let answer = say(session, &question.sql).await;
            let has_failed = answer.iter().any(|line| line.starts_with("error"));
            assert!(!has_failed, "{}{}: {answer:?}", trial.story, question.sql);
            asked.push((question, answer));
        }
        for horizon in horizons {
            trial.write(&format!("CALL daybook.advance_horizon({horizon})")).await;
            for (Question { sql, last_horizon, is_readers }, before) in &asked {
                let answer =
                    say(if *is_readers { &mut reader } else { &mut trial.admin }, sql).await;
                if horizon > *last_horizon {
                    assert_eq!(answer, ["error YD002"], "{}{sql}", trial.story);
                    refusals += 1;
                } else {
                    assert_eq!(answer, *before, "{}{sql}", trial.story);
                    rows += answer.len();
                }
            }
            for table in TABLES.into_iter().filter(|_| horizon > trial.created) {
                let listing = format!("SELECT * FROM history('{table}')");
                let started = format!("SELECT * FROM history('{table}', {horizon})");
                let expected = say(&mut trial.admin, &started).await;
                assert_eq!(say(&mut trial.admin, &listing).await, expected, "{}", trial.story);
            }
        }
    }
    println!("{refusals} questions were refused, and the others gave {rows} rows");
    assert!(refusals > 0 && rows > 0);
}
