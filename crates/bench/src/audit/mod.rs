//! Judging a round: a model built from acknowledgements, against which every answer is checked.

mod dispensings;
mod doubts;
mod judge;
mod ledger;
mod model;
mod sweep;

#[cfg(test)]
mod tests;

pub use doubts::resolve_doubts;
pub use judge::{Horizon, Judge, shared_positions};
pub use ledger::Ledger;
pub use model::{Model, RxSet};
pub use sweep::{Sweep, await_catch_up, sample};
