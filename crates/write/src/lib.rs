//! Statements that write: rows, schema changes, roles, grants and retention.
//!
//! A statement is planned once ([`Plan`]) and executed against a
//! [`daybook_projection::Transaction`], which records what it reads. Constraints need no locks:
//! each is tested by reading keys, and the leader refuses a transaction whose reads went stale.
//!
//! - `dml` runs `INSERT`, `UPDATE`, `DELETE` and `COPY`, with constraints and index upkeep.
//! - `ddl` edits the catalog: tables, indexes, views, roles and grants.
//! - `retention` moves the horizon and keeps legal holds, by the `period`; `sweep` lets dropped tables expire.
//! - `identity` hands out identity values outside the transactions that use them.
//!
//! `docs/schema.md` and `docs/roles.md` say what users see.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod ddl;
mod dml;
mod errors;
mod identity;
mod keys;
pub mod limits;
mod names;
mod period;
mod plan;
mod retention;
mod run;
mod setval;
mod stranded;
mod sweep;
mod wait_budget;
mod writer;

pub use dml::{Deferred, DeferredModes, LateRow, Loader, Stamp, Target, check_deferred};
pub use errors::{commit_error, read_error, write_error};
pub use identity::{Drawn, key as counter_key, last_reserved};
pub use period::period as retention_period;
pub use plan::{Plan, is_insert, is_write, not_for_parts};
pub use retention::{decode_hold, horizon as stored_horizon};
pub use run::{Execution, Moved, Outcome};
pub use sweep::Leftovers;
pub use wait_budget::{Cause, NextStatement, WaitBudget};
pub use writer::{Builder, FollowUp, SettingCheck, Stopped, Writer};

/// The one volatile function that never waits, and gives a later run the same values.
pub const RANDOM_UUID: &str = "gen_random_uuid";
