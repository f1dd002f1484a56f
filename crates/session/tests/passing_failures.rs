//! Other statements may take the memory at any moment, and give it back a moment later. A statement
//! is then refused, or gives its usual answer. The allocator plays those others, so this is one test
//! in a program of its own.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Mutex;

use daybook_catalog::{ClusterKey, genesis};
use daybook_memory::{Account, Counting, Held, with_account};
use daybook_projection::standalone::Standalone;
use daybook_query::Limits;
use daybook_session::{Engine, Options, Session};
use daybook_value::{Result, SqlState};

const LIMIT_BYTES: usize = 64 << 20;

/// It comes and goes by the count of a statement's allocations.
enum Crowd {
    /// It lets `after` allocations of `least_bytes` or more go by.
    Coming {
        after: usize,
        least_bytes: usize,
        stay: usize,
    },
    /// Once it has had the statement refused, it stays for that many allocations.
    Here {
        _held: Held,
        stay: usize,
    },
    Gone,
}

static CROWD: Mutex<Crowd> = Mutex::new(Crowd::Gone);

struct Crowding;

/// Under [`Counting`], it changes an account and nothing else.
struct Pretending;

// SAFETY: it always reports failure.
unsafe impl GlobalAlloc for Pretending {
    unsafe fn alloc(&self, _: Layout) -> *mut u8 {
        std::ptr::null_mut()
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

fn move_crowd(bytes: usize, account: &Account) {
    let Ok(mut crowd) = CROWD.try_lock() else { return };
    match &mut *crowd {
        Crowd::Coming { least_bytes, .. } if bytes < *least_bytes => {}
        Crowd::Coming { after: after @ 1.., .. } => *after -= 1,
        &mut Crowd::Coming { stay, .. } => {
            let mut held = Held::default();
            _ = held.cover(LIMIT_BYTES, usize::MAX);
            *crowd = Crowd::Here { _held: held, stay };
            // A small account is never refused for others.
            // SAFETY: the size is not zero.
            unsafe { Counting(Pretending).alloc(Layout::new::<[u8; 3 << 20]>()) };
        }
        Crowd::Here { .. } if !account.is_crowded_out() => {}
        Crowd::Here { stay: stay @ 1.., .. } => *stay -= 1,
        Crowd::Here { .. } | Crowd::Gone => *crowd = Crowd::Gone,
    }
}

// SAFETY: it passes every call on.
unsafe impl GlobalAlloc for Crowding {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        with_account(|account| account.map(|it| move_crowd(layout.size(), it)));
        // SAFETY: the caller's promises are the same.
        unsafe { Counting(System).alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { Counting(System).dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Crowding = Crowding;

const SCHEMA: &str = "SET TimeZone = 'Asia/Tokyo';
    CREATE TABLE visit (id INT PRIMARY KEY, day TEXT, at TIMESTAMP, spare INT);
    INSERT INTO visit VALUES (1, '2020-01-01', '2021-01-01'), (2, '2022-01-01', '2021-01-01');
    CREATE VIEW days AS SELECT upper(day) AS day FROM visit;
    CREATE TABLE dose (id INT, at TIMESTAMPTZ, is_old BOOL GENERATED ALWAYS AS (at < '2020-01-01') STORED);
    CREATE UNIQUE INDEX ON dose ((id + length('ab'))) WHERE id > abs(-1);
    INSERT INTO dose VALUES (5, NULL)";

/// Each is a statement that the crowd meets, and a query that shows what it did.
const CASES: &[[&str; 2]] = &[
    ["SELECT id FROM visit WHERE (day || '')::date < at", "SELECT 1"],
    ["SELECT id, (day || '')::date > at FROM visit", "SELECT 1"],
    [
        "SELECT a.id, b.id FROM visit a LEFT JOIN visit b ON left(a.day, 1)::int = b.id + 0",
        "SELECT 1",
    ],
    [
        "SELECT max(id) FROM visit WHERE id IN (SELECT length(lower('A'))) OR id = abs(-7)",
        "SELECT 1",
    ],
    ["INSERT INTO dose VALUES (9, '2019-12-31 20:00Z')", "SELECT id, is_old FROM dose"],
    [
        "INSERT INTO dose VALUES (5) ON CONFLICT ((id + 2)) WHERE id > 1 DO NOTHING",
        "SELECT id FROM dose",
    ],
    ["ALTER TABLE visit DROP COLUMN spare CASCADE", "SELECT * FROM days"],
];

/// Also says whether the crowd came.
async fn run(
    session: &mut Session,
    [sql, after]: [&str; 2],
    crowd: Crowd,
) -> (Result<String>, bool) {
    session.query("BEGIN").await.unwrap();
    *CROWD.lock().unwrap() = crowd;
    let first = session.query_with(sql, &[]).await;
    let crowd = std::mem::replace(&mut *CROWD.lock().unwrap(), Crowd::Gone);
    let has_come = !matches!(crowd, Crowd::Coming { .. });
    drop(crowd);
    let shown = async {
        let tables =
            [first?].into_iter().chain(session.query(after).await?).flat_map(|it| it.table);
        Ok(tables.map(|it| format!("{:?}", Vec::from_iter(it.text_rows()))).collect())
    };
    let shown = shown.await;
    session.query("ROLLBACK").await.unwrap();
    (shown, has_come)
}

#[tokio::test]
async fn a_passing_lack_of_memory_changes_no_answer() {
    let running = Standalone::start(&genesis("admin", "secret", &ClusterKey::new([7; 32])), 1);
    let (memory_bytes, process_memory_bytes) = (LIMIT_BYTES / 4 * 3, LIMIT_BYTES);
    let limits = Limits { memory_bytes, process_memory_bytes, cores: 1, ..Limits::default() };
    let engine =
        Engine::new(running.projection(0), [7; 32], Options { limits, ..Options::default() });
    let login = engine.begin_login("admin", None).await.unwrap();
    let session = &mut login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
    session.query(SCHEMA).await.unwrap();

    let is_refusal =
        |it: &Result<_>| it.as_ref().is_err_and(|it| it.code == SqlState::PROGRAM_LIMIT_EXCEEDED);
    let mut faults = Vec::new();
    for &[sql, shown] in CASES {
        let (usual, mut refusals) =
            (Ok(run(session, [sql, shown], Crowd::Gone).await.0.unwrap()), 0);
        for after in 0.. {
            // A new text is bound anew. The second run has whatever plan the first has left.
            let case = [&*sql.replacen(' ', &format!(" /* {after} */ "), 1), shown];
            let crowd = Crowd::Coming { after, least_bytes: 0, stay: 0 };
            let (crowded, has_come) = run(session, case, crowd).await;
            let (later, _) = run(session, case, Crowd::Gone).await;
            refusals += usize::from(is_refusal(&crowded));
            if later != usual || crowded != usual && !is_refusal(&crowded) {
                faults.push(format!("{sql}: {crowded:?} and then {later:?}, for {usual:?}"));
            }
            if !has_come {
                break;
            }
        }
        assert!(refusals > 0, "{sql} was never refused");
    }

    // It needs all of its texts at once, unless it is folded from the inside.
    let levels =
        (0..30).map(|n| format!("repeat('x', {}) || '{n}' = CASE WHEN ", LIMIT_BYTES / 16));
    let greedy = format!("SELECT {}true{}", String::from_iter(levels), " THEN 'a' END".repeat(30));
    for stay in (0..600).step_by(20) {
        let crowd = Crowd::Coming { after: 0, least_bytes: LIMIT_BYTES / 16, stay };
        let (outcome, _) = run(session, [&greedy, "SELECT 1"], crowd).await;
        faults.extend((!is_refusal(&outcome)).then(|| format!("nested comparisons: {outcome:?}")));
    }
    faults.dedup();
    assert!(faults.is_empty(), "{faults:#?}");
}
