//! Who saw this record, and the person behind a role.

use daybook_session::Session;

use crate::{Cluster, say};

const SCHEMA: &str = "CREATE TABLE patients (id TEXT PRIMARY KEY, name TEXT, secret TEXT);
    INSERT INTO patients VALUES ('17', 'Ada', 'seen'), ('18', 'Bo', 'other');
    CREATE TABLE visits (patient TEXT, n INTEGER, PRIMARY KEY (patient, n));
    INSERT INTO visits VALUES ('17', 1), ('18', 1);
    CREATE VIEW everyone AS SELECT * FROM patients;
    CREATE VIEW outer_view AS SELECT * FROM everyone;
    CREATE ROLE ann LOGIN SUPERUSER";

async fn start() -> (Cluster, Session, Session) {
    let cluster = Cluster::start();
    cluster.deliver();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    let ann = cluster.session(1, "ann").await;
    (cluster, admin, ann)
}

/// How each of ann's reads since the last call is listed, for the record that `call` names.
async fn verdicts(cluster: &Cluster, admin: &mut Session, call: &str) -> String {
    let after = admin.position().unwrap();
    cluster.flush().await;
    let from = format!("daybook.readers({call}) WHERE role = 'ann' AND entry > {after}");
    let listed = say(admin, &format!("SELECT DISTINCT certainty FROM {from}")).await;
    listed.concat().replace("| ", "")
}

