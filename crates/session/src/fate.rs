//! The name by which `witness` knows a commit's status.

use daybook_value::SqlError;

use crate::failure::Case;
pub use crate::failure::CommitStatus as Fate;

impl Fate {
    pub fn qualify(self, cause: SqlError) -> SqlError {
        Case::after(self).error(cause)
    }
}
