//! A dump's statements, in the order that suits Daybook.
//!
//! A dump makes keys and indexes after the rows. Here they come first: a primary key that is part
//! of `CREATE TABLE` names each row's history, and no index has to be built in one transaction.

use std::collections::{BTreeSet, HashMap};

use sha2::{Digest, Sha256};

use super::reader::{Item, Kind, table_in};

#[derive(Default)]
pub struct Outline {
    pub settings: Vec<Item>,
    /// The first transaction.
    pub schema: Vec<Item>,
    /// What follows the rows, or stands among them.
    pub later: Vec<Item>,
    /// The lines of the statements that `schema` stands for.
    pub early_lines: BTreeSet<u64>,
    pub rows: u64,
    /// Of the rows, each with its `COPY`. Two dumps of the same rows differ in their comments.
    content: Sha256,
    /// The tables that it has rows for.
    pub filled: BTreeSet<String>,
    /// The kind of the last row.
    filling: Option<Kind>,
    /// Each new table's place in `schema`.
    tables: HashMap<String, usize>,
}

impl Outline {
    pub fn add(&mut self, item: Item) {
        match item.kind {
            Kind::Setting => self.settings.push(item),
            Kind::Row(_) | Kind::Insert => {
                self.rows += item.rows();
                self.add_rows(&item);
            }
            _ if self.rows > 0 && !is_index(&item.text) => self.later.push(item),
            _ => self.add_to_schema(item),
        }
    }

    pub fn created(&self) -> impl Iterator<Item = String> {
        self.tables.values().filter_map(|&place| table_in(&self.schema[place].text))
    }

    pub fn digest(&self) -> String {
        format!("{:x}", self.content.clone().finalize())
    }

    fn add_rows(&mut self, item: &Item) {
        if item.kind == Kind::Insert || self.filling.as_ref() != Some(&item.kind) {
            self.filling = Some(item.kind.clone());
            self.filled.extend(item.table());
            if let Kind::Row(copy) = &item.kind {
                self.content.update(copy.as_bytes());
            }
        }
        self.content.update(&item.text);
    }

    fn add_to_schema(&mut self, item: Item) {
        self.early_lines.insert(item.line);
        if let Some((table, key)) = added_constraint(&item.text)
            && key.contains(" PRIMARY KEY (")
            && let Some(&place) = self.tables.get(table)
        {
            let create = &mut self.schema[place].text;
            *create = create.replacen(" (\n", &format!(" (\n    CONSTRAINT {key},\n"), 1);
            return;
        }
        let created = item.text.strip_prefix("CREATE TABLE ").and_then(|it| it.split_once(" (\n"));
        self.tables.extend(created.map(|(table, _)| (table.to_owned(), self.schema.len())));
        self.schema.push(Item { kind: Kind::Schema, ..item });
    }
}

/// The table, and the constraint from its name on.
fn added_constraint(statement: &str) -> Option<(&str, &str)> {
    let rest = statement.strip_prefix("ALTER TABLE ONLY ")?.strip_suffix(";\n")?;
    rest.split_once("\n    ADD CONSTRAINT ")
}

/// Whether it makes something, and fails if that is there.
pub fn makes_object(statement: &str) -> bool {
    let opening = statement.lines().next().unwrap_or_default();
    let may_repeat = opening.starts_with("CREATE OR ") || opening.contains(" IF NOT EXISTS ");
    (opening.starts_with("CREATE ") && !may_repeat)
        || (opening.starts_with("ALTER TABLE ") && statement.contains("\n    ADD CONSTRAINT "))
}

fn is_index(statement: &str) -> bool {
    let is_key = |(_, it): (_, &str)| it.contains(" PRIMARY KEY (") || it.contains(" UNIQUE (");
    statement.starts_with("CREATE INDEX ")
        || statement.starts_with("CREATE UNIQUE INDEX ")
        || added_constraint(statement).is_some_and(is_key)
}
