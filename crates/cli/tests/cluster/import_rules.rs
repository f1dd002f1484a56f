//! When a load may begin: in an empty table, or under a name that stands for it for ever.

use std::fs::File;
use std::sync::{Arc, Once};

use clap::Parser;
use daybook_files::import::{Event, ImportError, Options, Stage, import};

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

fn save_dump(cluster: &Cluster, rows: impl IntoIterator<Item = u32>) {
    let rows: String = rows.into_iter().map(|n| format!("{n}\tdrug {n}\n")).collect();
    save(cluster, "t.csv", &dump(&format!("COPY public.t (n, drug) FROM stdin;\n{rows}\\.\n")));
}

const MIGRATION: &str = "CREATE TABLE next (drug TEXT, n BIGINT); GRANT INSERT ON next TO loader;
    INSERT INTO next SELECT drug, n FROM t; DROP TABLE t; ALTER TABLE next RENAME TO t";

/// Saves rows as a file or a dump, with the commands of the loader and the administrator.
struct Form {
    cluster: Cluster,
    is_dump: bool,
    loader: String,
    admin: String,
}

impl Form {
    async fn new(is_dump: bool) -> Self {
        let (cluster, loader) = with_loader().await;
        let form = |words: &str| {
            words.replace(" --table t", if is_dump { "" } else { " --table t" }) + " --part-rows 2"
        };
        Self { cluster, is_dump, loader: form(&loader), admin: form("import --table t t.csv") }
    }

    fn save(&self, rows: impl IntoIterator<Item = u32>) {
        if self.is_dump { save_dump(&self.cluster, rows) } else { save_rows(&self.cluster, rows) }
    }

    /// It adds that many rows the first time, and none the second.
    async fn adds(&self, flags: &str, rows: u32) {
        let before = count(&self.cluster).await;
        for _ in 0..2 {
            self.cluster.run(format!("{} {flags}", self.loader).trim_end()).await;
            assert_eq!(count(&self.cluster).await, before + rows, "{flags}");
        }
    }

    /// It writes nothing at all.
    async fn refuses(&self, command: &str, flags: &str, words: &str) {
        let last = "SELECT max(position) FROM daybook.log WHERE actor IN ('admin', 'loader')";
        let before = column(&self.cluster, last).await;
        self.cluster.expect_refusal(format!("{command} {flags}").trim_end(), words).await;
        assert_eq!(column(&self.cluster, last).await, before, "{flags}");
    }

    async fn sql(&self, sql: &str) {
        self.cluster.sql("proj1", sql).await;
    }
}

#[tokio::test]
async fn a_new_load_needs_an_empty_table_whatever_its_rows_are_like() {
    for is_dump in [false, true] {
        let form = Form::new(is_dump).await;
        form.sql("ALTER TABLE t ADD PRIMARY KEY (n); INSERT INTO t VALUES (0)").await;
        form.save(1..6);
        form.refuses(&form.loader, "", "needs an empty table").await;
        form.refuses(&form.loader, "--again 1", "needs an empty table").await;
        form.sql("DELETE FROM t").await;
        form.adds("", 5).await;
        form.refuses(&form.admin, "", "needs an empty table").await;
        for change in ["UPDATE t SET n = n + 100", MIGRATION] {
            form.sql(change).await;
            for rows in [vec![5, 4, 3, 2, 1], vec![2, 3], vec![9, 2, 3, 4, 8], vec![70]] {
                form.save(rows);
                form.refuses(&form.loader, "", "needs an empty table").await;
            }
        }
        form.adds("--append seventy", 1).await;
    }
}

#[tokio::test]
async fn a_name_stands_for_one_content_table_and_role() {
    for is_dump in [false, true] {
        let form = Form::new(is_dump).await;
        form.sql("INSERT INTO t VALUES (0); CREATE TABLE u (n INT, drug TEXT)").await;
        form.sql("GRANT INSERT ON u TO loader; GRANT CREATE ON SCHEMA public TO loader").await;
        form.save(1..5);
        form.adds("--append it's/1", 4).await;
        form.refuses(&form.admin, "--append it's/1", "belongs to another load").await;
        for (rows, words) in [
            (vec![9, 2, 3, 4], "are not what"),
            (vec![1, 2, 3, 9], "are not what"),
            (vec![1, 2], "more rows than it has now"),
            (vec![1, 2, 3, 4, 5], "ended before line"),
        ] {
            form.save(rows);
            form.refuses(&form.loader, "--append it's/1", words).await;
            form.refuses(&form.loader, "--append it's/1 --again 1", words).await;
        }
        form.save([5]);
        form.adds("--append it's", 1).await;

        save_rows(&form.cluster, 1..5);
        let other = form.loader.replace(" --table t", "");
        for table in ["u", "new --create"] {
            let flags = format!("--append it's/1 --table {table}");
            form.refuses(&other, &flags, "belongs to another load").await;
        }
        form.save(1..5);
        form.sql(MIGRATION).await;
        let words = if is_dump { "look first" } else { "belongs to another load" };
        form.refuses(&form.loader, "--append it's/1", words).await;
        form.sql("DROP TABLE t, u; REVOKE CREATE ON SCHEMA public FROM loader; DROP ROLE loader")
            .await;
        form.sql("CREATE TABLE t (n INT, drug TEXT)").await;
        form.refuses(&form.admin, "--append it's/1", "belongs to another load").await;
    }
}

