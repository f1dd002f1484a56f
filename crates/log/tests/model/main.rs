//! Checks every state of a small model of the protocol. `crates/log/README.md` gives its bounds.

mod protocol;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, HasDiscoveries, Model, Property};

use protocol::{Cluster, Position, Process, Role, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stand(Process),
    HandOver { leader: Process, heir: Process },
    TakeOver,
    Vote { candidate: Process, voter: Process },
    Win(Process),
    Write(Process),
    Append { leader: Process, follower: Process, last: Position, tells_commit: bool },
    Name(Process),
    Pledge { leader: Process, pledger: Process },
    Commit(Process),
    Reboot(Process),
    RebootAll,
    Excuse { absent: u8, meets_double: bool },
    LoseVote(Process),
    Forget { id: Process, kept: Position },
    Double { id: Process, kept: Position },
    ReinstallAllBut(Process),
}

/// How many more of each may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    elections: u8,
    handovers: u8,
    writes: u8,
    pledges: u8,
    reboots: u8,
    power_cuts: u8,
    excuses: u8,
    lost_votes: u8,
    lost_disks: u8,
    doubles: u8,
    reinstalls: u8,
    /// Whether a leader after the first does anything. Its log is checked either way.
    successors_act: bool,
    start: Start,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Start {
    Led,
    LedByFullDisk,
    Installed,
    TwoLeaders,
}

struct Bounded<const N: usize>(Rule, Budget);

impl<const N: usize> Model for Bounded<N> {
    type State = (Cluster<N>, Budget);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let cluster = match self.1.start {
            Start::Led => Cluster::new(),
            Start::LedByFullDisk => Cluster::with_full_leader(),
            Start::Installed => Cluster::installed(),
            Start::TwoLeaders => Cluster::with_two_leaders(),
        };
        vec![(cluster, self.1)]
    }

    fn actions(&self, (cluster, left): &Self::State, steps: &mut Vec<Step>) {
        steps.extend(cluster.order.map(|_| Step::TakeOver));
        steps.extend((left.power_cuts > 0).then_some(Step::RebootAll));
        let is_minority = |absent: &u8| absent.count_ones() as usize <= N / 2;
        for absent in (1..1 << N).filter(|it| left.excuses > 0 && is_minority(it)) {
            steps.extend([false, true].map(|meets_double| Step::Excuse { absent, meets_double }));
        }
        for (id, replica) in cluster.replicas.iter().enumerate() {
            let (others, lengths) =
                ((0..cluster.replicas.len()).filter(|&it| it != id), 0..=replica.last());
            steps.extend((left.elections > 0).then_some(Step::Stand(id)));
            steps.extend((left.reboots > 0).then_some(Step::Reboot(id)));
            steps.extend((left.lost_votes > 0).then_some(Step::LoseVote(id)));
            steps.extend((left.reinstalls > 0).then_some(Step::ReinstallAllBut(id)));
            if left.lost_disks > 0 {
                steps.extend(lengths.clone().map(|kept| Step::Forget { id, kept }));
            }
            if left.doubles > 0 {
                steps.extend(lengths.clone().map(|kept| Step::Double { id, kept }));
            }
            match replica.role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    steps.extend(others.map(|voter| Step::Vote { candidate: id, voter }));
                    steps.push(Step::Win(id));
                }
                Role::Leader { .. } if replica.term > 1 && !left.successors_act => {}
                Role::Leader { .. } => {
                    steps.extend([Step::Write(id), Step::Name(id), Step::Commit(id)]);
                    let pledgers = (0..cluster.replicas.len()).filter(|_| left.pledges > 0);
                    steps.extend(pledgers.map(|pledger| Step::Pledge { leader: id, pledger }));
                    for follower in others {
                        steps.push(Step::HandOver { leader: id, heir: follower });
                        for last in lengths.clone() {
                            let append = |tells_commit| Step::Append {
                                leader: id,
                                follower,
                                last,
                                tells_commit,
                            };
                            steps.extend([false, true].map(append));
                        }
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &Self::State, step: Step) -> Option<Self::State> {
        let (rule, (mut it, mut left)) = (self.0, state.clone());
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        match step {
            Step::Stand(id) => spend(&mut left.elections).and_then(|()| it.stand(rule, id, false)),
            Step::HandOver { leader, heir } => {
                spend(&mut left.handovers).and_then(|()| it.hand_over(leader, heir))
            }
            Step::TakeOver => it.take_over(rule),
            Step::Vote { candidate, voter } => it.vote(rule, candidate, voter),
            Step::Win(id) => it.win(rule, id),
            Step::Write(id) => spend(&mut left.writes).and_then(|()| it.write(id)),
            Step::Append { leader, follower, last, tells_commit } => {
                it.append(rule, leader, follower, last, tells_commit)
            }
            Step::Name(id) => it.name(rule, id),
            Step::Pledge { leader, pledger } => {
                spend(&mut left.pledges).and_then(|()| it.pledge(rule, leader, pledger))
            }
            Step::Commit(id) => it.commit(rule, id),
            Step::Reboot(id) => spend(&mut left.reboots).map(|()| it.reboot(id)),
            Step::RebootAll => spend(&mut left.power_cuts).map(|()| it.reboot_all()),
            Step::Excuse { absent, meets_double } => spend(&mut left.excuses)
                .and_then(|()| it.excuse(rule, left.excuses, absent, meets_double)),
            Step::LoseVote(id) => spend(&mut left.lost_votes).map(|()| it.lose_vote(rule, id)),
            Step::Forget { id, kept } => {
                spend(&mut left.lost_disks).and_then(|()| it.forget(id, kept))
            }
            Step::Double { id, kept } => {
                spend(&mut left.doubles).and_then(|()| it.double(id, kept))
            }
            Step::ReinstallAllBut(id) => {
                spend(&mut left.reinstalls).and_then(|()| it.reinstall_all_but(id))
            }
        }?;
        Some((it, left))
    }

    /// Only a mistake makes a log longer, by naming two processes in turn for ever.
    fn within_boundary(&self, (cluster, _): &Self::State) -> bool {
        cluster.replicas.iter().all(|replica| replica.last() <= 7)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("bundles elect nobody", |_, (it, _): &Self::State| {
                !it.has_elected_bundles
            }),
            Property::always("every vote is enough", |model: &Self, (it, _): &Self::State| {
                !it.is_stuck(model.0)
            }),
            Property::always("some log meets every pledge", |_, (it, _): &Self::State| {
                !it.has_hopeless_pledge()
            }),
            Property::always("no quorum hides a commit", |model: &Self, (it, _): &Self::State| {
                !it.misinforms_a_leader(model.0)
            }),
            Property::always("a term has one leader", |_, (it, _): &Self::State| {
                !it.has_two_leaders_in_a_term
            }),
            Property::always("what has committed never changes", |_, (it, _): &Self::State| {
                !it.has_lost_a_commit
            }),
            Property::always(
                "a later leader holds what has committed",
                |_, (it, _): &Self::State| {
                    let (committed, term) = &it.committed;
                    let leaders =
                        it.replicas.iter().filter(|it| matches!(it.role, Role::Leader { .. }));
                    leaders.filter(|it| it.term > *term).all(|it| it.log.starts_with(committed))
                },
            ),
        ]
    }
}

