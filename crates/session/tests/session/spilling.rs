//! A statement's room on the disk.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_query::Limits;
use daybook_session::{Engine, Options};
use daybook_value::SqlState;

use crate::{Cluster, KEY};

#[tokio::test]
async fn an_idle_cursor_loses_its_spill_file_when_the_disk_fills() {
    let (cluster, disk) = (Cluster::start(), SimDisk::new(1));
    let limits = Limits { spill_above_bytes: Some(4 << 20), cores: 1, ..Limits::default() };
    let options = Options { disk: Some(Arc::new(disk.clone())), limits, ..Options::default() };
    let engine = Engine::new(cluster.running.projection(1), KEY, options);
    tokio::spawn(engine.clone().housekeep());
    let login = engine.begin_login("admin", None).await.unwrap();
    let mut session = login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
    let sort = "SELECT repeat('x', 500), n FROM generate_series(1, 400000) n ORDER BY -n";
    session.query(&format!("BEGIN; DECLARE c CURSOR FOR {sort}")).await.unwrap();
    session.query("FETCH 1 FROM c").await.unwrap();
    assert!(engine.stats().spill_bytes > 0);

    disk.set_capacity(Some(1 << 30));
    let freed = async {
        while engine.stats().spill_bytes > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), freed).await.expect("the file is freed");
    let refusal = session.query("FETCH ALL FROM c").await.err().map(|error| error.code);
    assert_eq!(refusal, Some(SqlState::DISK_FULL));
}
