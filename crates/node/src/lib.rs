//! Runs a log replica or a projection on real sockets, disks and clocks.
//!
//! The cores decide everything. This crate only carries their inputs and effects, and tells
//! operators what they are doing. [`run`] is one node's whole life.

pub mod advice;
mod archiver;
pub mod bundle;
mod caching;
mod client_threads;
pub mod clock;
mod console;
pub mod contents;
mod control;
mod cosign;
mod create;
mod descriptors;
mod driver;
mod error;
mod folder;
mod front;
mod gauge;
pub mod http;
mod life;
mod log_driver;
pub mod marker;
mod memory_plan;
mod metrics;
mod node;
pub mod process;
mod projection_driver;
mod prover;
mod remote_log;
pub mod report;
pub mod sites;
mod slice;
mod sniff;
pub mod survey;
mod trimming;
mod upgrade;

pub use archiver::{Change, wrapped_for};
pub use control::{Control, ControlError};
pub use create::{Founder, HeldHome, create, found};
pub use daybook_log::{Sighting, UnsafeExcuse, draw_up_excuse};
pub use error::NodeError;
pub use folder::{read_label, refuse_newer};
pub use life::{Options, run};
pub use memory_plan::{MemoryPlan, container_memory_mib};
use node::Node;
pub use survey::Survey;
