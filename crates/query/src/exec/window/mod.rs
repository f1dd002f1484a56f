//! Window functions. The rows are sorted, and each partition is worked out on its own.

mod calls;
mod sliding;
mod store;

use daybook_value::Result;
use parking_lot::Mutex;

use self::calls::Partition;
use self::store::{Held, Store, Taped};
use super::doubt::DoubtfulGroups;
use super::sort::{Order, sorted};
use super::spill::Spill;
use super::{Flow, Out, Row, Stream};
use crate::expr::slots_of;
use crate::tree::{SortKey, Window};
use crate::{Env, Slot};

pub(super) fn open<'a>(
    input: Stream,
    window: &'a Window,
    carried: &'a [Slot],
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let keys: Vec<_> = window
        .partition
        .iter()
        .cloned()
        .map(SortKey::ascending)
        .chain(window.order.iter().cloned())
        .collect();
    // What the calls read comes first in each record, so that it can be unpacked alone.
    let read = slots_of(window.calls.iter().flat_map(|(_, call)| call.exprs()));
    let (inputs, others): (Vec<_>, Vec<_>) = carried.iter().partition(|slot| read.contains(slot));
    let (input_count, slots) = (inputs.len(), [inputs, others].concat());
    let order = Order { keys: &keys, group_keys: window.partition.len(), first: None };
    let parts = Vec::from_iter(slots_of(&window.partition));
    let doubtful = Mutex::default();
    let input = DoubtfulGroups::watch(&doubtful, input, (&parts, &keys), env);
    let rows = sorted(&input, order, &slots, row, env)?;
    drop(input);
    let rows = rows.into_stream(env, move |rows, row, out| {
        let (mut held, mut taped) = (Default::default(), None);
        let (slots, calls) = ([&slots[..input_count], &slots], window.calls.len());
        let spill = Spill::new(env);
        let fits = |rows| {
            let bytes = Held::bytes_for(rows, calls);
            !spill.takes_the_rest(bytes, bytes)
        };
        loop {
            if let Some((pile, entries)) = rows.whole_group_if(fits) {
                give(&mut Held::new(pile, entries, &mut held), window, slots, row, env, out)?;
            } else if rows.next_group()? {
                let taped = taped.get_or_insert_with(|| Taped::new(calls, env));
                taped.fill(rows, slots[1].len(), row)?;
                give(taped, window, slots, row, env, out)?;
                taped.clear();
            } else {
                return Ok(());
            }
        }
    })?;
    Ok(doubtful.into_inner().mark(rows, parts, &window.calls))
}

/// Works out one partition, and then gives its rows. `inputs` are the first of the `slots`.
fn give(
    store: &mut impl Store,
    window: &Window,
    [inputs, slots]: [&[Slot]; 2],
    row: &mut Row,
    env: &Env,
    out: &mut Out,
) -> Flow {
    let descending = window.order.first().is_some_and(|key| key.descending);
    let mut partition = Partition { store, inputs, descending, row, env };
    for (place, (_, call)) in window.calls.iter().enumerate() {
        partition.work_out(call, place)?;
    }
    for index in 0..store.rows() {
        row.tick(env)?;
        store.load(index, slots, row)?;
        for (place, (slot, _)) in window.calls.iter().enumerate() {
            row[slot.0] = store.take_result(place, index)?;
        }
        out(row)?;
    }
    Ok(())
}
