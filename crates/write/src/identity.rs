//! Identity values, handed out without making the transactions that use them conflict.
//!
//! Each identity column has a counter key: how many values have been reserved. A projection
//! reserves a block in a small transaction of its own and serves it from memory. Blocks are of one
//! value while inserts are rare, so that ids have no gaps, and double while they run out quickly.
//! As with PostgreSQL's sequences, a value is never given twice and may be never given.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{Catalog, Column, Identity, spaces};
use daybook_format::{DecodeError, KeyRange, Label, Position, Space};
use daybook_projection::Transaction;
use daybook_runtime::{Instant, block_at_most, block_on};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value};
use parking_lot::Mutex;

use crate::{Deferred, Execution, keys};

/// A block that lasts less than this is followed by one of twice its size.
const QUICK: Duration = Duration::from_millis(100);
const LARGEST_BLOCK: u64 = 1 << 16;

/// The blocks that this process holds, by counter.
#[derive(Default)]
pub(crate) struct Reserves(Mutex<BTreeMap<Space, Arc<Block>>>);

#[derive(Default)]
struct Block {
    left: Mutex<Range<u64>>,
    /// When it was reserved, and its size. Whoever reserves the next holds this lock. It is fair, so
    /// sessions that took it for each value would wake one another for every row.
    reserved: tokio::sync::Mutex<Option<(Instant, u64)>>,
}

/// The values that one client transaction has drawn, so that running it again draws the same.
#[derive(Debug, Default)]
pub struct Drawn {
    draws: Mutex<Statements>,
    /// What its current run has left for the commit.
    pub deferred: Deferred,
    pub(crate) hidden_keys: HiddenKeys,
}

#[derive(Debug, Default)]
struct Statements {
    /// By counter and statement, since a later run may leave a statement out, or draw less in it.
    all: BTreeMap<(Space, u64), Draws>,
    /// The counts that the run itself has written, as of [`Drawn::note_own_counts`].
    own_counts: BTreeMap<Space, u64>,
    current: u64,
    is_brief: bool,
}

#[derive(Debug, Default)]
struct Draws {
    ordinals: Vec<u64>,
    used: usize,
    /// The end of the block that the last was drawn from.
    reserved: u64,
}

/// The keys that a run has given its new rows, each by its entry's key in an added primary key.
pub type HiddenKeys = BTreeMap<Vec<u8>, Vec<u8>>;

impl Drawn {
    /// For a run that must store rows where another did.
    pub fn with_hidden_keys(hidden_keys: HiddenKeys) -> Self {
        Self { hidden_keys, ..Self::default() }
    }

    pub fn has_drawn(&self, counter: Space) -> bool {
        self.draws.lock().all.range((counter, 0)..=(counter, u64::MAX)).next().is_some()
    }

    /// How far the current run knows a counter to have come. Its reservations commit by themselves,
    /// so its snapshot may lack them.
    pub fn reserved(&self, counter: Space) -> u64 {
        let draws = self.draws.lock();
        let own = draws.all.range((counter, 0)..=(counter, u64::MAX)).map(|(_, draws)| draws);
        let shared = own.filter(|draws| draws.used > 0).map(|draws| draws.reserved);
        shared.chain(draws.own_counts.get(&counter).copied()).max().unwrap_or(0)
    }

    /// Call before a statement that may ask for a sequence's state. A counter that the transaction
    /// has made is only among its writes. It goes by the transaction's `catalog`, since each restart
    /// leaves one more counter there that nothing can ask for.
    pub fn note_own_counts(&self, txn: &Transaction, catalog: &Catalog) -> Result<()> {
        let is_own = |counter: &Space| {
            txn.own_keys(&KeyRange::single(&key(*counter))).iter().any(|(_, is_live)| *is_live)
        };
        let tables = catalog.tables().take_while(|_| catalog.version() == Position::UNCOMMITTED);
        let identities = tables.flat_map(|table| &table.columns).filter_map(|it| it.identity);
        let counters = identities.map(|identity| identity.counter).filter(is_own);
        let counts = counters.map(|it| Ok((it, read(txn, it)?))).collect::<Result<_>>()?;
        self.draws.lock().own_counts = counts;
        Ok(())
    }

    /// Call before a statement runs. One that `is_brief` fails if it needs more than it has drawn.
    pub fn enter(&self, statement: u64, is_brief: bool) {
        let mut draws = self.draws.lock();
        (draws.current, draws.is_brief) = (statement, is_brief);
    }

    /// Call before each new run of the transaction.
    pub fn rewind(&self) {
        self.draws.lock().all.values_mut().for_each(|draws| draws.used = 0);
        self.deferred.reset();
    }
}

/// Counters that the running transaction made. Nobody else can see them yet, so it counts in them
/// directly.
#[derive(Default)]
pub(crate) struct OwnCounters(Vec<(Space, u64)>);

impl OwnCounters {
    /// Takes over counters that this has not drawn from.
    pub fn absorb(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// A column's next value. It may block, to reserve more.
    pub fn draw(
        &mut self,
        run: &Execution<'_>,
        catalog: &Catalog,
        column: &Column,
        identity: Identity,
    ) -> Result<Value> {
        let (least, greatest) = column.ty.integer_range().unwrap_or((i64::MIN, i64::MAX));
        let ordinal = match self.count(run.txn, catalog, identity.counter)? {
            Some(count) => std::mem::replace(count, *count + 1),
            None => {
                // A projection that stops loses its block, which must be little of a small type.
                let largest = (greatest / identity.increment / 1024).unsigned_abs();
                shared(run, catalog, identity.counter, largest.clamp(1, LARGEST_BLOCK))?
            }
        };
        let value = value_of(identity, ordinal).filter(|value| (least..=greatest).contains(value));
        value.map(Value::Int).ok_or_else(|| {
            let message = format!("column \"{}\" reached its maximum, {greatest}", column.name);
            SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message)
                .with_hint("Widen the column's type.")
        })
    }

