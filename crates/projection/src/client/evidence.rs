//! Asking the log replicas for a checkpoint or a proof.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use daybook_format::protocol::{Answer, Claim};
use daybook_format::{LogId, Position};
use daybook_proof::{Evidence, Heard, Inquiry};

use super::waits::Waits;
use crate::desk::Reply;
use crate::{Awaited, Projection, ReadError, TICK};

impl Projection {
    /// Evidence for `claim` about the tree of `size`, which has committed. It has been checked
    /// against a root that two computations agree on.
    pub async fn prove(
        &self,
        size: Position,
        claim: Claim,
        wait_limit: Duration,
    ) -> Result<Evidence, ReadError> {
        let (mut inquiry, mut waits) = (Inquiry::new(size, claim), Waits::new(self, wait_limit));
        // Each round with a silent replica doubles it.
        let mut patience = waits.patience();
        loop {
            let (query, started) = (inquiry.query(), waits.now());
            let by = started + patience.min(waits.left());
            let mut replies: Vec<_> = waits.leave(|desk| {
                let logs = (0..self.0.config.logs).map(LogId);
                logs.map(|log| (log, desk.query(log, query.clone(), by))).collect()
            });
            let (mut heard, mut was_silent) = (Heard::Nothing, false);
            while heard == Heard::Nothing && !replies.is_empty() {
                match first_of(&mut replies).await {
                    (from, Some(answer)) => heard = inquiry.hear(from, answer),
                    (_, None) => was_silent = true,
                }
            }
            waits.spend_since(started);
            match heard {
                Heard::Evidence(evidence) => return Ok(evidence),
                Heard::Agreed(_) => {}
                Heard::Nothing if was_silent => {
                    patience = patience.saturating_mul(2).min(wait_limit)
                }
                Heard::Nothing => _ = waits.try_applied(Position::UNCOMMITTED, TICK).await,
            }
            waits.go_on(Awaited::Agreement)?;
        }
    }
}

/// Takes out the first reply to arrive, or to be given up.
async fn first_of(replies: &mut Vec<(LogId, Reply<Answer>)>) -> (LogId, Option<Answer>) {
    poll_fn(|context| {
        for index in 0..replies.len() {
            if let Poll::Ready(answer) = Pin::new(&mut replies[index].1).poll(context) {
                return Poll::Ready((replies.remove(index).0, answer.ok()));
            }
        }
        Poll::Pending
    })
    .await
}
