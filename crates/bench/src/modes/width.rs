//! Cases outside the main job's shape, to find where performance falls off.

use std::time::Instant;

use super::Sitting;
use crate::engine::Wrong;
use crate::error::Result;
use crate::load::sql::{self, Dialect};
use crate::load::{Busy, Load, Micros, Position, Rx, Style, WriteKind};
use crate::output::{Timing, Waits};
use crate::pg::{Cell, first_cell};
use crate::preload::{insert_batch, prepare_batch, prescribed};

const DEFAULT_RATE: u64 = 10_000;
const AVERAGE_RATE: u64 = 27;
const REPEATS: u32 = 100;
const BULK_ROWS: u32 = 1000;
const BIG_ROW_BYTES: usize = 100_000;
/// Of the keys that the scans cover, one in each batch stays.
const DELETED_BATCHES: i64 = 200;
const DELETED_BATCH_ROWS: i64 = 1000;

#[derive(Default)]
struct Stopwatch(Vec<Micros>);

impl Stopwatch {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = work();
        self.0.push(started.elapsed().as_micros() as Micros);
        result
    }

    fn named(self, name: &str) -> Timing {
        Timing { name: name.into(), waits: Waits::of(self.0) }
    }
}

impl Sitting<'_> {
    pub(super) fn width(&mut self) -> Result<()> {
        let (rate, seconds) = (self.args.rate.unwrap_or(DEFAULT_RATE), self.args.seconds());
        self.measure("27 writes a second", self.steady(Some(AVERAGE_RATE), seconds))?;
        for (name, style) in [
            ("prepared and pipelined", Style::Pipelined),
            ("unprepared", Style::Unprepared),
            ("a round trip a statement", Style::RoundTrips),
        ] {
            self.measure(name, Load { style, ..self.steady(Some(rate), seconds) })?;
        }
        self.many_versions()?;
        self.bulk_transactions()?;
        // Each sitting has its own range of the scratch table.
        let first_id = (self.bench.marks.rounds as i64) << 32;
        self.big_rows(first_id)?;
        self.deleted_keys(first_id + i64::from(REPEATS))
    }

    fn many_versions(&mut self) -> Result<()> {
        let versions = self.args.versions.unwrap_or(1_000_000);
        let busy = Some(Busy { share: 1.0, kind: WriteKind::Bump, style: Style::Pipelined });
        self.measure(
            &format!("{versions} versions of one key"),
            Load { busy, ..self.building(versions) },
        )?;
        let auditors = self.args.auditors.max(1);
        self.measure(
            "lookups of that key",
            Load { audit_busy_row: true, auditors, ..self.only_lookups() },
        )
    }

    fn bulk_transactions(&mut self) -> Result<()> {
        let mut watch = Stopwatch::default();
        let swept = self.bench.side_round(|bench| {
            let postgres = bench.cluster.dialect == Dialect::Postgres;
            let mut writer = bench.cluster.admin(0)?;
            prepare_batch(
                &mut writer,
                BULK_ROWS as usize,
                if postgres { sql::POSTGRES_RETURNING } else { "" },
            )?;
            let mut acks = Vec::new();
            for _ in 0..REPEATS {
                let batch = bench.marks.next_rx..bench.marks.next_rx + BULK_ROWS;
                bench.marks.next_rx = batch.end;
                let reply = watch.time(|| insert_batch(&mut writer, &bench.rows, batch.clone()))?;
                let positions = if postgres {
                    reply.integers()?
                } else {
                    vec![writer.position().0; batch.len()]
                };
                acks.extend(
                    batch
                        .zip(positions)
                        .map(|(rx, position)| prescribed(Rx(rx), Position(position))),
                );
            }
            Ok(acks)
        })?;
        self.report.add_timing(watch.named("a transaction of 1,000 rows"), &swept.wrong)
    }

    fn big_rows(&mut self, first_id: i64) -> Result<()> {
        let mut connection = self.bench.cluster.admin(0)?;
        let (mut writes, mut reads, mut wrong) =
            (Stopwatch::default(), Stopwatch::default(), Wrong::default());
        for id in first_id..first_id + i64::from(REPEATS) {
            let body = self.bench.rows.prose(id as u64, BIG_ROW_BYTES);
            let cells = [Cell::Bigint(id), Cell::Text(&body)];
            writes
                .time(|| connection.query("INSERT INTO bench_scratch VALUES ($1, $2)", &cells))?;
            let reply = reads.time(|| {
                connection.query("SELECT body FROM bench_scratch WHERE id = $1", &cells[..1])
            })?;
            if !reply
                .rows
                .iter()
                .map(|row| first_cell(row.buffer()))
                .eq([Some((body.as_bytes(), &[][..]))])
            {
                wrong.add(format!("row {id} of bench_scratch did not read back as it was written"));
            }
        }
        self.report.add_timing(writes.named("writing a 100 kB row"), &Wrong::default())?;
        self.report.add_timing(reads.named("reading it"), &wrong)
    }

    fn deleted_keys(&mut self, first_id: i64) -> Result<()> {
        let mut connection = self.bench.cluster.admin(0)?;
        let survivors: Vec<_> =
            (0..DELETED_BATCHES).map(|batch| first_id + batch * DELETED_BATCH_ROWS).collect();
        let insert = sql::insert("bench_scratch", DELETED_BATCH_ROWS as usize, 2);
        let mut deletes = Stopwatch::default();
        for &first in &survivors {
            let ids = first..first + DELETED_BATCH_ROWS;
            let bounds = [ids.start, ids.end].map(Cell::Bigint);
            let cells: Vec<_> =
                ids.flat_map(|id| [Cell::Bigint(id), Cell::Text("brief")]).collect();
            connection.query(&insert, &cells)?;
            deletes.time(|| {
                connection.query("DELETE FROM bench_scratch WHERE id > $1 AND id < $2", &bounds)
            })?;
        }
        let (mut scans, mut wrong) = (Stopwatch::default(), Wrong::default());
        for _ in 0..REPEATS {
            let sql = "SELECT id FROM bench_scratch WHERE id >= $1 ORDER BY id";
            let found =
                scans.time(|| connection.query(sql, &[Cell::Bigint(first_id)]))?.integers()?;
            if !found.iter().map(|id| *id as i64).eq(survivors.iter().copied()) {
                wrong.add(format!(
                    "a scan found {} rows, not the {DELETED_BATCHES} left undeleted",
                    found.len()
                ));
            }
        }
        self.report.add_timing(deletes.named("deleting 999 rows"), &Wrong::default())?;
        self.report.add_timing(scans.named("scanning 200 rows among 199,800 deleted"), &wrong)
    }
}
