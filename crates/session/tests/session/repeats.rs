//! A repeat gets what its first try got, and leaves its session the same. Other work is refused.

use std::time::Duration;

use daybook_catalog::spaces;
use daybook_format::{Label, Position};
use daybook_session::{Call, Freshness, Reply, Session, Then};

use crate::{Cluster, lines, say};

const TABLES: &str = "CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0);
    CREATE TABLE held (k INT PRIMARY KEY); INSERT INTO held VALUES (1)";
const ADD: &str = "UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v";
const COPY: &str = "COPY t FROM STDIN";
const LOOKUP: &str = "SELECT typname FROM pg_type WHERE oid = 3802";

async fn start() -> (Cluster, Session) {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(TABLES).await.unwrap();
    (cluster, admin)
}

/// One that starts with `?` is prepared, with `now` for any argument.
async fn ask(session: &mut Session, sql: &str) -> Vec<String> {
    let outcome = match sql.strip_prefix('?') {
        Some(sql) => session.query_with(sql, &vec![Some("now"); sql.matches('$').count()]).await,
        None if sql.starts_with("COPY") => {
            let loaded = async {
                let call = session.parse_script(sql).await?.remove(0);
                let Reply::CopyIn(mut copy) = session.execute(call, Then::More).await? else {
                    panic!("no COPY");
                };
                copy.push(b"7\t7\n")?;
                session.execute(copy.finish(), Then::More).await?;
                session.release_last().await
            };
            match loaded.await {
                Err(error) => Err(session.abort(error).await),
                loaded => loaded,
            }
        }
        None => session.query(sql).await.map(|mut all| all.pop().unwrap_or_default()),
    };
    match outcome {
        Ok(it) => {
            lines(&it).into_iter().chain(it.notices.iter().map(|it| format!("{it:?}"))).collect()
        }
        Err(error) => vec![format!("error {}", error.code)],
    }
}

/// Each statement's answer, up to the commit's, and then the state of the session.
async fn attempt(cluster: &Cluster, statements: &[&str]) -> Vec<Vec<String>> {
    let (session, mut answers) = (&mut cluster.session(1, "admin").await, Vec::new());
    session.query("BEGIN; SET LOCAL daybook.request_id = 'r'").await.unwrap();
    for sql in statements.iter().chain(&["COMMIT", "SHOW ALL"]) {
        answers.push(ask(session, sql).await);
    }
    answers
}

fn ending(answers: &[Vec<String>]) -> &str {
    let refusal = answers.iter().flatten().find(|it| *it == "error 22023");
    refusal.unwrap_or(&answers[answers.len() - 2][0])
}

#[tokio::test]
async fn a_repeat_gets_every_answer_of_its_first_try() {
    const UNDO: &str = "ROLLBACK TO s";
    const CURSOR: &str = "DECLARE c CURSOR FOR SELECT k FROM t";
    const NOWAIT: &str = "SELECT k FROM held FOR UPDATE NOWAIT";
    let cases: &[(&[&str], &str)] = &[
        (&[ADD, "SAVEPOINT s", "SET daybook.as_of_position = {p}", "SELECT v FROM t", UNDO], ""),
        (&["SAVEPOINT s", "SET daybook.person = 'bo'", "SELECT v FROM t", UNDO, ADD], ""),
        (&["SAVEPOINT s", "SET TRANSACTION READ ONLY", "SELECT 1", "RELEASE s", ADD], ""),
        (&["SAVEPOINT s", CURSOR, UNDO, CURSOR, "FETCH c", ADD], ""),
        (&["SAVEPOINT s", NOWAIT, UNDO, NOWAIT, UNDO, ADD], ""),
        (&["SAVEPOINT s", "LOCK held NOWAIT", UNDO, ADD], ""),
        (&["SAVEPOINT s", "SET statement_timeout = 50; SELECT pg_sleep(600)", UNDO, ADD], ""),
        (&["SAVEPOINT s", "INSERT INTO t VALUES (1)", UNDO, ADD], "DELETE FROM t"),
        (&["SAVEPOINT s", "?SELECT * FROM u", UNDO, "CREATE TABLE u (k INT)"], ""),
        (&["SAVEPOINT s", "SELECT 1 AS OF POSITION 999", UNDO, ADD], ""),
        (&["SELECT v FROM t AS OF POSITION {p}", ADD], "CALL daybook.advance_horizon({now})"),
        (&["SELECT count(*) FROM pg_class WHERE relname = 'u'", "CREATE TABLE u (k INT)"], ""),
        (&["SELECT 't'::regclass", "DROP TABLE IF EXISTS u", ADD], "DROP TABLE t"),
        (&["?SELECT $1::timestamptz", ADD], ""),
        (&["PREPARE p (timestamptz) AS SELECT $1", "EXECUTE p (now())", ADD], ""),
        (&[COPY], "ALTER TABLE t RENAME TO u"),
    ];
    for (statements, between) in cases {
        let (cluster, mut admin) = start().await;
        let past = admin.position().unwrap().to_string();
        let statements: Vec<_> = statements.iter().map(|sql| sql.replace("{p}", &past)).collect();
        let statements: Vec<_> = statements.iter().map(String::as_str).collect();
        admin.query("BEGIN; LOCK TABLE held").await.unwrap();
        let first = attempt(&cluster, &statements).await;
        assert_eq!(ending(&first), "COMMIT", "{statements:?}");
        admin.query("ROLLBACK; SELECT 1").await.unwrap();
        let now = admin.position().unwrap().to_string();
        admin.query(&between.replace("{now}", &now)).await.unwrap();
        assert_eq!(attempt(&cluster, &statements).await, first, "{statements:?}");
    }
}