#[tokio::test]
async fn a_known_file_under_a_new_name_needs_again() {
    for is_dump in [false, true] {
        let form = Form::new(is_dump).await;
        for (rows, flags) in [(1..6, ""), (6..7, "--append first")] {
            form.save(rows);
            form.cluster.run(format!("{} {flags}", form.loader).trim_end()).await;
            form.refuses(&form.loader, "--append second", "a second time").await;
            form.refuses(&form.admin, "--append second", "a second time").await;
        }
        form.sql(MIGRATION).await;
        form.refuses(&form.loader, "--append second", "a second time").await;
        form.adds("--append second --again 1", 1).await;
        form.refuses(&form.loader, "--append third --again 1", "a second time").await;
        form.adds("--append third --again 2", 1).await;
        // Another day's file may have most of the same rows.
        form.save(1..7);
        form.adds("--append fourth", 6).await;
    }
}

#[tokio::test]
async fn a_renamed_table_keeps_its_files_whatever_is_loaded_under_its_old_name() {
    let form = Form::new(false).await;
    form.save(1..6);
    form.adds("", 5).await;
    form.sql("ALTER TABLE t RENAME drug TO medicine; ALTER TABLE t RENAME TO u").await;
    form.sql("CREATE TABLE t (n INT, drug TEXT); GRANT INSERT ON t TO loader").await;
    form.adds("", 5).await;
    let renamed = form.loader.replace("--table t", "--table u --rename drug=medicine");
    form.refuses(&renamed, "--append u", "a second time").await;
    form.save(7..9);
    form.adds("--append t", 2).await;
    form.refuses(&renamed, "", "needs an empty table").await;
    for _ in 0..2 {
        form.cluster.run(&format!("{renamed} --append u")).await;
        assert_eq!(column(&form.cluster, "SELECT count(*) FROM u").await, ["7"]);
    }
}

#[tokio::test]
async fn a_stopped_load_holds_back_a_new_name_until_it_is_settled() {
    for is_dump in [false, true] {
        let form = Form::new(is_dump).await;
        form.sql("ALTER TABLE t ADD CHECK (n % 100 <> 4)").await;
        let stop = async |start, flags: &str| {
            form.save(start..start + 6);
            let words = format!("{} {flags}", form.loader);
            form.cluster.expect_refusal(words.trim_end(), "The first 4 rows").await;
            form.save(start + 10..start + 12);
            for command in [&form.loader, &form.admin] {
                form.refuses(command, "--append other", "has not finished").await;
            }
        };
        let is_settled = async |row| {
            form.save([row]);
            form.adds(&format!("--append row{row}"), 1).await;
        };
        // A name takes over a load that had none, even with a label.
        stop(100, "").await;
        form.save((100..104).chain([105]));
        form.adds("--append a --again 1", 1).await;
        is_settled(10).await;
        stop(200, "--append b").await;
        form.adds("--append beside --again 1", 2).await;
        is_settled(11).await;
        stop(300, "--append c").await;
        form.save(300..304);
        form.adds("--append c", 0).await;
        form.save((300..304).chain([305]));
        form.refuses(&form.loader, "--append c", "ended before line").await;
        is_settled(12).await;
        // One that loaded nothing has not begun.
        form.save([404, 405, 406]);
        form.cluster.expect_refusal(&format!("{} --append d", form.loader), "check").await;
        is_settled(13).await;
        stop(500, "--append e").await;
        form.sql("TRUNCATE t").await;
        is_settled(14).await;
        is_settled(15).await;
        stop(600, "--append f").await;
        form.sql(MIGRATION).await;
        form.refuses(&form.loader, "--append other", "has not finished").await;
        form.adds("--append other --again 1", 2).await;
    }
}

