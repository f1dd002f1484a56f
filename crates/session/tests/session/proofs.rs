//! Logins by a token or a certificate, which the caller has judged.

use std::time::Duration;

use daybook_runtime::{Simulated, since_1970, sleep, spawn};
use daybook_session::{Login, Pass, Session};
use daybook_value::Result;

use crate::duties::start;
use crate::{Cluster, does, is_denied, say};

const HOUR: Duration = Duration::from_secs(3600);
const STAFF: &str =
    "CREATE ROLE staff LOGIN PASSWORD 'old' IN ROLE doctors; GRANT ALL ON patient TO doctors;
    ALTER ROLE staff SET daybook.login = 'token'; ALTER ROLE staff SET daybook.person = 'preset'";

type Verdict = Result<(String, Duration), &'static str>;

fn token(person: &str) -> Verdict {
    Ok((person.into(), since_1970() + HOUR))
}

async fn vouched(cluster: &Cluster, role: &str, token: Verdict) -> Result<Login> {
    cluster.engines[1].begin_login(role, None).await?.by_token(token).await
}

async fn signed_on(cluster: &Cluster, person: &str) -> Session {
    let patient = [("daybook.wait_limit".into(), "1min".into())];
    vouched(cluster, "staff", token(person)).await.unwrap().accept(&patient).unwrap()
}

fn code<T>(result: Result<T>) -> String {
    result.err().map_or("ok".into(), |error| error.code.to_string())
}

#[tokio::test]
async fn a_role_takes_only_its_own_method() {
    let (cluster, mut admin) = start().await;
    let begin = async || cluster.engines[1].begin_login("ana", None).await.unwrap();
    for (method, expected) in [
        ("scram", ["ok", "28000", "28000"]),
        ("cert", ["28P01", "ok", "28000"]),
        ("oauth", ["28P01", "28000", "ok"]),
        ("token", ["28P01", "28000", "ok"]),
    ] {
        does(&mut admin, &[&format!("ALTER ROLE ana SET daybook.login = '{method}'")]).await;
        let login = begin().await;
        assert_eq!(login.verifier().fits("hunter2"), method == "scram");
        let by_password = code(login.accept(&[]));
        let by_certificate = code(begin().await.by_certificate(Ok::<_, &str>(())).await);
        let by_token = code(vouched(&cluster, "ana", token("ana")).await);
        assert_eq!([by_password, by_certificate, by_token], expected, "{method}");
    }
    assert_eq!(code(vouched(&cluster, "nobody", token("ana")).await), "28000");
    let begun = begin().await;
    does(&mut admin, &["ALTER ROLE ana VALID UNTIL '2001-01-01'"]).await;
    assert_eq!(code(begun.by_token(token("ana")).await), "28000");
    assert_eq!(say(&mut admin, "ALTER ROLE ana SET daybook.login = 'md5'").await, ["error 22023"]);
    is_denied(&mut admin, &["ALTER ROLE admin SET daybook.login = 'cert'"]).await;
}

#[tokio::test]
async fn nothing_changes_a_proved_person() {
    let (cluster, mut admin) = start().await;
    does(&mut admin, &[STAFF]).await;
    let ana = &mut signed_on(&cluster, "ana").await;
    for (id, (sql, is_refused)) in [
        ("SET daybook.person = 'bo'", true),
        ("SET \"DAYBOOK.PERSON\" = ''", true),
        ("SELECT set_config('daybook.person', 'bo', false)", true),
        ("SET LOCAL daybook.person = 'bo'; INSERT INTO patient VALUES (0)", true),
        ("SET daybook.login = 'scram'", true),
        ("SET daybook.person = 'ana'", false),
        ("SELECT set_config('daybook.person', NULL, false)", false),
        ("RESET daybook.person", false),
        ("RESET ALL", false),
        ("DISCARD ALL", false),
        ("SET SESSION AUTHORIZATION DEFAULT", false),
        ("SET ROLE doctors", false),
        ("SET DateStyle='ISO, MDY, daybook-nnn-0';", false),
        ("SET DateStyle='ISO';", false),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(code(ana.query(sql).await), if is_refused { "55P02" } else { "ok" }, "{sql}");
        does(ana, &[&format!("INSERT INTO patient VALUES ({})", 100 + id)]).await;
    }
    let written = "SELECT DISTINCT _actor, _person FROM patient WHERE id <> 7";
    assert_eq!(say(ana, written).await, ["| staff | ana"]);
    let login = vouched(&cluster, "staff", token("ana")).await.unwrap();
    assert_eq!(code(login.accept(&[("daybook.person".into(), "bo".into())])), "55P02");
    let recorded =
        "SELECT DISTINCT kind, person FROM daybook.reads WHERE role = 'staff' ORDER BY 1";
    cluster.deliver();
    cluster.flush().await;
    assert_eq!(
        say(&mut admin, recorded).await,
        ["| login | ana", "| read | ana", "| refusal | ana"]
    );
}

