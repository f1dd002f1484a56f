//! Work in parts is refused, or gives what its statement gives whole.
//!
//! Each seed draws a statement and a policy. The work stops half way, and goes on after a change to
//! what its words could mean.

use std::time::Duration;

use daybook_runtime::{Random, Simulated, sleep};
use daybook_session::{Options, Session};
use rand::Rng;

use crate::{Cluster, say};

const SCHEMA: &str = "CREATE ROLE clerk LOGIN;
    CREATE TABLE rx (id INT PRIMARY KEY, code INT UNIQUE, kind INT, a INT, b INT);
    CREATE INDEX ON rx (kind); CREATE TABLE copy (id INT, a INT, b INT);
    CREATE TABLE kinds (k INT PRIMARY KEY, step INT); CREATE TABLE sorts (k INT PRIMARY KEY, step INT);
    CREATE TABLE fill (f INT PRIMARY KEY, of_code INT REFERENCES rx (code) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE note (n INT PRIMARY KEY, of_fill INT REFERENCES fill ON DELETE SET NULL);
    CREATE INDEX ON fill (of_code); CREATE INDEX ON note (of_fill);
    CREATE VIEW steps AS SELECT k, step FROM kinds; CREATE VIEW every_rx AS SELECT id, code, kind, a, b FROM rx;
    CREATE VIEW noted AS SELECT of_fill FROM note WHERE of_fill IS NOT NULL;
    ALTER TABLE rx ADD c INT;
    INSERT INTO kinds SELECT g, g + 1 FROM generate_series(0, 2) g;
    INSERT INTO sorts SELECT g, g + 7 FROM generate_series(1, 3) g;
    INSERT INTO rx SELECT g, g, g % 4, g % 7, g % 11, g % 13 FROM generate_series(1, 900) g;
    INSERT INTO fill SELECT g, g FROM generate_series(1, 40) g;
    INSERT INTO note SELECT g, g FROM generate_series(1, 40) g;
    GRANT ALL ON rx, copy, kinds, sorts, fill, note TO clerk;
    GRANT SELECT ON steps, every_rx, noted TO clerk";

/// Numbers that no statement here changes for another row.
const STEADY: &[&str] = &[
    "a - b",
    "c / 2 * 2",
    "c / 3 * 3 + a",
    "kind",
    "(SELECT sum(step) FROM kinds WHERE k = kind)",
    "(SELECT max(step) FROM steps)",
    "(SELECT max(step) FROM sorts) - (SELECT min(step) FROM kinds)",
    "current_setting('app.step')::int",
    "extract(hour FROM '2020-01-01 01:00+00'::timestamptz)::int",
];

/// Numbers that some do.
const SHIFTING: &[&str] = &[
    "(SELECT sum(o.a + o.kind) FROM rx o)",
    "(SELECT o.a FROM every_rx o WHERE o.id = 2)",
    "(SELECT coalesce(sum(of_code), 1) FROM fill)",
    "(SELECT count(*) FROM noted)",
    "(SELECT count(*) FROM copy)",
    "(SELECT count(*) FROM history('rx'))",
];

const SWAP_COLUMNS: &str =
    "ALTER TABLE rx RENAME a TO x; ALTER TABLE rx RENAME b TO a; ALTER TABLE rx RENAME x TO b";
const SWAP_TABLES: &str = "ALTER TABLE kinds RENAME TO x; ALTER TABLE sorts RENAME TO kinds;
    ALTER TABLE x RENAME TO sorts";

/// A change, and how to undo it if that can be done.
const CHANGES: &[(&str, Option<&str>)] = &[
    (SWAP_COLUMNS, Some(SWAP_COLUMNS)),
    (SWAP_TABLES, Some(SWAP_TABLES)),
    (
        "CREATE OR REPLACE VIEW steps AS SELECT k, step FROM sorts",
        Some("CREATE OR REPLACE VIEW steps AS SELECT k, step FROM kinds"),
    ),
    ("ALTER TABLE kinds ADD kind INT", Some("ALTER TABLE kinds DROP kind")),
    ("ALTER TABLE rx ALTER c TYPE NUMERIC", None),
    ("ALTER TABLE rx ALTER c TYPE NUMERIC; ALTER TABLE copy ALTER b TYPE NUMERIC", None),
    ("SET app.step = 2", Some("SET app.step = 1")),
    ("SET TIME ZONE 'Asia/Tokyo'", Some("RESET TIME ZONE")),
    // These are ways on from an error, so the work must go on with nothing undone.
    ("ALTER TABLE rx ALTER c TYPE BIGINT; CREATE INDEX ON rx (b)", Some("")),
];

const CONTENTS: &str = "SELECT * FROM rx ORDER BY 1; SELECT * FROM copy ORDER BY 1, 2, 3;
    SELECT * FROM fill ORDER BY 1; SELECT * FROM note ORDER BY 1";

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Refused,
    RefusedOnceChanged,
    Done,
}

fn pick<T: Clone>(all: &[T]) -> T {
    all[Random.random_range(0..all.len())].clone()
}

fn number() -> &'static str {
    pick(if Random.random_ratio(1, 5) { SHIFTING } else { STEADY })
}

fn condition() -> String {
    format!("(id + {}) % 5 < 3", number())
}

