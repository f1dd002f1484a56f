//! Outside `BEGIN`, a driver may cut a batch into transactions, of which only the first has the id.
//! Once that has been answered as a repeat, the rest must not be saved again.
//!
//! Where it is cut is the client's choice, so any write may be the rest of several statements.

use std::sync::Arc;

use daybook_format::Position;
use daybook_value::{Result, SqlError, SqlState};

use super::{Session, TransactionStatus};
use crate::Call;
use crate::plans::Source;
use crate::statement::Action;
use crate::syntax;

/// In statements and their columns. JDBC cuts at 64,000 bytes, and reckons 250 for a statement and
/// at most 64 for a column. psqlODBC sends scripts of 100 statements.
const LONG: usize = 100;
/// How a query starts that psqlODBC sends when it connects.
const ODBC_GREETING: &str = "select oid, typbasetype from pg_type where typname =";

#[derive(Default)]
pub(super) struct Batches {
    /// Since the last Sync, with commands. A driver counts across `COMMIT`.
    length: usize,
    repeated: Option<Repeated>,
    /// Its client is psqlODBC, which can send the rows of a batch as statements with literals.
    is_odbc: bool,
}

/// What may have been the first part of a batch, and has been answered as a repeat.
struct Repeated {
    position: Position,
    kind: Kind,
}

enum Kind {
    /// One prepared statement.
    Lone(Arc<Source>),
    /// Statements with literals, of which this is the first write.
    Spelt(Arc<Source>),
    Several,
}

impl Batches {
    /// Call before each call runs.
    pub fn note(&mut self, call: &Call) {
        let columns = call.statement.0.description.iter().flatten().map(|columns| columns.len());
        self.length += 1 + columns.sum::<usize>();
        self.is_odbc |= source_of(call).is_some_and(|it| it.sql.starts_with(ODBC_GREETING));
    }

    /// Call at a Sync, or an error.
    pub fn end(&mut self) {
        self.length = 0;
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
        // From any other client, statements with literals may as well be a loop of ordinary writes.
        let first = work.calls().filter(|it| it.is_write()).find_map(source_of);
        let spelt = first.filter(|_| self.batches.is_odbc).cloned().map(Kind::Spelt);
        let kind = match work.calls().collect::<Vec<_>>()[..] {
            _ if self.batches.length >= LONG => Some(Kind::Several),
            _ if self.is_in_script => spelt,
            [only] if only.arguments.are_literals() => spelt,
            // A row of NULLs leaves no literal.
            [only] if spelt.is_some() && only.statement.parameters().is_empty() => spelt,
            [only] => source_of(only).cloned().map(Kind::Lone),
            _ => Some(Kind::Several),
        };
        let Some(kind) = kind else { return };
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
        let text = source_of(write).map(|it| &it.sql);
        let is_alike = match kind {
            Kind::Several => return true,
            Kind::Lone(source) => text == Some(&source.sql),
            Kind::Spelt(source) => text.is_some_and(|it| syntax::start_alike(it, &source.sql)),
        };
        // A driver that commits each row by itself sends no `BEGIN`.
        is_alike && self.status == TransactionStatus::Idle
    }
}

fn source_of(call: &Call) -> Option<&Arc<Source>> {
    if let Action::Planned(source) = call.action() { Some(source) } else { None }
}
