//! `import` and `export` against real clusters.

use std::fmt::Write;
use std::fs;

use crate::harness::{Cluster, Signal, until};

async fn one(cluster: &Cluster, sql: &str) -> String {
    let rows = cluster.sql("proj1", sql).await.rows;
    rows[0].iter().map(|cell| cell.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join("|")
}

fn save(cluster: &Cluster, name: &str, text: &str) {
    fs::write(cluster.scratch().join(name), text).unwrap();
}

fn numbers(count: u32) -> String {
    (1..=count).fold("n,note\n".into(), |mut text, n| {
        writeln!(text, "{n},row {n}").unwrap();
        text
    })
}

#[tokio::test]
async fn an_export_imports_back_to_the_same_rows_and_holds_no_formula() {
    let cluster = Cluster::up(1, 1).await;
    let columns = r#"("=t" TEXT, n NUMERIC, b BOOLEAN, d DATE, z TIMESTAMPTZ, y BYTEA, j JSONB)"#;
    let fill = format!(
        r#"CREATE TABLE a {columns}; CREATE TABLE b {columns};
        INSERT INTO a VALUES ('', -1.250, true, '-infinity', '2024-01-31 10:00:00.5+01', '\x00', '-1'),
          (NULL, NULL, NULL, NULL, NULL, NULL, NULL),
          (' x ', 1e30, false, '0044-03-15 BC', '12345-01-01 00:00Z', '', '{{"a": "b,\"c"}}');
        INSERT INTO a ("=t") VALUES ('=1+1'), ('''=1+1'), (' @x'), (E'\t-'), ('\N'), (E'a\r\nb'),
          ('007'), ('''); DROP TABLE a; --'), ('''plain'), ('Total')"#
    );
    cluster.sql("proj1", &fill).await;
    cluster.run("export --table a -o a.csv").await;
    let text = fs::read_to_string(cluster.scratch().join("a.csv")).unwrap();
    assert!(text.starts_with("\"'=t\",n,b,d,z,y,j\n\"\",-1.250,true,\"'-infinity\","), "{text}");
    assert!(text.contains("\n\"'=1+1\",") && text.contains("\n\"' @x\","), "{text}");
    cluster.expect_refusal("import --table b a.csv", "--empty-rows null").await;
    cluster.run("import --table b --empty-rows null a.csv").await;
    let all = async |table| cluster.sql("proj1", &format!("SELECT * FROM {table}")).await;
    assert_eq!(all("a").await, all("b").await);

    cluster.sql("proj1", "CREATE TABLE keyed (k INT PRIMARY KEY, v TEXT)").await;
    save(&cluster, "gaps.csv", "k,v\n1,a\n,\n2,b\n");
    assert!(cluster.run("import --table keyed gaps.csv").await.starts_with("loaded 2 rows"));

    let lines = cluster.run("export --table a --format jsonl").await;
    assert_eq!(
        lines.lines().next().unwrap(),
        r#"{"=t":"","n":-1.250,"b":true,"d":"-infinity","z":"2024-01-31T09:00:00.5Z","y":"\\x00","j":-1}"#
    );
    cluster.expect_refusal("export --table a -o a.parquet", "cast the column").await;
    assert!(!cluster.scratch().join("a.parquet").exists());
}

#[tokio::test]
async fn names_from_a_file_stay_text_and_a_file_is_loaded_once() {
    let cluster = Cluster::up(1, 1).await;
    save(&cluster, "it's.csv", "select,\"x\"\" int); drop table t; --\"\n1,2\n");
    let import = "import --table t\";-- --create it's.csv";
    assert!(cluster.run(import).await.starts_with("loaded 1 rows"));
    assert!(cluster.run(import).await.contains("already loaded"));
    let table = "\"t\"\";--\"";
    let count = format!("SELECT count(x_int_drop_table_t) FROM {table}");
    assert_eq!(one(&cluster, &count).await, "1");
    assert_eq!(one(&cluster, "SELECT _reason FROM history('t\";--')").await, "import of it's.csv");
    cluster.run("import --table t\";-- --append twice --again second it's.csv").await;
    assert_eq!(one(&cluster, &count).await, "2");
    for emptying in ["TRUNCATE", "TRUNCATE", "DROP TABLE"] {
        cluster.sql("proj1", &format!("{emptying} {table}")).await;
        cluster.run(import).await;
        cluster.run(import).await;
        assert_eq!(one(&cluster, &count).await, "1");
    }
    save(&cluster, "other.csv", "select\n5\n");
    cluster.expect_refusal("import --table t\";-- --create other.csv", "already exists").await;
}

#[tokio::test]
async fn a_bad_file_loads_nothing_or_says_what_it_loaded_and_resumes() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (n INTEGER CHECK (n > 0), note TEXT)").await;
    let (summary, good) = ("SELECT count(*), sum(n) FROM t", numbers(30));
    let in_parts = "import --table t --part-rows 10 t.csv";

    save(&cluster, "t.csv", &good.replace("\n25,", "\nabout 25,"));
    cluster.expect_refusal(in_parts, "line 26").await;
    save(&cluster, "t.csv", &good.replace("\n25,", "\n-25,"));
    cluster.expect_refusal("import --table t t.csv", "line 26").await;
    assert_eq!(one(&cluster, summary).await, "0|NULL");

    cluster.expect_refusal(in_parts, "The first 20 rows, through line 21, are loaded").await;
    save(&cluster, "t.csv", &good.replace("row 15", "changed"));
    cluster.expect_refusal(in_parts, "lines 12 to 21 are not what").await;
    cluster.expect_refusal("import --table t t.csv", "are not what").await;
    assert_eq!(one(&cluster, summary).await, "20|210");

    save(&cluster, "t.csv", &good);
    assert!(cluster.run(in_parts).await.contains("after 20 from an earlier run"));
    assert_eq!(one(&cluster, summary).await, "30|465");
}

