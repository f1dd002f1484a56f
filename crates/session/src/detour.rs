//! Why a request took the general path, and not the straight one.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use daybook_value::SqlError;

macro_rules! detours {
    ($($(#[$doc:meta])* $cause:ident = $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Detour {
            $($(#[$doc])* $cause,)*
        }

        impl Detour {
            /// In the order of their numbers.
            pub const ALL: &[Self] = &[$(Self::$cause),*];

            /// What the metrics call it.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$cause => $name,)*
                }
            }
        }
    };
}

detours! {
    /// It has a simple query, a Parse, a Flush or a named portal, or its statement has no name.
    Messages = "messages",
    /// It is only a part of its transaction.
    Part = "part_of_transaction",
    /// The session holds a cursor, reads at a position that it has set, or is otherwise not plain.
    Session = "session",
    /// A pooler shares one of its statements.
    Pooled = "pooled",
    /// It has a query, a write that returns rows, or an uncommon command.
    Statement = "statement",
    /// It has too many statements or bytes.
    Size = "size",
    /// Its Sync was slow to arrive.
    Unfinished = "unfinished",
    /// A statement needs a thread of its own, or its commit needs more than one proposal.
    Work = "work",
    /// It must wait for this projection to catch up, or for its role's turn.
    Wait = "wait",
    /// Its request id has been used.
    Repeat = "repeat",
    /// A statement failed, or changed no row.
    Outcome = "outcome",
    /// The connection's last requests have all left the straight path halfway.
    Habit = "habit",
    /// The leader refused its proposal, or never got it.
    Refused = "refused",
    /// No verdict came in time.
    InDoubt = "in_doubt",
}

/// The general path meets the error again, and knows what to do with it.
impl From<SqlError> for Detour {
    fn from(_: SqlError) -> Self {
        Self::Outcome
    }
}

/// Takes a step of the general path that seldom waits. It must be safe to drop where it does.
#[inline]
pub(crate) fn without_waiting<T>(
    step: impl Future<Output = Result<T, SqlError>>,
) -> Result<T, Detour> {
    match pin!(step).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => Ok(result?),
        Poll::Pending => Err(Detour::Wait),
    }
}
