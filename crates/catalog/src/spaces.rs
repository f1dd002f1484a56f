//! The key spaces that Daybook keeps for itself. No SQL statement can name one as its target.

use std::sync::LazyLock;

use daybook_format::Space;
use daybook_value::Type;

use crate::{Column, Table};

/// Definitions of tables, views, roles and grants.
pub const CATALOG: Space = Space(1);
/// Legal holds: the rows of [`holds`].
pub const HOLDS: Space = Space(2);
/// The outcomes of requests that carried an id.
pub const REQUESTS: Space = Space(3);
/// The record of who read what.
pub const READ_LOG: Space = Space::READ_LOG;
/// The last value reserved for each identity column.
pub const IDENTITIES: Space = Space(5);
/// The retention period, and a key for each restore.
pub const RETENTION: Space = Space::RETENTION;
/// Holds no keys. Names `daybook.log` in grants.
pub const LOG: Space = Space(7);
/// Holds no keys. Names the first schema, `public`, in grants.
pub const PUBLIC_SCHEMA: Space = Space(8);
/// How far expired request ids have been deleted, and when the keys of dropped tables last were.
pub const SWEEPS: Space = Space(9);
/// Each role's password, if it has been changed.
pub const PASSWORDS: Space = Space(16);
/// A key for each index that was dropped unfinished, so that a repeat of its request is told so
/// after that history has expired.
pub const ABANDONED: Space = Space(17);
/// How far each named piece of work in parts has got, from cluster version 6.
pub const PARTS: Space = Space(18);
/// Holds no keys. Names `daybook.changes` in grants, from cluster version 6.
pub const FEED: Space = Space(20);
/// Holds no keys. Names the database in grants, from cluster version 6.
pub const DATABASE: Space = Space(32);
/// Holds no keys. Names `daybook.events` in grants, from cluster version 8.
pub const EVENTS: Space = Space(48);
/// Advisory locks and their leases, from cluster version 8.
pub const ADVISORY_LOCKS: Space = Space(62);

/// The first table, view or index. Each later one takes the next number; none is used twice.
pub const FIRST_USER: Space = Space(256);

/// The tables in the schema `daybook` that only the administrator reads until they are granted.
pub const GRANTABLE: [(&str, Space); 5] =
    [("changes", FEED), ("events", EVENTS), ("holds", HOLDS), ("log", LOG), ("reads", READ_LOG)];

/// `daybook.holds(name, position)`.
pub fn holds() -> &'static Table {
    static TABLE: LazyLock<Table> = LazyLock::new(|| {
        Table::system(HOLDS, "holds", &[("name", Type::Text), ("position", Type::Int8)], &[0])
    });
    &TABLE
}

impl Table {
    /// A table that Daybook itself writes. `key` gives places in `columns`.
    pub fn system(id: Space, name: &str, columns: &[(&str, Type)], key: &[usize]) -> Self {
        let mut table = Self::new(id, name.to_owned());
        for &(name, ty) in columns {
            table.add_column(Column::new(name.to_owned(), ty));
        }
        key.iter().for_each(|&place| table.columns[place].not_null = true);
        table.key = key.to_vec();
        table
    }
}
