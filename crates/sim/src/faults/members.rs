//! Projections that come and go, and log replicas that move to new machines.

use std::time::Duration;

use daybook_format::ProjectionId;
use daybook_projection::PeerInput;
use rand::Rng;

use super::Undo;
use crate::check::sql::Loss;
use crate::world::{Event, LogNode, Node, ProjectionNode, Work, World};

/// Random faults stop adding projections once there have been this many more than at the start.
const MOST_ADDED: usize = 3;

impl World {
    /// Tells the others of a new projection, and then starts it with an empty disk.
    pub fn add_projection(&mut self) -> usize {
        let index = self.projections.len();
        let id = ProjectionId(index as u16);
        self.projections.push(ProjectionNode::new(&mut self.rng, &self.profile, id));
        self.announce_members();
        self.start(Node::Projection(index));
        index
    }

    /// Stops a projection for good, and then tells the others.
    pub fn remove_projection(&mut self, index: usize) {
        let node = Node::Projection(index);
        (self.projections[index].removed, self.machine(node).kept_down) = (true, true);
        self.stop(node, false);
        self.announce_members();
        self.lose_records(index, Loss::Removal, false);
        self.members().into_iter().for_each(|member| self.account_for(member, index));
    }

    fn announce_members(&mut self) {
        for index in self.members() {
            self.work(Node::Projection(index), Work::Peer(PeerInput::Members(self.member_ids())));
        }
    }

    pub(super) fn add_random_projection(&mut self) -> bool {
        let room = self.projections.len() < usize::from(self.profile.projections) + MOST_ADDED;
        room.then(|| self.add_projection()).is_some()
    }

    pub(super) fn remove_random_projection(&mut self) -> bool {
        let index = self.random_member();
        let is_spare =
            self.profile.caches(index) || !self.profile.has_caches && self.members().len() > 1;
        is_spare.then(|| self.remove_projection(index)).is_some()
    }

    /// Starts a replica under the same name on a new machine, and returns that machine.
    pub fn start_successor(&mut self, index: usize, with_copy_of_disk: bool) -> Node {
        let old = &mut self.logs[index];
        let mut new = LogNode::blank(&mut self.rng, &self.profile, old.id);
        if with_copy_of_disk {
            new.machine.disk = old.machine.disk.copy(self.rng.random());
            new.machine.damaged = old.machine.damaged;
            new.machine.foreign_files = old.machine.foreign_files.clone();
        }
        (new.forgetful, new.owed, old.replaced) = (true, old.owed, true);
        self.checker.borrow_mut().records.lost.extend(&old.witness.remembered);
        self.logs.push(new);
        let node = Node::Log(self.logs.len() - 1);
        self.start(node);
        node
    }

    /// Ends a replica's machine, and starts a blank one in its place.
    pub fn replace_replica(&mut self, node: Node) -> bool {
        let Node::Log(index) = node else { return false };
        self.machine(node).kept_down = true;
        self.stop(node, true);
        self.start_successor(index, false);
        true
    }

    /// Starts a replacement on a new machine, while the old process goes on running.
    pub(super) fn double(&mut self, old: Node) -> bool {
        let Node::Log(index) = old else { return false };
        let with_copy_of_disk = self.rng.random();
        let new = self.start_successor(index, with_copy_of_disk);
        // Each other node reaches one of the two, or both.
        for other in self.nodes() {
            let hidden = [Some(new), Some(old), None][self.rng.random_range(0..3)];
            let routes: Vec<_> =
                hidden.iter().flat_map(|&end| [(other, end), (end, other)]).collect();
            self.network.cut.extend(&routes);
            self.later(Undo::Mend(routes));
        }
        let lasting = (self.profile.outage * 2).max(Duration::from_millis(500));
        self.schedule(lasting, Event::Undo(Undo::Retire(old)));
        true
    }

    /// Restarts a replica that handed over, or ends a doubled one for good.
    pub fn retire(&mut self, node: Node) {
        self.machine(node).kept_down |=
            matches!(node, Node::Log(index) if self.logs[index].replaced);
        self.crash(node, false);
    }
}
