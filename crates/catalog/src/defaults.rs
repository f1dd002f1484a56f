//! The grants that a role's new tables, views and schemas start with.

use daybook_format::Space;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Grants};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultGrants {
    pub on: NewObjects,
    /// Invariant: it is not empty.
    pub grants: Grants,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewObjects {
    /// And views, in any schema.
    Tables,
    TablesIn(Space),
    Schemas,
}

impl Catalog {
    /// Call for a new table, view or schema, once it has its owner.
    pub fn give_default_grants(&mut self, object: Space) {
        let among = match self.schema_of(object) {
            Some(schema) => [NewObjects::Tables, NewObjects::TablesIn(schema.id)],
            None => [NewObjects::Schemas; 2],
        };
        let all = self.role(self.owner(object)).into_iter().flat_map(|owner| &owner.defaults);
        let given = all.filter(|it| among.contains(&it.on)).flat_map(|it| it.grants.clone());
        for (role, privileges) in Vec::from_iter(given) {
            self.access_mut(object).grants.entry(role).or_default().insert(privileges);
        }
    }
}
