//! The results of a sitting, printed as they come and saved at the end.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::Serialize;

use super::stalls::{Stall, Tenths};
use super::{Clients, Figures, HostWaits, Waits, plot};
use crate::args::{Args, Mode};
use crate::bench::{Bench, Round};
use crate::cluster::{Cluster, Role};
use crate::engine::{ErrorCount, Outcome, Wrong};
use crate::error::{Error, Result};
use crate::load::Load;
use crate::load::sql::Dialect;

const JSON_VERSION: u32 = 1;
/// The JSON has them all.
const STALLS_PRINTED: usize = 12;

const HEADINGS: &str = "                                writes a second         write wait, ms   lookups      lookup wait, ms     lag
                               offered    acked  median     p99 longest  a second  median     p99 longest      ms  limits";

/// A named span of a round's seconds, which gets a line in the table.
pub type Window<'a> = (&'a str, Range<u32>);

#[derive(Serialize)]
pub struct Line {
    pub name: String,
    #[serde(flatten)]
    pub figures: Figures,
    pub limits_missed: Vec<&'static str>,
}

/// Whether the tool itself kept up.
#[derive(Serialize)]
struct ToolCost {
    machines: u32,
    threads_a_machine: u32,
    user_micros_a_request: f64,
    system_micros_a_request: f64,
    send_delay: Waits,
}

#[derive(Serialize)]
struct Moment {
    second: f64,
    longest_write_ms: Option<f64>,
}

/// The clients of the hosts that are counted apart.
#[derive(Serialize)]
struct Apart {
    lines: Vec<Line>,
    timeline: Vec<Figures>,
}

#[derive(Serialize)]
pub struct RoundReport {
    started_unix_ms: u64,
    load: Load,
    pub lines: Vec<Line>,
    answers_checked: usize,
    wrong: Wrong,
    /// In the whole round, warm-up included, other than those counted apart.
    pub failed: usize,
    errors: BTreeMap<String, ErrorCount>,
    connections_lost: u64,
    hosts_down: Vec<String>,
    /// When each of those first failed its probe, and how.
    outages: Vec<String>,
    horizon_moves: usize,
    horizon_error: Option<String>,
    tool: ToolCost,
    hosts: Vec<HostWaits>,
    passwords_changed: usize,
    pub timeline: Vec<Figures>,
    write_tenths: Tenths,
    stalls: Vec<Stall>,
    moments: Vec<Moment>,
    apart: Option<Apart>,
}

/// A case timed one statement after another on a single connection.
#[derive(Serialize)]
pub struct Timing {
    pub name: String,
    #[serde(flatten)]
    pub waits: Waits,
}

#[derive(Serialize)]
pub struct Report {
    version: u32,
    mode: Mode,
    server: Dialect,
    tls: bool,
    reading_hosts: usize,
    seed: u64,
    preloaded: u32,
    /// What a search found.
    pub number: Option<u64>,
    rounds: Vec<RoundReport>,
    timings: Vec<Timing>,
    #[serde(skip)]
    args: Args,
    #[serde(skip)]
    host_names: Vec<String>,
}

impl Report {
    /// Fails now, not after the run, if the outputs cannot be written.
    pub fn new(args: &Args, cluster: &Cluster) -> Result<Self> {
        if let Some(folder) = &args.plots {
            fs::create_dir_all(folder).map_err(|error| Error::file(folder, error))?;
        }
        if let Some(path) = &args.json {
            fs::File::create(path).map_err(|error| Error::file(path, error))?;
        }
        Ok(Self {
            version: JSON_VERSION,
            mode: args.mode,
            server: cluster.dialect,
            tls: cluster.encrypted,
            reading_hosts: cluster.hosts(Role::Auditor).len(),
            seed: 0,
            preloaded: 0,
            number: None,
            rounds: Vec::new(),
            timings: Vec::new(),
            args: args.clone(),
            host_names: (0..cluster.host_count()).map(|host| cluster.host_name(host)).collect(),
        })
    }

    pub fn begin(&mut self, bench: &Bench) {
        (self.seed, self.preloaded) = (bench.marks.seed, bench.marks.preloaded);
        let Args { connections, auditors, zipf, .. } = self.args;
        let (server, tls) = (self.server, if self.tls { "TLS" } else { "no TLS" });
        println!(
            "{server:?}, {} reading hosts, {tls}; {} prescriptions preloaded; \
             {connections} writing connections, {auditors} auditors, exponent {zipf}\n\n{HEADINGS}",
            self.reading_hosts, self.preloaded,
        );
    }

