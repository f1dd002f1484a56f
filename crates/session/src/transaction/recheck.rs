//! Checking a query's later rows against the snapshot that its transaction has moved to.

use std::sync::Arc;

use daybook_store::View;
use daybook_value::Result;
use parking_lot::Mutex;

use super::run::Attempt;
use crate::Claim;
use crate::job::Job;
use crate::stream::{Digest, Lookahead, Prefix};

pub struct Recheck {
    /// The query's place among the steps.
    pub place: usize,
    /// A copy of the later run, from just before the query. What it reads binds no commit.
    run: Attempt,
    ahead: Mutex<(Lookahead, Option<Claim>)>,
}

impl Recheck {
    pub fn new(place: usize, run: &Attempt) -> Self {
        let run = Attempt { rechecks: Vec::new(), ..run.fork() };
        Self { place, run, ahead: Mutex::default() }
    }

    pub fn view(&self) -> &View {
        self.run.txn.snapshot().view()
    }

    /// Whether the later snapshot gives these rows too, if that is known.
    pub fn verdict(&self, taken: Prefix) -> Option<bool> {
        self.ahead.lock().0.agrees_with(taken)
    }

    /// Finds that out. Unless its transaction `has_locks`, that may wait for reports.
    pub async fn judge(self: Arc<Self>, job: &Job, taken: Prefix, has_locks: bool) -> Result<bool> {
        if let Some(verdict) = self.verdict(taken) {
            return Ok(verdict);
        }
        let (query, own) = (job.clone(), Arc::clone(&self));
        let look = move || {
            let digest = Digest::new(query.layout(&own.run.query(&query)?.1)?.columns);
            digest.look_ahead(taken, |sink| own.run.stream(&query, true, sink))
        };
        let ahead = match has_locks {
            true => job.caller.on_thread(look).await??,
            false => {
                job.in_queue(self.run.can_repeat(job).await, &mut Some(()), move |()| look())
                    .await?
            }
        };
        let claim = Claim::new(&job.caller, ahead.memory_bytes())?;
        *self.ahead.lock() = (ahead, Some(claim));
        Ok(self.verdict(taken) == Some(true))
    }
}
