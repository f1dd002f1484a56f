//! The position that a transaction's client has yet to be told.

use daybook_format::Position;

use crate::TrueAt;
use crate::position::Basis;

#[derive(Default)]
pub struct Report {
    /// Where its entry, or the record of its error, landed.
    pub landed: Option<Position>,
    /// Where the latest result that was handed over is true, and its statement's number.
    /// `None` stands for the commit.
    last_read: Option<(TrueAt, Option<u64>)>,
    /// Where the first was true, but for a driver's own.
    first_read: Option<Position>,
    debt: Debt,
}

/// Whether a transaction that only reads must bring a position with its commit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Debt {
    #[default]
    Unknown,
    /// It has learnt something that had no rows to bring one, such as that a lock is taken.
    Owed,
    /// The rows of a query that was not a driver's own have brought one.
    Paid,
}

impl Report {
    /// A read's comes with the number of its statement.
    pub fn take(&mut self) -> Option<(TrueAt, Option<u64>)> {
        let read = self.last_read.take();
        self.landed.take().map(|position| (TrueAt::present(position), None)).or(read)
    }

    /// Call when a statement's result, or its error, is handed over.
    pub fn note_result(&mut self, at: TrueAt, statement: u64, has_succeeded: bool) {
        let is_drivers = at.basis == Basis::Catalog;
        // A driver's own query does not hide the position of the result before it.
        if !is_drivers || self.last_read.is_none() {
            self.last_read = Some((at, Some(statement)));
        }
        if !is_drivers && has_succeeded {
            self.debt = Debt::Paid;
            self.first_read.get_or_insert(at.position);
        }
    }

    /// Call when the client has learnt something without rows.
    pub fn owe(&mut self) {
        if self.debt == Debt::Unknown {
            self.debt = Debt::Owed;
        }
    }

    /// Call at the commit of a transaction that only read, with its last statement.
    pub fn pay(&mut self, position: Position, statement: u64) {
        if self.first_read.is_some_and(|first| first < position) {
            // It has moved, and a cursor's later rows may have brought the old position again.
            self.last_read = Some((TrueAt::present(position), None));
        } else if self.debt == Debt::Owed {
            self.last_read = Some((TrueAt::present(position), Some(statement)));
        }
    }
}
