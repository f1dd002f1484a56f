//! What a client can learn of a script before it sends it.

use crate::syntax::{self, Command};

/// Whether it has a `COPY`, whose messages not every client can take.
pub fn has_copy(script: &str) -> bool {
    syntax::split(script).any(|sql| {
        matches!(Command::parse(sql), Ok(Some(Command::CopyFrom(_) | Command::CopyTo { .. })))
    })
}

/// Whether it ends inside a transaction that may write, which would go with the connection.
pub fn lacks_commit(script: &str) -> bool {
    let (mut is_open, mut is_read_only) = (false, false);
    for command in syntax::split(script).filter_map(|sql| Command::parse(sql).ok()?) {
        match command {
            Command::Begin { is_read_only: mode, .. } => {
                (is_open, is_read_only) = (true, mode == Some(true));
            }
            Command::SetMode { is_read_only: Some(false), is_local: true } => is_read_only = false,
            Command::Commit { chains } | Command::Rollback { chains } => is_open &= chains,
            _ => {}
        }
    }
    is_open && !is_read_only
}
