//! What sessions keep between their statements: it is evicted, or counted and refused.

use daybook_query::Limits;
use daybook_session::{Freshness, Options, Session};

use crate::{Cluster, say};

const REFUSED: [&str; 1] = ["error 54000"];

async fn start(options: Options) -> (Cluster, Session) {
    let cluster = Cluster::with(options);
    let mut admin = cluster.session(0, "admin").await;
    let schema = "CREATE TABLE t (k INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a');
        CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN;
        GRANT ALL ON t TO ann, bob; GRANT CREATE ON SCHEMA public TO ann, bob";
    admin.query(schema).await.unwrap();
    (cluster, admin)
}

/// How many pass before one is refused.
async fn until_refused(session: &mut Session, sql: impl Fn(usize) -> String) -> usize {
    for number in 0..500 {
        if let Err(error) = session.query(&sql(number)).await {
            assert_eq!(error.code.as_str(), "54000", "{error}");
            return number;
        }
    }
    panic!("nothing was refused")
}

/// The same for statements that are prepared as a driver does it.
async fn prepare_all(session: &mut Session, sql: impl Fn(usize) -> String) -> usize {
    for number in 0..500 {
        let (name, sql) = (format!("p{number}"), sql(number));
        if let Err(error) = session.check_new_statement(&name, sql.len()) {
            assert_eq!(error.code.as_str(), "54000", "{error}");
            return number;
        }
        let statement = session.prepare(&sql, &[], Freshness::Local).await.unwrap();
        session.replace_statement(&name, Some(statement));
    }
    panic!("nothing was refused")
}

#[tokio::test]
async fn prepared_statements_have_a_total_that_no_role_can_take() {
    let options = Options { statement_memory_bytes: 8 << 20, ..Options::default() };
    let ((cluster, _admin), long) = (start(options).await, "x".repeat(100_000));
    for statement in ["SELECT", "SET app.note ="] {
        let (mut greedy, mut counts) = (Vec::new(), Vec::new());
        for seat in 0..5 {
            let ann = greedy.push_mut(cluster.session(0, "ann").await);
            counts.push(prepare_all(ann, |n| format!("{statement} '{seat} {n} {long}'")).await);
        }
        assert!(counts[0] >= 5 && counts[4] <= 2, "{counts:?}");
        let bob = &mut cluster.session(0, "bob").await;
        assert!(prepare_all(bob, |n| format!("SELECT '{n} {long}'")).await >= 5);
        let modest = &mut cluster.session(0, "ann").await;
        assert_eq!(say(modest, "PREPARE p AS SELECT 7; EXECUTE p").await, ["PREPARE", "| 7"]);
        let again = format!("DEALLOCATE ALL; PREPARE p AS SELECT '{long}'");
        assert_eq!(say(&mut greedy[0], &again).await, ["DEALLOCATE ALL", "PREPARE"]);
    }
}

#[tokio::test]
async fn a_text_that_many_sessions_prepare_counts_once() {
    let options = Options { statement_memory_bytes: 8 << 20, ..Options::default() };
    let ((cluster, _admin), long) = (start(options).await, "x".repeat(20_000));
    let mut sessions = Vec::new();
    for _ in 0..50 {
        let ann = sessions.push_mut(cluster.session(0, "ann").await);
        for n in 0..20 {
            ann.query(&format!("PREPARE p{n} AS SELECT {n}, '{long}'")).await.unwrap();
        }
    }
}

#[tokio::test]
async fn statements_run_after_their_trees_and_plans_have_been_evicted() {
    let (_cluster, mut admin) = start(Options { plan_memory_bytes: 0, ..Options::default() }).await;
    let prepare =
        "PREPARE w AS INSERT INTO t VALUES ($1, 'b'); PREPARE r AS SELECT count(*) FROM t";
    admin.query(prepare).await.unwrap();
    let script = "BEGIN; EXECUTE w (2); SAVEPOINT s; EXECUTE w (3); EXECUTE r; ROLLBACK TO s;
        ALTER TABLE t ADD COLUMN n INT; EXECUTE w (4); COMMIT";
    assert!(say(&mut admin, script).await.contains(&"| 3".into()));
    assert_eq!(say(&mut admin, "EXECUTE r; SELECT sum(k) FROM t").await, ["| 3", "| 7"]);
}

#[tokio::test]
async fn scripts_and_settings_are_counted() {
    let (statement_memory_bytes, transaction_memory_bytes) = (2 << 20, 4 << 20);
    let options = Options { statement_memory_bytes, transaction_memory_bytes, ..<_>::default() };
    let ((cluster, mut admin), long) = (start(options).await, "x".repeat(8000));
    assert_eq!(say(&mut admin, &"SHOW TimeZone;".repeat(20_000)).await, REFUSED);
    assert_eq!(say(&mut admin, &"SHOW TimeZone;".repeat(1000)).await.len(), 1000);
    let ann = &mut cluster.session(0, "ann").await;
    assert!(until_refused(ann, |n| format!("SET app.n{n} = '{long}'")).await > 100);
    ann.query("RESET ALL").await.unwrap();
    assert!(until_refused(ann, |n| format!("SET app.{long}{n} = 1")).await > 100);
    ann.query("BEGIN").await.unwrap();
    assert!(until_refused(ann, |_| format!("SET app.{long}0 = 2; SELECT 1")).await < 5);
    // Settings that do not change cost a savepoint nothing.
    ann.query(&format!("ROLLBACK; BEGIN; {} COMMIT", "SAVEPOINT s;".repeat(100))).await.unwrap();
    ann.query("RESET ALL").await.unwrap();
    assert_eq!(say(ann, &"SHOW TimeZone;".repeat(1000)).await.len(), 1000);
}

