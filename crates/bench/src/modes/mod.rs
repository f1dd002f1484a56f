//! The modes: which rounds each one runs, and which spans of them it reports.

mod search;
mod width;

use crate::args::{Args, Mode};
use crate::bench::Bench;
use crate::cluster::Role;
use crate::error::{Error, Result};
use crate::load::{Busy, Flow, Load, Phase, Style, WriteKind};
use crate::output::{Report, Window};

const QUERIES_AN_AUDITOR: u64 = 50;
const PEAK_RATE: u64 = 25_000;
/// The longest that a mode spends building up history.
const BUILDING_SECONDS: u32 = 1200;

struct Sitting<'a> {
    args: &'a Args,
    bench: &'a mut Bench,
    report: &'a mut Report,
    /// Requests that failed, other than in a search.
    failed: u64,
}

pub fn run(args: &Args, bench: &mut Bench, report: &mut Report) -> Result<()> {
    let mut sitting = Sitting { args, bench, report, failed: 0 };
    match args.mode {
        Mode::Main if args.rate.is_some() => {
            sitting.measure("fixed rate", sitting.steady(args.rate, args.seconds()))
        }
        Mode::Main => sitting.search(),
        Mode::BusyRow => sitting.busy_row(),
        Mode::Jump => sitting.jump(),
        Mode::Lookups => sitting.lookups(),
        Mode::Overload => sitting.overload(),
        Mode::Width => sitting.width(),
    }?;
    if sitting.failed > 0 { Err(Error::RequestsFailed(sitting.failed)) } else { Ok(()) }
}

impl Sitting<'_> {
    /// The main job's load, with these writes.
    fn load(&self, writes: Flow) -> Load {
        let args = self.args;
        Load {
            lookups: Flow::steady(Some(self.lookup_rate()), writes.seconds()),
            writes,
            pharmacies: args.connections,
            auditors: args.auditors,
            read_hosts: self.bench.cluster.hosts(Role::Auditor).len(),
            zipf: args.zipf,
            style: args.style,
            careful: args.careful,
            read_first: args.read_first,
            logins: args.logins,
            password_changes_a_second: args.password_changes.unwrap_or(args.logins.into()),
            apart: args.apart(),
            busy: None,
            audit_busy_row: false,
            single_lookups: false,
            move_horizon: !args.fixed_horizon,
            reconnect_at: args.reconnect_at.map(|second| args.warmup + second),
        }
    }

    fn lookup_rate(&self) -> u64 {
        u64::from(self.args.auditors) * QUERIES_AN_AUDITOR
    }

    fn steady(&self, rate: Option<u64>, seconds: u32) -> Load {
        self.load(Flow::steady(rate, self.args.warmup + seconds))
    }

    /// `requests` writes as fast as they go, with no auditors.
    fn building(&self, requests: u64) -> Load {
        let load = self.load(Flow::Closed { seconds: BUILDING_SECONDS, requests });
        Load { lookups: Flow::NONE, auditors: 0, move_horizon: false, ..load }
    }

    /// Single lookups as fast as they go, with no writers.
    fn only_lookups(&self) -> Load {
        let lookups = Flow::steady(None, self.args.warmup + self.args.seconds());
        Load {
            lookups,
            pharmacies: 0,
            single_lookups: true,
            move_horizon: false,
            ..self.load(Flow::NONE)
        }
    }

    /// Runs a round and reports it as one line, leaving out the warm-up.
    fn measure(&mut self, name: &str, load: Load) -> Result<()> {
        let warmup = if load.writes.is_bounded() { 0 } else { self.args.warmup };
        let window = (name, warmup..load.seconds());
        self.measure_windows(load, &[window])
    }

    fn measure_windows(&mut self, load: Load, windows: &[Window<'_>]) -> Result<()> {
        self.failed += self.report.add(self.bench.round(load)?, windows)?.failed as u64;
        Ok(())
    }

    fn busy_row(&mut self) -> Result<()> {
        let share = self.args.busy_share.unwrap_or(1.0);
        for (name, kind, style) in [
            ("one row, alone", WriteKind::Bump, self.args.style),
            ("in BEGIN, pipelined", WriteKind::Dispense, Style::Block),
            ("in BEGIN, four round trips", WriteKind::Dispense, Style::RoundTrips),
        ] {
            // An auditor who drew the busy row's history would fetch every version of it.
            let load =
                Load { single_lookups: true, ..self.steady(self.args.rate, self.args.seconds()) };
            self.measure(name, Load { busy: Some(Busy { share, kind, style }), ..load })?;
        }
        Ok(())
    }

    fn jump(&mut self) -> Result<()> {
        const IDLE: u32 = 10;
        let seconds = self.args.seconds();
        let jump =
            |rate| Flow::Open(vec![Phase { rate: 0, seconds: IDLE }, Phase { rate, seconds }]);
        let writes = jump(self.args.rate.unwrap_or(PEAK_RATE));
        let load = Load { lookups: jump(self.lookup_rate()), ..self.load(writes) };
        self.measure_windows(
            load,
            &[("first second", IDLE..IDLE + 1), ("whole jump", IDLE..IDLE + seconds)],
        )
    }

    fn lookups(&mut self) -> Result<()> {
        let hosts = self.bench.cluster.hosts(Role::Auditor).len();
        let counts =
            if self.args.projections.is_empty() { &[hosts][..] } else { &self.args.projections };
        if counts.iter().any(|count| !(1..=hosts).contains(count)) {
            return Err(Error::Usage(format!("--projections must be from 1 to {hosts}")));
        }
        if self.bench.marks.rounds == 0 {
            self.measure(
                "making some history",
                self.building(u64::from(self.bench.marks.preloaded).min(1_000_000)),
            )?;
        }
        for &read_hosts in counts {
            let auditors = self.args.auditors * read_hosts as u32;
            self.measure(
                &format!("lookups on {read_hosts}"),
                Load { read_hosts, auditors, ..self.only_lookups() },
            )?;
        }
        Ok(())
    }

    fn overload(&mut self) -> Result<()> {
        let limit = self.args.rate.expect("the arguments were validated");
        let (start, seconds) = (self.args.warmup, self.args.seconds());
        let phases = [(limit, start + seconds), (2 * limit, seconds), (limit.div_ceil(2), seconds)];
        let load =
            self.load(Flow::Open(phases.map(|(rate, seconds)| Phase { rate, seconds }).into()));
        let [doubled, halved, end] = [1, 2, 3].map(|phases| start + phases * seconds);
        self.measure_windows(
            load,
            &[
                ("at the limit", start..doubled),
                ("at twice the limit", doubled..halved),
                ("at half, last seconds", halved + seconds / 2..end),
            ],
        )
    }
}
