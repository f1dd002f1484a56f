//! Queries: from SQL text to rows.
//!
//! ```text
//! text ─parse─▶ syntax ─bind─▶ tree ─plan─▶ steps ─exec─▶ rows
//! ```
//!
//! Binding needs only the catalog, and gives a [`Plan`] that sessions share. The steps are chosen
//! for each execution, from the parameters and the store's estimates, except that a lookup's are
//! chosen once.
//!
//! Two ideas run through the crate:
//!
//! - **Slots.** Every column that a statement reads or computes has its own [`Slot`] in one wide
//!   row. Operators fill slots and pass the same row on, and a subquery finds the outer query's
//!   values where that query left them.
//! - **The tree fixes the order.** Each node of the bound tree defines the order of its rows (see
//!   `tree`). Estimates, indexes and threads choose how that order is reached, never what it is.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod bind;
mod earlier;
mod edition;
mod env;
mod exec;
mod expr;
mod formula;
mod history;
mod host;
pub mod limits;
mod lineage;
mod parse;
mod plan;
mod policy;
mod reach;
mod rewrites;
mod scratch;
mod statement;
mod target;
mod tree;
mod view;

pub use bind::{
    Aim, Binder, Bound, ColumnUse, HostCall, NamedType, Portable, Purpose, Reach, RelationUse,
    Typed, bind_policy, implied_name, is_catalog_name, is_value_word, qualified_name,
    shown_definition, take_zone_note, take_zone_query, type_from,
};
pub use earlier::{Earlier, EarlierPoints};
pub use edition::Edition;
pub use env::{Context, Env};
pub use exec::{label_values, map_in_parallel};
pub use expr::{Comparison, Constant, Expr, Slot, Slots, Subquery, Test};
pub use formula::{BoundFormula, BoundIndex, Yield};
pub use history::{Cut, HistoryUses};
pub use host::{Bounds, Extensions, Host, HostFunction, NoExtensions, VirtualTable};
pub use limits::Limits;
pub use parse::{
    Carried, ConflictTarget, Parsed, ReadClause, ReadPoint, Tuning, identifier, opening_keywords,
    parse, parse_expr, parse_query, parse_tokens, tokenize, without_constants,
};
pub use policy::{Guards, Occasion, RowTest, Viewer, policies_changed};
pub use rewrites::Rewrite;
pub use scratch::{Scratch, ScratchLimits};
pub use sqlparser::{self, ast};
pub use statement::{OutputColumn, Pack, Plan, Sink};
pub use target::Target;
pub use tree::TableSlots;
pub use view::is_read_whole;

/// Runs one level of a recursion over a statement, on a new stack if this one is running out.
#[inline]
fn with_stack<T>(level: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(1 << 20, 8 << 20, level)
}
