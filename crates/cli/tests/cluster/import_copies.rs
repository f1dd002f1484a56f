//! Files that share rows with what a table has: copies are refused, and new files are not.

use std::ops::Range;
use std::time::Duration;

use crate::harness::Cluster;
use crate::imports::{column, dump, save};

/// A cluster with a table `t`, and the command for a role that may only insert into it.
async fn with_loader() -> (Cluster, String) {
    let cluster = Cluster::up(1, 1).await;
    let setup = "CREATE TABLE t (n INT, drug TEXT); CREATE ROLE loader LOGIN PASSWORD 'pw';
        GRANT INSERT ON t TO loader";
    cluster.sql("proj1", setup).await;
    let url = format!("postgresql://loader:pw@127.0.0.1:{}/daybook", cluster.base_port);
    (cluster, format!("import --url {url} --table t t.csv"))
}

fn save_rows(cluster: &Cluster, rows: impl IntoIterator<Item = u32>) {
    let lines: String = rows.into_iter().map(|n| format!("{n},drug {n}\n")).collect();
    save(cluster, "t.csv", &format!("n,drug\n{lines}"));
}

async fn count(cluster: &Cluster) -> u32 {
    column(cluster, "SELECT count(*) FROM t").await[0].parse().unwrap()
}

#[tokio::test]
async fn a_copy_is_refused_however_it_was_edited() {
    let (cluster, load) = with_loader().await;
    let mut loaded = 0;
    for rows in [0..10, 1000..4000] {
        save_rows(&cluster, rows.clone());
        cluster.run(&load).await;
        loaded += rows.len() as u32;
        let Range { start, end } = rows;
        let edited = |n| if n == start || n == end - 1 || n % 10 == 5 { n + 50_000 } else { n };
        let copies = [
            Vec::from_iter(rows.clone().map(edited).rev()),
            (60_000..70_000).chain(rows.clone()).chain([70_000]).collect(),
            (start + 2..end - 2).filter(|n| n % 3 > 0).collect(),
        ];
        for copy in copies {
            save_rows(&cluster, copy);
            cluster.expect_refusal(&load, "edited copy").await;
        }
        let resaved: String = rows.map(edited).map(|n| format!("\"drug {n}\";{n},0\r\n")).collect();
        save(&cluster, "t.csv", &format!("Drug;N\r\n{resaved}"));
        cluster.expect_refusal(&load, "edited copy").await;
        cluster.sql("proj1", "ALTER TABLE t ALTER n TYPE NUMERIC(12, 2)").await;
        cluster.expect_refusal(&load, "edited copy").await;
    }
    assert_eq!(count(&cluster).await, loaded);
}

#[tokio::test]
async fn a_stopped_file_is_known_by_its_first_part_when_all_the_rest_is_corrected() {
    let (cluster, load) = with_loader().await;
    cluster.sql("proj1", "ALTER TABLE t ADD CHECK (n < 100)").await;
    let load = format!("{load} --part-rows 4");
    save_rows(&cluster, (0..4).chain(104..130));
    cluster.expect_refusal(&load, "The first 4 rows").await;
    save_rows(&cluster, (10..20).chain(0..10).chain(20..30));
    cluster.expect_refusal(&load, "edited copy").await;
    assert_eq!(count(&cluster).await, 4);
}

#[tokio::test]
async fn each_days_file_loads_though_some_rows_recur() {
    let (cluster, as_loader) = with_loader().await;
    let (mut loaded, mut seed) = (0, 1_u64);
    let mut draw = || {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) as u32
    };
    for day in 1..=24 {
        let size = [10, 100, 2000][day as usize % 3];
        let rows: Vec<_> = match day {
            ..=18 => (0..size).map(|n| if n % 5 == 2 { n } else { day * 10_000 + n }).collect(),
            // Every row recurs.
            _ => (0..1000).map(|_| 5000 + draw() % 60).collect(),
        };
        loaded += rows.len() as u32;
        save_rows(&cluster, rows);
        cluster.run(if day % 2 == 0 { &as_loader } else { "import --table t t.csv" }).await;
    }
    assert_eq!(count(&cluster).await, loaded);
}

