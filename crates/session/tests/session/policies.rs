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

#[tokio::test]
async fn lookups_stay_in_the_snapshot_unless_their_table_is_newer() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    let setup = "CREATE ROLE clerk LOGIN; CREATE TABLE rx (id int PRIMARY KEY);
        CREATE TABLE mine (id int PRIMARY KEY); CREATE VIEW own AS SELECT id FROM mine;
        INSERT INTO rx VALUES (1), (2), (3); INSERT INTO mine VALUES (1);
        GRANT SELECT ON rx, own TO clerk; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON rx USING (id IN (SELECT id FROM own))";
    admin.query(setup).await.unwrap();
    let clerk = &mut cluster.session(0, "clerk").await;
    assert_eq!(say(clerk, "BEGIN; SELECT id FROM rx").await, ["BEGIN", "| 1"]);
    let anew = "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (3);
        CREATE OR REPLACE VIEW own AS SELECT id FROM later";
    for (change, seen) in [
        ("UPDATE mine SET id = 2; CREATE TABLE unrelated (k int)", "| 1"),
        ("GRANT SELECT ON mine TO clerk; ALTER TABLE mine RENAME TO hers", "| 1"),
        ("ALTER POLICY p ON rx USING (EXISTS (SELECT FROM own WHERE own.id = rx.id))", "| 1"),
        (anew, "| 3"),
    ] {
        admin.query(change).await.unwrap();
        assert_eq!(say(clerk, "SELECT id FROM rx").await, [seen], "{change}");
    }
}