/// The first broken property, with the steps that break it.
fn counterexample<const N: usize>(rule: Rule, budget: Budget) -> Option<String> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = Bounded::<N>(rule, budget).checker().threads(threads);
    let checker = checker.symmetry_fn(|(cluster, left)| (cluster.renumbered(), *left));
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{rule:?}, {budget:?}: {} states", checker.unique_state_count());
    let (property, path) = checker.discoveries().into_iter().next()?;
    Some(format!("not so that {property}, after {:?}", path.into_actions()))
}

const NONE: Budget = Budget {
    elections: 0,
    handovers: 0,
    writes: 1,
    pledges: 0,
    reboots: 0,
    power_cuts: 0,
    excuses: 0,
    lost_votes: 0,
    lost_disks: 0,
    doubles: 0,
    reinstalls: 0,
    successors_act: true,
    start: Start::Led,
};
const RIVALS: Budget = Budget { elections: 2, lost_disks: 1, ..NONE };
const HANDOVER: Budget = Budget { elections: 1, handovers: 1, lost_disks: 1, ..NONE };
const DISK_AFTER_DISK: Budget = Budget { elections: 1, lost_disks: 2, ..NONE };
const DOUBLED: Budget = Budget { elections: 1, doubles: 1, ..NONE };
const REBOOTS: Budget = Budget { elections: 1, reboots: 1, lost_disks: 1, ..NONE };
const FOUNDING: Budget = Budget { elections: 2, lost_disks: 1, start: Start::Installed, ..NONE };
const BUNDLES: Budget = Budget { elections: 3, reinstalls: 1, start: Start::Installed, ..NONE };
const LOST_VOTE: Budget = Budget { writes: 0, lost_votes: 1, ..RIVALS };
const PLEDGES: Budget = Budget { pledges: 2, ..DOUBLED };
const FIVE: Budget = Budget { elections: 1, writes: 0, pledges: 2, successors_act: false, ..NONE };
const FIVE_REBOOTED: Budget = Budget { reboots: 1, ..FIVE };
const FIVE_DOUBLED: Budget = Budget { doubles: 1, ..FIVE };
const FIVE_WITH_TWO_FAULTS: Budget = Budget { lost_disks: 1, ..FIVE_DOUBLED };
const EXCUSED: Budget = Budget { excuses: 1, ..REBOOTS };
const EXCUSED_TWICE: Budget = Budget { elections: 2, power_cuts: 1, excuses: 2, writes: 0, ..NONE };
const EXCUSED_AND_DOUBLED: Budget = Budget { excuses: 1, reboots: 1, writes: 0, ..DOUBLED };
const EXCUSED_WITH_LOST_VOTE: Budget =
    Budget { elections: 2, excuses: 1, lost_votes: 1, writes: 0, ..NONE };
