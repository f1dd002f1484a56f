//! What the drivers of both kinds of core give their node.

use std::convert::Infallible;

use crate::NodeError;
use crate::report::{NodeState, RoleReport};

/// The task that steps a core. It ends only if the core fails.
pub(crate) type Driver = tokio::task::JoinHandle<Result<Infallible, NodeError>>;

/// A core's part of a [`crate::report::Report`].
pub(crate) struct Condition {
    pub state: NodeState,
    pub problem: Option<String>,
    pub role: RoleReport,
}
