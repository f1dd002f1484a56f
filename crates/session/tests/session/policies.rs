//! Policies beside other writers: whatever the leader rebases, the outcome is a serial one.

use crate::{Cluster, say};

/// Each lets a clerk have rows whose `n` is under 3.
const UNDER_THREE: [&str; 5] = [
    "n < 3",
    "n + other < 3",
    "n < (SELECT most FROM limits WHERE who = current_user)",
    "EXISTS (SELECT FROM limits WHERE who = current_user AND most > n)",
    "n IN (SELECT generate_series(0, most - 1) FROM limits)",
];

#[tokio::test]
async fn each_cell_that_a_policy_reads_is_raced_against_increments() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    let setup =
        "CREATE ROLE clerk LOGIN; CREATE TABLE rx (id int PRIMARY KEY, n int, other int, free int);
        CREATE TABLE limits (who text PRIMARY KEY, most int); GRANT ALL ON rx, limits TO clerk;
        INSERT INTO rx VALUES (1); INSERT INTO limits VALUES ('clerk');
        ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
        CREATE POLICY seen ON rx FOR SELECT USING (true); CREATE POLICY p ON rx FOR UPDATE";
    admin.query(setup).await.unwrap();
    let clerk = &mut cluster.session(1, "clerk").await;
    let reset = "UPDATE rx SET n = 1, other = 0, free = 0; UPDATE limits SET most = 3";
    let add = |column, amount| format!("UPDATE rx SET {column} = {column} + {amount} WHERE id = 1");
    let lower = "UPDATE limits SET most = most - 2 WHERE who = 'clerk'".to_owned();
    let quick = [add("n", 1), add("n", 2), add("other", 2), add("free", 5), lower];
    let (mut kept, mut lost) = (0, 0);
    for (using, check) in UNDER_THREE.into_iter().flat_map(|it| [(it, "true"), ("true", it)]) {
        let policy = format!("ALTER POLICY p ON rx USING ({using}) WITH CHECK ({check})");
        admin.query(&policy).await.unwrap();
        for (slow, quick) in
            ["n", "free"].iter().flat_map(|it| quick.iter().map(|q| (add(it, 1), q)))
        {
            let story = format!("{policy}; {slow}; {quick}");
            admin.query(&format!("{reset}; {quick}")).await.unwrap();
            let is_allowed = say(clerk, &slow).await == ["UPDATE 1"];
            let serial = say(admin, "SELECT * FROM rx").await;

            admin.query(reset).await.unwrap();
            assert_eq!(
                say(clerk, &format!("BEGIN; {slow}")).await,
                ["BEGIN", "UPDATE 1"],
                "{story}"
            );
            admin.query(quick).await.unwrap();
            let end = say(clerk, "COMMIT").await;
            assert_eq!(end, [if is_allowed { "COMMIT" } else { "error 40001" }], "{story}");
            assert_eq!(say(admin, "SELECT * FROM rx").await, serial, "{story}");
            *if is_allowed { &mut kept } else { &mut lost } += 1;
        }
    }
    assert!(kept > 30 && lost > 30, "{kept} kept, {lost} lost");
}

#[tokio::test]
async fn a_policy_judges_every_past_in_todays_types() {
    // A column's types in turn, a value that passes, one that does not, and the policy.
    const CASES: [(&[&str], &str, &str, &str); 8] = [
        (&["date", "timestamp"], "2027-01-02", "2027-01-01", "v >= '2027-01-01 12:00'"),
        (&["date", "timestamp", "text"], "2027-01-02", "2027-01-01", "v LIKE '%02 00:00:00'"),
        (&["int", "text"], "7", "10", "v >= '5'"),
        (&["int", "numeric"], "30", "45", "v / 30 <= 1"),
        (&["int", "numeric(12,2)", "text", "varchar(5)"], "7", "10", "v = '7.00'"),
        (&["int", "bigint"], "2000000000", "1", "v + v > 2"),
        (&["real", "float8"], "0.5", "0.1", "v = '0.5' OR v = '0.1'"),
        (&["int[]", "text"], "{7}", "{10}", "v >= '{5}'"),
    ];
    for (types, shown, hidden, policy) in CASES {
        let cluster = Cluster::start();
        let mut admin = cluster.session(0, "admin").await;
        admin.query("CREATE ROLE ana LOGIN").await.unwrap();
        let mut ana = cluster.session(1, "ana").await;
        let create = format!(
            "CREATE TABLE t (id INT PRIMARY KEY, v {}); GRANT SELECT ON t TO ana;
             INSERT INTO t VALUES (1, '{shown}'), (2, '{hidden}'); ALTER TABLE t ENABLE ROW LEVEL SECURITY",
            types[0]
        );
        let changes = types[1..].iter().map(|ty| format!("ALTER TABLE t ALTER v TYPE {ty}"));
        let mut positions = Vec::new();
        for change in [create].into_iter().chain(changes) {
            admin.query(&change).await.unwrap();
            positions.push(admin.position().unwrap());
        }
        for change in [&*format!("CREATE POLICY p ON t USING ({policy})"), "DROP TABLE t"] {
            admin.query(change).await.unwrap();
            say(&mut ana, "SELECT 1").await;
            for at in &positions {
                for source in ["t".into(), "history('t')".into(), format!("diff('t', 0, {at})")] {
                    let query = format!("SELECT id FROM {source} AS OF POSITION {at}");
                    assert_eq!(say(&mut ana, &query).await, ["| 1"], "{policy}: {change}: {query}");
                }
            }
        }
    }
}

