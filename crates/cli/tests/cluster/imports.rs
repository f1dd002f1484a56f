//! Imports that stop, and run again after their file, their options or their table has changed.

use std::fs::{self, File};
use std::sync::{Arc, Once};

use clap::Parser;
use daybook_files::import::{Event, ImportError, Options, Stage, import};

use crate::harness::Cluster;

pub async fn column(cluster: &Cluster, sql: &str) -> Vec<String> {
    cluster.sql("proj1", sql).await.rows.into_iter().flatten().flatten().collect()
}

pub fn save(cluster: &Cluster, name: &str, text: &str) {
    fs::write(cluster.scratch().join(name), text).unwrap();
}

pub fn dump(body: &str) -> String {
    format!("--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n")
}

/// What a person may do about a load that has stopped at row 5, whose parent is missing.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    CorrectRow,
    AddParent,
    ChangeFirstRow,
    ChangeLoadedRow,
    /// A dump cannot skip a line, and loses it.
    SkipFirstRow,
    CutOffEnd,
    OtherPartSize,
    Widen,
    /// And type one row in.
    Empty,
    /// Delete every row, and then insert it again.
    PutBack,
}

const STEPS: [Step; 10] = [
    Step::CorrectRow,
    Step::AddParent,
    Step::ChangeFirstRow,
    Step::ChangeLoadedRow,
    Step::SkipFirstRow,
    Step::CutOffEnd,
    Step::OtherPartSize,
    Step::Widen,
    Step::Empty,
    Step::PutBack,
];

struct Load<'a> {
    cluster: &'a Cluster,
    table: String,
    is_dump: bool,
    rows: Vec<(u32, u32)>,
    skips_first: bool,
    part_rows: u32,
}

impl Load<'_> {
    async fn take(&mut self, step: Step) {
        let table = &self.table;
        let sql = async |sql: String| drop(self.cluster.sql("proj1", &sql).await);
        match step {
            Step::CorrectRow => self.rows.iter_mut().for_each(|row| row.1 = 1),
            Step::AddParent => sql(format!("INSERT INTO {table}_parent VALUES (2)")).await,
            Step::ChangeFirstRow => self.rows[0].0 += 100,
            Step::ChangeLoadedRow => self.rows[2].0 += 100,
            Step::SkipFirstRow => self.skips_first = true,
            Step::CutOffEnd => self.rows.truncate(4),
            Step::OtherPartSize => self.part_rows = 100,
            Step::Widen => sql(format!("ALTER TABLE {table} ALTER n TYPE BIGINT")).await,
            Step::Empty => {
                sql(format!("TRUNCATE {table}; INSERT INTO {table} VALUES (0, 1)")).await
            }
            Step::PutBack => {
                sql(format!("CREATE TABLE {table}_copy (n INT, p INT)")).await;
                sql(format!("INSERT INTO {table}_copy SELECT * FROM {table}")).await;
                sql(format!("DELETE FROM {table}")).await;
                sql(format!("INSERT INTO {table} SELECT * FROM {table}_copy")).await;
            }
        }
    }

    /// Returns whether the command succeeded. Either way, no row is there twice.
    async fn run(&self, story: &str) -> bool {
        let Self { cluster, table, rows, part_rows, .. } = self;
        let wanted = &rows[usize::from(self.skips_first)..];
        let lines = |rows: &[(u32, u32)], gap| {
            rows.iter().map(|(n, parent)| format!("{n}{gap}{parent}\n")).collect::<String>()
        };
        let mut words = format!("import --part-rows {part_rows} {table}.txt");
        let text = if self.is_dump {
            dump(&format!("COPY public.{table} (n, p) FROM stdin;\n{}\\.\n", lines(wanted, '\t')))
        } else {
            words += &format!(" --table {table}");
            words += if self.skips_first { " --skip-lines 2" } else { "" };
            format!("n,p\n{}", lines(rows, ','))
        };
        save(cluster, &format!("{table}.txt"), &text);
        let output = cluster.command(&words).output().await.unwrap();
        let sql = format!("SELECT n FROM {table} WHERE n > 0 ORDER BY n % 100");
        let found = column(cluster, &sql).await;
        let story = format!("{story}: {found:?} after {output:?}");
        assert!(found.is_sorted_by(|a, b| a.chars().last() < b.chars().last()), "{story}");
        if output.status.success() {
            assert_eq!(found, Vec::from_iter(wanted.iter().map(|it| it.0.to_string())), "{story}");
        } else {
            assert_eq!(output.status.code(), Some(1), "{story}");
        }
        output.status.success()
    }
}

