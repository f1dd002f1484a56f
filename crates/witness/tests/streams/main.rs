//! Checks every state of one stream on three witnesses. The README gives the bounds.

mod protocol;

use daybook_format::probe::{self, CAN_PLANT};
use stateright::{Checker, HasDiscoveries, Model, Property};

use protocol::{Cluster, LOGS, Request};

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Record,
    CommitBatch,
    Deliver(usize, Request),
    Sync(usize),
    Restart(usize),
    Reboot(usize),
    PowerCutOfAll,
    Forget { id: usize, kept: usize, is_known: bool },
    Double { id: usize, kept: usize },
    Excuse(usize),
    Collect { fence: bool },
    CommitFindings,
}

/// How many more of each may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    records: u8,
    /// By the writer.
    commits: u8,
    censuses: u8,
    barriers: u8,
    recoveries: u8,
    restarts: u8,
    reboots: u8,
    power_cuts: u8,
    lost_disks: u8,
    doubles: u8,
    excuses: u8,
    /// The weight of chunks that a ring holds.
    ring_bytes: usize,
    /// How many of the replicas the stream names.
    named: usize,
    batch_records: u8,
}

impl Budget {
    fn after(mut self, step: &Step) -> Option<Self> {
        let left = match step {
            Step::Record => &mut self.records,
            Step::CommitBatch => &mut self.commits,
            Step::Deliver(_, Request::Census) => &mut self.censuses,
            Step::Restart(_) => &mut self.restarts,
            Step::Reboot(_) => &mut self.reboots,
            Step::PowerCutOfAll => &mut self.power_cuts,
            Step::Forget { .. } => &mut self.lost_disks,
            Step::Double { .. } => &mut self.doubles,
            Step::Excuse(_) => &mut self.excuses,
            Step::Collect { fence: true } => &mut self.recoveries,
            Step::Collect { fence: false } => &mut self.barriers,
            Step::Deliver(..) | Step::Sync(_) | Step::CommitFindings => return Some(self),
        };
        *left = left.checked_sub(1)?;
        Some(self)
    }
}

struct Bounded(&'static str, Budget);

impl Model for Bounded {
    type State = (Cluster, Budget);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![(Cluster::new(self.1.named, self.1.ring_bytes, self.1.batch_records), self.1)]
    }

    fn actions(&self, (cluster, left): &Self::State, steps: &mut Vec<Step>) {
        steps.extend([Step::Record, Step::CommitBatch, Step::PowerCutOfAll, Step::CommitFindings]);
        steps.extend([false, true].map(|fence| Step::Collect { fence }));
        steps.extend((0..LOGS).map(Step::Excuse));
        for (id, machine) in cluster.machines.iter().enumerate() {
            steps.extend(cluster.requests(id).map(|request| Step::Deliver(id, request)));
            steps.extend([Step::Sync(id), Step::Restart(id), Step::Reboot(id)]);
            for kept in (0..=machine.disk.len()).filter(|_| id < LOGS) {
                steps.extend([false, true].map(|is_known| Step::Forget { id, kept, is_known }));
                steps.push(Step::Double { id, kept });
            }
        }
        steps.retain(|step| left.after(step).is_some());
    }

    fn next_state(&self, state: &Self::State, step: Step) -> Option<Self::State> {
        probe::plant(self.0);
        let (mut it, left) = (state.0.clone(), state.1.after(&step)?);
        match step {
            Step::Record => it.record(),
            Step::CommitBatch => it.commit_batch()?,
            Step::Deliver(id, request) => it.deliver(id, request)?,
            Step::Sync(id) => it.sync(id)?,
            Step::Restart(id) => it.restart(id),
            Step::Reboot(id) => it.reboot(id),
            Step::PowerCutOfAll => it.cut_all_power(),
            Step::Forget { id, kept, is_known } => it.forget(id, kept, is_known),
            Step::Double { id, kept } => it.double(id, kept),
            Step::Excuse(absent) => it.excuse(absent)?,
            Step::Collect { fence } => it.collect(fence),
            Step::CommitFindings => it.commit_findings()?,
        }
        if left.restarts + left.reboots + left.power_cuts + left.lost_disks + left.doubles == 0 {
            it.ignore_disks();
        }
        Some((it, left))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no record is in the log twice", |_, (it, _): &Self::State| {
                it.logged().windows(2).all(|pair| pair[0] != pair[1])
            }),
            Property::always(
                "a seal or a barrier leaves every answered read in the log, or a gap",
                |_, (it, _): &Self::State| {
                    it.has_gap || (0..it.owed()).all(|record| it.logged().contains(&record))
                },
            ),
            Property::always(
                "only a lost majority leaves a gap",
                |model: &Self, (it, _): &Self::State| {
                    !it.has_gap || usize::from(model.1.lost_disks) > LOGS / 2
                },
            ),
            Property::sometimes("an answered read is recovered", |_, (it, _): &Self::State| {
                it.owed() > 0 && !it.has_committed_own
            }),
        ]
    }
}

