//! The tables of `pg_catalog`.
//!
//! A table's columns are declared as `name type`, or as `name type = text` if every row has the
//! same value. Its function gives the other columns, in order. A column that is declared as
//! `name type key` names a class or a type, and the function makes few rows if one is [`Sought`].
//!
//! `*` leaves out the columns after a semicolon, and `tableoid`. A column that is added to a released
//! table goes there, since a stored view's `*` must keep its columns.

mod absent;
mod dependencies;
mod policies;
mod relations;
mod roles;
mod types;

use std::sync::LazyLock;

use daybook_query::Bounds;
use daybook_value::{Context, Result, Type, Value, text};

use crate::Listing;
use crate::objects::{Oid, Sought};

type Row = Vec<Value>;
type Rows<'a> = Result<Box<dyn Iterator<Item = Row> + 'a>>;

fn rows<'a>(all: impl IntoIterator<Item = Row, IntoIter: 'a>) -> Rows<'a> {
    Ok(Box::new(all.into_iter()))
}

macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$(daybook_value::Value::from($value)),*] };
}
use row;

struct Declaration {
    name: &'static str,
    /// The one that it has in PostgreSQL.
    oid: Oid,
    columns: &'static str,
    rows: fn(Listing<'_>) -> Rows<'_>,
}

pub struct Table {
    pub name: &'static str,
    pub oid: Oid,
    pub columns: Vec<Column>,
    /// How many of them `*` gives.
    pub shown: usize,
    /// The places of those that are declared as keys.
    pub keys: Vec<usize>,
    rows: fn(Listing<'_>) -> Rows<'_>,
}

pub struct Column {
    pub name: &'static str,
    pub ty: Type,
    is_key: bool,
    constant: Option<Value>,
}

pub static TABLES: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let all = [
        relations::TABLES,
        roles::TABLES,
        types::TABLES,
        dependencies::TABLES,
        policies::TABLES,
        absent::TABLES,
    ];
    let table = |&Declaration { name, oid, columns, rows }| {
        let shown = columns.split(';').take(1).flat_map(|first| first.split(',')).count();
        let own =
            Column { name: "tableoid", ty: Type::Oid, is_key: false, constant: Some(oid.into()) };
        let columns = Vec::from_iter(columns.split([',', ';']).map(Column::parse).chain([own]));
        let keys = (0..columns.len()).filter(|&place| columns[place].is_key).collect();
        Table { name, oid, columns, shown, keys, rows }
    };
    all.into_iter().flatten().map(table).collect()
});

impl Column {
    fn parse(declared: &'static str) -> Self {
        let mut words = declared.split_whitespace().peekable();
        let name = words.next().expect("a column has a name");
        let ty = match words.next().expect("a column has a type") {
            "char" => Type::Char,
            "int2vector" => Type::INT2VECTOR,
            ty => Type::parse(ty).expect("a column's type exists"),
        };
        let is_key = words.next_if_eq(&"key").is_some();
        let constant = words.next().map(|_equals| match words.next().unwrap_or_default() {
            "null" => Value::Null,
            value => text::parse(ty, value, &Context::default()).expect("a constant fits its type"),
        });
        Self { name, ty, is_key, constant }
    }
}

impl Table {
    pub fn sought<'a>(&self, bounds: &'a Bounds) -> Option<Sought<'a>> {
        self.keys.iter().find_map(|&column| {
            let (least, greatest) = bounds.of(column).into_inner();
            (least == greatest)
                .then_some(Sought::Oid(least))
                .or(bounds.name(column).map(Sought::Named))
        })
    }

    pub fn rows<'a>(&'a self, listing: Listing<'a>) -> Rows<'a> {
        rows((self.rows)(listing)?.map(|given| {
            let mut given = given.into_iter();
            let value = |column: &Column| column.constant.clone().or_else(|| given.next());
            let row: Option<Row> = self.columns.iter().map(value).collect();
            let row = row.filter(|_| given.next().is_none());
            row.unwrap_or_else(|| panic!("a row of {} has the wrong length", self.name))
        }))
    }
}

fn array<T: Into<Value>>(items: impl IntoIterator<Item = T>) -> Value {
    items.into_iter().map(Into::into).collect::<Vec<_>>().into()
}

/// One row, all of constants.
fn single(_: Listing<'_>) -> Rows<'_> {
    rows([Vec::new()])
}
