//! Work and waits that must notice their timeout or a cancel, and cursors that must not.

use std::time::Duration;

use daybook_session::{Options, Session};
use daybook_value::SqlState;
use tokio::time::{sleep, timeout};

use crate::{Cluster, say};

/// Longer than a busy machine takes to stop any work, and far shorter than that work.
const PATIENCE: Duration = Duration::from_secs(120);
const ROWS: &str = "SELECT g, repeat('x', 1000 + g % 2) FROM generate_series(1, 5000) g";
/// Each row takes about a millisecond.
const SLOW_CHECK: &str =
    "BEGIN; ALTER TABLE t ADD CONSTRAINT slow CHECK (md5(repeat(k::text, 200000)) <> '')";
const IS_ADDED: &str = "SELECT count(*) FROM pg_constraint WHERE conname = 'slow'";

async fn soon(session: &mut Session, script: &str) -> Vec<String> {
    timeout(PATIENCE, say(session, script)).await.expect("it was not stopped")
}

async fn until(condition: impl Fn() -> bool) {
    let waiting = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect("it never came about");
}

async fn start() -> (Cluster, Session, Session) {
    let cluster = Cluster::start();
    let (mut one, other) = (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
    one.query("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (0, 0)")
        .await
        .unwrap();
    (cluster, one, other)
}

#[tokio::test]
async fn one_long_call_is_stopped_by_each_limit() {
    let numbers =
        "(SELECT jsonb_agg(g) a, array_agg(g::text) k FROM generate_series(1, 900000) g) x";
    let calls = [
        "SELECT regexp_count(repeat('a', 3000000), 'a*b|a')".into(),
        "SELECT regexp_replace(repeat('<a', 3000000), '<[^>]*>|<', '', 'g')".into(),
        "SELECT regexp_split_to_array(repeat('a', 1000000), 'a*b|a')".into(),
        "SELECT repeat('a', 30000000) ~ '(?:a{255}){255}[bc]'".into(),
        "SELECT regexp_match(repeat('a', 30000000), '(?:a{255}){255}[bc]')".into(),
        format!("SELECT a @> a FROM {numbers}"),
        format!("SELECT a ?| k FROM {numbers}"),
        "SELECT repeat('a', 100000) LIKE ANY (array_agg('%' || repeat('a', 1000) || 'b'))
         FROM generate_series(1, 10000)"
            .into(),
        "INSERT INTO t SELECT regexp_count(repeat('a', 3000000), 'a*b|a')".to_owned(),
    ];
    let mut options = Options::default();
    options.limits.time = Duration::from_secs(1);
    let ((_cluster, mut timed, _), limited) = (start().await, Cluster::with(options));
    timed.query("SET statement_timeout = '1s'").await.unwrap();
    for call in &calls {
        assert_eq!(soon(&mut timed, call).await, ["error 57014"], "{call}");
    }
    assert_eq!(soon(&mut limited.session(0, "admin").await, &calls[0]).await, ["error 54000"]);
}

#[tokio::test]
async fn a_search_that_can_be_stopped_gives_the_same_answers() {
    let (_cluster, mut admin, _) = start().await;
    // The alternative never matches. It only makes the pattern large.
    for pattern in [r"(a|ab)(c|bcd)?", r"\m(\w+?)é", "x*", r"(?:d|é)\y"] {
        let answers = ["", "|(?:z{255}){100}"].map(|large| {
            let (text, pattern) = ("repeat('abcd Abé ', 4000)", format!("'{pattern}{large}'"));
            format!(
                "SELECT {text} ~ {pattern}, regexp_count({text}, {pattern}),
                 regexp_match({text}, {pattern}), regexp_replace({text}, {pattern}, '<\\1>', 'gi')"
            )
        });
        let expected = say(&mut admin, &answers[0]).await;
        assert!(expected[0].starts_with("| t"), "{pattern}");
        assert!(say(&mut admin, &answers[1]).await == expected, "{pattern}");
    }
}

#[tokio::test]
async fn binding_is_stopped_too() {
    let (_cluster, mut admin, _) = start().await;
    let sums = Vec::from_iter((0..19_000).map(|n| format!("sum(v + {n})"))).join(",");
    admin.query("SET statement_timeout = 20").await.unwrap();
    for begin in ["", "BEGIN;"] {
        // The error at its end shows that it has all been bound.
        let sql = format!("{begin} SELECT greatest({sums}), absent FROM t");
        assert_eq!(soon(&mut admin, &sql).await, ["error 57014"]);
    }
}

#[tokio::test]
async fn an_idle_cursors_clock_stops_and_each_fetch_has_its_own() {
    let (_cluster, mut admin, _) = start().await;
    let slow = format!("{ROWS} WHERE pg_sleep(CASE g WHEN 5000 THEN 800 ELSE 0 END)::text = ''");
    let declare = |name, query| format!("DECLARE {name} CURSOR WITH HOLD FOR {query}");
    admin.query("SET statement_timeout = '1s'").await.unwrap();
    // A busy machine may take that long to start them.
    loop {
        let started = std::time::Instant::now();
        let both = [
            admin.query(&declare("quick", ROWS)).await,
            admin.query(&declare("slow", &slow)).await,
        ];
        if started.elapsed() < Duration::from_secs(1) {
            break both.into_iter().for_each(|declared| _ = declared.unwrap());
        }
        admin.query("CLOSE ALL").await.unwrap();
    }
    sleep(Duration::from_millis(1200)).await;
    admin.query("RESET statement_timeout").await.unwrap();
    assert_eq!(say(&mut admin, "MOVE ALL quick; MOVE 4000 slow").await, ["MOVE 5000", "MOVE 4000"]);
    assert_eq!(
        soon(&mut admin, "SET statement_timeout = 50; MOVE ALL slow").await,
        ["error 57014"]
    );
}

#[tokio::test]
async fn a_cancel_spares_other_cursors_and_closing_one_stops_its_query() {
    let (cluster, mut admin, _) = start().await;
    let pausing = |seconds| {
        format!("{ROWS} WHERE pg_sleep(CASE g WHEN 400 THEN {seconds} ELSE 0 END)::text = ''")
    };
    admin.query(&format!("DECLARE c CURSOR WITH HOLD FOR {}", pausing(1))).await.unwrap();
    let key = admin.cancel_key();
    let cancel = async || {
        sleep(Duration::from_millis(50)).await;
        cluster.engines[0].cancel(key);
        // The flag stays set until the session has had its error.
        std::thread::sleep(Duration::from_millis(200));
    };
    assert_eq!(tokio::join!(soon(&mut admin, "SELECT pg_sleep(800)"), cancel()).0, ["error 57014"]);
    assert_eq!(say(&mut admin, "MOVE ALL c; CLOSE c").await[0], "MOVE 5000");

    let endless = format!("DECLARE c CURSOR WITH HOLD FOR {}", pausing(800));
    admin.query(&endless).await.unwrap();
    admin.query("CLOSE c").await.unwrap();
    until(|| cluster.engines[0].stats().long_statements == 0).await;

    admin.query(&endless).await.unwrap();
    assert_eq!(tokio::join!(soon(&mut admin, "MOVE ALL c"), cancel()).0, ["error 57014"]);
    until(|| cluster.engines[0].stats().long_statements == 0).await;
}

#[tokio::test]
async fn lock_timeout_ends_only_a_wait_for_a_holder() {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(5));
    let (mut holder, mut waiter) =
        (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
    let tables = "CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (0, 0);
                  CREATE TABLE own (k INT)";
    holder.query(tables).await.unwrap();
    waiter.query("SET lock_timeout = 1").await.unwrap();
    let statements =
        ["UPDATE t SET v = v + 1", "SELECT FROM t FOR UPDATE", "LOCK TABLE t", "TRUNCATE t"];
    holder.query("BEGIN; LOCK TABLE t").await.unwrap();
    for sql in statements {
        assert_eq!(
            say(&mut waiter, &format!("BEGIN; {sql}; COMMIT")).await,
            ["error 55P03"],
            "{sql}"
        );
        waiter.query("ROLLBACK").await.unwrap();
    }
    waiter.query("BEGIN; LOCK TABLE own; SAVEPOINT s").await.unwrap();
    assert_eq!(say(&mut waiter, "LOCK TABLE t").await, ["error 55P03"]);
    waiter.query("ROLLBACK TO s; INSERT INTO own VALUES (1); COMMIT").await.unwrap();
    assert_eq!(say(&mut holder, "SELECT v FROM t; COMMIT").await, ["| 0", "COMMIT"]);
    // It is shorter than the way to the leader.
    waiter.query("CREATE TABLE free (k INT)").await.unwrap();
    waiter.query("BEGIN; LOCK TABLE free; COMMIT").await.unwrap();
}

#[tokio::test]
async fn a_lock_timeout_that_was_undone_does_not_end_the_commits_wait() {
    let (_cluster, mut writer, mut holder) = start().await;
    holder.query("BEGIN; LOCK TABLE t").await.unwrap();
    writer.query("SET daybook.wait_limit = '1h'").await.unwrap();
    for sql in ["BEGIN; INSERT INTO t VALUES (1, 1); SAVEPOINT s", "SET LOCAL lock_timeout = 1"] {
        writer.query(sql).await.unwrap();
    }
    let release = async {
        sleep(Duration::from_millis(300)).await;
        holder.query("ROLLBACK").await.unwrap();
    };
    tokio::join!(writer.query("ROLLBACK TO s; COMMIT"), release).0.unwrap();
    assert_eq!(say(&mut holder, "SELECT count(*) FROM t").await, ["| 2"]);
}

#[tokio::test]
async fn an_idle_cursors_query_works_no_longer_than_the_servers_limit() {
    let mut options = Options::default();
    options.limits.time = Duration::from_secs(2);
    let cluster = Cluster::with(options);
    let mut admin = cluster.session(0, "admin").await;
    // Its second batch takes minutes. One sleep that is longer than the limit would be refused.
    let slow = "pg_sleep(CASE WHEN g > 300 THEN 1.5 ELSE 0 END)::text = ''";
    let declare = format!("DECLARE c CURSOR WITH HOLD FOR {ROWS} WHERE {slow}");
    // A busy machine may take that long to start it.
    while let Err(error) = admin.query(&declare).await {
        assert_eq!(error.code.as_str(), "54000");
    }
    until(|| cluster.engines[0].stats().long_statements == 0).await;
    assert_eq!(soon(&mut admin, "MOVE ALL c").await, ["error 54000"]);
}

#[tokio::test]
async fn a_cancel_ends_a_commits_wait_for_a_lock() {
    let (cluster, mut writer, mut holder) = start().await;
    holder.query("BEGIN; LOCK TABLE t").await.unwrap();
    let (key, waits) = (writer.cancel_key(), writer.interrupter());
    let cancel = async {
        until(|| waits.has_long_work()).await;
        cluster.engines[0].cancel(key);
    };
    let (answer, ()) = tokio::join!(soon(&mut writer, "INSERT INTO t VALUES (1, 1)"), cancel);
    assert_eq!(answer, ["error 57014"]);
    holder.query("COMMIT").await.unwrap();
    assert_eq!(say(&mut writer, "UPDATE t SET v = 2").await, ["UPDATE 1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn judging_later_writes_is_stopped_by_a_timeout_or_a_cancel() {
    for is_canceled in [false, true] {
        let (cluster, mut owner, mut writer) = start().await;
        owner.query(SLOW_CHECK).await.unwrap();
        writer.query("INSERT INTO t SELECT generate_series(1, 200000)").await.unwrap();
        let (engine, key) = (cluster.engines[0].clone(), owner.cancel_key());
        match is_canceled {
            true => drop(tokio::spawn(async move {
                sleep(Duration::from_millis(500)).await;
                engine.cancel(key);
            })),
            false => drop(owner.query("SET LOCAL statement_timeout = 100").await.unwrap()),
        }
        assert_eq!(say(&mut owner, "COMMIT").await, ["error 57014"]);
        assert_eq!(say(&mut writer, IS_ADDED).await, ["| 0"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_constraint_that_cannot_catch_up_with_writers_gives_up() {
    let (_cluster, mut owner, mut writer) = start().await;
    owner.query(SLOW_CHECK).await.unwrap();
    owner.query("SET LOCAL daybook.wait_limit = '1s'").await.unwrap();
    let insert = |n| format!("INSERT INTO t SELECT {n} * 200 + generate_series(1, 200)");
    writer.query(&insert(0)).await.unwrap();
    let writing = tokio::spawn(async move {
        for n in 1..=PATIENCE.as_millis() / 20 {
            writer.query(&insert(n)).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
    });
    let answer = say(&mut owner, "COMMIT").await.concat();
    assert!(!writing.is_finished(), "it ended only once the writes had");
    writing.abort();
    // A busy machine may hold the writer back, or the commit's verdict.
    match &*answer {
        "error YD003" => assert_eq!(say(&mut owner, IS_ADDED).await, ["| 0"]),
        other => assert!(["COMMIT", "error 40003"].contains(&other), "{other}"),
    }
}

#[tokio::test]
async fn an_index_build_heeds_its_timeout_and_says_what_it_has_left() {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(20));
    let mut admin = cluster.session(0, "admin").await;
    admin.query("CREATE TABLE t (k INT PRIMARY KEY, v INT)").await.unwrap();
    admin.query("INSERT INTO t SELECT n, n FROM generate_series(1, 100000) n").await.unwrap();
    // Each of its 25 batches takes a round trip.
    let build = "CREATE UNIQUE INDEX i ON t (v)";
    admin.query("SET statement_timeout = 200").await.unwrap();
    let error = loop {
        match admin.query(build).await.unwrap_err() {
            before_its_commit if before_its_commit.code == SqlState::QUERY_CANCELED => {}
            error => break error,
        }
    };
    assert_eq!(error.code, SqlState::STATEMENT_COMPLETION_UNKNOWN);
    assert!(error.detail.as_ref().is_some_and(|it| it.contains("statement timeout")), "{error:?}");
    assert!(error.hint.as_ref().is_some_and(|it| it.contains("may refuse a duplicate")));
    admin.query("RESET statement_timeout").await.unwrap();
    admin.query(build).await.unwrap();
    assert_eq!(say(&mut admin, "INSERT INTO t VALUES (0, 1)").await, ["error 23505"]);
}

#[tokio::test]
async fn a_cancel_ends_a_wait_for_the_logs_entries() {
    let (cluster, mut admin, _) = start().await;
    admin.query("SET daybook.wait_limit = '1h'; BEGIN; SELECT FROM t").await.unwrap();
    cluster.running.deafen(true);
    let key = admin.cancel_key();
    let cancel = async {
        sleep(Duration::from_millis(200)).await;
        cluster.engines[0].cancel(key);
    };
    let asked = soon(&mut admin, "SELECT count(hash) FROM daybook.log");
    assert_eq!(tokio::join!(asked, cancel).0, ["error 57014"]);
}

#[tokio::test]
async fn a_name_is_judged_once_however_often_it_is_used() {
    let (cluster, mut admin, _) = start().await;
    cluster.deliver();
    let terms = vec!["k"; 50_000].join(", ");
    admin.query(&format!("CREATE VIEW w AS SELECT greatest({terms}) FROM t")).await.unwrap();
    let uses = vec!["w"; 25_000].join(",");
    admin.query(&format!("SELECT greatest({uses}) FROM w AS x (w) LIMIT 0")).await.unwrap();
    cluster.flush().await;
    let ask = "SELECT count(*) FROM daybook.readers('t', '0') WHERE statement LIKE '%(w,w,%'";
    assert_eq!(soon(&mut admin, ask).await, ["| 1"]);
}
