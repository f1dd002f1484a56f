//! A portal gives all the rows that were true at its Bind, or an error.

use crate::Cluster;
use crate::client::Client;

async fn in_block(cluster: &Cluster, query: &str) -> Client {
    let mut client = cluster.client().await;
    let setup = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9000)";
    client.script(setup).answer().await;
    client.script("BEGIN").answer().await;
    client.parse("q", query).bind_portal(("p", "q"), false, &[]).sync().answer().await;
    client
}

async fn fetch(client: &mut Client, rows: u32) -> String {
    client.execute_portal("p", rows).sync().answer().await
}

#[tokio::test]
async fn a_fetch_that_is_refused_in_a_failed_transaction_takes_nothing() {
    let cluster = Cluster::start().await;
    let client = &mut in_block(&cluster, "SELECT k FROM t ORDER BY k").await;
    for next in 1..=2 {
        client.script("SAVEPOINT s; SELECT 1 / 0").answer().await;
        assert_eq!(fetch(client, 1).await, "error 25P02, ready E");
        client.script("ROLLBACK TO s").answer().await;
        assert_eq!(fetch(client, 1).await, format!("[{next}], suspended, ready T"));
    }
}

#[tokio::test]
async fn a_portal_stays_failed_wherever_its_error_came() {
    for (bad_row, writes) in [(1, false), (8999, false), (1, true)] {
        let cluster = Cluster::start().await;
        let query = format!("SELECT repeat('x', 500), 1 / ({bad_row} - k) FROM t");
        let client = &mut in_block(&cluster, &query).await;
        if bad_row > 1 {
            assert!(fetch(client, 1).await.ends_with("suspended, ready T"));
        }
        client.script("SAVEPOINT s").answer().await;
        if writes {
            let written = client.script("INSERT INTO t VALUES (0)").answer().await;
            assert_eq!(written, "INSERT 0 1, ready T");
        }
        assert!(fetch(client, 0).await.ends_with("error 22012, ready E"), "{bad_row}, {writes}");
        client.script("ROLLBACK TO s").answer().await;
        assert_eq!(fetch(client, 0).await, "error 55000, ready E");
    }
}

#[tokio::test]
async fn a_portal_keeps_the_settings_of_its_bind() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    client.script("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").answer().await;
    let then = *client.positions.last().unwrap();
    client.script("UPDATE t SET k = 2").answer().await;
    let query = "SELECT k, current_setting('daybook.person'), \
                 extract(hour FROM $1::timestamptz AT TIME ZONE 'UTC')::int, \
                 extract(hour FROM timestamptz '2020-01-01 12:00Z')::int FROM t";
    client.script("BEGIN; SET daybook.person = ana").answer().await;
    let noon: &[&[u8]] = &[b"2020-01-01 12:00"];
    client.parse("q", query).bind_portal(("present", "q"), false, noon).sync().answer().await;
    let look_back = format!("SET daybook.as_of_position = {then}; SET TimeZone = 'Asia/Tokyo'");
    client.script(&look_back).answer().await;
    client.bind_portal(("past", "q"), false, noon).sync().answer().await;
    let later = "RESET daybook.as_of_position; SET daybook.person = bo; SET TimeZone = 'Chile/Continental'; \
                 SET daybook.request_id = 'r'; SELECT 1";
    client.script(later).answer().await;
    assert_eq!(
        client.execute_portal("present", 0).execute_portal("past", 0).sync().answer().await,
        "[2 ana 12 12], SELECT 1, [1 ana 3 21], SELECT 1, ready T"
    );
}

#[tokio::test]
async fn statements_cannot_execute_each_other() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    client.parse("p", "SELECT 1").parse("q", "EXECUTE p").raw(b'C', b"Sp\0");
    client.parse("p", "EXECUTE q").bind("p", &[]).execute(0);
    assert_eq!(client.sync().answer().await, "error 0A000, ready I");
}

