//! What a client can learn of a script before it sends it.

use crate::syntax::{self, Command};

/// Whether it has a `COPY`, whose messages not every client can take.
pub fn has_copy(script: &str) -> bool {
    syntax::split(script).any(|sql| {
        matches!(Command::parse(sql), Ok(Some(Command::CopyFrom(_) | Command::CopyTo { .. })))
    })
}

/// Whether it ends inside a transaction, which would go with the connection.
pub fn lacks_commit(script: &str) -> bool {
    let commands = syntax::split(script).filter_map(|sql| Command::parse(sql).ok()?);
    commands.fold(false, |is_open, command| match command {
        Command::Begin { .. } => true,
        Command::Commit { chains } | Command::Rollback { chains } => is_open && chains,
        _ => is_open,
    })
}
