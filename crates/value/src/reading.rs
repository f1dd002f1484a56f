//! Which rules a text of SQL is read by.

use serde::{Deserialize, Serialize};

/// A view, check or default is stored with the reading that it was written under, and keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reading {
    /// `NULLIF` widens floats and dates, `IN` gives its constants one type only if it has nothing
    /// else, and regular expressions have the library's brackets, cases and word boundaries.
    First,
    /// These are as in PostgreSQL. The name is stored; no release wrote a second.
    Third,
    /// `generate_subscripts` counts an `int2vector` from 0. It is stored from cluster version 6.
    Fourth,
    /// `char(n)` keeps its padding as `bytea` or `json`. It is stored from cluster version 7.
    Fifth,
    /// A check works in its author's time zone, where only its constants did. It is stored from
    /// cluster version 8.
    Sixth,
}

impl Reading {
    /// That of a new statement.
    pub const LATEST: Self = Self::Sixth;

    /// That of a definition that was stored without one.
    pub fn first() -> Self {
        Self::First
    }

    pub fn is_first(&self) -> bool {
        *self == Self::First
    }
}
