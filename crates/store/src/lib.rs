//! A projection's versions: a memory tail over immutable runs on disk.

mod api;
mod error;
mod options;
mod reader;

pub use api::*;
pub use error::{Result, StoreError};
pub use options::Options;
pub use reader::{Cursor, Reader, Stamp, Version, VersionRef};
