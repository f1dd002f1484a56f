//! One thread's event loop. A request costs one write and one read.
//!
//! A request goes to whichever of the lane's connections has been idle longest. If none is idle it
//! waits, and that time counts.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use mio::{Events, Poll};

use super::alarm::{Alarm, WAKE};
use super::exchange::{Context, Job, Progress, Request};
use super::lines::{Line, Redialler, Routes};
use super::record::{Class, DELAY_SAMPLING, Outcome, Record, Sample};
use crate::cluster::{PATIENCE, Role};
use crate::error::Result;
use crate::load::sql::Statement;
use crate::load::{Arrivals, Flow, Micros, Plan, Position, Requests, Rows, SECOND};
use crate::pg::Connection;

const ROLES: [Role; 2] = [Role::Auditor, Role::Pharmacy];
/// Few enough that handling them all does not hold up requests that have fallen due.
const EVENTS_A_TURN: usize = 32;
const LONGEST_SLEEP: Micros = SECOND / 20;

/// One role's requests and free connections.
struct Pool {
    arrivals: Arrivals,
    /// Interrupted jobs, which go before new ones.
    retries: VecDeque<Job>,
    /// Invariant: exactly the lines with a connection and no job.
    idle: VecDeque<usize>,
    /// When `idle` last stopped being empty. Earlier waiting was the server's doing.
    available_since: Micros,
}

pub struct Lane<'a> {
    plan: &'a Plan,
    poll: Poll,
    alarm: Alarm,
    redialler: Redialler,
    lines: Vec<Line>,
    /// Indexed by [`Role`].
    pools: [Pool; 2],
    context: Context<'a>,
    scratch: Vec<u8>,
    start: Instant,
    /// Jobs begun and not finished.
    open_jobs: usize,
    jobs_begun: u64,
    reconnect_at: Option<Micros>,
}

impl<'a> Lane<'a> {
    pub fn new(
        plan: &'a Plan,
        number: u32,
        rows: &'a Rows,
        routes: Arc<Routes>,
        clients: Vec<(Line, Connection)>,
    ) -> Result<Self> {
        let pool = |flow, purpose| Pool {
            arrivals: Arrivals::new(plan, flow, number, purpose),
            retries: VecDeque::new(),
            idle: VecDeque::new(),
            available_since: 0,
        };
        let expected = |flow: &Flow| plan.share(flow.scheduled(), number);
        let dialect = routes.cluster.dialect;
        let poll = Poll::new()?;
        let mut lane = Self {
            plan,
            alarm: Alarm::new(&poll)?,
            redialler: Redialler::new(routes, &poll)?,
            poll,
            lines: Vec::new(),
            pools: [
                pool(&plan.load.writes, "write times"),
                pool(&plan.load.lookups, "lookup times"),
            ],
            context: Context {
                dialect,
                plan,
                rows,
                requests: Requests::new(plan, number),
                record: Record::expecting(
                    expected(&plan.load.writes),
                    expected(&plan.load.lookups),
                ),
                latest: plan.marks.position,
                write_sql: Statement::WRITES.map(|statement| statement.sql(dialect)),
            },
            scratch: vec![0; 64 * 1024],
            start: Instant::now(),
            open_jobs: 0,
            jobs_begun: 0,
            reconnect_at: plan.load.reconnect_at.map(|second| second * SECOND),
        };
        for (index, (line, connection)) in clients.into_iter().enumerate() {
            lane.lines.push(line);
            lane.adopt(index, connection, 0)?;
        }
        Ok(lane)
    }

