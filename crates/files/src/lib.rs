//! Files in and out of a cluster, as an ordinary client: `docs/files.md` is the manual.
//!
//! Values are read and written by `daybook-value`, the server's own code, and travel in
//! PostgreSQL's binary format. So no value from a file is ever part of a statement's text.

pub mod export;
mod formula;
pub mod import;

use daybook_client::postgres::Statement;
use daybook_value::{SqlError, Type, quote_identifier};

/// Stands for NULL in an unquoted CSV field, as an empty field does.
const NULL_MARK: &str = "\\N";

/// It stays at the start of each file, where several are joined.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// Alone on a line and unquoted, it ends the data for PostgreSQL's `COPY`.
const END_MARK: &str = "\\.";

/// Whether a row that starts so may be the sum of the others.
fn is_totals_label(text: &str) -> bool {
    let words = [
        "total",
        "totals",
        "grand total",
        "subtotal",
        "sum",
        "summe",
        "gesamt",
        "totale",
        "totaal",
    ];
    // As in `Total (3 rows):`.
    let label = text.trim_end_matches(':').trim_end();
    let remark = label.split_once('(').filter(|_| label.ends_with(')'));
    let label = remark.map_or(label, |(before, _)| before.trim_end());
    words.iter().any(|word| word.eq_ignore_ascii_case(label))
}

/// Whether a text has a name's words, whatever their letter case, spacing and punctuation.
fn is_like_name(text: &str, name: &str) -> bool {
    fn letters(text: &str) -> impl Iterator<Item = char> {
        text.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase)
    }
    letters(text).eq(letters(name)) && name.contains(char::is_alphabetic)
}

/// A column of a table or of a query's result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}

/// Reads a table's name. As in SQL, a plain one is folded to lower case, and a quoted one is not.
/// It gives the name itself, or SQL's spelling if there is a schema or any other dot.
pub fn table_name(text: &str) -> Result<String, String> {
    match &parts_of(text).map(plain_name).collect::<Result<Vec<_>, _>>()?[..] {
        [name] if !name.contains('.') => Ok(name.clone()),
        parts @ ([_] | [_, _]) => {
            Ok(Vec::from_iter(parts.iter().map(|it| quote_identifier(it))).join("."))
        }
        _ => Err("give a table, or a schema and a table".into()),
    }
}

/// Splits a name at the dots outside its quotes.
fn parts_of(name: &str) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    name.split(move |c: char| {
        is_quoted ^= c == '"';
        !is_quoted && c == '.'
    })
}

fn plain_name(text: &str) -> Result<String, String> {
    let name = match text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None if text.chars().all(|c| c.is_alphanumeric() || c == '_') => text.to_ascii_lowercase(),
        None => text.into(),
    };
    if name.is_empty() { Err("the name is empty".into()) } else { Ok(name) }
}

/// What [`table_name`] gave, for a statement.
fn table_in_sql(table: &str) -> String {
    if table.contains('.') { table.into() } else { quote_identifier(table) }
}

/// The query for a whole table.
pub fn select_all(table: &str) -> String {
    format!("SELECT * FROM {}", table_in_sql(table))
}

fn columns_of(statement: &Statement) -> Result<Vec<Column>, SqlError> {
    let columns = statement.columns().iter().map(|column| {
        let ty = Type::try_from((column.type_().oid(), column.type_modifier()))?;
        Ok(Column { name: column.name().into(), ty })
    });
    columns.collect()
}

/// A text for a message: quoted, cut short, and with no control character to reach a terminal.
fn shown(text: &str) -> String {
    let end = text.floor_char_boundary(80);
    format!("{:?}{}", &text[..end], if end < text.len() { "..." } else { "" })
}
