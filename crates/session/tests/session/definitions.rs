//! A view's shown definition means what the view does, whatever has happened to its tables.

use crate::{Cluster, say};

const SCHEMA: &str = "
    CREATE TABLE pt (id INT PRIMARY KEY, ward TEXT, tags INT[]);
    CREATE TABLE bed (id INT PRIMARY KEY, note TEXT); CREATE TABLE lone (n INT);
    INSERT INTO pt VALUES (1, 'b', '{7}'), (2, 'a', '{8}'); INSERT INTO bed VALUES (1, 'x'), (3, 'y');
    INSERT INTO lone VALUES (2); CREATE VIEW base AS SELECT id FROM pt";

const VIEWS: [&str; 25] = [
    "AS SELECT * FROM pt WHERE ward = 'a'",
    "AS TABLE pt",
    "AS SELECT 0 AS id, 'z' AS note UNION TABLE bed",
    "AS SELECT * FROM (SELECT * FROM pt) s",
    "AS WITH w AS (SELECT p.* FROM pt p) SELECT x.* FROM w x JOIN w y USING (id)",
    "AS WITH patient AS (SELECT 1 AS one) SELECT * FROM pt, patient",
    "AS SELECT * FROM pt NATURAL JOIN bed",
    "AS SELECT * FROM pt NATURAL FULL JOIN bed",
    "AS SELECT * FROM pt NATURAL JOIN lone",
    "AS SELECT * FROM (pt NATURAL LEFT JOIN (SELECT * FROM bed) b) j",
    "AS SELECT ward, note FROM pt JOIN bed ON pt.id = bed.id",
    "AS SELECT id FROM bed WHERE EXISTS (SELECT * FROM pt WHERE note = 'x')",
    "AS SELECT id FROM pt WHERE id IN (SELECT * FROM lone)",
    "AS SELECT count(*) FROM (SELECT DISTINCT * FROM pt) s",
    "AS SELECT ward::varchar, pt.tags[1], (SELECT * FROM lone), _position FROM pt ORDER BY ward",
    "AS SELECT upper(ward) AS note, count(*) FROM pt GROUP BY note",
    "AS SELECT * FROM pt p (k, w) GROUP BY k",
    "AS SELECT * FROM history('pt') WHERE _position < 7",
    "AS SELECT op FROM daybook.changes(0, 'pt') WHERE op = 'insert'",
    "AS SELECT * FROM base, lone WHERE 'pt'::regclass IS NOT NULL",
    "(a, b, c, d, e) AS SELECT * FROM pt JOIN bed ON true",
    "(a, \"B c\") AS SELECT id + 1 AS ward, ward AS id FROM pt ORDER BY id",
    "(a, b) AS VALUES (1, 2)",
    "AS SELECT * FROM (SELECT * FROM pt JOIN bed ON true) s (a, b, c, d, e)",
    "AS SELECT * FROM (SELECT 1 AS \"top\") s",
];

const CHANGES: [&str; 6] = [
    "SELECT 1",
    "ALTER TABLE pt ADD note TEXT DEFAULT 'private'; ALTER TABLE lone ADD id INT DEFAULT 9",
    "CREATE OR REPLACE VIEW base AS SELECT id, ward FROM pt; ALTER TABLE bed ADD ward TEXT",
    "ALTER TABLE pt RENAME ward TO unit; ALTER TABLE pt RENAME tags TO ward",
    "ALTER TABLE pt RENAME TO patient; CREATE TABLE pt (id INT, ward TEXT, tags INT[])",
    "ALTER TABLE patient RENAME id TO \"Key\"",
];

#[tokio::test]
async fn a_shown_definition_gives_the_views_columns_and_rows_after_any_change() {
    let cluster = Cluster::start();
    let db = &mut cluster.session(0, "admin").await;
    db.query(SCHEMA).await.unwrap();
    for (n, view) in VIEWS.iter().enumerate() {
        db.query(&format!("CREATE VIEW v{n} {view}")).await.expect(view);
    }
    let mut wrong = Vec::new();
    for change in CHANGES {
        db.query(change).await.unwrap();
        for (n, view) in VIEWS.iter().enumerate() {
            let ask = format!(
                "SELECT view_definition FROM information_schema.views WHERE table_name = 'v{n}'"
            );
            let shown = say(db, &ask).await.concat().replacen("| ", "", 1);
            let made = say(db, &format!("CREATE VIEW copy AS {shown}")).await;
            let mut found = Vec::new();
            for name in [&format!("v{n}"), "copy"] {
                let script = format!(
                    "SELECT attname, atttypid FROM pg_attribute WHERE attrelid = '{name}'::regclass;
                     SELECT * FROM {name}"
                );
                found.push(say(db, &script).await);
            }
            let is_open = ["* FROM", ".*", "TABLE", "NATURAL"].iter().any(|it| shown.contains(it));
            if is_open || found[0] != found[1] || found[0][0].starts_with("error") {
                wrong.push(format!("after {change}: {view}: {shown}: {made:?} {found:?}"));
            }
            db.query("DROP VIEW IF EXISTS copy").await.unwrap();
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert_eq!(
        say(db, "SELECT pg_get_viewdef('v0'::regclass)").await,
        [
            "|  SELECT pt.\"Key\" AS id, pt.unit AS ward, pt.ward AS tags FROM public.patient AS pt WHERE pt.unit = 'a';"
        ]
    );
}

#[tokio::test]
async fn saving_the_shown_definition_leaves_the_views_past_open() {
    let cluster = Cluster::start();
    let db = &mut cluster.session(0, "admin").await;
    let view =
        "CREATE VIEW v AS SELECT * FROM bed; CREATE ROLE nurse LOGIN; GRANT SELECT ON v TO nurse";
    db.query(&format!("{SCHEMA}; {view}")).await.unwrap();
    let then = db.position().unwrap();
    db.query("ALTER TABLE bed ADD diagnosis TEXT").await.unwrap();
    let shown = say(db, "SELECT definition FROM pg_views WHERE viewname = 'v'").await.concat();
    db.query(&format!("CREATE OR REPLACE VIEW v AS {}", &shown[1..])).await.unwrap();
    let nurse = &mut cluster.session(1, "nurse").await;
    for query in ["SELECT * FROM v".into(), format!("SELECT * FROM v AS OF POSITION {then}")] {
        assert_eq!(say(nurse, &query).await, ["| 1 | x", "| 3 | y"]);
    }
}