#[tokio::test]
async fn two_tries_are_the_same_if_they_keep_the_same_statements() {
    const TWO: &str = "INSERT INTO t VALUES (2)";
    let undo_to = |name| [TWO, "SAVEPOINT a", ADD, "SAVEPOINT b", ADD, name];
    let cases: &[(&[&str], &[&str], bool)] = &[
        (&[ADD], &["SAVEPOINT auto", ADD, "RELEASE auto"], true),
        (&[TWO, ADD], &[LOOKUP, TWO, LOOKUP, ADD], true),
        (&undo_to("ROLLBACK TO a"), &undo_to("ROLLBACK TO b"), false),
        (&[TWO, ADD], &[TWO, "SAVEPOINT s", ADD, "ROLLBACK TO s"], false),
        (&[COPY], &["COPY t FROM STDIN (NULL '7x')"], false),
        (&[COPY], &["COPY t FROM STDIN (FORMAT text)"], true),
        (&["LOCK t", ADD], &["LOCK held", ADD], false),
    ];
    for &(one, other, are_same) in cases {
        for (first, second) in [(one, other), (other, one)] {
            let (cluster, mut admin) = start().await;
            assert_eq!(ending(&attempt(&cluster, first).await), "COMMIT");
            let saved = say(&mut admin, "SELECT * FROM t").await;
            let expected = if are_same { "COMMIT" } else { "error 22023" };
            assert_eq!(ending(&attempt(&cluster, second).await), expected, "{first:?}, {second:?}");
            assert_eq!(say(&mut admin, "SELECT * FROM t").await, saved);
        }
    }
}

#[tokio::test]
async fn a_repeat_is_described_as_its_first_try_was() {
    let (cluster, _) = start().await;
    for _ in 0..2 {
        let session = &mut cluster.session(1, "admin").await;
        let start = "BEGIN; SET LOCAL daybook.request_id = 'r'; ALTER TABLE t ADD note TEXT";
        session.query(start).await.unwrap();
        let update = session.prepare("UPDATE t SET v = 1 RETURNING *", &[], Freshness::Current);
        let update = update.await.unwrap();
        let call = Call::new(update.clone(), Vec::new()).expecting(update.expected());
        session.execute(call, Then::More).await.unwrap();
        assert_eq!(lines(&session.release_last().await.unwrap()), ["| 1 | 1 | NULL"]);
        session.query("COMMIT").await.unwrap();
    }
}

#[tokio::test]
async fn the_rest_of_a_batch_is_refused_on_its_first_run_and_on_every_repeat() {
    const OTHER: &str = "DELETE FROM held";
    for (statements, between, next, is_refused) in [
        (1, "", ADD, true),
        (1, "", OTHER, true),
        (1, "BEGIN", ADD, true),
        (2, "", "DELETE FROM held RETURNING k", true),
        (2, LOOKUP, ADD, true),
        (2, "SET daybook.reason = 'other'", ADD, true),
        (200, "", OTHER, true),
        (200, "SELECT 1", ADD, true),
        (200, "BEGIN", ADD, true),
        (200, "COMMIT", ADD, true),
        (200, "RESET daybook.request_id", OTHER, false),
        (200, "SET daybook.request_id = 'next'", OTHER, false),
        (200, "RESET ALL", OTHER, false),
    ] {
        let (cluster, mut admin) = start().await;
        for projection in 0..2 {
            let session = &mut cluster.session(projection, "admin").await;
            session.query("SET daybook.request_id = 'r'").await.unwrap();
            let add = session.prepare(ADD, &[], Freshness::Local).await.unwrap();
            for _ in 0..statements {
                session.execute(Call::new(add.clone(), Vec::new()), Then::More).await.unwrap();
            }
            session.sync().await.unwrap();
            assert_eq!(session.take_released().len(), statements);
            session.query(between).await.unwrap();
            let answer = ask(session, &format!("?{next}")).await;
            assert_eq!(answer == ["error 55000"], is_refused, "{between}: {answer:?}");
        }
        let saved = say(&mut admin, "SELECT v FROM t; SELECT count(*) FROM held").await;
        assert_eq!(saved, [format!("| {statements}"), format!("| {}", u8::from(is_refused))]);
    }
}

