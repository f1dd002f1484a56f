//! What is stored under the name of work in parts. A name stands for one statement for ever.

use std::collections::BTreeSet;

use daybook_catalog::{Catalog, Relation, Table, View, spaces};
use daybook_format::{KeyRange, Space};
use daybook_projection::Transaction;
use daybook_store::Reader;
use daybook_value::{Precision, Result, SqlError, Timestamp, Type};
use daybook_write::{Plan, write_error};
use serde::{Deserialize, Serialize};

use crate::job::Job;
use crate::request::{Circumstances, Fingerprint};
use crate::syntax::Outline;

/// The first byte of the stored value. The rest is postcard.
const VERSION: u8 = 1;
/// The same for work that goes by an added key, whose columns follow. It needs cluster version 7.
const BY_ADDED_KEY: u8 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    statement: Fingerprint,
    role: u32,
    /// What `now()` gives in every part, in microseconds.
    now: i64,
    /// `None` before the first part.
    meaning: Option<Meaning>,
    /// The driver's first key that no part has covered, less its space. `None` once all is done.
    pub next: Option<Vec<u8>>,
    /// The sum of the parts' counts.
    pub rows: u64,
    /// The cells and [`kind`]s of the added primary key that `next` is of. Empty if it is a stored key.
    #[serde(skip)]
    added_key: Vec<(u16, Type)>,
}

/// What each name in a statement stood for, with its type, and the settings that it used.
#[derive(Clone, Serialize, Deserialize)]
pub struct Meaning {
    /// The id and [`essence`] of each record of the catalog that a name was bound to.
    records: Vec<(u32, Fingerprint)>,
    /// The table, cell, name and [`kind`] of each column that it reads or gives a value.
    columns: Vec<(u32, u16, String, Type)>,
    zone: String,
    circumstances: Circumstances,
}

impl Progress {
    /// For work that `call` is the first to ask for.
    pub fn new(call: &Job, sql: &str) -> Self {
        Self {
            statement: Fingerprint::text(call.shared(), &Outline::of(sql)),
            role: call.role().0,
            now: call.now.0,
            meaning: None,
            next: Some(Vec::new()),
            rows: 0,
            added_key: Vec::new(),
        }
    }

    pub fn now(&self) -> Timestamp {
        Timestamp(self.now)
    }

    /// What is stored under `name`, or else a copy of this. Refuses a name that stands for other work.
    pub fn or_stored(&self, name: &str, reader: &dyn Reader) -> Result<Self> {
        let Some(found) = reader.get(&key(name))? else { return Ok(self.clone()) };
        let stored = Self::decode(&found.value).ok_or_else(|| {
            SqlError::internal(format!("the progress of \"{name}\" is unreadable"))
        })?;
        if (stored.statement, stored.role) != (self.statement, self.role) {
            let message = format!("\"{name}\" is the name of another statement, or another role's");
            return Err(SqlError::invalid_parameter(message)
                .with_hint("Give new work a new name. To go on, send the first call again."));
        }
        Ok(stored)
    }

    /// If it is unfinished and goes by stored keys: the next of those, and the tables that it uses.
    pub(super) fn stored_place(&self) -> Option<(&[u8], BTreeSet<Space>)> {
        let meaning = self.meaning.as_ref().filter(|_| self.added_key.is_empty())?;
        let ids =
            meaning.records.iter().map(|it| it.0).chain(meaning.columns.iter().map(|it| it.0));
        Some((self.next.as_ref()?, ids.map(Space).collect()))
    }

    pub(super) fn decode(value: &[u8]) -> Option<Self> {
        match value.split_first()? {
            (&VERSION, rest) => postcard::from_bytes(rest).ok(),
            (&BY_ADDED_KEY, rest) => {
                let (progress, added_key) = postcard::from_bytes(rest).ok()?;
                Some(Self { added_key, ..progress })
            }
            _ => None,
        }
    }

    pub fn store(&self, name: &str, txn: &mut Transaction) -> Result<()> {
        let value = match self.added_key.is_empty() {
            true => postcard::to_extend(self, vec![VERSION]),
            false => postcard::to_extend(&(self, &self.added_key), vec![BY_ADDED_KEY]),
        };
        let value = value.expect("a vector has room");
        txn.put(key(name), value).map_err(write_error)
    }

    /// The table that the work has written, if `job` comes under other settings than it had.
    pub fn target_unless_alike(&self, job: &Job) -> Option<Space> {
        let was = self.meaning.as_ref().filter(|was| !was.circumstances.hold_for(job))?;
        was.records.first().map(|&(id, _)| Space(id))
    }

