//! What a series of lookups on one thread remembers between them.
//!
//! Every page and file handle taken from the shared caches costs a lock and a reference count.
//! With many threads reading the same few tables, those cache lines are most of a lookup's time.

use std::sync::Arc;

use daybook_format::Position;

use super::{Index, Root, Table};
use crate::folder::{FileId, Handle};
use crate::{Result, Version};

const MOST_TABLES: usize = 32;

#[derive(Default)]
pub struct Trail(Vec<Stop>);

struct Stop {
    file: FileId,
    handle: Handle,
    root: Arc<Root>,
    /// The index page last used, and its number.
    page: Option<(usize, Index)>,
}

impl Trail {
    /// The same as [`Table::get`].
    pub fn get(&mut self, table: &Table, key: &[u8], at: Position) -> Result<Option<Version>> {
        let Stop { handle, root, page, .. } = self.visit(table)?;
        let number = root.pages.find(key, at);
        let (_, index) = match page {
            Some(known) if known.0 == number => known,
            _ => page.insert((number, table.index_page(root, number)?.into_owned())),
        };
        let extent = index.extent(index.find(key, at));
        let found = table.get_in(extent, key, at, |buffer| {
            table.stored.read_through(handle, extent.start.into(), buffer)
        });
        // A repair may give a damaged file's name to a sound one.
        found.inspect_err(|_| self.0.clear())
    }

    fn visit(&mut self, table: &Table) -> Result<&mut Stop> {
        let file = table.meta.file.id;
        if let Some(place) = self.0.iter().position(|visit| visit.file == file) {
            return Ok(&mut self.0[place]);
        }
        if self.0.len() == MOST_TABLES {
            self.0.remove(0);
        }
        Ok(self.0.push_mut(Stop {
            file,
            handle: table.stored.handle()?,
            root: table.root()?.into_owned(),
            page: None,
        }))
    }
}
