//! The states that a replica's folder passes through.

use daybook_disk::{Disk, SimDisk};
use daybook_format::protocol::ToLog;
use daybook_format::{ClusterId, Op, Proposal, Proposals, Write};
use daybook_log::Sizes;

use crate::client::body;
use crate::cluster::Cluster;
use crate::folders::{Files, disk_of, files_of};

/// A cluster whose `victims` have stopped, with copies of their folders from along the way.
pub struct Scene {
    pub cluster: Cluster,
    /// The first led. Of five, a second shares its fate, and is harmed only when two are.
    pub victims: Vec<usize>,
    /// A sound replica, which is stopped well before the end.
    pub laggard: usize,
    pub earlier: Vec<Vec<Files>>,
}

impl Scene {
    fn new(id: ClusterId, replicas: usize, seed: u64) -> Self {
        let mut cluster =
            Cluster::installed(id, replicas, seed, Sizes::tiny()).started().with_clients();
        cluster.write(100);
        let (cast, minority) = (cluster.cast(), (replicas / 2).max(1));
        let (victims, laggard) = (cast[..minority].to_vec(), cast[minority]);
        let mut scene = Self { cluster, victims, laggard, earlier: Vec::new() };
        scene.copy();
        scene
    }

    fn copy(&mut self) {
        self.earlier.push(self.victims.iter().map(|&it| self.files(it)).collect());
    }

    pub fn files(&self, machine: usize) -> Files {
        files_of(&self.cluster.machines[machine].disk)
    }

    fn hold_upkeep(&mut self) {
        self.victims.iter().for_each(|&it| self.cluster.machines[it].is_upkeep_held = true);
    }

    /// Cuts the victims off while one leads, until the others have committed something else.
    fn grow_dead_tail(&mut self, entries: u64) {
        let (cluster, first) = (&mut self.cluster, self.victims[0]);
        let goal = cluster.replica(first).last().position.plus(entries);
        cluster.split(&self.victims);
        cluster.until("there is a tail", 2000, |it| {
            it.replica(first).durable().position >= goal || it.leader() != Some(first)
        });
        cluster.is_writing = false;
        cluster.until("another leads", 5000, |it| it.leader().is_some_and(|it| it != first));
        cluster.run(50);
        self.copy();
        self.cluster.kill(self.laggard);
    }

    /// Proposes an entry that is too large for any segment, and so starts one of its own.
    fn start_segment(&mut self, leader: usize) {
        let cluster = &mut self.cluster;
        let link = cluster.clients.iter().filter_map(|it| it.link).max().unwrap();
        let (snapshot, value) = (cluster.history.tip().position, vec![0; 9000]);
        let body = body(&[Write { op: Op::Insert, key: b"\0\0\0\x02", value: &value }]);
        let (reads, rebases) = Default::default();
        let proposal = Proposal { sequence: 1 << 20, snapshot, place: None, reads, rebases, body };
        cluster.send(leader, ToLog::Propose { link, proposals: Proposals::of([&proposal]) });
    }

    /// Lets the victims back in, and writes until the first has this many more open segments.
    fn go_on(&mut self, segments: usize) {
        self.cluster.split(&[]);
        self.cluster.write(5);
        self.copy();
        for _ in 0..segments {
            let first = self.victims[0];
            let count =
                |it: &Cluster| it.status(first).open_segments + it.status(first).sealed_segments;
            let before = count(&self.cluster);
            self.cluster.until("a segment starts", 20_000, |it| count(it) > before);
            self.cluster.write(10);
            self.copy();
        }
    }

    /// Lets the first victim's upkeep go on until a segment has both its files.
    fn seal_one(&mut self) {
        let first = self.victims[0];
        let sealed = files_of(&self.cluster.machines[first].disk).len();
        self.cluster.machines[first].is_upkeep_held = false;
        self.cluster.until("a sealed copy exists", 5000, |it| {
            let names = it.machines[first].disk.list().unwrap();
            names.len() > sealed && !names.contains(&"sealing.new".into())
        });
    }

    fn stop(mut self) -> Self {
        self.cluster.is_writing = false;
        for &it in self.victims.iter().chain([&self.laggard]) {
            self.cluster.kill(it);
        }
        self
    }
}