#[tokio::test]
async fn rows_under_new_keys_hold_a_copy_back_and_deleted_ones_do_not() {
    let (cluster, load) = with_loader().await;
    let setup = "DROP TABLE t; CREATE TABLE t (n INT PRIMARY KEY, drug TEXT);
        GRANT INSERT ON t TO loader; INSERT INTO t VALUES (-1000)";
    cluster.sql("proj1", setup).await;
    save_rows(&cluster, 0..5);
    cluster.run(&load).await;
    save_rows(&cluster, 0..6);
    for _ in 0..2 {
        cluster.sql("proj1", "UPDATE t SET n = n + 100 WHERE n >= 0").await;
        cluster.expect_refusal(&load, "edited copy").await;
    }
    cluster.sql("proj1", "DELETE FROM t WHERE n >= 0").await;
    cluster.run(&load).await;
    assert_eq!(count(&cluster).await, 7);
}

#[tokio::test]
async fn a_table_that_was_copied_keeps_its_files_and_one_made_afresh_does_not() {
    let (cluster, load) = with_loader().await;
    let replace = async |filter| {
        let sql = format!(
            "BEGIN; CREATE TABLE next (n BIGINT, drug TEXT); GRANT INSERT ON next TO loader;
            INSERT INTO next SELECT n, upper(drug) FROM t WHERE {filter};
            DROP TABLE t; ALTER TABLE next RENAME TO t; COMMIT"
        );
        cluster.sql("proj1", &sql).await;
    };
    for _ in 0..2 {
        for rows in [0..5, 5..10] {
            save_rows(&cluster, rows);
            cluster.run(&load).await;
        }
        replace(true).await;
        cluster.expect_refusal(&load, "may have been copied").await;
        save_rows(&cluster, 20..22);
        cluster.run(&load).await;
        save_rows(&cluster, 0..5);
        cluster.expect_refusal(&load, "may have been copied").await;
        assert_eq!(count(&cluster).await, 12);
        replace(false).await;
    }
}

#[tokio::test]
async fn the_latest_of_many_loads_are_compared() {
    let (cluster, load) = with_loader().await;
    for day in 0..105 {
        save_rows(&cluster, [day]);
        cluster.run(&load).await;
    }
    for day in [5, 104] {
        save_rows(&cluster, [1000, day, 1001]);
        cluster.expect_refusal(&load, "edited copy").await;
    }
}

#[tokio::test]
async fn rows_that_no_import_noted_are_found_in_the_table() {
    let cluster = Cluster::up(1, 1).await;
    let fields = [
        ("REAL", "1.1"),
        ("NUMERIC(6, 2)", "2.5"),
        ("CHAR(5)", "it's"),
        ("TEXT", "a\\b"),
        ("TIMESTAMPTZ", "2024-01-31 10:00+02"),
        ("TIME", "10:00"),
        ("INTERVAL", "1 day"),
        ("JSONB", "[1]"),
        ("BYTEA", "\\x00ff"),
        ("BOOL", "true"),
        ("DATE[]", "{2024-01-31}"),
    ];
    let wide = || fields.iter().cycle().take(400).enumerate();
    let names = Vec::from_iter(wide().map(|(n, _)| format!("c{n}"))).join(",");
    let columns = Vec::from_iter(wide().map(|(n, it)| format!("c{n} {}", it.0))).join(",");
    let values = Vec::from_iter(wide().map(|(_, it)| it.1)).join(",");
    let literals = Vec::from_iter(wide().map(|(_, it)| format!("'{}'", it.1.replace('\'', "''"))));
    let setup = format!(
        "CREATE TABLE t (id SERIAL PRIMARY KEY, gap INT, {columns});
        INSERT INTO t ({names}) VALUES ({})",
        literals.join(",")
    );
    cluster.sql("proj1", &setup).await;
    save(&cluster, "t.csv", &format!("gap,{names}\n,{values}\n"));
    cluster.expect_refusal("import --table t t.csv", "already has most").await;
    cluster.run("import --table t --again 2 t.csv").await;
    assert_eq!(count(&cluster).await, 2);
}

