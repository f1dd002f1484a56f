//! Transactions as small programs, which run both on a projection and on the model.

use std::time::Duration;

use daybook_format::{KeyRange, Position, Space, Step, key, row};
use daybook_projection::Lock;
use daybook_store::StoreError;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::check::Row;

pub const ROWS: Space = Space(10);
/// Keyed by group and then by claimant, like an index.
pub const CLAIMS: Space = Space(11);
/// Holds values that do not compress, and may be larger than a tiny message, block or file.
const DOCUMENTS: Space = Space(12);
const MAX_COUNT: i64 = 40;
/// Short enough for some holders to outstay it.
pub const ROW_LEASE: Duration = Duration::from_secs(2);

/// The output of a statement that fails. Its transaction must then write nothing.
pub const FAILED: i64 = i64::MIN;

/// What the client is shown.
pub type Outputs = Vec<i64>;

/// Keys with their values.
pub type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

pub trait Tables {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;
    fn scan(&mut self, range: &KeyRange) -> Result<Pairs, StoreError>;
    fn history(&mut self, range: &KeyRange) -> Result<Vec<Row>, StoreError>;
    /// `old` is what was just read there.
    fn write(
        &mut self,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<Vec<u8>>,
    ) -> Result<(), StoreError>;
    /// Runs a program under a savepoint, and rolls back to it.
    fn undoing(&mut self, program: &Program) -> Result<Outputs, StoreError>;

    /// A scan of which only the rows' counts are used.
    fn scan_counts(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        self.scan(range)
    }

    fn lock(&mut self, _: Lock) {}

    fn peek(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.get(key)
    }