    /// Prints and keeps a round. Fails if any of its answers was wrong.
    pub fn add(&mut self, round: Round, windows: &[Window<'_>]) -> Result<&RoundReport> {
        let report = RoundReport::new(round, windows, &self.args, &self.host_names);
        report.print(self.args.timeline);
        let verdict = verdict(&report.wrong);
        self.rounds.push(report);
        verdict.map(|()| &self.rounds[self.rounds.len() - 1])
    }

    /// Prints and keeps a timing. Fails if any of its answers was wrong.
    pub fn add_timing(&mut self, timing: Timing, wrong: &Wrong) -> Result<()> {
        let Waits { count, median_ms, longest_ms, .. } = timing.waits;
        println!(
            "{:<46} median {median_ms:.2} ms, longest {longest_ms:.2} ms, of {count}",
            timing.name
        );
        self.timings.push(timing);
        verdict(wrong)
    }

    pub fn finish(&self) -> Result<()> {
        let checked: usize = self.rounds.iter().map(|round| round.answers_checked).sum();
        let wrong: u64 = self.rounds.iter().map(|round| round.wrong.count).sum();
        println!("\n{checked} answers checked, {wrong} wrong");
        if let Some(last) = self.rounds.last() {
            let ToolCost { machines, threads_a_machine, send_delay, .. } = last.tool;
            println!(
                "the tool, last round: {:.1} us user and {:.1} us system CPU a request on {} threads; \
                 send delay p99 {:.2} ms, longest {:.2} ms",
                last.tool.user_micros_a_request,
                last.tool.system_micros_a_request,
                machines * threads_a_machine,
                send_delay.p99_ms,
                send_delay.longest_ms,
            );
        }
        if let Some(number) = self.number {
            println!("the number: {number} transactions a second");
        }
        if let Some(path) = &self.args.json {
            let json =
                serde_json::to_string_pretty(self).map_err(|error| Error::file(path, error))?;
            fs::write(path, json + "\n").map_err(|error| Error::file(path, error))?;
        }
        self.args.plots.as_ref().map_or(Ok(()), |folder| self.draw(folder))
    }

    fn draw(&self, folder: &Path) -> Result<()> {
        if let Some(last) = self.rounds.last() {
            plot::over_time(&folder.join("wait-over-time.svg"), &last.timeline)?;
            if let Some(apart) = &last.apart {
                plot::over_time(&folder.join("wait-over-time-apart.svg"), &apart.timeline)?;
            }
        }
        if self.mode == Mode::Main && self.rounds.len() > 1 {
            let lines = self.rounds.iter().flat_map(|round| &round.lines);
            plot::against_load(
                &folder.join("wait-against-load.svg"),
                lines.map(|line| &line.figures).collect(),
            )?;
        }
        Ok(())
    }
}

impl RoundReport {
    fn new(round: Round, windows: &[Window<'_>], args: &Args, host_names: &[String]) -> Self {
        let load = &round.plan.load;
        let usual =
            || round.record.samples.iter().filter(|sample| Clients::Usual.sent(load, sample));
        let failed = usual().filter(|sample| sample.outcome == Outcome::Failed).count();
        let down = round.watched.down.iter().filter(|it| !load.apart.contains(&it.host)).count();
        let line = |clients, (name, seconds): &Window<'_>| {
            let figures = Figures::over(&round, clients, seconds.clone());
            let mut limits_missed = figures.misses();
            limits_missed.extend((down > args.tolerate_down).then_some("hosts down"));
            limits_missed.extend(round.watched.horizon_error.is_some().then_some("horizon"));
            limits_missed.extend((round.record.wrong.count > 0).then_some("WRONG ANSWERS"));
            Line { name: (*name).into(), figures, limits_missed }
        };
        let figures = |clients| {
            let lines = windows.iter().map(|window| line(clients, window)).collect();
            (lines, Figures::timeline(&round, clients))
        };
        let (lines, timeline) = figures(Clients::Usual);
        let apart = (!load.apart.is_empty()).then(|| figures(Clients::Apart));
        let apart = apart.map(|(lines, timeline)| Apart { lines, timeline });
        let write_tenths = Tenths::of(usual());
        let started = round.started_at.duration_since(UNIX_EPOCH).unwrap_or_default();
        let moment = |at: &f64| {
            // No round lasts a day, and no Unix time of interest is less.
            let second = if *at > 86_400.0 { at - started.as_secs_f64() } else { *at };
            Moment { second, longest_write_ms: write_tenths.longest_near(second) }
        };
        let moments = args.at.iter().map(moment).collect();
        let Round { plan, record, watched, .. } = round;
        let sent =
            record.samples.iter().filter(|sample| sample.outcome != Outcome::Unsent).count().max(1);
        Self {
            started_unix_ms: started.as_millis() as u64,
            lines,
            answers_checked: record.answers.len(),
            wrong: record.wrong,
            failed,
            errors: record.errors,
            connections_lost: record.connections_lost,
            hosts_down: watched.down.iter().map(|it| host_names[it.host].clone()).collect(),
            outages: (watched.down.iter())
                .map(|it| format!("{} at {} ms: {}", host_names[it.host], it.at / 1000, it.error))
                .collect(),
            passwords_changed: watched.passwords_changed.len(),
            horizon_moves: watched.moves.len(),
            horizon_error: watched.horizon_error,
            tool: ToolCost {
                machines: plan.machines,
                threads_a_machine: plan.threads,
                user_micros_a_request: record.user_cpu_micros as f64 / sent as f64,
                system_micros_a_request: record.system_cpu_micros as f64 / sent as f64,
                send_delay: Waits::of(record.send_delays),
            },
            hosts: HostWaits::of(&record.samples),
            load: plan.load,
            timeline,
            stalls: write_tenths.stalls(),
            moments,
            write_tenths,
            apart,
        }
    }