/// Takes any two steps, with a run after each or after both, and then a third that ends the error.
async fn in_any_order(is_dump: bool) {
    let cluster = &Cluster::up(1, 1).await;
    let pairs = STEPS.into_iter().flat_map(|a| STEPS.map(|b| [a, b])).filter(|[a, b]| a != b);
    let stories = pairs.flat_map(|steps| [(steps, true), (steps, false)]);
    for (number, (steps, runs_between)) in stories.enumerate() {
        let (table, story) = (format!("t{number}"), format!("{steps:?} {runs_between}"));
        let create = format!(
            "CREATE TABLE {table}_parent (id INT PRIMARY KEY); INSERT INTO {table}_parent VALUES (1);
            CREATE TABLE {table} (n INT, p INT REFERENCES {table}_parent INITIALLY DEFERRED)"
        );
        cluster.sql("proj1", &create).await;
        let rows = (1..=7).map(|n| (n, if n == 5 { 2 } else { 1 })).collect();
        let mut load = Load { cluster, table, is_dump, rows, skips_first: false, part_rows: 2 };
        assert!(!load.run(&story).await, "{story}");
        load.take(steps[0]).await;
        let is_whole = runs_between && load.run(&story).await;
        load.take(steps[1]).await;
        load.run(&story).await;
        if !steps.contains(&Step::AddParent) {
            load.take(Step::AddParent).await;
        }
        let is_harmless = |it: &Step| {
            matches!(it, Step::AddParent | Step::Widen) || *it == Step::CorrectRow && !is_whole
        };
        assert!(load.run(&story).await || !steps.iter().all(is_harmless), "{story}");
    }
}

#[tokio::test]
async fn a_stopped_import_ends_with_the_files_rows_once_or_fails() {
    in_any_order(false).await;
}

#[tokio::test]
async fn so_does_a_stopped_dump() {
    in_any_order(true).await;
}

#[tokio::test]
async fn a_loaded_file_is_known_under_any_options_and_columns() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (who TEXT, n INT)").await;
    save(&cluster, "t.csv", "who,n\nZoë,1\nBo,2\nCy,3\n");
    cluster.run("import --table t t.csv").await;
    for flags in ["--part-rows 2", "--skip-lines 2", "--encoding windows-1252", "--ignore n"] {
        cluster.expect_refusal(&format!("import --table t {flags} t.csv"), "are not what").await;
    }
    save(&cluster, "resaved.csv", "\"who\";\"n\"\r\n\"Zoë\";1\r\n\"Bo\";2\r\n\"Cy\";3\r\n");
    assert!(cluster.run("import --table t resaved.csv").await.contains("already loaded"));
    for change in ["ALTER n TYPE BIGINT", "RENAME n TO \"N\""] {
        cluster
            .sql("proj1", &format!("ALTER TABLE t {change}; UPDATE t SET who = who || '.'"))
            .await;
        assert!(cluster.run("import --table t t.csv").await.contains("already loaded"));
    }
    save(&cluster, "next.csv", "who,n\nZoë,1\nDi,4\n");
    cluster.expect_refusal("import --table t next.csv", "needs an empty table").await;
    cluster.run("import --table t --append next next.csv").await;
    assert_eq!(column(&cluster, "SELECT count(*) FROM t").await, ["5"]);
}

