//! How the client of a transaction ends its waits early.
//!
//! It is never asked while a proposal is with the leader, so whatever it stops was not written.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::queue::{Claim, Denial, Grant};

use super::attempts::Attempts;

pub trait Client: Send + Sync {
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
        self.waits.client = Some(client);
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
    pub(super) async fn claim_in_time(
        &mut self,
        claim: Claim,
        longest: Duration,
    ) -> Result<Grant, Denial> {
        let timeout = self.waits.client.as_ref().and_then(|client| client.lock_timeout());
        let Some(timeout) = timeout.filter(|&timeout| claim.may_wait && timeout < longest) else {
            return self.claim(claim, longest).await;
        };
        // The way to the leader is no wait for a lock, so first ask whether anyone holds it.
        let taken = match self.claim(Claim { may_wait: false, ..claim.clone() }, longest).await {
            Err(taken @ Denial::Taken(_)) => taken,
            answer => return answer,
        };
        let (spare, started) = (self.waits.left.saturating_sub(timeout), self.waits.now());
        self.waits.left -= spare;
        let answer = self.claim(claim, timeout).await;
        self.waits.left += spare;
        match answer {
            Err(Denial::Ended) if self.waits.now().since(started) >= timeout => Err(taken),
            answer => answer,
        }
    }
}
