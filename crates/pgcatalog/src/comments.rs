//! What `COMMENT ON` has said.

use daybook_catalog::Relation;

use crate::Listing;
use crate::objects::{Oid, attnum, class, oid_of};

pub struct Comment<'a> {
    pub class: Oid,
    pub oid: Oid,
    /// An [`attnum`], or 0 for the object itself.
    pub column: i64,
    pub text: &'a str,
}

/// Those on a relation and on its parts.
fn comments<'a>(relation: &'a Relation) -> Vec<Comment<'a>> {
    let (own, mut all) = (oid_of(relation.id()), Vec::new());
    let mut add = |class, oid, column, text: &'a Option<String>| {
        all.extend(text.as_deref().map(|text| Comment { class, oid, column, text }));
    };
    if let Relation::Table(table) = relation {
        add(class::RELATION, own, 0, &table.comment);
        table.columns.iter().for_each(|it| add(class::RELATION, own, attnum(it), &it.comment));
    }
    all
}

impl<'a> Listing<'a> {
    pub(crate) fn comments(self) -> impl Iterator<Item = Comment<'a>> {
        let on_schemas = self.namespaces().filter_map(|it| {
            Some(Comment { class: class::NAMESPACE, oid: it.oid, column: 0, text: it.comment()? })
        });
        self.relations().flat_map(comments).chain(on_schemas)
    }

    /// Some that include all of this object's.
    pub(crate) fn comments_near(self, oid: Oid) -> Vec<Comment<'a>> {
        self.holder(oid).map_or_else(|| self.comments().collect(), comments)
    }
}