#[tokio::test]
async fn a_file_whose_rows_have_gone_is_never_called_loaded() {
    let cluster = Cluster::up(1, 1).await;
    let setup = "CREATE TABLE t (n INT PRIMARY KEY); CREATE ROLE loader LOGIN PASSWORD 'pw';
        GRANT INSERT ON t TO loader";
    cluster.sql("proj1", setup).await;
    let url = format!("postgresql://loader:pw@127.0.0.1:{}/daybook", cluster.base_port);
    let load = |name| format!("import --url {url} --table t {name}");
    save(&cluster, "north", "n\n1\n2\n");
    save(&cluster, "south", "n\n3\n4\n");
    let many = "INSERT INTO t SELECT generate_series(10, 2000)";
    for name in ["north", "--append s south", "--append s south", "north"] {
        cluster.run(&load(name)).await;
    }
    assert_eq!(column(&cluster, "SELECT n FROM t").await, ["1", "2", "3", "4"]);
    let emptyings = [&["TRUNCATE t"][..], &["DELETE FROM t"], &[many, "TRUNCATE t"]];
    for (label, emptying) in emptyings.into_iter().enumerate() {
        for sql in emptying {
            cluster.sql("proj1", sql).await;
        }
        for _ in 0..2 {
            cluster.run(&load("north")).await;
            cluster.expect_refusal(&load("south"), "needs an empty table").await;
            cluster.expect_refusal(&load("--append s south"), "look first").await;
            cluster.run(&format!("{} --append s{label} --again {label}", load("south"))).await;
        }
        assert_eq!(column(&cluster, "SELECT n FROM t").await, ["1", "2", "3", "4"]);
    }
    cluster.sql("proj1", "DELETE FROM t WHERE n > 1").await;
    assert!(cluster.run(&load("north")).await.contains("already loaded"));
    cluster.expect_refusal(&load("--append s2 south"), "cannot be found").await;

    let create = "CREATE TABLE public.d (\n    n integer\n);\n";
    save(&cluster, "d.sql", &dump(&format!("{create}COPY public.d (n) FROM stdin;\n1\n\\.\n")));
    cluster.run("import d.sql").await;
    for sql in ["TRUNCATE d; INSERT INTO d VALUES (2)", "DROP TABLE d"] {
        cluster.sql("proj1", sql).await;
        cluster.expect_refusal("import d.sql", "emptied or dropped").await;
    }
    cluster.run("import --again 2 d.sql").await;
}

#[tokio::test]
async fn past_the_horizon_a_file_counts_as_loaded_only_if_a_row_shows_it() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (n INT)").await;
    save(&cluster, "t.csv", "n\n1\n2\n");
    cluster.run("import --table t t.csv").await;
    let change_and_expire = async |change| {
        cluster.sql("proj1", change).await;
        let last = &column(&cluster, "SELECT position FROM daybook.applied").await[0];
        cluster.sql("proj1", &format!("CALL daybook.advance_horizon({last})")).await;
    };
    change_and_expire("UPDATE t SET n = 3 WHERE n = 1").await;
    assert!(cluster.run("import --table t t.csv").await.contains("already loaded"));
    change_and_expire("TRUNCATE t; INSERT INTO t VALUES (4)").await;
    cluster.expect_refusal("import --table t t.csv", "cannot be found").await;
    change_and_expire("DELETE FROM t").await;
    cluster.run("import --table t t.csv").await;
    assert_eq!(column(&cluster, "SELECT n FROM t").await, ["1", "2"]);
}

#[tokio::test]
async fn no_text_in_a_dump_ends_the_imports_transaction() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE live (n INT); INSERT INTO live VALUES (1)").await;
    let position =
        column(&cluster, "SELECT max(position) FROM daybook.log WHERE actor = 'admin'").await;
    for (ending, is_accepted) in [
        ("COMMIT;", true),
        ("commit work;", false),
        ("  End;", false),
        ("/* */ COMMIT;", false),
        ("; COMMIT;", false),
        ("SELECT 1; COMMIT;", false),
        ("ROLLBACK;\nDROP TABLE live;", false),
        ("SET row_security = off; DROP TABLE live;", false),
        ("SET daybook.request_id = 'x';", false),
    ] {
        save(&cluster, "d.sql", &dump(&format!("BEGIN;\nDROP TABLE live;\n{ending}\n")));
        let output = cluster.command("import --dry-run d.sql").output().await.unwrap();
        assert_eq!(output.status.success(), is_accepted, "{ending}: {output:?}");
        assert_eq!(column(&cluster, "SELECT n FROM live").await, ["1"], "{ending}");
    }
    let last = "SELECT max(position) FROM daybook.log WHERE actor = 'admin'";
    assert_eq!(column(&cluster, last).await, position);

    let table = |value, index| {
        let create = "BEGIN;\nCREATE TABLE public.d (\n    n integer\n);\n";
        dump(&format!("{create}COPY public.d (n) FROM stdin;\n{value}\n\\.\n{index}COMMIT;\n"))
    };
    save(&cluster, "d.sql", &table("x", ""));
    cluster.expect_refusal("import d.sql", "The schema was created").await;
    save(&cluster, "d.sql", &table("5", "CREATE INDEX d_n ON public.d USING btree (n);\n"));
    cluster.run("import d.sql").await;
    assert_eq!(column(&cluster, "SELECT n FROM d").await, ["5"]);
    assert_eq!(column(&cluster, "SELECT indexname FROM pg_indexes").await, ["d_n"]);
}

