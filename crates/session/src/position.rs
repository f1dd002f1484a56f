//! `daybook.position`: a position travels with its rows, and is reported whenever they leave.

use std::fmt;

use daybook_format::Position;
use daybook_format::probe::planted;

/// Where a result is true, or where a write landed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrueAt {
    pub(crate) position: Position,
    pub(crate) basis: Basis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Basis {
    Present,
    /// `AS OF`.
    Past,
    /// A query of `pg_catalog` alone. Drivers send those unasked, so they replace no position.
    Catalog,
    /// No position has the rows: they show only part of the commit there, or later records of reads.
    Between,
}

/// A value of `daybook.position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reported {
    At(Position),
    /// It is spelt so that it fails as a token. An empty value would pass for no token.
    Nowhere,
}

impl fmt::Display for Reported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::At(position) => position.fmt(f),
            Self::Nowhere => f.write_str("none"),
        }
    }
}

impl TrueAt {
    pub(crate) fn present(position: Position) -> Self {
        Self { position, basis: Basis::Present }
    }

    /// The position to report with the result, if it has one of its own.
    pub fn reported(self) -> Option<Reported> {
        (self.basis != Basis::Catalog).then_some(self.value())
    }

    fn value(self) -> Reported {
        match self.basis {
            Basis::Between => Reported::Nowhere,
            _ => Reported::At(self.position),
        }
    }
}

/// The positions that one client has been given.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Positions {
    last: Option<Reported>,
    /// The number of the statement that gave `last`. Results can be held back, and so become final
    /// out of order.
    statement: u64,
    is_unreported: bool,
    /// The highest that was of the present. No later read of the present may be older.
    present: Position,
}

impl Positions {
    pub fn last(&self) -> Option<Position> {
        match self.last? {
            Reported::At(position) => Some(position),
            Reported::Nowhere => None,
        }
    }

    /// Whether the last answer is true at no position.
    pub fn is_nowhere(&self) -> bool {
        self.last == Some(Reported::Nowhere)
    }

    pub fn present(&self) -> Position {
        if planted("sql-token-hides-own-write") { Position::ORIGIN } else { self.present }
    }

    pub fn note(&mut self, at: TrueAt, statement: u64) {
        let TrueAt { position, basis } = at;
        if basis == Basis::Present {
            self.present = self.present.max(position);
        }
        let is_drivers = basis == Basis::Catalog && !planted("sql-drivers-query-moves-position");
        if statement >= self.statement && (!is_drivers || self.last.is_none()) {
            (self.last, self.statement, self.is_unreported) = (Some(at.value()), statement, true);
        }
    }

    pub fn take_unreported(&mut self) -> Option<Reported> {
        self.last.filter(|_| std::mem::take(&mut self.is_unreported))
    }

    /// Call when this position has been sent with a result.
    pub fn note_reported(&mut self, position: Reported) {
        self.is_unreported &= self.last != Some(position);
    }

    /// Call when the latest statements turn out never to have run.
    pub fn rewind(&mut self) {
        self.statement = 0;
    }

    pub fn report_again(&mut self) {
        self.is_unreported = true;
    }

    pub fn clear(&mut self) {
        self.last = None;
    }
}
