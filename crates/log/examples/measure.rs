//! Measures five replicas on real files with entries shaped like the pharmacy workload's:
//! CPU an entry in each role, stored bytes an entry, restart time and refill speed.
//!
//! `cargo run --release -p daybook-log --example measure -- FOLDER [ENTRIES] [BATCH]`
//!
//! Everything runs on one thread, with messages passed in memory, so no cost of sockets,
//! encryption or message encoding is counted.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_disk::{Disk, RealDisk, SimDisk};
use daybook_format::protocol::ToLog;
use daybook_format::{
    Body, ClusterId, KeyHash, Label, LinkName, LogId, Now, Op, Position, Proposal, Reads, Rebase,
    Step, Time, Timestamp, Write, row,
};
use daybook_log::{ClientId, Config, Effect, Genesis, Input, Lane, Replica, Role, Sizes, create};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const CLUSTER: ClusterId = ClusterId([1; 16]);
const REPLICAS: usize = 5;
const PRESCRIPTIONS: f64 = 10_000_000.0;

struct Node {
    replica: Replica,
    inbox: Vec<Input>,
    step_time: Duration,
    background_time: Duration,
}

struct Bench {
    folder: PathBuf,
    nodes: Vec<Node>,
    micros: u64,
}

fn disk(folder: &Path, id: usize) -> Result<Arc<RealDisk>> {
    Ok(Arc::new(RealDisk::new(folder.join(format!("log{}", id + 1)))?))
}

impl Bench {
    fn now(&self) -> Now {
        Now { time: Time(self.micros), wall: Timestamp(1_800_000_000_000_000 + self.micros as i64) }
    }

    fn open(&self, id: usize, disk: Arc<RealDisk>) -> Result<Node> {
        let config = Config::new(CLUSTER, LogId(id as u8), REPLICAS, 0, self.micros + id as u64);
        let replica = Replica::open(config, disk, Arc::new(SimDisk::new(0)), self.now())?;
        let zero = Duration::ZERO;
        Ok(Node { replica, inbox: Vec::new(), step_time: zero, background_time: zero })
    }

    /// Steps every replica once.
    fn turn(&mut self, micros: u64) -> Result<()> {
        self.micros += micros;
        let (now, mut effects) = (self.now(), Vec::new());
        for id in 0..REPLICAS {
            let (node, started) = (&mut self.nodes[id], Instant::now());
            node.replica.step(now, node.inbox.drain(..), &mut effects)?;
            node.step_time += started.elapsed();
            for effect in effects.drain(..) {
                self.carry_out(id, effect);
            }
        }
        Ok(())
    }

    fn carry_out(&mut self, id: usize, effect: Effect) {
        match effect {
            Effect::SendPeer { to, message } => {
                self.nodes[to.index()].inbox.push(Input::Peer { from: LogId(id as u8), message });
            }
            Effect::SendClient { .. } => {}
            Effect::Run(job) => {
                let (lane, started) = (job.lane(), Instant::now());
                self.nodes[id].inbox.push(Input::Done(job.run()));
                if lane == Lane::Background {
                    self.nodes[id].background_time += started.elapsed();
                }
            }
        }
    }

    fn send(&mut self, leader: usize, message: ToLog) {
        self.nodes[leader].inbox.push(Input::Client { from: ClientId(0), message });
    }

    fn settle(&mut self) -> Result<()> {
        (0..500).try_for_each(|_| self.turn(1000))
    }
}

struct Workload {
    rng: ChaCha8Rng,
    words: Vec<Vec<u8>>,
    body_bytes: usize,
}

impl Workload {
    fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut word =
            || (0..rng.random_range(4..11)).map(|_| rng.random_range(b'a'..=b'z')).collect();
        Self { words: (0..4000).map(|_| word()).collect(), rng, body_bytes: 0 }
    }

    /// A counter, three random integers, and a text cell of each given number of words.
    fn row(&mut self, texts: &[usize]) -> Vec<u8> {
        let mut image = Vec::new();
        for limit in [10, 3000, 10_000_000, 1 << 50] {
            row::put_integer(&mut image, self.rng.random_range(0..limit));
        }
        for &count in texts {
            let words: Vec<_> =
                (0..count).map(|_| &self.words[self.rng.random_range(0..4000)][..]).collect();
            row::put_cell(&mut image, Some(&words.join(&b' ')));
        }
        image
    }

    /// 65% dispensings, 20% new prescriptions and 15% changes, by a Zipf law of exponent 0.8.
    fn proposal(&mut self, sequence: u64, snapshot: Position) -> Proposal {
        let share = self.rng.random_range(0..100);
        let rank = (self.rng.random::<f64>().powi(5) * PRESCRIPTIONS) as u64;
        let number = if share < 20 { self.rng.random::<u64>() >> 24 } else { rank };
        let id = format!("{:011x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20);
        let key = [b"\0\0\0\x10", id.as_bytes()].concat();
        let other = [b"\0\0\0\x11", id.as_bytes(), &self.rng.random::<[u8; 6]>()].concat();
        let (image, dispensing) = (self.row(&[2, 3, 1, 12]), self.row(&[2, 1]));
        let update = Write { op: Op::Update, key: &key, value: &image };
        let insert = Write { op: Op::Insert, key: &other, value: &dispensing };
        let add = Step::Add { column: 0, delta: 1, min: 0, max: i64::MAX };
        let (writes, read, step) = match share {
            0..20 => (
                vec![Write { op: Op::Insert, ..update }, Write { value: &[], ..insert }],
                Some(&key),
                None,
            ),
            20..35 => (vec![update], None, Some(Step::Set { column: 7 })),
            _ => (vec![update, insert], Some(&other), Some(add)),
        };
        let mut body = Vec::new();
        Body::encode(Label { actor: "pharmacy", ..Label::default() }, writes, &mut body);
        self.body_bytes += body.len();
        let reads =
            Reads { keys: read.iter().map(|key| KeyHash::of(key)).collect(), ..Reads::default() };
        let rebases = step.into_iter().map(|step| Rebase { write: 0, steps: vec![step] }).collect();
        Proposal { sequence, snapshot, place: None, reads, rebases, body: body.into() }
    }
}

