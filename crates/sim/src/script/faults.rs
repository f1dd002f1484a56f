//! Commands that start, break and mend things.

use std::time::Duration;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{ClusterVersion, Position};
use daybook_projection::Input;
use rand::Rng;

use super::{Command, Story};
use crate::faults::Slowness;
use crate::world::{Node, Route, Work, World};

impl Story<'_> {
    /// Returns whether the command is one of these.
    pub(super) fn run_fault(&mut self, command: &Command<'_>) -> bool {
        match command.name {
            "cluster" => self.start_cluster(),
            "wait" => self.world.run_for(command.duration("").expect("wait takes a time")),
            "partition" => {
                let routes = self.routes(command);
                self.world.network.cut.extend(routes.iter().flat_map(|&(a, b)| [(a, b), (b, a)]));
            }
            "clog" => {
                for route in self.routes(command) {
                    self.world.network.clogged.entry(route).or_default();
                }
            }
            "deliver" => self.routes(command).into_iter().for_each(|it| self.world.unclog(it)),
            "weather" => {
                let weather = &mut self.world.network.weather;
                weather.duplication = command.number("duplicate").unwrap_or(0.0);
                weather.straggling = command.number("delay").unwrap_or(0.0);
            }
            "slow-link" => {
                let node = self.node(command.target());
                self.world.network.feed_rates.insert(node, command.required_number("rate"));
            }
            "old-entries" => {
                for node in self.nodes(command.target()) {
                    let rates = &mut self.world.network.history_rates;
                    rates.remove(&node);
                    rates.extend(
                        command.number("rate").map(|rate| (node, (rate, Default::default()))),
                    );
                }
            }
            "bandwidth" => {
                for node in self.nodes(command.target()) {
                    self.world.network.set_bandwidth(node, command.number("rate"));
                }
            }
            "narrow" => {
                for route in self.routes(command) {
                    let path = self.world.network.paths.entry(route).or_default();
                    path.bytes_per_second = command.number("rate");
                }
            }
            "connect" => {
                let node = self.node(command.target());
                for index in 0..self.world.logs.len() {
                    let connected = Input::LogConnected(self.world.logs[index].id);
                    self.world.work(node, Work::Projection(connected));
                }
            }
            "elections" => {
                let before = std::mem::replace(&mut self.term, self.world.term());
                let count = self.term.0 - before.0;
                self.print(match command.number("at_most") {
                    Some(most) if count <= most => format!("elections: at most {most}"),
                    _ => format!("elections: {count}"),
                });
            }
            "lead" | "lead-now" => {
                use daybook_log::Input::{HandOverNow, HandOverTo};
                let ask = if command.name == "lead" { HandOverTo } else { HandOverNow };
                assert!(self.world.move_lead(self.node(command.target()), ask), "nobody leads");
            }
            "drain" => {
                let leader = &self.world.logs[self.world.leader().expect("somebody leads")];
                let drained = leader.replica.as_ref().expect("it runs").status().drained;
                self.print(format!("drain: {drained:?}"));
            }
            "heal" => self.world.mend_network(),
            "add-projection" => {
                let index = self.world.add_projection();
                self.print(format!("proj{} added", index + 1));
            }
            "remove-projection" => self.world.remove_projection(self.projection(command.target())),
            "crash-at-every-io" => self.crash_at_every_io(command),
            "forge" => self.forge(command),
            _ => {
                let nodes = command.text("").filter(|_| NODE_FAULTS.contains(&command.name));
                let Some(nodes) = nodes.map(|names| self.nodes(names)) else { return false };
                nodes.into_iter().for_each(|node| self.act_on(command, node));
            }
        }
        true
    }

    /// Waits until log1 leads, every replica is confirmed and every projection can write.
    fn start_cluster(&mut self) {
        self.world.start_all();
        self.wait_for("the cluster to start", |world| {
            (0..world.logs.len()).all(|index| world.is_sound(index))
                && world.members().iter().all(|&index| world.has_applied(index, Position::ORIGIN))
        });
        self.world.run_for(Duration::from_millis(200));
        assert_eq!(self.world.leader(), Some(0), "the first replica leads first");
        self.term = self.world.term();
    }

    /// From the targets to the nodes in `to`, or to all others.
    fn routes(&self, command: &Command<'_>) -> Vec<Route> {
        let side = self.nodes(command.target());
        let mut others = command.text("to").map_or_else(|| self.world.nodes(), |to| self.nodes(to));
        others.retain(|other| !side.contains(other));
        side.iter().flat_map(|&from| others.iter().map(move |&to| (from, to))).collect()
    }

    fn act_on(&mut self, command: &Command<'_>, node: Node) {
        let world = &mut *self.world;
        match command.name {
            "start" => world.start(node),
            "kill" => world.stop(node, false),
            "power-off" => world.stop(node, true),
            "pause" => world.pause(node),
            "resume" => world.resume(node),
            "fail-sync" => world.machine(node).disk.fail_next_sync(),
            "fill-disk" => world.fill_disk(node, 0),
            "slow-disk" => world.machine(node).disk_time = Duration::from_millis(300),
            "delay" => {
                let by = command.duration("by").expect("delay takes a time");
                world.slow_down(node, Slowness::Delay(by));
            }
            "starve" => world.slow_down(node, Slowness::Starved),
            "speed-up" => world.speed_up(node),
            "mend-disk" => world.mend_disk(node),
            "flip-bits" => {
                let part = command.text("files").unwrap_or_default();
                flip_bits(world, node, part, command.number("at"));
            }
            "ruin" => ruin(world, node),
            "copy-disk" => {
                self.disks.insert(command.required("as").to_owned(), world.back_up(node));
            }
            "swap-disk" => {
                let disk = command
                    .text("for")
                    .map_or_else(|| SimDisk::new(0), |name| self.disks[name].clone());
                world.swap_disk(node, &disk, command.text("marker") != Some("kept"));
                world.start(node);
            }
            "double" => {
                let Node::Log(index) = node else { panic!("only a log replica can be doubled") };
                world.start_successor(index, false);
            }
            _ => assert!(world.replace_replica(node), "only a log replica can be replaced"),
        }
    }
}

const NODE_FAULTS: [&str; 18] = [
    "start",
    "kill",
    "power-off",
    "pause",
    "resume",
    "fail-sync",
    "fill-disk",
    "slow-disk",
    "mend-disk",
    "delay",
    "starve",
    "speed-up",
    "flip-bits",
    "ruin",
    "copy-disk",
    "swap-disk",
    "replace",
    "double",
];

/// Damages a projection's store so that it must rebuild. From version 8 it would repair its runs,
/// but not its manifest, which it reads only when it starts.
fn ruin(world: &mut World, node: Node) {
    if world.profile.version < ClusterVersion::EIGHTH {
        return flip_bits(world, node, ".run", None);
    }
    world.stop(node, false);
    flip_bits(world, node, "manifest", None);
    world.start(node);
}

/// Flips one bit in each file whose name has `part` in it: anywhere, or the share `at` into it.
fn flip_bits(world: &mut World, node: Node, part: &str, at: Option<f64>) {
    let mut names = world.machine(node).disk.list().expect("the disk works");
    names.retain(|name| {
        let share = at.unwrap_or_else(|| world.rng.random());
        name.contains(part) && world.flip_a_bit_in(node, name, share)
    });
    assert!(!names.is_empty(), "{node:?} has no such file to damage");
}