#[tokio::test]
async fn an_import_stops_if_its_table_changes_between_two_parts() {
    let cluster = Cluster::up(1, 1).await;
    save(&cluster, "t.csv", "n,v\n1,500\n2,500\n3,500\n");
    for (ty, change, resumes) in [
        ("JSONB", "ALTER TABLE t ALTER v TYPE TEXT", true),
        (
            "BIGINT",
            "ALTER TABLE t ADD w FLOAT8; UPDATE t SET w = v; ALTER TABLE t DROP v;
            ALTER TABLE t RENAME w TO v",
            true,
        ),
        ("INT", "ALTER TABLE t RENAME TO old; CREATE TABLE t (n INT, v INT)", false),
    ] {
        cluster
            .sql("proj1", &format!("DROP TABLE IF EXISTS t; CREATE TABLE t (n INT, v {ty})"))
            .await;
        let (once, config) = (Once::new(), cluster.dir());
        let watcher = Arc::new(move |event| {
            if matches!(event, Event::Progress { stage: Stage::Loading, .. }) {
                let mut sql = std::process::Command::new(env!("CARGO_BIN_EXE_daybook"));
                sql.env_remove("DAYBOOK_URL").args(["sql", change, "--config"]).arg(&config);
                once.call_once(|| assert!(sql.output().unwrap().status.success()));
            }
        });
        let file = File::open(cluster.scratch().join("t.csv")).unwrap();
        let options = Options::parse_from(["import", "--table", "t", "--part-rows", "1"]);
        let stopped = import(&cluster.target(&["proj1"]), file, options, "", watcher).await;
        let stopped = stopped.unwrap_err();
        assert!(matches!(stopped.error, ImportError::Altered), "{stopped}");
        let said = cluster.run("import --table t --part-rows 1 t.csv").await;
        assert_eq!(said.contains("after 1 from an earlier run"), resumes, "{said}");
        assert_eq!(column(&cluster, "SELECT v::text FROM t").await, ["500"; 3]);
    }
}

