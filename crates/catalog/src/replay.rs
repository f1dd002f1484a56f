//! Who wrote each view, by the log's own entries. The store forgets that at the horizon.

use std::collections::BTreeMap;

use daybook_format::{Actor, Entry, Position, Space};
use daybook_value::Result;

use crate::{Catalog, Relation, RoleId, spaces};

/// The catalog, as the log's entries from the first have built it.
#[derive(Default)]
pub struct Replay {
    catalog: Catalog,
    through: Position,
    /// For each view, the role that borrowed `SUPERUSER` by the last change of its query or owner.
    borrowers: BTreeMap<Space, RoleId>,
}

impl Replay {
    /// The last entry that it has been given.
    pub fn through(&self) -> Position {
        self.through
    }

    pub(crate) fn borrower(&self, view: Space) -> Option<RoleId> {
        self.borrowers.get(&view).copied()
    }

    /// Takes the next entry.
    pub fn apply(&mut self, entry: &Entry<'_>) -> Result<()> {
        if entry.body.writes().any(|it| Space::of(it.key) == Some(spaces::CATALOG)) {
            let before = self.catalog.clone();
            let touched = self.catalog.follow(&entry.body)?;
            let author = before.role_named(Actor::decode(entry.body.label.actor).role);
            let member = author.filter(|role| !role.superuser).map(|role| role.id);
            touched.objects.into_iter().for_each(|id| self.judge(id, &before, member));
        }
        self.through = self.through.next();
        Ok(())
    }

    fn judge(&mut self, id: Space, before: &Catalog, member: Option<RoleId>) {
        let after = &self.catalog;
        let [old, new] =
            [before, after].map(|it| it.relation_by_id(id).and_then(Relation::as_view));
        let is_written = new.is_some_and(|new| old.is_none_or(|old| !old.has_query_of(new)));
        let is_given = before
            .access(id)
            .zip(after.access(id))
            .is_some_and(|(old, new)| new.is_given_since(old));
        if is_written || is_given {
            self.borrowers.remove(&id);
            let borrower = member.filter(|_| after.is_superuser(after.owner(id)));
            self.borrowers.extend(borrower.map(|role| (id, role)));
        }
    }
}