/// The first broken property, with the steps that break it.
fn counterexample(bug: &'static str, budget: Budget) -> Option<String> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = Bounded(bug, budget).checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{bug} {budget:?}: {} states", checker.unique_state_count());
    let mut found = checker.discoveries();
    let example = found.remove("an answered read is recovered");
    let broken = found.into_iter().next();
    assert!(example.is_some() || broken.is_some(), "{budget:?} recovers nothing");
    broken
        .map(|(property, path)| format!("not so that {property}, after {:?}", path.into_actions()))
}

const NONE: Budget = Budget {
    records: 1,
    commits: 0,
    censuses: 0,
    barriers: 0,
    recoveries: 1,
    restarts: 0,
    reboots: 0,
    power_cuts: 0,
    lost_disks: 0,
    doubles: 0,
    excuses: 0,
    ring_bytes: 1000,
    named: LOGS,
    batch_records: 2,
};
const ONE_BATCH: Budget = Budget { records: 2, commits: 1, ..NONE };
const TWO_BATCHES: Budget = Budget { batch_records: 1, ..ONE_BATCH };
const SEALED: Budget = Budget { censuses: 3, restarts: 1, ..NONE };
const BARRIER: Budget = Budget { records: 2, barriers: 1, ..NONE };
const RIVALS: Budget = Budget { records: 2, recoveries: 2, ..NONE };
const FULL_RINGS: Budget = Budget { ring_bytes: 100, ..TWO_BATCHES };
const RESTARTS: Budget = Budget { restarts: 2, ..NONE };
const REBOOTS: Budget = Budget { reboots: 2, lost_disks: 1, ..NONE };
const POWER_CUT: Budget = Budget { power_cuts: 1, lost_disks: 1, ..NONE };
const DOUBLED: Budget = Budget { doubles: 1, reboots: 1, ..NONE };
const EXCUSED: Budget = Budget { excuses: 1, ..POWER_CUT };
const EXCUSED_AND_DOUBLED: Budget = Budget { excuses: 1, ..DOUBLED };
const BARE_MAJORITY: Budget = Budget { named: 2, reboots: 1, lost_disks: 1, ..ONE_BATCH };

#[test]
fn no_state_within_the_bounds_breaks_a_property() {
    for budget in [
        ONE_BATCH,
        TWO_BATCHES,
        SEALED,
        BARRIER,
        RIVALS,
        FULL_RINGS,
        RESTARTS,
        REBOOTS,
        POWER_CUT,
        DOUBLED,
        EXCUSED,
        EXCUSED_AND_DOUBLED,
        BARE_MAJORITY,
    ] {
        assert_eq!(counterexample("", budget), None);
    }
}

/// The limit of the promise, which the log shares: nothing tells an old disk from a reboot.
#[test]
fn a_majority_of_old_disks_can_lose_a_record() {
    assert!(counterexample("", Budget { lost_disks: 2, ..NONE }).is_some());
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn each_planted_bug_is_found_within_the_same_bounds() {
    assert!(std::hint::black_box(CAN_PLANT));
    for (bug, budget) in [
        ("witness-ignores-fence", TWO_BATCHES),
        ("ring-forgets-fence", RESTARTS),
        ("witness-revives-sealed-stream", SEALED),
        ("witness-answers-for-earlier-life", REBOOTS),
        ("witness-acknowledges-from-memory", POWER_CUT),
        ("witness-minority-is-enough", TWO_BATCHES),
        ("witness-recovery-without-fence", TWO_BATCHES),
        ("witness-recovery-hears-too-few", TWO_BATCHES),
        ("witness-recovery-trusts-new-life", REBOOTS),
        ("ring-excused-by-seat", EXCUSED),
        ("excuse-hears-too-few-witnesses", EXCUSED),
        ("witness-takes-first-copy", TWO_BATCHES),
        ("witness-takes-key-for-whole-batch", ONE_BATCH),
        ("witness-repeats-prefix", ONE_BATCH),
    ] {
        let found = counterexample(bug, budget);
        println!("{bug}: {}", found.unwrap_or_else(|| panic!("{bug} broke nothing")));
    }
}
