//! The cluster version: one number for what nodes say to each other, store, and answer.
//!
//! A log entry raises it, once every member's build supports the new one. So a build may send a
//! new message only to a peer that supports it, may store a new format only once it has learned
//! of that entry, and may give a new answer only at that entry's position or later.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::DecodeError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// That of a log in which no entry has written [`crate::key::VERSION`].
    pub const FIRST: Self = Self(3);
    /// The first to give the answers of 0.4.0, which corrected some at every position.
    pub const CORRECTED: Self = Self(5);
    /// The first with the stored formats and answers of 0.5.0.
    pub const SIXTH: Self = Self(6);
    /// The first with the stored formats and messages of 0.6.0.
    pub const SEVENTH: Self = Self(7);
    /// The first with the stored formats and messages of 0.7.0. Before it, a build stores only what
    /// 0.6.0 can read, and refuses the features that need more.
    pub const EIGHTH: Self = Self(8);
    /// The oldest in which this build serves, and whose build may run beside it. It opens an older
    /// log too, and raises that to this version before it takes a client.
    pub const OLDEST: Self = Self::SEVENTH;
    /// A new cluster starts in this one.
    pub const NEWEST: Self = Self::EIGHTH;

    /// Reads the value of [`crate::key::VERSION`].
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        match *value {
            [number] => Ok(Self(number)),
            _ => Err(DecodeError::Invalid("cluster version")),
        }
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