fn load(bench: &mut Bench, entries: u64, batch: u64) -> Result<usize> {
    bench.settle()?;
    let is_leader = |node: &Node| node.replica.status().role == Role::Leader;
    let leader = bench.nodes.iter().position(is_leader).ok_or("no leader")?;
    bench.send(leader, ToLog::OpenLink(LinkName { process: 1, count: 1 }));
    bench.settle()?;
    let (link, mut workload) = (bench.nodes[leader].replica.commit().position, Workload::new());
    for first in (0..entries).step_by(batch as usize) {
        // Projections run about a thousand entries behind at full speed.
        let commit = bench.nodes[leader].replica.commit().position;
        let snapshot = Position::new(commit.get().saturating_sub(1000)).max(link);
        let proposals: Vec<_> =
            (first..first + batch).map(|it| workload.proposal(it, snapshot)).collect();
        bench.send(
            leader,
            ToLog::Propose { link, proposals: daybook_format::Proposals::of(&proposals) },
        );
        bench.turn(4 * batch)?;
    }
    bench.settle()?;
    let each = |time: Duration| time.as_secs_f64() * 1e6 / entries as f64;
    let (node, follower) = (&bench.nodes[leader], &bench.nodes[(leader + 1) % REPLICAS]);
    println!("{:?}", node.replica.status().counters);
    println!("body: {} bytes an entry", workload.body_bytes as u64 / entries);
    println!("leader's steps: {:.2} µs an entry", each(node.step_time));
    println!("follower's steps: {:.2} µs an entry", each(follower.step_time));
    println!("background jobs, waits included: {:.2} µs an entry", each(node.background_time));
    Ok(leader)
}

fn report_sealed(disk: &dyn Disk) -> Result<()> {
    let (mut bytes, mut entries) = (0, 0);
    for name in disk.list()? {
        if let Some((_, last)) = name.strip_suffix(".sealed").and_then(|it| it.split_once('-')) {
            (bytes, entries) = (bytes + disk.open(&name)?.size()?, last.parse::<u64>()?);
        }
    }
    println!("sealed: {:.1} bytes an entry", bytes as f64 / entries as f64);
    Ok(())
}

fn restart_and_refill(bench: &mut Bench, id: usize) -> Result<()> {
    let started = Instant::now();
    bench.nodes[id] = bench.open(id, disk(&bench.folder, id)?)?;
    println!("restart: {:.0?}", started.elapsed());

    bench.nodes[id] = bench.open(id, disk(&bench.folder, REPLICAS)?)?;
    let started = Instant::now();
    while !bench.nodes[id].replica.status().confirmed {
        bench.turn(1000)?;
    }
    let rate =
        bench.nodes[id].replica.commit().position.get() as f64 / started.elapsed().as_secs_f64();
    println!("refill, both sides' work in turn: {rate:.0} entries a second");
    Ok(())
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().ok_or("name an empty folder")?);
    let entries = arguments.next().map_or(Ok(2_000_000), |it| it.parse())?;
    let batch = arguments.next().map_or(Ok(100), |it| it.parse())?;
    let mut bench = Bench { folder, nodes: Vec::new(), micros: 0 };
    for id in 0..REPLICAS {
        let disk = disk(&bench.folder, id)?;
        let genesis = Genesis { cluster: CLUSTER, replicas: REPLICAS, body: Body::EMPTY };
        create(disk.clone(), genesis, Sizes::default())?;
        bench.nodes.push(bench.open(id, disk)?);
    }
    let leader = load(&mut bench, entries, batch)?;
    report_sealed(&*disk(&bench.folder, leader)?)?;
    restart_and_refill(&mut bench, (leader + 1) % REPLICAS)
}
