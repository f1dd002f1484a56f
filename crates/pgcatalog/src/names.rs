//! `regclass` and its like: from names to OIDs and back.

use std::sync::Arc;

use daybook_catalog::{Catalog, QualifiedName, Relation, RoleId, SearchPath, name_in_text};
use daybook_query::is_catalog_name;
use daybook_value::{ObjectNames, Result, SqlError, SqlState, Type, quote_identifier};

use crate::objects::{Oid, begun_indexes, index_oid, is_listed, oid_of};
use crate::privileges::no_schema;
use crate::sequences::sequences;
use crate::tables::TABLES;
use crate::{Listing, PgCatalog, procedures};

/// A [`Listing`] that owns its catalogs, for results that are written after their statement ends.
pub struct Names {
    pub catalog: Arc<Catalog>,
    pub today: Arc<Catalog>,
    pub role: RoleId,
    /// The one in effect.
    pub path: SearchPath,
}

impl Names {
    fn listing(&self) -> Listing<'_> {
        let Self { catalog, today, role, path } = self;
        Listing {
            catalog,
            today,
            role: *role,
            path,
            server: None,
            dump: None,
            sought: None,
            bounds: None,
        }
    }
}

impl ObjectNames for Names {
    fn oid_of(&self, ty: Type, name: &str) -> Result<u32> {
        let oid = match ty {
            Type::RegClass => self.listing().existing_class(name),
            Type::RegType => self.listing().type_named(name).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))
            }),
            Type::RegNamespace => {
                self.listing().namespace_named(name).ok_or_else(|| no_schema(name))
            }
            _ => {
                let bare = name.strip_prefix("pg_catalog.").unwrap_or(name);
                // `regprocedure` gives the arguments too. No two of these share a name.
                let bare = bare.split_once('(').map_or(bare, |(name, _)| name.trim_end());
                let found = procedures::all().find(|it| it.1 == bare).map(|it| it.0);
                found.ok_or_else(|| SqlError::unsupported(format_args!("looking up a {ty}")))
            }
        };
        Ok(oid? as u32)
    }

    fn name_of(&self, ty: Type, oid: u32) -> Option<String> {
        let (listing, oid) = (self.listing(), Oid::from(oid));
        match ty {
            Type::RegClass => {
                listing.class_name(oid).map(|class| listing.spelling(&class.schema, &class.name))
            }
            Type::RegType => listing.type_name(oid),
            Type::RegNamespace => Some(quote_identifier(listing.namespace(oid)?.name)),
            _ => procedures::all().find(|it| it.0 == oid).map(|it| it.1),
        }
    }
}

/// The OID and name of a relation, and of each of its indexes and sequences.
pub fn classes_of(relation: &Relation) -> impl Iterator<Item = (Oid, String)> {
    let parts = relation.as_table().into_iter().flat_map(move |table| {
        let indexes =
            begun_indexes(table).map(|it| (index_oid(table.id, it.space), it.name.clone()));
        indexes.chain(sequences(relation).into_iter().map(|it| (it.oid, it.name.into_owned())))
    });
    let own = (oid_of(relation.id()), relation.name().to_owned());
    relation.as_type().is_none().then_some(own).into_iter().chain(parts)
}

impl<'a> Listing<'a> {
    /// The schema in which a bare name is found.
    fn locate(self, name: &str) -> Option<&'a str> {
        match is_catalog_name(&PgCatalog, name) {
            true => Some("pg_catalog"),
            false => self.catalog.locate(self.path, name),
        }
    }

    pub(crate) fn is_on_path(self, schema: &str, name: &str) -> bool {
        self.locate(name) == Some(schema)
    }

    /// As SQL, with its schema only if it needs that.
    pub(crate) fn spelling(self, schema: &str, name: &str) -> String {
        match self.is_on_path(schema, name) {
            true => quote_identifier(name),
            false => QualifiedName::new(schema, name).quoted(),
        }
    }

    pub(crate) fn class_named(self, text: &str) -> Option<Oid> {
        let (schema, name) = name_in_text(text)?;
        let schema = schema.as_deref().or_else(|| self.locate(&name))?;
        if schema == "pg_catalog" {
            return TABLES.iter().find(|table| table.name == name).map(|table| table.oid);
        }
        let holder =
            || self.catalog.relation_by_id(self.catalog.table_with_part(schema, &name)?.id);
        let relation = self.catalog.relation_in(schema, &name).or_else(holder)?;
        let found = classes_of(relation).find(|class| class.1 == name)?;
        let mut indexes = relation.as_table().into_iter().flat_map(|table| &table.indexes);
        let is_hidden = indexes.any(|index| index.name == name && !is_listed(index));
        (self.sees(relation.id()) && !is_hidden).then_some(found.0)
    }

    pub(crate) fn existing_class(self, text: &str) -> Result<Oid> {
        self.class_named(text).ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{text}\" does not exist"))
        })
    }

    pub(crate) fn class_name(self, oid: Oid) -> Option<QualifiedName> {
        if let Some(table) = TABLES.iter().find(|table| table.oid == oid) {
            return Some(QualifiedName::new("pg_catalog", table.name));
        }
        self.relation(oid).into_iter().chain(self.relations()).find_map(|relation| {
            let (_, name) = classes_of(relation).find(|class| class.0 == oid)?;
            Some(QualifiedName::new(relation.schema(), name))
        })
    }
}
