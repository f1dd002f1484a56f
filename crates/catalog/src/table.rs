//! A table's definition.
//!
//! A column has a *place*, its index in [`Table::columns`] and in a decoded row, and a *cell*,
//! its number in a stored row. Dropping a column moves later places and no cell, so a stored
//! row never needs rewriting.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_format::{Position, Space};
use daybook_value::{Reading, Type};
use serde::{Deserialize, Serialize};

use crate::{Computed, Formula, Identity};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// It stays through renames, and names the table in grants. See also [`Table::space`].
    pub id: Space,
    /// Where its rows are, if `TRUNCATE` has left the earlier ones behind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<Space>,
    #[serde(default = "crate::schema::public", skip_serializing_if = "crate::schema::is_public")]
    pub schema: String,
    pub name: String,
    /// Invariant: in rising order of cell.
    pub columns: Vec<Column>,
    /// The cells in a row written today, those of dropped columns included.
    pub width: u16,
    /// The places of the columns that make a row's key. Empty for a hidden key. Never changes,
    /// except to follow places: a primary key added later is a unique index.
    pub key: Vec<usize>,
    /// The name of the constraint that `key` stands for.
    pub key_name: String,
    #[serde(default, skip_serializing_if = "IndexNotes::is_empty")]
    pub key_notes: IndexNotes,
    pub indexes: Vec<Index>,
    /// In order of name, which is the order of testing.
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub cell: u16,
    pub ty: Type,
    /// The domain whose rules it has too. Invariant: `ty` is that domain's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<Space>,
    pub not_null: bool,
    /// An SQL expression.
    pub default: Option<String>,
    /// The time zone that the constants in `default` were written in.
    pub default_zone: String,
    #[serde(default = "Reading::first", skip_serializing_if = "Reading::is_first")]
    pub default_reading: Reading,
    pub identity: Option<Identity>,
    /// Invariant: every live row holds its value, and it reads no other generated column.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generated: Option<Box<Formula>>,
    /// The name of the identity's sequence. Releases before 0.3.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence_comment: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
    /// The cell of a row written before the column was added, in the column's first type.
    pub missing: Option<Vec<u8>>,
    /// The entry that added it gave the cell to every row that it wrote. Releases before 0.3.0 did not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub widened_rows: bool,
    /// The types that it had with another encoding, oldest first.
    pub earlier: Vec<EarlierType>,
}

/// A row of at most `width` cells holds the column as `ty`, or as a type earlier still.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierType {
    pub width: u16,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// Where its entries are.
    pub space: Space,
    pub name: String,
    /// The places that its entries depend on. Unless it is `computed`, they are its parts, in order.
    pub columns: Vec<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub computed: Option<Arc<Computed>>,
    /// The places declared `DESC`, for display. No answer depends on an index's direction.
    pub descending: Vec<usize>,
    /// The operator classes that were named, by position in `columns`. For display, too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub classes: BTreeMap<usize, String>,
    pub unique: bool,
    /// The constraint that it enforces, if it was declared as one.
    pub constraint: Option<Constraint>,
    /// Whether every row has its entry. Writes maintain an index either way; reads use only a
    /// valid one.
    pub valid: bool,
    /// Where the transaction that ended its build read, if others could write during the build.
    /// Releases before 0.4.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfinished_at: Option<Position>,
    /// Whether the history of its entries leads to every retained version of every row.
    #[serde(default)]
    pub covers_past: bool,
    /// How many statements have taken up its unfinished build again.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub resumed: u32,
    #[serde(default, skip_serializing_if = "IndexNotes::is_empty")]
    pub notes: IndexNotes,
}

/// What is kept of an index or a key only to be shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexNotes {
    /// The cells of the columns after `INCLUDE`. No entry holds them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub included: Vec<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constraint_comment: Option<String>,
}

