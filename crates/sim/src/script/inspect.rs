//! Commands that wait for the cluster, and say what state it is in.

use std::time::Duration;

use daybook_format::{Hash, Position};
use daybook_projection::{Failure, State, Status};
use daybook_store::{Store, StoreError};

use super::{Command, Story};
use crate::world::{Node, World};

/// Longer than any election, with its longest back-off.
const ELECTION: Duration = Duration::from_secs(10);

impl Story<'_> {
    /// Returns whether the command is one of these.
    pub(super) fn inspect(&mut self, command: &Command<'_>) -> bool {
        match command.name {
            "elect" => self.elect(command.target()),
            "await" => self.await_state(command),
            "status" => command.target().split(',').for_each(|name| self.print_status(name)),
            "uncommitted" => {
                let Node::Log(index) = self.node(command.target()) else { return false };
                let last = self.world.logs[index].replica.as_ref().expect("it runs").last();
                let count = last.position.since(self.position("commit"));
                self.print(format!("{count} uncommitted"));
            }
            "behind" => {
                let backlog = self.world.backlog(self.projection(command.target()));
                let least: u64 = command.required_number("at_least");
                self.print(format!("{} entries behind, or more", least.min(backlog)));
            }
            "traffic" => self.print_traffic(command),
            "catch-up" => self.catch_up(command),
            "compare" => self.compare(command.target()),
            "reached" => {
                self.world.tally.collect_probes();
                for path in command.target().split(',') {
                    let count = self.world.tally.rare_paths.get(path).copied().unwrap_or(0);
                    let exactly = command.text("count") == Some("exactly");
                    self.print(match (exactly, count) {
                        (true, _) | (_, 0) => format!("{path}: {count}"),
                        _ => format!("{path}: reached"),
                    });
                }
            }
            "kill-candidates" => self.kill_candidates(command),
            "verify" => {
                self.world.check_whole();
                self.print("every projection commits, and equals the model");
            }
            _ => return false,
        }
        true
    }

    /// Whether one of these replicas comes to lead, and to commit in its term.
    fn elect(&mut self, names: &str) {
        let nodes = self.nodes(names);
        let leads = |world: &World| {
            let leader = world.leader().filter(|&index| nodes.contains(&Node::Log(index)));
            let replica = leader.and_then(|index| world.logs[index].replica.as_ref());
            replica.is_some_and(|replica| replica.commit() == replica.last())
        };
        let elected = self.world.run_until(ELECTION, leads);
        self.print(if elected { "elected" } else { "no leader" });
    }

    /// Kills whichever replica stands next, so many times. Each but the last starts again at once.
    fn kill_candidates(&mut self, command: &Command<'_>) {
        let candidate = |world: &World| {
            let mut replicas = world.logs.iter().map(|it| it.replica.as_ref());
            replicas.position(|it| it.is_some_and(|it| it.status().counters.elections_started > 0))
        };
        for left in (0..command.required_number::<u32>("count")).rev() {
            self.wait_for(command.line, |world| candidate(world).is_some());
            let node = Node::Log(candidate(self.world).expect("one has stood"));
            self.world.stop(node, false);
            if left > 0 {
                self.world.start(node);
            }
        }
    }

    fn await_state(&mut self, command: &Command<'_>) {
        let state = command.required("until");
        for node in self.nodes(command.target()) {
            let commit = self.position("commit");
            let sealed_before = match node {
                Node::Log(index) => self.world.logs[index].sealed_segments(),
                Node::Projection(_) => 0,
            };
            self.wait_for(command.line, |world| match (node, state) {
                (Node::Log(index), "confirmed") => {
                    let replica = world.logs[index].replica.as_ref();
                    replica
                        .is_some_and(|it| it.status().confirmed && it.durable().position >= commit)
                }
                (Node::Log(index), "refilling") => {
                    world.logs[index].sealed_segments() > sealed_before
                }
                (Node::Projection(index), _) => world.is_in_state(index, state, commit),
                _ => panic!("a log replica is never {state}"),
            });
        }
    }

    fn print_status(&mut self, name: &str) {
        let state = match self.node(name) {
            Node::Log(index) => self.world.logs[index].replica.as_ref().map(|replica| {
                if replica.status().confirmed { "confirmed" } else { "unconfirmed" }.to_owned()
            }),
            Node::Projection(index) => {
                self.world.projections[index].projection().map(|it| describe(&it.status()))
            }
        };
        self.print(format!("{name} is {}", state.as_deref().unwrap_or("down")));
    }

    /// Holds what the bulk lane has brought a node, or with `way=out` taken from it, against the limits.
    fn print_traffic(&mut self, command: &Command<'_>) {
        let (node, network) = (self.node(command.target()), &self.world.network);
        let is_sent = command.text("way") == Some("out");
        let port = if is_sent { network.uplinks[&node] } else { network.downlinks[&node] };
        let (bytes, delay) = (port.bulk_bytes, port.longest_delay);
        let is_within = command.number("bytes").is_none_or(|most| bytes <= most)
            & command.duration("delay").is_none_or(|most| delay <= most);
        let figures = format!("{bytes} bulk bytes delayed live ones by {delay:?}");
        self.world.note(|| format!("SCRIPT {figures}"));
        self.print(if is_within { "within the limits" } else { &figures });
        if command.text("then") == Some("forget") {
            let network = &mut self.world.network;
            let ports = if is_sent { &mut network.uplinks } else { &mut network.downlinks };
            ports.entry(node).and_modify(|port| port.bulk_bytes = 0);
        }
    }

    /// Checks the bound with the simulated apply rate, less the stream's.
    fn catch_up(&mut self, command: &Command<'_>) {
        let arriving = self.world.stream.map_or(0, |stream| stream.per_second);
        let rate = self.world.profile.apply_time.as_secs_f64().recip() - f64::from(arriving);
        let rate = command.number("rate").unwrap_or(rate);
        self.world.projections.iter_mut().for_each(|node| node.needs_repair = false);
        self.world.meet(self.world.catch_up_deadlines(self.world.now, rate));
        self.print("current within the bound");
    }

    /// Compares digests of what the projections retain, as of the one that is furthest behind.
    fn compare(&mut self, names: &str) {
        let stores: Option<Vec<&Store>> = (names.split(','))
            .map(|name| Some(self.world.projections[self.projection(name)].projection()?.store()))
            .collect();
        let digests: Option<Vec<Hash>> = stores.and_then(|stores| {
            let position = stores.iter().map(|store| store.view().tip().position).min()?;
            let horizon = stores.iter().map(|store| store.view().horizon()).max()?;
            stores.iter().map(|store| digest(store, position, horizon).ok()).collect()
        });
        self.print(match digests.as_deref() {
            Some([first, rest @ ..]) if rest.iter().all(|other| other == first) => "the same",
            Some(_) => "different",
            None => "could not compare",
        });
    }
}