    fn rebase(&mut self, key: &[u8], new: Vec<u8>, _: Vec<Step>) -> Result<(), StoreError> {
        self.write(key, None, Some(new))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Program(pub Vec<Statement>);

#[derive(Clone, Debug)]
pub enum Statement {
    Get(u32),
    /// `SELECT ... FOR UPDATE`, though it locks the row even if there is none.
    Lock {
        row: u32,
        may_wait: bool,
    },
    LockClaims,
    /// Fails if the row's count is odd.
    Require(u32),
    /// Shows the old count, and writes a whole new row.
    Put {
        row: u32,
        note: u32,
        open: bool,
    },
    /// The main job's update: `SET count = count + 1, note = $1 WHERE open`. It is rebasable.
    Bump {
        row: u32,
        note: u32,
    },
    /// Adds one row's count to another's.
    Add {
        from: u32,
        to: u32,
    },
    Delete(u32),
    /// Shows the counts of a few neighbouring rows.
    Scan(u32),
    /// Shows the positions of a row's retained versions.
    History(u32),
    Document {
        number: u32,
        bytes: usize,
    },
    /// Joins a group that has room, or else removes its first member. Phantoms would overfill it.
    Claim {
        group: u8,
        claimant: u32,
    },
    AdvanceHorizon(Position),
    ChangeSchema,
    Undone(Program),
}

pub fn row_key(row: u32) -> Vec<u8> {
    [ROWS.prefix(), row.to_be_bytes()].concat()
}

/// The count in a value of [`ROWS`].
pub fn count_of(value: &[u8]) -> i64 {
    Record::from(value).count
}

/// The note in a value of [`ROWS`].
pub fn note_of(value: &[u8]) -> i64 {
    Record::from(value).note
}

/// The value that [`Program::put`] writes.
pub fn value_with(note: u32) -> Vec<u8> {
    Record { count: 0, note: note.into(), open: true }.encode()
}

impl Program {
    pub fn put(row: u32, note: u32) -> Self {
        Self(vec![Statement::Put { row, note, open: true }])
    }

    pub fn draw(rng: &mut impl Rng, keys: u32) -> Self {
        let length = [1, 1, 1, 2, 2, 3, 8][rng.random_range(0..7)];
        Self((0..length).map(|_| Statement::draw(rng, keys)).collect())
    }

    pub fn locked_rows(&self) -> impl Iterator<Item = u32> {
        self.0.iter().filter_map(|statement| match statement {
            Statement::Lock { row, .. } => Some(*row),
            _ => None,
        })
    }

    pub fn run(&self, tables: &mut impl Tables) -> Result<Outputs, StoreError> {
        let mut outputs = Outputs::new();
        self.0.iter().try_for_each(|statement| statement.run(tables, &mut outputs))?;
        Ok(outputs)
    }
}

impl Statement {
    fn draw(rng: &mut impl Rng, keys: u32) -> Self {
        let (row, other, note) =
            (rng.random_range(0..keys), rng.random_range(0..keys), rng.random());
        match rng.random_range(0..200) {
            0..7 => Self::Get(row),
            7..10 => Self::Lock { row, may_wait: note % 4 != 0 },
            10 if note % 4 == 0 => Self::LockClaims,
            10..14 => Self::Require(row),
            14..19 => Self::Scan(row),
            19..24 => Self::History(row),
            24 => Self::Document { number: row % 2, bytes: rng.random_range(0..5000) },
            25..70 => Self::Put { row, note, open: rng.random_bool(0.8) },
            70..130 => Self::Bump { row, note },
            130..145 => Self::Add { from: row, to: other },
            145..165 => Self::Delete(row),
            165..190 => Self::Claim { group: (row % 4) as u8, claimant: note },
            190..199 => Self::Undone(Program(vec![Self::draw(rng, keys)])),
            _ => Self::ChangeSchema,
        }
    }

    fn run(&self, tables: &mut impl Tables, outputs: &mut Outputs) -> Result<(), StoreError> {
        let count =
            |value: &Option<Vec<u8>>| value.as_deref().map_or(-1, |v| Record::from(v).count);
        match *self {
            Self::Get(row) => outputs.push(count(&tables.get(&row_key(row))?)),
            Self::Lock { row, may_wait } => {
                tables.lock(Lock::row(&row_key(row), true, may_wait, ROW_LEASE));
                outputs.push(count(&tables.get(&row_key(row))?));
            }
            Self::LockClaims => tables.lock(Lock::space(CLAIMS, true, true, ROW_LEASE)),
            Self::Require(row) => {
                outputs.push(if count(&tables.get(&row_key(row))?) % 2 == 1 { FAILED } else { 0 })
            }
            Self::Put { row, note, open } => {
                let (key, new) = (row_key(row), Record { count: 0, note: note.into(), open });
                let old = tables.get(&key)?;
                outputs.push(count(&old));
                tables.write(&key, old.as_deref(), Some(new.encode()))?;
            }
            Self::Bump { row, note } => outputs.push(bump(tables, &row_key(row), note)?.into()),
            Self::Add { from, to } => {
                let amount = count(&tables.get(&row_key(from))?).max(0);
                if let Some(old) = tables.get(&row_key(to))? {
                    let mut new = Record::from(&old[..]);
                    new.count = (new.count + amount) % MAX_COUNT;
                    tables.write(&row_key(to), Some(&old), Some(new.encode()))?;
                }
            }
            Self::Delete(row) => {
                let old = tables.get(&row_key(row))?;
                outputs.push(count(&old));
                old.map_or(Ok(()), |old| tables.write(&row_key(row), Some(&old), None))?;
            }
            Self::Scan(first) => {
                let range = KeyRange { start: row_key(first), end: row_key(first + 3) };
                let is_watched = first.is_multiple_of(2);
                let rows =
                    if is_watched { tables.scan_counts(&range) } else { tables.scan(&range) };
                outputs.extend(rows?.iter().map(|row| count_of(&row.1)));
            }
            Self::History(row) => {
                let versions = tables.history(&KeyRange::single(&row_key(row)))?;
                outputs.extend(versions.iter().map(|version| version.position.get() as i64));
            }
            Self::Document { number, bytes } => {
                let key = [&DOCUMENTS.prefix()[..], &number.to_be_bytes()].concat();
                let mut text = vec![0; bytes];
                ChaCha8Rng::seed_from_u64(number.into()).fill_bytes(&mut text);
                let old = tables.get(&key)?;
                tables.write(&key, old.as_deref(), Some(text))?;
            }
            Self::Claim { group, claimant } => outputs.push(claim(tables, group, claimant)?),
            Self::AdvanceHorizon(to) => {
                let old = tables.get(key::HORIZON)?;
                if old.as_deref().and_then(key::horizon_from) < Some(to) {
                    tables.write(
                        key::HORIZON,
                        old.as_deref(),
                        Some(key::horizon_value(to).into()),
                    )?;
                }
            }
            Self::ChangeSchema => {
                let old = tables.get(key::SCHEMA)?;
                tables.write(key::SCHEMA, old.as_deref(), Some(Vec::new()))?;
            }
            Self::Undone(ref program) => outputs.extend(tables.undoing(program)?),
        }
        Ok(())
    }
}

fn bump(tables: &mut impl Tables, key: &[u8], note: u32) -> Result<bool, StoreError> {
    let old = tables.peek(key)?.as_deref().map(Record::from);
    let Some(old) = old.filter(|old| old.open && old.count < MAX_COUNT) else { return Ok(false) };
    let steps = vec![
        Step::Add { column: 0, delta: 1, min: 0, max: MAX_COUNT },
        Step::Set { column: 1 },
        Step::Expect { column: 2, cell: Some(vec![1]) },
    ];
    tables.rebase(
        key,
        Record { count: old.count + 1, note: note.into(), ..old }.encode(),
        steps,
    )?;
    Ok(true)
}

fn claim(tables: &mut impl Tables, group: u8, claimant: u32) -> Result<i64, StoreError> {
    let prefix = [&CLAIMS.prefix()[..], &[group]].concat();
    let members = tables.scan(&KeyRange::prefixed(&prefix))?;
    let key = [&prefix[..], &claimant.to_be_bytes()].concat();
    if members.len() >= 3 || members.iter().any(|(member, _)| *member == key) {
        tables.write(&members[0].0, Some(&members[0].1), None)?;
    } else {
        tables.write(&key, None, Some(Vec::new()))?;
    }
    Ok(members.len() as i64)
}

#[derive(Clone, Copy)]
struct Record {
    count: i64,
    note: i64,
    open: bool,
}

impl Record {
    fn encode(self) -> Vec<u8> {
        let mut value = Vec::new();
        for cell in [self.count, self.note, self.open.into()] {
            row::put_integer(&mut value, cell);
        }
        value
    }
}

impl From<&[u8]> for Record {
    fn from(value: &[u8]) -> Self {
        let mut cells = row::cells(value).filter_map(|cell| row::integer(cell.ok()??).ok());
        let mut next = || cells.next().expect("a record has three integers");
        Self { count: next(), note: next(), open: next() != 0 }
    }
}
