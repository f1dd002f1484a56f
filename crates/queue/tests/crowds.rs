//! Crowds of make-believe reports, on a simulated clock.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use daybook_memory::{Account, Allowance, book};
use daybook_queue::{Capacity, Helpers, Queue, Resource, Run, Stats, Stop, Ticket};
use daybook_runtime::{
    Instant, Job, Random, Simulated, block_at_most, block_for, sleep, spawn, spawn_blocking,
    timeout,
};
use rand::Rng;

const MIB: u64 = 1 << 20;
const CAPACITY: Capacity = Capacity {
    cores: 1,
    memory_bytes: 1024 * MIB,
    role_memory_bytes: 768 * MIB,
    disk_bytes: 1024 * MIB,
};
const STEP: Duration = Duration::from_millis(10);
const HOUR: Duration = Duration::from_secs(3600);

/// It grows evenly to its memory and disk.
#[derive(Clone, Copy, Debug, Default)]
struct Report {
    role: u32,
    steps: u64,
    mib: [u64; 2],
    has_effects: bool,
    /// How long its client is away at the end.
    pause: Duration,
    /// It comes this long after the report was sent.
    mishap: Option<(Mishap, Duration)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    Cancel,
    /// Its wait for a seat is dropped.
    LostClient,
    /// Its transaction takes a lock.
    Lock,
}

#[derive(Debug, PartialEq)]
enum End {
    Stopped(Stop),
    Canceled,
    Lost,
}

impl From<Stop> for End {
    fn from(stop: Stop) -> Self {
        Self::Stopped(stop)
    }
}

struct Projection {
    queue: Arc<Queue>,
    /// What reports have gone on with, after the queue let them.
    held_mib: [AtomicU64; 2],
}

impl Projection {
    fn new() -> Arc<Self> {
        Arc::new(Self { queue: Arc::new(Queue::new(CAPACITY)), held_mib: Default::default() })
    }

    /// Gives how long it took.
    fn send(self: &Arc<Self>, report: Report) -> Job<Result<Duration, End>> {
        self.send_with(report, self.ticket(report))
    }

    fn ticket(&self, report: Report) -> Arc<Ticket> {
        Ticket::new(&self.queue, report.role, !report.has_effects)
    }

    fn send_with(
        self: &Arc<Self>,
        report: Report,
        ticket: Arc<Ticket>,
    ) -> Job<Result<Duration, End>> {
        let (this, sent) = (Arc::clone(self), Instant::now());
        let check = move || match report.mishap {
            Some((Mishap::Cancel, after)) if sent.elapsed() >= after => Err(End::Canceled),
            _ => Ok(()),
        };
        let patience = move || match report.mishap {
            Some((Mishap::LostClient, after)) => after.saturating_sub(sent.elapsed()),
            _ => 2 * HOUR,
        };
        spawn_blocking(move || {
            let mut run = Run::first(&ticket);
            loop {
                let [bytes, process_bytes, turnover_bytes] = [usize::MAX; 3];
                let account = Account::new(Allowance { bytes, process_bytes, turnover_bytes });
                let mut held = [0; 2];
                let work = || ticket.queued(|| this.run(report, &ticket, check, &mut held));
                let result = account.charge(work);
                this.hold(&mut held, [0; 2]);
                if !run.end() {
                    return result.map(|()| sent.elapsed());
                }
                assert!(!report.has_effects, "a report with effects was to run again");
                run = block_at_most(patience(), Run::next(&ticket, check)).ok_or(End::Lost)??;
            }
        })
    }

    fn run(
        &self,
        report: Report,
        ticket: &Ticket,
        check: impl Fn() -> Result<(), End>,
        held: &mut [u64; 2],
    ) -> Result<(), End> {
        for step in 1..=report.steps {
            let mib = report.mib.map(|mib| mib * step / report.steps);
            let _memory = book((mib[0] * MIB) as usize).unwrap();
            ticket.add_disk_bytes(mib[1] * MIB - ticket.progress().disk_bytes);
            ticket.advance(100_000, Instant::now(), &check)?;
            self.hold(held, if ticket.is_excused() { [0; 2] } else { mib });
            block_for(STEP);
        }
        ticket.absent(|| block_for(report.pause));
        Ok(())
    }

    fn hold(&self, held: &mut [u64; 2], mib: [u64; 2]) {
        for (kind, all) in self.held_mib.iter().enumerate() {
            all.fetch_sub(held[kind], SeqCst);
            let total = all.fetch_add(mib[kind], SeqCst) + mib[kind];
            assert!(total <= 1024, "reports hold {total} MiB of resource {kind}");
        }
        *held = mib;
    }
}