#[tokio::test]
async fn a_write_commits_beside_a_failed_portal_that_is_never_read() {
    let cluster = Cluster::start().await;
    let client = &mut in_block(&cluster, "SELECT 1 / (k - 5) FROM t ORDER BY 1").await;
    assert_eq!(client.script("DELETE FROM t WHERE k = 5").answer().await, "DELETE 1, ready T");
    // The transaction must run again, and its query fail again.
    cluster.client().await.script("INSERT INTO t VALUES (0)").answer().await;
    assert_eq!(client.script("COMMIT").answer().await, "COMMIT, ready I");
    assert!(client.script("SELECT count(*) FROM t").answer().await.contains("[9000]"));
}

#[tokio::test]
async fn a_portal_over_execute_is_one_over_its_query() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    client.script("CREATE TABLE t (k INT); INSERT INTO t VALUES (1)").answer().await;
    let look_back =
        format!("SET LOCAL daybook.as_of_position = {}", client.positions.last().unwrap());
    client.script("INSERT INTO t VALUES (2); PREPARE q AS SELECT count(*) FROM t").answer().await;
    for later in [&*look_back, "INSERT INTO t VALUES (3)"] {
        client.script("BEGIN").answer().await;
        client.parse("", "EXECUTE q").bind_portal(("p", ""), false, &[]).sync().answer().await;
        assert!(!client.script(later).answer().await.contains("error"));
        assert_eq!(fetch(client, 0).await, "[2], SELECT 1, ready T", "{later}");
        client.script("ROLLBACK").answer().await;
    }
}

/// Each argument is 1 MB of text, and over 10 MB once it is read.
#[tokio::test]
async fn text_arguments_count_as_what_they_are_read_as() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    let array = format!("{{{}2}}", "2,".repeat(500_000));
    let setup = "CREATE TABLE u (k INT); INSERT INTO u SELECT generate_series(1, 9000)";
    client.script(setup).answer().await;
    let past = format!("u AS OF POSITION {}", client.positions.last().unwrap());
    for sql in [
        "INSERT INTO u VALUES (cardinality($1::int[]))".to_owned(),
        format!("SELECT repeat('x', 500 + k % 2), cardinality($1::int[]) FROM {past}"),
    ] {
        client.script("BEGIN").answer().await;
        client.parse("", &sql);
        let mut refusal = None;
        for portal in (0..60).map(|number| format!("p{number}")) {
            client.bind_portal((&portal, ""), false, &[array.as_bytes()]);
            let answer = client.execute_portal(&portal, 1).sync().answer().await;
            if answer.contains("error") {
                refusal = Some(answer);
                break;
            }
        }
        assert_eq!(refusal.as_deref(), Some("error 54000, ready E"), "{sql}");
        client.script("ROLLBACK").answer().await;
    }
}

/// A client that has read two rows of a write, as pg-cursor and postgres.js do, and another.
async fn reading_a_write(cluster: &Cluster, write: &str) -> (Client, Client) {
    let (mut client, mut other) = (cluster.client().await, cluster.client().await);
    let setup = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3); \
                 CREATE TABLE u (k INT); PREPARE w AS INSERT INTO u SELECT k FROM t RETURNING k";
    client.script(setup).answer().await;
    client.parse("", write).bind_portal(("p", ""), false, &[]).describe("Pp").raw(b'H', &[]);
    assert_eq!(client.until("1 columns", 1).await, "1 columns");
    client.execute_portal("p", 2).raw(b'H', &[]);
    assert_eq!(client.until("suspended", 1).await, "[1], [2], suspended");
    assert_eq!(saved(&mut other).await, "1 columns, [3], SELECT 1, ready I");
    (client, other)
}

async fn saved(client: &mut Client) -> String {
    client.script("SELECT count(*) FROM u").answer().await
}

const COPY_ROWS: &str = "INSERT INTO u SELECT k FROM t RETURNING k";