/// Each id and digest is what 0.3.0 stored for these files, in a cluster's first table.
#[tokio::test]
async fn the_parts_that_0_3_0_loaded_are_recognised_and_those_that_failed_are_not() {
    let cluster = Cluster::up(1, 1).await;
    let create = "CREATE TABLE t (n INT PRIMARY KEY, p INT);
        CREATE TABLE parent (n INT PRIMARY KEY); INSERT INTO parent VALUES (1);
        ALTER TABLE t ADD FOREIGN KEY (p) REFERENCES parent INITIALLY DEFERRED";
    cluster.sql("proj1", create).await;
    for (id, digest, row) in [
        ("401f61babe74f4675f20a2f952bd82c9/0", "ca39cac6cd27d1c1411f2464d6b6bf6c", "1, 1"),
        ("da89e6abfdba3408fcecd1b7ee2c3359/0", "92684b207b8ac40aae9145ab92a898ef", "2, 1"),
        ("da89e6abfdba3408fcecd1b7ee2c3359/1", "c33228a4bb1ac6930d140527aadfc6e7", "3, 9"),
        ("2baf6df422d7457e32c8848fbdc3075d/0", "1 2baf6df422d7457e32c8848fbdc3075d", "4, 1"),
        ("ac24402b06147d142fb6fff27fb19327/0", "1 ac24402b06147d142fb6fff27fb19327", "5, 1"),
        ("78da0087c868e86c61be6c96448411ae/0", "1 78da0087c868e86c61be6c96448411ae", "6, 9"),
    ] {
        assert_eq!(send_as_0_3_0(&cluster, id, digest, row).await, !row.ends_with('9'), "{row}");
    }
    cluster.sql("proj1", "INSERT INTO parent VALUES (9)").await;
    save(&cluster, "one.csv", "n,p\n1,1\n");
    save(&cluster, "two.csv", "n,p\n2,1\n3,9\n");
    save(&cluster, "d.sql", &dump("COPY public.t (n, p) FROM stdin;\n4\t1\n5\t1\n6\t9\n\\.\n"));
    for (words, said) in [
        ("d.sql", "after 2 from an earlier run"),
        ("--table t one.csv", "all 1 rows were already loaded"),
        ("--table t --part-rows 1 two.csv", "after 1 from an earlier run"),
    ] {
        assert!(cluster.run(&format!("import {words}")).await.contains(said), "{words}");
    }
    assert_eq!(column(&cluster, "SELECT n FROM t").await, ["1", "2", "3", "4", "5", "6"]);
    // That release finds the part that this one added.
    let next = "import/1/78da0087c868e86c61be6c96448411ae/0/1";
    assert_eq!(
        column(&cluster, &format!("SELECT daybook.request_succeeded('{next}')")).await,
        ["t"]
    );
}

/// Whether it committed.
async fn send_as_0_3_0(cluster: &Cluster, id: &str, digest: &str, row: &str) -> bool {
    let part =
        format!("{}; SAVEPOINT part; INSERT INTO t VALUES ({row}); COMMIT", opening(id, digest));
    daybook_client::run(&cluster.connect("proj1").await, &part).await.is_ok()
}

fn opening(id: &str, digest: &str) -> String {
    format!(
        "BEGIN; SET LOCAL daybook_import.digest = '{digest}';
        SET LOCAL daybook.request_id = 'import/1/{id}';
        SELECT digest FROM (SELECT current_setting('daybook_import.digest') AS digest) AS part"
    )
}

/// What 0.3.0 names the parts of one row each, for the rows `4 1` and `5 1`.
const OLD_PARTS: [&str; 2] =
    ["2baf6df422d7457e32c8848fbdc3075d", "ac24402b06147d142fb6fff27fb19327"];

fn save_rows(cluster: &Cluster, rows: &str) {
    save(cluster, "d.sql", &dump(&format!("COPY public.t (n, p) FROM stdin;\n{rows}\\.\n")));
}

#[tokio::test]
async fn a_dump_that_0_3_0_began_is_refused_if_a_later_part_may_be_loaded() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (n INT, p INT)").await;
    for (name, row) in OLD_PARTS.into_iter().zip(["4, 1", "5, 1"]) {
        assert!(send_as_0_3_0(&cluster, &format!("{name}/0"), &format!("1 {name}"), row).await);
    }
    save_rows(&cluster, "4\t1\n5\t2\n6\t1\n");
    cluster.expect_refusal("import d.sql", "could be those from line 5 on").await;
    cluster.sql("proj1", "ALTER TABLE t ADD PRIMARY KEY (n, p)").await;
    cluster.expect_refusal("import d.sql", "could be those from line 5 on").await;
    save_rows(&cluster, "4\t1\n5\t1\n6\t1\n");
    cluster.run("import d.sql").await;
    assert_eq!(column(&cluster, "SELECT n FROM t").await, ["4", "5", "6"]);
}

#[tokio::test]
async fn a_dump_that_this_release_began_has_a_receipt_that_0_3_0_refuses() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (n INT, p INT)").await;
    save_rows(&cluster, "4\t1\n5\t1\n");
    cluster.run("import --part-rows 1 d.sql").await;
    let (client, name) = (cluster.connect("proj1").await, OLD_PARTS[0]);
    let answer = daybook_client::run(&client, &opening(&format!("{name}/0"), "")).await.unwrap();
    let receipt = answer.last().unwrap().rows[0][0].as_deref().unwrap();
    // It takes an empty receipt for none, and accepts one that has the digest after its first space.
    assert_ne!(receipt.split_once(' ').unwrap().1, name);
}

