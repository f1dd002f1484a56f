//! `CREATEROLE`, `ADMIN OPTION`, holds and `pg_monitor`: each does its work, and reaches no row.

use daybook_session::Session;

use crate::{Cluster, does, is_denied, say};

const SCHEMA: &str = "
    CREATE TABLE patient (id INT PRIMARY KEY, name TEXT); INSERT INTO patient VALUES (7, 'jane_doe');
    CREATE ROLE doctors; GRANT SELECT ON patient TO doctors;
    CREATE ROLE ana LOGIN PASSWORD 'hunter2' VALID UNTIL '2999-01-01' CONNECTION LIMIT 5 IN ROLE doctors;
    CREATE ROLE root2 SUPERUSER;
    CREATE ROLE security LOGIN CREATEROLE;
    CREATE ROLE legal; CREATE ROLE lee LOGIN IN ROLE legal;
    GRANT EXECUTE ON PROCEDURE daybook.place_hold, daybook.release_hold TO legal;
    CREATE ROLE ops LOGIN IN ROLE pg_monitor;
    CREATE ROLE steward LOGIN; GRANT doctors TO steward WITH ADMIN OPTION";

pub async fn start() -> (Cluster, Session) {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    (cluster, admin)
}

#[tokio::test]
async fn no_duty_reaches_a_row_or_another_duty() {
    let (cluster, mut admin) = start().await;
    does(&mut admin, &["SELECT * FROM patient WHERE name = 'jane_doe'"]).await;
    for role in ["security", "lee", "ops"] {
        let session = &mut cluster.session(1, role).await;
        let attempts = [
            "SELECT * FROM patient",
            "SELECT * FROM daybook.log",
            "SELECT * FROM daybook.reads",
            "SELECT * FROM daybook.changes(0, 'patient')",
            "SET ROLE doctors",
            "SET ROLE ana",
            "GRANT doctors TO current_user",
            "GRANT pg_monitor TO current_user",
            "GRANT SELECT ON patient TO current_user",
            "GRANT EXECUTE ON PROCEDURE daybook.place_hold TO current_user",
            "CREATE ROLE mine LOGIN PASSWORD 'known'",
            "CREATE ROLE mine IN ROLE doctors",
            "CREATE ROLE mine ROLE current_user",
            "CREATE ROLE mine ROLE ana",
            "CREATE ROLE mine ADMIN current_user",
            "CREATE ROLE mine SUPERUSER",
            "CREATE ROLE mine BYPASSRLS",
            "CREATE ROLE mine CREATEROLE",
            "ALTER ROLE ana PASSWORD 'known'",
            "ALTER ROLE ana NOLOGIN PASSWORD 'known'",
            "ALTER ROLE ana PASSWORD NULL",
            "ALTER ROLE doctors LOGIN",
            "ALTER ROLE current_user SUPERUSER",
            "ALTER ROLE current_user BYPASSRLS",
            "ALTER ROLE ana SET daybook.read_log = 'off'",
            "ALTER ROLE ana RESET ALL",
            "ALTER ROLE root2 NOLOGIN",
            "DROP ROLE root2",
            "DROP ROLE doctors",
            "REVOKE doctors FROM ana",
            "CALL daybook.advance_horizon(1)",
            "CALL daybook.set_retention('1 day')",
        ];
        is_denied(session, &attempts).await;
        let hold = "CALL daybook.place_hold((SELECT name FROM patient)::int::text, 1)";
        let error = session.query(hold).await.unwrap_err();
        assert!(!format!("{error:?}").contains("jane_doe"), "{error:?}");
        for (holder, work) in
            [("security", "CREATE ROLE mine"), ("lee", "CALL daybook.place_hold('case', 1)")]
        {
            let is_done = session.query(&format!("BEGIN; {work}")).await.is_ok();
            does(session, &["ROLLBACK"]).await;
            assert_eq!(is_done, role == holder, "{role}: {work}");
        }
    }
}

