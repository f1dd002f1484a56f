//! Auditors, who ask one projection about the past. Their answers are judged afterwards, when
//! every acknowledgement is known.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use daybook_bench::{Cell, Connection, Error};
use rayon::prelude::*;

use crate::live::{PATIENCE, Run};
use crate::model::{Model, PRESCRIPTIONS, Row, Rx};

const BEFORE_HORIZON: &str = "YD002";
/// Half of all questions are about positions this near the horizon, on either side.
const NEAR: u64 = 1000;
const FETCHED_ROWS: u64 = 500;

#[derive(Clone, Copy, Debug)]
pub enum Habit {
    Lookups,
    /// Sums over the whole table.
    Scans,
    /// One cursor at the first horizon, read slowly for the whole run, while cleanup passes it.
    Cursor,
}

#[derive(Debug)]
struct Answer {
    prescriptions: Range<u64>,
    at: u64,
    sum: Row,
}

pub struct Auditor<'a> {
    run: &'a Run,
    pub host: usize,
    habit: Habit,
    answers: Vec<Answer>,
    waits: Vec<Duration>,
    /// Questions that were rightly refused, as from before the horizon.
    expired: u64,
    wrong: Vec<String>,
    pub errors: BTreeMap<String, u64>,
}

impl<'a> Auditor<'a> {
    /// Asks until the run ends, and connects again after each error.
    pub fn work(run: &'a Run, host: usize, habit: Habit) -> Self {
        let (answers, waits, wrong, errors) = Default::default();
        let mut it = Self { run, host, habit, answers, waits, expired: 0, wrong, errors };
        while !run.is_over() {
            let connection = run.connector.connect(host, PATIENCE);
            if let Err(error) = connection.and_then(|mut connection| it.ask(&mut connection)) {
                *it.errors.entry(error.to_string()).or_default() += 1;
                thread::sleep(Duration::from_millis(200));
            }
        }
        it
    }

    fn ask(&mut self, connection: &mut Connection) -> Result<(), Error> {
        let pause = match self.habit {
            Habit::Lookups => Duration::from_millis(1),
            Habit::Scans => Duration::from_millis(500),
            Habit::Cursor => return self.read_slowly(connection),
        };
        while !self.run.is_over() {
            self.ask_once(connection)?;
            thread::sleep(pause);
        }
        Ok(())
    }

    fn ask_once(&mut self, connection: &mut Connection) -> Result<(), Error> {
        let before = horizon(connection)?;
        let least = before.saturating_sub(NEAR).max(self.run.earliest);
        let most = if rand::random() { least + 2 * NEAR } else { self.run.latest.load(Relaxed) };
        let (at, rx, asked) = (rand::random_range(least..=most), Rx::random(), Instant::now());
        let cells = [Cell::Bigint(at as i64), Cell::Text(&rx.id())];
        let (prescriptions, sum) = if let Habit::Lookups = self.habit {
            let sql =
                "SELECT fills, _position FROM prescriptions AS OF POSITION $1 WHERE rx_id = $2";
            (rx.0..rx.0 + 1, sum(connection, sql, &cells))
        } else {
            let sql = "SELECT sum(fills)::bigint, sum(_position)::bigint \
                       FROM prescriptions AS OF POSITION $1";
            (0..PRESCRIPTIONS, sum(connection, sql, &cells[..1]))
        };
        match sum {
            Ok(_) if at < before => self.wrong.push(format!("{at} is before the horizon {before}")),
            Ok(sum) => self.note(Answer { prescriptions, at, sum }, asked),
            Err(Error::Server(error)) if error.code == BEFORE_HORIZON => {
                self.expired += 1;
                self.wrong.extend((at >= horizon(connection)?).then_some(error.message));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn read_slowly(&mut self, connection: &mut Connection) -> Result<(), Error> {
        let at = horizon(connection)?.max(self.run.earliest);
        connection.execute(&format!(
            "BEGIN; DECLARE old CURSOR FOR \
             SELECT fills, _position FROM prescriptions AS OF POSITION {at} ORDER BY rx_id"
        ))?;
        for first in (0..PRESCRIPTIONS).step_by(FETCHED_ROWS as usize) {
            let asked = Instant::now();
            let sum = sum(connection, &format!("FETCH {FETCHED_ROWS} FROM old"), &[])?;
            self.note(Answer { prescriptions: first..first + FETCHED_ROWS, at, sum }, asked);
            if !self.run.is_over() {
                thread::sleep(Duration::from_millis(500));
            }
        }
        connection.execute("COMMIT").map(drop)
    }

    fn note(&mut self, answer: Answer, asked: Instant) {
        self.waits.push(asked.elapsed());
        self.answers.push(answer);
    }

    /// Prints its line, and returns how many answers were wrong.
    pub fn judge(&mut self, model: &Model) -> usize {
        self.wrong.par_extend(self.answers.par_iter().filter_map(|answer| {
            let rows = answer.prescriptions.clone().map(|rx| model.row(Rx(rx), answer.at));
            let expected: Row = rows.sum();
            (answer.sum != expected).then(|| format!("{answer:?} should have {expected:?}"))
        }));
        let Self { host, habit, expired, wrong, errors, .. } = self;
        println!(
            "proj{} {habit:?}: {} wrong {}/{} expired {expired} errors {}",
            *host + 1,
            crate::live::waits(&mut self.waits),
            wrong.len(),
            self.answers.len(),
            errors.values().sum::<u64>(),
        );
        wrong.iter().chain(errors.keys()).take(3).for_each(|problem| eprintln!("  {problem}"));
        wrong.len()
    }
}

fn horizon(connection: &mut Connection) -> Result<u64, Error> {
    connection.query("SELECT daybook.horizon()", &[])?.integer()
}

/// Adds up rows of two `BIGINT`s.
fn sum(connection: &mut Connection, sql: &str, cells: &[Cell<'_>]) -> Result<Row, Error> {
    let cell = |row: &[u8], at| u64::from_be_bytes(row[at..at + 8].try_into().expect("it has 8"));
    let parse = |row: &[u8]| Row { fills: cell(row, 4), position: cell(row, 16) };
    Ok(connection.query(sql, cells)?.rows.iter().map(|row| parse(row.buffer())).sum())
}
