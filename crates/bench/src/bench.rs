//! A sitting against one cluster: loads or reopens the tables, then runs and judges rounds.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use crate::args::Args;
use crate::audit::{self, Horizon, Judge, Ledger, Model, RxSet, Sweep};
use crate::cluster::Cluster;
use crate::engine::{Ack, Record, Team, Watched};
use crate::error::{Error, Result, code};
use crate::load::sql::Dialect;
use crate::load::{Flow, Load, Marks, Plan, Position, Question, Rows, Serial};
use crate::logins::{self, Password};
use crate::{policies, preload};

/// With fewer pharmacies than this to a thread, one thread's are often all busy while another's idle.
const CONNECTIONS_A_THREAD: u32 = 32;
/// What keeps a thread under a third busy, on a machine of the tool's own.
const REQUESTS_A_THREAD: u64 = 12_000;

pub struct Bench {
    pub cluster: Arc<Cluster>,
    pub rows: Rows,
    pub marks: Marks,
    ledger: Ledger,
    team: Team,
    threads: Option<u32>,
}

/// A round that has been run and judged.
pub struct Round {
    pub plan: Plan,
    pub record: Record,
    pub watched: Watched,
    pub started_at: SystemTime,
}

impl Bench {
    pub fn open(args: &Args, cluster: Arc<Cluster>, team: Team) -> Result<Self> {
        let folder = args.state_dir();
        let mut ledger = Ledger::new(folder.clone())?;
        let last_round = match cluster.persistently(Ledger::last_round) {
            Err(error) if error.code() == Some(code::NO_SUCH_TABLE) => None,
            result => Some(result?),
        };
        let marks = match last_round {
            Some(last) if !args.reload => ledger.restore(last)?,
            Some(_) => {
                preload::drop_tables(&cluster).and_then(|()| load(args, &cluster, &mut ledger))?
            }
            None => load(args, &cluster, &mut ledger)?,
        };
        let Marks { seed, preloaded, .. } = marks;
        if args.seed.is_some_and(|given| given != seed)
            || args.preload.is_some_and(|given| given != preloaded)
        {
            return Err(Error::Usage(format!(
                "the tables were loaded with --seed {seed} --preload {preloaded}; use those, or --reload"
            )));
        }
        eprintln!("the model is kept in {}", folder.display());
        preload::set_foreign_key(&cluster, args.careful)?;
        if args.logins {
            logins::create(&cluster, args.connections)?;
            policies::set(&cluster, args.policies.then_some(args.connections))?;
        }
        audit::await_catch_up(&cluster, cluster.persistently(|writer| cluster.position(writer))?)?;
        Ok(Self { cluster, rows: Rows::new(seed), marks, ledger, team, threads: args.threads })
    }

    pub fn round(&mut self, load: Load) -> Result<Round> {
        let plan = self.plan(load)?;
        let begin = || {
            self.cluster.persistently(|connection| self.ledger.begin_round(connection))?;
            eprintln!("running for up to {} s", plan.load.seconds());
            Ok(())
        };
        let (mut record, watched, started_at) =
            self.team.run(&self.cluster, &plan, &self.rows, begin)?;
        let highest = watched.horizon_asked.max(plan.marks.horizon_asked);
        audit::resolve_doubts(&self.cluster, &self.rows, highest, &mut record)?;
        record.wrong.merge(audit::shared_positions(&mut record.acks));

        let marks = &mut self.marks;
        (marks.next_rx, marks.next_serial) = (record.next_rx, Serial(record.next_serial));
        marks.horizon_asked = marks.horizon_asked.max(watched.horizon_asked);
        marks.horizon_confirmed =
            watched.moves.last().map_or(marks.horizon_confirmed, |step| step.horizon);
        let (model, swept) = self.close_round(&record, plan.load.careful)?;
        for &pharmacy in &watched.passwords_changed {
            let cluster = &*self.cluster;
            cluster.persistently(|admin| {
                logins::set_password(cluster, admin, pharmacy, Password::Usual)
            })?;
        }

        let at_most = &|read| plan.marks.horizon_for(read).min(highest);
        let horizon =
            Horizon { confirmed: plan.marks.horizon_confirmed, moves: &watched.moves, at_most };
        let certain_through =
            (self.cluster.dialect == Dialect::Postgres).then_some(plan.marks.position);
        let judge = Judge { model: &model, rows: &self.rows, horizon, certain_through };
        record.wrong.merge(judge.check(&record));
        record.merge(swept);
        Ok(Round { plan, record, watched, started_at })
    }

