//! `daybook.position`: a position travels with its rows, and is reported whenever they leave.

use daybook_format::Position;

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
}

impl TrueAt {
    pub(crate) fn present(position: Position) -> Self {
        Self { position, basis: Basis::Present }
    }

    /// The position to report with the result, if it has one of its own.
    pub fn reported(self) -> Option<u64> {
        (self.basis != Basis::Catalog).then_some(self.position.get())
    }
}

/// The positions that one client has been given.
#[derive(Default)]
pub(crate) struct Positions {
    last: Option<Position>,
    /// The number of the statement that gave `last`. Results can be held back, and so become final
    /// out of order.
    statement: u64,
    is_unreported: bool,
    /// The highest that was of the present. No later read of the present may be older.
    present: Position,
}

impl Positions {
    pub fn last(&self) -> Option<Position> {
        self.last
    }

    pub fn present(&self) -> Position {
        self.present
    }

    pub fn note(&mut self, TrueAt { position, basis }: TrueAt, statement: u64) {
        if basis == Basis::Present {
            self.present = self.present.max(position);
        }
        if statement >= self.statement && (basis != Basis::Catalog || self.last.is_none()) {
            (self.last, self.statement, self.is_unreported) = (Some(position), statement, true);
        }
    }

    pub fn take_unreported(&mut self) -> Option<Position> {
        self.last.filter(|_| std::mem::take(&mut self.is_unreported))
    }

    /// Call when this position has been sent with a result.
    pub fn note_reported(&mut self, position: u64) {
        self.is_unreported &= self.last != Some(Position::new(position));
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
