//! What a client can learn of a script before it sends it.

use crate::syntax::{self, Command};

/// Whether it has a `COPY`, whose messages not every client can take.
pub fn has_copy(script: &str) -> bool {
    syntax::split(script).any(|sql| {
        matches!(Command::parse(sql), Ok(Some(Command::CopyFrom(_) | Command::CopyTo { .. })))
    })
}