/// The clerk's policy looks up `mine`, through a view, and admits row 1 of `rx`.
const LOOKUP: &str = "CREATE ROLE clerk LOGIN; CREATE TABLE rx (id int PRIMARY KEY, shop int);
    CREATE TYPE mood AS ENUM ('calm'); INSERT INTO rx VALUES (1, 1), (2, 1), (3, 1), (10, 1);
    CREATE TABLE mine (k serial PRIMARY KEY, id int, rank int, spare mood, gone int);
    CREATE INDEX old ON mine (id); CREATE VIEW own AS SELECT id FROM mine;
    INSERT INTO mine (id, rank) VALUES (1, 10); GRANT SELECT ON rx, own, mine TO clerk;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
    CREATE POLICY p ON rx USING (EXISTS (SELECT FROM own WHERE own.id = rx.id))";

/// What the clerk's transaction is told after each change, and what her next one is. The first change
/// comes after one that would show her row 2 in place of row 1.
async fn across(changes: &[&str]) -> [Vec<String>; 2] {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    admin.query(LOOKUP).await.unwrap();
    let clerk = &mut cluster.session(0, "clerk").await;
    let other = &mut cluster.session(0, "clerk").await;
    let query = "SELECT id FROM rx ORDER BY id";
    assert_eq!(say(clerk, &format!("BEGIN; {query}")).await, ["BEGIN", "| 1"]);
    let snapshot = admin.position().unwrap();
    admin.query("UPDATE mine SET id = 2").await.unwrap();
    let mut told = Vec::new();
    for change in changes {
        admin.query(change).await.unwrap();
        // This has the same text and the same tables, but its plan makes lookups in the present.
        say(other, &format!("SET daybook.as_of_position = {snapshot}")).await;
        say(other, query).await;
        told.extend(say(clerk, query).await);
    }
    say(clerk, "ROLLBACK").await;
    [told, say(clerk, query).await]
}

#[tokio::test]
async fn lookups_read_the_snapshot_whatever_becomes_of_their_table() {
    for change in [
        "CREATE TABLE unrelated (k int)",
        "ALTER TABLE mine RENAME TO hers; CREATE TABLE mine (id int PRIMARY KEY)",
        "ALTER TABLE mine RENAME id TO was; ALTER TABLE mine ADD id int DEFAULT 3",
        "ALTER TABLE mine ADD later int DEFAULT 7",
        "ALTER TABLE mine DROP gone",
        "ALTER TABLE mine ALTER rank TYPE text",
        "ALTER TABLE mine DROP spare; DROP TYPE mood",
        "DROP INDEX old",
        "DROP INDEX old; CREATE UNIQUE INDEX new ON mine (id)",
        "TRUNCATE mine; INSERT INTO mine (id) VALUES (2)",
        "CREATE INDEX ON mine (rank); ALTER POLICY p ON rx USING (id IN (SELECT id FROM mine))",
        "ALTER TABLE mine ADD later int; ALTER TABLE mine ENABLE ROW LEVEL SECURITY;
         CREATE POLICY q ON mine USING (rank = 10);
         ALTER POLICY p ON rx USING (id IN (SELECT id FROM mine))",
    ] {
        assert_eq!(across(&[change]).await, [["| 1"], ["| 2"]], "{change}");
    }
}

#[tokio::test]
async fn a_newer_policy_or_view_judges_the_snapshots_lookups() {
    let changes = [
        "CREATE INDEX ON mine (rank); CREATE OR REPLACE VIEW own AS SELECT id + 2 AS id FROM mine",
        "CREATE VIEW ranks AS SELECT rank FROM mine; GRANT SELECT ON ranks TO clerk;
         UPDATE mine SET rank = 2; ALTER POLICY p ON rx USING (id IN (SELECT rank FROM ranks))",
    ];
    assert_eq!(across(&changes).await, [&["| 3", "| 10"][..], &["| 2"]]);
}

#[tokio::test]
async fn a_policy_that_the_snapshot_cannot_serve_asks_for_a_retry() {
    for change in [
        "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (2);
         CREATE OR REPLACE VIEW own AS SELECT id FROM later",
        "ALTER TABLE mine ADD later int DEFAULT 2;
         CREATE OR REPLACE VIEW own AS SELECT later AS id FROM mine",
        // In the snapshot, `shop` would be that of `rx`, and every row would pass.
        "ALTER TABLE mine ADD shop int DEFAULT 2;
         ALTER POLICY p ON rx USING (EXISTS (SELECT FROM mine WHERE shop = 1) OR id = 2)",
        // As a number, 10 would pass.
        "ALTER TABLE mine ALTER rank TYPE text;
         ALTER POLICY p ON rx USING (EXISTS (SELECT FROM mine WHERE rank > '5') OR id = 2)",
        "ALTER TABLE rx ADD later int DEFAULT 2; ALTER POLICY p ON rx USING (id = later)",
        "ALTER TABLE mine ADD later int DEFAULT 2; ALTER TABLE mine ENABLE ROW LEVEL SECURITY;
         CREATE POLICY q ON mine USING (id = later);
         ALTER POLICY p ON rx USING (id IN (SELECT id FROM mine))",
    ] {
        assert_eq!(across(&[change]).await, [["error 40001"], ["| 2"]], "{change}");
    }
}
