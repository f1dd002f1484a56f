//! From a stored version to slots.

use daybook_format::{DecodeError, Op, Position, Space, row};
use daybook_store::VersionRef;
use daybook_value::{Result, Text, Value, cell, key};

use super::Row;
use super::packing::{Packed, put_bytes, put_whole};
use super::past::Past;
use crate::tree::{Scan, Versions};
use crate::{Env, Slots};

/// A copy of a version, kept after its cursor has moved or may move.
#[derive(Clone, Debug)]
pub(super) struct Held {
    key_bytes: usize,
    /// The key, then the value.
    bytes: Vec<u8>,
    pub position: Position,
    pub op: Op,
    pub until: Option<Position>,
}

impl Held {
    pub const EMPTY: Self = Self {
        key_bytes: 0,
        bytes: Vec::new(),
        position: Position::ORIGIN,
        op: Op::Delete,
        until: None,
    };

    #[inline]
    pub fn set(&mut self, version: &VersionRef) {
        self.bytes.clear();
        self.bytes.extend_from_slice(version.key);
        self.bytes.extend_from_slice(version.value);
        (self.key_bytes, self.position, self.op) =
            (version.key.len(), version.position, version.op);
    }

    pub fn of(version: &VersionRef) -> Self {
        let mut held = Self::EMPTY;
        held.set(version);
        held
    }

    /// As [`Held::set`], with the key moved to `space`.
    pub fn set_in(&mut self, space: Space, version: &VersionRef) {
        self.set(version);
        self.bytes[..Space::PREFIX_BYTES].copy_from_slice(&space.prefix());
    }

    #[inline]
    pub fn get(&self) -> VersionRef<'_> {
        let (key, value) = self.bytes.split_at(self.key_bytes);
        VersionRef { key, position: self.position, op: self.op, value }
    }

    pub fn save(version: &VersionRef, until: Option<Position>, out: &mut Vec<u8>) {
        let number = |position: Position| Value::Int(position.get() as i64);
        put_bytes(out, version.key);
        put_bytes(out, version.value);
        put_whole(out, &number(version.position));
        put_whole(out, &Value::Int(version.op as i64));
        put_whole(out, &until.map_or(Value::Null, number));
    }

    pub fn restore<'p>(saved: &mut Packed<'p>) -> Result<(VersionRef<'p>, Option<Position>)> {
        let (key, value) = (saved.next_bytes(), saved.next_bytes());
        let position = Position::new(saved.next_number() as u64);
        let op = Op::try_from(saved.next_number() as u8)?;
        let until = saved.next_value().as_int().map(|until| Position::new(until as u64));
        Ok((VersionRef { key, position, op, value }, until))
    }
}

impl Row {
    /// Keeps a scan's version for [`Decoder::read_held`].
    #[inline]
    pub(super) fn hold(&mut self, scan: &Scan, version: &VersionRef, until: Option<Position>) {
        let (_, held) = match self.held.iter().position(|(first, _)| *first == scan.slots.first) {
            Some(place) => &mut self.held[place],
            None => self.held.push_mut((scan.slots.first, Held::EMPTY)),
        };
        held.set(version);
        held.until = until;
    }

    /// Appends the version that it holds of the scan.
    pub(super) fn save_held(&self, scan: &Scan, out: &mut Vec<u8>) {
        let (_, held) = self
            .held
            .iter()
            .find(|it| it.0 == scan.slots.first)
            .expect("the scan holds its versions");
        Held::save(&held.get(), held.until, out);
    }

    pub(super) fn restore_held(&mut self, scan: &Scan, saved: &mut Packed) -> Result<()> {
        Held::restore(saved).map(|(version, until)| self.hold(scan, &version, until))
    }
}

