//! Sorting, on which groups and windows also stand.

use daybook_value::{Result, Value};

use super::records::{Records, compare, head_of, put_sort_keys, values_in};
use super::sorted::Sorted;
use super::spill::{Pace, Spill};
use super::{Row, Stream};
use crate::tree::SortKey;
use crate::{Env, Slot};

#[derive(Clone, Copy)]
pub(super) struct Order<'k> {
    pub keys: &'k [SortKey],
    /// How many of the keys name a row's group.
    pub group_keys: usize,
    /// Only this many rows are wanted, so later ones may be left out. It is above zero.
    pub first: Option<usize>,
}

pub(super) fn open<'a>(
    input: Stream,
    keys: &[SortKey],
    distinct_on: Option<usize>,
    carried: &'a [Slot],
    first: Option<usize>,
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let first = first.filter(|&first| first > 0);
    let group_keys = distinct_on.filter(|_| first.is_none()).unwrap_or(keys.len());
    let rows = sorted(&input, Order { keys, group_keys, first }, carried, row, env)?;
    drop(input);
    let is_picked_by =
        |slot: &Slot| keys[..group_keys].iter().any(|it| it.expr.as_slot() == Some(*slot));
    let unpicked: Vec<_> =
        carried.iter().copied().filter(|it| distinct_on.is_some() && !is_picked_by(it)).collect();
    rows.into_stream(env, move |rows, row, out| {
        while distinct_on.is_none() || rows.next_group()? {
            let Some(mut record) = rows.next()? else { break };
            row.tick(env)?;
            row.unpack(carried, &mut record.values);
            // If this one is not there, another takes its place.
            if let Some(failure) = row.doubt.take_if(|_| distinct_on.is_some()) {
                row.make_unknown(unpicked.iter().copied(), failure);
            }
            out(row)?;
        }
        Ok(())
    })
}

/// Packs the `carried` slots of a stream's rows, and their doubts, under their keys.
pub(super) fn sorted(
    input: &Stream,
    order: Order,
    carried: &[Slot],
    row: &Row,
    env: &Env,
) -> Result<Sorted> {
    let (spill, width) = (Spill::new(env), carried.len() + 1);
    let (group, rest) = order.keys.split_at(order.group_keys);
    let hands = input.fold(row, env, Hand::default, |hand, part, row| {
        let Hand { records, key, bar, pace } = hand;
        key.clear();
        let of_group = put_sort_keys(key, group, row, env)?;
        let group_bytes = key.len();
        let of_rest = put_sort_keys(key, rest, row, env)?;
        let doubt = row.doubt.clone().or(of_group).or(of_rest);
        env.may_keep(&doubt)?;
        if bar.as_ref().is_some_and(|bar| *key >= *bar) {
            return Ok(());
        }
        let doubt = doubt.map_or(Value::Null, Value::Failed);
        records.push(
            head_of(key),
            part,
            key,
            group_bytes,
            values_in(carried, row).chain([&doubt]),
        )?;
        let (bytes, rows) = (records.held_bytes(), records.entries.len());
        match order.first.filter(|count| rows >= count.saturating_mul(2).max(256)) {
            Some(count) if !spill.is_due_before(bytes, records.packed_bytes() / 2) => {
                hand.trim(count, width)
            }
            None => spill.relieve(records, width, pace),
            Some(_) => spill.write(std::mem::take(records), width),
        }
    })?;
    spill.sorted(hands.into_iter().map(|hand| hand.records).collect(), width)
}

/// One thread's rows.
#[derive(Default)]
struct Hand {
    records: Records,
    key: Vec<u8>,
    /// Once enough rows have been kept, the greatest of their keys. Later rows must be below it.
    bar: Option<Vec<u8>>,
    pace: Pace,
}

impl Hand {
    /// Keeps only the `count` least.
    fn trim(&mut self, count: usize, width: usize) -> Result<()> {
        let mut entries = std::mem::take(&mut self.records.entries);
        let old = std::mem::take(&mut self.records);
        let (_, last, _) = entries
            .select_nth_unstable_by(count - 1, |a, b| compare(a, b, |entry| old.record(entry).key));
        self.bar = Some(old.record(last).key.to_vec());
        self.pace = Pace::default();
        entries.truncate(count);
        entries.sort_unstable_by_key(|entry| entry.at);
        let mut values = Vec::new();
        for entry in entries {
            let mut record = old.record(&entry);
            values.clear();
            values.extend((0..width).map(|_| record.values.next_value()));
            let (part, group) = (entry.part as usize, record.group.len());
            self.records.push(entry.head, part, record.key, group, &values)?;
        }
        Ok(())
    }
}