#[test]
fn any_crowd_ends_within_the_limits_and_only_effects_cause_a_refusal() {
    let mut restarts = 0;
    for seed in 0..60 {
        restarts += Simulated::run(seed, async {
            let (projection, mut sent) = (Projection::new(), Vec::new());
            let roles = Random.random_range(1..8);
            for _ in 0..30 {
                let size = |_| Random.random_range(0..=760) >> Random.random_range(0..4);
                let has_effects = seed % 2 == 0 && Random.random_bool(0.3);
                let report = Report {
                    role: Random.random_range(0..roles),
                    steps: Random.random_range(1..12),
                    mib: [(); 2].map(size),
                    has_effects,
                    pause: STEP * Random.random_range(0..30) * u32::from(!has_effects),
                    mishap: None,
                };
                sent.push((report, projection.send(report)));
                sleep(STEP * Random.random_range(0..2)).await;
            }
            for (report, job) in sent {
                let ended = timeout(Duration::from_secs(60), job).await;
                let result = ended.unwrap_or_else(|_| panic!("seed {seed}: {report:?} is stuck"));
                assert!(result.unwrap().is_ok() || report.has_effects, "seed {seed}: {report:?}");
            }
            let stats = projection.queue.stats();
            assert_eq!((stats.seated, stats.waiting), (0, 0));
            stats.restarts
        });
    }
    assert!(restarts > 0);
}

#[test]
fn any_order_of_cancels_lost_clients_locks_and_idle_cursors_gives_everything_back() {
    let mut ends = Vec::new();
    for seed in 0..60 {
        ends.extend(Simulated::run(seed, async {
            let (projection, mut jobs, mut tickets) = (Projection::new(), Vec::new(), Vec::new());
            for _ in 0..30 {
                let mishaps = [Mishap::Cancel, Mishap::LostClient, Mishap::Lock];
                let after = STEP * Random.random_range(0..400) / 10;
                let report = Report {
                    role: Random.random_range(0..3),
                    steps: Random.random_range(1..12),
                    mib: [(); 2]
                        .map(|()| Random.random_range(0..=760) >> Random.random_range(0..4)),
                    has_effects: Random.random_bool(0.2),
                    pause: STEP * Random.random_range(0..30),
                    mishap: mishaps.get(Random.random_range(0..4)).map(|&it| (it, after)),
                };
                let ticket = projection.ticket(report);
                jobs.push(projection.send_with(report, Arc::clone(&ticket)));
                // An idle cursor keeps its ticket for as long as it likes.
                tickets.push(Arc::clone(&ticket));
                if report.mishap == Some((Mishap::Lock, after)) {
                    spawn(async move {
                        sleep(after).await;
                        ticket.excuse();
                    });
                }
                sleep(STEP * Random.random_range(0..2)).await;
            }
            let mut ends = Vec::new();
            for job in jobs {
                let ended = timeout(Duration::from_secs(60), job).await;
                ends.extend(
                    ended.unwrap_or_else(|_| panic!("seed {seed} is stuck")).unwrap().err(),
                );
            }
            for ticket in &tickets {
                let stray = || ticket.advance::<End>(100_000, Instant::now(), || Ok(()));
                ticket.queued(stray).unwrap();
            }
            let left = Stats { restarts: 0, ..projection.queue.stats() };
            assert_eq!(left, Stats::default(), "seed {seed}");
            ends
        }));
    }
    assert!(ends.contains(&End::Canceled) && ends.contains(&End::Lost));
}

#[test]
fn a_waiting_report_goes_on_once_it_is_excused() {
    for has_effects in [false, true] {
        Simulated::run(1, async {
            let projection = Projection::new();
            let long = Report { steps: 400, mib: [0, 25], has_effects: true, ..Report::default() };
            let crowd: Vec<_> = (0..4).map(|_| projection.send(long)).collect();
            sleep(STEP * 100).await;
            let report = Report { steps: 5, mib: [0, 900], has_effects, ..Report::default() };
            let ticket = projection.ticket(report);
            let job = projection.send_with(report, Arc::clone(&ticket));
            sleep(STEP * 50).await;
            assert_eq!(projection.queue.stats().waiting, 1);
            ticket.excuse();
            assert_eq!(projection.queue.stats().waiting, 0);
            assert!(job.await.unwrap().unwrap() < STEP * 60);
            for job in crowd {
                job.await.unwrap().unwrap();
            }
        });
    }
}

#[test]
fn a_role_with_one_report_gets_as_much_of_the_cores_as_one_with_twenty() {
    Simulated::run(1, async {
        let (projection, long) = (Projection::new(), Report { steps: 300, ..Report::default() });
        let crowd: Vec<_> = (0..20).map(|_| projection.send(long)).collect();
        sleep(STEP * 50).await;
        let took = projection.send(Report { role: 1, ..long }).await.unwrap().unwrap();
        assert!(took < STEP * 330, "{took:?}");
        let mut longest = Duration::ZERO;
        for job in crowd {
            longest = longest.max(job.await.unwrap().unwrap());
        }
        assert!(longest > STEP * 300 * 9, "more than two ran at once: {longest:?}");
    });
}

