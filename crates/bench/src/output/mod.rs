//! Turning rounds into figures, and figures into a table, JSON and plots.

mod figures;
mod plot;
mod report;

pub use figures::{Figures, HostWaits, Waits};
pub use report::{Report, Timing, Window};
