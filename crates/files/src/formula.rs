//! Keeps text from becoming a spreadsheet formula, in a way that can be undone.
//!
//! A risky text gets one more apostrophe in front. Text that already looks guarded counts as
//! risky, so that [`unguard`] gives back exactly what was written.

use std::borrow::Cow;

pub const GUARD: char = '\'';

pub fn is_risky(text: &str) -> bool {
    let text = text.trim_start_matches(GUARD);
    text.starts_with(['\t', '\r', '\n'])
        || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Guards a value whose type is not known. A negative number needs no guard.
pub fn guard(text: &str) -> Cow<'_, str> {
    let is_negative = text.starts_with('-') && text.parse().is_ok_and(f64::is_finite);
    if is_risky(text) && !is_negative { format!("{GUARD}{text}").into() } else { text.into() }
}

/// Whether a spreadsheet that splits at another separator would find a formula inside `text`.
pub fn hides_one(text: &str) -> bool {
    text.split([';', '\t', '|']).skip(1).any(is_risky)
}

/// The original, if `text` is a guarded one.
pub fn unguard(text: &str) -> Option<&str> {
    text.strip_prefix(GUARD).filter(|rest| is_risky(rest))
}
