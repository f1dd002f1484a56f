//! Questions about the past need no more memory for a catalog that has changed often.

use std::alloc::System;

use daybook_catalog::{ClusterKey, genesis};
use daybook_memory::Counting;
use daybook_projection::standalone::Standalone;
use daybook_query::Limits;
use daybook_session::{Engine, Options};

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

const KEY: [u8; 32] = [7; 32];
const COLUMNS: usize = 300;

#[tokio::test]
async fn comments_take_no_memory_and_other_definitions_are_counted() {
    let running = Standalone::start(&genesis("admin", "secret", &ClusterKey::new(KEY)), 1);
    let limits = Limits { memory_bytes: 8 << 20, ..Limits::default() };
    let engine = Engine::new(running.projection(0), KEY, Options { limits, ..Options::default() });
    let login = engine.begin_login("admin", None).await.unwrap();
    let mut session = login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
    let columns: String = (0..COLUMNS).map(|n| format!(", c{n} TEXT")).collect();
    let table = format!("CREATE TABLE t (k INT PRIMARY KEY{columns}); INSERT INTO t VALUES (1)");
    session.query(&table).await.unwrap();
    for n in 0..COLUMNS {
        session.query(&format!("COMMENT ON COLUMN t.c{n} IS 'about it'")).await.unwrap();
    }
    session.query("SELECT k FROM history('t') WHERE k = 1").await.unwrap();
    assert_eq!(session.readable_tables(|_| true).await.unwrap()[0].1.definitions().len(), 1);

    for n in 0..COLUMNS {
        session.query(&format!("ALTER TABLE t RENAME c{n} TO d{n}")).await.unwrap();
    }
    session.query("SELECT count(*) FROM daybook.schema_changes('t')").await.unwrap();
    assert_eq!(session.readable_tables(|_| true).await.unwrap_err().code.as_str(), "54000");
}
