//! What a `COPY ... TO` reads, as a query.

use daybook_catalog::Table;

#[derive(Debug)]
pub enum CopySource {
    Query(String),
    /// No `columns` mean those that a `COPY ... FROM` would take.
    Table {
        name: Vec<String>,
        columns: Vec<String>,
    },
}

impl CopySource {
    /// The name of the table, if only its definition tells the columns.
    pub fn whole_table(&self) -> Option<&[String]> {
        match self {
            Self::Table { name, columns } if columns.is_empty() => Some(name),
            _ => None,
        }
    }

    /// `whole` is the table that has that name, if any has.
    pub fn sql(&self, whole: Option<&Table>) -> String {
        let (name, columns) = match self {
            Self::Query(sql) => return sql.clone(),
            Self::Table { name, columns } => (name, columns),
        };
        let all = whole.map_or(&[][..], |table| &table.columns);
        let given = all.iter().filter(|it| it.generated.is_none()).map(|it| it.name.clone());
        let given = Vec::from_iter(given);
        let columns = if given.len() < all.len() { &given } else { columns };
        let columns = if columns.is_empty() { "*".into() } else { quoted(columns, ", ") };
        format!("SELECT {columns} FROM {}", quoted(name, "."))
    }
}

fn quoted(names: &[String], separator: &str) -> String {
    let quote = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
    names.iter().map(quote).collect::<Vec<_>>().join(separator)
}
