//! A read's record does not wait for the commit of those before it, nor past the wait limit.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::ProjectionId;
use daybook_runtime::{Instant, Simulated, sleep, spawn};
use daybook_session::{Engine, Options, Session};

use crate::{Cluster, KEY, say};

const DELAY: Duration = Duration::from_millis(20);

async fn look(session: &mut Session, after: Duration) -> Duration {
    sleep(after).await;
    let began = Instant::now();
    assert_eq!(say(session, "SELECT k FROM t AT LEAST POSITION 1").await, ["| 1"]);
    began.elapsed()
}

#[test]
fn a_reader_waits_for_one_commit_while_anothers_is_out() {
    Simulated::run(1, async {
        let options = Options { disk: Some(Arc::new(SimDisk::new(1))), ..Options::default() };
        let cluster = Cluster::with_each([options, Options::default()], DELAY);
        cluster.engines.iter().for_each(|engine| spawn(engine.clone().housekeep()));
        let mut first = cluster.session(0, "admin").await;
        let mut second = cluster.session(0, "admin").await;
        say(&mut first, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        let alone = look(&mut first, DELAY * 50).await;
        let (_, behind) =
            tokio::join!(look(&mut first, DELAY), look(&mut second, DELAY + alone / 4));
        assert!(alone >= DELAY && behind < alone * 5 / 4, "{behind:?}, and {alone:?} alone");
    });
}

async fn unsaved_reader(cluster: &Cluster, mode: &str, limit: &str) -> Session {
    let disk = SimDisk::new(1);
    let role = format!("CREATE ROLE ann LOGIN; ALTER ROLE ann SET daybook.read_log = {mode}");
    cluster.session(0, "admin").await.query(&role).await.unwrap();
    // With no housekeeping, nothing commits its records.
    let options = Options { disk: Some(Arc::new(disk.clone())), ..Options::default() };
    let engine = Engine::new(cluster.running.projection(1), KEY, options);
    engine.read_log().take_custody(&cluster.running.projection(1)).await;
    disk.set_capacity(Some(disk.used_bytes()));
    let login = engine.begin_login("ann", None).await.unwrap();
    login.accept(&[("daybook.wait_limit".into(), limit.into())]).unwrap()
}

#[test]
fn a_record_that_nothing_saves_takes_only_the_wait_limit_in_any_mode() {
    for mode in ["strict", "synced", "batched"] {
        Simulated::run(1, async move {
            let cluster = Cluster::start();
            let mut ann = unsaved_reader(&cluster, mode, "300ms").await;
            let began = Instant::now();
            assert_eq!(say(&mut ann, "SELECT 1").await, ["error YD003"], "{mode}");
            let took = began.elapsed().as_millis();
            assert!((300..450).contains(&took), "{mode}: {took} ms");
        });
    }
}

#[test]
fn a_record_has_only_what_its_read_left_of_the_wait_limit() {
    for mode in ["strict", "synced", "batched"] {
        Simulated::run(1, async move {
            let cluster = Cluster::start();
            let mut ann = unsaved_reader(&cluster, mode, "2s").await;
            cluster.running.starve(Some(ProjectionId(1)));
            cluster.session(0, "admin").await.query("CREATE TABLE t (k INT)").await.unwrap();
            let began = Instant::now();
            let feed_late = async {
                sleep(Duration::from_millis(1800)).await;
                cluster.running.starve(None);
            };
            let (said, ()) = tokio::join!(say(&mut ann, "SELECT 1"), feed_late);
            let took = began.elapsed().as_millis();
            assert!(said == ["error YD003"] && (2000..2150).contains(&took), "{mode}: {took} ms");
        });
    }
}
