//! A span of the history of an added key needs no more memory than all of it.

use std::alloc::System;

use daybook_catalog::{ClusterKey, genesis};
use daybook_memory::Counting;
use daybook_projection::standalone::Standalone;
use daybook_query::Limits;
use daybook_session::{Engine, Options, Session};

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

const KEY: [u8; 32] = [7; 32];
/// Of a megabyte of keys each.
const BATCHES: usize = 48;

async fn rows(session: &mut Session, sql: &str) -> Vec<String> {
    let outcomes = session.query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let rows = outcomes.iter().flat_map(|it| &it.table).flat_map(|it| it.text_rows());
    rows.map(|row| Vec::from_iter(row.into_iter().flatten()).join(" ")).collect()
}

#[tokio::test]
async fn a_span_is_answered_though_the_later_keys_exceed_the_memory_limit() {
    let running = Standalone::start(&genesis("admin", "secret", &ClusterKey::new(KEY)), 1);
    let limits = Limits { memory_bytes: 32 << 20, cores: 2, ..Limits::default() };
    let engine = Engine::new(running.projection(0), KEY, Options { limits, ..Options::default() });
    let login = engine.begin_login("admin", None).await.unwrap();
    let session = &mut login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
    rows(session, "CREATE TABLE t (k TEXT); ALTER TABLE t ADD PRIMARY KEY (k)").await;
    rows(session, "INSERT INTO t VALUES ('a'), ('b')").await;
    rows(session, "DELETE FROM t WHERE k = 'a'").await;
    let early = session.position().unwrap();
    for batch in 0..BATCHES {
        let key = format!("repeat('x', 1000) || '{batch}.' || n");
        rows(session, &format!("INSERT INTO t SELECT {key} FROM generate_series(1, 1000) n")).await;
    }
    rows(session, "INSERT INTO t VALUES ('a')").await;
    let last = session.position().unwrap();

    // Another row ends the delete, outside the span.
    let sql = format!("SELECT k, _op, _until FROM history('t') WHERE _position = {early}");
    assert_eq!(rows(session, &sql).await, [format!("a delete {last}")]);
    let sql = format!("SELECT count(*) FROM history('t') WHERE _position > {early}");
    assert_eq!(rows(session, &sql).await, [(BATCHES * 1000 + 1).to_string()]);
}
