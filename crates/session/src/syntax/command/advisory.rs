//! Recognising the statements that take or free advisory locks.

use daybook_value::Result;

use super::{Operand, SettingCall, SettingUse, operand_of, setting_call};
use crate::advisory::{AdvisoryCall, AdvisoryCalls, AdvisoryVerb};
use crate::syntax::words::Words;

impl AdvisoryCalls {
    /// Reads what follows `SELECT`. `None` leaves the statement to the binder, which refuses any
    /// other use of these functions.
    pub(super) fn after_select(words: &Words<'_>) -> Option<Box<Self>> {
        let start = words.peek()?.text.get(..3)?;
        let words = &mut start.eq_ignore_ascii_case("pg_").then(|| words.clone())?;
        let calls = calls(words).ok()?;
        words.end().ok().map(|()| Box::new(Self { timeout: None, calls }))
    }

    /// Reads what follows `WITH`, in `WITH t AS (SELECT set_config('lock_timeout', ...)) SELECT ... FROM t`.
    pub(super) fn after_with(words: &mut Words<'_>) -> Option<Box<Self>> {
        let name = words.name().ok()?;
        (words.eat("as ( select") && words.is_at("set_config")).then_some(())?;
        let timeout = setting_call(words).ok()?;
        let SettingCall {
            name: Operand::Constant(Some(set)), action: SettingUse::Set { .. }, ..
        } = &timeout
        else {
            return None;
        };
        (set == "lock_timeout" && words.eat(") select")).then_some(())?;
        let calls = calls(words).ok()?;
        let is_whole = words.eat("from") && words.name().ok()? == name && words.end().is_ok();
        is_whole.then(|| Box::new(Self { timeout: Some(timeout), calls }))
    }
}

fn calls(words: &mut Words<'_>) -> Result<Vec<AdvisoryCall>> {
    let calls = words.separated(",", call)?;
    let fits = calls.len() <= daybook_query::limits::MAX_OUTPUT_COLUMNS;
    if fits { Ok(calls) } else { Err(words.unexpected()) }
}

fn call(words: &mut Words<'_>) -> Result<AdvisoryCall> {
    words.eat("pg_catalog .");
    let function = words.name()?;
    let verb = match function.as_str() {
        "pg_advisory_lock" => AdvisoryVerb::Lock,
        "pg_try_advisory_lock" => AdvisoryVerb::TryLock,
        "pg_advisory_unlock" => AdvisoryVerb::Unlock,
        "pg_advisory_unlock_all" => AdvisoryVerb::UnlockAll,
        _ => return Err(words.unexpected()),
    };
    let key = match verb {
        AdvisoryVerb::UnlockAll => words.expect("( )").map(|()| Vec::new())?,
        _ => Some(words.bracketed(number)?)
            .filter(|key| matches!(key.len(), 1 | 2))
            .ok_or_else(|| words.unexpected())?,
    };
    let column = if words.eat("as") { words.name()? } else { function };
    Ok(AdvisoryCall { column, verb, key })
}

fn number(words: &mut Words<'_>) -> Result<Operand> {
    const CASTS: &[&str] = &[": : bigint", ": : int8", ": : integer", ": : int", ": : int4"];
    operand_of(words, CASTS, true)
}
