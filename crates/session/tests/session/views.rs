//! A role that is granted only a view learns nothing of the rows that the view leaves out.

use crate::{Cluster, say};

const SCHEMA: &str = "
    CREATE TABLE visits (id INT PRIMARY KEY, ward INT, patient TEXT, n INT);
    CREATE INDEX ON visits (patient);
    INSERT INTO visits VALUES (1, 1, '11', 1), (3, 1, '33', 3);
    CREATE TABLE wards (ward INT PRIMARY KEY, who TEXT);
    INSERT INTO wards VALUES (1, 'bo'), (2, 'cy');
    CREATE TABLE mine (k INT PRIMARY KEY); INSERT INTO mine SELECT generate_series(1, 50);
    CREATE ROLE bo LOGIN; GRANT ALL ON mine TO bo";

const VIEWS: [&str; 9] = [
    "SELECT id, patient, n FROM visits WHERE ward = 1",
    "SELECT id, patient, n FROM visits WHERE ward::text::int + 0 = 1",
    "SELECT id, patient, n FROM visits JOIN wards USING (ward) WHERE who = current_user",
    "SELECT id, patient, n FROM visits WHERE ward IN (SELECT ward FROM wards WHERE who = 'bo')",
    "SELECT id, patient, n FROM visits v WHERE EXISTS
       (SELECT 1 FROM wards w WHERE w.ward = v.ward AND who = 'bo')",
    "SELECT id, patient, patient::int / 11 AS n FROM visits JOIN wards USING (ward) WHERE who = 'bo'",
    "SELECT id, patient, max(n) AS n FROM visits GROUP BY 1, 2 HAVING min(ward) = 1",
    "SELECT id, patient, n FROM visits EXCEPT SELECT id, patient, n FROM visits WHERE ward = 2",
    "SELECT id, patient, n FROM v2 UNION ALL SELECT * FROM v4",
];

const PROBES: [&str; 18] = [
    "SELECT * FROM @ WHERE patient::int = 11",
    "SELECT * FROM @ WHERE id = 2 AND patient::int = 11",
    "SELECT * FROM @ WHERE n = 1",
    "SELECT * FROM @ WHERE id = 2 AND n = 1 / 0",
    "SELECT * FROM @ WHERE id = 2 AND n = (SELECT 1 / 0)",
    "SELECT * FROM @ WHERE patient LIKE '%SEC\\'",
    "SELECT * FROM @ JOIN mine ON k = patient::int",
    "SELECT * FROM mine LEFT JOIN @ ON k = patient::int",
    "SELECT * FROM mine WHERE k IN (SELECT patient::int FROM @)",
    "SELECT * FROM mine WHERE EXISTS (SELECT 1 FROM @ WHERE patient::int = k)",
    "SELECT * FROM @ WHERE NOT EXISTS (SELECT 1 FROM mine WHERE k = patient::int)",
    "SELECT * FROM @ WHERE (SELECT patient::int) = 11",
    "SELECT * FROM @, LATERAL (SELECT patient::int AS x) l WHERE x = 11",
    "SELECT * FROM @, generate_series(1, patient::int) g WHERE g = 1",
    "SELECT * FROM @ a JOIN @ b ON a.patient::int = b.patient::int",
    "BEGIN; DELETE FROM mine USING @ WHERE k = patient::int; ROLLBACK",
    "EXPLAIN SELECT * FROM @ WHERE patient = 'SECRET'",
    "EXPLAIN ANALYZE SELECT * FROM @ WHERE patient = 'SECRET'",
];

#[tokio::test]
async fn a_hidden_row_changes_no_answer_and_no_error() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    let mut probes = Vec::new();
    for (number, query) in VIEWS.iter().enumerate() {
        let script = format!("CREATE VIEW v{number} AS {query}; GRANT SELECT ON v{number} TO bo");
        admin.query(&script).await.unwrap();
        probes.extend(PROBES.map(|probe| probe.replace('@', &format!("v{number}"))));
    }
    let mut before = Vec::new();
    for probe in &probes {
        before.push(say(&mut cluster.session(1, "bo").await, probe).await);
    }
    assert_eq!(before[0], ["| 1 | 11 | 1"]);
    admin.query("INSERT INTO visits VALUES (2, 2, 'SECRET', 0)").await.unwrap();
    for (probe, before) in probes.iter().zip(before) {
        assert_eq!(say(&mut cluster.session(1, "bo").await, probe).await, before, "{probe}");
    }
}

#[tokio::test]
async fn a_key_still_reaches_through_a_view() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    admin.query(&format!("{SCHEMA}; CREATE VIEW v AS {}", VIEWS[0])).await.unwrap();
    admin
        .query("INSERT INTO visits SELECT n, 2, n, 0 FROM generate_series(4, 900) n")
        .await
        .unwrap();
    for (condition, path) in [("id = 1 + 2", "Key Lookup"), ("patient LIKE '333%'", "Index Scan")] {
        let plan = say(admin, &format!("EXPLAIN SELECT * FROM v WHERE {condition}")).await;
        assert!(plan.concat().contains(path), "{plan:?}");
    }
}
