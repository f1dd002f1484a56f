//! What a statement has touched in its copy of the catalog, so that its checks cost no more.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_format::Space;
use rpds::RedBlackTreeMapSync;

use crate::{Access, Catalog, Relation};

/// In a catalog no larger than this, a debug build checks its notes against a comparison.
const MOST_SHADOWED: usize = 200;

#[derive(Clone, Debug)]
pub(crate) struct Edits {
    /// As they were before the first edit.
    relations: RedBlackTreeMapSync<Space, Relation>,
    access: RedBlackTreeMapSync<Space, Arc<Access>>,
    /// Invariant: it has every id whose entry in either map has been replaced since.
    touched: BTreeSet<Space>,
}

impl Catalog {
    /// A copy that notes what is done to it.
    #[must_use]
    pub fn to_edit(&self) -> Self {
        let (relations, access) = (self.relations.clone(), self.access.clone());
        let mut copy = self.clone();
        copy.edits = Some(Box::new(Edits { relations, access, touched: BTreeSet::new() }));
        copy
    }

    pub(crate) fn touch(&mut self, id: Space) {
        self.edits.iter_mut().for_each(|edits| _ = edits.touched.insert(id));
    }

    /// The ids whose relation, owner or grants may differ from `old`'s.
    pub fn touched_since(&self, old: &Self) -> BTreeSet<Space> {
        let is_of_old =
            |it: &&Edits| it.relations.ptr_eq(&old.relations) && it.access.ptr_eq(&old.access);
        let Some(edits) = self.edits.as_deref().filter(is_of_old) else {
            return self.differing(old);
        };
        debug_assert!(
            self.access.size() > MOST_SHADOWED || self.differing(old).is_subset(&edits.touched),
            "an edit of the catalog was not noted"
        );
        edits.touched.clone()
    }

    fn differing(&self, old: &Self) -> BTreeSet<Space> {
        let ids =
            [self, old].into_iter().flat_map(|it| it.relations.keys().chain(it.access.keys()));
        let differs = |id: &Space| {
            !is_same(old.relations.get(id), self.relations.get(id))
                || !is_same(old.access.get(id), self.access.get(id))
        };
        ids.copied().filter(differs).collect()
    }
}

/// Two versions of a map share the entries that neither has replaced.
pub(crate) fn is_same<V: PartialEq>(old: Option<&V>, new: Option<&V>) -> bool {
    old.zip(new).is_some_and(|(old, new)| std::ptr::eq(old, new)) || old == new
}
