//! Rows and index entries as keys and values. A decoded row has one value for each place.
//!
//! A row's key is its table's space, then its key columns. Its value has one cell for each
//! column that the table ever had; a key column's cell is NULL if the key says it all.
//!
//! An index entry's key is the index's space, the indexed columns, then the row's key without
//! its space. In a unique index, unless a column is NULL, the row's key goes in the value
//! instead, so that testing for a duplicate reads one key and not a range.

use daybook_format::row::{self, Cell};
use daybook_format::{DecodeError, Space};
use daybook_value::{Result, Type, Value, cell, key};

use crate::{Column, Index, Table};

impl Table {
    /// Appends a row's values to `out`. Places that `wanted` leaves out are NULL.
    pub fn decode(
        &self,
        key: &[u8],
        value: &[u8],
        wanted: Option<&[bool]>,
        out: &mut Vec<Value>,
    ) -> Result<()> {
        let start = out.len();
        let is_wanted = |place: usize| wanted.is_none_or(|wanted| wanted[place]);
        let needed = (0..self.columns.len()).rfind(|&place| is_wanted(place)).map_or(0, |p| p + 1);
        let (mut cells, mut next_cell) = (row::cells(value), 0);
        out.reserve(self.columns.len());
        for (place, column) in self.columns[..needed].iter().enumerate() {
            if !is_wanted(place) {
                out.push(Value::Null);
                continue;
            }
            for _ in next_cell..column.cell {
                cells.next().transpose()?;
            }
            next_cell = column.cell + 1;
            let cell = cells.next().transpose()?.unwrap_or(column.missing.as_deref());
            out.push(if column.earlier.is_empty() {
                cell::get(column.ty, cell)?
            } else {
                column.decode_retyped(cell, row::cells(value).count())?
            });
        }
        out.resize(start + self.columns.len(), Value::Null);

        let mut parts = after_space(key)?;
        let needed = self.key.iter().rposition(|&place| is_wanted(place)).map_or(0, |p| p + 1);
        for &place in &self.key[..needed] {
            let (ty, value) = (self.columns[place].ty, &mut out[start + place]);
            if is_wanted(place) && value.is_null() {
                *value = key::take(&mut parts, ty)?;
            } else {
                key::skip(&mut parts, ty)?;
            }
        }
        Ok(())
    }

    /// Whether two stored values of one key show the same in every column. Their bytes may differ
    /// if a column was added, dropped or converted in between. One that cannot be read differs.
    pub fn is_same_row(&self, key: &[u8], old: &[u8], new: &[u8]) -> bool {
        let has_todays_shape = |value| row::cells(value).count() == self.columns.len();
        let is_untouched = usize::from(self.width) == self.columns.len();
        if old == new || is_untouched && has_todays_shape(old) && has_todays_shape(new) {
            return old == new;
        }
        let mut values = Vec::new();
        let decoded = [old, new].iter().all(|it| self.decode(key, it, None, &mut values).is_ok());
        let (old, new) = values.split_at(values.len() / 2);
        decoded && old.iter().zip(new).all(|(old, new)| old.is_identical(new))
    }

    /// Appends a row's stored value. Each value must already have its column's type.
    pub fn encode_value(&self, values: &[Value], out: &mut Vec<u8>) -> Result<()> {
        let mut next_cell = 0;
        for (place, column) in self.columns.iter().enumerate() {
            (next_cell..column.cell).for_each(|_| row::put_cell(out, None));
            next_cell = column.cell + 1;
            self.encode_cell(place, &values[place], out)?;
        }
        (next_cell..self.width).for_each(|_| row::put_cell(out, None));
        Ok(())
    }

    /// Appends the cell of one place.
    #[inline]
    pub fn encode_cell(&self, place: usize, value: &Value, out: &mut Vec<u8>) -> Result<()> {
        let ty = self.columns[place].ty;
        if self.key.contains(&place) && key::round_trips(ty) {
            row::put_cell(out, None);
            return Ok(());
        }
        cell::put(out, ty, value)
    }

