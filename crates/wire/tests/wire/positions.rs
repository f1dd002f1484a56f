//! By the end of each request, a driver's parameters are those of its last result.

use crate::Cluster;
use crate::client::Client;

const READ: &str = "SELECT v FROM t WHERE k = 1";

/// A reader, a writer, and a position at which `v` was 0.
async fn start() -> (Cluster, Client, Client, u64) {
    let cluster = Cluster::start().await;
    let (reader, mut writer) = (cluster.client().await, cluster.client().await);
    let table = "CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0), (2, 0)";
    let first = position_after(writer.script(table)).await;
    (cluster, reader, writer, first)
}

async fn position_after(client: &mut Client) -> u64 {
    let answer = client.answer().await;
    assert!(!answer.contains("error"), "{answer}");
    *client.positions.last().expect("a position has been reported")
}

async fn update(writer: &mut Client) -> u64 {
    position_after(writer.script("UPDATE t SET v = v + 1")).await
}

#[tokio::test]
async fn a_held_result_reports_its_own_position_in_its_turn() {
    let (_cluster, mut a, mut writer, first) = start().await;
    let past = format!("SELECT v FROM t AS OF POSITION {first}");
    for (statements, ends_in_past) in [
        (&[READ][..], false),
        (&[READ, &past], true),
        (&[&past, READ], false),
        (&[READ, &past, READ], false),
        (&[READ, &past, "SAVEPOINT s"], true),
        (&[READ, &past, "SELECT count(*) FROM pg_type"], true),
    ] {
        for is_one_request in [true, false] {
            let now = update(&mut writer).await;
            a.script("BEGIN").answer().await;
            let mut position = 0;
            for request in statements.chunks(if is_one_request { statements.len() } else { 1 }) {
                position = position_after(a.script(&request.join("; "))).await;
            }
            assert_eq!(position, if ends_in_past { first } else { now }, "{statements:?}");
            let shown = a.script("SHOW daybook.position; COMMIT").answer().await;
            assert!(shown.contains(&format!("[{position}]")), "{statements:?}: {shown}");
        }
    }
}

#[tokio::test]
async fn show_waits_for_a_held_read_and_refuses_before_a_commit() {
    let (_cluster, mut a, mut writer, _) = start().await;
    for show in ["SHOW daybook.position", "SELECT current_setting('daybook.position')"] {
        let now = update(&mut writer).await;
        let answer = a.script(&format!("{READ}; {show}")).answer().await;
        assert!(answer.contains(&format!("SELECT 1, 1 columns, [{now}]")), "{answer}");
        let answer = a.script(&format!("DELETE FROM t; {show}")).answer().await;
        assert_eq!(answer, "DELETE 2, error 0A000, ready I");
    }
}

#[tokio::test]
async fn a_drivers_own_query_leaves_the_position_alone() {
    let (_cluster, mut a, mut writer, first) = start().await;
    let lookup = "SELECT typname FROM pg_catalog.pg_type WHERE oid = 3802";
    assert_eq!(position_after(a.script(lookup)).await, first, "it had none");
    update(&mut writer).await;
    for script in [lookup, &format!("BEGIN; {lookup}; COMMIT")] {
        assert_eq!(position_after(a.script(script)).await, first);
    }
}

#[tokio::test]
async fn a_cursor_or_portal_reports_its_position_with_each_batch() {
    let (_cluster, mut a, mut writer, first) = start().await;
    for rows in [1, 100_000] {
        let query = format!("SELECT v FROM t, generate_series(1, {rows})");
        let opened =
            position_after(a.script(&format!("DECLARE c CURSOR WITH HOLD FOR {query}"))).await;
        let now = update(&mut a).await;
        assert_eq!(position_after(a.script("FETCH 1 c; CLOSE c")).await, opened);

        let past = query.replace("FROM t", &format!("FROM t AS OF POSITION {first}"));
        a.run("BEGIN").parse("s", &past).bind_portal(("p", "s"), false, &[]).execute_portal("p", 1);
        assert_eq!(position_after(a.sync()).await, first);
        assert_eq!(position_after(a.script(READ)).await, now);
        assert_eq!(position_after(a.execute_portal("p", 1).sync()).await, first);
        a.script("COMMIT; DEALLOCATE s").answer().await;
        update(&mut writer).await;
    }
}

#[tokio::test]
async fn a_report_that_goes_with_a_failed_result_is_made_again() {
    let (_cluster, mut a, _, _) = start().await;
    let zone = a.zone.clone();
    a.script("CREATE TABLE child (k INT REFERENCES t DEFERRABLE INITIALLY DEFERRED)")
        .answer()
        .await;
    a.script("SET TIME ZONE 'Asia/Tokyo'; INSERT INTO child VALUES (9); RESET TIME ZONE");
    assert_eq!(a.answer().await, "SET, error 23503, ready I");
    assert_eq!(a.zone, zone);
}

#[tokio::test]
async fn a_repeat_is_described_though_no_retained_position_can_plan_its_write() {
    let cluster = Cluster::start().await;
    let mut a = cluster.client().await;
    a.script("CREATE TABLE t (k INT); CREATE TABLE gone (k INT); INSERT INTO t VALUES (1)");
    a.answer().await;
    let past = a.positions.last().unwrap();
    let writes = [
        format!("INSERT INTO t SELECT k FROM t AS OF POSITION {past}"),
        "INSERT INTO gone VALUES (1)".into(),
    ];
    for is_repeat in [false, true] {
        for (id, write) in writes.iter().enumerate() {
            a.run(&format!("SET LOCAL daybook.request_id = '{id}'"));
            let answer =
                a.parse("", write).describe("S").bind("", &[]).execute(0).sync().answer().await;
            assert_eq!(
                answer, "SET, 0 parameters, no data, INSERT 0 1, ready I",
                "{is_repeat}: {write}"
            );
        }
        let mut other = cluster.engine.session("admin").await.unwrap();
        other.query("DROP TABLE IF EXISTS gone").await.unwrap();
        let horizon = other.position().unwrap();
        other.query(&format!("CALL daybook.advance_horizon({horizon})")).await.unwrap();
    }
    assert!(a.script("SELECT count(*) FROM t").answer().await.contains("[2]"));
}
