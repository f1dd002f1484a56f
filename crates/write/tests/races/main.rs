//! Transactions that overlap, with the test choosing the order of their steps, on a real log and
//! two real projections.

mod backfill;
mod cluster;
mod constraints;
mod formulas;
mod privileges;
mod rebase;
mod retention;
mod validate;