pub type State = (&'static str, fn(&mut Scene));

pub const STATES: &[State] = &[
    ("plain", |it| {
        it.cluster.kill(it.laggard);
        it.go_on(2);
    }),
    ("several open", |it| {
        it.cluster.kill(it.laggard);
        it.hold_upkeep();
        it.go_on(3);
    }),
    ("dead tail", |it| it.grow_dead_tail(8)),
    ("replaced tail, sealed", |it| {
        it.grow_dead_tail(150);
        it.go_on(2);
    }),
    ("short replaced tail", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(4);
        it.go_on(2);
    }),
    ("long replaced tail", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(150);
        it.go_on(3);
    }),
    ("replaced tail, one segment", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(150);
        it.go_on(0);
    }),
    ("uncommitted end", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(40);
        it.go_on(0);
        let leader = it.cluster.leader().unwrap();
        it.cluster.split(&[leader, it.victims[0]]);
        it.cluster.run(150);
    }),
    ("uncommitted segment", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(14);
        it.cluster.split(&[]);
        it.cluster.write(1);
        for machine in (0..it.cluster.replicas).filter(|machine| !it.victims.contains(machine)) {
            it.cluster.machines[machine].write_ms = 300;
        }
        it.cluster.run(120);
        it.start_segment(it.cluster.leader().unwrap());
        it.cluster.run(20);
        it.cluster.machines.iter_mut().for_each(|machine| machine.write_ms = 1);
    }),
    ("dead segment, then a blank disk", |it| {
        let first = it.victims[0];
        it.cluster.is_writing = false;
        it.cluster.run(20);
        it.cluster.split(&it.victims);
        it.start_segment(first);
        it.grow_dead_tail(1);
        it.cluster.start(it.laggard);
        it.cluster.write(10);
        it.cluster.is_writing = false;
        it.cluster.swap_disk(first, SimDisk::new(0));
        it.cluster.split(&[]);
        it.cluster.until("all are confirmed", 5000, Cluster::all_confirmed);
    }),
    ("mid-seal", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(8);
        it.go_on(2);
        it.seal_one();
    }),
    ("mid-refill", |it| {
        it.grow_dead_tail(8);
        it.go_on(4);
        if it.cluster.replicas == 3 {
            it.cluster.start(it.laggard);
            it.cluster.write(50);
        }
        let first = it.victims[0];
        it.cluster.swap_disk(first, SimDisk::new(0));
        it.cluster.until("it refills", 5000, |it| it.status(first).sealed_segments >= 2);
    }),
    ("refilled", |it| {
        it.grow_dead_tail(60);
        it.cluster.start(it.laggard);
        for &victim in &it.victims {
            it.cluster.swap_disk(victim, SimDisk::new(0));
        }
        it.cluster.split(&[]);
        it.cluster.until("all are confirmed", 5000, Cluster::all_confirmed);
        it.cluster.kill(it.laggard);
        it.hold_upkeep();
        it.go_on(2);
    }),
    ("rolled back", |it| {
        it.grow_dead_tail(150);
        it.cluster.start(it.laggard);
        it.cluster.write(100);
        it.hold_upkeep();
        for (&victim, files) in it.victims.iter().zip(&it.earlier[0]) {
            it.cluster.swap_disk(victim, disk_of(files));
        }
        it.cluster.split(&[]);
        it.cluster.until("all are confirmed", 5000, Cluster::all_confirmed);
        it.cluster.kill(it.laggard);
        it.go_on(1);
    }),
    ("mid-mend", |it| {
        it.hold_upkeep();
        it.grow_dead_tail(8);
        it.go_on(1);
        let first = it.victims[0];
        it.cluster.kill(first);
        let disk = &it.cluster.machines[first].disk;
        let open = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".open"));
        disk.flip_bit(&open.unwrap(), 130, 0);
        it.cluster.start(first);
        it.cluster.until("it has mended", 5000, |it| it.status(first).confirmed);
        it.go_on(0);
    }),
];

/// A lone replica never has its entries replaced, and fetches none.
pub const LONE_STATES: &[State] = &[
    ("plain", |it| it.go_on(2)),
    ("several open", |it| {
        it.hold_upkeep();
        it.go_on(3);
    }),
    ("mid-seal", |it| {
        it.hold_upkeep();
        it.go_on(2);
        it.seal_one();
    }),
    ("idle", |it| {
        it.go_on(1);
        it.cluster.is_writing = false;
        it.cluster.run(1000);
    }),
];

pub fn scene(id: ClusterId, replicas: usize, (_, make): State, seed: u64) -> Scene {
    let mut scene = Scene::new(id, replicas, seed);
    make(&mut scene);
    scene.stop()
}
