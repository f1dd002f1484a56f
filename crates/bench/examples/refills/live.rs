//! Pharmacies refill prescriptions through SQL, one to a transaction, beside the auditors.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use daybook_bench::{Cell, Connection, Connector, Error, Type};
use rayon::prelude::*;

use crate::Result;
use crate::audit::{Auditor, Habit};
use crate::model::{Model, Refill, Rx};

pub const PATIENCE: Duration = Duration::from_secs(120);
/// Such a request has written nothing.
const SENT_AWAY: &str = "57P01";
const WRITING_THREADS: usize = 12;
const CONNECTIONS_A_THREAD: usize = 250;

#[derive(clap::Args)]
pub struct Arguments {
    url_file: PathBuf,
    model: PathBuf,
    /// A file with the most writes to make in a second. The run follows it, and ends when it says 0.
    rate_file: PathBuf,
    /// The URL's last host may fail: it gets no writes, and its auditors' errors are only counted.
    #[arg(long)]
    spare_last: bool,
}

pub struct Run {
    pub connector: Connector,
    /// See [`Model::earliest`].
    pub earliest: u64,
    /// The highest position that has been acknowledged.
    pub latest: AtomicU64,
    rate: AtomicU64,
    /// Any fails the run, but only at its end, so that its answers are still judged.
    sent_away: AtomicU64,
}

impl Run {
    pub fn is_over(&self) -> bool {
        self.rate.load(Relaxed) == 0
    }

    fn pharmacy(&self, host: usize) -> std::result::Result<Connection, Error> {
        let mut connection = self.connector.connect(host, PATIENCE)?;
        let sql = "UPDATE prescriptions SET fills = fills + 1 WHERE rx_id = $1";
        connection.prepare("refill", sql, &[Type::Text]).map(|()| connection)
    }

    /// Connects again to a host that has sent its client away, once it takes clients.
    fn return_to(&self, host: usize) -> std::result::Result<Connection, Error> {
        self.sent_away.fetch_add(1, Relaxed);
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.pharmacy(host) {
                Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(100)),
                outcome => return outcome,
            }
        }
    }

    /// Has all of its connections refill at once, round after round. Returns the acknowledgements,
    /// and how long each round took.
    fn refill(&self, connections: &mut [Connection]) -> Result<(Vec<Refill>, Vec<Duration>)> {
        let mut pharmacies = Vec::from_iter(connections.iter_mut().map(|it| (it, Rx(0))));
        let (mut acknowledged, mut rounds) = (Vec::new(), Vec::new());
        while let rate @ 1.. = self.rate.load(Relaxed) {
            let began = Instant::now();
            for (connection, rx) in &mut pharmacies {
                *rx = Rx::random();
                connection.queue_call("refill", &[Cell::Text(&rx.id())]);
                connection.queue_sync();
                connection.flush()?;
            }
            for (connection, rx) in &mut pharmacies {
                match connection.reply() {
                    Err(Error::Server(error)) if error.code == SENT_AWAY => {
                        **connection = self.return_to(connection.host)?;
                        continue;
                    }
                    reply => assert_eq!(reply?.affected, 1, "rows changed by one refill"),
                }
                acknowledged.push((*rx, connection.position().0));
                self.latest.fetch_max(connection.position().0, Relaxed);
            }
            rounds.push(began.elapsed());
            let gap = (WRITING_THREADS * CONNECTIONS_A_THREAD) as f64 / rate as f64;
            thread::sleep(Duration::from_secs_f64(gap).saturating_sub(began.elapsed()));
        }
        Ok((acknowledged, rounds))
    }
}

/// The median, the slowest 1% and the longest, in milliseconds.
pub fn waits(waits: &mut [Duration]) -> String {
    waits.sort();
    let at = |share| waits.get((waits.len().saturating_sub(1) as f64 * share) as usize);
    let ms = |share| at(share).map_or(0.0, |wait| wait.as_secs_f64() * 1000.0);
    format!("{:.1}/{:.1}/{:.1}", ms(0.5), ms(0.99), ms(1.0))
}

pub fn run(Arguments { url_file, model: path, rate_file, spare_last }: &Arguments) -> Result<()> {
    let connector = Connector::new(fs::read_to_string(url_file)?.parse()?)?;
    let (mut model, hosts) = (Model::open(path)?, connector.host_count());
    let sound_hosts = hosts - usize::from(*spare_last);
    let mut admin = connector.connect(0, PATIENCE)?;
    let latest = admin.query("SELECT position FROM daybook.applied", &[])?.integer()?.into();
    let rate = || fs::read_to_string(rate_file).ok()?.trim().parse::<u64>().ok();
    let first_rate = rate().ok_or("the rate's file must hold a number")?.into();
    let run = &Run {
        connector,
        earliest: model.earliest(),
        latest,
        rate: first_rate,
        sent_away: 0.into(),
    };

    let numbers = (0..WRITING_THREADS * CONNECTIONS_A_THREAD).into_par_iter();
    let connect = |number| Ok(run.pharmacy(number % sound_hosts)?);
    let mut pharmacies = numbers.map(connect).collect::<Result<Vec<_>>>()?;

    let started = Instant::now();
    let (written, mut auditors) = thread::scope(|scope| {
        let writers = pharmacies.chunks_mut(CONNECTIONS_A_THREAD);
        let writers: Vec<_> = writers.map(|own| scope.spawn(|| run.refill(own))).collect();
        let start = |host| {
            [Habit::Lookups, Habit::Scans, Habit::Cursor]
                .map(|habit| scope.spawn(move || Auditor::work(run, host, habit)))
        };
        let auditors: Vec<_> = (0..hosts).flat_map(start).collect();
        eprintln!("running");
        while !run.is_over() {
            thread::sleep(Duration::from_millis(50));
            let has_failed = writers.iter().any(|writer| writer.is_finished());
            has_failed.then_some(0).or_else(rate).inspect(|&rate| run.rate.store(rate, Relaxed));
        }
        let auditors = auditors.into_iter().map(|auditor| auditor.join().expect("none panics"));
        let writers = writers.into_iter().map(|writer| writer.join().expect("none panics"));
        (Vec::from_iter(writers), Vec::from_iter(auditors))
    });
    let (acknowledged, rounds): (Vec<_>, Vec<_>) = written.into_iter().collect::<Result<_>>()?;
    let acknowledged = acknowledged.concat();
    model.add(&acknowledged);
    model.save(path)?;
    println!(
        "{} refills in {:.0?}, to position {}; rounds of {CONNECTIONS_A_THREAD} took {}",
        acknowledged.len(),
        started.elapsed(),
        run.latest.load(Relaxed),
        waits(&mut rounds.concat()),
    );
    if auditors.iter_mut().map(|auditor| auditor.judge(&model)).sum::<usize>() > 0 {
        return Err("WRONG ANSWERS".into());
    }
    if let count @ 1.. = run.sent_away.load(Relaxed) {
        return Err(format!("{count} pharmacies were sent away").into());
    }
    let has_failed = auditors.iter().any(|it| it.host < sound_hosts && !it.errors.is_empty());
    if has_failed { Err("some questions failed".into()) } else { Ok(()) }
}
