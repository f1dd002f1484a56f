//! How the client of a transaction counts its waits, and ends them early.
//!
//! It is never asked while a proposal is with the leader, so whatever it stops was not written.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::queue::{Claim, Denial, Grant};

use super::attempts::Attempts;

pub trait Client: Send + Sync {
    /// What is left of its statement's wait limit. There is no other count of that.
    fn wait_left(&self) -> Duration;

    fn note_wait(&self, waited: Duration);

    /// One of its transactions has committed.
    fn note_commit(&self);

    /// Whether an error would now hide what has become of its request. If so, its waits last their
    /// whole limit, in spite of [`crate::Projection::end_waits_to_catch_up`].
    fn is_owed_outcome(&self) -> bool;

    fn is_canceled(&self) -> bool;

    /// Completes once it is.
    fn canceled(&self) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;

    /// How long one statement may spend bringing its reads up to date.
    fn run_timeout(&self) -> Option<Duration>;

    /// How long it waits for what another transaction holds.
    fn lock_timeout(&self) -> Option<Duration>;
}

impl Attempts {
    #[must_use]
    pub fn for_client(mut self, client: Arc<dyn Client>) -> Self {
        self.waits.draw_on(client);
        self
    }

    /// How long a run that has lost may queue. A lock may be in the way, and then the next proposal
    /// meets it. The way to the leader is allowed for, however short the lock timeout is.
    pub(super) fn longest_after_loss(&self) -> Duration {
        let timeout = self.waits.client.as_ref().and_then(|client| client.lock_timeout());
        let longest = self.waits.for_queue();
        timeout.map_or(longest, |timeout| longest.min(timeout.max(self.waits.patience())))
    }

    /// [`Attempts::claim`], which gives [`Denial::Taken`] once the client's lock timeout has passed.
    /// A timeout that is longer than the wait limit takes that limit's place, for this wait alone.
    pub(super) async fn claim_in_time(
        &mut self,
        claim: Claim,
        longest: Duration,
    ) -> Result<Grant, Denial> {
        let timeout = self.waits.client.as_ref().and_then(|client| client.lock_timeout());
        let Some(timeout) = timeout.filter(|_| claim.may_wait) else {
            return self.claim(claim, longest).await;
        };
        // The way to the leader is no wait for a lock, so first ask whether anyone holds it.
        let taken = match self.claim(Claim { may_wait: false, ..claim.clone() }, longest).await {
            Err(taken @ Denial::Taken(_)) => taken,
            answer => return answer,
        };
        let started = self.waits.now();
        let answer = match timeout < longest {
            true => self.claim_within(claim, timeout).await,
            false => self.claim_beyond_limit(claim, timeout).await,
        };
        match answer {
            Err(Denial::Ended) if self.waits.now().since(started) >= timeout => Err(taken),
            answer => answer,
        }
    }
}
