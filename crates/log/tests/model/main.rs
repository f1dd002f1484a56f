//! Checks every state of a small model of the protocol. `crates/log/README.md` gives its bounds.

mod protocol;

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
    Commit(Process),
    Reboot(Process),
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
    reboots: u8,
    lost_disks: u8,
    doubles: u8,
    reinstalls: u8,
    /// Whether to begin before the first election.
    is_new: bool,
}

struct Bounded(Rule, Budget);

impl Model for Bounded {
    type State = (Cluster, Budget);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![(if self.1.is_new { Cluster::installed() } else { Cluster::new() }, self.1)]
    }

    fn actions(&self, (cluster, left): &Self::State, steps: &mut Vec<Step>) {
        steps.extend(cluster.order.map(|_| Step::TakeOver));
        for (id, replica) in cluster.replicas.iter().enumerate() {
            let (others, lengths) =
                ((0..cluster.replicas.len()).filter(|&it| it != id), 0..=replica.last());
            steps.extend((left.elections > 0).then_some(Step::Stand(id)));
            steps.extend((left.reboots > 0).then_some(Step::Reboot(id)));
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
                Role::Leader { .. } => {
                    steps.extend([Step::Write(id), Step::Name(id), Step::Commit(id)]);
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
            Step::Stand(id) => spend(&mut left.elections).and_then(|()| it.stand(id, false)),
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
            Step::Name(id) => it.name(id),
            Step::Commit(id) => it.commit(rule, id),
            Step::Reboot(id) => spend(&mut left.reboots).map(|()| it.reboot(id)),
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
fn counterexample(rule: Rule, budget: Budget) -> Option<String> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = Bounded(rule, budget).checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{rule:?}, {budget:?}: {} states", checker.unique_state_count());
    let (property, path) = checker.discoveries().into_iter().next()?;
    Some(format!("not so that {property}, after {:?}", path.into_actions()))
}

const NONE: Budget = Budget {
    elections: 0,
    handovers: 0,
    writes: 1,
    reboots: 0,
    lost_disks: 0,
    doubles: 0,
    reinstalls: 0,
    is_new: false,
};
const RIVALS: Budget = Budget { elections: 2, lost_disks: 1, ..NONE };
const HANDOVER: Budget = Budget { elections: 1, handovers: 1, lost_disks: 1, ..NONE };
const DISK_AFTER_DISK: Budget = Budget { elections: 1, lost_disks: 2, ..NONE };
const DOUBLED: Budget = Budget { elections: 1, doubles: 1, ..NONE };
const REBOOTS: Budget = Budget { elections: 1, reboots: 1, lost_disks: 1, ..NONE };
const FOUNDING: Budget = Budget { elections: 2, lost_disks: 1, is_new: true, ..NONE };
const BUNDLES: Budget = Budget { elections: 3, reinstalls: 1, is_new: true, ..NONE };

#[test]
fn no_state_within_the_bounds_breaks_a_property() {
    for budget in [RIVALS, HANDOVER, DISK_AFTER_DISK, DOUBLED, REBOOTS, FOUNDING, BUNDLES] {
        assert_eq!(counterexample(Rule::Real, budget), None);
    }
}

#[test]
fn a_rebooted_majority_that_serves_can_lack_a_commit() {
    let checker = Bounded(Rule::TrustTheRebooted, REBOOTS).checker().spawn_dfs().join();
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
    ] {
        assert!(counterexample(rule, budget).is_some(), "{rule:?} broke nothing");
    }
}