#[tokio::test]
async fn a_dump_of_data_is_refused_while_most_of_its_rows_are_there_from_another() {
    let (cluster, _) = with_loader().await;
    let load = |rows: &str| {
        let rows = rows.replace(' ', "\n");
        save(&cluster, "d.sql", &dump(&format!("COPY public.t (n) FROM stdin;\n{rows}\n\\.\n")));
        "import --part-rows 2 d.sql"
    };
    cluster.run(load("1 2 3 4 5")).await;
    cluster.expect_refusal(load("9 2 3 4 8"), "edited copy").await;
    cluster.run(load("10 2 11")).await;
    cluster.sql("proj1", "DELETE FROM t WHERE n < 10").await;
    cluster.run(load("9 2 3 4 8")).await;
    assert_eq!(count(&cluster).await, 7);
}

#[tokio::test]
async fn an_excerpt_or_a_half_edited_copy_is_refused_under_any_names() {
    let (cluster, load) = with_loader().await;
    save_rows(&cluster, 0..1000);
    cluster.run(&load).await;
    let halved = Vec::from_iter((1..999).map(|n| n + n % 2 * 50_000));
    for copy in [Vec::from_iter(200..300), halved] {
        save_rows(&cluster, copy);
        cluster.expect_refusal(&load, "edited copy").await;
    }
    let rename = "ALTER TABLE t RENAME drug TO medicine; ALTER TABLE t RENAME TO u;
        CREATE TABLE t (n INT, drug TEXT); GRANT INSERT ON t TO loader";
    cluster.sql("proj1", rename).await;
    let renamed = load.replace("--table t", "--table u --rename drug=medicine");
    cluster.expect_refusal(&renamed, "edited copy").await;
    // What goes into the table that took the name says nothing of this one.
    save_rows(&cluster, 7000..7010);
    cluster.run(&load).await;
    cluster.run(&renamed).await;
    assert_eq!(column(&cluster, "SELECT count(*) FROM u").await, ["1010"]);
}

#[tokio::test]
async fn rows_are_known_from_a_file_to_a_dump_and_after_again() {
    let (cluster, as_loader) = with_loader().await;
    let load_dump = as_loader.replace("--table t t.csv", "d.sql");
    let save_dump = |rows: Range<u32>| {
        let inserts = rows.map(|n| format!("INSERT INTO public.t VALUES ({n}, 'drug {n}');\n"));
        save(&cluster, "d.sql", &dump(&inserts.collect::<String>()));
    };
    save_rows(&cluster, 0..10);
    cluster.run(&format!("{as_loader} --again 1")).await;
    cluster.expect_refusal(&as_loader, "edited copy").await;
    save_dump(2..8);
    cluster.expect_refusal(&load_dump, "edited copy").await;
    save_dump(10..20);
    cluster.run(&load_dump).await;
    save_rows(&cluster, 12..18);
    cluster.expect_refusal(&as_loader, "edited copy").await;
    assert_eq!(count(&cluster).await, 20);
}

