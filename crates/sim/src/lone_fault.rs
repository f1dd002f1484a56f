//! One faulty machine in a healthy cluster. No other's client may see a failure or wait long, and
//! the lead may change only for cause.

use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::{Position, Term, Time};
use daybook_projection::ReadAt;
use rand::Rng;

use crate::faults::Slowness;
use crate::profile::{pick, up_to};
use crate::workload::{Outcome, Pace, Program, Question, Receipt};
use crate::world::{Node, World};

const REQUEST_GAP: Duration = Duration::from_millis(10);
const POLL_GAP: Duration = Duration::from_millis(2);
pub const NO_PAUSE: Pace = Pace::PauseAt { step: usize::MAX, pause: Duration::ZERO };
/// Each bound is this time, and so many of the cluster's longest round trips.
type Bound = (Duration, u32);
/// For any request.
const LONGEST_WAIT: Bound = (Duration::from_millis(400), 14);
/// For a write that begins once the fault has lasted for `SETTLED`.
const USUAL_WAIT: Bound = (Duration::from_millis(25), 5);
const SETTLED: Bound = (Duration::from_millis(700), 20);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    Pause,
    Isolate,
    Deaf,
    Mute,
    SlowDisk,
    FullDisk,
    /// It is killed, and comes back with nothing.
    EmptyDisk,
    Slow(Slowness),
}

struct Request {
    receipt: Receipt,
    began: Time,
    limit: Duration,
}

struct Clients {
    victim: Node,
    waiting: Vec<Request>,
    rows: u32,
}

impl World {
    /// Waits until every node serves, and has had time to measure the others.
    pub fn await_whole(&mut self) {
        let is_whole = |world: &Self| {
            (0..world.logs.len()).all(|index| world.is_sound(index))
                && world.members().iter().all(|&index| world.has_applied(index, Position::ORIGIN))
        };
        assert!(self.run_until(Duration::from_secs(10), is_whole), "the cluster did not start");
        self.run_for(self.bound(SETTLED));
    }

    pub fn suffer_lone_fault(&mut self) {
        self.await_whole();
        let settled = self.bound(SETTLED);
        let (leader, term) = (self.leader().expect("a whole cluster has a leader"), self.term());
        let nodes = self.nodes();
        let victim =
            if self.rng.random() { Node::Log(leader) } else { pick(&mut self.rng, &nodes) };
        let mut clients = Clients { victim, waiting: Vec::new(), rows: 0 };
        let calm = Duration::from_millis(300) + up_to(&mut self.rng, Duration::from_millis(100));
        self.serve(&mut clients, calm, USUAL_WAIT);

        let fault = self.draw_lone_fault();
        self.note(|| format!("FAULT {fault:?} at {victim:?}"));
        *self.tally.faults.entry("lone-fault").or_default() += 1;
        self.begin(fault, victim);
        clients.waiting.iter_mut().for_each(|request| request.limit = self.bound(LONGEST_WAIT));
        self.serve(&mut clients, settled, LONGEST_WAIT);
        self.serve(&mut clients, Duration::from_secs(1), USUAL_WAIT);

        self.note(|| format!("{victim:?} is back"));
        self.mend_network();
        self.speed_up(victim);
        self.mend_disk(victim);
        self.resume(victim);
        self.start(victim);
        clients.waiting.iter_mut().for_each(|request| request.limit = self.bound(LONGEST_WAIT));
        self.serve(&mut clients, settled, LONGEST_WAIT);
        while !clients.waiting.is_empty() {
            self.watch_waits(&mut clients);
        }
        // The vote that replaces a leader may be split once.
        let (elections, allowed) =
            (self.term().0 - term.0, 2 * u64::from(victim == Node::Log(leader)));
        assert!(elections <= allowed, "{fault:?} at {victim:?} caused {elections} elections");
        self.check_whole();
    }

    fn draw_lone_fault(&mut self) -> Fault {
        use Fault::*;
        // Enough to make the machine clearly worse than any other, however far apart they are.
        let delay = Duration::from_millis(30) + self.longest_round_trip() * 2;
        let slow = [Slowness::Delay(delay), Slowness::Bandwidth(20_000), Slowness::Starved];
        let slow = Slow(pick(&mut self.rng, &slow));
        let others = [Kill, PowerLoss, Pause, Isolate, Deaf, Mute, SlowDisk, FullDisk, EmptyDisk];
        if self.rng.random_ratio(1, 3) { slow } else { pick(&mut self.rng, &others) }
    }

    fn begin(&mut self, fault: Fault, victim: Node) {
        let others = self.nodes().into_iter().filter(|&other| other != victim);
        match fault {
            Fault::Kill => self.stop(victim, false),
            Fault::PowerLoss => self.stop(victim, true),
            Fault::Pause => self.pause(victim),
            Fault::Isolate => {
                self.network.cut.extend(others.flat_map(|it| [(victim, it), (it, victim)]));
            }
            Fault::Deaf => self.network.cut.extend(others.map(|it| (it, victim))),
            Fault::Mute => self.network.cut.extend(others.map(|it| (victim, it))),
            Fault::SlowDisk => self.machine(victim).disk_time = Duration::from_millis(300),
            Fault::FullDisk => self.fill_disk(victim, 0),
            Fault::EmptyDisk => self.swap_disk(victim, &SimDisk::new(0), false),
            Fault::Slow(how) => self.slow_down(victim, how),
        }
    }

    pub fn longest_round_trip(&self) -> Duration {
        self.network.weather.latency * 3 + self.profile.site_round_trip
    }

    fn bound(&self, (time, round_trips): Bound) -> Duration {
        time + self.longest_round_trip() * round_trips
    }

    pub fn term(&self) -> Term {
        let replicas = self.logs.iter().filter_map(|log| log.replica.as_ref());
        replicas.map(|replica| replica.leadership().term).max().unwrap_or_default()
    }

    /// Writes new rows and reads them, through every projection in turn.
    fn serve(&mut self, clients: &mut Clients, time: Duration, write_wait: Bound) {
        let end = self.now + time;
        while self.now < end {
            clients.rows += 1;
            let (row, began) = (clients.rows, self.now);
            let via = row as usize % self.projections.len();
            let write = self.transact(via, Program::put(row, 0));
            let read = self.read(via, ReadAt::Fresh, Question::Row(row - 1), NO_PAUSE);
            if clients.victim != Node::Projection(via) {
                for (receipt, bound) in [(write, write_wait), (read, LONGEST_WAIT)] {
                    clients.waiting.push(Request { receipt, began, limit: self.bound(bound) });
                }
            }
            while self.now.since(began) < REQUEST_GAP {
                self.watch_waits(clients);
            }
        }
    }

    fn watch_waits(&mut self, clients: &mut Clients) {
        self.run_for(POLL_GAP);
        clients.waiting.retain(|Request { receipt, began, limit }| match receipt.outcome() {
            Some(Outcome::Acknowledged(_) | Outcome::Answered(_)) => false,
            Some(other) => panic!("one faulty machine failed another's request: {}", other.name()),
            None => {
                let waited = self.now.since(*began);
                assert!(
                    waited <= *limit,
                    "{:?} was faulty, and held up a request for over {limit:?}",
                    clients.victim
                );
                true
            }
        });
    }
}
