//! Making held results final: by a commit, or because their client waits for them.

use daybook_value::Result;

use super::state::{EarlyCommit, State};
use super::{Session, TransactionStatus};
use crate::settings::Scopes;
use crate::transaction::Work;
use crate::{Outcome, OwnChange};

impl Session {
    /// Ends a request: commits the implicit transaction, if there is one.
    pub async fn sync(&mut self) -> Result<()> {
        self.release_lookups().await?;
        (self.at_fault, self.error_permit) = (None, None);
        match (self.status(), &self.work) {
            (TransactionStatus::Idle, Some(_)) => Box::pin(self.commit()).await?,
            (TransactionStatus::Idle, None) => {
                self.usage.check_locals_were_used()?;
                self.end_committed();
            }
            _ => {}
        }
        (self.is_in_script, self.early_commit) = (false, EarlyCommit::No);
        if self.work.is_none() || !self.is_last_held {
            self.renew_wait_limit();
        }
        Ok(())
    }

    /// Makes the results that are held final, because the client is waiting for them.
    pub async fn release(&mut self) -> Result<()> {
        self.release_lookups().await?;
        let earlier = self.released.len();
        if let Some(work) = &mut self.work {
            work.release(&mut self.released).await?;
        }
        self.take_position();
        // That wait was the held statements', even if another has ended since.
        if self.is_last_held || self.released.len() > earlier {
            self.renew_wait_limit();
        }
        Ok(())
    }

    /// Releases between statements, where only a held one can take an error.
    pub async fn release_for_output(&mut self) -> Result<()> {
        let released = self.release().await;
        released.inspect_err(|_| self.work.iter_mut().for_each(Work::note_failed_output))
    }

    /// Releases, and returns the result of the call that has just been held.
    pub async fn release_last(&mut self) -> Result<Outcome> {
        self.release_to(None).await
    }

    /// The same, with the number of any cursor that gives it in parts and ends with the transaction.
    pub async fn release_to(&mut self, cursor: Option<u64>) -> Result<Outcome> {
        if !self.lookups.is_empty() {
            // It has no slot, with which its position would have been reported.
            self.positions.report_again();
        }
        self.release().await?;
        self.work.iter_mut().zip(cursor).for_each(|(work, cursor)| work.give_in_parts(cursor));
        Ok(self.released.pop().expect("the last call was held"))
    }

    /// The held results that have become final. After [`Session::abort`], any that are missing
    /// never will be: the error belongs to the first of them.
    pub fn take_released(&mut self) -> impl ExactSizeIterator<Item = Outcome> {
        self.released.drain(..)
    }

    /// What the last commit has taken away, if anything. Call it once its results have been taken.
    pub fn take_own_change(&mut self) -> Option<Box<OwnChange>> {
        self.own_change.take()
    }

    pub(super) async fn commit(&mut self) -> Result<()> {
        self.usage.check_locals_were_used()?;
        assert!(self.state.begin_ending().is_none(), "a doomed transaction never commits");
        if let Some(work) = &mut self.work {
            let committed = work.commit_with(&self.scopes.current, &mut self.released).await;
            self.untold.note(work.commit_status());
            self.own_change = work.own_change();
            committed?;
            self.last_write = work.as_last_write();
        }
        self.end_committed();
        Ok(())
    }

    pub(super) fn end_committed(&mut self) {
        self.keep_held_cursors();
        self.end(Scopes::commit);
    }

    pub(super) fn end(&mut self, end_scopes: fn(&mut Scopes)) {
        self.take_position();
        end_scopes(&mut self.scopes);
        self.work = None;
        self.renew_barrier();
        self.opening = Default::default();
        self.scopes.spend_label(&std::mem::take(&mut self.usage));
        (self.state, self.began, self.has_queried) = (State::Idle, None, false);
        self.close_portals_from(0);
    }
}
