//! Crashing a projection at each of its writes, syncs and renames in turn.

use daybook_disk::SimDisk;
use daybook_format::Position;

use super::{Command, Story};
use crate::workload::check_whole_state;
use crate::world::Node;

/// A stopped projection, and the work that it has to do once it starts.
struct Trial<'a> {
    index: usize,
    disk: SimDisk,
    commit: Position,
    goal: &'a str,
}

impl Story<'_> {
    /// Tries every crash point between a stopped projection's start and the state `until`, as a
    /// killed process and as a power cut. With `again=yes`, every one of them is followed by every
    /// crash point of its recovery. Each start compares the recovered rows with the model.
    pub(super) fn crash_at_every_io(&mut self, command: &Command<'_>) {
        let index = self.projection(command.target());
        let disk = self.world.projections[index].machine.disk.copy(0);
        let (commit, goal) = (self.position("commit"), command.required("until"));
        let (trial, again) = (Trial { index, disk, commit, goal }, command.text("again"));
        let (mut first_points, mut second_points) = (0, 0);
        for power_lost in [false, true] {
            for first in (0..).map(|changes| (changes, power_lost)) {
                if !self.attempt(&trial, &[first]) {
                    break;
                }
                first_points += 1;
                let seconds = (0..).take_while(|_| again == Some("yes"));
                second_points +=
                    seconds.take_while(|&n| self.attempt(&trial, &[first, (n, true)])).count();
            }
        }
        self.world.note(|| format!("{first_points} crashes, and {second_points} in recovery"));
        let least = command.required_number("at_least");
        assert!(first_points >= least, "there were only {first_points} crash points");
        assert!(again.is_none() || second_points > first_points, "recovery did no work");
        let batch = self.world.projections[index].largest_batch;
        let least_batch = command.number("batch").unwrap_or(0);
        assert!(batch >= least_batch, "the largest batch had only {batch} entries");
        self.print("every crash recovered to a prefix of the log, and then caught up");
    }

    /// Starts from the trial's disk, and crashes after each number of changes, with or without
    /// the power. Returns whether the last of those points came before the goal.
    fn attempt(&mut self, trial: &Trial<'_>, crashes: &[(u64, bool)]) -> bool {
        let Trial { index, commit, goal, .. } = *trial;
        let node = Node::Projection(index);
        self.world.swap_disk(node, &trial.disk, false);
        let mut crashed = false;
        for &(changes, power_lost) in crashes {
            let machine = self.world.machine(node);
            machine.disk.crash_after(changes);
            (machine.crash_cuts_power, machine.kept_down) = (power_lost, false);
            self.world.start(node);
            self.world.machine(node).kept_down = true;
            self.wait_for(goal, |world| {
                !world.is_running(node) || world.is_in_state(index, goal, commit)
            });
            crashed = !self.world.is_running(node);
            self.world.stop(node, false);
        }
        self.world.machine(node).kept_down = false;
        self.world.start(node);
        self.wait_for(goal, |world| world.is_in_state(index, goal, commit));
        let view = self.world.projections[index].projection().expect("it runs").view();
        check_whole_state(&view.latest(), &self.world.checker.borrow()).expect("the store reads");
        crashed
    }
}
