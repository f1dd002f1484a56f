//! Scenarios: short scripts that drive the same world, under the same checks, as a random seed.
//!
//! A script is a series of blocks: commands, `---`, and what those commands must print. A blank
//! line ends a block, and `#` starts a comment. `crates/sim/README.md` lists the commands.

mod clients;
mod command;
mod crashes;
mod faults;
mod forgery;
mod inspect;
mod sessions;

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::{ClusterVersion, LogId, Position, Term};

use crate::Report;
use crate::profile::Profile;
use crate::run::observe;
use crate::sql::ScriptedLine;
use crate::workload::Receipt;
use crate::world::{Node, World};
use command::{Command, blocks};

/// Each named scenario, with its script.
pub const SCENARIOS: &[(&str, &str)] = &include!(concat!(env!("OUT_DIR"), "/scenarios.rs"));

/// The longest that a command waits for something that should happen.
const PATIENCE: Duration = Duration::from_secs(120);

/// Runs a script. The seed decides the timing, and what a power cut keeps.
///
/// # Panics
/// If the script does not begin with a `cluster` command.
pub fn run_script(script: &str, seed: u64, verbose: bool) -> Report {
    let blocks = blocks(script);
    let first = blocks.first().and_then(|block| block.commands.first());
    let cluster = first.filter(|first| first.name == "cluster").expect("a script makes a cluster");
    observe(World::new(seed, |_| profile(cluster), verbose), |world| {
        let mut story = Story::new(world);
        for block in &blocks {
            let printed: Vec<String> = block.commands.iter().flat_map(|it| story.run(it)).collect();
            let (line, expected) = (block.line, &block.expected);
            assert!(printed == *expected, "line {line} printed {printed:?}, not {expected:?}");
        }
    })
}

fn profile(cluster: &Command<'_>) -> Profile {
    let calm = Profile::calm(cluster.number("projections").unwrap_or(1));
    let calm = if cluster.text("sql") == Some("yes") { calm.with_scripted_sql() } else { calm };
    Profile {
        logs: cluster.number("logs").unwrap_or(calm.logs),
        tiny: cluster.text("sizes") == Some("tiny"),
        keys: cluster.number("rows").unwrap_or(calm.keys),
        rebuild_backlog: cluster.number("rebuild_backlog").unwrap_or(calm.rebuild_backlog),
        donor_rate: cluster.number("donor_rate"),
        version: cluster.number("version").map_or(calm.version, ClusterVersion),
        feed_from_leader: cluster.text("feed") == Some("leader"),
        apply_time: cluster.number("apply_micros").map_or(calm.apply_time, Duration::from_micros),
        site_round_trip: cluster.duration("round_trip").unwrap_or(calm.site_round_trip),
        ..calm
    }
}

struct Story<'w> {
    world: &'w mut World,
    /// Positions and disks that the script has named.
    positions: BTreeMap<String, Position>,
    disks: BTreeMap<String, SimDisk>,
    sessions: BTreeMap<String, ScriptedLine>,
    /// Requests whose outcomes have not been printed yet.
    pending: Vec<Receipt>,
    /// How many rows `bulk` has used.
    bulk_rows: u32,
    /// When `elections` last counted them.
    term: Term,
    printed: Vec<String>,
}

impl<'w> Story<'w> {
    fn new(world: &'w mut World) -> Self {
        let (positions, disks) = (BTreeMap::new(), BTreeMap::new());
        Self {
            world,
            positions,
            disks,
            sessions: BTreeMap::new(),
            pending: Vec::new(),
            bulk_rows: 0,
            term: Term::default(),
            printed: Vec::new(),
        }
    }

    fn run(&mut self, command: &Command<'_>) -> Vec<String> {
        self.world.note(|| format!("SCRIPT {}", command.line));
        let started = self.world.now;
        let known = self.run_client(command)
            || self.run_session(command)
            || self.run_fault(command)
            || self.inspect(command);
        assert!(known, "`{}` is not a command", command.line);
        let (took, limit) = (self.world.now.since(started), command.duration("within"));
        self.world.note(|| format!("SCRIPT took {took:?}"));
        assert!(limit.is_none_or(|limit| took <= limit), "`{}` took {took:?}", command.line);
        command.expect_all_used();
        std::mem::take(&mut self.printed)
    }

    fn print(&mut self, line: impl Into<String>) {
        self.printed.push(line.into());
    }

    /// The machine that now goes by a name such as `log2` or `proj1`. `old2` is the
    /// machine that `log2` replaced.
    fn node(&self, name: &str) -> Node {
        let index = |prefix| name.strip_prefix(prefix)?.parse::<usize>().ok()?.checked_sub(1);
        let machine = |id: usize| {
            self.world.replicas().into_iter().find(|&it| self.world.logs[it].id == LogId(id as u8))
        };
        let projection = index("proj").filter(|&index| index < self.world.projections.len());
        let replaced =
            index("old").filter(|&it| self.world.logs.get(it).is_some_and(|it| it.replaced));
        let node = index("log").and_then(machine).or(replaced).map(Node::Log);
        node.or(projection.map(Node::Projection)).unwrap_or_else(|| panic!("no node is {name}"))
    }

    fn nodes(&self, names: &str) -> Vec<Node> {
        names.split(',').map(|name| self.node(name)).collect()
    }

    fn projection(&self, name: &str) -> usize {
        let Node::Projection(index) = self.node(name) else { panic!("{name} is no projection") };
        index
    }

    /// A named position, or `NAME+N`. The name `commit` is the commit point.
    fn position(&self, text: &str) -> Position {
        let (name, more) = text.split_once('+').unwrap_or((text, "0"));
        let commit = (name == "commit").then(|| self.world.checker.borrow().commit());
        let named = commit.or(self.positions.get(name).copied());
        let more = more.parse().expect("a number follows +");
        named.unwrap_or_else(|| panic!("no position is called {name}")).plus(more)
    }

    fn wait_for(&mut self, what: &str, done: impl FnMut(&World) -> bool) {
        assert!(self.world.run_until(PATIENCE, done), "waited {PATIENCE:?} for {what}");
    }
}
