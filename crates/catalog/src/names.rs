//! From names to relations. Every lookup by name, in any crate, ends here.
//!
//! A name is looked up in the catalog of the position read. That grants nothing: see `decision`.

use std::fmt;
use std::sync::Arc;

use daybook_format::Space;
use daybook_value::{Result, SqlError, SqlState, Value, quote_identifier};

use crate::path::identifiers;
use crate::schema::is_public;
use crate::{Catalog, PUBLIC, Relation, SearchPath, Table};

/// It is displayed as the feed shows it: the name itself in `public`, and otherwise [`Self::quoted`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QualifiedName {
    pub schema: String,
    pub name: String,
}

impl QualifiedName {
    pub fn new(schema: impl Into<String>, name: impl Into<String>) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }

    /// Refuses its bare form in a question about a span, in which that also fits a table of `schema`.
    pub fn rivalled_in(&self, schema: &str) -> SqlError {
        let (own, other) = (self.quoted(), Self::new(schema, &self.name).quoted());
        let message = format!("in this span, \"{}\" could mean {own} or {other}", self.name);
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Write the name with its schema.")
    }

    /// As SQL that means it under any path.
    pub fn quoted(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }
}

impl fmt::Display for QualifiedName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if is_public(&self.schema) || self.schema.is_empty() {
            self.name.fmt(f)
        } else {
            self.quoted().fmt(f)
        }
    }
}

/// The schema, if there is one, and the last part of `[[database.]schema.]name`.
pub fn split_name(parts: &[String]) -> Result<(Option<&str>, &str)> {
    match parts {
        [name] => Ok((None, name)),
        [schema, name] => Ok((Some(schema), name)),
        [database, schema, name] if database == "daybook" => Ok((Some(schema), name)),
        _ => Err(SqlError::unsupported(format_args!(
            "a name in another database, as {} is,",
            parts.join(".")
        ))),
    }
}

/// The same for a name in a string, as `regclass` takes one.
pub fn name_in_text(text: &str) -> Option<(Option<String>, String)> {
    let parts = identifiers(text, '.')?;
    let (schema, name) = split_name(&parts).ok()?;
    Some((schema.map(str::to_owned), name.to_owned()))
}

impl Table {
    pub fn qualified_name(&self) -> QualifiedName {
        QualifiedName::new(&self.schema, &self.name)
    }
}

impl Catalog {
    /// The table, view or unused sequence that a name in a statement stands for.
    pub fn resolve(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Option<&Relation> {
        match schema {
            Some(schema) => self.relation_in(schema, name),
            None => path.iter().find_map(|schema| self.relation_in(schema, name)),
        }
    }

    pub fn relation_in(&self, schema: &str, name: &str) -> Option<&Relation> {
        self.object_in(schema, name).filter(|it| it.as_type().is_none())
    }

    /// That, or a type.
    pub(crate) fn object_in(&self, schema: &str, name: &str) -> Option<&Relation> {
        self.relations.get(self.relation_names.get(schema)?.get(name)?)
    }

    pub fn relation_named(&self, name: &QualifiedName) -> Option<&Relation> {
        self.relation_in(&name.schema, &name.name)
    }

    /// In order of name. Its types are among them.
    pub fn relations_in(&self, schema: &str) -> impl Iterator<Item = &Relation> + use<'_> {
        let ids = self.relation_names.get(schema).into_iter().flat_map(|names| names.values());
        ids.filter_map(|id| self.relations.get(id))
    }

    /// All that a bare name could stand for, under any path.
    pub fn relations_called(&self, name: &str) -> impl Iterator<Item = &Relation> {
        self.relation_names.keys().filter_map(move |schema| self.relation_in(schema, name))
    }

    /// The table whose key, index or sequence has this name.
    pub fn table_with_part(&self, schema: &str, name: &str) -> Option<&Arc<Table>> {
        let is_named = |it: &&Arc<Table>| {
            self.object_in(schema, &it.name).is_some_and(|named| named.id() == it.id)
        };
        self.tables_with_part(name).filter(is_named).min_by_key(|table| &table.name)
    }

    /// A schema's tables, views, indexes and sequences share their names.
    pub fn is_taken(&self, schema: &str, name: &str) -> bool {
        self.object_in(schema, name).is_some() || self.table_with_part(schema, name).is_some()
    }

    /// The schema in which a bare name is found, if it may be an index's or a sequence's too.
    /// As in [`Catalog::resolve`], a type hides nothing.
    pub fn locate<'p>(&self, path: &'p SearchPath, name: &str) -> Option<&'p str> {
        path.iter().find(|schema| {
            self.relation_in(schema, name).is_some() || self.table_with_part(schema, name).is_some()
        })
    }

    /// The table that a system function is given: by its exact name on the path, or as
    /// `schema.name` in SQL's spelling. A text that would fit two tables is refused.
    pub fn table_called(&self, path: &SearchPath, text: &str) -> Result<Option<&Arc<Table>>> {
        let exact = self.resolve(path, None, text).and_then(Relation::as_table);
        let qualified = name_in_text(text)
            .filter(|_| text.contains('.'))
            .and_then(|(schema, name)| self.resolve(path, schema.as_deref(), &name)?.as_table());
        match (exact, qualified) {
            // Within `public`, receipts from before there were schemas mean the exact name.
            (Some(one), Some(other)) if one.schema != PUBLIC || other.schema != PUBLIC => {
                let message = format!("table name \"{text}\" is ambiguous");
                let [one, other] = [one, other].map(|it| it.qualified_name().quoted());
                Err(SqlError::new(SqlState::AMBIGUOUS_ALIAS, message)
                    .with_hint(format!("Write {one} or daybook.{other}.")))
            }
            _ => Ok(exact.or(qualified)),
        }
    }

    /// The same for an argument, in whose place a stored view gives the table's id.
    pub fn table_given(&self, path: &SearchPath, given: &Value) -> Result<&Arc<Table>> {
        let name = given.as_str().unwrap_or_default();
        let table = match given.as_int() {
            Some(id) => self.table_by_id(Space(id as u32)),
            None if given.is_null() => None,
            None => self.table_called(path, name)?,
        };
        table.ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))
        })
    }
}