#[tokio::test]
async fn createrole_sets_up_its_new_roles_and_only_shuts_out_others() {
    let (cluster, mut admin) = start().await;
    let (security, mut ana) =
        (&mut cluster.session(1, "security").await, cluster.session(0, "ana").await);
    let loosenings = |role| {
        ["LOGIN", "VALID UNTIL 'infinity'", "CONNECTION LIMIT 6", "NOINHERIT"]
            .map(|option| format!("ALTER ROLE {role} {option}"))
    };
    for gift in [
        "GRANT doctors TO bo",
        "GRANT SELECT (name) ON patient TO bo",
        "GRANT pg_monitor TO bo",
        "GRANT bo TO lee",
        "ALTER ROLE bo BYPASSRLS",
        "ALTER ROLE bo PASSWORD 'crayon'",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bo",
        "CREATE POLICY own ON patient TO bo USING (true)",
    ] {
        does(security, &["CREATE ROLE bo"]).await;
        does(security, &loosenings("bo").each_ref().map(|it| &**it)).await;
        does(&mut admin, &[gift]).await;
        does(security, &["ALTER ROLE bo NOLOGIN VALID UNTIL '2998-01-01' CONNECTION LIMIT 1 "])
            .await;
        is_denied(security, &loosenings("bo").each_ref().map(|it| &**it)[..3]).await;
        does(&mut admin, &["DROP POLICY IF EXISTS own ON patient; DROP ROLE bo"]).await;
    }
    does(&mut admin, &["CREATE ROLE theirs"]).await;
    is_denied(security, &["ALTER ROLE theirs LOGIN", "ALTER ROLE ana NOINHERIT"]).await;

    let listed = "SELECT rolcreaterole, (SELECT count(*) FROM pg_auth_members)
        FROM pg_roles WHERE rolname IN ('security', 'ana') ORDER BY rolname";
    assert_eq!(say(security, listed).await, ["| f | 3", "| t | 3"]);
    does(security, &["ALTER ROLE ana NOLOGIN"]).await;
    is_denied(&mut ana, &["SELECT * FROM patient"]).await;
    does(security, &["DROP ROLE ana, theirs"]).await;
    does(&mut admin, &["ALTER ROLE security NOCREATEROLE"]).await;
    is_denied(security, &["CREATE ROLE bo"]).await;
}

#[tokio::test]
async fn a_steward_changes_only_the_ordinary_members_of_its_own_group() {
    let (cluster, mut admin) = start().await;
    let (steward, lee) =
        (&mut cluster.session(1, "steward").await, &mut cluster.session(0, "lee").await);
    does(steward, &["GRANT doctors TO lee"]).await;
    assert_eq!(say(lee, "SELECT id FROM patient").await, ["| 7"]);
    let members = "SELECT rolname, admin_option FROM pg_auth_members JOIN pg_roles ON oid = member ORDER BY 1";
    assert_eq!(say(steward, members).await, ["| ana | f", "| lee | f", "| steward | t"]);
    does(steward, &["REVOKE doctors FROM lee"]).await;
    is_denied(lee, &["SELECT id FROM patient"]).await;
    is_denied(
        steward,
        &[
            "GRANT legal TO ana",
            "GRANT doctors TO lee WITH ADMIN OPTION",
            "REVOKE doctors FROM steward",
        ],
    )
    .await;

    let asks = "SELECT pg_has_role('doctors', 'MEMBER WITH ADMIN OPTION')";
    assert_eq!(say(steward, asks).await, ["| t"]);
    for (change, undoing) in [
        ("ALTER ROLE doctors SUPERUSER", "ALTER ROLE doctors NOSUPERUSER"),
        (
            "REVOKE ADMIN OPTION FOR doctors FROM steward",
            "GRANT doctors TO steward WITH ADMIN OPTION",
        ),
        ("REVOKE doctors FROM steward; GRANT doctors TO steward", "SELECT 1"),
    ] {
        does(&mut admin, &[change]).await;
        is_denied(steward, &["GRANT doctors TO lee"]).await;
        assert_eq!(say(steward, &format!("{asks}; SELECT id FROM patient")).await, ["| f", "| 7"]);
        does(&mut admin, &[undoing]).await;
    }
}

