//! A statement's result, as a record keeps it.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_copy::take_binary_field;
use daybook_lock::Mutex;
use daybook_value::{Context, ObjectNames, Result, SqlError, Type, text};
use daybook_write::Stamp;
use serde::{Deserialize, Serialize};

use super::put_row;
use crate::transaction::Effect;
use crate::{Column, Layout, Notice, Outcome, Rows, Table, Tag};

#[derive(Clone, Serialize, Deserialize)]
pub struct StoredEffect {
    tag: Option<Tag>,
    table: Option<StoredTable>,
}

#[derive(Clone, Serialize, Deserialize)]
struct StoredTable {
    columns: Arc<[Column]>,
    position_columns: Vec<usize>,
    time_columns: Vec<usize>,
    row_count: u64,
    /// Row after row, each value as in binary COPY.
    values: Vec<u8>,
}

impl StoredEffect {
    pub fn new(effect: &Effect) -> Self {
        let stamped =
            |kind| effect.stamps.iter().filter(move |s| s.1 == kind).map(|s| s.0).collect();
        let table = effect.outcome.table.as_deref().map(|Table { layout, rows }| {
            let mut values = Vec::new();
            rows.iter()
                .for_each(|row| put_row(&mut values, layout.columns.iter().map(|c| c.ty), row));
            StoredTable {
                columns: Arc::clone(&layout.columns),
                position_columns: stamped(Stamp::Position),
                time_columns: stamped(Stamp::Time),
                row_count: rows.len() as u64,
                values,
            }
        });
        Self { tag: effect.outcome.tag.clone(), table }
    }

    pub fn columns(&self) -> &[Column] {
        self.table.as_ref().map_or(&[], |table| &table.columns)
    }

    pub fn has_rows(&self) -> bool {
        self.table.is_some()
    }

    pub fn command(&self) -> &str {
        self.tag.as_ref().map_or("", |tag| &tag.command)
    }

    pub fn restore(&self, wording: &Wording, mut context: Context) -> Result<Effect> {
        let notices = wording.notes.iter().cloned().map(Notice::Note).collect();
        let mut effect =
            Effect::from(Outcome { tag: self.tag.clone(), notices, ..Outcome::default() });
        context.names = (!wording.names.0.is_empty()).then(|| Arc::new(wording.names.clone()) as _);
        let Some(stored) = &self.table else { return Ok(effect) };
        let (mut values, mut rows) = (stored.values.as_slice(), Rows::default());
        for _ in 0..stored.row_count {
            let row = stored.columns.iter().map(|column| take_binary_field(&mut values, column.ty));
            rows.push(&row.collect::<Result<Vec<_>>>()?);
        }
        let layout = Layout { columns: Arc::clone(&stored.columns), context };
        effect.outcome.table = Some(Arc::new(Table { layout, rows }));
        effect.stamps.extend(stored.position_columns.iter().map(|&c| (c, Stamp::Position)));
        effect.stamps.extend(stored.time_columns.iter().map(|&c| (c, Stamp::Time)));
        Ok(effect)
    }
}

/// What a result is shown with, besides its values.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Wording {
    notes: Vec<String>,
    names: Names,
}

impl Wording {
    pub fn of(outcome: &Outcome) -> Self {
        let notes = outcome.notices.iter().filter_map(|notice| match notice {
            Notice::Note(note) => Some(note.clone()),
            Notice::Warning(..) => None,
        });
        let names = outcome.table.as_deref().and_then(Names::used_by).unwrap_or_default();
        Self { notes: notes.collect(), names }
    }
}

/// What a `regclass` and its like were printed as, by the OIDs of the type and of the object.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Names(BTreeMap<(u32, u32), String>);

impl Names {
    fn used_by(Table { layout, rows }: &Table) -> Option<Self> {
        let noting = Arc::new(Noting(layout.context.names.clone()?, Mutex::default()));
        let context = Context { names: Some(noting.clone()), ..layout.context.clone() };
        for (value, column) in rows.iter().flat_map(|row| row.iter().zip(&*layout.columns)) {
            text::write(&mut Vec::new(), column.ty, value, &context);
        }
        Some(std::mem::take(&mut noting.1.lock()))
    }
}

impl ObjectNames for Names {
    fn oid_of(&self, _: Type, _: &str) -> Result<u32> {
        Err(SqlError::internal("a recorded result is only printed"))
    }

    fn name_of(&self, ty: Type, oid: u32) -> Option<String> {
        self.0.get(&(ty.oid(), oid)).cloned()
    }
}

/// A catalog's names, and those that it has been asked for.
struct Noting(Arc<dyn ObjectNames>, Mutex<Names>);

impl ObjectNames for Noting {
    fn oid_of(&self, ty: Type, name: &str) -> Result<u32> {
        self.0.oid_of(ty, name)
    }

    fn name_of(&self, ty: Type, oid: u32) -> Option<String> {
        let name = self.0.name_of(ty, oid)?;
        self.1.lock().0.insert((ty.oid(), oid), name.clone());
        Some(name)
    }
}