    fn print(&self, timeline: bool) {
        for second in self.timeline.iter().filter(|_| timeline) {
            print_line(&format!("  second {}", second.from_second), second, &second.misses());
        }
        for Line { name, figures, limits_missed } in &self.lines {
            print_line(name, figures, limits_missed);
            if figures.busy_row_writes.count > 0 {
                print_waits("  its other writes", figures.writes);
            }
            print_waits("  its first reads", figures.first_reads);
        }
        for Line { figures, limits_missed, .. } in self.apart.iter().flat_map(|apart| &apart.lines)
        {
            print_line("  counted apart", figures, limits_missed);
        }
        for Moment { second, longest_write_ms } in &self.moments {
            let longest =
                longest_write_ms.map_or("none was due".into(), |ms| format!("{ms:.1} ms"));
            println!("  the longest write near second {second:.1}: {longest}");
        }
        for Stall { from_second, seconds, longest_ms } in self.stalls.iter().take(STALLS_PRINTED) {
            println!(
                "  writes over their limit from second {from_second:.1} (Unix time {:.1}) \
                 for {seconds:.1} s, longest {longest_ms:.0} ms",
                self.started_unix_ms as f64 / 1000.0 + from_second
            );
        }
        if self.stalls.len() > STALLS_PRINTED {
            println!("  and {} more times", self.stalls.len() - STALLS_PRINTED);
        }
        if self.load.password_changes_a_second > 0 {
            println!("  {} passwords were changed", self.passwords_changed);
        }
        if self.failed > 0 {
            println!("  {} requests failed", self.failed);
        }
        for (code, ErrorCount { count, example }) in &self.errors {
            println!("  {count} errors with SQLSTATE {code}, such as: {example}");
        }
        if self.connections_lost > 0 {
            println!("  {} connections were lost", self.connections_lost);
        }
        if !self.hosts_down.is_empty() {
            println!("  down for some of the time: {}", self.hosts_down.join(", "));
            self.outages.iter().for_each(|outage| println!("    {outage}"));
        }
        if let Some(error) = &self.horizon_error {
            println!("  the horizon did not move: {error}");
        }
        self.wrong.examples.iter().for_each(|example| println!("  WRONG: {example}"));
    }
}

fn print_waits(name: &str, Waits { count, median_ms, p99_ms, longest_ms, .. }: Waits) {
    if count > 0 {
        println!("{name:<47}{median_ms:>8.2}{p99_ms:>8.2}{longest_ms:>8.1}");
    }
}

fn print_line(name: &str, figures: &Figures, missed: &[&str]) {
    let waits = |waits: Waits| match waits {
        Waits { count: 0, .. } => format!("{0:>8}{0:>8}{0:>8}", "-"),
        Waits { median_ms, p99_ms, longest_ms, .. } => {
            format!("{median_ms:>8.2}{p99_ms:>8.2}{longest_ms:>8.1}")
        }
    };
    println!(
        "{name:<30}{:>8}{:>9.0}{}{:>10.0}{}{:>8.0}  {}",
        figures.offered_a_second.map_or("closed".into(), |rate| rate.to_string()),
        figures.acknowledged_a_second,
        waits(figures.chief_writes()),
        figures.lookups_a_second,
        waits(figures.lookups),
        figures.longest_lag_ms,
        if missed.is_empty() { "met".into() } else { format!("missed: {}", missed.join(", ")) },
    );
}

fn verdict(wrong: &Wrong) -> Result<()> {
    match wrong.examples.first() {
        Some(first) => Err(Error::WrongAnswers { count: wrong.count, first: first.clone() }),
        None => Ok(()),
    }
}