/// Reads some of a table's columns, and steps over the others.
#[derive(Debug, Default)]
pub(crate) struct Decoder {
    /// The places to read from cells, in rising order.
    cells: Vec<usize>,
    /// Whether to read each part of the key, up to the last one wanted.
    key_parts: Vec<bool>,
    position: bool,
    time: bool,
    /// Whether the time's slot gets its date instead.
    day: bool,
    label: bool,
    until: bool,
    op: bool,
    key: bool,
    /// Whether any of the flags above is set.
    has_hidden: bool,
    /// Whether a column that it reads has a default that old versions must not show.
    hides_defaults: bool,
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
            day: false,
            label: slots.label().into_iter().any(wants),
            until: wants(slots.until()),
            op: wants(slots.op()),
            key: wants(slots.key()),
            hides_defaults: scan.versions != Versions::Live
                && (table.columns.iter().enumerate())
                    .any(|(place, column)| column.missing.is_some() && wants(slots.column(place))),
            has_hidden: slots.all().skip(table.columns.len()).any(wants),
        }
    }

    pub(super) fn with_day_for_time(self) -> Self {
        Self { day: true, ..self }
    }

    /// Reads the version that the scan below left in the row.
    #[inline]
    pub fn read_held(&self, scan: &Scan, row: &mut Row, env: &Env) -> Result<()> {
        let (_, held) = row
            .held
            .iter()
            .find(|(first, _)| *first == scan.slots.first)
            .expect("the scan holds its versions");
        self.read(scan, &held.get(), held.until, &mut row.values, env)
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
        if self.hides_defaults {
            Past::hide_later_columns(scan, version, row, env)?;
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
            match cells.next().transpose()? {
                Some(Some(bytes)) if column.earlier.is_empty() => {
                    cell::get_into(column.ty, bytes, &mut own[place])?
                }
                Some(None) if !column.not_null => own[place] = Value::Null,
                _ => own[place] = read_slowly(scan, version, place)?,
            }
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
        let slots = scan.slots;
        if version.position == Position::SPECULATIVE
            && (self.position || self.time || self.label || self.op)
        {
            // This fails, and tells the transaction that it must do without speculating.
            env.reader.stamp(version.position)?;
        }
        if self.position {
            set_position(&mut row[slots.position().0], Some(version.position));
        }
        if self.until {
            set_position(&mut row[slots.until().0], until);
        }
        if self.op {
            let name = match version.op {
                _ if version.position <= scan.start(env)? => "initial",
                Op::Insert => "insert",
                Op::Update => "update",
                Op::Delete => "delete",
            };
            if row[slots.op().0].as_str() != Some(name) {
                row[slots.op().0] = Value::Text(Text::new_static(name));
            }
        }
        if self.key {
            // A row of the past is the same one whichever space its table is in by now.
            let start = if scan.versions == Versions::Live { 0 } else { Space::PREFIX_BYTES };
            row[slots.key().0] = Value::bytes(&version.key[start..]);
        }
        let is_committed = version.position != Position::UNCOMMITTED;
        if self.day {
            match (
                is_committed.then(|| env.stamps.day(version.position, env)).transpose()?,
                &mut row[slots.time().0],
            ) {
                (Some(day), Value::Date(place)) => *place = day,
                (day, place) => *place = day.into(),
            }
        } else if self.time {
            match (
                is_committed.then(|| env.stamps.time(version.position, env)).transpose()?,
                &mut row[slots.time().0],
            ) {
                (Some(time), Value::TimestampTz(place)) => *place = time.into(),
                (time, place) => *place = time.into(),
            }
        }
        if self.label {
            let label =
                is_committed.then(|| env.stamps.label(version.position, env)).transpose()?;
            [row[slots.actor().0], row[slots.person().0], row[slots.reason().0]] =
                label.unwrap_or_default();
        }
        Ok(())
    }
}

/// A transaction's own writes have no position yet.
#[inline]
fn set_position(place: &mut Value, position: Option<Position>) {
    match (position.and_then(|position| i64::try_from(position.get()).ok()), place) {
        (Some(new), Value::Int(number)) => *number = new,
        (new, place) => *place = new.into(),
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
