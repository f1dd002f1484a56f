//! One entry's worth of new blocks, with the move of the floor that they allow.

use std::collections::BTreeMap;

use daybook_format::probe::planted;
use daybook_format::{DecodeError, Position, key, reads};
use daybook_store::{Reader, Snapshot};

use super::ledger::{STEPS_IN_WINDOW, Step};
use super::{Filter, Half, Ledger, List, Listed, Result, SPAN_MICROS};
use crate::read_log::batch::time_of;
use crate::read_log::{Record, Scratch, Stored};

/// A round takes about this much of records, unpacked: some 65,000 lookups.
const ROUND_BYTES: usize = 2 << 20;
/// Or this many batches, so that a group is quick to fetch.
const ROUND_BATCHES: usize = 1024;

pub struct Round {
    before: Ledger,
    pub writes: BTreeMap<Vec<u8>, Vec<u8>>,
}

/// A batch, a piece or a gap, with its value.
pub(super) type Whole = (Listed, Vec<u8>);

impl Round {
    /// `None` until enough batches wait. The stores will keep `window_bytes` of the listed ones.
    pub fn next(snapshot: &Snapshot, window_bytes: u64) -> Result<Option<Self>> {
        let before = Ledger::read(snapshot)?;
        let size = ROUND_BYTES.min((window_bytes / STEPS_IN_WINDOW) as usize).max(1);
        // A filter would copy the statements of destroyed records into a new entry.
        let after = before.listed.max(snapshot.view().destroyed_to()?);
        let Some((through, batches)) = oldest(snapshot, after, size)? else {
            return Ok(None);
        };
        let times =
            batches.iter().map(|(it, _)| time_of(&it.key)).collect::<Result<Vec<_>, _>>()?;
        let (mut ledger, mut writes, mut start) = (before.clone(), BTreeMap::new(), 0);
        while let Some(first) = times.get(start) {
            let end = times.partition_point(|time| time.0 - first.0 < SPAN_MICROS);
            let name = [first.0.to_be_bytes(), ledger.blocks.to_be_bytes()].concat();
            let (list, filter) = block(&batches[start..end])?;
            writes.extend([(Half::List.key(&name), list), (Half::Filter.key(&name), filter)]);
            (ledger.blocks, start) = (ledger.blocks + 1, end);
        }
        let bytes = batches.iter().map(|(it, value)| (it.key.len() + value.len()) as u64).sum();
        let latest = *times.last().expect("a round has a batch");
        let floor = ledger.add(Step { through, bytes, latest }, window_bytes);
        let floor = planted("reads-floor-passes-blocks").then(|| snapshot.position()).or(floor);
        writes.extend(floor.map(|it| (reads::FLOOR.to_vec(), key::horizon_value(it).to_vec())));
        writes.insert(Ledger::KEY.to_vec(), super::encode(&ledger));
        Ok(Some(Self { before, writes }))
    }

    /// False if another has been written since. Ask in the transaction that will write this one.
    pub fn is_next(&self, reader: &dyn Reader) -> Result<bool> {
        Ok(Ledger::read(reader)? == self.before)
    }
}

/// A position, and all the batches from `after` to there, if they come to about `size`.
fn oldest(
    snapshot: &Snapshot,
    after: Position,
    size: usize,
) -> Result<Option<(Position, Vec<Whole>)>> {
    let mut through = snapshot.position();
    // Keys are only roughly in the log's order, so a scan that stopped early may have missed some.
    loop {
        let (mut batches, mut bytes, mut sizes) = (Vec::new(), 0, Vec::new());
        let is_whole = visit(snapshot, (after, through), |batch| {
            bytes += batch.0.records_bytes;
            sizes.push((batch.0.entry, batch.0.records_bytes));
            batches.push(batch);
            bytes < 2 * size && batches.len() < 2 * ROUND_BATCHES
        })?;
        sizes.sort_unstable();
        let mut bytes = 0;
        let last = sizes.iter().zip(1..).find(|&(&(_, more), count)| {
            bytes += more;
            bytes >= size || count >= ROUND_BATCHES
        });
        let Some((&(cut, _), _)) = last else { return Ok(None) };
        if !is_whole && cut < through {
            through = cut;
            continue;
        }
        // One entry's batches are never parted, however many they are.
        let mut batches = if is_whole { batches } else { between(snapshot, after, cut)? };
        batches.retain(|(batch, _)| batch.entry <= cut);
        return Ok(Some((cut, batches)));
    }
}

pub(super) fn between(snapshot: &Snapshot, after: Position, last: Position) -> Result<Vec<Whole>> {
    let mut batches = Vec::new();
    let take = |batch| {
        batches.push(batch);
        true
    };
    visit(snapshot, (after, last), take).map(|_| batches)
}

/// Returns false if `take` did.
fn visit(
    snapshot: &Snapshot,
    (after, through): (Position, Position),
    mut take: impl FnMut(Whole) -> bool,
) -> Result<bool> {
    let mut batches = snapshot.scan_within(&reads::batches(), after, through)?;
    while let Some(found) = batches.next()? {
        let records_bytes = Stored::new(found.key, found.value)?.records_bytes()?;
        let listed = Listed { key: found.key.to_vec(), entry: found.position, records_bytes };
        if !take((listed, found.value.to_vec())) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The values of its list and its filter.
fn block(batches: &[Whole]) -> Result<(Vec<u8>, Vec<u8>), DecodeError> {
    let list = list_of(batches)?;
    let records_bytes = list.batches.iter().map(|batch| batch.records_bytes).sum();
    let sizes = (list.first_entry(), records_bytes);
    Ok((list.encode()?, with_records(batches, |records| Filter::encode(records, sizes))?))
}

pub(super) fn list_of(batches: &[Whole]) -> Result<List, DecodeError> {
    let (mut least, mut most) = (u64::MAX, 0);
    for (batch, value) in batches {
        let read = Stored::new(&batch.key, value)?.positions;
        (least, most) = (least.min(*read.start()), most.max(*read.end()));
    }
    Ok(List { positions: least..=most, batches: batches.iter().map(|it| it.0.clone()).collect() })
}

type Records<'i, 'a> = &'i mut dyn Iterator<Item = Result<(u32, Record<'a>), DecodeError>>;

/// Lends a block's records, each with its group.
pub(super) fn with_records<T>(
    batches: &[Whole],
    then: impl FnOnce(Records<'_, '_>) -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    let mut scratch = Scratch::default();
    let plain = |(batch, value): &Whole| Stored::new(&batch.key, value)?.plain(&mut scratch);
    let plain = batches.iter().map(plain).collect::<Result<Vec<_>, _>>()?;
    then(&mut plain.iter().enumerate().flat_map(|(place, batch)| {
        let (group, mut records) = (Filter::group(place, batches.len()), batch.records());
        std::iter::from_fn(move || records.next().transpose())
            .map(move |found| found.map(|(_, record)| (group, record)))
    }))
}
