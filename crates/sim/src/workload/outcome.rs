//! How a request ended, as its client saw it.

use std::cell::OnceCell;
use std::rc::Rc;

use daybook_format::Position;
use daybook_projection::{Projection, ReadError};
use daybook_store::StoreError;

use crate::check::Checker;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged(Position),
    /// The transaction had nothing to write.
    Unchanged,
    Unknown,
    Conflict,
    /// A statement failed, as it should have.
    Failed,
    /// A result that the client had seen has changed.
    Changed,
    Lapsed,
    Deadlock,
    Locked,
    /// A lookup has the row's note, if there was a row.
    Answered(Option<i64>),
    BeyondCommit,
    BeforeHorizon,
    WaitLimit,
    Unfetched,
    /// The projection met damage, or has stopped.
    Unable,
    /// The projection's process ended first, or was not running.
    Disconnected,
}

impl Outcome {
    pub fn name(self) -> &'static str {
        match self {
            Self::Acknowledged(_) => "acknowledged",
            Self::Unchanged => "had nothing to write",
            Self::Unknown => "unknown (40003)",
            Self::Conflict => "refused: kept losing (YD003)",
            Self::Failed => "failed at a statement",
            Self::Changed => "refused: a result changed (40001)",
            Self::Lapsed => "refused: a lock lapsed (40001)",
            Self::Deadlock => "refused: deadlock (40001)",
            Self::Locked => "refused: locked (55P03)",
            Self::Answered(_) => "answered exactly",
            Self::BeyondCommit => "refused: beyond the commit point (YD001)",
            Self::BeforeHorizon => "refused: before the horizon (YD002)",
            Self::WaitLimit => "refused: wait limit (YD003)",
            Self::Unfetched => "refused: not fetched (YD003)",
            Self::Unable => "refused: damaged or stopped",
            Self::Disconnected => "disconnected",
        }
    }

    /// Names a refusal, and asserts that damage is reported only where there is some.
    pub(crate) fn refused(projection: &Projection, refusal: &ReadError, checker: &Checker) -> Self {
        let was_damaged = checker.projections.was_damaged(projection.config().id.index());
        match refusal {
            ReadError::BeyondCommit { .. } | ReadError::FutureTime { .. } => Self::BeyondCommit,
            ReadError::BeforeHorizon { .. } => Self::BeforeHorizon,
            ReadError::WaitLimit { .. } => Self::WaitLimit,
            // The projections' checker decides whether it had cause to stop.
            ReadError::Failed(_) => Self::Unable,
            ReadError::Store(StoreError::Damaged { .. }) if was_damaged => Self::Unable,
            ReadError::Store(error) if checker.failed_fetches.explain(error) => Self::Unfetched,
            // A cache's reads write pages, so its process may have died in this very request.
            ReadError::Store(error)
                if projection.store().is_caching()
                    && error.to_string().ends_with("the simulated process has crashed") =>
            {
                Self::Unable
            }
            ReadError::Store(_) | ReadError::Canceled | ReadError::TimedOut => {
                panic!("a request was refused without cause: {refusal}")
            }
        }
    }
}

/// Shared by a request and by whoever wants to know how it ends.
#[derive(Clone, Default)]
pub struct Receipt(Rc<OnceCell<Outcome>>);

impl Receipt {
    /// `None` while the request is under way.
    pub fn outcome(&self) -> Option<Outcome> {
        let dropped = Rc::strong_count(&self.0) == 1;
        self.0.get().copied().or(dropped.then_some(Outcome::Disconnected))
    }

    pub(crate) fn settle(&self, outcome: Outcome, checker: &mut Checker) {
        self.0.set(outcome).expect("a request ends once");
        *checker.outcomes.entry(outcome.name()).or_default() += 1;
    }
}
