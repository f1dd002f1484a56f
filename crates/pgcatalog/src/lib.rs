//! `pg_catalog` and `information_schema`, as far as drivers and tools read them.
//!
//! Nothing here is stored. Rows are made from the [`Catalog`] at the position read, and today's
//! catalog decides which of them a role sees. Each table has the columns that tools ask for,
//! which are not all of PostgreSQL's. `docs/clients.md` lists the differences.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod comments;
mod definitions;
mod dump;
mod functions;
mod index_columns;
mod names;
mod namespaces;
mod objects;
mod privileges;
mod procedures;
mod sequences;
mod tables;
mod user_types;

use daybook_catalog::{Catalog, RoleId, SearchPath};
use daybook_query::{Bounds, Edition, Extensions, Host, HostFunction, VirtualTable};
use daybook_value::{Result, Value};

pub use crate::dump::Dump;
use crate::functions::FUNCTIONS;
pub use crate::names::{Names, classes_of};
pub use crate::objects::Sought;
pub use crate::sequences::Sequence;
use crate::tables::TABLES;

/// The ids of this crate's tables and functions start here, clear of any other host's.
pub const FIRST_ID: u32 = 1 << 16;

/// Whether this is `pg_type` or `pg_enum`.
pub fn lists_types(table: u32) -> bool {
    let table = table.checked_sub(FIRST_ID).and_then(|place| TABLES.get(place as usize));
    table.is_some_and(|table| matches!(table.name, "pg_type" | "pg_enum"))
}

/// The declarations, for binding.
pub struct PgCatalog;

fn is_pg_catalog(schema: Option<&str>) -> bool {
    matches!(schema, None | Some("pg_catalog"))
}

impl Extensions for PgCatalog {
    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        if !is_pg_catalog(schema) || args.is_some() {
            return None;
        }
        let (table, id) = TABLES.iter().zip(FIRST_ID..).find(|(table, _)| table.name == name)?;
        let columns = table.columns.iter().map(|column| (column.name.to_owned(), column.ty));
        Some(VirtualTable {
            id,
            parameters: Vec::new(),
            columns: columns.collect(),
            ordered_by: &[],
            keys: &table.keys,
        })
    }

    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction> {
        let (function, id) = FUNCTIONS.iter().zip(FIRST_ID..).find(|(function, _)| {
            function.names.split(' ').any(|known| known == name)
                && (function.required..=function.parameters.len()).contains(&args)
        })?;
        is_pg_catalog(schema).then(|| HostFunction {
            id,
            parameters: function.parameters[..args].to_vec(),
            result: function.result,
            volatile: false,
        })
    }

    fn hides_column(&self, table: u32, place: usize) -> bool {
        table.checked_sub(FIRST_ID).is_some_and(|table| place >= TABLES[table as usize].shown)
    }

    fn view(&self, schema: Option<&str>, name: &str) -> Option<&str> {
        let wanted = (schema.unwrap_or("pg_catalog"), name);
        views().find(|(name, _)| *name == wanted).map(|(_, query)| query)
    }
}

/// The schema, name and query of each view. They call some functions that only a session has.
pub fn views() -> impl Iterator<Item = ((&'static str, &'static str), &'static str)> {
    include_str!("views.sql").split("\nCREATE VIEW ").skip(1).filter_map(|statement| {
        let (name, query) = statement.split_once(" AS\n")?;
        Some((name.split_once('.')?, query))
    })
}

/// What one role may see of the catalog at one position.
#[derive(Clone, Copy)]
pub struct Listing<'a> {
    /// The catalog at the position read.
    pub catalog: &'a Catalog,
    /// The catalog whose privileges apply.
    pub today: &'a Catalog,
    pub role: RoleId,
    /// The one in effect.
    pub path: &'a SearchPath,
    /// `None` where only names are asked for.
    pub server: Option<&'a dyn Server>,
    /// Set for pg_dump.
    pub dump: Option<Dump>,
    /// Set if only the rows of one class or type are wanted.
    pub sought: Option<Sought<'a>>,
    /// What the statement wants of the table that is being listed.
    pub bounds: Option<&'a Bounds>,
}

/// A definition may name whatever its server has, so it can be worked out only with that.
pub trait Server: Sync {
    fn names(&self) -> &dyn Extensions;
    fn edition(&self) -> Result<Edition>;
    /// The database's name.
    fn database(&self) -> &str;
}

impl Host for Listing<'_> {
    fn call(&self, id: u32, args: &[Value]) -> Result<Value> {
        if args.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        (FUNCTIONS[(id - FIRST_ID) as usize].call)(*self, args)
    }

    fn rows(
        &self,
        id: u32,
        _: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        let table = &TABLES[(id - FIRST_ID) as usize];
        if table.keys.iter().any(|&key| bounds.of(key).is_empty()) {
            return Ok(());
        }
        let listing = Listing { sought: table.sought(bounds), bounds: Some(bounds), ..*self };
        for row in table.rows(listing)? {
            if !emit(&row)? {
                break;
            }
        }
        Ok(())
    }
}
