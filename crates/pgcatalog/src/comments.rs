//! What `COMMENT ON` has said.

use daybook_catalog::Relation;

use crate::Listing;
use crate::objects::{Constraint, Oid, attnum, class, index_oid, indexes, oid_of};
use crate::user_types::type_oid;

pub struct Comment<'a> {
    pub class: Oid,
    pub oid: Oid,
    /// An [`attnum`], or 0 for the object itself.
    pub column: i64,
    pub text: &'a str,
}

/// Those on a relation and on its parts.
fn comments<'a>(listing: Listing<'a>, relation: &'a Relation) -> Vec<Comment<'a>> {
    let (own, mut all) = (oid_of(relation.id()), Vec::new());
    let mut add = |class, oid, column, text: &'a Option<String>| {
        all.extend(text.as_deref().map(|text| Comment { class, oid, column, text }));
    };
    match relation {
        Relation::Sequence(unused) => add(class::RELATION, own, 0, &unused.comment),
        Relation::Type(defined) => add(class::TYPE, type_oid(defined), 0, &defined.comment),
        Relation::View(view) => {
            add(class::RELATION, own, 0, &view.comment);
            (1..)
                .zip(&view.columns)
                .for_each(|(at, it)| add(class::RELATION, own, at, &it.comment));
        }
        Relation::Table(table) => {
            add(class::RELATION, own, 0, &table.comment);
            for column in &table.columns {
                add(class::RELATION, own, attnum(column), &column.comment);
                if let Some(identity) = column.identity {
                    add(class::RELATION, oid_of(identity.counter), 0, &column.sequence_comment);
                }
            }
            let notes = |space| table.index(space).map_or(&table.key_notes, |index| &index.notes);
            for space in indexes(table).map(|index| index.space) {
                add(class::RELATION, index_oid(table.id, space), 0, &notes(space).comment);
            }
            for (oid, constraint) in listing.constraints(table) {
                let text = match constraint {
                    Constraint::Key(index) => &notes(index.space).constraint_comment,
                    Constraint::Check(check) => &check.comment,
                    Constraint::Foreign(foreign) => &foreign.comment,
                };
                add(class::CONSTRAINT, oid, 0, text);
            }
        }
    }
    all
}

impl<'a> Listing<'a> {
    pub(crate) fn comments(self) -> impl Iterator<Item = Comment<'a>> {
        let on_schemas = self.namespaces().filter_map(|it| {
            Some(Comment { class: class::NAMESPACE, oid: it.oid, column: 0, text: it.comment()? })
        });
        self.relations()
            .flat_map(move |it| comments(self, it))
            .chain(on_schemas)
            .chain(self.comments_on_policies())
    }

    fn comments_on_policies(self) -> impl Iterator<Item = Comment<'a>> {
        self.policies().filter_map(|(oid, _, policy)| {
            Some(Comment { class: class::POLICY, oid, column: 0, text: policy.comment.as_deref()? })
        })
    }

    /// Some that include all of this object's.
    pub(crate) fn comments_near(self, oid: Oid) -> Vec<Comment<'a>> {
        match self.holder(oid) {
            Some(it) => comments(self, it).into_iter().chain(self.comments_on_policies()).collect(),
            None => self.comments().collect(),
        }
    }
}