    /// Appends a row's key. For a table with a hidden key, that is only the space.
    pub fn encode_key(&self, values: &[Value], out: &mut Vec<u8>) {
        encode_key(self.space(), self.key.iter().map(|&place| &values[place]), out);
    }

    /// The text and the type of each value in an index's entries.
    pub fn parts_of<'a>(&'a self, index: &'a Index) -> impl Iterator<Item = (&'a str, Type)> {
        let (places, parts) = match &index.computed {
            Some(computed) => (&[][..], &computed.parts[..]),
            None => (&index.columns[..], &[][..]),
        };
        self.parts_at(places).chain(parts.iter().map(|part| (&*part.formula.expression, part.ty)))
    }

    /// The same for a key over these places.
    pub fn parts_at<'a>(&'a self, places: &'a [usize]) -> impl Iterator<Item = (&'a str, Type)> {
        places.iter().map(|&place| (&*self.columns[place].name, self.columns[place].ty))
    }

    /// Appends the key of the row that an entry of one of this table's indexes points to.
    pub fn row_key(
        &self,
        index: &Index,
        entry_key: &[u8],
        entry_value: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let mut rest = entry_value;
        if rest.is_empty() {
            rest = after_space(entry_key)?;
            self.parts_of(index).try_for_each(|(_, ty)| key::skip(&mut rest, ty))?;
        }
        out.extend_from_slice(&self.space().prefix());
        out.extend_from_slice(rest);
        Ok(())
    }

    /// Whether the stored row that an entry points to has the entry's values. Release 0.3.0 could
    /// leave *stray* entries in an index, which point to no row or to one with other values. It
    /// had no computed index.
    pub fn has_entry(
        &self,
        (key, value): (&[u8], &[u8]),
        index: &Index,
        entry_key: &[u8],
    ) -> Result<bool> {
        Ok(index.computed.is_some() || self.entry_key(index, key, value)? == entry_key)
    }
}

impl Index {
    /// Appends the key of a row's entry, and returns the entry's value. That value is empty
    /// unless no other row may have the same entry key.
    pub fn encode_entry<'a>(
        &self,
        values: &[Value],
        row_key: &'a [u8],
        out: &mut Vec<u8>,
    ) -> &'a [u8] {
        assert!(self.computed.is_none(), "the entries of {} need its formulas", self.name);
        self.encode_parts(self.columns.iter().map(|&place| &values[place]), row_key, out)
    }

    /// The same, from the values of the index's parts.
    pub fn encode_parts<'a, 'v>(
        &self,
        mut parts: impl Iterator<Item = &'v Value> + Clone,
        row_key: &'a [u8],
        out: &mut Vec<u8>,
    ) -> &'a [u8] {
        encode_key(self.space, parts.clone(), out);
        let row = &row_key[Space::PREFIX_BYTES..];
        if self.unique && !parts.any(Value::is_null) {
            return row;
        }
        out.extend_from_slice(row);
        &[]
    }
}

/// Appends a space, then values: a whole key, or the start of a range of them.
pub fn encode_key<'a>(space: Space, parts: impl IntoIterator<Item = &'a Value>, out: &mut Vec<u8>) {
    out.extend_from_slice(&space.prefix());
    parts.into_iter().for_each(|part| key::put(out, part));
}

fn after_space(key: &[u8]) -> Result<&[u8], DecodeError> {
    key.get(Space::PREFIX_BYTES..).ok_or(DecodeError::Invalid("key"))
}

impl Column {
    /// Reads a cell in the type that the column had when a row of this width was written, and
    /// takes it through each later type. That depends on no setting.
    #[cold]
    fn decode_retyped(&self, cell: Cell<'_>, width: usize) -> Result<Value> {
        let since = self.earlier.iter().filter(|earlier| width <= usize::from(earlier.width));
        let mut types = since.map(|earlier| earlier.ty).chain([self.ty]);
        let mut from = types.next().unwrap_or(self.ty);
        let mut value = cell::get(from, cell)?;
        for to in types {
            value = cell::convert(value, from, to)?;
            from = to;
        }
        Ok(value)
    }
}
