//! What the load is: its rows, requests, statements and timing. All of it follows from a seed.

mod arrivals;
mod plan;
mod requests;
mod rows;
pub mod sql;
mod words;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use arrivals::Arrivals;
pub use plan::{Busy, Flow, Load, Marks, Phase, Plan, Style};
pub use requests::{Question, Requests, Write, WriteKind};
pub use rows::{Prescription, Rows, request_id};

/// A log position in Daybook; a value of the history trigger's sequence in PostgreSQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    pub fn cell(self) -> crate::pg::Cell<'static> {
        crate::pg::Cell::Bigint(self.0 as i64)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A prescription's number, in order of creation. Its `rx_id` is a scrambling of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rx(pub u32);

impl Rx {
    /// The row that the busy-row loads fight over.
    pub const BUSY: Self = Self(0);
}

/// Names one write among all that the tables ever get, and determines the values that it writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

impl Serial {
    /// Stands for a prescription's values before any change. No write has it.
    pub const ORIGINAL: Self = Self(0);
}

/// Microseconds since a round began.
pub type Micros = u32;

pub const SECOND: Micros = 1_000_000;
