//! Schemas, which the catalogs call namespaces.

use daybook_catalog::{Schema, name_in_text, spaces};

use crate::Listing;
use crate::objects::{Oid, oid_of, space_of};

const SYSTEM: [(Oid, &str); 3] =
    [(11, "pg_catalog"), (13000, "information_schema"), (13001, "daybook")];
const FIRST: Oid = 2200;

#[derive(Clone, Copy)]
pub struct Namespace<'a> {
    pub oid: Oid,
    pub name: &'a str,
    /// `None` for one of the system's.
    pub schema: Option<&'a Schema>,
}

fn schema_oid(schema: &Schema) -> Oid {
    if schema.id == spaces::PUBLIC_SCHEMA { FIRST } else { oid_of(schema.id) }
}

impl<'a> Namespace<'a> {
    /// The first schema starts with PostgreSQL's, so that a dump has nothing to say of it.
    pub fn comment(self) -> Option<&'a str> {
        let standard = (self.oid == FIRST).then_some("standard public schema");
        self.schema?.comment.as_deref().or(standard).filter(|text| !text.is_empty())
    }
}

impl<'a> Listing<'a> {
    fn system_namespaces(self) -> impl Iterator<Item = Namespace<'a>> {
        // pg_dump would take `daybook` for a user's schema, and create it.
        let listed = SYSTEM.into_iter().filter(move |it| self.dump.is_none() || it.1 != "daybook");
        listed.map(|(oid, name)| Namespace { oid, name, schema: None })
    }

    /// A role sees the schemas on which it holds a privilege, and those of the relations that it sees.
    fn if_seen(self, schema: &'a Schema) -> Option<Namespace<'a>> {
        let mut relations = self.catalog.relations_in(&schema.name);
        (self.sees(schema.id) || relations.any(|it| self.sees(it.id()))).then(|| Namespace {
            oid: schema_oid(schema),
            name: &schema.name,
            schema: Some(schema),
        })
    }

    pub(crate) fn namespaces(self) -> impl Iterator<Item = Namespace<'a>> {
        let seen = self.catalog.schemas().filter_map(move |schema| self.if_seen(schema));
        let mut all = Vec::from_iter(self.system_namespaces().chain(seen));
        // A projection of 0.4.0 may be giving them in this order.
        if self.server.is_some_and(|it| it.edition().is_ok_and(|it| !it.is_corrected())) {
            all.sort_by_key(|it| it.oid);
        }
        all.into_iter()
    }

    pub(crate) fn namespace(self, oid: Oid) -> Option<Namespace<'a>> {
        let id = if oid == FIRST { spaces::PUBLIC_SCHEMA } else { space_of(oid) };
        let live = self.catalog.schema_by_id(id).filter(|schema| !schema.is_dropped);
        self.system_namespaces()
            .chain(live.and_then(|it| self.if_seen(it)))
            .find(|it| it.oid == oid)
    }

    /// `text` is written as in a statement.
    pub(crate) fn namespace_named(self, text: &str) -> Option<Oid> {
        let (None, name) = name_in_text(text)? else { return None };
        self.namespaces().find(|it| it.name == name).map(|it| it.oid)
    }

    /// The OID of a relation's schema.
    pub(crate) fn namespace_of(self, schema: &str) -> Oid {
        self.catalog.schema(schema).map_or(0, schema_oid)
    }
}
