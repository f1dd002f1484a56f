//! Machines that work, but slowly.

use std::time::Duration;

use crate::world::{Node, World};

#[derive(Clone, Copy, Debug)]
pub enum Slowness {
    /// Added to everything that it sends.
    Delay(Duration),
    /// Its link's bytes a second, each way.
    Bandwidth(u64),
    /// Its process stands still for 40 ms in every 50.
    Starved,
}

impl World {
    pub fn slow_down(&mut self, node: Node, how: Slowness) {
        if let (Node::Log(index), &Slowness::Delay(delay)) = (node, &how) {
            self.checker.borrow_mut().clocks.begin_delay(self.logs[index].id, self.now, delay);
        }
        match how {
            Slowness::Delay(delay) => drop(self.network.delays.insert(node, delay)),
            Slowness::Bandwidth(rate) => self.network.set_bandwidth(node, Some(rate)),
            Slowness::Starved => self.machine(node).starved = true,
        }
    }

    pub fn speed_up(&mut self, node: Node) {
        if let Node::Log(index) = node {
            self.checker.borrow_mut().clocks.end_delay(self.logs[index].id, self.now);
        }
        self.network.delays.remove(&node);
        self.network.history_rates.remove(&node);
        self.network.set_bandwidth(node, None);
        self.machine(node).starved = false;
    }
}
