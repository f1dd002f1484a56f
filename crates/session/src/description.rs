//! The columns that a client has been told of, and decodes its rows by.
//!
//! A statement's columns depend on the position that it reads. So every result either brings its
//! own description, or is compared with those that were sent before.

use std::fmt::Display;
use std::sync::Arc;

use daybook_value::{Column, Result, SqlError, SqlState};

const STALE: &str = "cached plan must not change result type";
const DOUBTFUL: &str = "terminating connection because a statement was described in two ways";

/// The columns that a result may have.
#[derive(Clone, Debug)]
pub enum Expected {
    /// The client reads the result by its own description.
    Any,
    /// These names and types, whatever their modifiers.
    Columns(Arc<[Column]>),
    /// The client has been sent two descriptions, and may rely on either.
    Unsure,
}

impl Expected {
    /// `None` stands for a statement that returns no rows.
    pub fn of(columns: Option<Arc<[Column]>>) -> Self {
        Self::Columns(columns.unwrap_or_default())
    }

    pub(crate) fn allows(&self, actual: &[Column]) -> bool {
        fn shape(columns: &[Column]) -> impl Iterator<Item = impl PartialEq> {
            columns.iter().map(|column| (&column.name, column.ty.base()))
        }
        match self {
            Self::Any => true,
            Self::Columns(told) => std::ptr::eq(&**told, actual) || shape(told).eq(shape(actual)),
            Self::Unsure => false,
        }
    }

    pub fn check(&self, actual: &[Column]) -> Result<()> {
        match self.allows(actual) {
            true => Ok(()),
            false => Err(stale("The result has other columns at the position read.")),
        }
    }
}

/// The statement was prepared under another schema than it would run under. Nothing of it has run.
pub(crate) fn stale(detail: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, STALE)
        .with_detail(detail.into())
        .with_hint("Prepare the statement again. To read the past, write its position in the text.")
}

/// Its client has been told two forms for this parameter or column, and may hold a statement of each.
pub(crate) fn doubtful(place: impl Display) -> SqlError {
    SqlError::new(SqlState::ADMIN_SHUTDOWN, DOUBTFUL)
        .with_detail(format!("Its {place} has changed, and a binary value may have either form."))
        .with_hint("Connect again. The statement was not run.")
}

/// Whether the connection must end with this error. Only that rids a client of its statements.
pub fn is_doubtful(error: &SqlError) -> bool {
    error.code == SqlState::ADMIN_SHUTDOWN && error.message == DOUBTFUL
}

/// Whether drivers should answer this error by preparing their statement again. It is about one
/// connection, so it is never a request's outcome.
pub fn is_stale(error: &SqlError) -> bool {
    error.code == SqlState::FEATURE_NOT_SUPPORTED && error.message == STALE
}