#[tokio::test]
async fn a_stopped_load_holds_back_any_other_until_it_is_settled() {
    let (cluster, load) = with_loader().await;
    cluster.sql("proj1", "ALTER TABLE t ADD CHECK (n % 100 <> 4); INSERT INTO t VALUES (0)").await;
    let load = format!("{load} --part-rows 2");
    let stop = async |start| {
        save_rows(&cluster, start..start + 6);
        cluster.expect_refusal(&load, "The first 4 rows").await;
    };
    let load_two = async |start, flags: &str| {
        save_rows(&cluster, start..start + 2);
        cluster.run(&format!("{load}{flags}")).await;
    };
    stop(100).await;
    cluster.sql("proj1", "DELETE FROM t WHERE n IN (100, 101)").await;
    save_rows(&cluster, 110..116);
    cluster.expect_refusal(&load, "has not finished").await;
    cluster.sql("proj1", "DELETE FROM t WHERE n > 0").await;
    load_two(10, "").await;
    stop(200).await;
    load_two(20, " --again 1").await;
    load_two(30, "").await;
    stop(300).await;
    save_rows(&cluster, 300..304);
    assert!(cluster.run(&load).await.contains("already loaded"));
    load_two(40, "").await;
    stop(400).await;
    save_rows(&cluster, (400..404).chain([405]));
    cluster.run(&load).await;
    load_two(50, "").await;
    assert_eq!(count(&cluster).await, 24);
}

#[tokio::test]
async fn a_file_loads_beside_one_that_is_being_loaded() {
    let (cluster, load) = with_loader().await;
    save_rows(&cluster, 0..2000);
    save(&cluster, "other.csv", "n,drug\n-1,other\n");
    let mut long = cluster.command(&format!("{load} --part-rows 1"));
    let beside = async {
        let begun = async { while count(&cluster).await == 0 {} };
        tokio::time::timeout(Duration::from_secs(60), begun).await.unwrap();
        cluster.run(&load.replace("t.csv", "other.csv")).await;
    };
    let (long, ()) = tokio::join!(long.output(), beside);
    assert!(long.unwrap().status.success());
    assert_eq!(count(&cluster).await, 2001);
}

#[tokio::test]
async fn a_stopped_load_is_settled_in_a_new_table_only_by_its_own_file() {
    let (cluster, _) = with_loader().await;
    let create = "CREATE TABLE fresh (n INT CHECK (n <> 4), drug TEXT)";
    let load = |table: &str, rows: &[u32]| {
        save_rows(&cluster, rows.to_vec());
        format!("import --table {table} --part-rows 2 t.csv")
    };
    let swap = "DROP TABLE t; ALTER TABLE fresh RENAME TO t";
    cluster.sql("proj1", &format!("ALTER TABLE t ADD CHECK (n <> 4); {create}")).await;
    cluster.expect_refusal(&load("t", &[0, 1, 2, 3, 4, 5]), "The first 4 rows").await;
    cluster.run(&load("fresh", &[0, 1, 2, 3, 40, 5])).await;
    cluster.sql("proj1", &format!("{swap}; {create}")).await;
    cluster.run(&load("t", &[10])).await;

    cluster.expect_refusal(&load("t", &[20, 21, 4]), "The first 2 rows").await;
    cluster.run(&load("fresh", &[30])).await;
    cluster.sql("proj1", &format!("INSERT INTO fresh SELECT * FROM t; {swap}")).await;
    cluster.expect_refusal(&load("t", &[120, 121, 104]), "has not finished").await;
}

#[tokio::test]
async fn a_dump_is_known_after_its_columns_have_moved() {
    let (cluster, as_loader) = with_loader().await;
    let load = |rows: Range<u32>| {
        let rows: String = rows.map(|n| format!("{n}\tdrug {n}\n")).collect();
        let copy = format!("COPY public.t (n, drug) FROM stdin;\n{rows}\\.\n");
        save(&cluster, "d.sql", &dump(&copy));
        as_loader.replace("--table t t.csv", "d.sql")
    };
    cluster.run(&load(0..100)).await;
    let migrate = "CREATE TABLE next (drug TEXT, n INT); INSERT INTO next SELECT drug, n FROM t;
        DROP TABLE t; ALTER TABLE next RENAME TO t; GRANT INSERT ON t TO loader";
    cluster.sql("proj1", migrate).await;
    cluster.expect_refusal(&load(1..100), "--again").await;
    cluster.run(&load(100..200)).await;
    assert_eq!(count(&cluster).await, 200);
}