impl IndexNotes {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Constraint {
    PrimaryKey,
    Unique,
}

/// A table's own key, or one of its unique indexes that is not [`Index::computed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UniqueKey<'a> {
    pub name: &'a str,
    /// Where its entries are, or the table's rows.
    pub space: Space,
    pub places: &'a [usize],
    pub constraint: Option<Constraint>,
    /// Whether every row has been tested against it.
    pub is_enforced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    /// An SQL expression over the table's columns, by today's names.
    pub expression: String,
    /// Its author's time zone. Its constants are read in it. See [`Check::follows_writer`].
    pub zone: String,
    #[serde(default = "Reading::first", skip_serializing_if = "Reading::is_first")]
    pub reading: Reading,
    /// It was added `NOT VALID`, so rows from before then may break it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub not_valid: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

impl Check {
    /// Whether it works in each writer's time zone, apart from its constants. A check from before
    /// cluster version 8 does, since stored rows might break it in its author's.
    pub fn follows_writer(&self) -> bool {
        self.reading < Reading::Sixth
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub name: String,
    /// Places in this table, in the order of the columns of `parent_key`.
    pub columns: Vec<usize>,
    pub parent: Space,
    /// The space of the parent's rows for its key, or else one of its unique indexes.
    pub parent_key: Space,
    /// It was added `NOT VALID`, so rows from before then may break it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub not_valid: bool,
    pub on_delete: Action,
    pub on_update: Action,
    #[serde(default, skip_serializing_if = "Timing::is_fixed")]
    pub timing: Timing,
    /// Positions in `columns`, in the order in which they were declared, if that is another.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub declared: Vec<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

impl ForeignKey {
    /// Puts its own places, or its parent's, in the order declared.
    pub fn as_declared(&self, places: &[usize]) -> Vec<usize> {
        (0..places.len()).map(|at| places[*self.declared.get(at).unwrap_or(&at)]).collect()
    }
}

/// When a foreign key is tested.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    /// After each statement.
    #[default]
    NotDeferrable,
    /// The same, unless the transaction asks otherwise.
    InitiallyImmediate,
    /// At the commit, unless the transaction asks otherwise.
    InitiallyDeferred,
}

impl Timing {
    pub fn is_fixed(&self) -> bool {
        *self == Self::NotDeferrable
    }
}

/// What happens to rows whose parent goes or changes its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
}

impl Column {
    /// A nullable column with no default. [`Table::add_column`] gives it its cell.
    pub fn new(name: String, ty: Type) -> Self {
        Self {
            name,
            cell: 0,
            ty,
            domain: None,
            not_null: false,
            default: None,
            default_zone: String::new(),
            default_reading: Reading::First,
            identity: None,
            generated: None,
            sequence: None,
            sequence_comment: None,
            comment: None,
            missing: None,
            widened_rows: false,
            earlier: Vec::new(),
        }
    }
}

impl Table {
    /// A table in `public`, with no columns and a hidden key.
    pub fn new(id: Space, name: String) -> Self {
        Self {
            id,
            moved_to: None,
            schema: crate::schema::public(),
            name,
            columns: Vec::new(),
            width: 0,
            key: Vec::new(),
            key_name: String::new(),
            key_notes: IndexNotes::default(),
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            comment: None,
        }
    }

    /// Where its rows are.
    #[inline]
    pub fn space(&self) -> Space {
        self.moved_to.unwrap_or(self.id)
    }

    /// The place of the column with this name.
    pub fn place(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    pub fn index(&self, space: Space) -> Option<&Index> {
        self.indexes.iter().find(|index| index.space == space)
    }

    /// The indexes that are of plain columns, and have an entry for every row.
    pub fn valid_indexes(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| index.valid && index.computed.is_none())
    }

    /// The places that order the keys in `space`: the table's own, or one of its indexes.
    pub fn places_of(&self, space: Space) -> Option<&[usize]> {
        if space == self.space() {
            return Some(&self.key);
        }
        self.index(space).map(|index| index.columns.as_slice())
    }

    /// Every unique key that has been declared, the table's own first. One whose index is
    /// unfinished has its name and its columns, and says nothing about the rows.
    pub fn declared_keys(&self) -> impl Iterator<Item = UniqueKey<'_>> {
        let own = (!self.key.is_empty()).then(|| UniqueKey {
            name: &self.key_name,
            space: self.space(),
            places: &self.key,
            constraint: Some(Constraint::PrimaryKey),
            is_enforced: true,
        });
        let plain = self.indexes.iter().filter(|index| index.unique && index.computed.is_none());
        let indexes = plain.map(|index| UniqueKey {
            name: &index.name,
            space: index.space,
            places: &index.columns,
            constraint: index.constraint,
            is_enforced: index.valid,
        });
        own.into_iter().chain(indexes)
    }

    /// The keys that no two rows share. Only these may decide an answer, or what a write does.
    pub fn enforced_keys(&self) -> impl Iterator<Item = UniqueKey<'_>> {
        self.declared_keys().filter(|key| key.is_enforced)
    }

    /// The primary key, even an unfinished one. A table may declare only one.
    pub fn declared_primary_key(&self) -> Option<UniqueKey<'_>> {
        self.declared_keys().find(|key| key.constraint == Some(Constraint::PrimaryKey))
    }

    /// The enforced primary key's name, space and places, whether or not it orders the rows.
    pub fn primary_key(&self) -> Option<(&str, Space, &[usize])> {
        let key = self.declared_primary_key().filter(|key| key.is_enforced)?;
        Some((key.name, key.space, key.places))
    }

    /// The enforced keys that have exactly these places, in any order.
    pub fn unique_keys_over(&self, places: &[usize]) -> impl Iterator<Item = (Space, &[usize])> {
        let keys = self.enforced_keys().map(|key| (key.space, key.places));
        keys.filter(move |(_, key)| {
            key.len() == places.len() && key.iter().all(|place| places.contains(place))
        })
    }

    /// Appends a column in a new cell, and returns its place.
    pub fn add_column(&mut self, column: Column) -> usize {
        self.columns.push(Column { cell: self.width, ..column });
        self.width += 1;
        self.columns.len() - 1
    }

    /// Removes a column that is not in the key, and the indexes and foreign keys that have it.
    pub fn remove_column(&mut self, place: usize) {
        assert!(!self.key.contains(&place), "column {place} is in the key of {}", self.name);
        self.columns.remove(place);
        self.indexes.retain(|index| !index.columns.contains(&place));
        self.foreign_keys.retain(|foreign| !foreign.columns.contains(&place));
        let indexed = self.indexes.iter_mut().flat_map(|i| [&mut i.columns, &mut i.descending]);
        let foreign = self.foreign_keys.iter_mut().map(|foreign| &mut foreign.columns);
        for later in indexed.chain(foreign).chain([&mut self.key]).flatten() {
            *later -= usize::from(*later > place);
        }
    }
}
