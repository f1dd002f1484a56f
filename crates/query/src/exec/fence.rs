//! Errors from beneath a view's fence, where the row at fault may be one that the view leaves out.

use daybook_value::{Result, SqlError, SqlState, Value};

use super::Stream;
use crate::expr::{Failure, raised};
use crate::plan::Fenced;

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

pub(super) fn around<'a>(stream: Result<Stream<'a>>, fenced: &'a Fenced) -> Result<Stream<'a>> {
    let Fenced { slots, is_steered } = fenced;
    let stream = stream.map_err(without_values)?;
    let strip = |failure: &mut Failure| *failure = without_values(raised(failure)).into();
    Ok(stream.on_own_error(|error, _, _| Err(without_values(error).into())).each(
        move |row, out| {
            row.doubt.iter_mut().for_each(strip);
            if let Some(failure) = row.doubt.clone().filter(|_| *is_steered) {
                row.make_unknown(slots.iter().copied(), failure);
            }
            for slot in slots {
                if let Value::Failed(failure) = &mut row[slot.0] {
                    strip(failure);
                }
            }
            out(row)
        },
    ))
}
