//! When replies are sent, and the one gate through which all of them leave.

use std::io;
use std::pin::pin;
use std::time::Duration;

use daybook_runtime::{first, timeout_unboxed};
use daybook_session::{Denial, Replaces, TransactionStatus};
use daybook_value::{SqlError, SqlState};
use futures_util::FutureExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::hangup::{self, unless_terminated};
use super::replies::{Replies, Withheld};
use super::{Connection, Flow, HOLD_BYTES, SEND_BYTES, extended};
use crate::Fault;
use crate::backend::Severity;
use crate::input::Input;
use crate::stream::{Stall, Stream, unless_stalled};

/// How long a terminated session's socket has to take the error. One that has just joined a runtime
/// takes nothing before that one's next turn.
const LAST_WORD: Duration = Duration::from_millis(100);
/// What the gate gives for a lost privilege, and for a view that has been replaced.
const WITHHOLDINGS: [SqlState; 2] =
    [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE];

impl Connection {
    pub(super) fn should_send(&self, input: &Input) -> bool {
        let kept_bytes = self.out.first_offset().map(|first| input.bytes_since(first));
        let is_full = match kept_bytes {
            Some(kept_bytes) => kept_bytes + self.out.len_bytes() > HOLD_BYTES,
            None => self.out.len_bytes() > SEND_BYTES,
        };
        // Inside a transaction, what the client has already sent may reach its COMMIT. Until a
        // result has left, running again can replace it.
        let is_open = kept_bytes.is_some() || self.session.status() == TransactionStatus::Open;
        let may_wait = || is_open && input.ahead().next().is_some();
        is_full || (self.is_flush_due && !may_wait() && !extended::is_sync_next(input))
    }

    /// Sends everything, once the results that were held back are known to be true.
    pub(super) async fn send(&mut self) -> Result<(), Fault> {
        self.send_until(std::future::pending()).await
    }

    /// Fails the statement if it is `overdue` while the client is waited for. No output is lost.
    pub(super) async fn send_until(
        &mut self,
        overdue: impl Future<Output = SqlError>,
    ) -> Result<(), Fault> {
        if self.out.has_held() {
            let released = Box::pin(self.session.release_for_output());
            hangup::watch(&self.stream, &self.interrupter, pin!(released)).await?;
            self.place_released();
        }
        let _unsent = self.session.hold_output(self.out.len_bytes());
        let (limit, mut overdue) = (self.session.stall_limit(), pin!(overdue));
        loop {
            self.clear_span().await?;
            self.is_flush_due = false;
            self.attendee.end_wait();
            let sent = send_span(&mut self.out, &mut self.stream, &mut self.stall, limit);
            let sent = unless_terminated(&self.interrupter, sent).map(Ok);
            // A client that is not reading cannot be told why.
            let sent = first(sent, overdue.as_mut().map(Err)).await?;
            sent.unwrap_or_else(|| Err(io::ErrorKind::ConnectionAborted.into()))?;
            if self.out.len_bytes() == 0 {
                return Ok(());
            }
        }
    }

    /// The gate. It clears the next span of the output, or else drops what may not leave and gives
    /// the error that takes its place.
    async fn clear_span(&mut self) -> Result<(), Fault> {
        while self.out.unsent().is_empty() {
            let (guards, follow) = self.out.next_span();
            match self.session.clear_output(guards, follow).await {
                Ok(None) => {
                    self.out.clear_span();
                    if self.out.is_all_cleared() {
                        self.session.note_output_cleared();
                        break;
                    }
                }
                Ok(Some(denial)) => self.withhold(denial)?,
                Err(unrecorded) => {
                    self.out.truncate(0);
                    return Err(Fault::Fatal(unrecorded));
                }
            }
        }
        Ok(())
    }

    #[cold]
    fn withhold(&mut self, Denial { place, error }: Denial) -> Result<(), Fault> {
        let (withheld, permit) = self.out.withhold(place);
        if withheld == Withheld::Rows {
            return Ok(());
        }
        self.session.note_withheld(&permit);
        self.portals.note_withheld(&permit);
        self.session.forget_reports();
        Err(match withheld {
            Withheld::Request => {
                self.flow = Flow::Simple;
                Fault::Statement(self.session.error_for(error, Replaces::LastRequest))
            }
            Withheld::More => Fault::Fatal(self.session.error_for(error, Replaces::Output)),
            _ => Fault::Statement(error),
        })
    }

    /// Sends what may still leave, and then the error that ends the connection. `recorded` is the
    /// code of any refusal that has been recorded for it.
    pub(super) async fn end_with(&mut self, error: SqlError, recorded: Option<SqlState>) {
        // Past a held result, the end of an earlier request may be lost too.
        let replaces =
            if self.out.rewind().is_some() { Replaces::Output } else { Replaces::Request };
        let mut error = self.session.error_for(error, replaces);
        self.clear_last_span(&mut error).await;
        if recorded != Some(error.code) {
            Box::pin(self.record_ending(&mut error)).await;
        }
        // The connection ends whether or not the client hears why.
        let (limit, interrupter) = (self.session.stall_limit(), self.interrupter.clone());
        let mut said = pin!(async {
            while !self.out.is_all_cleared() {
                send_span(&mut self.out, &mut self.stream, &mut self.stall, limit).await?;
                self.clear_last_span(&mut error).await;
            }
            self.out.error(Severity::Fatal, &error);
            self.out.clear_span();
            send_span(&mut self.out, &mut self.stream, &mut self.stall, limit).await?;
            timeout_unboxed(limit, self.stream.shutdown()).await.unwrap_or(Ok(()))
        });
        if unless_terminated(&interrupter, &mut said).await.is_none() {
            _ = timeout_unboxed(LAST_WORD, said).await;
        }
    }

    /// The error of a withheld result waits for its record, and gives way to another if that is late.
    /// No other ending waits, and nor does a session that has been terminated.
    async fn record_ending(&mut self, error: &mut SqlError) {
        if !WITHHOLDINGS.contains(&error.code) {
            return self.session.witness_ending(error);
        }
        let recorded = self.session.witness_withholding(error.clone());
        let given = unless_terminated(&self.interrupter, recorded).await;
        if let Some(instead) = given.filter(|it| it.code != error.code) {
            *error = self.session.error_for(instead, Replaces::Output);
        }
    }

    /// [`Self::clear_span`], when `error` is to end the connection and so must stand for all that
    /// is dropped.
    async fn clear_last_span(&mut self, error: &mut SqlError) {
        while let Err(Fault::Statement(instead) | Fault::Fatal(instead)) = self.clear_span().await {
            *error = self.session.error_for(instead, Replaces::Output);
            if self.out.is_all_cleared() {
                break;
            }
        }
    }
}

/// Sends what has been cleared, and gives up on a client that takes nothing for `limit`. If this is
/// dropped, the next call goes on from there.
async fn send_span(
    out: &mut Replies,
    stream: &mut Stream,
    stall: &mut Stall,
    limit: Duration,
) -> io::Result<()> {
    while let rest @ [_, ..] = out.unsent() {
        match unless_stalled(stream, stall, limit, |it, task| it.poll_write(task, rest)).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => out.note_sent(written),
        }
    }
    unless_stalled(stream, stall, limit, AsyncWrite::poll_flush).await
}
