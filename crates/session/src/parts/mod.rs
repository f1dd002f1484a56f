//! Work that is done in parts: one statement, run on one range of its driver's keys after another.
//!
//! Each part reads the work's [`Progress`] and writes it anew, in the transaction that changes its
//! rows. So of two parts that start from one key, only one can commit.

mod progress;
mod stranded;

use daybook_format::{KeyRange, Space};
use daybook_lock::Mutex;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, interrupt};

pub use self::progress::{Meaning, Progress};

/// Other writers wait while an entry is applied, so a part aims at this size.
const USUAL_BYTES: usize = 1 << 20;
/// One that comes out larger is made again, with fewer rows.
const MAX_BYTES: usize = 4 << 20;
const FIRST_ROWS: usize = 256;
const MAX_ROWS: usize = 1 << 16;
/// Each run after this many takes half the rows, so that it comes to be short enough to queue.
const WHOLE_RUNS: u32 = 2;

/// One call's parts.
pub struct Parts {
    pub name: String,
    /// What the first part starts from.
    pub start: Progress,
    size: Mutex<Size>,
}

/// Of the part under way.
struct Size {
    /// How many of the driver's rows it is shown.
    rows: usize,
    runs: u32,
    /// What its last run wrote.
    bytes: usize,
}

impl Parts {
    pub fn new(name: String, start: Progress) -> Self {
        Self { name, start, size: Mutex::new(Size { rows: FIRST_ROWS, runs: 0, bytes: 0 }) }
    }

    /// The keys for a run of the part that follows `progress`.
    pub fn cut(&self, progress: &Progress, rows: Space, at: &Snapshot) -> Result<KeyRange> {
        let count = {
            let mut size = self.size.lock();
            size.runs += 1;
            if size.runs > WHOLE_RUNS {
                size.rows = size.rows.div_ceil(2);
            }
            size.rows
        };
        let rest = progress.rest_of(rows);
        let (mut cursor, mut passed) = (at.scan(&rest)?, 0);
        while let Some(row) = cursor.next()? {
            if passed == count {
                return Ok(KeyRange { end: row.key.to_vec(), ..rest });
            }
            passed += 1;
            interrupt::spend(1)?;
        }
        Ok(rest)
    }

    /// Refuses a run that has written too much, if it can be made smaller.
    pub fn check_size(&self, bytes: usize) -> Result<()> {
        let mut size = self.size.lock();
        size.bytes = bytes;
        match bytes > MAX_BYTES && size.rows > 1 {
            true => Err(SqlError::limit("the part is too large")),
            false => Ok(()),
        }
    }

    /// Call when a part has passed a limit. Returns false if it had only one row.
    pub fn shrink(&self) -> bool {
        let mut size = self.size.lock();
        let could = size.rows > 1;
        (size.rows, size.runs) = (size.rows.div_ceil(8), 0);
        could
    }

    /// Call when a part has committed.
    pub fn size_next(&self) {
        let mut size = self.size.lock();
        let fitting = size.rows * USUAL_BYTES / size.bytes.max(1);
        (size.rows, size.runs) = (fitting.clamp(1, MAX_ROWS.min(size.rows * 2)), 0);
    }
}
