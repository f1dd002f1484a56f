//! Keeps text from becoming a spreadsheet formula, in a way that can be undone.
//!
//! A risky text gets one more apostrophe in front. Text that already looks guarded counts as
//! risky, so that [`unguard`] gives back exactly what was written.

pub const GUARD: char = '\'';

pub fn is_risky(text: &str) -> bool {
    let text = text.trim_start_matches(GUARD);
    text.starts_with(['\t', '\r', '\n'])
        || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// The original, if `text` is a guarded one.
pub fn unguard(text: &str) -> Option<&str> {
    text.strip_prefix(GUARD).filter(|rest| is_risky(rest))
}
