//! The extended protocol, and results that change while they are held back.

use crate::Cluster;
use crate::client::Client;

async fn with_table() -> (Cluster, Client, Client) {
    let cluster = Cluster::start().await;
    let (mut a, b) = (cluster.client().await, cluster.client().await);
    a.script("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)")
        .answer()
        .await;
    (cluster, a, b)
}

/// Sends the start of a request, and waits until the server has run its one query.
async fn start_request(cluster: &Cluster, client: &mut Client) {
    let reads = cluster.engine.stats().reads;
    client.flush().await;
    while cluster.engine.stats().reads == reads {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn statements_are_described_bound_and_reported() {
    let (_cluster, mut a, _) = with_table().await;
    a.parse("add", "INSERT INTO t VALUES ($1, $2) RETURNING _position").describe("Sadd").sync();
    assert_eq!(a.answer().await, "2 parameters, 1 columns, ready I");
    a.positions.clear();
    let answer = a.bind("add", &["2", "5"]).describe("P").execute(0).sync().answer().await;
    assert_eq!(answer, format!("1 columns, [{}], INSERT 0 1, ready I", a.positions[0]));
    a.bind("add", &["x", "5"]).execute(0).run("SELECT 1").sync();
    assert_eq!(a.answer().await, "error 22P02 (parameter $1), ready I");
    a.parse("", "").bind("", &[]).describe("P").execute(0).sync();
    assert_eq!(a.answer().await, "no data, empty, ready I");

    // Binary in, binary out.
    a.parse("", "SELECT v FROM t WHERE k = $1");
    a.raw(b'B', &[0, 0, 0, 1, 0, 1, 0, 1, 0, 0, 0, 4, 0, 0, 0, 2, 0, 1, 0, 1]).execute(0).sync();
    assert_eq!(a.answer().await, r"[\x00\x00\x00\x05], SELECT 1, ready I");
    // The write, the error of its bad argument, and the query are each true at one.
    assert_eq!(a.positions.len(), 3);
}

#[tokio::test]
async fn a_held_result_is_replaced_when_the_transaction_runs_again() {
    let (cluster, mut a, mut b) = with_table().await;
    a.run("SELECT v FROM t WHERE k = 1").run("UPDATE t SET v = v * 2 WHERE k = 1 RETURNING v");
    start_request(&cluster, &mut a).await;
    b.script("UPDATE t SET v = 4").answer().await;
    assert_eq!(a.sync().answer().await, "[4], SELECT 1, [8], UPDATE 1, ready I");
}

#[tokio::test]
async fn an_error_found_on_running_again_appears_at_its_own_statement() {
    let (cluster, mut a, mut b) = with_table().await;
    a.run("SELECT v FROM t WHERE k = 1").run("INSERT INTO t VALUES (2, 0)");
    a.parse("later", "INSERT INTO t VALUES (3, 0)").bind("later", &[]).execute(0);
    start_request(&cluster, &mut a).await;
    b.script("INSERT INTO t VALUES (2, 9)").answer().await;
    assert_eq!(a.sync().answer().await, "[0], SELECT 1, error 23505, ready I");
    // Nothing after the error happened, not even the Parse.
    assert_eq!(
        a.parse("later", "SELECT count(*) FROM t")
            .bind("later", &[])
            .execute(0)
            .sync()
            .answer()
            .await,
        "[2], SELECT 1, ready I"
    );
}

#[tokio::test]
async fn later_requests_of_a_pipeline_are_answered_as_in_a_failed_transaction() {
    let (_cluster, mut a, mut b) = with_table().await;
    // Usually both run before either commits, and the loser learns of the key only at COMMIT.
    for k in 2..12 {
        for client in [&mut a, &mut b] {
            client.run("BEGIN").sync().run(&format!("INSERT INTO t VALUES ({k}, 0)")).sync();
            client.run("SELECT v FROM t WHERE k = 1").sync().run("COMMIT").sync().flush().await;
        }
        let mut answers = [a.until("ready", 4).await, b.until("ready", 4).await];
        answers.sort();
        let won = "BEGIN, ready T, INSERT 0 1, ready T, [0], SELECT 1, ready T, COMMIT, ready I";
        let lost = "BEGIN, ready T, error 23505, ready E, error 25P02, ready E, ROLLBACK, ready I";
        assert_eq!(answers, [won, lost]);
    }
}

#[tokio::test]
async fn a_flushed_result_counts_as_seen() {
    let (_cluster, mut a, mut b) = with_table().await;
    a.run("UPDATE t SET v = v * 2 WHERE k = 1 RETURNING v").raw(b'H', &[]);
    assert_eq!(a.until("UPDATE", 1).await, "[0], UPDATE 1");
    b.script("UPDATE t SET v = 4").answer().await;
    assert_eq!(a.sync().answer().await, "error 40001, ready I");
}

#[tokio::test]
async fn a_position_that_is_wanted_before_the_commit_is_refused() {
    let (_cluster, mut a, _) = with_table().await;
    a.run("DELETE FROM t").run("INSERT INTO t VALUES (2, 0) RETURNING _position").raw(b'H', &[]);
    assert_eq!(a.until("error", 1).await, "DELETE 1, error 0A000");
    assert_eq!(
        a.sync().run("SELECT k FROM t").sync().until("ready", 2).await,
        "ready I, [1], SELECT 1, ready I"
    );
}

#[tokio::test]
async fn a_repeat_with_fewer_statements_is_refused_at_its_commit() {
    let (_cluster, mut a, _) = with_table().await;
    let start = "SET daybook.request_id = 'x'; DELETE FROM t";
    a.script(&format!("{start}; INSERT INTO t VALUES (2, 0)")).answer().await;
    assert_eq!(a.script(start).answer().await, "SET, error 22023, ready I");
}

#[tokio::test]
async fn a_request_id_that_ends_unused_is_refused() {
    let (_cluster, mut a, _) = with_table().await;
    let set = "SELECT set_config('daybook.request_id', 'x', true)";
    assert_eq!(a.run(set).sync().answer().await, "error 25P01, ready I");
    // The Sync may come only after the statement has been answered.
    a.run(set).raw(b'H', &[]).until("SELECT", 1).await;
    assert_eq!(a.sync().answer().await, "error 25P01, ready I");
    let own = "SELECT set_config('app.shop', 'x', true)";
    assert_eq!(a.run(own).sync().answer().await, "notice, [x], SELECT 1, ready I");
    assert_eq!(
        a.run(set).run("DELETE FROM t").sync().answer().await,
        "[x], SELECT 1, DELETE 1, ready I"
    );
}

#[tokio::test]
async fn a_portal_gives_a_long_result_in_parts() {
    let (_cluster, mut a, _) = with_table().await;
    a.run("BEGIN")
        .parse("", "SELECT g FROM generate_series(1, 50000) g")
        .bind("", &[])
        .execute(2)
        .sync();
    assert_eq!(a.answer().await, "BEGIN, [1], [2], suspended, ready T");
    assert!(a.execute(49_997).sync().answer().await.ends_with("[49999], suspended, ready T"));
    assert_eq!(
        a.execute(5).execute(5).sync().answer().await,
        "[50000], SELECT 1, SELECT 0, ready T"
    );
    a.parse("", "INSERT INTO t VALUES (2, 0), (3, 0) RETURNING k")
        .bind("", &[])
        .execute(1)
        .execute(0);
    assert_eq!(
        a.run("COMMIT").sync().answer().await,
        "[2], suspended, [3], INSERT 0 1, COMMIT, ready I"
    );
    assert_eq!(a.execute(0).sync().answer().await, "error 34000, ready I");
}

#[tokio::test]
async fn a_bound_position_chooses_the_schema() {
    let (_cluster, mut a, _) = with_table().await;
    let past = a.positions[0].to_string();
    a.script("ALTER TABLE t ADD COLUMN w INT").answer().await;
    a.parse("s", "SELECT * FROM t AS OF POSITION $1").describe("Ss").sync();
    assert_eq!(a.answer().await, "1 parameters, 3 columns, ready I");
    a.bind("s", &[&past]).describe("P").execute(0).sync();
    assert_eq!(a.answer().await, "2 columns, [1 0], SELECT 1, ready I");
    // A client that relies on the first description must not be given other columns.
    assert_eq!(
        a.bind("s", &[&past]).execute(0).sync().answer().await,
        "error 0A000 (prepare again), ready I"
    );

    a.script("DROP TABLE t").answer().await;
    a.parse("", "SELECT v FROM t AS OF POSITION $1 WHERE k = $2").bind("", &[&past, "1"]);
    assert_eq!(
        a.describe("P").execute(0).sync().answer().await,
        "1 columns, [0], SELECT 1, ready I"
    );
}
