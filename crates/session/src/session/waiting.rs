//! What a session does while it waits for its client: see [`crate::pins`].

use std::pin::pin;

use daybook_runtime::{Instant, timeout_at};
use daybook_value::Result;

use super::Session;
use crate::pins::REVIEW_INTERVAL;

impl Session {
    /// Waits for the client's next message. After an error, the session must end.
    pub async fn wait_for_client<T>(&mut self, message: impl Future<Output = T>) -> Result<T> {
        let mut message = pin!(message);
        while self.work.is_some() || !self.caller().pins.is_empty() {
            if Instant::now() >= self.next_review {
                self.review_snapshots()?;
            }
            if let Ok(message) = timeout_at(self.next_review, message.as_mut()).await {
                return Ok(message);
            }
        }
        Ok(message.await)
    }

    /// Lets go of the store's old tail and files, as far as it can. Call it between statements.
    pub fn review_snapshots(&mut self) -> Result<()> {
        self.next_review = Instant::now() + REVIEW_INTERVAL;
        self.caller().pins.check()?;
        self.work.iter_mut().for_each(|work| work.renew_snapshot());
        self.caller().pins.leave();
        Ok(())
    }
}