const FIVE_EXCUSED: Budget = Budget { excuses: 1, lost_disks: 1, writes: 1, pledges: 0, ..FIVE };
const EXCUSED_RIVALS: Budget = Budget { excuses: 1, writes: 0, start: Start::TwoLeaders, ..NONE };

#[test]
fn no_state_within_the_bounds_breaks_a_property() {
    for budget in
        [RIVALS, HANDOVER, DISK_AFTER_DISK, DOUBLED, REBOOTS, FOUNDING, BUNDLES, LOST_VOTE]
    {
        assert_eq!(counterexample::<3>(Rule::Real, budget), None);
    }
}

#[test]
fn a_rebooted_majority_that_serves_can_lack_a_commit() {
    let checker = Bounded::<3>(Rule::TrustTheRebooted, REBOOTS).checker().spawn_dfs().join();
    let path = checker.discovery("a later leader holds what has committed");
    println!("{:?}", path.expect("the rule is unsafe").into_actions());
}

#[test]
fn each_mistake_is_found_within_the_same_bounds() {
    for (rule, budget) in [
        (Rule::CountUnconfirmed, RIVALS),
        (Rule::IgnoreIncarnations, DOUBLED),
        (Rule::ConfirmWithoutTheLog, DISK_AFTER_DISK),
        (Rule::StayCandidate, RIVALS),
        (Rule::HeirNeedsNoVote, HANDOVER),
        (Rule::HeirSkipsLogCheck, HANDOVER),
        (Rule::TrustBundles, BUNDLES),
        (Rule::AnyVoteFounds, BUNDLES),
        (Rule::FillAnyBlank, BUNDLES),
        (Rule::DistrustFounders, FOUNDING),
        (Rule::InformedByAnyMajority, RIVALS),
        (Rule::PledgerStands, PLEDGES),
        (Rule::TermFromLog, LOST_VOTE),
    ] {
        assert!(counterexample::<3>(rule, budget).is_some(), "{rule:?} broke nothing");
    }
}

#[test]
fn pledges_break_no_property() {
    assert_eq!(counterexample::<3>(Rule::Real, PLEDGES), None);
    for budget in
        [FIVE_REBOOTED, Budget { start: Start::LedByFullDisk, ..FIVE_REBOOTED }, FIVE_DOUBLED]
    {
        assert_eq!(counterexample::<5>(Rule::Real, budget), None);
    }
}

#[test]
#[ignore = "21 million states take minutes"]
fn pledges_break_no_property_beside_a_doubled_process_and_a_lost_disk() {
    assert_eq!(counterexample::<5>(Rule::Real, FIVE_WITH_TWO_FAULTS), None);
}

#[test]
fn each_mistake_in_pledges_is_found_among_five() {
    for (rule, budget) in [
        (Rule::PledgeOnlyRetires, FIVE_WITH_TWO_FAULTS),
        (Rule::PledgeBeforeMajority, Budget { start: Start::LedByFullDisk, ..FIVE_REBOOTED }),
    ] {
        assert!(counterexample::<5>(rule, budget).is_some(), "{rule:?} broke nothing");
    }
}

#[test]
fn a_true_excuse_breaks_no_property() {
    for budget in [EXCUSED, EXCUSED_TWICE, EXCUSED_AND_DOUBLED, EXCUSED_WITH_LOST_VOTE] {
        assert_eq!(counterexample::<3>(Rule::Real, budget), None);
    }
}

