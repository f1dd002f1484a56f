//! Creating the tables and filling them with multi-row `INSERT`s from many connections.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use crate::cluster::{Cluster, is_transient};
use crate::engine::Ack;
use crate::error::{Error, Result, code};
use crate::load::sql::{self, Dialect, PRESCRIPTION_TYPES};
use crate::load::{Position, Prescription, Rows, Rx, Serial, Write, WriteKind};
use crate::pg::{Connection, Reply};

const BATCH_ROWS: u32 = 500;
const CONNECTIONS: usize = 24;
/// How many rows one connection may be ahead of another.
const MOST_AHEAD: u32 = 200 * BATCH_ROWS;

/// Deals out the rows at the pace of the slowest connection. Nothing else makes the log wait for a
/// projection on a slower link, and one that is seconds behind refuses to write.
struct Dealer {
    count: u32,
    next: AtomicU32,
    /// The first row of each connection's batch, or `u32::MAX` once it has ended.
    at: [AtomicU32; CONNECTIONS],
}

impl Dealer {
    fn deal(&self, turn: usize) -> Range<u32> {
        let first = self.next.fetch_add(BATCH_ROWS, Relaxed);
        self.at[turn].store(first, Relaxed);
        while self.at.iter().any(|other| other.load(Relaxed).saturating_add(MOST_AHEAD) < first) {
            thread::sleep(Duration::from_millis(2));
        }
        first..self.count.min(first + BATCH_ROWS)
    }
}

pub fn drop_tables(cluster: &Cluster) -> Result<()> {
    let mut admin = cluster.admin(0)?;
    let history = (cluster.dialect == Dialect::Postgres).then_some(sql::POSTGRES_DROP_HISTORY);
    history.into_iter().chain(sql::DROP_TABLES).try_for_each(|sql| admin.execute(sql).map(drop))
}

/// Gives `dispensings` its foreign key, or takes it away, unless that has been done.
pub fn set_foreign_key(cluster: &Cluster, wanted: bool) -> Result<()> {
    let sql = "SELECT count(*) FROM pg_constraint WHERE conname = 'dispensed_prescription'";
    cluster.persistently(|admin| {
        let present = match admin.query(sql, &[]) {
            // The `baseline` build has no catalog to ask, and no foreign keys.
            Err(error) if error.code() == Some(code::NO_SUCH_TABLE) => false,
            reply => reply?.integer()? > 0,
        };
        if wanted && !present {
            eprintln!("adding the foreign key, which reads every dispensing");
            admin.execute(sql::ADD_FOREIGN_KEY)?;
        } else if present && !wanted {
            admin.execute(sql::DROP_FOREIGN_KEY)?;
        }
        Ok(())
    })
}

/// Creates the tables, which must not exist, with prescriptions `0..count`.
pub fn preload(cluster: &Cluster, rows: &Rows, count: u32) -> Result<Vec<Ack>> {
    let mut admin = cluster.admin(0)?;
    sql::TABLES.iter().try_for_each(|sql| admin.execute(sql).map(drop))?;
    if cluster.dialect == Dialect::Postgres {
        admin.execute(sql::POSTGRES_BEFORE_PRELOAD)?;
    }
    let dealer = &Dealer { count, next: AtomicU32::new(0), at: Default::default() };
    let loaded: Result<Vec<_>> = thread::scope(|scope| {
        let load = |turn| {
            move || {
                let loaded = load_batches(cluster, rows, turn, dealer);
                dealer.at[turn].store(u32::MAX, Relaxed);
                // One failure stops the other connections too.
                loaded.inspect_err(|_| dealer.next.store(count, Relaxed))
            }
        };
        let threads: Vec<_> = (0..CONNECTIONS).map(|turn| scope.spawn(load(turn))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a loader panicked")).collect()
    });
    let batches = loaded?.into_iter().flatten();
    if cluster.dialect == Dialect::Postgres {
        sql::POSTGRES_HISTORY.iter().try_for_each(|sql| admin.execute(sql).map(drop))?;
    }
    Ok(batches
        .flat_map(|(batch, position)| batch.map(move |rx| prescribed(Rx(rx), position)))
        .collect())
}

fn load_batches(
    cluster: &Cluster,
    rows: &Rows,
    turn: usize,
    dealer: &Dealer,
) -> Result<Vec<(Range<u32>, Position)>> {
    let (mut kept, mut loaded) = (None, Vec::new());
    loop {
        let batch = dealer.deal(turn);
        if batch.is_empty() {
            return Ok(loaded);
        }
        let mut first_try = || {
            let (mut connection, prepared) = match kept.take() {
                Some(kept) => kept,
                None => (cluster.admin(turn)?, 0),
            };
            if prepared != batch.len() {
                prepare_batch(&mut connection, batch.len(), "")?;
            }
            insert_batch(&mut connection, rows, batch.clone())?;
            Ok(kept.insert((connection, batch.len())).0.position())
        };
        let position = match first_try() {
            Err(error) if is_transient(&error) => load_again(cluster, rows, &batch)?,
            outcome => outcome?,
        };
        loaded.push(match cluster.dialect {
            Dialect::Daybook => (batch, position),
            Dialect::Postgres => (batch, Position(1)),
        });
    }
}

/// Through any host that will, since a slow one sends its clients away. An earlier try may have committed.
fn load_again(cluster: &Cluster, rows: &Rows, batch: &Range<u32>) -> Result<Position> {
    let first = rows.prescription(Rx(batch.start), 0, Serial::ORIGINAL);
    cluster.persistently(|connection| {
        prepare_batch(connection, batch.len(), " ON CONFLICT DO NOTHING")?;
        let (sent, affected) =
            (batch.len() as u64, send_batch(connection, rows, batch.clone())?.affected);
        if ![0, sent].contains(&affected) {
            return Err(miscounted(sent, affected));
        }
        if cluster.dialect == Dialect::Postgres {
            return Ok(Position(1));
        }
        let sql = "SELECT _position FROM prescriptions WHERE rx_id = $1";
        Ok(Position(connection.query(sql, &first.cells()[..1])?.integer()?))
    })
}

/// Prepares what [`insert_batch`] runs for batches of `length` rows.
pub fn prepare_batch(connection: &mut Connection, length: usize, suffix: &str) -> Result<()> {
    let sql = sql::insert("prescriptions", length, PRESCRIPTION_TYPES.len()) + suffix;
    connection.prepare(&batch_name(length), &sql, &PRESCRIPTION_TYPES.repeat(length))
}

pub fn insert_batch(connection: &mut Connection, rows: &Rows, batch: Range<u32>) -> Result<Reply> {
    let (sent, reply) = (batch.len() as u64, send_batch(connection, rows, batch)?);
    if reply.affected != sent {
        return Err(miscounted(sent, reply.affected));
    }
    Ok(reply)
}

fn send_batch(connection: &mut Connection, rows: &Rows, batch: Range<u32>) -> Result<Reply> {
    let prescriptions: Vec<_> =
        batch.map(|rx| rows.prescription(Rx(rx), 0, Serial::ORIGINAL)).collect();
    let cells: Vec<_> = prescriptions.iter().flat_map(Prescription::cells).collect();
    connection.call(&batch_name(prescriptions.len()), &cells)
}

fn miscounted(sent: u64, affected: u64) -> Error {
    Error::Protocol(format!("an INSERT of {sent} rows reported {affected}"))
}

pub fn prescribed(rx: Rx, position: Position) -> Ack {
    Ack { write: Write { serial: Serial::ORIGINAL, rx, kind: WriteKind::Prescribe }, position }
}

fn batch_name(length: usize) -> String {
    format!("batch{length}")
}