#[tokio::test]
async fn a_large_load_reports_its_first_duplicate() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (n INTEGER PRIMARY KEY, note TEXT UNIQUE)").await;
    save(&cluster, "t.csv", &(numbers(5000) + "7,row 4000\n4999,x\n1,y\n"));
    for words in ["line 5002: duplicate key", "Key (n)=(7) already exists"] {
        cluster.expect_refusal("import --table t t.csv", words).await;
    }
    save(&cluster, "t.csv", &numbers(5000));
    cluster.run("import --table t t.csv").await;
    assert_eq!(one(&cluster, "SELECT n FROM t WHERE note = 'row 4000'").await, "4000");
    cluster
        .expect_refusal("import --table t --append b --again 2 t.csv", "Key (n)=(1) already exists")
        .await;
}

#[tokio::test]
async fn no_row_is_lost_or_loaded_twice_when_the_importer_a_projection_and_the_log_die() {
    load_through_deaths("t.csv", &numbers(20_000), "import --table t --part-rows 20 t.csv").await;
}

#[tokio::test]
async fn nor_is_a_row_of_a_dump() {
    let rows = numbers(20_000).replace("n,note\n", "").replace(',', "\t");
    let dump = format!(
        "--\n-- PostgreSQL database dump\nSET row_security = off;\n\
         COPY public.t (n, note) FROM stdin;\n{rows}\\.\n-- PostgreSQL database dump complete\n"
    );
    load_through_deaths("t.sql", &dump, "import --part-rows 20 t.sql").await;
}

async fn load_through_deaths(name: &str, text: &str, import: &str) {
    let mut cluster = Cluster::up(1, 2).await;
    cluster.sql("proj2", "CREATE TABLE t (n INTEGER, note TEXT)").await;
    save(&cluster, name, text);
    let await_rows = async |cluster: &Cluster, least: u32| {
        let sql = format!("SELECT 1 FROM t HAVING count(*) >= {least}");
        until("rows", async || cluster.sql("proj2", &sql).await.rows.pop()).await;
    };
    cluster.spawn(import);
    await_rows(&cluster, 1000).await;
    cluster.last_spawned().kill().await.unwrap();

    let output = cluster.spawn(import);
    await_rows(&cluster, 3000).await;
    cluster.signal("proj1", Signal::KILL).await;
    await_rows(&cluster, 5000).await;
    cluster.signal("log1", Signal::KILL).await;
    let _log = cluster.command("node --name log1").spawn().unwrap();
    let status = cluster.last_spawned().wait().await.unwrap();
    assert!(status.success(), "{}", fs::read_to_string(output).unwrap());
    let counts = cluster.sql("proj2", "SELECT count(*), count(DISTINCT n) FROM t").await;
    assert_eq!(counts.rows, [[Some("20000".to_owned()), Some("20000".to_owned())]]);
}