fn statement() -> String {
    let (value, filter) = (number(), pick(&[condition(), "kind >= 1".into(), "true".into()]));
    let set = pick(&["a =", "c = 0.4 +", "kind = kind + 1, b =", "code = -code, a ="]);
    let source = pick(&[
        "rx",
        "every_rx JOIN (SELECT 1 AS c) one ON true",
        "rx LEFT JOIN fill ON of_code = code",
        "rx RIGHT JOIN fill ON of_code * 30 = code",
        "(SELECT * FROM rx LIMIT 300) few",
        "rx AS OF POSITION @",
    ]);
    let rows = format!("{value}, 0.4 + kind FROM {source} WHERE {filter}");
    pick(&[
        format!("UPDATE rx SET {set} {value} WHERE {filter}"),
        format!("UPDATE rx SET {set} s.step + {value} FROM steps s WHERE s.k = kind AND {filter}"),
        format!("DELETE FROM rx WHERE {}", condition()),
        format!("INSERT INTO copy SELECT id, {rows}"),
        format!("INSERT INTO rx (id, a, b) SELECT id + 500, {rows} ON CONFLICT DO NOTHING"),
    ])
}

/// Cancels the call later and later, until it has done something.
async fn begin(session: &mut Session, call: &str) -> Vec<String> {
    for life in (100..).step_by(100) {
        let interrupter = session.interrupter();
        let cancel = async {
            sleep(Duration::from_micros(life)).await;
            interrupter.cancel();
            std::future::pending().await
        };
        let answer =
            tokio::select! { biased; it = say(session, call) => it, never = cancel => never };
        if answer != ["error 57014"] {
            return answer;
        }
    }
    unreachable!()
}

fn policy() -> String {
    let lookup = pick(&[
        "SELECT n % 4 FROM note",
        "SELECT f FROM fill WHERE f < 4",
        "SELECT of_fill FROM note WHERE n < 4",
    ]);
    format!(
        "ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
        CREATE POLICY some_rows ON rx USING (id > 900 OR id % 5 IN ({lookup})) WITH CHECK (true)"
    )
}

async fn compare(seed: u64) -> End {
    let policy = Random.random_ratio(1, 3).then(policy).unwrap_or_default();
    let (sql, (change, undo)) = (statement(), pick(CHANGES));
    let story = format!("seed {seed}: {sql}\n{policy}\n{change}");
    let whole = Whole::of(&policy, &sql).await;

    let (_cluster, mut admin, mut caller, sql) = start(&policy, &sql).await;
    let call = format!("CALL daybook.in_parts('work', $${sql}$$)");
    let before = say(&mut admin, CONTENTS).await;
    let (mut answer, mut end) = (begin(&mut caller, &call).await, End::Done);
    if answer == ["error 0A000"] {
        assert!(say(&mut admin, CONTENTS).await == before, "{story}");
        return End::Refused;
    }
    if answer == ["error 40003"] {
        let is_setting = change.starts_with("SET");
        if is_setting { &mut caller } else { &mut admin }.query(change).await.expect(&story);
        answer = say(&mut caller, &call).await;
        if answer == ["error 22023"] {
            end = End::RefusedOnceChanged;
        }
        match undo {
            Some(undo) => {
                if is_setting { &mut caller } else { &mut admin }.query(undo).await.expect(&story);
                answer = say(&mut caller, &call).await;
            }
            None if end == End::RefusedOnceChanged => return end,
            None => {}
        }
    }
    assert_eq!(answer, [format!("| {}", whole.count)], "{story}");
    let contents = say(&mut admin, CONTENTS).await;
    assert_eq!(contents.iter().zip(&whole.contents).find(|(a, b)| a != b), None, "{story}");
    assert_eq!(contents.len(), whole.contents.len(), "{story}");
    end
}

/// What the statement does by itself, in a cluster of its own.
struct Whole {
    count: String,
    contents: Vec<String>,
}

impl Whole {
    async fn of(policy: &str, sql: &str) -> Self {
        let (_cluster, mut admin, mut caller, sql) = start(policy, sql).await;
        let tag = say(&mut caller, &sql).await.concat();
        let contents = say(&mut admin, CONTENTS).await;
        assert!(contents.len() >= 40, "{contents:?}");
        Self { count: tag.rsplit(' ').next().unwrap().to_owned(), contents }
    }
}

/// Gives the admin, the statement's caller, and the statement with the present position for its `@`.
async fn start(policy: &str, sql: &str) -> (Cluster, Session, Session, String) {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_micros(100));
    let mut admin = cluster.session(0, "admin").await;
    admin.query(&format!("{SCHEMA}; {policy}")).await.unwrap();
    let mut caller = cluster.session(0, if policy.is_empty() { "admin" } else { "clerk" }).await;
    caller.query("SET app.step = 1").await.unwrap();
    let sql = sql.replace('@', &admin.position().unwrap().to_string());
    (cluster, admin, caller, sql)
}

#[test]
fn work_in_parts_is_refused_or_gives_what_its_statement_gives_whole() {
    let seeds = std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    let ends: Vec<_> = (0..seeds).map(|seed| Simulated::run(seed, compare(seed))).collect();
    for end in [End::Refused, End::RefusedOnceChanged, End::Done] {
        let count = ends.iter().filter(|&&it| it == end).count();
        println!("{end:?}: {count}");
        assert!(count * 10 > ends.len(), "only {count} seeds end as {end:?}");
    }
}
