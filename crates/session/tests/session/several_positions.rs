//! A query of several positions gives what the same query does of copies that were made at each.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, say};

const SETUP: &str = "CREATE ROLE ann LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann;
    CREATE TABLE staff (who text PRIMARY KEY, shop int); INSERT INTO staff VALUES ('ann', 0);
    CREATE TABLE t (id int PRIMARY KEY, shop int, a int, b int); CREATE INDEX ON t (a);
    CREATE TABLE u (b int, a int, shop int, id int UNIQUE); CREATE INDEX ON u (b);
    CREATE VIEW v AS SELECT id, a, b, _position AS p, _time AS w FROM t";
const CHANGES: [&str; 9] = [
    "SELECT",
    "DELETE FROM t WHERE a % 3 = 0; DELETE FROM u WHERE b % 3 = 0",
    "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b",
    "CREATE INDEX late ON t (a); ALTER TABLE u DROP a; ALTER TABLE u ADD a bigint DEFAULT 7",
    "CREATE OR REPLACE VIEW v AS SELECT id, a, b, _position AS p, _time AS w FROM t WHERE id IN (SELECT b FROM u)",
    "TRUNCATE t",
    "ALTER TABLE t RENAME TO s; ALTER TABLE u RENAME TO t; ALTER TABLE s RENAME TO u",
    "DROP INDEX late; ALTER TABLE t ADD PRIMARY KEY (id)",
    "SELECT",
];
const QUERIES: [&str; 13] = [
    "(SELECT id, a FROM ? x ORDER BY id DESC LIMIT 1) UNION ALL SELECT max(a), 0 FROM ? y",
    "SELECT x.id, x.a, y.a, y.p FROM ? x JOIN ? y USING (id) WHERE x.id = #",
    "SELECT x.id, y.id FROM ? x JOIN ? y ON y.id = x.b WHERE x.a = #",
    "SELECT x.id, y.id FROM ? x LEFT JOIN ? y ON y.a = x.b WHERE x.id IN (#, #, #)",
    "SELECT count(*), sum(x.a - y.b), max(x.w), max(y.w) FROM ? x JOIN ? y USING (id)",
    "SELECT count(*), sum(x.p), sum(y.p) FROM ? x FULL JOIN ? y USING (id) WHERE x.a IS DISTINCT FROM y.a",
    "SELECT id, b FROM ? x WHERE a = # OR b = # EXCEPT SELECT id, b FROM ? y",
    "SELECT id, (SELECT max(id) FROM ? y WHERE y.b = x.a) FROM ? x WHERE id < 9",
    "SELECT id, a FROM ? x WHERE id < # AND a NOT IN (SELECT b FROM ? y WHERE EXISTS (SELECT FROM ? z WHERE z.id = y.a))",
    "(SELECT id, a FROM ? x ORDER BY a DESC, id LIMIT 3) UNION ALL (SELECT id, b FROM ? y ORDER BY b, id LIMIT 3)",
    "SELECT (SELECT max(id) FROM ? x), (SELECT min(a) FROM ? y)",
    "SELECT * FROM (SELECT x.id, y.a FROM ? x JOIN ? y USING (id) ORDER BY x.id DESC LIMIT 5) page",
    "WITH c AS (SELECT a, count(*) n FROM ? x WHERE p > 12 GROUP BY a) SELECT sum(c.n), sum(d.n) FROM c JOIN ? y USING (a) JOIN c d ON d.a = y.b",
];

#[tokio::test]
async fn each_table_is_read_as_a_copy_made_at_its_position() {
    let cluster = Cluster::start();
    let (db, mut random) = (&mut cluster.session(0, "admin").await, ChaCha8Rng::seed_from_u64(0));
    db.query(SETUP).await.unwrap();
    // Each item of FROM, beside its copy.
    let (mut items, mut guarded) = (Vec::new(), vec!["t".to_owned(), "u".to_owned()]);
    for (step, change) in CHANGES.iter().enumerate() {
        db.query(change).await.unwrap();
        for table in ["t", "u"] {
            let [i, j, k] = [(); 3].map(|()| random.random_range(1..400));
            let writes = format!(
                "INSERT INTO {table} (id, shop, a, b) SELECT n, n * {k} % 401 % 2, n * {i} % 409, n * {j} % 419
                 FROM generate_series(1, 1500 + {k}) n WHERE n * {k} % 421 < 250
                 ON CONFLICT (id) DO UPDATE SET shop = excluded.shop, b = excluded.b"
            );
            db.query(&writes).await.unwrap();
        }
        let position = db.position().unwrap();
        for name in ["t", "u", "v"] {
            let (copy, then) =
                (format!("{name}{step}"), format!("{name} AS OF POSITION {position}"));
            let (shop, stamp) =
                if name == "v" { ("0", "p, w") } else { ("shop", "_position p, _time w") };
            let script = format!(
                "CREATE TABLE {copy} (shop int, id int PRIMARY KEY, a int, b int, p bigint, w timestamptz);
                 INSERT INTO {copy} SELECT {shop}, id, a, b, {stamp} FROM {name}"
            );
            db.query(&script).await.unwrap();
            guarded.extend((name != "v").then(|| copy.clone()));
            items.push((then, copy));
        }
    }
    // Both the policy and what it looks up are later than every position read.
    for table in guarded {
        let script = format!(
            "UPDATE staff SET shop = 1; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;
             CREATE POLICY own ON {table} USING (shop = (SELECT shop FROM staff WHERE who = current_user))"
        );
        db.query(&script).await.unwrap();
    }

    let (ann, mut plans) = (&mut cluster.session(1, "ann").await, String::new());
    for round in 0..600 {
        let is_ann = round % 5 == 0;
        let mut text = format!("{} ORDER BY 1, 2", QUERIES[round % QUERIES.len()]);

        while text.contains('#') {
            text = text.replacen('#', &random.random_range(0..400).to_string(), 1);
        }
        let (mut of_copies, has_stamp) =
            (text.clone(), [".p", ".w", " p "].iter().any(|it| text.contains(it)));
        while text.contains('?') {
            let (then, copy) = items.choose(&mut random).unwrap();
            let then = match then.starts_with('v') {
                // She may not read a view's earlier query.
                true if is_ann => continue,
                false if has_stamp => &format!("(SELECT *, _position p, _time w FROM {then})"),
                _ => then,
            };
            (text, of_copies) = (text.replacen('?', then, 1), of_copies.replacen('?', copy, 1));
        }
        let asker = if is_ann { &mut *ann } else { &mut *db };
        let expected = say(asker, &of_copies).await;
        assert!(!expected.concat().starts_with("error"), "{of_copies}: {expected:?}");
        assert_eq!(say(asker, &text).await, expected, "{text}");
        plans.extend(say(asker, &format!("EXPLAIN SELECT * FROM ({text}) q")).await);
    }
    for step in ["Key Lookup", "Key Range", "Index Scan", "Union Scan", "Merge", "Hash", "backward"]
    {
        assert!(plans.contains(step), "no plan had {step}");
    }
}