#[tokio::test]
async fn people_who_share_a_role_share_no_session_answer_or_password() {
    let (cluster, mut admin) = start().await;
    does(&mut admin, &[STAFF]).await;
    let (ana, bo) = (&mut signed_on(&cluster, "ana").await, &mut signed_on(&cluster, "bo").await);
    let request =
        "SET daybook.request_id = 'r'; INSERT INTO patient VALUES (8, 'x') RETURNING name";
    does(ana, &[request]).await;
    assert!(bo.query(request).await.is_err());
    does(bo, &["RESET ALL"]).await;

    let again = &mut signed_on(&cluster, "ana").await;
    let seen =
        format!("SELECT count(*) FROM pg_stat_activity WHERE pid = {}", ana.cancel_key().session);
    assert_eq!([say(bo, &seen).await, say(again, &seen).await], [["| 0"], ["| 1"]]);
    let end = format!("SELECT pg_terminate_backend({})", ana.cancel_key().session);
    is_denied(bo, &[&end, "ALTER ROLE staff PASSWORD 'mine'"]).await;
}

#[tokio::test]
async fn a_change_of_method_ends_sessions_and_passes() {
    let (cluster, mut admin) = start().await;
    let mut ana = cluster.session(1, "ana").await;
    does(&mut ana, &["SET daybook.person = 'bo'", "SELECT * FROM patient"]).await;
    does(&mut admin, &[STAFF, "ALTER ROLE ana SET daybook.login = 'token'"]).await;
    is_denied(&mut ana, &["INSERT INTO patient VALUES (8)"]).await;

    let pass =
        vouched(&cluster, "staff", token("ana")).await.unwrap().into_pass(HOUR).await.unwrap();
    let mut resumed = cluster.engines[0].resume(&pass, &[]).await.unwrap();
    assert_eq!(say(&mut resumed, "SHOW daybook.person").await, ["| ana"]);
    let edited = serde_json::to_string(&pass).unwrap().replace("\"ana\"", "\"bo\"");
    let edited: Pass = serde_json::from_str(&edited).unwrap();
    assert_eq!(code(cluster.engines[0].resume(&edited, &[]).await), "28000");
    does(&mut admin, &["ALTER ROLE staff RESET ALL"]).await;
    assert_eq!(code(cluster.engines[0].resume(&pass, &[]).await), "28000");
}

#[tokio::test]
async fn createrole_chooses_a_method_only_before_any_grant() {
    let (cluster, mut admin) = start().await;
    let security = &mut cluster.session(1, "security").await;
    let choose = |role| format!("ALTER ROLE {role} SET daybook.login = 'cert'");
    does(security, &["CREATE ROLE bo LOGIN", "ALTER ROLE bo SET daybook.login = 'token'"]).await;
    does(&mut admin, &["GRANT doctors TO bo"]).await;
    let others = ["bo", "ana", "doctors", "root2", "security"].map(choose);
    is_denied(security, &others.each_ref().map(|it| &**it)).await;
    is_denied(security, &["ALTER ROLE bo RESET daybook.login"]).await;
    let shown = "SELECT rolconfig FROM pg_roles WHERE rolname = 'bo'";
    assert_eq!(say(security, shown).await, ["| {daybook.login=token}"]);
}

#[test]
fn a_pass_ends_with_its_token_and_a_session_at_most_an_hour_later() {
    Simulated::run(0, async {
        let (cluster, mut admin) = start().await;
        does(&mut admin, &[STAFF]).await;
        let minute = || Ok(("ana".into(), since_1970() + HOUR / 60));
        let pass =
            vouched(&cluster, "staff", minute()).await.unwrap().into_pass(HOUR).await.unwrap();
        let session = vouched(&cluster, "staff", minute()).await.unwrap().accept(&[]).unwrap();
        spawn(cluster.engines[1].clone().housekeep());
        sleep(HOUR).await;
        assert_eq!(code(cluster.engines[1].resume(&pass, &[]).await), "28000");
        assert_eq!(session.token_time_left(), Some(Duration::ZERO));
        assert!(!session.interrupter().is_terminated());
        sleep(HOUR / 30).await;
        assert!(session.interrupter().is_terminated());
    });
}