/// Each id and digest is what 0.3.0 stored for the file, in a cluster's first table.
#[tokio::test]
async fn a_file_that_0_3_0_read_otherwise_is_not_loaded_again() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (c CHAR(3), f FLOAT8, d DATE[])").await;
    save(&cluster, "t.csv", "c;f;d\n\"\";1.250;{01/02/2024}\n");
    let (id, digest) = ("db54f1cc2fcd5cd34c954505d7b1a381/0", "aa4625c283b54163ef1deb3e41b67ccf");
    assert!(send_as_0_3_0(&cluster, id, digest, "NULL, 1.25, '{2024-01-02}'").await);
    let load = "import --table t --decimal comma --dates dmy t.csv";
    cluster.expect_refusal(load, "needs an empty table").await;
    cluster.sql("proj1", "DELETE FROM t").await;
    for _ in 0..2 {
        cluster.run(load).await;
        assert_eq!(column(&cluster, "SELECT f FROM t").await, ["1250"]);
    }
}

#[tokio::test]
async fn an_edited_copy_of_a_loaded_file_is_refused_while_its_rows_are_there() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (n INT)").await;
    let load = |rows: &str| {
        save(&cluster, "t.csv", &format!("n {rows}").replace(' ', "\n"));
        "import --table t t.csv"
    };
    cluster.run(load("1 2 3 4")).await;
    for rows in ["9 2 3 4", "1 9 3 4", "1 2 9 4", "1 2 3 4 5", "0 1 2 3 4", "2 3 4", "3 4 5"] {
        cluster.expect_refusal(load(rows), "needs an empty table").await;
    }
    cluster.sql("proj1", "DELETE FROM t").await;
    cluster.run(load("1 2 9 4")).await;
    cluster.expect_refusal(load("1 2 3 4"), "look first").await;
    assert_eq!(column(&cluster, "SELECT n FROM t").await, ["1", "2", "9", "4"]);
}

#[tokio::test]
async fn a_file_whose_rows_were_put_back_is_not_loaded_again() {
    let cluster = Cluster::up(1, 1).await;
    for (table, is_by_hand) in [("a", true), ("b", false)] {
        cluster.sql("proj1", &format!("CREATE TABLE {table} (n INT)")).await;
        save(&cluster, "t.csv", "n\n1\n2\n");
        let load = format!("import --table {table} t.csv");
        cluster.run(&load).await;
        cluster.sql("proj1", &format!("DELETE FROM {table}")).await;
        if is_by_hand {
            cluster.sql("proj1", &format!("INSERT INTO {table} VALUES (1), (2)")).await;
        } else {
            cluster.run(&format!("{load} --again 2")).await;
        }
        cluster.expect_refusal(&load, "put back").await;
        assert_eq!(column(&cluster, &format!("SELECT n FROM {table}")).await, ["1", "2"]);
    }
}

#[tokio::test]
async fn a_dump_that_passes_over_conflicts_counts_as_loaded_only_while_its_keys_are_there() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE k (n INT PRIMARY KEY); INSERT INTO k VALUES (1)").await;
    let insert = |n| format!("INSERT INTO public.k VALUES ({n}) ON CONFLICT DO NOTHING;\n");
    save(&cluster, "d.sql", &dump(&(insert(1) + &insert(2))));
    cluster.expect_refusal("import d.sql", "needs an empty table").await;
    cluster.run("import --append d --part-rows 1 d.sql").await;
    assert!(cluster.run("import --append d d.sql").await.contains("already loaded"));
    for change in ["DELETE FROM k WHERE n = 2", "TRUNCATE k; INSERT INTO k VALUES (3)"] {
        cluster.sql("proj1", change).await;
        let before = column(&cluster, "SELECT n FROM k").await;
        cluster.expect_refusal("import --append d d.sql", "emptied or dropped").await;
        assert_eq!(column(&cluster, "SELECT n FROM k").await, before);
    }
    cluster.sql("proj1", "DROP TABLE k").await;
    cluster.expect_refusal("import --append d d.sql", "emptied or dropped").await;
}

