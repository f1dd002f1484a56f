//! The columns of a result.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Context, Type};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}

/// What it takes to write a result's values.
#[derive(Clone)]
pub struct Layout {
    pub columns: Arc<[Column]>,
    /// The statement's own, because settings may change before its rows are written.
    pub context: Context,
}

impl fmt::Debug for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.columns.fmt(f)
    }
}
