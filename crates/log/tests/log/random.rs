//! Seeded random faults. `LOG_SEEDS=FIRST..END` runs other seeds, and `LOG_PLANT=BUG` plants a
//! bug, given `--features daybook-format/planted-bugs`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use daybook_disk::{Disk, SimDisk, WriteFault};
use daybook_format::probe;
use daybook_log::{Input, PLANTED_BUGS};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, Weather};

struct Storm {
    cluster: Cluster,
    /// Replicas whose disk is old or blank, until they are confirmed again.
    recovering: BTreeSet<usize>,
    /// Replicas that were damaged or doubled. They count against the bound to the end.
    unsound: BTreeSet<usize>,
    backups: BTreeMap<usize, SimDisk>,
}

type Fault = fn(&mut Storm, usize);

const FAULTS: &[Fault] = &[
    |storm, at| storm.cluster.kill(at),
    |storm, at| storm.cluster.cut_power(at),
    |storm, at| storm.cluster.give(at, Input::HandOver),
    |storm, at| storm.cluster.machines[at].is_paused ^= true,
    |storm, at| storm.cluster.machines[at].disk.fail_next_sync(),
    |storm, at| storm.cluster.machines[at].disk.crash_after(storm.cluster.rng.random_range(0..20)),
    |storm, at| storm.cluster.machines[at].write_ms = 1 << storm.cluster.rng.random_range(0..10),
    |storm, at| {
        storm.cluster.machines[at].skew_micros = storm.cluster.rng.random_range(-1 << 30..1 << 30)
    },
    |storm, _| (0..storm.cluster.replicas).for_each(|at| storm.cluster.cut_power(at)),
    Storm::fill_disk,
    Storm::partition,
    Storm::partition,
    Storm::change_weather,
    Storm::roll_back,
    Storm::roll_back,
    Storm::double,
    Storm::damage,
];

impl Storm {
    fn fill_disk(&mut self, at: usize) {
        let disk = &self.cluster.machines[at].disk;
        disk.set_capacity(Some(disk.used_bytes() + self.cluster.rng.random_range(0..3000)));
    }

    fn partition(&mut self, at: usize) {
        let sides: &[u32] = if self.cluster.rng.random() { &[1, 1, 2] } else { &[1, 2, 3] };
        for machine in &mut self.cluster.machines {
            machine.sides = *sides.choose(&mut self.cluster.rng).unwrap();
        }
        self.cluster.machines[at].sides = 2;
    }

    fn change_weather(&mut self, _: usize) {
        let mut share = || *[0.0, 0.02, 0.2].choose(&mut self.cluster.rng).unwrap();
        self.cluster.weather = Weather { loss: share(), duplication: share(), delay: share() };
    }

    /// Whether one more fault on this disk stays within the old-disk rule's bound.
    fn may_harm(&mut self, at: usize) -> bool {
        let machines = &self.cluster.machines;
        self.recovering
            .retain(|&it| machines[it].replica.as_ref().is_none_or(|it| !it.status().confirmed));
        self.recovering.union(&self.unsound).filter(|&&other| other != at).count()
            < self.cluster.replicas / 2
    }

    fn old_disk(&mut self, at: usize) -> SimDisk {
        let seed = self.cluster.rng.random();
        self.backups
            .get(&at)
            .filter(|_| seed % 4 > 0)
            .map_or(SimDisk::new(seed), |backup| backup.copy(seed))
    }

    fn roll_back(&mut self, at: usize) {
        if self.may_harm(at) {
            self.recovering.insert(at);
            if self.cluster.rng.random() {
                self.cluster.cut_power(at);
            }
            let disk = self.old_disk(at);
            self.cluster.swap_disk(at, disk);
        }
    }

    fn double(&mut self, at: usize) {
        if self.may_harm(at) && self.cluster.machines.len() < self.cluster.replicas + 2 {
            self.unsound.insert(at);
            let disk = self.old_disk(at);
            self.cluster.double(at, disk);
        }
    }

