//! A read's record does not wait for the commit of those before it, nor past the wait limit.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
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

#[test]
fn a_record_that_nothing_saves_takes_only_the_wait_limit_in_any_mode() {
    for mode in ["strict", "synced", "batched"] {
        Simulated::run(1, async move {
            let (cluster, disk) = (Cluster::start(), SimDisk::new(1));
            let role =
                format!("CREATE ROLE ann LOGIN; ALTER ROLE ann SET daybook.read_log = {mode}");
            cluster.session(0, "admin").await.query(&role).await.unwrap();
            // With no housekeeping, nothing commits its records.
            let options = Options { disk: Some(Arc::new(disk.clone())), ..Options::default() };
            let engine = Engine::new(cluster.running.projection(1), KEY, options);
            engine.read_log().take_custody(&cluster.running.projection(1)).await;
            disk.set_capacity(Some(disk.used_bytes()));
            let login = engine.begin_login("ann", None).await.unwrap();
            let mut ann = login.accept(&[("daybook.wait_limit".into(), "300ms".into())]).unwrap();
            let began = Instant::now();
            assert_eq!(say(&mut ann, "SELECT 1").await, ["error YD003"], "{mode}");
            let took = began.elapsed().as_millis();
            assert!((300..450).contains(&took), "{mode}: {took} ms");
        });
    }
}
