//! The questions that this release refuses, or answers otherwise than the one before it.
//!
//! No replay can tell a true receipt of the old answer from a forged one, so neither passes, and
//! neither is called false. Keep the test narrow: a forger gains that much from each case.

use daybook_query::Bound;

use crate::read_log::ReadLogNames;

/// Whether a release before 0.7.0 may have signed another answer than a replay gives.
pub(super) fn may_be_corrected(bound: &Bound) -> bool {
    bound.virtual_tables.iter().any(|&(id, _)| ReadLogNames::is_readers(id))
}
