//! The values of enums.
//!
//! Each carries its text and its place in the order, so nothing needs a catalog to compare, store or
//! print one. Only reading one from text does. So input is parsed to [`Value::Text`], and a
//! [`crate::Cast`] that has the type's [`Labels`] completes it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, SqlState, Value};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label {
    /// It never changes. There are gaps, for labels that are added later.
    pub rank: i64,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Labels {
    pub type_name: String,
    /// Invariant: in order of text.
    pub all: Arc<[Arc<Label>]>,
}

impl Labels {
    /// Makes labels of a text, or of an array's texts.
    pub fn resolve(&self, value: Value) -> Result<Value> {
        match &value {
            Value::Text(text) => match self.all.binary_search_by(|it| it.text.as_str().cmp(text)) {
                Ok(found) => Ok(Value::Enum(Arc::clone(&self.all[found]))),
                Err(_) => Err(SqlError::new(
                    SqlState::INVALID_TEXT_REPRESENTATION,
                    format!("invalid input value for enum {}: \"{text}\"", self.type_name),
                )),
            },
            Value::Array(items) => {
                let labels = items.iter().map(|item| self.resolve(item.clone()));
                labels.collect::<Result<_>>().map(Value::Array)
            }
            _ => Ok(value),
        }
    }
}
