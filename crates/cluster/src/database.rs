//! The name of a cluster's one database.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// As for any name in PostgreSQL.
const MAX_BYTES: usize = 63;

/// It needs no escaping in a URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DatabaseName(String);

impl Default for DatabaseName {
    fn default() -> Self {
        Self("daybook".into())
    }
}

impl TryFrom<String> for DatabaseName {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let is_plain =
            name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        match is_plain && (1..=MAX_BYTES).contains(&name.len()) {
            true => Ok(Self(name)),
            false => Err(format!("a database's name has 1 to {MAX_BYTES} letters, digits, _ or -")),
        }
    }
}

impl FromStr for DatabaseName {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for DatabaseName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
