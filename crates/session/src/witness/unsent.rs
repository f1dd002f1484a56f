//! The records that a session's output waits for.
//!
//! Whoever passes output on must first call [`Session::clear_output`], and can only end the
//! connection if that fails. A commit is late whenever the log is away, which must not cost that much.
//! So a result waits for its record's commit before it is released, while its statement can still fail.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use daybook_read_log::{Allowance, Outlive, Ticket};
use daybook_runtime::{Instant, sleep_until};
use daybook_value::{Result, SqlError};
use daybook_write::{Cause, NextStatement};

use crate::caller::{Caller, Cancel};
use crate::{Permit, Session};

/// Each is the ticket of the last such record, or 0.
#[derive(Default)]
pub(crate) struct Unsent {
    to_write: AtomicU64,
    to_sync: AtomicU64,
    /// For results that have been released.
    to_commit: AtomicU64,
    /// For results that an error may still replace.
    unreleased: AtomicU64,
    /// The output must wait for its role's turn, after a record that counts against its allowance.
    is_paced: AtomicBool,
    has_skipped_turn: AtomicBool,
    /// An error found no room for its record. No more output may leave, and this ends the session.
    pub(super) unrecorded: OnceLock<SqlError>,
}

impl Unsent {
    pub(super) fn note(&self, ticket: Ticket, outlive: Outlive) {
        let last = match outlive {
            Outlive::Process => &self.to_write,
            Outlive::PowerCut => &self.to_sync,
            Outlive::Disk => &self.unreleased,
        };
        last.fetch_max(ticket.0, Relaxed);
    }

    pub(super) fn note_counted(&self) {
        self.is_paced.store(true, Relaxed);
    }

    /// For the results of a commit, which no error can take back. They wait with the output.
    pub fn release_unsaved(&self) {
        self.to_commit.fetch_max(self.unreleased.swap(0, Relaxed), Relaxed);
    }

    pub fn has_unreleased(&self) -> bool {
        self.unreleased.load(Relaxed) != 0
    }

    /// For [`Unsent::forget_since`].
    pub fn mark(&self) -> Ticket {
        Ticket(self.unreleased.load(Relaxed))
    }

    /// The later records are of results that have already left, so no output waits for their commit.
    pub fn forget_since(&self, mark: Ticket) {
        self.unreleased.fetch_min(mark.0, Relaxed);
    }

    /// An error has replaced every result that had not been released.
    pub fn forget_unreleased(&self) {
        self.unreleased.store(0, Relaxed);
    }
}

impl Caller {
    /// Call before results are released. If it fails, so must their statement.
    pub async fn wait_to_release(&self) -> Result<()> {
        self.wait_for_unreleased(Cancel::EndsLate).await
    }

    pub async fn wait_to_release_uncanceled(&self) -> Result<()> {
        self.wait_for_unreleased(Cancel::Ignored).await
    }

    async fn wait_for_unreleased(&self, cancel: Cancel) -> Result<()> {
        let ticket = self.unsent.unreleased.load(Relaxed);
        if ticket == 0 {
            return Ok(());
        }
        Box::pin(self.wait_until_safe(Ticket(ticket), Outlive::Disk, cancel)).await?;
        _ = self.unsent.unreleased.compare_exchange(ticket, 0, Relaxed, Relaxed);
        Ok(())
    }

    pub async fn wait_for_records(&self) -> Result<()> {
        self.wait_for_output().await.map(|next| self.waits.end_output(next))
    }

    /// Waits for the records of all output, and for its role's turn. Their statements have ended, so
    /// these waits and any that follow have what those left of their limit, until `end_output`.
    pub async fn wait_for_output(&self) -> Result<NextStatement> {
        if let Some(error) = self.unsent.unrecorded.get() {
            return Err(error.clone());
        }
        let (unsent, next) = (&self.unsent, self.waits.begin_output());
        unsent.release_unsaved();
        let waits = [
            (&unsent.to_commit, Outlive::Disk),
            (&unsent.to_sync, Outlive::PowerCut),
            (&unsent.to_write, Outlive::Process),
        ];
        for (ticket, outlive) in waits.map(|(last, outlive)| (last.swap(0, Relaxed), outlive)) {
            if ticket != 0 {
                Box::pin(self.wait_until_safe(Ticket(ticket), outlive, Cancel::Ignored)).await?;
            }
        }
        _ = self.wait_for_turn().await;
        Ok(next)
    }

    /// Call before a query or a write. To hold only output back would not slow a client that
    /// pipelines or cancels. A role with no privileges and no rate is refused instead.
    pub async fn keep_pace(&self) -> Result<()> {
        match self.allowance.get() {
            (Allowance::Ungranted, None) => Ok(()),
            _ => self.wait_for_turn().await,
        }
    }

    /// Whether a cancel has let it go on before its role's turn.
    pub(super) fn has_skipped_turn(&self) -> bool {
        self.unsent.has_skipped_turn.load(Relaxed) && self.turn().is_some()
    }

    fn turn(&self) -> Option<Instant> {
        let (read_log, (allowance, rate)) = (self.read_log(), self.allowance.get());
        let by_rate = rate.and_then(|_| read_log.turn_to_read(&self.name));
        read_log.turn_of(&self.name, allowance).max(by_rate)
    }

    async fn wait_for_turn(&self) -> Result<()> {
        if !self.unsent.is_paced.load(Relaxed) {
            return Ok(());
        }
        let mut waited = Ok(());
        if let Some(turn) = self.turn() {
            let turn = async {
                sleep_until(turn).await;
                Ok(())
            };
            waited = Box::pin(self.unless_canceled(turn)).await;
        }
        self.unsent.is_paced.store(waited.is_err(), Relaxed);
        self.unsent.has_skipped_turn.store(waited.is_err(), Relaxed);
        waited
    }

    pub(super) async fn wait_until_safe(
        &self,
        ticket: Ticket,
        outlive: Outlive,
        cancel: Cancel,
    ) -> Result<()> {
        // A sound disk gets its moment, even if nothing is left of the limit.
        if outlive != Outlive::Disk {
            let soon = self.read_log().is_soon_safe(ticket, outlive);
            if self.wait_for((Cause::SelfTimed, Cancel::Ignored), soon).await? {
                return Ok(());
            }
        }
        self.wait_for((Cause::Record, cancel), self.read_log().wait_until_safe(ticket, outlive))
            .await
    }
}

impl Session {
    /// [`Session::clear_output`], for all output that remains, if it has no rows to check.
    pub async fn wait_for_records(&self) -> Result<()> {
        self.clear_output(&[] as &[Permit], false).await?;
        self.note_output_cleared();
        Ok(())
    }
}