#[tokio::test]
async fn of_loads_that_race_for_an_empty_table_a_name_or_a_file_one_wins() {
    let cluster = Cluster::up(1, 2).await;
    let roles = "CREATE ROLE r0 LOGIN PASSWORD 'pw'; CREATE ROLE r1 LOGIN PASSWORD 'pw'";
    cluster.sql("proj1", roles).await;
    for round in 0..30 {
        let sql = format!("CREATE TABLE t{round} (n INT); GRANT INSERT ON t{round} TO r0, r1");
        cluster.sql("proj1", &sql).await;
        let runs = (0..4).map(|run| {
            let (row, flags) = match round % 3 {
                0 => (run, String::new()),
                1 => (run, format!(" --append name{round}")),
                _ => (0, format!(" --append name{round}-{run}")),
            };
            save(&cluster, &format!("{run}.csv"), &format!("n\n{row}\n"));
            let (role, port) = (run % 2, cluster.base_port + run / 2);
            let url = format!("postgresql://r{role}:pw@127.0.0.1:{port}/daybook");
            cluster
                .command(&format!("import --url {url} --table t{round}{flags} {run}.csv"))
                .output()
        });
        let outputs = futures_util::future::join_all(Vec::from_iter(runs)).await;
        let won = outputs.iter().filter(|it| it.as_ref().unwrap().status.success()).count();
        let rows = column(&cluster, &format!("SELECT n FROM t{round}")).await;
        assert_eq!((won, rows.len()), (1, 1), "{round}: {outputs:?}");
    }
}

#[tokio::test]
async fn a_run_stops_once_its_first_parts_rows_have_gone() {
    for is_dump in [false, true] {
        let form = Form::new(is_dump).await;
        form.save(1..7);
        let (once, config) = (Once::new(), form.cluster.dir());
        let watcher = Arc::new(move |event| {
            if matches!(event, Event::Progress { stage: Stage::Loading, .. }) {
                let mut sql = std::process::Command::new(env!("CARGO_BIN_EXE_daybook"));
                sql.env_remove("DAYBOOK_URL").args(["sql", "TRUNCATE t", "--config"]).arg(&config);
                once.call_once(|| assert!(sql.output().unwrap().status.success()));
            }
        });
        let file = File::open(form.cluster.scratch().join("t.csv")).unwrap();
        let options = Options::parse_from(form.admin.split(' ').filter(|it| *it != "t.csv"));
        let stopped = import(&form.cluster.target(&["proj1"]), file, options, "", watcher).await;
        assert!(matches!(stopped.unwrap_err().error, ImportError::Gone(_)));
        assert_eq!(count(&form.cluster).await, 0);
        form.cluster.run(&format!("{} --append anew --again 1", form.admin)).await;
        assert_eq!(count(&form.cluster).await, 6);
    }
}

#[tokio::test]
async fn a_load_goes_on_past_an_id_that_was_left_reserved() {
    let (cluster, _) = with_loader().await;
    let client = cluster.connect("proj1").await;
    let reserve = "BEGIN; SET LOCAL daybook.request_id = 'import/1/name/1:a/0';
        INSERT INTO t VALUES (0); SAVEPOINT s; INSERT INTO t VALUES (1 / 0)";
    assert!(daybook_client::run(&client, reserve).await.is_err());
    drop(client);
    save_rows(&cluster, 1..3);
    for _ in 0..2 {
        cluster.run("import --table t --append a t.csv").await;
        assert_eq!(count(&cluster).await, 2);
    }
    let closed = "SELECT daybook.request_succeeded('import/1/name/1:a/0')";
    assert_eq!(column(&cluster, closed).await, ["f"]);
    let url = format!("postgresql://loader:pw@127.0.0.1:{}/daybook", cluster.base_port);
    let other = format!("import --url {url} --table t --append a t.csv");
    cluster.expect_refusal(&other, "belongs to another load").await;
}

#[tokio::test]
async fn the_functions_show_a_role_no_more_than_its_loads_need() {
    let (cluster, _) = with_loader().await;
    let secret = "CREATE TABLE secret (digest TEXT); INSERT INTO secret VALUES ('x');
        COMMIT; BEGIN; SET LOCAL daybook.request_id = 'import/1/x/0'; SELECT digest FROM secret;
        INSERT INTO secret VALUES ('y'); COMMIT";
    cluster.sql("proj1", &format!("BEGIN; {secret}")).await;
    assert!(column(&cluster, "SELECT daybook.load_receipt('import/1/x/0')").await.is_empty());
    let url = format!("postgresql://loader:pw@127.0.0.1:{}/daybook", cluster.base_port);
    for call in
        ["table_is_empty('secret')", "load_is_known('secret','')", "load_is_unfinished('secret')"]
    {
        let words = format!("sql --url {url} SELECT/**/daybook.{call}");
        cluster.expect_refusal(&words, "permission denied").await;
    }
}
