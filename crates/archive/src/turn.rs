//! Whose turn it is to upload. It only saves work, since any number may write at once.
//!
//! One asks for the turn only once a write of its own has just succeeded, and all try that side by side.
//! A turn lasts while such writes of its holder go on succeeding, however long its step takes. So
//! slowness never frees it. Nobody heeds it past their own [deadline](crate::deadline).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::scrub::try_a_write;
use crate::{ArchiveError, Objects};

/// From the start of a step.
pub const TURN_LENGTH: Duration = Duration::from_secs(6);
/// During a step, the turn is renewed this often.
pub const RENEWAL_GAP: Duration = Duration::from_secs(2);

/// Call it beside a step that has the turn. Returns for how long the turn then goes on.
pub async fn renew_turn(
    objects: &impl Objects,
    clock: impl Fn() -> Duration,
) -> Result<Duration, ArchiveError> {
    let began = clock();
    try_a_write(objects).await?;
    Ok(TURN_LENGTH.max(RENEWAL_GAP + 2 * (clock() - began)))
}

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
