//! From a stored version to slots.

use daybook_format::{DecodeError, Op, Position, Space, row};
use daybook_store::VersionRef;
use daybook_value::{Result, Text, Value, cell, key};

use crate::tree::Scan;
use crate::{Env, Slots};

/// Reads some of a table's columns, and steps over the others.
#[derive(Debug, Default)]
pub(super) struct Decoder {
    /// The places to read from cells, in rising order.
    cells: Vec<usize>,
    /// Whether to read each part of the key, up to the last one wanted.
    key_parts: Vec<bool>,
    position: bool,
    time: bool,
    label: bool,
    until: bool,
    op: bool,
    key: bool,
    /// Whether any of the flags above is set.
    has_hidden: bool,
}

impl Decoder {
    pub fn new(scan: &Scan, wanted: &Slots) -> Self {
        let (table, slots) = (&scan.table, scan.slots);
        let wants = |slot| wanted.contains(&slot);
        let from_key = |place: usize| {
            table.key.contains(&place)
                && key::round_trips(table.columns[place].ty)
                && table.columns[place].earlier.is_empty()
        };
        let mut key_parts: Vec<_> =
            table.key.iter().map(|&place| wants(slots.column(place)) && from_key(place)).collect();
        key_parts.truncate(key_parts.iter().rposition(|&wanted| wanted).map_or(0, |last| last + 1));
        Self {
            cells: (0..table.columns.len())
                .filter(|&place| wants(slots.column(place)) && !from_key(place))
                .collect(),
            key_parts,
            position: wants(slots.position()),
            time: wants(slots.time()),
            label: wants(slots.actor()) || wants(slots.reason()),
            until: wants(slots.until()),
            op: wants(slots.op()),
            key: wants(slots.key()),
            has_hidden: slots.all().skip(table.columns.len()).any(wants),
        }
    }

    pub fn wants_until(&self) -> bool {
        self.until
    }

    /// `until` is the position of the key's next version, if that is known and wanted.
    #[inline]
    pub fn read(
        &self,
        scan: &Scan,
        version: &VersionRef,
        until: Option<Position>,
        row: &mut [Value],
        env: &Env,
    ) -> Result<()> {
        let own = &mut row[scan.slots.first..][..scan.slots.columns];
        if !self.cells.is_empty() {
            self.read_cells(scan, version, own)?;
        }
        if !self.key_parts.is_empty() {
            let mut parts =
                version.key.get(Space::PREFIX_BYTES..).ok_or(DecodeError::Invalid("key"))?;
            for (&place, &wanted) in scan.table.key.iter().zip(&self.key_parts) {
                let ty = scan.table.columns[place].ty;
                if wanted {
                    own[place] = key::take(&mut parts, ty)?;
                } else {
                    key::skip(&mut parts, ty)?;
                }
            }
        }
        if self.has_hidden { self.read_hidden(scan, version, until, row, env) } else { Ok(()) }
    }

    #[inline]
    fn read_cells(&self, scan: &Scan, version: &VersionRef, own: &mut [Value]) -> Result<()> {
        let (mut cells, mut next_cell) = (row::cells(version.value), 0);
        for &place in &self.cells {
            let column = &scan.table.columns[place];
            for _ in next_cell..column.cell {
                cells.next().transpose()?;
            }
            next_cell = column.cell + 1;
            own[place] = match cells.next().transpose()? {
                Some(cell @ Some(_)) if column.earlier.is_empty() => cell::get(column.ty, cell)?,
                Some(None) if !column.not_null => Value::Null,
                _ => read_slowly(scan, version, place)?,
            };
        }
        Ok(())
    }

    fn read_hidden(
        &self,
        scan: &Scan,
        version: &VersionRef,
        until: Option<Position>,
        row: &mut [Value],
        env: &Env,
    ) -> Result<()> {
        let number = |position: Position| Value::from(i64::try_from(position.get()).ok());
        let (slots, is_committed) = (scan.slots, version.position != Position::UNCOMMITTED);
        if self.position {
            row[slots.position().0] = number(version.position);
        }
        if self.until {
            row[slots.until().0] = until.map_or(Value::Null, number);
        }
        if self.op {
            row[slots.op().0] = Value::Text(Text::new_static(match version.op {
                Op::Insert => "insert",
                Op::Update => "update",
                Op::Delete => "delete",
            }));
        }
        if self.key {
            row[slots.key().0] = Value::bytes(version.key);
        }
        if self.time || self.label {
            let stamp = is_committed.then(|| env.stamps.get(version.position, self.label, env));
            let (time, label) = stamp.transpose()?.unzip();
            row[slots.time().0] = time.into();
            if self.label {
                [row[slots.actor().0], row[slots.reason().0]] = label.flatten().unwrap_or_default();
            }
        }
        Ok(())
    }
}

/// For a row written before its column was added, or got its present type.
#[inline(never)]
fn read_slowly(scan: &Scan, version: &VersionRef, place: usize) -> Result<Value> {
    let wanted: smallvec::SmallVec<[bool; 32]> =
        (0..scan.table.columns.len()).map(|other| other == place).collect();
    let mut values = Vec::new();
    scan.table.decode(version.key, version.value, Some(&wanted), &mut values)?;
    Ok(values.swap_remove(place))
}