#[tokio::test]
async fn an_unreadable_argument_leaves_the_id_free() {
    let (cluster, _) = start().await;
    assert_eq!(attempt(&cluster, &["?INSERT INTO t VALUES ($1)"]).await[0], ["error 22P02"]);
    assert_eq!(ending(&attempt(&cluster, &[ADD]).await), "COMMIT");
}

#[tokio::test]
async fn an_execute_that_cannot_be_parsed_uses_up_the_reason() {
    let (_cluster, mut admin) = start().await;
    admin.query(&format!("PREPARE p AS {ADD}")).await.unwrap();
    for script in ["EXECUTE p (", "EXECUTE p; SELECT ("] {
        admin.query("SET daybook.reason = 'why'").await.unwrap();
        assert_eq!(say(&mut admin, script).await, ["error 42601"]);
        assert_eq!(say(&mut admin, "SHOW daybook.reason").await, ["|"], "{script}");
    }
}

#[tokio::test]
async fn a_repeat_may_leave_out_an_undone_statement_that_was_sent_again() {
    let (cluster, _) = start().await;
    attempt(&cluster, &["SAVEPOINT s", ADD, "ROLLBACK TO s", ADD]).await;
    assert_eq!(ending(&attempt(&cluster, &[ADD]).await), "COMMIT");
}

#[tokio::test]
async fn an_error_at_parse_is_given_to_no_other_statement() {
    const BAD: &str = "INSERT INTO u VALUES ($1, 'x')";
    for good in ["?INSERT INTO u VALUES ($1, '2')", "?INSERT INTO u VALUES ($1, 'x')"] {
        let (cluster, mut admin) = start().await;
        admin.query("CREATE TABLE u (a TEXT, b INT)").await.unwrap();
        for _ in 0..2 {
            let session = &mut cluster.session(1, "admin").await;
            session.query("BEGIN; SET LOCAL daybook.request_id = 'r'; SAVEPOINT s").await.unwrap();
            let error = match session.prepare(BAD, &[], Freshness::Current).await {
                Ok(bad) if let Err(error) = session.describe_statement(&bad).await => {
                    session.note_failure_of(&bad);
                    error
                }
                // The schema has changed by now, so only the record can refuse it.
                Ok(_) => session.query_with(BAD, &[Some("now")]).await.unwrap_err(),
                Err(error) => error,
            };
            assert_eq!(session.abort(error).await.code.as_str(), "22P02");
            session.query("ROLLBACK TO s").await.unwrap();
            if good.contains('x') {
                session.query("ALTER TABLE u ALTER b TYPE TEXT").await.unwrap();
            }
            assert_eq!(ask(session, good).await, ["INSERT 0 1"]);
            assert_eq!(say(session, "COMMIT").await, ["COMMIT"]);
        }
    }
}

const EARLIER: &[&str] = &[COPY, "SAVEPOINT s", "INSERT INTO t VALUES (1)", "ROLLBACK TO s", ADD];
/// What version 2 stored for [`EARLIER`].
const VERSION_2: &[u8] = b"\x02\x05\xa7i\xdc\xc4\x9c\n\xf1K\xfc|\x02\x05\0\x01\x04COPY\x01\x01\0\
    \xed/\xb8\xads\xbc\xc4k\xb9\x9b\x94\x16\0\x01\tSAVEPOINT\0\0\
    \x0c0\x0f\x933\xea\xf24S;\x80\x02\x01235057duplicate key value violates unique constraint \
    \"t_pkey\"\x01\x1bKey (k)=(1) already exists.\0\0\x01\x01t\0\x01\x06t_pkey\0\
    \xef\xe3\xad\x964\xaa\xe2*\xcb!l\xc0\0\x01\x08ROLLBACK\0\0\
    \x951q9\xcb\x8eX%\xdaY:\xf6\0\x01\x06UPDATE\x01\x01\x01\x01\x01v\x17\x01\0\0\
    \x01\x08\0\0\0\x04\0\0\0\x01\0";

