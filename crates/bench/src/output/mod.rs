//! Turning rounds into figures, and figures into a table, JSON and plots.

mod figures;
mod plot;
mod report;
mod stalls;

pub use figures::{Clients, Figures, HostWaits, Waits};
pub use report::{Report, Timing, Window};
