//! Errors that the schema gives a statement before it can run, as at Parse.
//!
//! They are no steps, but their client may go on from them. So each comes from the run's own
//! catalog, and every later run must give it at the same place. `SET ROLE` is no step either, so
//! a role that has yet to commit is looked up again in the same way.

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_projection::{CommitError, ReadAt, Script};
use daybook_value::{Result, SqlError};
use daybook_write::commit_error;

use super::Work;
use crate::errors::is_transient;
use crate::settings::Taken;

/// Takes a catalog, and the same without the transaction's own changes. It may take long.
pub trait Question<T>: Fn(&Arc<Catalog>, &Catalog) -> Result<T> + Send + Sync + 'static {}

impl<T, F: Fn(&Arc<Catalog>, &Catalog) -> Result<T> + Send + Sync + 'static> Question<T> for F {}

#[derive(Clone)]
struct SchemaError {
    /// How many steps came before. Invariant: it never falls from one to the next.
    place: usize,
    question: Arc<dyn Question<()>>,
    error: SqlError,
}

#[derive(Default)]
pub struct SchemaErrors {
    errors: Vec<SchemaError>,
    /// The transaction's own roles that it has taken, each with its place, in order.
    roles: Vec<(usize, Taken)>,
}

impl SchemaErrors {
    pub fn has_any(&self) -> bool {
        !self.errors.is_empty() || !self.roles.is_empty()
    }

    /// Forgets this error, if it is the last and came after so many steps.
    pub fn take_back(&mut self, error: &SqlError, steps: usize) {
        self.errors.pop_if(|last| last.place == steps && last.error == *error);
    }

    pub fn forget_after(&mut self, steps: usize) {
        self.errors.retain(|it| it.place <= steps);
        self.roles.retain(|(place, _)| *place <= steps);
    }
}

impl Work {
    /// Call when the session has taken a role.
    pub fn note_role(&mut self, role: Taken) -> Result<()> {
        if self.committed_catalog().is_some_and(|committed| role.is_missing_from(committed)) {
            self.schema_errors.roles.push((self.steps.len(), role));
            self.charge(size_of::<(usize, Taken)>())?;
        }
        Ok(())
    }

    /// Puts a question, which holds so many bytes, to the schema that the transaction reads. As
    /// for a statement that runs, that is the newest if it has written or this is for a write.
    pub async fn ask_schema<T: Send + 'static>(
        &mut self,
        question: impl Question<T>,
        (bytes, is_write): (usize, bool),
    ) -> Result<T> {
        let position = self.fresh_run().await?.position();
        if self.intent.writes() || is_write {
            let today = self.caller.snapshot(ReadAt::AtLeast(self.floor)).await?;
            if position < today.view().schema_changed() {
                self.run_again().await?;
                self.settle().await?;
            }
        }
        let question = Arc::new(question);
        let answer = self.ask(Arc::clone(&question)).await;
        if let Some(error) = answer.as_ref().err().filter(|error| !is_transient(error)).cloned() {
            self.charge(size_of::<SchemaError>() + error.message.len() + bytes)?;
            let question = Arc::new(move |own: &Arc<Catalog>, committed: &Catalog| {
                question(own, committed).map(drop)
            });
            self.schema_errors.errors.push(SchemaError {
                place: self.steps.len(),
                question,
                error,
            });
        }
        answer
    }

    /// Call when a later run has performed so many steps. A repeat reads nothing.
    pub(super) async fn check_schema_errors(&mut self, steps: usize) -> Result<()> {
        let roles = &self.schema_errors.roles;
        let later = &roles[roles.partition_point(|(place, _)| *place < steps)..];
        for (_, role) in later.iter().take_while(|(place, _)| *place == steps) {
            role.find_again(&self.run.get().catalog);
        }
        let mut next = self.schema_errors.errors.partition_point(|it| it.place < steps);
        while let Some(first) = self.schema_errors.errors.get(next).filter(|it| it.place == steps)
            && self.repeat().is_none()
        {
            let SchemaError { question, error, .. } = first.clone();
            match self.ask(question).await {
                Err(now) if is_transient(&now) => return Err(now),
                Err(now) if now == error => next += 1,
                _ => return Err(commit_error(CommitError::Changed)),
            }
        }
        Ok(())
    }

    async fn ask<T: Send + 'static>(
        &mut self,
        question: Arc<impl Question<T> + ?Sized>,
    ) -> Result<T> {
        let run = self.run.get();
        let (own, committed) = (Arc::clone(&run.catalog), Arc::clone(&run.committed));
        self.caller.on_thread(move || question(&own, &committed)).await?
    }
}