    fn damage(&mut self, at: usize) {
        if !self.may_harm(at) {
            return;
        }
        self.unsound.insert(at);
        let (disk, rng) = (&self.cluster.machines[at].disk, &mut self.cluster.rng);
        let names = disk.list().unwrap_or_default();
        let newest = &names[names.len().saturating_sub(5)..];
        let Some(name) = if rng.random() { newest } else { &names }.choose(rng) else { return };
        let size = disk.open(name).and_then(|file| file.size()).unwrap_or(0);
        match rng.random_range(0..8) {
            0 => disk.spoil_next_write(WriteFault::Lost),
            1 => disk.spoil_next_write(WriteFault::Misdirected),
            2 if name.ends_with(".sealed") => drop(disk.remove(name)),
            _ if name != "vote" => {
                _ = disk.flip_bit(name, rng.random_range(0..=size), rng.random());
            }
            _ => {}
        }
        if rng.random() {
            self.cluster.run(20);
            self.cluster.kill(at);
        }
    }

    /// Undoes some faults, so that the cluster makes progress between them.
    fn relent(&mut self) {
        let cluster = &mut self.cluster;
        let is_thorough = cluster.rng.random_ratio(1, 4);
        for at in 0..cluster.replicas {
            if is_thorough || cluster.rng.random() {
                cluster.machines[at].is_paused = false;
                cluster.machines[at].disk.set_capacity(None);
                cluster.start(at);
            }
            if is_thorough {
                (cluster.machines[at].sides, cluster.machines[at].write_ms) = (1, 1);
            }
            if cluster.rng.random_ratio(1, 4) {
                self.backups.insert(at, cluster.machines[at].disk.copy(0));
            }
        }
    }
}

pub fn run(seed: u64) -> Cluster {
    let cluster = Cluster::running([5, 5, 5, 5, 5, 3, 3, 1][seed as usize % 8], seed);
    let mut storm = Storm {
        cluster,
        recovering: BTreeSet::new(),
        unsound: BTreeSet::new(),
        backups: BTreeMap::new(),
    };
    let mut faults: Vec<_> = FAULTS.iter().filter(|_| storm.cluster.rng.random()).collect();
    faults.push(&FAULTS[0]);
    for _ in 0..60 {
        let cluster = &mut storm.cluster;
        let anyone = cluster.rng.random_range(0..cluster.replicas);
        let leader =
            cluster.leader().filter(|&it| it < cluster.replicas && cluster.rng.random_ratio(1, 3));
        faults.choose(&mut cluster.rng).unwrap()(&mut storm, leader.unwrap_or(anyone));
        let ms = 1 << storm.cluster.rng.random_range(0..11);
        storm.cluster.run(ms);
        storm.relent();
    }
    let mut cluster = storm.cluster;
    // A replica that was told to hand over never leads again.
    (0..cluster.replicas).for_each(|at| cluster.kill(at));
    // Writes are refused until a majority of the clocks agrees. The others stay wrong.
    (0..=cluster.replicas / 2).for_each(|at| cluster.machines[at].skew_micros = 0);
    cluster.heal_and_check();
    cluster
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("LOG_SEEDS") else { return 0..80 };
    let (first, end) = text.split_once("..").expect("LOG_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_faults_never_change_history_and_always_heal() {
    if let Ok(bug) = std::env::var("LOG_PLANT") {
        probe::plant(
            PLANTED_BUGS.iter().find(|&&it| it == bug && probe::CAN_PLANT).expect("a bug to plant"),
        );
    }
    let mut acknowledged = 0;
    for seed in seeds() {
        let outcome = std::panic::catch_unwind(|| run(seed).acknowledged());
        acknowledged +=
            outcome.unwrap_or_else(|_| panic!("replay with LOG_SEEDS={seed}..{}", seed + 1));
    }
    println!("{acknowledged} writes acknowledged; reached {:?}", probe::take_reached());
}

#[test]
fn a_seed_always_gives_the_same_history() {
    assert_eq!(run(3).history.tip(), run(3).history.tip());
}
