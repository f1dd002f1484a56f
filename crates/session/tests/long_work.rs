//! Work that can take long is never done on a thread that serves other sessions.

use std::alloc::System;
use std::time::Duration;

use daybook_catalog::{ClusterKey, genesis};
use daybook_memory::Counting;
use daybook_projection::standalone::Standalone;
use daybook_session::{Argument, Engine, Freshness, Options, Session};
use daybook_value::Type;

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

const KEY: [u8; 32] = [7; 32];

async fn session(engine: &Engine) -> Session {
    let login = engine.begin_login("admin", None).await.unwrap();
    login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap()
}

async fn keeps_waiting(work: impl Future) -> bool {
    tokio::time::timeout(Duration::from_millis(500), work).await.is_err()
}

/// One engine has no threads for long work, so whatever asks it for one is kept waiting.
#[tokio::test]
async fn slow_checks_operators_and_arguments_ask_for_a_thread() {
    let genesis = genesis("admin", "secret", &ClusterKey::new(KEY));
    let running = Standalone::with_delay(&genesis, 1, Duration::ZERO);
    let [whole, threadless] = [4, 0].map(|max_long_statements| {
        let options = Options { max_long_statements, ..Options::default() };
        Engine::new(running.projection(0), KEY, options)
    });
    let setup = "CREATE TABLE checked (s TEXT PRIMARY KEY CHECK (s ~ 'a')); \
                 CREATE TABLE docs (id INT PRIMARY KEY, doc JSONB); INSERT INTO docs VALUES (1, '[1]')";
    let other = &mut session(&whole).await;
    other.query(setup).await.unwrap();
    let (plain, slow) = (["1"; 200].join(","), ["1e20000"; 400].join(","));
    let (plain, slow) = (format!("[{plain}]"), format!("[{slow}]"));
    let (read, write) = ("SELECT $1::jsonb IS NULL", "UPDATE docs SET doc = $1 WHERE id = 2");
    for sql in [read, write] {
        session(&threadless).await.query_with(sql, &[Some(&plain)]).await.unwrap();
    }
    for (sql, argument) in [
        ("INSERT INTO checked VALUES ($1)", "a"),
        ("SELECT doc @> $1::jsonb FROM docs WHERE id = 1", "[1]"),
        ("DELETE FROM docs WHERE id = 1 AND doc <@ $1::jsonb", "[2]"),
        (read, &slow),
        (write, &slow),
    ] {
        let (session, arguments) = (&mut session(&threadless).await, [Some(argument)]);
        assert!(keeps_waiting(session.query_with(sql, &arguments)).await, "{sql}");
        other.query_with(sql, &arguments).await.unwrap();
    }

    // A declared type is read at Bind.
    let (session, arguments) = (&mut session(&threadless).await, [Argument::Text(slow.as_bytes())]);
    let declared = session.prepare(read, &[Type::Jsonb], Freshness::Local).await.unwrap();
    assert!(keeps_waiting(session.bind(declared.clone(), &arguments)).await);
    other.bind(declared, &arguments).await.unwrap();
}
