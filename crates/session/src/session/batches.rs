//! Outside `BEGIN`, a driver may cut a batch into transactions, of which only the first has the id.
//! Once that has been answered as a repeat, the rest must not be saved again.
//!
//! A driver cuts so that the results in flight cannot fill its socket. So it cuts a long batch
//! anywhere. It cuts a short one only before a statement that gives rows, whose size it cannot tell,
//! or before each use of one prepared statement.

use std::sync::Arc;

use daybook_format::Position;
use daybook_value::{Result, SqlError, SqlState};

use super::{Session, TransactionStatus};
use crate::Call;
use crate::plans::Source;
use crate::request::Fingerprint;
use crate::statement::Action;

/// In statements and their columns. JDBC cuts at 64,000 bytes, and reckons 250 for a statement and
/// at most 64 for a column.
const LONG: usize = 100;

#[derive(Default)]
pub(super) struct Batches {
    /// Of the transaction so far, with its commands.
    length: usize,
    /// Its first statement, while there is a `repeated`.
    opening: Option<Call>,
    repeated: Option<Repeated>,
}

/// What may have been the first part of a batch, and has been answered as a repeat.
struct Repeated {
    position: Position,
    kind: Kind,
}

enum Kind {
    /// One prepared statement.
    Lone(Arc<Source>),
    /// The shapes of its statements.
    Short(Vec<Fingerprint>),
    Long,
}

impl Batches {
    /// Call before each call runs.
    pub fn note(&mut self, call: &Call) {
        let columns = call.statement.0.description.iter().flatten().map(|columns| columns.len());
        self.length += 1 + columns.sum::<usize>();
        if self.repeated.is_some() {
            self.opening.get_or_insert_with(|| call.clone());
        }
    }

    pub fn end_transaction(&mut self) {
        (self.length, self.opening) = (0, None);
    }

    /// Call when the id is set or reset.
    pub fn forget(&mut self) {
        self.repeated = None;
    }
}

impl Session {
    /// Call when statements outside `BEGIN` have committed.
    pub(super) fn notice_repeated_batch(&mut self) {
        let Some(work) = self.work.as_ref().filter(|work| work.tried_to_write()) else { return };
        let Some(repeat) = work.repeat() else { return };
        let kind = match work.calls().collect::<Vec<_>>()[..] {
            _ if self.batches.length >= LONG => Kind::Long,
            [only] => match source_of(only).filter(|_| !only.arguments.are_literals()) {
                Some(source) => Kind::Lone(Arc::clone(source)),
                None => return,
            },
            ref calls => Kind::Short(calls.iter().filter_map(|it| self.shape_of(it)).collect()),
        };
        let mut after = self.scopes.clone();
        after.commit();
        if !after.current.request_id.is_empty() {
            self.batches.repeated = Some(Repeated { position: repeat.position, kind });
        }
    }

    /// Refuses what may be the rest of such a batch. Any other write shows that the batch has ended.
    pub(super) fn check_not_rest_of_batch(&mut self, write: &Call) -> Result<()> {
        if self.batches.repeated.as_ref().is_some_and(|it| !self.may_be_rest(&it.kind, write)) {
            self.batches.forget();
        }
        let batch =
            self.batches.repeated.as_ref().filter(|_| self.settings().request_id.is_empty());
        let Some(Repeated { position, .. }) = batch else { return Ok(()) };
        let message = format!(
            "this write has no request id, and follows a repeated batch of which only the first \
             part, at position {position}, is known to be saved"
        );
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail(
                "A driver may cut a batch into transactions, and an id names only the first.",
            )
            .with_hint("Send a batch inside BEGIN. To write on, set or reset daybook.request_id."))
    }

    fn may_be_rest(&self, kind: &Kind, write: &Call) -> bool {
        let first = self.batches.opening.as_ref().unwrap_or(write);
        match kind {
            Kind::Long => true,
            _ if self.status != TransactionStatus::Idle => false,
            Kind::Lone(source) => source_of(write).is_some_and(|it| it.sql == source.sql),
            Kind::Short(_) if self.is_in_script => false,
            Kind::Short(shapes) => {
                first.returns_rows() || self.shape_of(first).is_some_and(|it| shapes.contains(&it))
            }
        }
    }

    fn shape_of(&self, call: &Call) -> Option<Fingerprint> {
        source_of(call).map(|source| Fingerprint::shape(self.shared(), &source.outline))
    }
}

fn source_of(call: &Call) -> Option<&Arc<Source>> {
    if let Action::Planned(source) = call.action() { Some(source) } else { None }
}
