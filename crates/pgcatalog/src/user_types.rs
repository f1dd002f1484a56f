//! The types that statements have defined: their OIDs and names, and who sees them.

use daybook_catalog::{Check, QualifiedName, TypeKind, UserType};
use daybook_value::{Type, quote_identifier};

use crate::Listing;
use crate::objects::{FIRST_CONSTRAINT, Oid, oid_of, space_of};

pub fn type_oid(defined: &UserType) -> Oid {
    match defined.kind {
        TypeKind::Enum(_) => Type::Enum(defined.id.0).oid().into(),
        TypeKind::Domain(_) => oid_of(defined.id),
    }
}

pub fn domain_checks(defined: &UserType) -> impl Iterator<Item = (Oid, &Check)> {
    let checks = defined.as_domain().into_iter().flat_map(|domain| &domain.checks);
    (oid_of(defined.id) + FIRST_CONSTRAINT..).zip(checks)
}

fn array_oid(defined: &UserType) -> Option<Oid> {
    defined.as_enum().and(Type::Enum(defined.id.0).array()).map(|array| array.oid().into())
}

impl<'a> Listing<'a> {
    /// A role sees the types of the schemas that it may use, and those that it can be sent values of.
    pub(crate) fn sees_type(self, defined: &UserType) -> bool {
        self.catalog.schema(&defined.schema).is_some_and(|schema| self.sees(schema.id))
            || self.catalog.relations().any(|it| it.has_type(defined.id) && self.sees(it.id()))
    }

    pub(crate) fn types(self) -> impl Iterator<Item = &'a UserType> {
        self.catalog.types().map(|it| &**it).filter(move |it| self.sees_type(it))
    }

    /// The type that has this OID, or whose array has.
    pub(crate) fn user_type(self, oid: Oid) -> Option<&'a UserType> {
        let found = self.catalog.type_by_id(space_of(oid))?;
        let has_it = type_oid(found) == oid || array_oid(found) == Some(oid);
        (has_it && self.sees_type(found)).then_some(found)
    }

    pub(crate) fn is_type_on_path(self, defined: &UserType) -> bool {
        let found = self.catalog.type_named(self.path, &quote_identifier(&defined.name));
        found.is_some_and(|found| found.id == defined.id)
    }

    /// As SQL, with its schema only if it needs that.
    pub(crate) fn type_name(self, oid: Oid) -> Option<String> {
        let found @ UserType { schema, name, .. } = self.user_type(oid)?;
        let name = match self.is_type_on_path(found) {
            true => quote_identifier(name),
            false => QualifiedName::new(schema, name).quoted(),
        };
        Some(name + if type_oid(found) == oid { "" } else { "[]" })
    }

    pub(crate) fn type_named(self, text: &str) -> Option<Oid> {
        let element = text.strip_suffix("[]");
        let found = self.catalog.type_named(self.path, element.unwrap_or(text))?;
        let oid = if element.is_some() { array_oid(found)? } else { type_oid(found) };
        self.sees_type(found).then_some(oid)
    }
}