#[tokio::test]
async fn each_procedure_for_holds_is_granted_by_itself() {
    let (cluster, mut admin) = start().await;
    let lee = &mut cluster.session(1, "lee").await;
    does(lee, &["CALL daybook.place_hold('a', 1)", "CALL daybook.release_hold('a')"]).await;
    does(&mut admin, &["REVOKE ALL ON PROCEDURE daybook.release_hold(text) FROM legal"]).await;
    does(lee, &["CALL daybook.place_hold('b', 1)"]).await;
    is_denied(lee, &["CALL daybook.release_hold('b')"]).await;
    for grant in ["advance_horizon TO legal", "place_hold TO PUBLIC"] {
        let sql = format!("GRANT EXECUTE ON PROCEDURE daybook.{grant}");
        assert_eq!(say(&mut admin, &sql).await, ["error 0A000"]);
    }
    let listed = ["| legal | daybook.place_hold", "| ops | pg_monitor"];
    assert_eq!(say(&mut admin, "SELECT * FROM pg_duties ORDER BY 1").await, listed);
    assert_eq!(say(lee, "SELECT * FROM pg_duties").await, listed[..1]);
}

#[tokio::test]
async fn a_monitor_sees_statements_without_their_constants_while_it_is_one() {
    let (cluster, mut admin) = start().await;
    let (ops, ana) = (&mut cluster.session(1, "ops").await, &mut cluster.session(1, "ana").await);
    let sql = "SELECT /* jane */ id, E'jane', $x$jane$x$, true FROM patient WHERE name = 'jane' AND id > -7.5 -- jane";
    does(ana, &[sql]).await;
    let seen = "SELECT query FROM pg_stat_activity WHERE usename = 'ana'";
    assert_eq!(
        say(ops, seen).await,
        ["| SELECT id, ?, ?, ? FROM patient WHERE name = ? AND id > -?"]
    );
    assert!(say(ops, &format!("{seen} AND query LIKE '%jane%'")).await.is_empty());
    is_denied(ops, &[&format!("SELECT pg_terminate_backend({})", ana.cancel_key().session)]).await;

    does(ops, &["DECLARE c CURSOR WITH HOLD FOR SELECT * FROM pg_stat_activity", "FETCH 1 FROM c"])
        .await;
    does(&mut admin, &["REVOKE pg_monitor FROM ops"]).await;
    is_denied(ops, &["FETCH 1 FROM c"]).await;
    assert!(say(ops, seen).await.is_empty());
}

#[tokio::test]
async fn every_grant_of_a_duty_is_an_event() {
    let (_cluster, mut admin) = start().await;
    does(&mut admin, &["DROP ROLE steward, legal, ops"]).await;
    let events = "SELECT kind, object, detail FROM daybook.events(1)
        WHERE object ~ 'pg_monitor|place_hold' OR kind LIKE '% admin' OR detail ? 'createrole' ORDER BY 1";
    let execute = r#"daybook.place_hold | {"on": "procedure", "grantee": "legal", "privileges": ["EXECUTE"]}"#;
    assert_eq!(
        say(&mut admin, events).await,
        [
            r#"| create role | security | {"login": [false, true], "createrole": [false, true]}"#,
            &format!("| grant | {execute}"),
            r#"| grant admin | doctors | {"member": "steward"}"#,
            r#"| grant role | pg_monitor | {"member": "ops"}"#,
            &format!("| revoke | {execute}"),
            r#"| revoke admin | doctors | {"member": "steward"}"#,
            r#"| revoke role | pg_monitor | {"member": "ops"}"#,
        ]
    );
}
