//! The schemas in which a bare name is looked for.

use std::fmt;
use std::sync::Arc;

use daybook_value::{Result, SqlError, quote_identifier};
use serde::{Deserialize, Serialize};

use crate::schema::is_public;
use crate::{Catalog, PUBLIC, Privileges, RoleId, Schema};

/// Stands for the schema that has the role's name.
const USER: &str = "$user";

/// As a session has set it, or as [`SearchPath::in_effect`] gives it. Lookups take the second kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<String>")]
pub struct SearchPath(Schemas);

/// The usual two cost nothing to copy or to compare.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Schemas {
    #[default]
    Public,
    UserThenPublic,
    /// Invariant: it is neither of those.
    Other(Arc<[String]>),
}

impl SearchPath {
    /// The one in effect before there were schemas.
    pub const PUBLIC: &Self = &Self(Schemas::Public);

    /// Reads the value of `search_path`.
    pub fn parse(text: &str) -> Result<Self> {
        let names = identifiers(text, ',').ok_or_else(|| {
            SqlError::invalid_parameter(format!(
                "invalid value for parameter \"search_path\": \"{text}\""
            ))
            .with_detail("List syntax is invalid.")
        })?;
        Ok(names.into())
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> + Clone {
        let (usual, other): (&[&str], &[String]) = match &self.0 {
            Schemas::Public => (&[PUBLIC], &[]),
            Schemas::UserThenPublic => (&[USER, PUBLIC], &[]),
            Schemas::Other(names) => (&[], names),
        };
        usual.iter().copied().chain(other.iter().map(String::as_str))
    }

    pub fn is_public(&self) -> bool {
        self.0 == Schemas::Public
    }

    /// Whether it is the one that a session starts with.
    pub fn is_initial(&self) -> bool {
        self.0 == Schemas::UserThenPublic
    }

    /// Whether it comes to [`SearchPath::PUBLIC`] for every role, since the catalog has no other schema.
    fn is_plain_in(&self, catalog: &Catalog) -> bool {
        let has_only_public = || catalog.relation_names.keys().all(|schema| is_public(schema));
        !matches!(self.0, Schemas::Other(_))
            && if catalog.is_whole() { catalog.schemas.is_empty() } else { has_only_public() }
    }

    /// With the role's name in the place of `$user`.
    pub fn names<'a>(&'a self, role: RoleId, today: &'a Catalog) -> impl Iterator<Item = &'a str> {
        let user = move || today.role(role).map_or("", |role| &role.name);
        self.iter().map(move |it| if it == USER { user() } else { it })
    }

    /// For a statement that reads `catalog`. It leaves out repeats, the schemas that exist neither there
    /// nor `today`, and those that the role may not use today. It never has `daybook`, whose names must always be qualified.
    pub fn in_effect(&self, role: RoleId, catalog: &Catalog, today: &Catalog) -> Self {
        if self.is_plain_in(catalog) && self.is_plain_in(today) {
            return Self::default();
        }
        let may_use = |it: &Schema| today.holds(role, it.id, Privileges::USAGE);
        // A schema keeps its grants when it is renamed or dropped.
        let existed = |name: &str| match catalog.schema(name) {
            Some(it) => !catalog.is_whole() || today.access(it.id).is_none() || may_use(it),
            None => catalog.relation_names.contains_key(name),
        };
        let is_usable = |name: &&str| {
            matches!(*name, "pg_catalog" | "information_schema")
                || today.schema(name).map_or_else(|| existed(name), may_use)
                // The name may have been another schema's then.
                || catalog.is_whole() && catalog.schema(name).is_some_and(may_use)
        };
        let mut names = Vec::new();
        for name in self.names(role, today).filter(is_usable) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        match names[..] {
            [PUBLIC] => Self::default(),
            _ if self.iter().eq(names.iter().copied()) => self.clone(),
            _ => names.into_iter().collect(),
        }
    }
}

impl From<Vec<String>> for SearchPath {
    fn from(names: Vec<String>) -> Self {
        Self(match () {
            () if names == [PUBLIC] => Schemas::Public,
            () if names == [USER, PUBLIC] => Schemas::UserThenPublic,
            () => Schemas::Other(names.into()),
        })
    }
}

impl From<SearchPath> for Vec<String> {
    fn from(path: SearchPath) -> Self {
        path.iter().map(str::to_owned).collect()
    }
}

impl<'a> FromIterator<&'a str> for SearchPath {
    fn from_iter<I: IntoIterator<Item = &'a str>>(names: I) -> Self {
        Vec::from_iter(names.into_iter().map(str::to_owned)).into()
    }
}

/// As [`SearchPath::parse`] reads it.
impl fmt::Display for SearchPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Vec::from_iter(self.iter().map(quote_identifier)).join(", ").fmt(f)
    }
}

/// Reads names with `separator` between them, as PostgreSQL does in a string. One without double
/// quotes is put in lower case, and may have any other character but a space.
pub(crate) fn identifiers(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut rest, mut names) = (text.trim_ascii(), Vec::new());
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(separator)?.trim_ascii_start();
        }
        let mut quoted = Vec::new();
        while let Some(inside) = rest.strip_prefix('"') {
            let (piece, after) = inside.split_once('"')?;
            quoted.push(piece);
            rest = after;
        }
        if quoted.is_empty() {
            let end = rest.find(|it: char| it == separator || it.is_ascii_whitespace());
            let (name, after) = rest.split_at(end.unwrap_or(rest.len()));
            names.push(Some(name).filter(|it| !it.is_empty())?.to_ascii_lowercase());
            rest = after;
        } else {
            names.push(quoted.join("\""));
        }
        rest = rest.trim_ascii_start();
    }
    Some(names)
}
