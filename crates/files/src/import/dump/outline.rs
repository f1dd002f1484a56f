//! A dump's statements, in the order that suits Daybook.
//!
//! A dump makes keys and indexes after the rows. Here they come first: a primary key that is part
//! of `CREATE TABLE` names each row's history, and no index has to be built in one transaction.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sha2::{Digest, Sha256};

use super::reader::{Item, Kind};
use super::settings::{ROLE, Settings};
use crate::import::error::DumpProblem;
use crate::import::server::Piece;

#[derive(Default)]
pub struct Outline {
    /// The settings that come before all else, and so go first in each transaction.
    opening: Vec<Item>,
    /// The other settings.
    pub changes: Vec<Item>,
    /// The first transaction.
    pub schema: Vec<Item>,
    /// What follows the rows, or stands among them.
    pub later: Vec<Item>,
    /// The lines of the statements that `schema` stands for.
    pub early_lines: BTreeSet<u64>,
    pub rows: u64,
    /// Of the rows, each with its `COPY`. Two dumps of the same rows differ in their comments.
    content: Sha256,
    /// The tables that it has rows for, each with the settings of its first row.
    pub filled: BTreeMap<String, Settings>,
    /// One of `changes` takes another role, so a transaction may not start with the opening one.
    changes_role: bool,
    /// The first row of the last `COPY`.
    filling: Option<Item>,
    /// Each new table's place in `schema`.
    tables: HashMap<String, usize>,
}

impl Outline {
    pub fn add(&mut self, item: Item) -> Result<(), DumpProblem> {
        match item.kind {
            Kind::Setting if self.rows == 0 && self.schema.is_empty() => self.opening.push(item),
            Kind::Setting => self.add_change(item),
            Kind::Row(_) | Kind::Insert => {
                self.rows += item.rows();
                self.add_rows(&item)?;
            }
            _ if self.rows > 0 && !is_index(&item.text) => self.later.push(item),
            _ => self.add_to_schema(item)?,
        }
        Ok(())
    }

    fn add_change(&mut self, item: Item) {
        self.changes_role |= !self.opening_settings().agree_on(ROLE, &item.settings);
        self.changes.push(item);
    }

    /// What gives a transaction the role of these settings, whichever of the dump's it has.
    pub fn role(&self, settings: &Settings) -> Vec<Piece> {
        Vec::from_iter(self.changes_role.then(|| settings.local(ROLE)))
    }

    /// The same, for the statement that makes one of [`Self::created`].
    pub fn role_of_maker(&self, table: &str) -> Vec<Piece> {
        self.role(&self.schema[self.tables[table]].settings)
    }

    /// What gives a transaction the opening settings, whichever role it started with.
    fn reopening(&self) -> Vec<Piece> {
        Vec::from_iter(self.changes_role.then(|| self.opening_settings().local(ROLE)))
    }

    pub fn opening(&self) -> Vec<Piece> {
        Settings::default().changes_to(&self.opening_settings())
    }

    pub fn access_mode(&self) -> &'static str {
        self.opening_settings().access_mode()
    }

    fn opening_settings(&self) -> Settings {
        self.opening.last().map(|it| it.settings.clone()).unwrap_or_default()
    }

    /// What a transaction must set before it runs this.
    pub fn prelude(&self, item: &Item) -> Vec<Piece> {
        let changes = self.opening_settings().changes_to(&item.settings);
        self.reopening().into_iter().chain(changes).collect()
    }

    /// Statements for one transaction, each under the settings of its own line.
    pub fn pieces<'a>(&self, statements: impl IntoIterator<Item = &'a Item>) -> Vec<Piece> {
        let (mut pieces, mut in_force) = (self.reopening(), self.opening_settings());
        for item in statements {
            pieces.extend(in_force.changes_to(&item.settings));
            pieces.extend((item.kind != Kind::Setting).then(|| super::piece(item)));
            in_force = item.settings.clone();
        }
        pieces
    }

    /// The rules for loads look for a table under the opening path, so they must find the same one.
    fn check_name(&self, item: &Item) -> Result<(), DumpProblem> {
        let is_known = item.settings.only_schema().is_some()
            || item.settings.has_path_of(&self.opening_settings())
            || !item.has_bare_name();
        if is_known { Ok(()) } else { Err(DumpProblem::WhichSchema(item.line)) }
    }

    pub fn created(&self) -> impl Iterator<Item = String> {
        self.tables.keys().cloned()
    }

    pub fn digest(&self) -> String {
        format!("{:x}", self.content.clone().finalize())
    }

    fn add_rows(&mut self, item: &Item) -> Result<(), DumpProblem> {
        if !self.filling.as_ref().is_some_and(|first| first.is_like(item)) {
            self.check_name(item)?;
            self.filling = (item.kind != Kind::Insert).then(|| item.clone());
            if let Some(table) = item.table() {
                self.filled.entry(table).or_insert_with(|| item.settings.clone());
            }
            if let Kind::Row(copy) = &item.kind {
                self.content.update(copy.as_bytes());
            }
        }
        self.content.update(&item.text);
        Ok(())
    }

    fn add_to_schema(&mut self, item: Item) -> Result<(), DumpProblem> {
        self.check_name(&item)?;
        self.early_lines.insert(item.line);
        if let Some(key) = added_constraint(&item.text)
            && key.contains(" PRIMARY KEY (")
            && let Some(&place) = item.subject().and_then(|table| self.tables.get(&table))
        {
            let create = &mut self.schema[place].text;
            *create = create.replacen(" (\n", &format!(" (\n    CONSTRAINT {key},\n"), 1);
            return Ok(());
        }
        let creates = item.text.starts_with("CREATE TABLE ") && item.text.contains(" (\n");
        self.tables.extend(item.subject().filter(|_| creates).map(|it| (it, self.schema.len())));
        self.schema.push(Item { kind: Kind::Schema, ..item });
        Ok(())
    }
}

/// The constraint, from its name on.
fn added_constraint(statement: &str) -> Option<&str> {
    let rest = statement.strip_prefix("ALTER TABLE ONLY ")?.strip_suffix(";\n")?;
    Some(rest.split_once("\n    ADD CONSTRAINT ")?.1)
}

/// Whether it makes something, and fails if that is there.
pub fn makes_object(statement: &str) -> bool {
    let opening = statement.lines().next().unwrap_or_default();
    let may_repeat = opening.starts_with("CREATE OR ") || opening.contains(" IF NOT EXISTS ");
    (opening.starts_with("CREATE ") && !may_repeat)
        || (opening.starts_with("ALTER TABLE ") && statement.contains("\n    ADD CONSTRAINT "))
}

fn is_index(statement: &str) -> bool {
    let is_key = |it: &str| it.contains(" PRIMARY KEY (") || it.contains(" UNIQUE (");
    statement.starts_with("CREATE INDEX ")
        || statement.starts_with("CREATE UNIQUE INDEX ")
        || added_constraint(statement).is_some_and(is_key)
}
