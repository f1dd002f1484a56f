//! `readers()`, for a role that is under the row security of some other table.

use daybook_session::Session;

use crate::{Cluster, does, is_denied, say};

const READERS: &str = "daybook.readers('patient', '7')";
const GUARD: &str = "ALTER TABLE notes ENABLE ROW LEVEL SECURITY";

/// Also gives the administrator's session, and then the officer's.
async fn start() -> (Cluster, Session, Session) {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let schema = "CREATE TABLE patient (id INT PRIMARY KEY, name TEXT); CREATE TABLE notes (id INT PRIMARY KEY, body TEXT);
        CREATE TABLE stock (id INT PRIMARY KEY); CREATE TABLE done (id INT); INSERT INTO patient VALUES (7, 'jane');
        CREATE ROLE officer LOGIN; GRANT ALL ON patient, notes, done TO officer; GRANT SELECT ON daybook.reads TO officer";
    let reads = [
        "SELECT * FROM patient WHERE id = 7",
        "SELECT * FROM patient p, notes n WHERE p.name LIKE 'j%' AND n.body = 'secret'",
        "SELECT * FROM patient WHERE id = 8",
    ];
    does(&mut admin, &[schema, "SET daybook.person = 'ana'"]).await;
    does(&mut admin, &reads).await;
    cluster.deliver();
    cluster.flush().await;
    let officer = cluster.session(1, "officer").await;
    (cluster, admin, officer)
}

#[tokio::test]
async fn it_learns_who_read_but_no_statement() {
    let (_cluster, mut admin, mut officer) = start().await;
    let who = format!("SELECT role, person, certainty FROM {READERS} ORDER BY 3");
    let probe = format!(
        "SELECT count(*) FROM {READERS} WHERE statement || parameters::text LIKE '%secret%'"
    );
    assert_eq!(say(&mut officer, &probe).await, ["| 1"]);
    does(&mut admin, &[GUARD]).await;

    assert_eq!(
        say(&mut officer, &who).await,
        ["| admin | ana | certain", "| admin | ana | possible"]
    );
    assert_eq!(say(&mut officer, &probe).await, ["| 0"]);
    let hidden = "statement, parameters, _types, _time_zone, _search_path, _relations";
    let rest = format!("SELECT DISTINCT {hidden} FROM {READERS} WHERE statement::int IS NULL");
    assert_eq!(say(&mut officer, &rest).await, ["| NULL | NULL | NULL | NULL | NULL | NULL"]);
    let others = [
        "SELECT * FROM daybook.reads",
        "SELECT * FROM daybook.readers('notes', '7')",
        "SELECT * FROM daybook.readers('stock', '7')",
    ];
    is_denied(&mut officer, &others).await;
}

#[tokio::test]
async fn a_cursor_and_a_stored_answer_last_only_while_their_grounds_do() {
    let narrow = "REVOKE SELECT ON patient FROM officer; GRANT SELECT (id) ON patient TO officer";
    for (before, change, goes_on) in [
        ("SELECT 1", GUARD, false),
        (GUARD, "CREATE TABLE other (id INT)", true),
        (GUARD, "ALTER TABLE patient ENABLE ROW LEVEL SECURITY", false),
        (GUARD, narrow, false),
        (GUARD, "REVOKE SELECT ON daybook.reads FROM officer", false),
    ] {
        let (_cluster, mut admin, mut officer) = start().await;
        let request = format!(
            "BEGIN; SET LOCAL daybook.request_id = 'r'; SELECT * FROM {READERS}; INSERT INTO done VALUES (1); COMMIT"
        );
        let declare = format!("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM {READERS}");
        does(&mut admin, &[before]).await;
        does(&mut officer, &[&request, &declare, "FETCH 1 FROM c"]).await;
        does(&mut admin, &[change]).await;
        for again in ["FETCH 1 FROM c", &request] {
            let shows = say(&mut officer, again).await.iter().any(|row| row.contains("ana"));
            assert_eq!(shows, goes_on, "{before}; {change}; {again}");
        }
    }
}
