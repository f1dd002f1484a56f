//! A block that psqlODBC may have begun for one result takes no other statement beside it.
//!
//! With `UseDeclareFetch=1` the driver opens a block for a query's cursor. In autocommit, it runs
//! later queries on that block's old snapshot, and ignores the answer to a write's commit. Without
//! autocommit it sends the same messages, so only an earlier statement shows whose block it is.

use daybook_query::ReadPoint;
use daybook_value::{Result, SqlError, SqlState};

use super::{Session, TransactionStatus};
use crate::Call;
use crate::errors::unless_final;
use crate::host::is_drivers_query;
use crate::plans::Plan;
use crate::statement::Action;
use crate::syntax::{Command, Hold};

/// The application may have given it another name, with `SQLSetCursorName`.
pub(super) fn is_drivers_cursor(name: &str, hold: Hold) -> bool {
    name.starts_with("SQL_CUR") || hold == Hold::AsPsqlodbc
}

/// A block's first statement, not counting savepoints.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Opening {
    #[default]
    NoneYet,
    /// Its query has yet to start.
    DriversDeclare,
    DriversCursor,
    Other,
}

impl Session {
    /// Call before each call runs.
    pub(super) fn note_opening(&mut self, call: &Call) {
        if self.status() != TransactionStatus::Open || self.opening != Opening::NoneYet {
            return;
        }
        self.opening = match call.action() {
            Action::Command(Command::Savepoint(_)) => Opening::NoneYet,
            Action::Command(Command::Declare { name, with_hold, .. })
                if *with_hold != Hold::No && is_drivers_cursor(name, *with_hold) =>
            {
                Opening::DriversDeclare
            }
            _ => Opening::Other,
        };
    }

    /// Call for each statement that reads or writes. In autocommit, the driver ends the block when
    /// its last result is closed.
    pub(super) async fn check_not_beside_result(
        &mut self,
        call: &Call,
        point: Option<ReadPoint>,
    ) -> Result<()> {
        let is_first =
            std::mem::replace(&mut self.opening, Opening::DriversCursor) == Opening::DriversDeclare;
        if is_first || !self.is_beside_result() || self.cannot_be_stale(call, point).await? {
            return Ok(());
        }
        self.check_block_is_not_drivers()
    }

    /// Call before each statement of a script. The error must end the connection.
    ///
    /// The driver answers an error by ending its block, and then ends its open result at the rows that
    /// it has, without asking. Only on a lost connection does its next fetch fail.
    pub async fn check_ends_no_result(&mut self, call: &Call) -> Result<()> {
        let is_end = matches!(
            call.action(),
            Action::Command(Command::Commit { .. } | Command::Rollback { .. })
        );
        if !is_end || self.status() != TransactionStatus::Failed {
            return Ok(());
        }
        let ended = self.cursors.values_mut().filter(|it| it.is_drivers && !it.outlives_rollback());
        for rows in ended.map(|it| &mut it.rows) {
            if rows.is_between_batches() || !matches!(Box::pin(rows.next()).await, Ok(None)) {
                let message = "terminating connection: after an error, psqlODBC would end its open \
                               result early";
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint(
                        "Close the result before any other statement, or set UseDeclareFetch=0.",
                    ));
            }
        }
        Ok(())
    }

    fn is_beside_result(&self) -> bool {
        self.may_be_drivers_block() && self.cursors.values().any(|it| it.is_drivers)
    }

    /// Call also for a local setting of Daybook's. In autocommit, the driver commits straight after
    /// it, so a write would go without its id.
    pub(super) fn check_block_is_not_drivers(&self) -> Result<()> {
        if !self.is_beside_result() {
            return Ok(());
        }
        Err(SqlError::unsupported(
            "a statement beside the open result of psqlODBC that began its transaction",
        )
        .with_detail(
            "In autocommit, the driver would read an old snapshot, ignore a failed commit, and end \
             a local setting at once.",
        )
        .with_hint(
            "Close the result first, or set UseDeclareFetch=0. With autocommit off, the \
                 transaction can also start with another statement, such as SET LOCAL.",
        ))
    }

    pub(super) fn may_be_drivers_block(&self) -> bool {
        matches!(self.opening, Opening::DriversDeclare | Opening::DriversCursor)
    }

    /// Whether it is a query of the past, or one with which the driver describes a result or a table.
    async fn cannot_be_stale(&self, call: &Call, point: Option<ReadPoint>) -> Result<bool> {
        let (Action::Planned(source), false) = (call.action(), call.is_write()) else {
            return Ok(false);
        };
        if matches!(point, Some(ReadPoint::AsOf(_) | ReadPoint::AsOfTime(_))) {
            return Ok(true);
        }
        let planned = unless_final(self.plan(source, self.catalog(true).await?).await)?;
        Ok(planned.is_some_and(
            |it| matches!(&it.plan, Plan::Read(plan) if is_drivers_query(source, plan)),
        ))
    }
}