#[tokio::test]
async fn an_id_that_version_2_recorded_is_still_recognised() {
    let (cluster, mut admin) = start().await;
    let mut attempts = cluster.running.projection(0).attempts(Duration::from_secs(60));
    let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
    txn.put([&spaces::REQUESTS.prefix()[..], &1u32.to_be_bytes(), b"r"].concat(), VERSION_2)
        .unwrap();
    attempts.finish(&txn, Label::default()).await.unwrap();
    let answers = attempt(&cluster, EARLIER).await;
    assert_eq!(
        answers[..6].concat(),
        ["COPY 1", "SAVEPOINT", "error 23505", "ROLLBACK", "| 1", "COMMIT"]
    );
    assert_eq!(ending(&attempt(&cluster, &EARLIER[..4]).await), "error 22023");
    assert_eq!(say(&mut admin, "SELECT * FROM t").await, ["| 1 | 0"]);
    let undoes_more = [EARLIER, &["ROLLBACK TO s"]].concat();
    assert_eq!(ending(&attempt(&cluster, &undoes_more).await), "error 22023");
}

#[tokio::test]
async fn a_record_of_version_2_never_vouches_for_what_it_undid() {
    let (cluster, mut admin) = start().await;
    // [`VERSION_2`]'s savepoint, update and rollback.
    let part = |from: &[u8], to: &[u8]| {
        let at = |mark: &[u8]| VERSION_2.windows(mark.len()).position(|it| it == mark);
        &VERSION_2[at(from).unwrap()..at(to).unwrap_or(VERSION_2.len() - 1)]
    };
    let (savepoint, rollback) = (part(b"\xed/", b"\x0c0"), part(b"\xef\xe3", b"\x951q"));
    let update = part(b"\x951q", b"the end");
    let record = [b"\x02\x04", savepoint, update, rollback, update, b"\0"].concat();
    let mut attempts = cluster.running.projection(0).attempts(Duration::from_secs(60));
    let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
    txn.put([&spaces::REQUESTS.prefix()[..], &1u32.to_be_bytes(), b"r"].concat(), record).unwrap();
    attempts.finish(&txn, Label::default()).await.unwrap();
    for (middle, end) in [("ROLLBACK TO s", "COMMIT"), ("RELEASE s", "error 22023")] {
        assert_eq!(ending(&attempt(&cluster, &["SAVEPOINT s", ADD, middle, ADD]).await), end);
    }
    assert_eq!(say(&mut admin, "SELECT * FROM t").await, ["| 1 | 0"]);
}

/// [`HANDLED`] in the format of 0.4.0: its handled error, and then its record.
const OF_0_4_0: [&[u8]; 2] = [
    b"\x04\x01\0)\xe1\xc2\xb4\x83=\xafd&\xe7\x05<\0\x0023505:duplicate key value violates unique \
    constraint \"held_pkey\"\x01\x1bKey (k)=(1) already exists.\0\0\x01\x04held\0\x01\theld_pkey\0\
    \0\0\0\0\0",
    b"\x04\0\x02)\xe1\xc2\xb4\x83=\xafd&\xe7\x05<\0\0\0\x01\x0123505:duplicate key value violates \
    unique constraint \"held_pkey\"\x01\x1bKey (k)=(1) already exists.\0\0\x01\x04held\0\x01\t\
    held_pkey\0\0\0\x951q9\xcb\x8eX%\xdaY:\xf6\0\0\x01v\x86\xee3\x8c,`\xf6d\xd2\xc2\xc8\0\0\x01\x06\
    UPDATE\x01\x01\x01\x01\x01v\x17\x01\0\0\x01\x08\0\0\0\x04\0\0\0\x01\0\0\0\0\x01\0\
    \0\x02\0\0\0\0",
];
const HANDLED: &[&str] = &["SAVEPOINT s", "INSERT INTO held VALUES (1)", "ROLLBACK TO s", ADD];

#[tokio::test]
async fn what_0_4_0_stored_still_stands() {
    let key = [&spaces::REQUESTS.prefix()[..], &1u32.to_be_bytes(), b"r"].concat();
    let keys = [[&key[..], &[0; 5]].concat(), key];
    for (count, expected) in [
        (1, ["error YD004", "error YD004", "error 25P02", "error YD004"]),
        (2, ["error 23505", "ROLLBACK", "| 1", "COMMIT"]),
    ] {
        let (cluster, mut admin) = start().await;
        admin.query("DELETE FROM held").await.unwrap();
        let mut attempts = cluster.running.projection(0).attempts(Duration::from_secs(60));
        let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
        for (key, value) in keys.iter().zip(OF_0_4_0).take(count) {
            txn.put(key.clone(), value).unwrap();
        }
        attempts.finish(&txn, Label::default()).await.unwrap();
        assert_eq!(attempt(&cluster, HANDLED).await[1..5].concat(), expected);
        if count == 2 {
            let as_another = [&["SET LOCAL daybook.person = 'bo'"], HANDLED].concat();
            assert_eq!(ending(&attempt(&cluster, &as_another).await), "error 22023");
        }
        assert_eq!(say(&mut admin, "SELECT * FROM t").await, ["| 1 | 0"]);
    }
}
