//! Tables and functions that the layer above supplies, such as `daybook.log` and
//! `current_setting`. They are declared when a statement is bound and called when it runs.

use std::ops::RangeInclusive;

use daybook_catalog::SearchPath;
use daybook_format::{Position, Space};
use daybook_store::Snapshot;
use daybook_value::{Result, SqlError, Type, Value};

use crate::{Edition, Occasion};

/// A table, or a function that gives rows.
#[derive(Clone, Debug, PartialEq)]
pub struct VirtualTable {
    /// Comes back in [`Host::rows`].
    pub id: u32,
    pub parameters: Vec<Type>,
    pub columns: Vec<(String, Type)>,
    /// The rows come sorted by these integer columns. The first is a position in the log.
    pub ordered_by: &'static [usize],
    /// Given one value for any of these columns, the host finds its few rows without making the rest.
    pub keys: &'static [usize],
}

/// What a statement's conditions allow in a virtual table's `smallint`, `bigint`, `oid` and
/// `timestamptz` columns, and in its keys. Times are in microseconds since 1970.
#[derive(Clone, Debug, Default)]
pub struct Bounds {
    pub(crate) ranges: Vec<(usize, RangeInclusive<i64>)>,
    pub(crate) names: Vec<(usize, Value)>,
    pub(crate) unused: Vec<usize>,
}

impl Bounds {
    /// The only range that NULL may be in.
    pub const ALL: RangeInclusive<i64> = i64::MIN..=i64::MAX;

    /// False if the statement never looks at the column, which the host may then leave NULL.
    pub fn uses(&self, column: usize) -> bool {
        !self.unused.contains(&column)
    }

    /// The only text that is wanted in one of the table's keys.
    pub fn name(&self, column: usize) -> Option<&str> {
        self.names.iter().find(|(bounded, _)| *bounded == column)?.1.as_str()
    }

    pub fn of(&self, column: usize) -> RangeInclusive<i64> {
        let ranges = self.ranges.iter().filter(|(bounded, _)| *bounded == column);
        ranges.fold(Self::ALL, |all, (_, one)| {
            *all.start().max(one.start())..=*all.end().min(one.end())
        })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct HostFunction {
    /// Comes back in [`Host::call`].
    pub id: u32,
    /// An argument is passed as it is where this says [`Type::Unknown`].
    pub parameters: Vec<Type>,
    pub result: Type,
    /// It has an effect, or may block. It is then called once for each row, in the rows' order,
    /// on the statement's own thread.
    pub volatile: bool,
}

/// Names beyond the catalog's. A table in the catalog hides one that has no schema here.
pub trait Extensions {
    /// `args` is the number of arguments, or `None` for a name without brackets.
    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable>;

    /// Asked before the built-in functions, and for bare words such as `current_user`.
    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction>;

    /// Whether `*` leaves out the column at this place of a table. Stored views do not see such a
    /// column at all, so one that is added later cannot change what their names mean.
    fn hides_column(&self, _table: u32, _place: usize) -> bool {
        false
    }

    /// The one in effect for the statement's own bare names.
    fn search_path(&self) -> &SearchPath {
        SearchPath::PUBLIC
    }

    /// The text of a query that the name stands for.
    fn view(&self, _schema: Option<&str>, _name: &str) -> Option<&str> {
        None
    }
}

/// Runs what [`Extensions`] declared, on any of the statement's threads.
pub trait Host: Sync {
    /// NULL arguments are passed too.
    fn call(&self, id: u32, args: &[Value]) -> Result<Value>;

    /// Gives a table's rows to `emit`, in a fixed order, until it returns false. Rows that
    /// are outside `bounds` may be left out.
    fn rows(
        &self,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()>;

    /// The same for a table that writes instants into text, in `zone` and not in the session's.
    fn rows_in(
        &self,
        _zone: &daybook_value::TimeZone,
        _id: u32,
        _args: &[Value],
        _bounds: &Bounds,
        _emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        Err(SqlError::unsupported("reading a system table here"))
    }

    /// The bytes of each of these committed entries. It may wait for the log.
    fn entries(&self, _positions: &[Position]) -> Result<Vec<Vec<u8>>> {
        Err(SqlError::unsupported("reading the log here"))
    }

    fn entry(&self, position: Position) -> Result<Vec<u8>> {
        Ok(self.entries(&[position])?.remove(0))
    }

    /// The same throughout one execution. It may read the store, so it is not for every row.
    fn edition(&self) -> Result<Edition> {
        Ok(Edition::Current)
    }

    /// The path by which `AS OF` would read an earlier snapshot, unless it is the statement's own.
    fn path_at(&self, _then: &Snapshot) -> Result<Option<SearchPath>> {
        Ok(None)
    }

    /// Whether its reader could read all of this table without a view.
    fn shows_whole(&self, _table: Space) -> bool {
        true
    }

    /// The same for the owner of a view, or of a table with policies.
    fn shows_whole_to_owner(&self, owned: Space, table: Space) -> bool {
        let today = self.occasion().map(|it| it.viewer().today);
        today.is_some_and(|today| today.reads_whole(today.reader(owned), table))
    }

    /// Without one, a statement that is under a policy is refused.
    fn occasion(&self) -> Option<&dyn Occasion> {
        None
    }
}

/// For statements that may name only what is in the catalog.
pub struct NoExtensions;

impl Extensions for NoExtensions {
    fn table(&self, _: Option<&str>, _: &str, _: Option<usize>) -> Option<VirtualTable> {
        None
    }

    fn function(&self, _: Option<&str>, _: &str, _: usize) -> Option<HostFunction> {
        None
    }
}

impl Host for NoExtensions {
    fn call(&self, _: u32, _: &[Value]) -> Result<Value> {
        Err(SqlError::unsupported("calling a system function here"))
    }

    fn rows(
        &self,
        _: u32,
        _: &[Value],
        _: &Bounds,
        _: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        Err(SqlError::unsupported("reading a system table here"))
    }
}