    /// Runs the round. The connections stay open, so that closing them disturbs no other lane.
    pub fn run(&mut self, start: Instant, latest: &AtomicU64) -> Result<Record> {
        self.start = start;
        let deadline = self.plan.load.seconds() * SECOND + PATIENCE.as_micros() as Micros;
        let mut events = Events::with_capacity(EVENTS_A_TURN);
        loop {
            self.share_latest(latest);
            while let Some((index, connection)) = self.redialler.take_connected() {
                self.adopt(index, connection, self.now())?;
            }
            for role in ROLES {
                self.dispatch(role)?;
            }
            let now = self.now();
            if self.reconnect_at.take_if(|at| *at <= now).is_some() {
                self.retire_all()?;
            }
            let more = self.pools.iter().any(|pool| pool.arrivals.peek(now).is_some());
            if now > deadline || (!more && self.open_jobs == 0) {
                return Ok(self.conclude(now));
            }
            let until = self.next_send(now);
            // Only a lone machine may share its cores with the servers.
            let crowd = if self.plan.machines == 1 { self.open_jobs } else { 0 };
            self.alarm.wait(&mut self.poll, &mut events, now, until, crowd)?;
            for event in events.iter().filter(|event| event.token() != WAKE) {
                let index = event.token().0;
                if self.read(index, event.is_read_closed()).is_err() {
                    self.lose(index)?;
                }
            }
        }
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    fn share_latest(&mut self, shared: &AtomicU64) {
        let others = Position(shared.load(Ordering::Relaxed));
        if others < self.context.latest {
            shared.fetch_max(self.context.latest.0, Ordering::Relaxed);
        }
        self.context.latest = self.context.latest.max(others);
    }

    fn next_send(&self, now: Micros) -> Micros {
        let ready = self.pools.iter().filter(|pool| !pool.idle.is_empty());
        let times = ready.filter_map(|pool| {
            if pool.retries.is_empty() { pool.arrivals.peek(now) } else { Some(now) }
        });
        times.fold(now + LONGEST_SLEEP, Micros::min)
    }

    /// Sends what is due, as far as there are idle connections.
    fn dispatch(&mut self, role: Role) -> io::Result<()> {
        let now = self.now();
        while let Some(due) = self.pools[role as usize].arrivals.take_expired(now) {
            let class = if role == Role::Auditor { Class::Lookup } else { Class::Write };
            self.context.record.samples.push(Sample {
                due,
                wait: now - due,
                class,
                is_fresh: false,
                outcome: Outcome::Unsent,
                host: None,
            });
        }
        for _ in 0..EVENTS_A_TURN {
            let Some(&index) = self.pools[role as usize].idle.front() else { break };
            let Some(job) = self.next_job(role, now) else { break };
            self.pools[role as usize].idle.pop_front();
            self.lines[index].job = Some(job);
            if self.send(index, now).is_err() {
                self.lose(index)?;
            }
        }
        Ok(())
    }

    fn next_job(&mut self, role: Role, now: Micros) -> Option<Job> {
        let pool = &mut self.pools[role as usize];
        if let Some(job) = pool.retries.pop_front() {
            return Some(job);
        }
        let due = pool.arrivals.take_due(now)?;
        let sendable = due.max(pool.available_since);
        self.open_jobs += 1;
        self.jobs_begun += 1;
        if self.jobs_begun % DELAY_SAMPLING == 1 {
            let delay = self.now().saturating_sub(sendable);
            self.context.record.send_delays.push(delay);
        }
        let (request, class) = match role {
            Role::Auditor => (Request::Lookup(self.context.requests.question()), Class::Lookup),
            Role::Pharmacy => match self.context.requests.write() {
                (write, Some(busy)) => (Request::Write(write, busy.style), Class::BusyWrite),
                (write, None) => (Request::Write(write, self.plan.load.style), Class::Write),
            },
        };
        let job = Job::new(request, class, due, self.context.latest);
        Some(if self.plan.load.read_first { job.reading_first() } else { job })
    }

    fn send(&mut self, index: usize, now: Micros) -> io::Result<()> {
        let Line { connection: Some(connection), job: Some(job), inbox, .. } =
            &mut self.lines[index]
        else {
            unreachable!("link {index} was given a job without a connection");
        };
        job.send(connection, inbox, &mut self.context, now);
        connection.flush()
    }

    /// Handles a readable connection. An error means that it is lost.
    fn read(&mut self, index: usize, closed: bool) -> io::Result<()> {
        let line = &mut self.lines[index];
        let Some(connection) = &mut line.connection else { return Ok(()) };
        // A short read has emptied the socket, so no second read is needed to learn that.
        let drained = loop {
            match connection.fill(&mut self.scratch) {
                Ok(more) if more || closed => {}
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => break Err(error),
                _ => break Ok(()),
            }
        };
        let Some(job) = &mut line.job else { return drained };
        if !job.receive(connection, &mut line.inbox)? {
            return drained;
        }
        let now = self.start.elapsed().as_micros() as Micros;
        if job.advance(&mut line.inbox, connection.position(), &mut self.context, now)
            == Progress::Continues
        {
            return drained.and_then(|()| self.send(index, now));
        }
        line.job = None;
        self.open_jobs -= 1;
        drained?;
        if line.retiring {
            return self.hang_up(index);
        }
        self.release(index, now);
        Ok(())
    }

    fn adopt(&mut self, index: usize, connection: Connection, now: Micros) -> io::Result<()> {
        self.lines[index].attach(connection, &self.poll, index)?;
        self.release(index, now);
        Ok(())
    }

    fn release(&mut self, index: usize, now: Micros) {
        let pool = &mut self.pools[self.lines[index].role as usize];
        if pool.idle.is_empty() {
            pool.available_since = now;
        }
        pool.idle.push_back(index);
    }

    fn lose(&mut self, index: usize) -> io::Result<()> {
        let now = self.now();
        let line = &mut self.lines[index];
        self.context.record.connections_lost += 1;
        // Like a driver with `load_balance_hosts=random`, so a host's clients spread over the others.
        line.turn = rand::random::<u32>() as usize;
        if let Some(mut job) = line.job.take() {
            match job.interrupt(&mut self.context, now) {
                Progress::Continues => self.pools[line.role as usize].retries.push_back(job),
                Progress::Done => self.open_jobs -= 1,
            }
        }
        self.hang_up(index)
    }

    fn hang_up(&mut self, index: usize) -> io::Result<()> {
        let line = &mut self.lines[index];
        (line.connection, line.retiring) = (None, false);
        self.pools[line.role as usize].idle.retain(|idle| *idle != index);
        self.redialler.redial(index, line)
    }

    fn retire_all(&mut self) -> io::Result<()> {
        for index in 0..self.lines.len() {
            match &mut self.lines[index] {
                Line { job: Some(_), retiring, .. } => *retiring = true,
                Line { connection: Some(_), .. } => self.hang_up(index)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Fails whatever is still unanswered, and hands over the record.
    fn conclude(&mut self, now: Micros) -> Record {
        let context = &mut self.context;
        for mut job in self.lines.iter_mut().filter_map(|line| line.job.take()) {
            if job.interrupt(context, now) == Progress::Continues {
                job.finish(Outcome::Failed, context, now);
            }
        }
        for job in self.pools.iter_mut().flat_map(|pool| pool.retries.drain(..)) {
            job.finish(Outcome::Failed, context, now);
        }
        context.record.next_rx = context.requests.next_rx;
        context.record.next_serial = context.requests.next_serial.0;
        std::mem::take(&mut context.record)
    }
}