#[test]
#[ignore = "it takes minutes"]
fn a_true_excuse_breaks_no_property_within_wider_bounds() {
    assert_eq!(counterexample::<5>(Rule::Real, FIVE_EXCUSED), None);
    assert_eq!(counterexample::<3>(Rule::Real, Budget { excuses: 1, writes: 0, ..RIVALS }), None);
    for more in [Budget { reboots: 2, ..EXCUSED }, Budget { power_cuts: 1, reboots: 0, ..EXCUSED }]
    {
        assert_eq!(counterexample::<3>(Rule::Real, Budget { writes: 0, ..more }), None);
    }
}

#[test]
fn each_mistake_in_excuses_is_found() {
    for (rule, budget) in [
        (Rule::ExcuseNamesSeats, EXCUSED),
        (Rule::FalseExcuse, EXCUSED),
        (Rule::ExcuseOutlastsReturn, EXCUSED_AND_DOUBLED),
        (Rule::ExcuseOutlastsReplacement, EXCUSED_AND_DOUBLED),
        (Rule::AbstainBeforeMajority, EXCUSED),
        (Rule::TermFromLog, EXCUSED_WITH_LOST_VOTE),
    ] {
        let found = counterexample::<3>(rule, budget);
        println!("{rule:?}: {}", found.unwrap_or_else(|| panic!("{rule:?} broke nothing")));
    }
}

#[test]
fn an_excuse_that_counts_old_answers_is_found_among_five() {
    let found = counterexample::<5>(Rule::ExcuseCountsOldAnswers, EXCUSED_RIVALS);
    println!("{}", found.expect("the rule is unsafe"));
    assert_eq!(counterexample::<5>(Rule::Real, EXCUSED_RIVALS), None);
}

#[test]
fn no_random_run_of_five_with_excuses_breaks_a_property() {
    let many = Budget { elections: 3, pledges: 9, excuses: 3, lost_disks: 2, doubles: 1, ..NONE };
    for budget in [Budget { reboots: 3, ..many }, Budget { power_cuts: 1, reboots: 1, ..many }] {
        assert_eq!((0..runs()).find_map(|seed| walk(&Bounded(Rule::Real, budget), seed)), None);
    }
}

fn runs() -> u64 {
    std::env::var("LOG_MODEL_RUNS").map_or(20_000, |it| it.parse().unwrap())
}

#[test]
fn no_random_run_of_five_breaks_a_property() {
    let many = Budget { elections: 3, pledges: 9, reboots: 1, lost_disks: 2, doubles: 1, ..NONE };
    for budget in [many, Budget { reboots: 3, doubles: 0, start: Start::LedByFullDisk, ..many }] {
        assert_eq!((0..runs()).find_map(|seed| walk(&Bounded(Rule::Real, budget), seed)), None);
    }
}

/// One random run, for bounds with too many states. Each seed favours other kinds of step, and the
/// budget's are rare, or all would be spent at once.
fn walk(model: &Bounded<5>, seed: u64) -> Option<String> {
    let (mut rng, properties) = (ChaCha8Rng::seed_from_u64(seed), model.properties());
    let [fault, election, silence] = [(); 3].map(|()| 0.5f64.powi(rng.random_range(0..6)));
    let is_full: [bool; 8] = rng.random();
    let weight = |step: &Step| match *step {
        Step::Reboot(_) | Step::Forget { .. } | Step::Double { .. } => fault / 4.0,
        Step::RebootAll => fault,
        Step::Excuse { .. } => election / 16.0,
        Step::Stand(_) => election / 4.0,
        Step::Append { follower, last, .. } if is_full[follower] && last > 1 => silence / 8.0,
        Step::Append { .. } | Step::Write(_) => 1.0,
        _ => 4.0,
    };
    let (mut state, mut path, mut steps) = (model.init_states().remove(0), Vec::new(), Vec::new());
    for _ in 0..400 {
        steps.clear();
        model.actions(&state, &mut steps);
        let step = *steps.choose_weighted(&mut rng, weight).ok()?;
        let Some(next) = model.next_state(&state, step).filter(|it| *it != state) else { continue };
        model.within_boundary(&next).then_some(())?;
        state = next;
        path.push(step);
        if let Some(broken) = properties.iter().find(|it| !(it.condition)(model, &state)) {
            return Some(format!("seed {seed}: not so that {}, after {path:?}", broken.name));
        }
    }
    None
}
