//! A view's definition.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::Space;
use daybook_value::{Reading, Type};
use serde::{Deserialize, Serialize};

use crate::{PUBLIC, QualifiedName, Relation, SearchPath, Table, name_in_text};

const AS_TYPE: &str = "::regtype";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Holds no keys. Names the view in grants.
    pub id: Space,
    #[serde(default = "crate::schema::public", skip_serializing_if = "crate::schema::is_public")]
    pub schema: String,
    pub name: String,
    /// A query, to be bound against [`crate::Catalog::seen_by`].
    pub sql: String,
    /// The time zone that its query works in: its author's. Empty, for UTC, if 0.2.0 stored it.
    #[serde(default)]
    pub zone: String,
    #[serde(default = "Reading::first", skip_serializing_if = "Reading::is_first")]
    pub reading: Reading,
    /// One for each column of the query, in order. These names replace the query's.
    pub columns: Vec<ViewColumn>,
    /// What the names in `sql` meant when it was written.
    pub sources: Vec<Source>,
    /// Where its bare names are looked for, among those.
    #[serde(default, skip_serializing_if = "SearchPath::is_public")]
    pub path: SearchPath,
    /// For each `regclass` constant or [`View::type_constant`] whose object has been renamed, or was found outside
    /// `public` by a bare name, what to write today. Since 0.6.0 it has every bare name of a type.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub renamed: BTreeMap<String, String>,
    /// Whether earlier positions have another query under the same id.
    pub was_replaced: bool,
    /// Digests of what its names were bound to: one for its rows, then one for each column. Empty if
    /// a release before 0.4.0 stored its query.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lineage: Vec<u64>,
    /// The same of its last definition that stored none, as bound when that was replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_lineage: Vec<u64>,
    /// That definition's sources. What was gained after them is judged by the digests alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_sources: Vec<Source>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewColumn {
    pub name: String,
    pub ty: Type,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

/// A table or view as a view first saw it. Later renames and new columns do not reach the view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub id: Space,
    #[serde(default = "crate::schema::public", skip_serializing_if = "crate::schema::is_public")]
    pub schema: String,
    pub name: String,
    /// A table's columns, as cell and name. Empty for a view.
    pub columns: Vec<(u16, String)>,
    /// How many columns a view had, once it has gained more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub width: Option<usize>,
}

impl View {
    pub fn zone_name(&self) -> &str {
        if self.is_early() { "UTC" } else { &self.zone }
    }

    /// The source that a bare name stands for.
    fn meant_by(&self, name: &str) -> Option<Space> {
        let within = |schema| self.sources.iter().find(|it| it.schema == schema && it.name == name);
        self.path.iter().find_map(within).map(|source| source.id)
    }

    /// What is written for a `regtype` constant that has this name, since a relation may have it too.
    pub fn type_constant(name: &str) -> String {
        format!("{name}{AS_TYPE}")
    }

    /// The name that [`View::type_constant`] was given.
    pub fn type_in(written: &str) -> Option<&str> {
        written.strip_suffix(AS_TYPE)
    }

    /// What such a constant, or a `regclass` one, stands for today. `None` if it is an OID, or no name,
    /// or a type's bare name that was stored without its schema, which the reader's path must find.
    pub fn class(&self, written: &str) -> Option<QualifiedName> {
        let plain = Self::type_in(written).unwrap_or(written);
        let tied = self.renamed.get(written);
        let text = tied.map_or(plain, String::as_str);
        let is_oid = text == "-" || text.trim().parse::<u32>().is_ok();
        let (schema, name) = name_in_text(text).filter(|_| !is_oid)?;
        let is_known = schema.is_some() || tied.is_some() || Self::type_in(written).is_none();
        is_known.then(|| QualifiedName::new(schema.as_deref().unwrap_or(PUBLIC), name))
    }

    pub fn qualified_name(&self) -> QualifiedName {
        QualifiedName::new(&self.schema, &self.name)
    }

    /// The same text can mean other columns. Without both lineages, any name that both know counts.
    pub(crate) fn has_query_of(&self, other: &Self) -> bool {
        let is_other = |it: &Source| {
            other
                .sources
                .iter()
                .any(|o| (&o.schema, &o.name) == (&it.schema, &it.name) && o.id != it.id)
        };
        let is_shadowed = |it: &Source| {
            let [own, theirs] = [self, other].map(|view| view.meant_by(&it.name));
            own.zip(theirs).is_some_and(|(own, theirs)| own != theirs)
        };
        if self.sql != other.sql || self.sources.iter().any(|it| is_other(it) || is_shadowed(it)) {
            return false;
        }
        let agree = |one: &[u64], other: &[u64]| one.iter().zip(other).all(|(a, b)| a == b);
        if !(self.lineage.is_empty() || other.lineage.is_empty()) {
            return agree(&self.lineage, &other.lineage);
        }
        if ![self, other].iter().all(|it| agree(&it.lineage, &it.earlier_lineage)) {
            return false;
        }
        let (own, theirs) = (self.meanings(other), other.meanings(self));
        own.iter().all(|(name, own)| theirs.get(name).is_none_or(|theirs| own == theirs))
    }

