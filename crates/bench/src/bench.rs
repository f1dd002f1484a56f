//! A sitting against one cluster: loads or reopens the tables, then runs and judges rounds.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use crate::args::Args;
use crate::audit::{self, Horizon, Judge, Ledger, Model};
use crate::cluster::Cluster;
use crate::engine::{Ack, Record, Team, Watched};
use crate::error::{Error, Result, code};
use crate::load::sql::Dialect;
use crate::load::{Flow, Load, Marks, Plan, Position, Rows, Serial};
use crate::preload;

/// With fewer pharmacies than this to a thread, one thread's are often all busy while another's idle.
const CONNECTIONS_A_THREAD: u32 = 32;

pub struct Bench {
    pub cluster: Arc<Cluster>,
    pub rows: Rows,
    pub marks: Marks,
    pub model: Model,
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
        let (model, marks) = match last_round {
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
        eprintln!("the model holds {} versions, and is kept in {}", model.len(), folder.display());
        audit::await_catch_up(&cluster, marks.position)?;
        Ok(Self {
            cluster,
            rows: Rows::new(seed),
            marks,
            model,
            ledger,
            team,
            threads: args.threads,
        })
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
        audit::resolve_doubts(&self.cluster, &self.rows, &mut record)?;
        record.wrong.merge(audit::shared_positions(&mut record.acks));

        let marks = &mut self.marks;
        (marks.next_rx, marks.next_serial) = (record.next_rx, Serial(record.next_serial));
        marks.horizon_asked = marks.horizon_asked.max(watched.horizon_asked);
        marks.horizon_confirmed =
            watched.moves.last().map_or(marks.horizon_confirmed, |step| step.horizon);
        let mut acks = std::mem::take(&mut record.acks);
        let swept = self.close_round(&mut acks)?;

        let highest = watched.horizon_asked.max(plan.marks.horizon_asked);
        let at_most = &|read| plan.marks.horizon_for(read).min(highest);
        let horizon =
            Horizon { confirmed: plan.marks.horizon_confirmed, moves: &watched.moves, at_most };
        let certain_through =
            (self.cluster.dialect == Dialect::Postgres).then_some(plan.marks.position);
        let judge = Judge { model: &self.model, rows: &self.rows, horizon, certain_through };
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
        let mut acks = write(self)?;
        self.close_round(&mut acks)
    }

    /// Takes a round's writes into the model and the ledger, and reads some of them back.
    fn close_round(&mut self, acks: &mut [Ack]) -> Result<Record> {
        let cluster = &*self.cluster;
        self.marks.position = cluster.persistently(|writer| cluster.position(writer))?;
        self.marks.rounds += 1;
        let mut wrong = self.model.add(acks);
        if let Some(ack) = acks.iter().find(|ack| ack.position > self.marks.position) {
            wrong.add(format!(
                "the log ends at {}, but {ack:?} was acknowledged",
                self.marks.position
            ));
        }
        self.ledger.end_round(self.marks, acks)?;

        let hosts = audit::await_catch_up(cluster, self.marks.position)?;
        let mut swept = audit::sweep(cluster, &hosts, &self.rows, &self.model, &self.marks, acks)?;
        let horizon = Horizon { confirmed: Position(0), moves: &[], at_most: &|_| Position(0) };
        wrong.merge(
            Judge { model: &self.model, rows: &self.rows, horizon, certain_through: None }
                .check(&swept),
        );
        swept.wrong.merge(wrong);
        Ok(swept)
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
            _ => cores,
        };
        let automatic = spare.min(busiest / machines / CONNECTIONS_A_THREAD);
        let threads = self.threads.unwrap_or(automatic).clamp(1, most);
        Ok(Plan { load, marks: self.marks, machines, threads })
    }
}

fn load(args: &Args, cluster: &Cluster, ledger: &mut Ledger) -> Result<(Model, Marks)> {
    let (seed, count) = (args.seed.unwrap_or(1), args.preload.unwrap_or(10_000_000));
    eprintln!("preloading {count} prescriptions");
    let started = Instant::now();
    let mut acks = preload::preload(cluster, &Rows::new(seed), count)?;
    eprintln!("preloaded in {:.1} s", started.elapsed().as_secs_f64());
    cluster.persistently(|connection| ledger.begin_round(connection))?;
    let marks =
        Marks::after_preload(seed, count, cluster.persistently(|writer| cluster.position(writer))?);
    let mut model = Model::default();
    // Each row is inserted once, so none of these can contradict another.
    model.add(&mut acks);
    ledger.end_round(marks, &acks)?;
    Ok((model, marks))
}
