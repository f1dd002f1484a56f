//! The stated limits. Passing one gives `54000`.

pub use daybook_format::row::MAX_ROW_BYTES;
use daybook_value::{Result, SqlError};

/// Columns of one table. As in PostgreSQL, dropped ones count, and so do rewriting type changes.
pub const MAX_COLUMNS: usize = 1600;
/// Columns of one key or index.
pub const MAX_KEY_COLUMNS: usize = 32;
/// Indexes of one table. The same goes for its checks, and for its foreign keys.
pub const MAX_INDEXES: usize = 64;
/// Policies of one table.
pub const MAX_POLICIES: usize = 1000;
/// Tables and views together.
pub const MAX_RELATIONS: usize = 10_000;
/// The last space that has an OID: its number, and then one byte, in 32 bits.
pub const MAX_SPACE: usize = (1 << 24) - 1;
/// What one role that is no superuser may take of the second half of them.
pub const MAX_LATE_SPACES: usize = 1 << 20;
pub const MAX_SCHEMAS: usize = 10_000;
/// Of one enum.
pub const MAX_LABELS: usize = 10_000;
pub const MAX_ROLES: usize = 100_000;
pub const MAX_NAME_BYTES: usize = 63;
/// An encoded key or index entry.
pub const MAX_KEY_BYTES: usize = 8 << 10;
/// The text of a default, a check or a view.
pub const MAX_DEFINITION_BYTES: usize = 1 << 20;
pub const MAX_PASSWORD_BYTES: usize = 1024;

/// Refuses a `count` above `limit`, saying "`whole` may have at most `limit` `parts`".
#[inline]
pub(crate) fn check(count: usize, limit: usize, whole: &str, parts: &str) -> Result<()> {
    if count > limit {
        return Err(SqlError::limit(format!("{whole} may have at most {limit} {parts}")));
    }
    Ok(())
}
