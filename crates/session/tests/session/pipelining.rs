//! A read's record does not wait for the commit of those before it.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_runtime::{Instant, Simulated, sleep, spawn};
use daybook_session::{Options, Session};

use crate::{Cluster, say};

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
