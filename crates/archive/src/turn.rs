//! Whose turn it is to upload. It only saves work, since any number may write at once.
//!
//! One asks for the turn only once a write of its own has just succeeded, and all try that side by side.
//! What each says of its turn runs out by its own clock, unless it begins another step. Nobody heeds
//! it past their own [deadline](crate::deadline).

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long a step keeps the turn. A join may get twice what the last took, within these bounds.
pub(crate) const TURN_LENGTH: [Duration; 2] = [Duration::from_secs(6), Duration::from_secs(120)];

/// What a projection tells the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Turn {
    #[default]
    None,
    Asked,
    Held,
}

impl Turn {
    /// Whether to leave the work to another, which `is_earlier` if it has the lower number.
    pub fn yields_to(self, other: Self, is_earlier: bool) -> bool {
        other == Self::Held || other == Self::Asked && (self == Self::None || is_earlier)
    }

    /// What it becomes once the others have answered.
    pub fn after_asking(self, yields: bool) -> Self {
        match self {
            Self::Asked if yields => Self::None,
            Self::Asked => Self::Held,
            _ => self,
        }
    }
}
