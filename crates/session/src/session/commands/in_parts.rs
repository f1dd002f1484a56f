//! `CALL daybook.in_parts(name, statement)`: one transaction after another, until the work is done.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::ReadAt;
use daybook_runtime::Instant;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value, interrupt};
use daybook_write::not_for_parts;

use crate::errors::unless_final;
use crate::parts::{Parts, Progress};
use crate::plans::Plan;
use crate::request::SettingsRead;
use crate::session::{Freshness, Session, Then, TransactionStatus};
use crate::settings::Scopes;
use crate::statement::Action;
use crate::syntax::{self, Operand};
use crate::{Call, Column, Layout, Outcome, Tag, TrueAt};

const MAX_NAME_BYTES: usize = 256;

pub(super) fn columns() -> Arc<[Column]> {
    [Column { name: "rows".into(), ty: daybook_value::Type::Int8 }].into()
}

impl Session {
    pub(super) async fn in_parts(
        &mut self,
        operands: &[Operand; 2],
        call: &Call,
        then: Then,
    ) -> Result<Outcome> {
        self.check_alone(then)?;
        let context = self.context();
        let [name, sql] = operands.each_ref().map(|it| call.text_of(it, &context));
        let (name, sql) = (name?.unwrap_or_default(), sql?.unwrap_or_default());
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            let message = format!("work in parts needs a name of 1 to {MAX_NAME_BYTES} bytes");
            return Err(SqlError::invalid_parameter(message));
        }
        let [sql] = syntax::split(&sql).take(2).collect::<Vec<_>>()[..] else {
            return Err(not_for_parts());
        };
        let floor = self.caller().snapshot(ReadAt::Fresh).await?.position();
        let parts = Parts::new(name.into(), Progress::new(&self.job(call.clone()), sql));
        let (rows, position) = self.run_parts(&Arc::new(parts), sql, floor).await?;
        let at = Some(TrueAt::present(position));
        self.note_position(at);
        let (layout, row) = (Layout { columns: columns(), context }, [Value::Int(rows as i64)]);
        Ok(Outcome {
            at,
            ..Outcome::with_rows(Tag::new("CALL", None), layout, [row].iter().collect())
        })
    }

    fn check_alone(&self, then: Then) -> Result<()> {
        let is_followed = self.is_in_script && then == Then::More;
        if self.status() != TransactionStatus::Idle || self.work.is_some() || is_followed {
            let message = "daybook.in_parts cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message)
                .with_hint("It commits as it goes. Turn autocommit on, and send it by itself."));
        }
        if !self.settings().request_id.is_empty() {
            return Err(SqlError::unsupported("daybook.in_parts under a request id")
                .with_hint("Its name makes it safe to send again. RESET daybook.request_id."));
        }
        self.check_writable(self.settings().as_of.is_some())
    }

    /// Returns the work's count of rows, and a position at which it is done.
    async fn run_parts(
        &mut self,
        parts: &Arc<Parts>,
        sql: &str,
        floor: Position,
    ) -> Result<(u64, Position)> {
        let (mut progress, mut position) = self.progress_of(parts, floor).await?;
        // Finished work is answered even if its tables have gone.
        if progress.next.is_none() {
            self.check_same_target(parts, sql, &progress).await?;
            self.usage.note_statement(true);
            return Ok((progress.rows, position));
        }
        let call = self.call_of_parts(parts, sql).await?;
        self.caller().activity.lock().begin(&call);
        let (scopes, started, mut has_written) = (self.scopes.clone(), Instant::now(), false);
        while progress.next.is_some() {
            // The end of a part uses up the reason, which is for them all.
            (self.scopes, self.began) = (scopes.clone(), Some(progress.now()));
            let timeout = self.settings().statement_timeout;
            let ended = match !timeout.is_zero() && started.elapsed() > timeout {
                true => Err(interrupt::timed_out()),
                false => Box::pin(self.run(call.clone(), Then::Sync)).await.map(drop),
            };
            let next = match ended {
                Ok(()) => {
                    has_written = true;
                    parts.size_next();
                    self.note_statement_told();
                    self.renew_wait_limit();
                    self.progress_of(parts, self.position().unwrap_or(position)).await
                }
                Err(error) => self.recover(error, parts, (&progress, position)).await,
            };
            (progress, position) = match next {
                Err(error) if has_written => {
                    return Err(stopped(&parts.name, &Box::pin(self.abort(error)).await));
                }
                next => next?,
            };
        }
        Ok((progress.rows, position))
    }

    /// Under another path the same text is other work, which must not pass for done.
    async fn check_same_target(
        &mut self,
        parts: &Arc<Parts>,
        sql: &str,
        done: &Progress,
    ) -> Result<()> {
        let Some(call) = unless_final(self.call_of_parts(parts, sql).await)? else { return Ok(()) };
        let (Some(was), Action::Planned(source)) =
            (done.target_unless_alike(&self.job(call.clone())), call.action())
        else {
            return Ok(());
        };
        let today = self.catalog(true).await?;
        if let Plan::Write(write) = &self.plan(source, Arc::clone(&today)).await?.plan
            && let Some((was, is)) = today.table_by_id(was).zip(write.target())
            && was.schema != is.table.schema
        {
            let message =
                format!("\"{}\" is the name of work on another schema's table", parts.name);
            return Err(SqlError::invalid_parameter(message).with_hint("Give new work a new name."));
        }
        Ok(())
    }

    async fn call_of_parts(&mut self, parts: &Arc<Parts>, sql: &str) -> Result<Call> {
        if !syntax::is_shareable(sql) {
            return Err(not_for_parts());
        }
        if syntax::count_parameters(sql) > 0 {
            return Err(SqlError::unsupported("a parameter inside a statement in parts")
                .with_hint("Write its value in the statement."));
        }
        let call = Call::new(Box::pin(self.prepare(sql, &[], Freshness::Local)).await?, Vec::new());
        if !call.is_write() {
            return Err(not_for_parts());
        }
        Ok(Call {
            parts: Some(Arc::clone(parts)),
            settings_read: Some(SettingsRead::kept()),
            ..call
        })
    }

    async fn progress_of(&self, parts: &Parts, floor: Position) -> Result<(Progress, Position)> {
        let snapshot = self.caller().snapshot(ReadAt::AtLeast(floor)).await?;
        Ok((parts.start.or_stored(&parts.name, &snapshot)?, snapshot.position()))
    }

    /// Drops a part that was too large, or has lost to another caller's. Any other error stands.
    async fn recover(
        &mut self,
        error: SqlError,
        parts: &Parts,
        (before, floor): (&Progress, Position),
    ) -> Result<(Progress, Position)> {
        let has_shrunk = error.code == SqlState::PROGRAM_LIMIT_EXCEEDED && parts.shrink();
        let has_lost =
            [SqlState::WAIT_LIMIT, SqlState::SERIALIZATION_FAILURE].contains(&error.code);
        if (has_shrunk || has_lost)
            && let Ok((now, position)) = self.progress_of(parts, floor).await
            && (has_shrunk || now.next != before.next)
        {
            self.at_fault = None;
            self.caller().unsent.forget_unreleased();
            self.end(Scopes::roll_back);
            self.renew_wait_limit();
            return Ok((now, position));
        }
        Err(error)
    }
}

/// The cause's own code would say that nothing was written.
fn stopped(name: &str, cause: &SqlError) -> SqlError {
    let message = format!("some parts of \"{name}\" have committed, and then it stopped");
    SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail(
            [cause.to_string()]
                .into_iter()
                .chain(cause.detail.clone())
                .collect::<Vec<_>>()
                .join("\n"),
        )
        .with_hint("Remove the cause, and send the same call again. It goes on from there.")
}