#[test]
fn a_short_report_does_not_wait_for_its_roles_long_ones() {
    Simulated::run(1, async {
        let projection = Projection::new();
        let long = Report { steps: 200, mib: [0, 200], ..Report::default() };
        let crowd: Vec<_> = (0..8).map(|_| projection.send(long)).collect();
        sleep(STEP * 50).await;
        assert_eq!(projection.queue.stats().waiting, 4);
        let took = projection.send(Report { steps: 5, ..Report::default() }).await;
        assert!(took.unwrap().unwrap() < STEP * 30);
        for job in crowd {
            job.await.unwrap().unwrap();
        }
    });
}

#[test]
fn idle_cursors_keep_no_seat_and_nobody_waits_for_memory_that_they_cannot_give_up() {
    Simulated::run(1, async {
        let projection = Projection::new();
        let idle = Report {
            role: 0,
            steps: 1,
            mib: [20, 0],
            has_effects: true,
            pause: HOUR,
            mishap: None,
        };
        let cursors: Vec<_> = (0..20).map(|_| projection.send(idle)).collect();
        let sort = |mib| projection.send(Report { steps: 5, mib: [mib, 0], ..Report::default() });
        assert!(sort(300).await.unwrap().unwrap() < HOUR / 100);
        let refusal = timeout(HOUR / 100, sort(700)).await.unwrap().unwrap();
        assert!(matches!(refusal, Err(End::Stopped(Stop::Refused(..)))));
        for job in cursors {
            assert!(job.await.unwrap().unwrap() < HOUR + HOUR / 100);
        }
    });
}

#[test]
fn each_role_leaves_threads_for_the_next() {
    let queue = Arc::new(Queue::new(CAPACITY));
    let take = |role| Helpers::take(Ticket::new(&queue, role, true), 8, 32);
    let taken = [0, 0, 0, 1, 1, 2].map(take);
    assert_eq!(taken.each_ref().map(Helpers::count), [8, 8, 0, 8, 0, 4]);
    drop(taken);
    assert_eq!(take(2).count(), 8);
}

#[test]
fn the_disk_refuses_a_report_for_good_only_once_it_has_had_the_disk_alone() {
    Simulated::run(0, async {
        let queue = Arc::new(Queue::new(CAPACITY));
        let (large, small) = (Ticket::new(&queue, 0, true), Ticket::new(&queue, 1, true));
        let spill = async |ticket: &Arc<Ticket>, mib| {
            let ticket = Arc::clone(ticket);
            ticket.add_disk_bytes(mib * MIB);
            let step = move || ticket.queued(|| ticket.advance(100_000, Instant::now(), || Ok(())));
            spawn_blocking(step).await.unwrap()
        };
        let (first, beside) = (Run::first(&large), Run::first(&small));
        assert_eq!(spill(&small, 1).await, Ok(()));
        assert_eq!(spill(&large, 40).await, Ok(()));
        // The free space dips, so that twice what it held is all that there is.
        queue.set_disk_bytes(50 * MIB);
        large.was_crowded_out(Resource::Disk);
        assert!(first.end() && !beside.end());

        queue.set_disk_bytes(200 * MIB);
        let second = Run::next(&large, || Ok::<_, Stop>(())).await.unwrap();
        assert_eq!(spill(&large, 40).await, Ok(()));
        queue.set_disk_bytes(300 * MIB);
        let _beside = Run::first(&small);
        assert_eq!(spill(&small, 40).await, Err(Stop::Recalled));
        large.was_crowded_out(Resource::Disk);
        assert!(!second.end());
    });
}

#[test]
fn a_crowd_of_queries_become_reports_before_they_can_fill_the_memory() {
    Simulated::run(0, async {
        let queue = Arc::new(Queue::new(CAPACITY));
        for _ in 0..2 {
            let mut runs = Vec::new();
            for earlier in 0..200 {
                let ticket = Ticket::new(&queue, 0, true);
                runs.push(Run::first(&ticket));
                let step =
                    move || ticket.queued(|| ticket.advance(3000, Instant::now(), || Ok(())));
                // 64 of 8 MiB are half of the memory, and the role has four seats.
                let expected = if earlier < 64 + 4 { Ok(()) } else { Err(Stop::Recalled) };
                assert_eq!(spawn_blocking(step).await.unwrap(), expected, "after {earlier}");
            }
        }
    });
}
