//! Questions about committed entries, which any log replica may answer.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use daybook_format::protocol::{Answer, OWN_WAIT_LIMIT, Query};
use daybook_format::{LogId, Position};

use super::waits::Waits;
use crate::desk::Reply;
use crate::{Awaited, Projection, ReadError};

type Open = Vec<(LogId, Reply<Answer>)>;

impl Projection {
    /// Puts a question to the log replicas in turn, and takes the first answer, however late.
    /// That is never [`Answer::Unavailable`].
    pub async fn ask_log(&self, query: Query, wait_limit: Duration) -> Result<Answer, ReadError> {
        let mut waits = Waits::new(self, wait_limit);
        let (logs, first) = (self.0.config.logs, self.0.gauges.lock().source);
        let (mut patience, mut open) = (waits.patience(), Open::new());
        loop {
            for log in (0..logs).map(|step| LogId((first.0 + step) % logs)) {
                let deadline = waits.now() + waits.left();
                open.push((log, waits.leave(|desk| desk.query(log, query.clone(), deadline))));
                match next_answer(&mut waits, &mut open, patience).await {
                    Some(Answer::Unavailable) => {}
                    Some(answer) => return Ok(answer),
                    None => {
                        patience = patience.saturating_mul(2).min(wait_limit.min(OWN_WAIT_LIMIT))
                    }
                }
                waits.go_on(Awaited::LogAnswer)?;
            }
            waits.try_applied(Position::UNCOMMITTED, crate::TICK).await;
        }
    }
}

/// Waits for `patience`, and for as long again while an answer is arriving. Another replica's copy
/// of that would only take its share of the link.
async fn next_answer(waits: &mut Waits, open: &mut Open, patience: Duration) -> Option<Answer> {
    loop {
        let started = waits.now();
        let deadline = started + patience.min(waits.left());
        let mut timer = waits.leave(|desk| desk.await_position(Position::UNCOMMITTED, deadline));
        let answer = poll_fn(|context| {
            for place in 0..open.len() {
                if let Poll::Ready(answer) = Pin::new(&mut open[place].1).poll(context) {
                    _ = open.remove(place);
                    return Poll::Ready(answer.ok());
                }
            }
            Pin::new(&mut timer).poll(context).map(|_| None)
        });
        let answer = answer.await;
        waits.spend_since(started);
        if answer.as_ref().is_some_and(|answer| *answer != Answer::Unavailable) {
            return answer;
        }
        let is_arriving = {
            let mut desk = waits.projection.0.desk.lock();
            open.iter().any(|(log, _)| desk.contacts().has_been_answering(*log, started))
        };
        if !is_arriving || waits.go_on(Awaited::LogAnswer).is_err() {
            return answer;
        }
    }
}
