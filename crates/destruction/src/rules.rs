//! When records may be destroyed. A command asks first, to refuse early. The transaction that takes
//! a step asks again, and that is what counts.

use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{ClusterVersion, Position, Timestamp};
use daybook_value::{Context, Interval, Type, Value, text};
use daybook_write::Writer;
use serde::{Deserialize, Serialize};

use crate::{Members, State};

/// One is made again, a second checks it, and a third serves meanwhile.
const FULL_PROJECTIONS: usize = 3;

/// In UTC.
pub fn shown_time(time: Timestamp) -> String {
    text::to_string(Type::TIMESTAMPTZ, &time.into(), &Context::default())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it needs cluster version 8; upgrade every member first")]
    OldVersion,
    #[error("it needs log replicas that trim; see `daybook archive trim`")]
    NoTrimming,
    #[error("it needs three full projections, and the cluster has {0}; see `daybook member add`")]
    FewProjections(usize),
    #[error(
        "log replicas still rest on the archive that the cluster was restored from; wait until its \
         own archives have caught up"
    )]
    ParentArchive,
    #[error("nothing has expired; see daybook.set_retention and daybook.advance_horizon")]
    NothingExpired,
    #[error("nothing has expired since the last destruction, at position {0}")]
    NothingNew(Position),
    #[error(
        "the horizon, {0}, is from before cluster version 6; wait until it has passed that upgrade"
    )]
    EarlyHorizon(Position),
    #[error("{0:?} is not a positive interval, such as '7 years'")]
    BadAge(String),
    #[error(
        "the horizon is entry {position} of {}, which by {clock} is not yet older than {than}",
        shown_time(*.time)
    )]
    Young { position: Position, time: Timestamp, than: String, clock: String },
    #[error("hold \"{name}\" keeps position {position}; nothing is destroyed until it is released")]
    Held { name: String, position: Position },
}

fn age(text: &str) -> Option<Interval> {
    let Ok(Value::Interval(age)) = text::parse(Type::Interval, text, &Context::default()) else {
        return None;
    };
    (age.months >= 0 && age.days >= 0 && age.micros >= 0 && age.span() > 0).then_some(age)
}

impl Members {
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        match self.full.len() {
            count @ ..FULL_PROJECTIONS => Err(Refusal::FewProjections(count)),
            _ if self.rest_on_parent => Err(Refusal::ParentArchive),
            _ => Ok(()),
        }
    }
}

impl State {
    /// Whether everything up to the horizon may go. `clock` is the operator's.
    pub(crate) fn check_horizon(&self, older_than: &str, clock: Timestamp) -> Result<(), Refusal> {
        let (horizon, last_cut) = (self.horizon, LoggedCut::reach(self.cut));
        let aged = age(older_than).and_then(|age| Writer::expiry(horizon.time, age).ok());
        let aged = aged.ok_or_else(|| Refusal::BadAge(older_than.into()))?;
        match horizon.position {
            _ if self.version < ClusterVersion::EIGHTH => Err(Refusal::OldVersion),
            _ if self.settings.as_ref().and_then(|it| it.trims_to()).is_none() => {
                Err(Refusal::NoTrimming)
            }
            position if position <= Position::ORIGIN.next() => Err(Refusal::NothingExpired),
            position if position <= last_cut => Err(Refusal::NothingNew(last_cut)),
            position if horizon.version < ClusterVersion::SIXTH => {
                Err(Refusal::EarlyHorizon(position))
            }
            _ => Ok(()),
        }?;
        for (due, than) in [(Some(aged), older_than), (horizon.expiry, "the retention period")] {
            let clocks = [(self.now, "the log replicas' clocks"), (clock, "this machine's clock")];
            if let Some((_, clock)) = clocks.into_iter().find(|(now, _)| Some(*now) < due) {
                let (position, time) = (horizon.position, horizon.time);
                return Err(Refusal::Young {
                    position,
                    time,
                    than: than.into(),
                    clock: clock.into(),
                });
            }
        }
        self.check_unheld(horizon.position)
    }

    /// A hold on a later position keeps only what a cut keeps too.
    pub(crate) fn check_unheld(&self, cut: Position) -> Result<(), Refusal> {
        match self.hold.clone().filter(|it| it.0 <= cut) {
            Some((position, name)) => Err(Refusal::Held { name, position }),
            None => Ok(()),
        }
    }
}
