//! `VALID UNTIL` and `CONNECTION LIMIT`.

use std::time::Duration;

use daybook_runtime::{Instant, Simulated, sleep, spawn};
use daybook_session::Session;
use daybook_value::Result;

use crate::{Cluster, say};

const LISTED: &str = "SELECT rolvaliduntil, rolconnlimit FROM pg_roles WHERE rolname = 'ann'";

async fn start(options: &str) -> (Cluster, Session) {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(&format!("CREATE ROLE ann LOGIN PASSWORD 'hunter2' {options}")).await.unwrap();
    (cluster, admin)
}

/// As a client does that has the right password.
async fn log_in(cluster: &Cluster, projection: usize) -> Result<Session> {
    let login = cluster.engines[projection].begin_login("ann", None).await?;
    login.judge(|| Some(())).await?.0.accept(&[])
}

fn code<T>(result: Result<T>) -> String {
    result.err().map_or("ok".into(), |error| error.code.to_string())
}

#[test]
fn an_expired_role_is_refused_as_a_wrong_password_is_and_its_sessions_go_on() {
    Simulated::run(0, async {
        let (cluster, mut admin) = start("").await;
        cluster.engines.iter().for_each(|engine| spawn(engine.clone().housekeep()));
        let soon = say(&mut admin, "SELECT now() + interval '1 minute'").await;
        admin.query(&format!("ALTER ROLE ann VALID UNTIL '{}'", &soon[0][2..])).await.unwrap();
        let engine = &cluster.engines[1];
        let begin = async || engine.begin_login("ann", None).await.unwrap();
        let pass = begin().await.into_pass(Duration::from_secs(3600)).await.unwrap();
        sleep(Duration::from_secs(55)).await;
        let (mut ann, begun) = (log_in(&cluster, 1).await.unwrap(), begin().await);
        assert_eq!(code(engine.resume(&pass, &[]).await), "ok");

        sleep(Duration::from_secs(10)).await;
        let mut refusals = Vec::new();
        for (login, proof) in [(begun, Some(())), (begin().await, None)] {
            let started = Instant::now();
            let error = login.judge(|| proof).await.err().unwrap();
            assert!(started.elapsed() >= Duration::from_millis(500));
            refusals.push(error);
        }
        assert_eq!(refusals[0], refusals[1]);
        assert_eq!(code(engine.session("ann").await), "28P01");
        assert_eq!(code(begin().await.into_pass(Duration::from_secs(60)).await), "28P01");
        assert_eq!(code(engine.resume(&pass, &[]).await), "28000");

        assert_eq!(say(&mut ann, "ALTER ROLE ann PASSWORD 'new'").await, ["ALTER ROLE"]);
        assert_eq!(say(&mut ann, "ALTER ROLE ann VALID UNTIL 'infinity'").await, ["error 42501"]);
        assert_eq!(code(log_in(&cluster, 0).await), "28P01");
        admin.query("ALTER ROLE ann VALID UNTIL 'infinity'").await.unwrap();
        assert_eq!(code(log_in(&cluster, 1).await), "ok");
        cluster.flush().await;
        let failed =
            "SELECT count(*) FROM daybook.events(0) WHERE kind = 'failed login' AND role = 'ann'";
        assert_eq!(say(&mut admin, failed).await, ["| 5"]);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_gets_exactly_the_limit_on_each_projection() {
    let (cluster, mut admin) = start("CONNECTION LIMIT 3").await;
    // One that has proved nothing takes no place.
    let _stranger = cluster.engines[0].begin_login("ann", None).await.unwrap();
    let mut sessions = Vec::new();
    for round in 0..50 {
        sessions.clear();
        let mut logins = Vec::new();
        for _ in 0..8 {
            logins.push(cluster.engines[0].begin_login("ann", None).await.unwrap());
        }
        let start = &std::sync::Barrier::new(logins.len());
        let results = std::thread::scope(|threads| {
            let accept = |login: daybook_session::Login| {
                threads.spawn(move || (start.wait(), login.accept(&[])).1)
            };
            let running = Vec::from_iter(logins.into_iter().map(accept));
            Vec::from_iter(running.into_iter().map(|it| it.join().unwrap()))
        });
        sessions.extend(results.into_iter().flatten());
        assert_eq!(sessions.len(), 3, "round {round}");
    }
    assert_eq!(code(log_in(&cluster, 0).await), "53300");
    assert_eq!(code(log_in(&cluster, 1).await), "ok");
    assert_eq!(say(&mut sessions[0], "ALTER ROLE ann CONNECTION LIMIT 9").await, ["error 42501"]);
    for (option, outcome) in [
        ("CONNECTION LIMIT 4", "ok"),
        ("CONNECTION LIMIT 0", "53300"),
        ("SUPERUSER", "ok"),
        ("NOSUPERUSER CONNECTION LIMIT -1", "ok"),
    ] {
        admin.query(&format!("ALTER ROLE ann {option}")).await.unwrap();
        assert_eq!(code(log_in(&cluster, 0).await), outcome, "{option}");
        assert_eq!(say(&mut sessions[0], "SELECT 1").await, ["| 1"]);
    }
}

#[tokio::test]
async fn the_options_are_checked_listed_and_are_events() {
    let (_cluster, mut admin) = start("").await;
    assert_eq!(say(&mut admin, LISTED).await, ["| NULL | -1"]);
    let set = "SET LOCAL TimeZone = 'Europe/Paris';
        ALTER ROLE ann VALID UNTIL '2030-01-31 18:00' CONNECTION LIMIT 50";
    admin.query(set).await.unwrap();
    for (sql, code) in [
        ("ALTER ROLE ann VALID UNTIL 'hunter2'", "22007"),
        ("ALTER ROLE ann VALID UNTIL '2030-02-31'", "22008"),
        ("ALTER ROLE ann VALID UNTIL NULL", "42601"),
        ("ALTER ROLE ann CONNECTION LIMIT -2", "22023"),
        ("ALTER ROLE ann CONNECTION LIMIT 1.5", "22023"),
        ("ALTER ROLE ann CONNECTION LIMIT 2147483648", "22023"),
        ("ALTER ROLE admin VALID UNTIL '2999-01-01'", "42501"),
    ] {
        let error = admin.query(sql).await.err().unwrap();
        assert!(error.code.as_str() == code && !error.to_string().contains("hunter2"), "{error}");
    }
    assert_eq!(say(&mut admin, LISTED).await, ["| 2030-01-31 17:00:00+00 | 50"]);
    assert_eq!(
        say(&mut admin, "SELECT detail FROM daybook.events(0) WHERE kind = 'alter role'").await,
        [r#"| {"valid_until": [null, "2030-01-31 17:00:00+00"], "connection_limit": [null, 50]}"#]
    );
    admin.query("ALTER ROLE ann VALID UNTIL '-infinity' CONNECTION LIMIT -1").await.unwrap();
    assert_eq!(say(&mut admin, LISTED).await, ["| -infinity | -1"]);
}