#[tokio::test]
async fn one_roles_transactions_leave_room_for_anothers() {
    let options = Options { transaction_memory_bytes: 8 << 20, ..Options::default() };
    let (cluster, mut admin) = start(options).await;
    let insert = |k| format!("INSERT INTO t VALUES ({}, repeat('x', 500000))", k + 2);
    let ann = &mut cluster.session(0, "ann").await;
    ann.query("BEGIN; SAVEPOINT s").await.unwrap();
    assert!((4..16).contains(&until_refused(ann, insert).await));
    let both = format!("BEGIN; {}; {}; SELECT 1; COMMIT", insert(100), insert(101));
    admin.query(&both).await.unwrap();
}

#[tokio::test]
async fn the_catalog_has_a_total_and_one_that_is_past_it_can_be_made_smaller() {
    let with = |catalog_bytes| Options {
        limits: Limits { catalog_bytes, ..Limits::default() },
        ..Options::default()
    };
    let ((mut cluster, mut admin), long) = (start(with(1 << 20)).await, "x".repeat(50_000));
    let table = |name: String| format!("CREATE TABLE {name} (a INT, s TEXT DEFAULT '{long}')");
    let (ann, bob) = (&mut cluster.session(0, "ann").await, &mut cluster.session(0, "bob").await);
    assert_eq!(until_refused(ann, |n| table(format!("ann{n}"))).await, 10);
    bob.query(&table("bob".into())).await.unwrap();
    let many: String = (0..20).map(|n| table(format!("at_once{n}")) + ";").collect();
    assert_eq!(say(&mut admin, &many).await, REFUSED);
    assert_eq!(until_refused(&mut admin, |n| table(format!("admin{n}"))).await, 9);

    let smaller = with(400_000);
    cluster.engines[1] =
        daybook_session::Engine::new(cluster.running.projection(1), crate::KEY, smaller);
    let admin = &mut cluster.session(1, "admin").await;
    assert_eq!(say(admin, "CREATE TABLE small (a INT)").await, REFUSED);
    for sql in [
        "INSERT INTO bob VALUES (1)",
        "TRUNCATE bob",
        "ALTER TABLE bob DROP COLUMN a",
        "ALTER ROLE ann NOLOGIN",
        "ALTER ROLE bob PASSWORD 'another one'",
        "REVOKE ALL ON t FROM ann",
    ] {
        admin.query(sql).await.expect(sql);
    }
    for n in 0..9 {
        admin.query(&format!("DROP TABLE ann{n}, admin{n}")).await.unwrap();
    }
    admin.query("CREATE TABLE small (a INT)").await.unwrap();
}

#[tokio::test]
async fn dropped_tables_policies_give_up_their_room_only_with_their_past_and_still_guard() {
    let limits = Limits { catalog_bytes: 1 << 20, ..Limits::default() };
    let ((cluster, mut admin), long) =
        (start(Options { limits, ..Options::default() }).await, "x".repeat(600_000));
    let guarded = |name| {
        format!(
            "CREATE TABLE {name} (s TEXT); INSERT INTO {name} VALUES ('open'), ('secret');
            GRANT SELECT ON {name} TO ann; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY;
            CREATE POLICY p ON {name} USING (s IN ('open', '{long}'))"
        )
    };
    admin.query(&guarded("first")).await.unwrap();
    let past = format!("SELECT s FROM first AS OF POSITION {}", admin.position().unwrap());
    admin.query("DROP TABLE first").await.unwrap();
    let dropped = admin.position().unwrap();
    let advance = |to| format!("CALL daybook.advance_horizon({to})");

    admin.query(&advance(dropped.previous())).await.unwrap();
    assert_eq!(say(&mut admin, &guarded("second")).await, REFUSED);
    let ann = &mut cluster.session(0, "ann").await;
    let shown = say(ann, &past).await.concat();
    assert!(shown.contains("open") && !shown.contains("secret"), "{shown}");

    admin.query(&advance(dropped)).await.unwrap();
    admin.query(&guarded("second")).await.unwrap();
    let latest = cluster.running.projection(0).view().latest();
    let today = daybook_catalog::CatalogCache::default().of(&latest).unwrap();
    let (first, security) = today.securities().next().unwrap();
    assert!(security.has_lapsed && today.is_guarded(today.role_named("ann").unwrap().id, first));
}

