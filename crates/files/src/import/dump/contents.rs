//! What a dump has for each table, by the table's own columns.
//!
//! It takes a pass of its own, since only the server knows those, and some only after the schema.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Seek, SeekFrom};

use super::fields::{self, Lists};
use super::reader::{Item, Kind, Reader};
use crate::import::error::ImportError;
use crate::import::sample::Sample;
use crate::import::server::Server;

/// Of each table, as of a file.
const SAMPLED_ROWS: usize = 1 << 16;

/// A dump's rows for one table.
#[derive(Default)]
pub struct Rows {
    /// The table's, in order.
    columns: Vec<String>,
    /// The places of those for which some row has no constant.
    unfilled: BTreeSet<usize>,
    pub by_name: Sample,
    pub by_place: Sample,
}

impl Rows {
    /// Then the table itself refuses a row that it has.
    pub fn fill(&self, key: &[String]) -> bool {
        let is_filled = |name| self.place(name).is_some_and(|it| !self.unfilled.contains(&it));
        !key.is_empty() && key.iter().map(String::as_str).all(is_filled)
    }

    fn place(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|it| it == name)
    }

    /// Where each of a statement's values goes.
    fn places(&self, listed: &[String]) -> Vec<Option<usize>> {
        let names = if listed.is_empty() { &self.columns } else { listed };
        names.iter().map(|name| self.place(name)).collect()
    }

    fn add(&mut self, item: &Item, places: &[Option<usize>], row: &[String]) {
        let mut texts = vec![""; self.columns.len()];
        for (place, text) in places.iter().zip(row).filter_map(|(at, text)| at.zip(Some(text))) {
            texts[place] = text;
        }
        let may_vary =
            |text: &str| text.is_empty() || item.kind == Kind::Insert && text.contains('(');
        self.unfilled.extend((0..texts.len()).filter(|&place| may_vary(texts[place])));
        if !item.may_meet_itself() {
            self.by_name.add_named(self.columns.iter().map(String::as_str).zip(texts.clone()));
            self.by_place.add_ordered(texts.into_iter().enumerate());
            self.by_name.keep(SAMPLED_ROWS);
            self.by_place.keep(SAMPLED_ROWS);
        }
    }

    fn add_insert(&mut self, item: &Item) {
        let Lists { columns, rows } = fields::lists(&item.text);
        let places = self.places(&columns);
        rows.iter().for_each(|row| self.add(item, &places, row));
        if rows.is_empty() {
            // Its rows come from a query, so its text must stand for them.
            self.unfilled.extend(0..self.columns.len());
            self.add(item, &[Some(0)], std::slice::from_ref(&item.text));
        }
    }
}

pub struct Contents<'a> {
    file: &'a File,
    tables: BTreeMap<String, Rows>,
}

impl<'a> Contents<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, tables: BTreeMap::new() }
    }

    /// `None` unless it has been read.
    pub fn of(&self, table: &str) -> Option<&Rows> {
        self.tables.get(table)
    }

    /// Makes one pass for those of the tables that exist and have not been read with their present columns, if any.
    pub async fn read(
        &mut self,
        server: &mut Server,
        tables: &[&String],
    ) -> Result<(), ImportError> {
        let mut new = BTreeMap::new();
        for &table in tables {
            if let Some(shape) = server.shape(table).await? {
                let columns: Vec<_> = shape.columns.into_iter().map(|it| it.name).collect();
                if self.of(table).is_none_or(|read| read.columns != columns) {
                    new.insert(table.clone(), Rows { columns, ..Rows::default() });
                }
            }
        }
        if !new.is_empty() {
            // The loader's reader shares the file's offset.
            let offset = self.file.stream_position()?;
            let passed = self.pass(&mut new);
            self.file.seek(SeekFrom::Start(offset))?;
            passed?;
        }
        self.tables.extend(new);
        Ok(())
    }

    fn pass(&self, tables: &mut BTreeMap<String, Rows>) -> Result<(), ImportError> {
        let mut reader = Reader::new(self.file)?;
        let (mut kind, mut table, mut places) = (Kind::Other, None, None);
        while let Some(item) = reader.next()? {
            if item.kind == Kind::Insert || item.kind != kind {
                (kind, table, places) = (item.kind.clone(), item.table(), None);
            }
            let Some(rows) = table.as_ref().and_then(|it| tables.get_mut(it)) else { continue };
            if let Kind::Row(copy) = &item.kind {
                let places =
                    places.get_or_insert_with(|| rows.places(&fields::lists(copy).columns));
                rows.add(&item, places, &fields::row_of_copy(&item.text));
            } else {
                rows.add_insert(&item);
            }
        }
        Ok(())
    }
}
