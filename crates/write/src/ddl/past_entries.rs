//! Making a new index lead to the versions that ended before it was built.
//!
//! `history()` and `diff()` find rows through the history of an index's entries. So each value that
//! a row no longer has gets a *trace*: a delete, on a key that no live entry can have. It is written
//! after the version ended, so it expires no sooner.

use daybook_catalog::{Index, Table, encode_key};
use daybook_format::{KeyRange, MAX_BODY_BYTES, Op, Position, Space};
use daybook_projection::Transaction;
use daybook_store::{Reader, VersionRef};
use daybook_value::Result;

use crate::errors::write_error;
use crate::limits::MAX_KEY_BYTES;

/// One transaction of a build stops at whichever it reaches first.
const BATCH_VERSIONS: usize = 1 << 18;
const BATCH_BYTES: usize = 1 << 20;

pub(super) enum Tracing {
    /// It goes on through these rows, from this version of the first.
    From(KeyRange, Position),
    Done,
    /// A trace would not fit, or would need an expression that may fail on an old version.
    /// The index will serve only the rows that are live at the position read.
    Impossible,
}

impl Tracing {
    pub fn of(rows: KeyRange) -> Self {
        Self::From(rows, Position::ORIGIN)
    }
}

/// Writes all the traces in the statement's transaction, and says whether that could be done.
/// With `may_change`, later statements of the transaction may end the live versions too.
pub(super) fn at_once(
    txn: &mut Transaction,
    table: &Table,
    index: &Index,
    may_change: bool,
) -> Result<bool> {
    let mut tracing = Tracing::of(table.space().range());
    while let Tracing::From(rest, position) = tracing {
        if txn.written_bytes() > MAX_BODY_BYTES / 2 {
            return Ok(false);
        }
        tracing = trace(txn, table, index, (&rest, position), may_change)?;
    }
    Ok(matches!(tracing, Tracing::Done))
}

/// Writes one batch of traces. It depends on nothing that a later entry can change.
pub(super) fn trace(
    txn: &mut Transaction,
    table: &Table,
    index: &Index,
    (range, first): (&KeyRange, Position),
    with_live: bool,
) -> Result<Tracing> {
    if index.computed.is_some() {
        return Ok(Tracing::Impossible);
    }
    let from = (&range.start[..], first);
    let (mut versions, before) = (txn.snapshot().history(range)?, txn.written_bytes());
    let wanted: Vec<_> = (0..table.columns.len()).map(|p| index.columns.contains(&p)).collect();
    let trace_of = |key: &[u8], value: &[u8]| -> Result<Vec<u8>> {
        let (mut values, mut trace) = (Vec::new(), Vec::new());
        table.decode(key, value, Some(&wanted), &mut values)?;
        encode_key(index.space, index.columns.iter().map(|&place| &values[place]), &mut trace);
        Ok([&trace, &key[Space::PREFIX_BYTES..], &[0]].concat())
    };
    // The last version read, unless it was a delete.
    let (mut last_key, mut last_value, mut count) = (Vec::new(), Vec::new(), 0);
    while let Some(VersionRef { key, position, op, value }) = versions.next()? {
        crate::run::count_row()?;
        if (key, position) < from {
            continue;
        }
        let ended = match (with_live, op) {
            (true, Op::Insert | Op::Update) => Some(trace_of(key, value)?),
            (false, _) if last_key == key => {
                let old = trace_of(key, &last_value)?;
                (op == Op::Delete || old != trace_of(key, value)?).then_some(old)
            }
            _ => None,
        };
        match ended {
            Some(trace) if trace.len() > MAX_KEY_BYTES => return Ok(Tracing::Impossible),
            Some(trace) => {
                txn.delete(trace, key[Space::PREFIX_BYTES..].to_vec()).map_err(write_error)?
            }
            None => {}
        }
        count += 1;
        if count > BATCH_VERSIONS || txn.written_bytes() - before >= BATCH_BYTES {
            return Ok(Tracing::From(
                KeyRange { start: key.to_vec(), end: range.end.clone() },
                position,
            ));
        }
        (if op == Op::Delete { &[] } else { key }).clone_into(&mut last_key);
        value.clone_into(&mut last_value);
    }
    Ok(Tracing::Done)
}
