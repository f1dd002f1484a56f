//! Both runtimes keep the same promises, and the simulated one keeps them the same way each time.

use std::collections::BTreeSet;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use daybook_runtime::{
    Elapsed, Instant, JobFailed, Simulated, block_at_most, block_for, block_on, first,
    only_when_woken, random, sleep, spawn, spawn_blocking, spawn_thread, timeout, yield_now,
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

const MOMENT: Duration = Duration::from_millis(3);

async fn promises() {
    let began = Instant::now();
    sleep(MOMENT).await;
    assert_eq!(timeout(MOMENT, pending::<()>()).await, Err(Elapsed));
    assert_eq!(spawn_blocking(|| block_at_most(MOMENT, pending::<()>())).await, Ok(None));
    assert!(began.elapsed() >= 3 * MOMENT);
    assert_eq!(timeout(Duration::ZERO, async { 1 }).await, Ok(1));
    assert_eq!(timeout(Duration::MAX, sleep(MOMENT)).await, Ok(()));

    let now = Instant::now();
    while now.elapsed().is_zero() {
        block_for(Duration::ZERO);
    }

    let failed = spawn_blocking(|| panic!("on purpose")).await;
    assert_eq!(failed.unwrap_err(), JobFailed::Panicked("on purpose".into()));

    // A thread waits for a task, far more often than tokio lets one turn do.
    let (sender, mut receiver) = mpsc::channel(1000);
    spawn(async move { (0..1000).for_each(|n| sender.try_send(n).unwrap()) });
    let sum = spawn_thread("sum", move || std::iter::from_fn(|| block_on(receiver.recv())).sum());
    assert_eq!(sum.await, Ok(499_500));

    // An outer wait is woken while an inner one has its thread.
    let (sender, mut receiver) = oneshot::channel();
    let mut sender = Some(sender);
    let outer = std::future::poll_fn(move |context| {
        let polled = std::pin::Pin::new(&mut receiver).poll(context);
        sender.take().map(|sender| (sender.send(7), block_for(MOMENT)));
        polled
    });
    assert_eq!(spawn_blocking(|| block_on(outer)).await, Ok(Ok(7)));
}

#[test]
fn the_machine_s_runtime_keeps_the_promises() {
    let tokio = tokio::runtime::Builder::new_multi_thread().enable_time().build().unwrap();
    tokio.block_on(promises());
}

#[test]
fn the_simulated_runtime_keeps_the_promises() {
    (0..20).for_each(|seed| Simulated::run(seed, promises()));
}

/// What racing tasks and threads did, when, and with which draws.
fn trace(seed: u64) -> Vec<(u32, Duration, u8)> {
    let seen = Arc::new(Mutex::new(Vec::new()));
    Simulated::run(seed, async {
        let began = Instant::now();
        for racer in 0..4 {
            let seen = Arc::clone(&seen);
            let note = move |who| seen.lock().push((who, began.elapsed(), random()));
            let from_thread = note.clone();
            spawn_blocking(move || (0..5).for_each(|_| (from_thread(racer), block_for(MOMENT)).1));
            spawn(async move {
                for _ in 0..5 {
                    note(racer + 10);
                    yield_now().await;
                }
            });
        }
        sleep(Duration::from_secs(3600)).await;
        assert_eq!(began.elapsed(), Duration::from_secs(3600));
    });
    std::mem::take(&mut seen.lock())
}

#[test]
fn a_seed_fixes_the_schedule_the_clock_and_the_draws() {
    let mut orders = BTreeSet::new();
    for seed in 0..30 {
        let first = trace(seed);
        assert_eq!((first.len(), &first), (40, &trace(seed)));
        orders.insert(Vec::from_iter(first.iter().map(|&(who, ..)| who)));
    }
    assert_eq!(orders.len(), 30);
}

#[test]
fn the_end_of_a_run_stops_what_still_waits() {
    let held = Arc::new(());
    Simulated::run(1, async {
        let [for_task, for_thread, never_run] = [(); 3].map(|()| Arc::clone(&held));
        spawn(async move { (pending::<()>().await, drop(for_task)).1 });
        spawn_blocking(move || (block_on(pending::<()>()), for_thread));
        sleep(MOMENT).await;
        spawn_blocking(move || never_run);
    });
    assert_eq!(Arc::strong_count(&held), 1);
}

#[test]
#[should_panic = "all wait, and for no timer"]
fn a_deadlock_is_reported() {
    _ = Simulated::run(1, async { spawn_blocking(|| block_on(pending::<()>())).await });
}

#[test]
fn a_future_that_is_polled_only_when_woken_misses_its_neighbour_s_wakes_and_not_its_own() {
    let polls = Simulated::run(0, async {
        let ((bell, rung), mut polls) = (oneshot::channel::<()>(), 0);
        let mut rung = pin!(rung);
        let quiet = poll_fn(|task| {
            polls += 1;
            rung.as_mut().poll(task).map(drop)
        });
        let busy = async {
            for _ in 0..10 {
                sleep(MOMENT).await;
            }
            drop(bell);
            pending().await
        };
        first(only_when_woken(quiet), busy).await;
        polls
    });
    assert_eq!(polls, 2);
}
