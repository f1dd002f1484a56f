//! Errors from beneath a view's fence, where the value at fault may be one that the view leaves out.

use daybook_value::{Result, Value};

use super::doubt::contained;
use super::{Row, Stream, sort};
use crate::Env;
use crate::expr::{Failure, raised};
use crate::plan::Fenced;
use crate::view::without_values;

pub(super) fn around<'a>(
    mut stream: Result<Stream<'a>>,
    Fenced { slots, view, is_held }: &'a Fenced,
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    if *is_held {
        // A sort by no key keeps the order, and gives no row until it has had them all.
        let held =
            stream.and_then(|rows| sort::open(rows.sure(), &[], None, slots, None, row, env));
        stream = contained(held, slots.iter().copied());
    }
    let discreet = move |error| match view {
        Some(view) => view.discreet(error, env),
        None => without_values(error),
    };
    let strip = move |failure: &mut Failure| *failure = discreet(raised(failure)).into();
    let stream = stream.map_err(discreet)?;
    Ok(stream.on_own_error(move |error, _, _| Err(discreet(error).into())).each(move |row, out| {
        row.doubt.iter_mut().for_each(strip);
        for slot in slots {
            if let Value::Failed(failure) = &mut row[slot.0] {
                strip(failure);
            }
        }
        out(row)
    }))
}