#[tokio::test]
async fn whoever_was_shown_a_record_is_listed_and_a_read_of_another_key_is_not() {
    let (cluster, mut admin, mut ann) = start().await;
    for (expected, sql) in [
        ("certain", "SELECT * FROM patients WHERE id = '17'"),
        ("certain", "SELECT p.* FROM public.PATIENTS p WHERE name <> '' AND ('17'::text = p.id)"),
        ("certain", "SELECT * FROM patients WHERE patients.id IN ('18', '17')"),
        ("certain", "SELECT * FROM patients WHERE id = ANY ('{17}') AND id = '17'"),
        ("certain", "SELECT * FROM history('Patients') WHERE id = '17'"),
        ("certain", "SELECT * FROM visits v JOIN patients ON id = patient WHERE id = '17'"),
        ("certain", "UPDATE patients SET name = name WHERE id = '17' RETURNING secret"),
        ("certain", "COPY (SELECT * FROM patients WHERE id = '17') TO STDOUT"),
        ("possible", "SELECT * FROM patients WHERE name = 'Ada'"),
        ("possible", "SELECT * FROM patients LIMIT 10"),
        (
            "possible",
            "SELECT secret FROM visits JOIN patients ON id = patient WHERE patient = '17'",
        ),
        ("possible", "SELECT * FROM patients WHERE id = '18' OR true"),
        ("possible", "SELECT * FROM patients WHERE NOT id = '18'"),
        ("possible", "SELECT * FROM patients WHERE id = '170'::varchar(2)"),
        ("certain", "SELECT * FROM patients WHERE id = 017::text"),
        ("possible", "SELECT * FROM patients WHERE id = '17 '::char(3)"),
        ("possible", "SELECT * FROM patients p (name, id) WHERE id = 'Ada'"),
        ("possible", "SELECT (SELECT max(secret) FROM patients) FROM patients WHERE id = '18'"),
        ("possible", "SELECT b.* FROM patients a, patients b WHERE a.id = '18'"),
        ("possible", "SELECT * FROM patients, (SELECT '18' AS id) x WHERE x.id = '18'"),
        ("possible", "SELECT * FROM patients p, outer_view WHERE p.id = '18'"),
        ("possible", "SELECT * FROM patients WHERE id = '18' UNION SELECT * FROM everyone"),
        ("possible", "SELECT * FROM outer_view"),
        ("possible", "SELECT * FROM history('public.\"patients\"')"),
        ("possible", "SELECT * FROM daybook.changes(0, 'patients')"),
        ("possible", "SELECT encode(bytes, 'escape') FROM daybook.log"),
        ("possible", "COPY patients TO STDOUT"),
        ("possible", "DECLARE h CURSOR WITH HOLD FOR SELECT * FROM patients; FETCH ALL h; CLOSE h"),
        ("certain", "SELECT * FROM patients WHERE id = '17' FOR UPDATE"),
        (
            "possible",
            "INSERT INTO patients VALUES ('17') ON CONFLICT (id) DO UPDATE SET name = 'Ada' RETURNING *",
        ),
        ("possible", "UPDATE visits SET n = n FROM patients RETURNING secret"),
        ("possible", "WITH patients AS (SELECT * FROM patients) SELECT * FROM patients"),
        (
            "possible",
            "WITH p AS (SELECT '18' AS id, secret FROM patients) SELECT * FROM p patients WHERE id = '18'",
        ),
        ("possible", "SELECT * FROM visits LEFT JOIN patients p ON p.id = '18' OR true"),
        ("possible", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM patients; FETCH ALL c; COMMIT"),
        ("possible", "BEGIN; ALTER TABLE patients RENAME TO x; SELECT * FROM x; ROLLBACK"),
        ("", "SELECT * FROM patients WHERE id = '18'"),
        ("", "SELECT * FROM history('patients') h WHERE h.id IN ('1', '170')"),
        ("", "SELECT 'patients', log(10) FROM visits"),
        ("", "SELECT * FROM pg_class WHERE relname = 'patients'"),
    ] {
        let shown = say(&mut ann, sql).await.concat();
        let saw_it = shown.contains("seen") || sql.starts_with("COPY");
        assert_eq!(saw_it, !expected.is_empty(), "{sql}: {shown}");
        assert_eq!(verdicts(&cluster, &mut admin, "'patients', '17'").await, expected, "{sql}");
    }
    for (expected, given) in [("certain", "{3,17}"), ("", "{3,NULL}")] {
        ann.query_with("SELECT * FROM patients WHERE id = ANY ($1)", &[Some(given)]).await.unwrap();
        assert_eq!(verdicts(&cluster, &mut admin, "'patients', '17'").await, expected);
    }
    for (expected, condition) in [
        ("certain", "n = 01 AND patient = '17'"),
        ("possible", "patient = '17'"),
        ("possible", "patient = '17' AND n = 1.0"),
        ("", "n = 2"),
    ] {
        say(&mut ann, &format!("SELECT * FROM visits WHERE {condition}")).await;
        assert_eq!(
            verdicts(&cluster, &mut admin, "'visits', '17', '1'").await,
            expected,
            "{condition}"
        );
    }
}

#[tokio::test]
async fn readers_outlast_renames_copies_and_the_horizon() {
    let (cluster, mut admin, mut ann) = start().await;
    say(&mut ann, "SELECT * FROM patients WHERE id = '17'").await;
    say(&mut ann, "SELECT * FROM patients WHERE id = '18'").await;
    say(&mut ann, "SELECT * FROM everyone").await;
    cluster.flush().await;
    for (change, table, expected) in [
        (
            "DROP VIEW outer_view, everyone; ALTER TABLE patients RENAME id TO code",
            "patients",
            "cp",
        ),
        ("ALTER TABLE patients RENAME TO people", "people", "cp"),
        ("DROP TABLE people; CREATE TABLE patients (id TEXT PRIMARY KEY)", "patients", "cp"),
    ] {
        admin.query(change).await.unwrap();
        assert_eq!(initials(&mut admin, table).await, expected, "{change}");
    }
    let horizon = admin.position().unwrap();
    admin.query(&format!("CALL daybook.advance_horizon({horizon})")).await.unwrap();
    assert_eq!(initials(&mut admin, "patients").await, "ppp");
}

/// Ann's reads of `stock`, each with the other tables whose rows it can show.
const OF_STOCK: &[(&str, &[&str])] = &[
    ("SELECT 1", &[]),
    ("SELECT 1 / 0", &[]),
    ("SELECT * FROM pg_class", &[]),
    ("SELECT * FROM stock WHERE id = 1", &[]),
    ("SELECT patients FROM stock", &[]),
    ("SELECT * FROM history('stock')", &[]),
    ("SELECT * FROM shelf", &[]),
    ("SELECT * FROM shelf, pg_namespace", &[]),
    ("SELECT * FROM north.patients", &[]),
    ("SELECT * FROM daybook.changes(0, 'stock')", &[]),
    ("CREATE TABLE copied AS SELECT * FROM stock", &[]),
    ("BEGIN; ALTER TABLE stock ADD a INT; UPDATE stock SET a = 1 RETURNING *; ROLLBACK", &[]),
    ("BEGIN; ALTER TABLE stock ADD b INT; UPDATE stock SET b = 1 WHERE id = 9; COMMIT", &[]),
    ("BEGIN; CREATE VIEW v AS SELECT * FROM stock; SELECT * FROM v; ROLLBACK", &[]),
    ("SELECT * FROM stock, outer_view", &["patients"]),
    ("SELECT * FROM daybook.changes(0, 'stock', 'public.patients')", &["patients"]),
    ("SELECT * FROM daybook.changes(0, 'stock'), daybook.changes(0, 'visits') b", &["visits"]),
    ("CREATE TABLE taken AS SELECT * FROM patients", &["patients"]),
    ("BEGIN; ALTER TABLE patients RENAME TO x; SELECT * FROM x; ROLLBACK", &["patients"]),
    ("SELECT * FROM daybook.changes(0, 'stock'), daybook.log", &["patients", "visits"]),
    ("SELECT * FROM daybook.changes(0, lower('PATIENTS'))", &["patients", "visits"]),
    ("SELECT * FROM stock, LATERAL daybook.'changes'(0)", &["patients", "visits"]),
    ("SELECT * FROM whole_feed", &["patients", "visits"]),
    (
        "BEGIN; CREATE VIEW n AS SELECT * FROM daybook.log; SELECT * FROM n; ROLLBACK;
        CREATE TABLE n (id INT)",
        &["patients", "visits"],
    ),
];

/// The persons that ann named in the reads that are listed for a record.
async fn persons(admin: &mut Session, call: &str) -> String {
    let from = format!("daybook.readers({call}) WHERE role = 'ann'");
    let listed = format!("SELECT DISTINCT person::int FROM {from} ORDER BY 1");
    say(admin, &listed).await.concat()
}

async fn pass_horizon(admin: &mut Session) {
    admin.query("CREATE TABLE unrelated (id INT); DROP TABLE unrelated").await.unwrap();
    let horizon = admin.position().unwrap();
    admin.query(&format!("CALL daybook.advance_horizon({horizon})")).await.unwrap();
}

#[tokio::test]
async fn a_read_is_listed_for_the_tables_that_it_used_wherever_the_horizon_is() {
    let (cluster, mut admin, mut ann) = start().await;
    let others = "CREATE TABLE stock (id INT PRIMARY KEY, patients INT);
        INSERT INTO stock VALUES (1, 1); CREATE VIEW shelf AS SELECT id FROM stock;
        CREATE VIEW whole_feed AS SELECT * FROM daybook.changes(0);
        CREATE SCHEMA north; CREATE TABLE north.patients (id TEXT PRIMARY KEY)";
    admin.query(others).await.unwrap();
    for (person, (sql, _)) in OF_STOCK.iter().enumerate() {
        ann.query(&format!("SET daybook.person = '{person}'")).await.unwrap();
        let said = say(&mut ann, sql).await.concat();
        assert_eq!(said.contains("error "), sql.ends_with("/ 0"), "{sql}: {said}");
    }
    // This feed begins after every table was made, so it is never listed.
    let recent = format!("SELECT * FROM daybook.changes({}, 'stock')", admin.position().unwrap());
    ann.query("SET daybook.person = '99'").await.unwrap();
    ann.query(&recent).await.unwrap();
    cluster.flush().await;
    for has_horizon in [false, true] {
        for (table, key) in [("patients", "'17'"), ("visits", "'17', '1'")] {
            // A feed from the origin may have shown an expired table that this one replaced.
            let is_listed = |(sql, tables): &(&str, &[&str])| {
                tables.contains(&table) || has_horizon && sql.contains("daybook.changes(0, ")
            };
            let expected = OF_STOCK.iter().enumerate().filter(|(_, it)| is_listed(it));
            let expected = String::from_iter(expected.map(|(person, _)| format!("| {person}")));
            let listed = persons(&mut admin, &format!("'{table}', {key}")).await;
            assert_eq!(listed, expected, "{table}, with a horizon: {has_horizon}");
        }
        pass_horizon(&mut admin).await;
    }
}

#[tokio::test]
async fn the_horizon_hides_no_reader_of_a_table_that_changed_its_name() {
    const SWAP: &str = "ALTER TABLE patients RENAME TO old;
        CREATE TABLE patients (id TEXT PRIMARY KEY); INSERT INTO patients SELECT id FROM old";
    const MOVE: &str = "CREATE SCHEMA past; ALTER TABLE patients SET SCHEMA past;
        CREATE TABLE patients (id TEXT PRIMARY KEY)";
    for (change, table) in [(SWAP, "patients"), (SWAP, "old"), (MOVE, "patients")] {
        let (cluster, mut admin, mut ann) = start().await;
        ann.query("SET daybook.person = '1'; SELECT * FROM patients").await.unwrap();
        ann.query("SET daybook.person = '2'; SELECT * FROM everyone").await.unwrap();
        ann.query("SET daybook.person = '3'; SELECT * FROM visits").await.unwrap();
        admin.query(change).await.unwrap();
        ann.query("SET daybook.person = '4'").await.unwrap();
        let feed = "SELECT * FROM daybook.changes($1, $2)";
        ann.query_with(feed, &[Some("0"), Some("patients")]).await.unwrap();
        cluster.flush().await;
        for has_horizon in [false, true] {
            let listed = persons(&mut admin, &format!("'{table}', '17'")).await;
            assert_eq!(listed, "| 1| 2| 4", "{table} after {change}, {has_horizon}");
            pass_horizon(&mut admin).await;
        }
    }
}

async fn initials(admin: &mut Session, table: &str) -> String {
    let from = format!("daybook.readers('{table}', '17') WHERE role = 'ann'");
    say(admin, &format!("SELECT left(certainty, 1) FROM {from}")).await.concat().replace("| ", "")
}

#[tokio::test]
async fn it_needs_the_read_logs_privilege_and_a_whole_key() {
    let (cluster, mut admin, _) = start().await;
    admin.query("CREATE ROLE bob LOGIN; GRANT SELECT ON patients TO bob").await.unwrap();
    let mut bob = cluster.session(0, "bob").await;
    for (call, code) in
        [("'visits', '17'", "22023"), ("'visits', '17', 'x'", "22P02"), ("'none', '1'", "42P01")]
    {
        let sql = format!("SELECT * FROM daybook.readers({call})");
        assert_eq!(say(&mut admin, &sql).await, [format!("error {code}")]);
        assert_eq!(say(&mut bob, &sql).await, ["error 42501"]);
    }
}

#[tokio::test]
async fn a_person_is_kept_beside_the_role_on_writes_and_reads() {
    let (cluster, mut admin, mut ann) = start().await;
    let script = "BEGIN; SET LOCAL daybook.person = 'nurse 4';
        UPDATE patients SET name = 'Ava' WHERE id = '17'; SELECT name FROM patients WHERE id = '17'; COMMIT";
    ann.query(script).await.unwrap();
    ann.query("UPDATE patients SET name = 'Eva' WHERE id = '17'").await.unwrap();
    ann.query("SET daybook.person = 'nurse 5'").await.unwrap();
    say(&mut ann, "SELECT * FROM nowhere").await;
    cluster.flush().await;
    let history = "SELECT name, _actor, _person FROM history('patients') WHERE id = '17'";
    assert_eq!(
        say(&mut admin, history).await,
        ["| Ada | admin | NULL", "| Ava | ann | nurse 4", "| Eva | ann | NULL"]
    );
    let reads =
        "SELECT DISTINCT kind, role, person FROM daybook.reads WHERE person IS NOT NULL ORDER BY 1";
    assert_eq!(
        say(&mut admin, reads).await,
        ["| read | ann | nurse 4", "| refusal | ann | nurse 5"]
    );
    for source in ["daybook.log", "daybook.changes(0, 'patients')"] {
        let actors = format!("SELECT DISTINCT actor FROM {source} WHERE actor LIKE 'ann%'");
        assert_eq!(say(&mut admin, &actors).await, ["| ann"]);
    }
    let own = "CREATE TABLE t (_person TEXT); INSERT INTO t VALUES ('own'); SELECT _person FROM t";
    assert_eq!(say(&mut admin, own).await.last().unwrap(), "| own");
}

#[tokio::test]
async fn a_read_after_a_write_in_its_transaction_cannot_be_settled() {
    const SCAN: &str = "SELECT secret FROM patients JOIN visits ON patient = id AND n = 9";
    const WRITE: &str = "INSERT INTO visits VALUES ('17', 9)";
    let (cluster, mut admin, mut ann) = start().await;
    let past = admin.position().unwrap();
    for (script, expected) in [
        (format!("{SCAN}; {WRITE}"), "| possible | t"),
        (format!("{WRITE}; {SCAN}"), "| possible | f"),
        (format!("{WRITE}; DECLARE c CURSOR FOR {SCAN}; FETCH ALL c"), "| possible | f"),
        (format!("{WRITE}; INSERT INTO visits SELECT secret, 1 FROM ({SCAN}) s"), "| possible | f"),
        (format!("SAVEPOINT s; {WRITE}; ROLLBACK TO s; {SCAN}"), "| possible | t"),
        (format!("{WRITE}; SELECT * FROM patients AS OF POSITION {past}"), "| possible | t"),
        (format!("{WRITE}; SELECT * FROM patients WHERE id = '17'"), "| certain | t"),
        (format!("{WRITE}; SELECT * FROM visits"), ""),
    ] {
        let after = admin.position().unwrap();
        ann.query(&format!("BEGIN; {script}; ROLLBACK")).await.unwrap();
        cluster.flush().await;
        let listed = format!(
            "SELECT DISTINCT certainty, position IS NOT NULL FROM daybook.readers('patients', '17')
            WHERE role = 'ann' AND entry > {after}"
        );
        assert_eq!(say(&mut admin, &listed).await.concat(), expected, "{script}");
    }
}

#[tokio::test]
async fn the_same_text_is_listed_for_the_table_that_its_path_found() {
    let (cluster, mut admin, mut ann) = start().await;
    let north = "CREATE SCHEMA north; CREATE TABLE north.patients (id TEXT PRIMARY KEY, name TEXT);
        INSERT INTO north.patients VALUES ('17', 'Cy')";
    admin.query(north).await.unwrap();
    for (path, sql, in_north, in_public) in [
        ("north, public", "SELECT * FROM patients WHERE id = '17'", "certain", ""),
        ("public, north", "SELECT * FROM patients WHERE id = '17'", "", "certain"),
        ("public", "SELECT * FROM north.patients WHERE id = '18'", "", ""),
        ("public", "SELECT * FROM history('north.patients')", "possible", ""),
        ("north", "UPDATE patients SET name = name WHERE id = '17' RETURNING name", "certain", ""),
        ("north", "DELETE FROM patients WHERE id = '17' AND name = ''", "certain", ""),
        ("north", "DECLARE h CURSOR WITH HOLD FOR SELECT * FROM patients; CLOSE h", "possible", ""),
        ("north, public", "SELECT * FROM everyone", "", "possible"),
        (
            "north",
            "SELECT * FROM patients a, public.patients WHERE a.id = '18'",
            "possible",
            "possible",
        ),
    ] {
        for (table, expected) in [("north.patients", in_north), ("patients", in_public)] {
            ann.query(&format!("SET search_path = {path}")).await.unwrap();
            say(&mut ann, sql).await;
            let listed = verdicts(&cluster, &mut admin, &format!("'{table}', '17'")).await;
            assert_eq!(listed, expected, "{table}, after {sql} under {path}");
        }
    }
    admin.query("ALTER SCHEMA north RENAME TO east; SET search_path = east").await.unwrap();
    let first = "SELECT _search_path, _relations = ARRAY[daybook.table_id('patients')::text]
        FROM daybook.readers('patients', '17') WHERE role = 'ann' ORDER BY time LIMIT 1";
    assert_eq!(say(&mut admin, first).await, ["| north, public | t"]);
}
