//! Every fault of one file, in every state of a log's folder, followed by every kind of return.
//!
//! Each fault is first read offline, which is cheap. A share of its returns is then run on a
//! cluster, which must keep one history and heal. No replica may stop, unless it is alone or has
//! been given another cluster's file.
//!
//! - `LOG_FAULT_STEP=N`: one in N returns (40), and in 8N for faults inside a file.
//! - `LOG_FAULT_SEED`, `LOG_FAULT_END_SEED`: the seeds (0 to 1). `LOG_FAULT_THREADS`: 4.
//! - `LOG_FAULT_PAIRS=1`: each fault comes on top of another in the same folder.
//! - `LOG_FAULT_STATE=TEXT`, `LOG_FAULT=TEXT`: only states, or cases, with that in their name.
//!   The second also prints the damaged folders.

mod faults;
mod returns;
mod states;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::cluster::{CLUSTER, OTHER_CLUSTER};
use faults::faults_of;
use returns::{check_offline, returns, run, run_alone};
use states::{LONE_STATES, STATES, Scene, State, scene};

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

#[test]
fn no_fault_of_one_file_changes_history_or_stops_one_of_five() {
    enumerate(5, STATES);
}

#[test]
fn no_fault_of_one_file_changes_history_or_stops_one_of_three() {
    enumerate(3, STATES);
}

#[test]
fn no_fault_of_one_file_makes_a_lone_replica_forget() {
    enumerate(1, LONE_STATES);
}

fn enumerate(replicas: usize, states: &[State]) {
    let (step, only) =
        (setting("LOG_FAULT_STEP", 40), std::env::var("LOG_FAULT").unwrap_or_default());
    let seeds = setting("LOG_FAULT_SEED", 0) as u64..setting("LOG_FAULT_END_SEED", 1) as u64;
    let state = std::env::var("LOG_FAULT_STATE").unwrap_or_default();
    let states = || states.iter().filter(|(name, _)| name.contains(&state));
    let work: Vec<_> = seeds.flat_map(|seed| states().map(move |&it| (it, seed))).collect();
    let (next, cases, failures) =
        (AtomicUsize::new(0), AtomicUsize::new(0), Mutex::new(Vec::new()));
    let attempt = |name: String, check: &mut dyn FnMut()| {
        if !name.contains(&only) {
            return true;
        }
        cases.fetch_add(1, Ordering::Relaxed);
        let Err(panic) = catch_unwind(AssertUnwindSafe(check)) else { return true };
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        let failure = format!("FAILED {name} => {}", text.lines().next().unwrap_or_default());
        println!("{failure}");
        failures.lock().unwrap().push(failure);
        false
    };
    let worker = || {
        while let Some(&(state, seed)) = work.get(next.fetch_add(1, Ordering::Relaxed)) {
            let mut made = None;
            let making = catch_unwind(AssertUnwindSafe(|| {
                made = Some(scene(CLUSTER, replicas, state, seed))
            }));
            let Some(mut made) = made.filter(|_| making.is_ok()) else {
                failures.lock().unwrap().push(format!("{} is not reached by seed {seed}", state.0));
                continue;
            };
            let first = (setting("LOG_FAULT_PAIRS", 0) > 0).then_some(seed as usize * 7919);
            // The same story gives its segments the same names, which is the hardest case.
            let other = scene(OTHER_CLUSTER, replicas, state, seed);
            let foreign = other.files(other.victims[0]);
            let faults = faults_of(&made, &foreign, 0, first);
            for (number, (fault, files)) in faults.into_iter().enumerate() {
                let name = format!("{replicas} replicas, seed {seed} / {} / {fault} /", state.0);
                let refusals = || fault.contains("foreign").then(Default::default);
                let again = || {
                    let mut scene = scene(CLUSTER, replicas, state, seed);
                    scene.cluster.refusals = refusals();
                    scene
                };
                made.cluster.refusals = refusals();
                attempt(format!("{name} offline"), &mut || check_offline(&made.cluster, &files));
                if replicas == 1 {
                    attempt(format!("{name} alone"), &mut || run_alone(again(), &files, true));
                    // Without a marker, nothing shows a loss that has struck `end` too.
                    let own = made.files(0);
                    let harmed = own.iter().filter(|(name, it)| files.get(*name) != Some(it));
                    if files.get("end") == own.get("end") || harmed.count() == 1 {
                        let name = format!("{name} rebooted");
                        attempt(name, &mut || run_alone(again(), &files, false));
                    }
                    continue;
                }
                let harm = |scene: &Scene, victim| {
                    let mut faults = faults_of(scene, &foreign, victim, first).into_iter();
                    faults.find(|(name, _)| *name == fault).map(|(_, files)| files)
                };
                // Faults of a whole file are few, and have found the most.
                let is_whole = ["missing", "stale", "older", "copied", "foreign"]
                    .iter()
                    .any(|it| fault.contains(it));
                let step = if is_whole { step } else { step * 8 };
                for (place, it) in returns(replicas / 2).into_iter().enumerate() {
                    if (place * 37 + number * 13 + seed as usize).is_multiple_of(step) {
                        attempt(format!("{name} {it:?}"), &mut || run(again(), harm, it));
                    }
                }
            }
        }
    };
    std::thread::scope(|scope| {
        (0..setting("LOG_FAULT_THREADS", 4)).for_each(|_| _ = scope.spawn(worker))
    });
    let failures = failures.into_inner().unwrap();
    println!("{} cases; {} failed", cases.into_inner(), failures.len());
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
}
