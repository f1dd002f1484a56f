//! Sequences, which number a column or are about to.

use std::borrow::Cow;

use daybook_format::Space;
use serde::{Deserialize, Serialize};

use crate::{Column, Table};

/// How an identity or serial column counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Names its counter. A restart takes a new one, which ends every reservation.
    pub counter: Space,
    /// `GENERATED ALWAYS`: statements may not give a value.
    pub always: bool,
    /// It was declared as `serial`, or by a default of `nextval`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_serial: bool,
    /// It came from a sequence with no `OWNED BY`, so `TRUNCATE` does not restart it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unowned: bool,
    pub start: i64,
    /// Above zero.
    pub increment: i64,
    /// The counter's first value, if that is not `start`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart: Option<i64>,
}

/// One that no column has taken yet. It gives no values, so it has no counter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub id: Space,
    #[serde(default = "crate::schema::public", skip_serializing_if = "crate::schema::is_public")]
    pub schema: String,
    pub name: String,
    pub start: i64,
    pub increment: i64,
    pub restart: Option<i64>,
    /// The table and the cell of the column that it is dropped with.
    pub owned_by: Option<(Space, u16)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

impl Table {
    /// What an identity column's sequence is called.
    pub fn sequence_name<'c>(&self, column: &'c Column) -> Option<Cow<'c, str>> {
        let unnamed = || format!("{}_{}_seq", self.name, column.name).into();
        column.identity.map(|_| column.sequence.as_deref().map_or_else(unnamed, Cow::Borrowed))
    }
}
