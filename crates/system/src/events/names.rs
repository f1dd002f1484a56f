//! What events call the things that the catalog knows by number.

use daybook_catalog::{Catalog, QualifiedName, RoleId, spaces};
use daybook_format::Space;

/// The catalog before an entry, and after it.
#[derive(Clone, Copy)]
pub(super) struct Sides<'a> {
    pub old: &'a Catalog,
    pub new: &'a Catalog,
}

impl<'a> Sides<'a> {
    pub fn both(self) -> [&'a Catalog; 2] {
        [self.old, self.new]
    }

    /// The entry may have dropped the role. `None` if an earlier one did.
    pub fn role_name(self, id: RoleId) -> Option<&'a str> {
        let role = self.new.role(id).or_else(|| self.old.role(id));
        role.map(|it| &*it.name).or((id == RoleId::PUBLIC).then_some("public"))
    }

    /// The same for an object, of which only a type ever loses its name.
    pub fn object_name(self, id: Space) -> String {
        object_name(self.new, id).or_else(|| object_name(self.old, id)).unwrap_or_default()
    }
}

/// A dropped object has its last name.
pub(super) fn object_name(catalog: &Catalog, id: Space) -> Option<String> {
    if let Some(relation) = catalog.relation_by_id(id) {
        return Some(relation.qualified_name().to_string());
    }
    if let Some(schema) = catalog.schema_by_id(id) {
        return Some(schema.name.clone());
    }
    if let Some((name, _)) = spaces::GRANTABLE.iter().find(|it| it.1 == id) {
        return Some(format!("daybook.{name}"));
    }
    if id == spaces::DATABASE {
        return Some("daybook".into());
    }
    let name = catalog.access(id)?.dropped_as.as_ref()?;
    Some(QualifiedName::new(&catalog.schema_of(id)?.name, name).to_string())
}
