//! One client's statements, transactions and settings. No sockets.
//!
//! An [`Engine`] stands on one projection and opens a [`Session`] for each client. Tests and
//! tools call [`Session::query`]; the wire protocol uses the steps beneath it.
//!
//! - `syntax` reads session commands, and lifts literals so that `plans` can share their work.
//! - `arguments` and `description` keep a prepared statement true under any schema that it meets.
//! - `job` runs one plan, within a `budget`: in place if it is short, or else on its own thread.
//! - `transaction` keeps a transaction's statements, and runs them again until their results are
//!   final. `request` makes that outcome repeatable under a request id.
//! - `untold` keeps what became of a commit until its client has been told, and `failure` chooses
//!   every error in the light of that.
//! - `holdings` bounds what sessions keep, `derived` their trees and plans, and `pins` their snapshots.
//! - `host` gives a statement the system tables, and the functions that ask about the session.
//! - `witness` is passed by every login, read and refusal, and `daybook_read_log` commits their records.
//!
//! `README.md` follows one write and one read, and `docs/transactions.md` says what clients see.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod activity;
mod advisory;
mod arguments;
mod barrier;
mod budget;
mod caller;
mod copy;
mod copy_source;
mod counts;
mod derived;
mod description;
mod detour;
mod engine;
mod errors;
mod failure;
mod holdings;
mod host;
mod housekeeping;
mod job;
mod lockout;
mod login;
mod outcome;
mod parts;
mod pass;
mod past_insert;
mod permit;
mod pins;
mod plans;
mod pool;
mod position;
mod request;
mod script;
mod session;
mod settings;
mod statement;
mod stream;
mod syntax;
mod table_lock;
mod threads;
mod transaction;
mod turnstile;
mod twin;
mod untold;
mod version;
mod witness;

pub use arguments::Argument;
pub use caller::{CancelKey, Interrupter};
pub use copy::{CopyIn, CopyOut, MAX_COPY_BYTES};
pub use counts::Stats;
pub use daybook_catalog::Verifier;
pub use daybook_copy::CopyEncoder;
pub use daybook_projection::{Rehearsal, Ruling};
pub use daybook_value::{Column, Layout};
pub use description::{Expected, is_doubtful, is_stale};
pub use detour::Detour;
pub use engine::{Engine, Options};
pub use errors::is_transient;
pub use holdings::Claim;
pub use login::Login;
pub use outcome::{Notice, Outcome, Reply, Rows, Table, Tag};
pub use pass::Pass;
pub use permit::{Denial, OwnChange, Permit, UNCHECKED_BYTES};
pub use pool::Share;
pub use position::{Reported, TrueAt};
pub use script::{has_copy, lacks_commit};
pub use session::{
    Calls, Checkpoint, Freshness, Moment, Proposed, Session, Shape, Spoilt, Then, TransactionStatus,
};
pub use settings::POSITION;
pub use statement::{Call, Statement};
pub use stream::RowStream;
pub use twin::is_shadowing;
pub use untold::Replaces;
