//! Errors from beneath a view's fence, where the row at fault may be one that the view leaves out.

use daybook_value::{Result, SqlError, SqlState};

use super::{Halt, Stream};

/// The classes of error that reading or converting a value gives.
const QUOTING_CLASSES: [&str; 4] = ["22", "42", "3F", "0A"];

pub(crate) fn without_values(error: SqlError) -> SqlError {
    let may_quote = QUOTING_CLASSES.iter().any(|class| error.code.as_str().starts_with(class));
    if !may_quote || error.code == SqlState::INSUFFICIENT_PRIVILEGE {
        return error;
    }
    SqlError::new(error.code, "a view's query failed on a value while finding its rows")
        .with_hint("The view may hide that value. To see it, run the view's query on its tables.")
}

pub(super) fn around(stream: Result<Stream<'_>>) -> Result<Stream<'_>> {
    let stream = stream.map_err(without_values)?;
    Ok(Stream::new(stream.parts, move |part, row, out| {
        let mut is_from_above = false;
        let flow = (stream.run)(part, row, &mut |row| {
            out(row).inspect_err(|halt| is_from_above = matches!(halt, Halt::Failed(_)))
        });
        match flow {
            Err(Halt::Failed(error)) if !is_from_above => Err(without_values(error).into()),
            flow => flow,
        }
    }))
}