    /// Runs writes that do not go through the lanes, and returns what reading them back showed.
    pub fn side_round(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<Vec<Ack>>,
    ) -> Result<Record> {
        self.cluster.persistently(|connection| self.ledger.begin_round(connection))?;
        let record = Record { acks: write(self)?, ..Record::default() };
        Ok(self.close_round(&record, false)?.1)
    }

    /// Saves a round's writes, and reads some of them back.
    ///
    /// Returns the model of every prescription that was asked about, and what reading back showed.
    fn close_round(&mut self, record: &Record, careful: bool) -> Result<(Model, Record)> {
        let (cluster, rows) = (&*self.cluster, &self.rows);
        self.marks.position = cluster.persistently(|writer| cluster.position(writer))?;
        self.marks.rounds += 1;
        self.ledger.end_round(self.marks, &record.acks)?;

        let sample = audit::sample(&record.acks);
        let mut wanted = RxSet::default();
        wanted.extend(sample.iter().map(|ack| ack.write.rx));
        wanted.extend(record.doubts.iter().map(|doubt| doubt.write.rx));
        for answer in &record.answers {
            match answer.question {
                Question::Prescription(rx) | Question::History(rx) => wanted.extend([rx]),
                Question::Patient(rx) => wanted.extend(rows.same_patient(rx)),
            }
        }
        let mut model = Model::default();
        let mut wrong = model.add(&mut self.ledger.writes(|rx| wanted.contains(rx))?);
        let end = self.marks.position;
        if let Some(ack) = record.acks.iter().find(|ack| ack.position > end) {
            wrong.add(format!("the log ends at {end}, but {ack:?} was acknowledged"));
        }

        let hosts = audit::await_catch_up(cluster, end)?;
        let sweep = Sweep { cluster, rows, model: &model, marks: &self.marks, careful };
        let mut swept = sweep.run(&hosts, &sample)?;
        let horizon = Horizon { confirmed: Position(0), moves: &[], at_most: &|_| Position(0) };
        wrong.merge(Judge { model: &model, rows, horizon, certain_through: None }.check(&swept));
        swept.wrong.merge(wrong);
        Ok((model, swept))
    }

    fn plan(&self, load: Load) -> Result<Plan> {
        let machines = self.team.machines();
        let counts = [load.pharmacies, load.auditors];
        // Every lane needs a connection of each kind in use.
        let most = counts.into_iter().filter(|count| *count > 0).min().unwrap_or(0) / machines;
        if most == 0 {
            return Err(Error::Usage(format!(
                "{machines} load machines need at least that many connections"
            )));
        }
        let cores = std::thread::available_parallelism()?.get() as u32;
        let busiest = if load.pharmacies > 0 { load.pharmacies } else { load.auditors };
        // Alone, the tool may be sharing its machine with the servers. And fewer, busier threads
        // cost less for each request, which only a closed loop would be held back by.
        let spare = match (machines, &load.writes, &load.lookups) {
            (1, Flow::Open(_), Flow::Open(_)) => (cores + 2) / 5,
            (1, ..) => cores / 3,
            // More threads would divide the connections into smaller pools, which queue sooner.
            (_, Flow::Open(_), Flow::Open(_)) => {
                let rate: u64 =
                    [&load.writes, &load.lookups].into_iter().filter_map(Flow::peak).sum();
                cores.min((rate / u64::from(machines)).div_ceil(REQUESTS_A_THREAD) as u32)
            }
            _ => cores,
        };
        let automatic = spare.min(busiest / machines / CONNECTIONS_A_THREAD);
        let threads = self.threads.unwrap_or(automatic).clamp(1, most);
        Ok(Plan { id: self.ledger.next, load, marks: self.marks, machines, threads })
    }
}

fn load(args: &Args, cluster: &Cluster, ledger: &mut Ledger) -> Result<Marks> {
    let (seed, count) = (args.seed.unwrap_or(1), args.preload.unwrap_or(10_000_000));
    eprintln!("preloading {count} prescriptions");
    let started = Instant::now();
    let acks = preload::preload(cluster, &Rows::new(seed), count)?;
    eprintln!("preloaded in {:.1} s", started.elapsed().as_secs_f64());
    cluster.persistently(|connection| ledger.begin_round(connection))?;
    let marks =
        Marks::after_preload(seed, count, cluster.persistently(|writer| cluster.position(writer))?);
    ledger.end_round(marks, &acks)?;
    Ok(marks)
}