impl World {
    /// Whether a projection is in the state that a script's word names.
    pub(super) fn is_in_state(&self, index: usize, state: &str, commit: Position) -> bool {
        let Some(projection) = self.projections[index].projection() else { return false };
        let (status, stats) = (projection.status(), || projection.store().stats());
        let is_durable = status.durable.is_some_and(|tip| tip.position >= commit);
        match state {
            "serving" => self.has_applied(index, commit),
            "recovering" => status.state == State::Recovering,
            "durable" => is_durable,
            "cleaned" => is_durable && stats().cleaned >= status.horizon,
            "copying" => status.rebuild.is_some(),
            "half-copied" => status.rebuild.is_some_and(|it| it.copied_bytes > it.total_bytes / 2),
            "not-copying" => status.rebuild.is_none(),
            _ => panic!("a projection is never {state}"),
        }
    }
}

fn describe(status: &Status) -> String {
    match (&status.state, status.rebuild) {
        (State::Failed(Failure::Diverged { .. }), _) => "stopped: its hash is not the log's".into(),
        (State::Failed(Failure::LogRolledBack { .. }), _) => "stopped: the log is behind it".into(),
        (State::Failed(failure), _) => format!("stopped: {failure}"),
        (_, Some(rebuild)) => format!("copying {}", rebuild.donor),
        (State::Recovering, None) => "recovering".into(),
        (State::Serving, None) => "serving".into(),
    }
}

fn digest(store: &Store, position: Position, horizon: Position) -> Result<Hash, StoreError> {
    let mut digest = store.view().digest(position, horizon)?;
    loop {
        if let Some(hash) = digest.step()? {
            return Ok(hash);
        }
    }
}