#[tokio::test]
async fn a_dump_with_every_name_quoted_loads_and_resumes() {
    let cluster = Cluster::up(1, 1).await;
    let table = r#""public"."B ""b""""#;
    let copy = |rows| format!("COPY {table} (\"n\") FROM stdin;\n{rows}\\.\n");
    save(&cluster, "data.sql", &dump(&copy("3\n")));
    cluster.expect_refusal("import data.sql", "create it first").await;
    let create = format!("CREATE TABLE {table} (\n    \"n\" integer\n);\n");
    save(&cluster, "d.sql", &dump(&(create.clone() + &copy("1\nx\n"))));
    cluster.expect_refusal("import --part-rows 1 d.sql", "The first 1 rows").await;
    save(&cluster, "d.sql", &dump(&(create + &copy("1\n2\n"))));
    for name in ["d.sql", "--append 3 data.sql", "d.sql", "--append 3 data.sql"] {
        cluster.run(&format!("import {name}")).await;
    }
    assert_eq!(column(&cluster, &format!("SELECT n FROM {table}")).await, ["1", "2", "3"]);
}

#[tokio::test]
async fn an_abandoned_dump_holds_back_others_only_until_its_rows_have_gone() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE a (n INT); CREATE TABLE t (n INT, p INT)").await;
    let body = "COPY public.a (n) FROM stdin;\n1\n\\.\nCOPY public.t (n) FROM stdin;\n1\nx\n\\.\n";
    save(&cluster, "bad.sql", &dump(body));
    cluster.expect_refusal("import --part-rows 1 bad.sql", "The first 2 rows").await;
    save_rows(&cluster, "2\t1\n");
    cluster.expect_refusal("import d.sql", "needs an empty table").await;
    cluster.expect_refusal("import --append 2 d.sql", "has not finished").await;
    cluster.sql("proj1", "TRUNCATE t").await;
    cluster.run("import d.sql").await;
    for month in [3, 4] {
        save_rows(&cluster, &format!("{month}\t1\n"));
        cluster.run(&format!("import --append {month} d.sql")).await;
        let last = &column(&cluster, "SELECT position FROM daybook.applied").await[0];
        cluster.sql("proj1", &format!("CALL daybook.advance_horizon({last})")).await;
    }
    assert_eq!(column(&cluster, "SELECT n FROM t").await, ["2", "3", "4"]);
}

#[tokio::test]
async fn a_new_column_of_bpchar_takes_any_length() {
    let cluster = Cluster::up(1, 1).await;
    save(&cluster, "t.csv", "v,w\nabc,{de}\n");
    cluster.run("import --table t --create --type v=bpchar --type w=bpchar[] t.csv").await;
    assert_eq!(column(&cluster, "SELECT v, w FROM t").await, ["abc", "{de}"]);
}

#[tokio::test]
async fn a_dry_run_tries_what_is_left_of_a_dump_and_every_row_is_counted() {
    let cluster = Cluster::up(1, 1).await;
    let save_with = |parent, last| {
        let body = format!(
            "CREATE TABLE public.c (\n    n integer,\n    t text\n);
CREATE TABLE public.p (\n    n integer PRIMARY KEY\n);
INSERT INTO public.c (n, t) VALUES\n\t(1, 'it''s), (\"'),\n\t(1, ''),\n\t(1, NULL);
COPY public.p (n) FROM stdin;\n{parent}\n\\.
ALTER TABLE ONLY public.c\n    ADD CONSTRAINT f FOREIGN KEY (n) REFERENCES public.p(n);\n{last}"
        );
        save(&cluster, "d.sql", &dump(&body));
    };
    save_with("x", "");
    cluster.expect_refusal("import d.sql", "The first 3 rows").await;
    save_with("1", "CREATE TRIGGER nonsense;\n");
    cluster.expect_refusal("import --dry-run d.sql", "line 19").await;
    save_with("1", "");
    assert!(cluster.run("import --dry-run d.sql").await.contains("its 4 rows"));
    assert!(cluster.run("import d.sql").await.contains("after 3 from"));
}