#[tokio::test]
async fn the_rows_of_a_cursors_write_leave_once_it_has_committed() {
    for write in [COPY_ROWS, "EXECUTE w"] {
        let cluster = Cluster::start().await;
        let (mut client, mut other) = reading_a_write(&cluster, write).await;
        other.script("UPDATE t SET k = 9 WHERE k = 1").answer().await;
        client.execute_portal("p", 2).raw(b'H', &[]);
        assert_eq!(client.until("INSERT", 1).await, "[3], INSERT 0 1");
        assert_eq!(client.raw(b'C', b"Pp\0").sync().answer().await, "ready I");
        assert_eq!(fetch(&mut client, 0).await, "error 34000, ready I");
    }
}

#[tokio::test]
async fn nothing_after_a_cursors_write_says_that_it_was_undone() {
    for later in ["INSERT INTO u SELECT 1 / (k - 3) FROM t", "ROLLBACK", "BEGIN", "SELEC"] {
        let cluster = Cluster::start().await;
        let (mut client, mut other) = reading_a_write(&cluster, COPY_ROWS).await;
        assert_eq!(client.run(later).sync().answer().await, "error 40003, ready I", "{later}");
        assert_eq!(client.run("SELECT 1 / 0").sync().answer().await, "error 22012, ready I");
        assert_eq!(saved(&mut other).await, "1 columns, [3], SELECT 1, ready I");
    }
}

#[tokio::test]
async fn a_flush_commits_no_block_and_no_pipeline() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    client.script("CREATE TABLE u (k INT)").answer().await;
    for (first, limit) in [("BEGIN", 5), ("INSERT INTO u VALUES (0)", 5), ("", 0)] {
        client.run(first).parse("", "INSERT INTO u VALUES (1), (2) RETURNING k").bind("", &[]);
        client.execute(limit).raw(b'H', &[]).until("INSERT 0 2", 1).await;
        assert!(client.run("SELECT 1 / 0").sync().answer().await.starts_with("error 22012"));
        client.script("ROLLBACK").answer().await;
        assert_eq!(saved(client).await, "1 columns, [0], SELECT 1, ready I", "{first}");
    }
}

#[tokio::test]
async fn a_cursors_error_is_checked_where_the_horizon_has_moved_it() {
    for (corrected, code) in [(50_000, "YD002"), (0, "22P02")] {
        for is_portal in [true, false] {
            let cluster = Cluster::start().await;
            let (client, other) = (&mut cluster.client().await, &mut cluster.client().await);
            let fill = "CREATE TABLE u (k INT PRIMARY KEY, v TEXT); CREATE TABLE t (k INT); \
                        INSERT INTO u SELECT generate_series(1, 49999), '1'; \
                        INSERT INTO u VALUES (50000, 'bad')";
            other.script(fill).answer().await;
            let query = "SELECT v::int FROM u ORDER BY k";
            client.script("BEGIN READ ONLY").answer().await;
            match is_portal {
                true => client.parse("", query).bind_portal(("p", ""), false, &[]),
                false => client.run(&format!("DECLARE p CURSOR FOR {query}")),
            };
            let take = async |client: &mut Client, rows: u32| match is_portal {
                true => fetch(client, rows).await,
                false => client.run(&format!("FETCH {rows} p")).sync().answer().await,
            };
            assert!(take(client, 1).await.ends_with("ready T"));
            let change =
                format!("UPDATE u SET v = '2' WHERE k = {corrected}; INSERT INTO t VALUES (1)");
            other.script(&change).answer().await;
            let horizon = other.positions.last().unwrap();
            other.script(&format!("CALL daybook.advance_horizon({horizon})")).answer().await;
            assert!(client.script("SELECT k FROM t; SAVEPOINT s").answer().await.contains("[1]"));
            let rest = take(client, 50_000).await;
            assert!(rest.ends_with(&format!("error {code}, ready E")), "{is_portal}, {code}");
            let end = client.script("ROLLBACK TO s; COMMIT").answer().await;
            assert_eq!(end, "ROLLBACK, COMMIT, ready I", "{is_portal}, {code}");
        }
    }
}

