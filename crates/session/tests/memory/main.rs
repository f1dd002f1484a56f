//! Crafted statements are refused before the process's heap grows far past its limit. The heap is
//! measured beneath the counting that is being tested, so this is one test in a program of its own.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::{ClusterKey, genesis};
use daybook_memory::Counting;
use daybook_projection::standalone::Standalone;
use daybook_query::Limits;
use daybook_session::{Engine, Options, Reply, Session, Then};
use daybook_value::SqlState;
use tokio::task::JoinSet;

const LIMIT_BYTES: usize = 64 << 20;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Ends the process, as a container's cap would, far above the limit.
struct Capped;

// SAFETY: it passes every call on, or reports failure.
unsafe impl GlobalAlloc for Capped {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let live = LIVE_BYTES.fetch_add(layout.size(), Relaxed) + layout.size();
        if live > PEAK_BYTES.load(Relaxed) {
            PEAK_BYTES.fetch_max(live, Relaxed);
        }
        // SAFETY: the caller's promises are the same.
        if live > 32 * LIMIT_BYTES { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting<Capped> = Counting(Capped);

/// Writes out the shorthand of `greedy.sql`.
fn expand(text: &str) -> String {
    let Some((before, rest)) = text.split_once('{') else {
        return text.replace("BIG", &format!("repeat('x', {})", LIMIT_BYTES / 16));
    };
    let (group, after) = rest.split_once('}').unwrap();
    let is_count = |part: &&str| part.parse::<usize>().is_ok();
    let count = group.split('|').skip(1).find(is_count).unwrap();
    let (item, between) = group.split_once(&format!("|{count}|")).unwrap();
    let item = |n: usize| item.replace('#', &(n + 1).to_string()).replace('@', &n.to_string());
    let items: Vec<_> = (0..count.parse().unwrap()).map(item).collect();
    expand(&[before, &items.join(between), after].concat())
}

/// How far the heap rose during `work`.
async fn growth(work: impl Future<Output = ()>) -> usize {
    let before = LIVE_BYTES.load(Relaxed);
    PEAK_BYTES.store(before, Relaxed);
    work.await;
    PEAK_BYTES.load(Relaxed) - before
}

async fn refused(session: &mut Session, name: &str, sql: &str) {
    let code = session.query(sql).await.err().map(|error| error.code);
    assert_eq!(code, Some(SqlState::PROGRAM_LIMIT_EXCEEDED), "{name}");
}

#[tokio::test]
async fn greedy_statements_are_refused_within_the_limit() {
    let running = Standalone::start(&genesis("admin", "secret", &ClusterKey::new([7; 32])), 1);
    let limits = Limits {
        memory_bytes: LIMIT_BYTES / 4 * 3,
        process_memory_bytes: LIMIT_BYTES,
        ..Limits::default()
    };
    let engine =
        Engine::new(running.projection(0), [7; 32], Options { limits, ..Options::default() });
    let connect = async || {
        let login = engine.begin_login("admin", None).await.unwrap();
        login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap()
    };
    let session = &mut connect().await;
    session.query("CREATE TABLE pair (a TEXT, b INT, PRIMARY KEY (a, b))").await.unwrap();
    // Each view is small when it is made. Only the last replacement makes the stack large.
    let views = "CREATE VIEW v0 AS SELECT 1 AS n; {CREATE VIEW v# AS SELECT a.n + b.n AS n FROM v@ a, v@ b|7|; };
        CREATE VIEW v14 AS SELECT * FROM v7; CREATE OR REPLACE VIEW v0 AS SELECT coalesce({#|7000|,}) AS n";
    // That replacement binds the whole stack, so it needs a projection with more memory.
    let roomy = Engine::new(running.projection(0), [7; 32], Options::default());
    let login = roomy.begin_login("admin", None).await.unwrap();
    let mut author = login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
    author.query(&expand(views)).await.unwrap();

    let cases = include_str!("greedy.sql").lines().skip(2).collect::<Vec<_>>();
    for [name, sql] in cases.as_chunks().0 {
        let sql = expand(sql);
        let bytes = growth(refused(session, name, &sql)).await;
        println!("{name}: {} MiB", bytes >> 20);
        // A buffer that doubles is briefly there three times over.
        assert!(bytes < 3 * LIMIT_BYTES, "{name} took {bytes} bytes");
    }

    // Many at once share the one limit, and small statements go on meanwhile.
    let mut crowd = JoinSet::new();
    for [name, sql] in cases.as_chunks().0.iter().take(22).cycle().take(48).copied() {
        let (mut session, sql) = (connect().await, expand(sql));
        crowd.spawn(async move { refused(&mut session, name, &sql).await });
    }
    let bytes = growth(async {
        while let Some(ended) = crowd.join_next().await {
            ended.unwrap();
            session
                .query("SELECT count(*) FROM generate_series(1, 1000) n GROUP BY n % 7")
                .await
                .unwrap();
        }
    });
    let bytes = bytes.await;
    println!("all at once: {} MiB", bytes >> 20);
    assert!(bytes < 3 * LIMIT_BYTES + 48 * (4 << 20), "the crowd took {bytes} bytes");

    // Nothing is left counted, and rows that have been sent no longer count.
    let long = "SELECT repeat('x', 1000) || n FROM generate_series(1, 200000) n";
    session.query(&format!("BEGIN; DECLARE c CURSOR FOR {long}")).await.unwrap();
    for _ in 0..100 {
        let fetched = session.query("FETCH 2000 FROM c").await.unwrap();
        assert_eq!(fetched[0].table.as_ref().unwrap().rows.len(), 2000);
    }
    session
        .query("SELECT n FROM generate_series(1, 200000) n ORDER BY -n OFFSET 199999")
        .await
        .unwrap();

    // One role's COPY data leaves room for the statements of others.
    session.query("COMMIT").await.unwrap();
    let call = session.parse_script("COPY pair FROM STDIN").await.unwrap().remove(0);
    let Ok(Reply::CopyIn(mut copy)) = session.execute(call, Then::Sync).await else { panic!() };
    let taken = (0..).take_while(|_| copy.push(&vec![b'x'; 1 << 20]).is_ok()).count();
    assert_eq!(taken, (LIMIT_BYTES >> 20) / 4 * 3 + 2);
    drop(copy);

    let options = Options { plan_memory_bytes: LIMIT_BYTES / 16, ..Options::default() };
    let engine = Engine::new(running.projection(0), [7; 32], options);
    let login = engine.begin_login("admin", None).await.unwrap();
    let patient = [("daybook.wait_limit".into(), "1min".into())];
    little_outlives_a_statement(&mut login.accept(&patient).unwrap()).await;
}

async fn little_outlives_a_statement(session: &mut Session) {
    session.query(&expand("{CREATE ROLE r#|3000|;}")).await.unwrap();
    for (name, sql) in [
        ("prepared statements", "{PREPARE p# AS SELECT # IN (ITEMS)|200|;}"),
        ("the trees of a script", "{SELECT # IN (ITEMS)|200|;}"),
        ("plans of writes", "{CREATE TABLE t# (k INT)/INSERT INTO t# VALUES (1)|400|/}"),
    ] {
        let sql = expand(sql).replace("ITEMS", &expand("{(SELECT 1)|200|,}"));
        let all = async {
            for script in sql.split('/') {
                session.query(script).await.unwrap();
            }
        };
        let bytes = growth(all).await;
        println!("{name}: {} MiB", bytes >> 20);
        assert!(bytes < LIMIT_BYTES, "{name} took {bytes} bytes");
    }
}