#[tokio::test]
async fn tokens_are_counted_whatever_quotes_come_before_them() {
    let (_cluster, mut admin) = start(Options::default()).await;
    for start in ["/* it's */", "AS \"it's\"", "|| $$it's$$", "|| E'it\\'s'"] {
        let error = admin.query(&format!("SELECT '' {start}{}", ",".repeat(1 << 20))).await;
        assert!(error.err().unwrap().message.contains("words, signs and spaces"), "{start}");
    }
    let long = format!("SELECT length($${}$$)", ", ".repeat(1 << 20));
    assert_eq!(say(&mut admin, &long).await, ["| 2097152"]);
}

#[tokio::test]
async fn a_cursor_counts_the_large_plan_that_it_keeps() {
    let options = Options { statement_memory_bytes: 16 << 20, ..Options::default() };
    let ((cluster, _admin), long) = (start(options).await, "x".repeat(3 << 20));
    let ann = &mut cluster.session(0, "ann").await;
    let query = format!("SELECT n FROM generate_series(1, 1000000) n WHERE n::text <> '{long}'");
    let declare = |n| format!("DECLARE c{n} CURSOR WITH HOLD FOR {query}");
    assert_eq!(until_refused(ann, declare).await, 3);
}

#[tokio::test]
async fn a_plan_that_many_cursors_keep_counts_once() {
    let options = Options { statement_memory_bytes: 16 << 20, ..Options::default() };
    let ((_cluster, mut admin), long) = (start(options).await, "x".repeat(200_000));
    let query = format!("SELECT n FROM generate_series(1, 1000000) n WHERE n::text <> '{long}'");
    let union = ["SELECT n FROM one"; 20].join(" UNION ALL ");
    admin.query(&format!("CREATE VIEW one AS {query}; CREATE VIEW many AS {union}")).await.unwrap();
    for n in 0..12 {
        admin
            .query(&format!("DECLARE c{n} CURSOR WITH HOLD FOR SELECT n FROM many"))
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn a_setting_counts_for_a_transaction_each_time_that_it_is_set() {
    let options = Options { transaction_memory_bytes: 2 << 20, ..Options::default() };
    let ((_cluster, mut admin), long) = (start(options).await, "x".repeat(8000));
    admin.query(&format!("SET app.a = '{long}'; SET app.b = '{long}'")).await.unwrap();
    admin.query("BEGIN").await.unwrap();
    for n in 0..200 {
        admin.query(&format!("SET LOCAL app.row = {n}; SELECT 1")).await.unwrap();
    }
    until_refused(&mut admin, |_| format!("SET LOCAL app.a = '{long}'; SELECT 1")).await;
}

#[tokio::test]
async fn the_columns_of_prepared_statements_count_once() {
    let options = Options { statement_memory_bytes: 8 << 20, ..Options::default() };
    let (cluster, _admin) = start(options).await;
    let ann = &mut cluster.session(0, "ann").await;
    let columns: Vec<_> = (0..500).map(|n| format!("{}{n} INT", "c".repeat(55))).collect();
    ann.query(&format!("CREATE TABLE w ({})", columns.join(", "))).await.unwrap();
    let (mut sessions, sql) = (Vec::new(), |n| format!("SELECT * FROM w t{n}"));
    let count = prepare_all(ann, sql).await;
    assert!((20..70).contains(&count), "{count}");
    for _ in 0..8 {
        let other = sessions.push_mut(cluster.session(0, "ann").await);
        assert_eq!(prepare_all(other, sql).await, count);
    }
}

#[tokio::test]
async fn a_roles_unread_output_refuses_only_that_role() {
    let (cursor_memory_bytes, transaction_memory_bytes) = (64 << 20, 64 << 20);
    let options = Options { cursor_memory_bytes, transaction_memory_bytes, ..Options::default() };
    let (cluster, _admin) = start(options).await;
    let (ann, bob) = (&mut cluster.session(0, "ann").await, &mut cluster.session(0, "bob").await);
    let large = "BEGIN; UPDATE t SET v = repeat('x', 3000000); SELECT length(v) FROM t; ROLLBACK";
    let unread = ann.hold_output(200 << 20);
    bob.query(large).await.unwrap();
    assert_eq!(say(ann, large).await.last().unwrap(), REFUSED[0]);
    drop(unread);
    ann.query(&format!("ROLLBACK; {large}")).await.unwrap();
}

#[tokio::test]
async fn a_pattern_with_many_groups_takes_only_what_its_search_needs() {
    let (_cluster, mut admin) = start(Options::default()).await;
    let line = (1..=40).map(|n| n.to_string()).collect::<Vec<_>>().join(" ");
    for group in [r"(\S{1,100})", r"(\S{1,100}?)"] {
        let both = format!("'{line}', '^{}$'", [group; 40].join(" "));
        let sql = format!(
            "SELECT 1 WHERE regexp_like({both}); SELECT array_to_string(regexp_match({both}), ' ')"
        );
        assert_eq!(say(&mut admin, &sql).await, ["| 1".into(), format!("| {line}")]);
    }
}
