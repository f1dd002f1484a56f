//! Expressions whose values are stored, and which must therefore depend on nothing but their row.

use daybook_value::{Reading, Type};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formula {
    /// SQL over the table's columns, by today's names.
    pub expression: String,
    /// The time zone that its constants were written in.
    pub zone: String,
    pub reading: Reading,
}

/// What makes the entries of an index that is partial, or is over expressions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Computed {
    /// In the index's order. A plain column is an expression too.
    pub parts: Vec<IndexPart>,
    /// Only the rows for which it is true have entries.
    pub predicate: Option<Formula>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexPart {
    pub formula: Formula,
    pub ty: Type,
    /// For display, as is `descending`.
    pub name: String,
    pub descending: bool,
}

impl Computed {
    pub fn formulas_mut(&mut self) -> impl Iterator<Item = &mut Formula> {
        self.parts.iter_mut().map(|part| &mut part.formula).chain(&mut self.predicate)
    }
}
