//! Making tokens, and stopping once there are too many. Each takes about a hundred bytes.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use daybook_value::{Result, SqlError};
use sqlparser::tokenizer::{TokenWithSpan, Tokenizer};

use super::DIALECT;
use crate::limits::MAX_TOKENS;

/// Only the tokenizer knows where each string and comment ends, so it does the counting. Its hook
/// cannot return an error, and leaves by unwinding, which is no panic and prints nothing.
pub(super) fn within_limits(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let (mut tokens, mut count) = (Vec::new(), 0);
    let counted = |token| {
        count += 1;
        check(count).map_or_else(|refusal| resume_unwind(Box::new(refusal)), |()| token)
    };
    let made = catch_unwind(AssertUnwindSafe(|| {
        Tokenizer::new(&DIALECT, sql)
            .tokenize_with_location_into_buf_with_mapper(&mut tokens, counted)
    }));
    match made.map_err(|payload| payload.downcast::<SqlError>()) {
        Ok(Ok(())) => Ok(tokens),
        Ok(Err(error)) => Err(SqlError::syntax(format!("syntax error: {error}"))),
        Err(Ok(refusal)) => Err(*refusal),
        Err(Err(panic)) => resume_unwind(panic),
    }
}

fn check(count: usize) -> Result<()> {
    if count > MAX_TOKENS {
        return Err(SqlError::limit(format!(
            "the statement has more than {MAX_TOKENS} words, signs and spaces; split it or use COPY"
        )));
    }
    Ok(daybook_memory::check()?)
}