    /// Refuses to go on with a statement that no longer means what it did in the earlier parts.
    pub fn check_meaning(&self, job: &Job, plan: &Plan, read: &Catalog) -> Result<()> {
        let Some(was) = &self.meaning else { return Ok(()) };
        let is = Meaning::of(job, plan, read)?;
        if (&was.records, &was.columns) != (&is.records, &is.columns) {
            let message =
                "the statement's tables, views, columns or types have been renamed or changed";
            return Err(changed(message));
        }
        if was.zone != is.zone || !was.circumstances.hold_for(job) {
            let message = "the statement's earlier parts ran under other settings";
            return Err(SqlError::invalid_parameter(message).with_hint(format!(
                "Go on in the time zone {}, with the same login, daybook.person and search_path, \
                 and the same value in each setting that it reads.",
                was.zone
            )));
        }
        was.circumstances.note_in(&job.settings_read);
        Ok(())
    }

    /// The space of the keys that it goes by. A row that is inserted again gets a new hidden key, so
    /// work that begins on a table with an added primary key goes by that, if it `may`.
    pub fn settle_order(&mut self, driver: &Table, may: bool) -> Result<Space> {
        let index = driver.added_key();
        let columns = index.iter().flat_map(|it| &it.columns).map(|&place| &driver.columns[place]);
        let key = Vec::from_iter(columns.map(|it| (it.cell, kind(it.ty.base()))));
        if self.meaning.is_none() && may {
            self.added_key.clone_from(&key);
        }
        match index {
            _ if self.added_key.is_empty() => Ok(driver.space()),
            Some(index) if key == self.added_key => Ok(index.space),
            _ => Err(changed("the primary key that the work goes by has been dropped or changed")),
        }
    }

    /// The keys that no part has covered, if it goes by those of this space.
    pub fn rest_of(&self, rows: Space) -> KeyRange {
        let KeyRange { start, end } = rows.range();
        let start = self.next.as_ref().map_or_else(|| end.clone(), |it| [&start[..], it].concat());
        KeyRange { start, end }
    }

    /// After a part that has covered the driver's keys up to `end`.
    pub fn after(self, (rows, end): (Space, &[u8]), count: u64, meaning: Meaning) -> Self {
        let next = end.strip_prefix(&rows.prefix()).map(<[u8]>::to_vec);
        Self { meaning: Some(meaning), next, rows: self.rows + count, ..self }
    }
}

impl Meaning {
    /// `catalog` is that of the position which it reads.
    pub fn of(job: &Job, plan: &Plan, catalog: &Catalog) -> Result<Self> {
        let (bound, target) = (plan.bound(), plan.target().expect("a part writes one table"));
        let (table, read) = (target.table, bound.relations.iter().map(|used| used.id));
        let written = target.given.iter().chain(target.assigned);
        let written = written.map(|&place| (table.id, &table.columns[place]));
        let columns = written.chain(bound.columns.iter().filter_map(|used| {
            let table = catalog.table_by_id(used.table)?;
            Some((table.id, &table.columns[table.place_of_cell(used.cell)?]))
        }));
        let named = [table.id].into_iter().chain(read).chain(bound.named_types.iter().copied());
        let records = named.map(|id| {
            let essence = catalog.relation_by_id(id).map(essence).unwrap_or_default();
            (id.0, Fingerprint::bytes(job.shared(), &essence))
        });
        Ok(Self {
            records: records.collect(),
            columns: columns
                .map(|(table, it)| (table.0, it.cell, it.name.clone(), kind(it.ty)))
                .collect(),
            zone: job.settings.get("timezone")?.1.to_owned(),
            circumstances: Circumstances::of(job),
        })
    }
}

fn changed(message: &str) -> SqlError {
    SqlError::invalid_parameter(message).with_hint(
        "Undo that change, or do the rest under a new name, with a WHERE that leaves out the rows \
         that are done.",
    )
}

/// A whole record, less only what is known to leave a statement's meaning alone.
fn essence(record: &Relation) -> Vec<u8> {
    match record {
        // Its columns in use are compared one by one. Changing the rest is the way on from an error.
        Relation::Table(_) => Vec::new(),
        // Labels keep their order for good, no cast names a domain, and a sequence's values are drawn.
        Relation::Type(_) | Relation::Sequence(_) => Vec::new(),
        Relation::View(view) => {
            // Its lineage has all that it uses of its sources.
            let mut view = View { sources: Vec::new(), comment: None, ..View::clone(view) };
            (view.was_replaced, view.earlier_lineage, view.earlier_sources) = Default::default();
            view.columns.iter_mut().for_each(|column| column.comment = None);
            postcard::to_extend(&view, Vec::new()).expect("a vector has room")
        }
    }
}

/// The type, less any limit that only refuses values. Raising that is the way on from an overflow.
fn kind(ty: Type) -> Type {
    match ty {
        _ if ty.is_integer() => Type::Int8,
        Type::Varchar(_) => Type::Text,
        Type::Numeric(Some(Precision { scale, .. })) => {
            Type::Numeric(Some(Precision { digits: scale.max(1), scale }))
        }
        _ => ty,
    }
}

pub(super) fn key(name: &str) -> Vec<u8> {
    [&spaces::PARTS.prefix(), name.as_bytes()].concat()
}