#[tokio::test]
async fn a_write_may_follow_a_cursors_unless_that_had_a_label() {
    for (set, end, count) in [
        ("SET daybook.request_id = 'r'", "error 40003, ready I", 1),
        ("SET daybook.reason = 'why'", "error 40003, ready I", 2),
        ("RESET daybook.reason", "INSERT 0 1, ready I", 4),
    ] {
        let cluster = Cluster::start().await;
        let client = &mut cluster.client().await;
        client.script("CREATE TABLE u (k INT)").answer().await;
        for _ in 0..2 {
            client.script(set).answer().await;
            client.parse("", "INSERT INTO u VALUES (1)").bind_portal(("p", ""), false, &[]);
            client.execute_portal("p", 0).raw(b'H', &[]).until("INSERT", 1).await;
            let answer = client.run("INSERT INTO u VALUES (2)").sync().answer().await;
            assert!(answer.ends_with(end), "{set}: {answer}");
        }
        assert_eq!(saved(client).await, format!("1 columns, [{count}], SELECT 1, ready I"));
        client.script("RESET ALL").answer().await;
        assert_eq!(
            client.script("DELETE FROM u").answer().await,
            format!("DELETE {count}, ready I")
        );
    }
}

#[tokio::test]
async fn a_stall_after_execute_neither_delays_a_cursors_commit_nor_cuts_a_batch() {
    for is_cursor in [true, false] {
        let cluster = Cluster::start().await;
        let (client, other) = (&mut cluster.client().await, &mut cluster.client().await);
        client.script("CREATE TABLE u (k INT)").answer().await;
        client.parse("", "INSERT INTO u VALUES (1)").bind("", &[]).execute(1).flush().await;
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        if is_cursor {
            client.raw(b'H', &[]).until("INSERT", 1).await;
        } else {
            let answer = client.run("SELECT 1 / 0").sync().answer().await;
            assert!(answer.ends_with("error 22012, ready I"), "{answer}");
        }
        let count = u8::from(is_cursor);
        assert_eq!(saved(other).await, format!("1 columns, [{count}], SELECT 1, ready I"));
    }
}

#[tokio::test]
async fn only_the_rows_that_a_writer_has_asked_for_must_stay_the_same() {
    // The table that the other client makes moves the writer on, at its next write.
    for (change, moves, more, expected) in [
        ("DELETE FROM t WHERE k = 3", false, 1, "[2], suspended, ready T; COMMIT, ready I"),
        ("DELETE FROM t WHERE k = 3", true, 1, "[2], suspended, ready T; COMMIT, ready I"),
        ("DELETE FROM t WHERE k = 2", false, 1, "[2], suspended, ready T; error 40001, ready I"),
        ("DELETE FROM t WHERE k = 2", true, 1, "error 40001, ready E; error 40001, ready I"),
        ("INSERT INTO t VALUES (9999)", true, 2, "[2], [3], suspended, ready T; COMMIT, ready I"),
        ("INSERT INTO t VALUES (9999)", true, 3, "error 40001, ready E; error 40001, ready I"),
        (
            "INSERT INTO t VALUES (9999)",
            false,
            0,
            "[2], [3], SELECT 2, ready T; error 40001, ready I",
        ),
    ] {
        let cluster = Cluster::start().await;
        let query = "SELECT k FROM t WHERE k IN (1, 2, 3, 9999) ORDER BY k";
        let (client, mut other) = (&mut in_block(&cluster, query).await, cluster.client().await);
        assert_eq!(fetch(client, 1).await, "[1], suspended, ready T");
        other.script(change).answer().await;
        if moves {
            other.script("CREATE TABLE other (k INT)").answer().await;
            other.script("SELECT * FROM other").answer().await;
        }
        assert_eq!(client.script("INSERT INTO t VALUES (0)").answer().await, "INSERT 0 1, ready T");
        let (fetched, ended) = (fetch(client, more).await, client.script("COMMIT").answer().await);
        assert_eq!(format!("{fetched}; {ended}"), expected, "{change}, {moves}");
    }
}
