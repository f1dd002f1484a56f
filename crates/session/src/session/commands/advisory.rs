//! `pg_advisory_lock()` and its kin. As commands they run once, however often their transaction does.

use std::sync::Arc;
use std::time::Duration;

use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterVersion, Position};
use daybook_runtime::{Instant, sleep};
use daybook_value::{Result, SqlError, SqlState, Value, interrupt, text};

use crate::advisory::{AdvisoryCall, AdvisoryCalls, AdvisoryVerb, LockId, Taking};
use crate::session::Session;
use crate::{Call, Column, Layout, Outcome, Tag};

/// A waiter looks at its projection's own state, at first often and then at the longer pause.
const PAUSES: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(100)];

pub(super) fn columns(select: &AdvisoryCalls) -> Arc<[Column]> {
    let column = |call: &AdvisoryCall| Column { name: call.column.clone(), ty: call.result_type() };
    select.calls.iter().map(column).collect()
}

impl Session {
    /// Call before the server sends this client away. If it holds an advisory lock, that ends its
    /// other connections too.
    pub fn give_up_advisory_locks(&self) {
        self.caller().give_up_advisory_locks();
    }

    pub(super) async fn advisory(
        &mut self,
        select: &AdvisoryCalls,
        call: &Call,
    ) -> Result<Outcome> {
        if let Some(timeout) = &select.timeout {
            self.setting_call(timeout, call).await?;
        }
        let (mut row, mut notices, started) = (Vec::new(), Vec::new(), Instant::now());
        for each in &select.calls {
            let (caller, limit) = (Arc::clone(self.caller()), self.settings().wait_limit);
            let actor = &caller.actor(&self.settings().person).into_owned();
            row.push(match (each.verb, self.lock_named(each, call)?) {
                (AdvisoryVerb::UnlockAll, _) => self.unlock_all().await.map(void)?,
                (_, None) => Value::Null,
                (AdvisoryVerb::Unlock, Some(id)) => {
                    let was_held = caller.unlock(id, actor, limit).await?;
                    if !was_held {
                        let message = "you don't own a lock of type ExclusiveLock";
                        notices.extend(self.warning("", SqlState::WARNING, message).notices);
                    }
                    was_held.into()
                }
                (verb, Some(id)) => {
                    self.check_may_lock(call)?;
                    let held_at = match caller.begin_taking(id)? {
                        None => Some(Position::ORIGIN),
                        Some(mut taking) if verb == AdvisoryVerb::TryLock => {
                            caller.unless_canceled(taking.try_once(actor, limit)).await?
                        }
                        Some(taking) => {
                            let wait = self.wait_for_lock(taking, actor, started);
                            Some(caller.unless_canceled(wait).await?)
                        }
                    };
                    // What follows must see all that the lock's last holder wrote.
                    self.work.iter_mut().zip(held_at).for_each(|(work, at)| work.raise_floor(at));
                    if verb == AdvisoryVerb::Lock { void(()) } else { held_at.is_some().into() }
                }
            });
        }
        let layout = Layout { columns: columns(select), context: self.context() };
        let outcome = Outcome::with_rows(Tag::counted("SELECT", 1), layout, [row].iter().collect());
        Ok(Outcome { notices, ..outcome })
    }

    pub(super) async fn unlock_all(&mut self) -> Result<()> {
        let (caller, settings) = (self.caller(), self.settings());
        caller.unlock_all(&caller.actor(&settings.person), settings.wait_limit).await
    }

    /// `None` if a part of the key is NULL.
    fn lock_named(&mut self, each: &AdvisoryCall, call: &Call) -> Result<Option<LockId>> {
        let (context, mut id) = (self.context(), LockId { parts: 0, bits: 0 });
        for operand in &each.key {
            let Some(text) = call.text_of(operand, &context)? else { return Ok(None) };
            let number =
                text::parse(each.key_type(), &text, &context)?.as_int().unwrap_or_default();
            id.bits = if id.parts == 0 {
                number as u64
            } else {
                id.bits << 32 | u64::from(number as u32)
            };
            id.parts += 1;
        }
        Ok(Some(id))
    }

    fn check_may_lock(&self, call: &Call) -> Result<()> {
        self.caller().check_canceled()?;
        self.settings().check_person_is_known()?;
        let (when, hint) = match () {
            () if call.only_looks => ("from here", "Use a SQL client."),
            () if self.settings().as_of.is_some() => ("under AS OF", "Take it beforehand."),
            () if !self.settings().request_id.is_empty() => {
                ("in a request with an id", "Take it before you set daybook.request_id.")
            }
            () if !self.shared().has_version(ClusterVersion::EIGHTH) => {
                ("before cluster version 8", "Finish the upgrade of every member.")
            }
            () => return Ok(()),
        };
        Err(SqlError::unsupported(format_args!("an advisory lock {when}")).with_hint(hint))
    }

    /// Only the client's own timeouts end it, even while the log is away.
    fn wait_for_lock<'a>(
        &self,
        mut taking: Taking<'a>,
        actor: &'a str,
        started: Instant,
    ) -> impl Future<Output = Result<Position>> + use<'a> {
        let (settings, began) = (Arc::clone(&self.scopes.current), Instant::now());
        // Its connection then watches for the client's going.
        let long_work = Arc::clone(&self.caller().long_work);
        let has_passed =
            |timeout: Duration, since: Instant| !timeout.is_zero() && since.elapsed() >= timeout;
        async move {
            let (_long_work, mut pause, mut is_worth_trying) = (long_work, PAUSES[0], true);
            loop {
                if is_worth_trying {
                    match taking.try_once(actor, OWN_WAIT_LIMIT).await {
                        Ok(Some(held_at)) => return Ok(held_at),
                        Err(error) if error.code != SqlState::WAIT_LIMIT => return Err(error),
                        _ => {}
                    }
                }
                if has_passed(settings.statement_timeout, started) {
                    return Err(interrupt::timed_out());
                }
                if has_passed(settings.lock_timeout, began) {
                    let message = "canceling statement due to lock timeout";
                    return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message));
                }
                sleep(pause).await;
                (pause, is_worth_trying) = (PAUSES[1].min(pause * 2), taking.looks_possible()?);
            }
        }
    }
}

fn void((): ()) -> Value {
    "".into()
}
