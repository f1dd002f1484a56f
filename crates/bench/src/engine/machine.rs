//! One machine's share of a round: connect every lane, then run them together.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;
use std::{io, thread};

use nix::sys::resource::{Resource, UsageWho, getrlimit, getrusage, setrlimit};
use nix::sys::time::TimeValLike;
use rayon::prelude::*;

use super::lane::Lane;
use super::lines::{Line, Routes};
use super::record::Record;
use crate::cluster::{Cluster, Role};
use crate::error::{Error, Result};
use crate::load::{Plan, Rows};

/// Logins under way at once. Each takes six round trips, which may be long ones.
const DIALLERS: usize = 32;

pub struct Machine<'a> {
    lanes: Vec<Lane<'a>>,
}

impl<'a> Machine<'a> {
    /// Opens the connections of the `number`th machine, spread evenly over the hosts that are up.
    pub fn connect(
        cluster: &Arc<Cluster>,
        plan: &'a Plan,
        rows: &'a Rows,
        number: u32,
    ) -> Result<Self> {
        raise_file_limit((plan.load.pharmacies + plan.load.auditors).div_ceil(plan.machines))?;
        let readers = cluster.hosts(Role::Auditor);
        let routes = Arc::new(Routes {
            read_first: plan.load.read_first,
            cluster: cluster.clone(),
            writers: cluster.reachable(cluster.hosts(Role::Pharmacy))?,
            readers: cluster.reachable(&readers[..plan.load.read_hosts.min(readers.len())])?,
        });
        let diallers = rayon::ThreadPoolBuilder::new().num_threads(DIALLERS).build();
        let diallers = diallers.map_err(io::Error::other)?;
        let lane = |lane: u32| {
            // Consecutive turns, so that every lane reaches every host.
            let lines = |role, total: u32| {
                let first: u64 = (0..lane).map(|earlier| plan.share(total.into(), earlier)).sum();
                let own_login = plan.load.logins && role == Role::Pharmacy;
                (first..first + plan.share(total.into(), lane)).map(move |turn| {
                    Line::new(role, own_login.then_some(turn as u32), turn as usize)
                })
            };
            let lines: Vec<_> = lines(Role::Pharmacy, plan.load.pharmacies)
                .chain(lines(Role::Auditor, plan.load.auditors))
                .collect();
            let connect = |line: Line| {
                routes.connect(line.role, line.login, line.turn).map(|open| (line, open))
            };
            let clients =
                diallers.install(|| lines.into_par_iter().map(connect).collect::<Result<_>>())?;
            Lane::new(plan, lane, rows, routes.clone(), clients)
        };
        let numbers = number * plan.threads..(number + 1) * plan.threads;
        Ok(Self { lanes: numbers.map(lane).collect::<Result<_>>()? })
    }

    /// Runs the round. `latest` follows the highest position acknowledged.
    pub fn run(mut self, start: Instant, latest: &AtomicU64) -> Result<Record> {
        let before = cpu_micros()?;
        let records: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> = self
                .lanes
                .iter_mut()
                .map(|lane| scope.spawn(move || lane.run(start, latest)))
                .collect();
            threads.into_iter().map(|thread| thread.join().expect("a lane panicked")).collect()
        });
        let after = cpu_micros()?;
        let mut all = Record {
            user_cpu_micros: after.0 - before.0,
            system_cpu_micros: after.1 - before.1,
            ..Record::default()
        };
        for record in records {
            all.merge(record?);
        }
        Ok(all)
    }
}

/// The process's user and system time.
fn cpu_micros() -> io::Result<(u64, u64)> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok((usage.user_time().num_microseconds() as u64, usage.system_time().num_microseconds() as u64))
}

/// Makes room for `connections` sockets, since the usual soft limit is 1,024 files.
fn raise_file_limit(connections: u32) -> Result<()> {
    let needed = u64::from(connections) + 512;
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE).map_err(io::Error::from)?;
    if hard < needed {
        return Err(Error::Usage(format!(
            "{connections} connections need {needed} open files, but the hard limit is {hard}; \
             raise it, or use fewer --connections"
        )));
    }
    Ok(setrlimit(Resource::RLIMIT_NOFILE, soft.max(needed), hard).map_err(io::Error::from)?)
}