    /// Whether the same text may have taken up a column that `past`, which has no lineage, did not
    /// know. It could do so by its name, by `NATURAL`, or by a `*` that is more than passed along.
    pub(crate) fn may_have_rebound(&self, past: &Self) -> bool {
        if !past.lineage.is_empty() {
            return false;
        }
        let (mut gained, mut has_gained_unnamed) = (Vec::new(), false);
        for source in &self.sources {
            let source =
                self.earlier_sources.iter().find(|it| it.id == source.id).unwrap_or(source);
            for then in past.sources.iter().filter(|it| it.id == source.id) {
                let new = source.columns.iter().filter(|it| !then.columns.contains(it));
                gained.extend(new.map(|(_, name)| name.to_lowercase()));
                has_gained_unnamed |= then.width.is_some() && then.width != source.width;
            }
        }
        let sql = self.sql.to_lowercase().replace("count(*)", "");
        let has = |word: &str| has_word(&sql, word);
        let first_from = sql.find(" from ").filter(|_| sql.starts_with("select ")).unwrap_or(0);
        let is_compared = ["distinct", "union", "intersect", "except"].into_iter().any(has);
        let has_star =
            sql[if is_compared { 0 } else { first_from }..].contains('*') || has("table");
        has_gained_unnamed
            || !gained.is_empty() && (has_star || has("natural") || gained.iter().any(|it| has(it)))
    }

    /// What each column's name stood for. A source that `other` lacks is only named to a system function.
    fn meanings(&self, other: &Self) -> BTreeMap<&str, BTreeSet<(Space, u16)>> {
        let mut meanings = BTreeMap::<_, BTreeSet<_>>::new();
        for source in self.sources.iter().filter(|it| other.sources.iter().any(|o| o.id == it.id)) {
            for (cell, name) in &source.columns {
                meanings.entry(name.as_str()).or_default().insert((source.id, *cell));
            }
        }
        meanings
    }

    /// Whether 0.2.0 or an earlier release stored its query.
    pub fn is_early(&self) -> bool {
        self.zone.is_empty()
    }
}

fn has_word(sql: &str, word: &str) -> bool {
    let is_letter = |it: char| it.is_alphanumeric() || it == '_';
    let word = word.replace('"', "\"\"");
    sql.match_indices(&word).any(|(at, _)| {
        !(sql[..at].ends_with(is_letter) || sql[at + word.len()..].starts_with(is_letter))
    })
}

impl ViewColumn {
    /// Whether the view's query may now give it as `ty`. Up to 0.3.0, `history()` and `diff()` gave a
    /// `VARCHAR` its length.
    pub fn admits(&self, ty: Type) -> bool {
        self.ty == ty || matches!(self.ty, Type::Varchar(_)) && ty == Type::VARCHAR
    }
}

impl Source {
    pub fn of(relation: &Relation) -> Self {
        let columns = relation.as_table().map_or(&[][..], |table| &table.columns);
        Self {
            id: relation.id(),
            schema: relation.schema().to_owned(),
            name: relation.name().to_owned(),
            columns: columns.iter().map(|column| (column.cell, column.name.clone())).collect(),
            width: None,
        }
    }

    /// Today's relation under the names of that day. A later column stays only if it is in the
    /// primary key, and then has an empty name.
    pub(crate) fn disguise(&self, today: &Relation) -> Relation {
        let (schema, name) = (self.schema.clone(), self.name.clone());
        match today {
            Relation::Sequence(_) | Relation::Type(_) => today.clone(),
            Relation::View(view) => {
                let mut view = View { schema, name, ..View::clone(view) };
                view.columns.truncate(self.width.unwrap_or(usize::MAX));
                view.into()
            }
            Relation::Table(table) => {
                let mut table = Table { schema, name, ..Table::clone(table) };
                let key = table.added_key().map_or(Vec::new(), |index| index.columns.clone());
                for place in (0..table.columns.len()).rev() {
                    let column = &mut table.columns[place];
                    match self.columns.iter().find(|(cell, _)| *cell == column.cell) {
                        Some((_, name)) => column.name.clone_from(name),
                        None if key.contains(&place) => column.name.clear(),
                        None => table.remove_column(place),
                    }
                }
                table.into()
            }
        }
    }
}