    fn count(
        &mut self,
        txn: &Transaction,
        catalog: &Catalog,
        counter: Space,
    ) -> Result<Option<&mut u64>> {
        if catalog.version() == Position::UNCOMMITTED
            && !self.0.iter().any(|(known, _)| *known == counter)
            && txn.snapshot().get(&key(counter))?.is_none()
        {
            self.0.push((counter, read(txn, counter)?));
        }
        Ok(self.0.iter_mut().find(|(known, _)| *known == counter).map(|(_, count)| count))
    }

    pub fn save(&self, txn: &mut Transaction) -> Result<()> {
        self.0.iter().try_for_each(|&(counter, count)| write(txn, counter, count))
    }
}

fn value_of(identity: Identity, ordinal: u64) -> Option<i64> {
    let first = i128::from(identity.restart.unwrap_or(identity.start));
    (first + i128::from(ordinal) * i128::from(identity.increment)).try_into().ok()
}

/// The greatest value that has been reserved, or passed over by a restart. `own` is
/// [`Drawn::reserved`], for a reader that is a transaction's.
pub fn last_reserved(reader: &dyn Reader, identity: Identity, own: u64) -> Result<Option<i64>> {
    let is_made = reader.get(&key(identity.counter))?.is_some();
    Ok(match if is_made { read(reader, identity.counter)?.max(own) } else { own } {
        0 => identity.restart.and_then(|next| next.checked_sub(identity.increment)),
        count => value_of(identity, count - 1),
    })
}

fn shared(run: &Execution<'_>, catalog: &Catalog, counter: Space, largest: u64) -> Result<u64> {
    let mut drawn = run.drawn.draws.lock();
    let Statements { current, is_brief, .. } = *drawn;
    let draws = drawn.all.entry((counter, current)).or_default();
    if draws.used == draws.ordinals.len() {
        if is_brief {
            return Err(not_reserved("this run may not wait"));
        }
        let block = Arc::clone(run.writer.reserves.0.lock().entry(counter).or_default());
        let at_hand = block.left.lock().next();
        let ordinal = match at_hand {
            Some(ordinal) => ordinal,
            None => {
                let (left, started) = (run.waits.left(), Instant::now());
                let ordinal = block.refill(left, largest, |size, wait_limit| {
                    reserve(run, catalog, counter, size, wait_limit)
                })?;
                // Further reservations are work that grows with the rows, and not a wait.
                if draws.ordinals.is_empty() {
                    run.waits.lower_to(left.saturating_sub(started.elapsed()));
                }
                ordinal
            }
        };
        draws.ordinals.push(ordinal);
        draws.reserved = block.left.lock().end;
    }
    draws.used += 1;
    Ok(draws.ordinals[draws.used - 1])
}

impl Block {
    /// The next value, once this session or one ahead of it has reserved more.
    fn refill(
        &self,
        wait_limit: Duration,
        largest: u64,
        reserve: impl FnOnce(u64, Duration) -> Result<Range<u64>>,
    ) -> Result<u64> {
        let started = Instant::now();
        let mut reserved = block_at_most(wait_limit, self.reserved.lock())
            .ok_or_else(|| not_reserved("another session's reservation did not finish in time"))?;
        if let Some(ordinal) = self.left.lock().next() {
            return Ok(ordinal);
        }
        let size = match *reserved {
            Some((at, size)) if at.elapsed() < QUICK => size * 2,
            Some((at, size)) if at.elapsed() < 10 * QUICK => size,
            _ => 1,
        };
        let size = size.min(largest);
        let fresh = reserve(size, wait_limit.saturating_sub(started.elapsed()))?;
        *reserved = Some((Instant::now(), size));
        *self.left.lock() = fresh.start + 1..fresh.end;
        Ok(fresh.start)
    }
}

fn reserve(
    run: &Execution<'_>,
    catalog: &Catalog,
    counter: Space,
    size: u64,
    wait_limit: Duration,
) -> Result<Range<u64>> {
    let label = Label { actor: run.actor(catalog), ..Label::default() };
    let reserving = run.writer.transact(run.txn.position(), label, wait_limit, |txn| {
        let first = read(txn, counter)?;
        write(txn, counter, first + size).map(|()| first..first + size)
    });
    // Whatever became of the reservation, the client's own transaction has written nothing.
    let (block, _) = block_on(reserving).map_err(|error| match error.code {
        SqlState::STATEMENT_COMPLETION_UNKNOWN => not_reserved("the log did not answer in time"),
        _ => error,
    })?;
    Ok(block)
}

fn not_reserved(why: &str) -> SqlError {
    let message = format!("could not reserve identity values: {why}; nothing was written");
    SqlError::new(SqlState::WAIT_LIMIT, message)
}

pub(crate) fn create(txn: &mut Transaction, counter: Space) -> Result<()> {
    write(txn, counter, 0)
}

pub fn key(counter: Space) -> Vec<u8> {
    [spaces::IDENTITIES.prefix(), counter.prefix()].concat()
}

fn read(txn: &dyn Reader, counter: Space) -> Result<u64> {
    let count = txn.get(&key(counter))?.and_then(|found| found.value[..].try_into().ok());
    Ok(u64::from_be_bytes(count.ok_or(DecodeError::Invalid("identity counter"))?))
}

fn write(txn: &mut Transaction, counter: Space, count: u64) -> Result<()> {
    keys::set(txn, key(counter), Some(count.to_be_bytes().to_vec())).map(drop)
}
