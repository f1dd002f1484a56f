//! Where a statement's own text leads to each thing that it reads.

use std::collections::BTreeSet;

use daybook_format::Space;
use sqlparser::ast;
use sqlparser::tokenizer::Location;

use super::Binder;

/// A part of a statement that has a FROM, or holds those that do. Each is known by where it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    #[default]
    Statement,
    Select(Location),
    WithQuery(Location),
}

/// An item of a FROM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Item {
    pub part: Part,
    /// The last part of its name.
    pub at: Location,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mention {
    pub item: Item,
    pub read: Read,
    pub name: String,
    /// Whether the item is a view that reads it.
    pub is_indirect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Read {
    Relation(Space),
    WithQuery(Location),
    Feed,
    /// Any other of the host's tables.
    System,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Mentions {
    pub all: BTreeSet<Mention>,
    /// Those that read nothing too.
    pub items: BTreeSet<Item>,
    /// Each part, with a SELECT that is written in it.
    pub nested: BTreeSet<(Part, Part)>,
    part: Part,
    item: Option<Item>,
}

impl Binder<'_> {
    /// What is read from now on is due to this name, unless a view's query has it.
    pub(super) fn start_mention(&mut self, name: Option<&ast::ObjectName>) {
        if self.views.is_empty() {
            let at = name.and_then(|name| Some(name.0.last()?.as_ident()?.span.start));
            self.mentions.item = at.map(|at| Item { part: self.mentions.part, at });
            self.mentions.items.extend(self.mentions.item);
        }
    }

    pub(super) fn note_mention(&mut self, read: Read, name: &str) {
        let is_indirect = !self.views.is_empty();
        if let Some(item) = self.mentions.item
            && !(is_indirect && matches!(read, Read::WithQuery(_)))
        {
            self.mentions.all.insert(Mention { item, read, name: name.to_owned(), is_indirect });
        }
    }

    pub(super) fn in_part<T>(&mut self, part: Part, bind: impl FnOnce(&mut Self) -> T) -> T {
        if !self.views.is_empty() {
            return bind(self);
        }
        let outer = std::mem::replace(&mut self.mentions.part, part);
        // A WITH query stands wherever it is used.
        if matches!(part, Part::Select(_)) {
            self.mentions.nested.insert((outer, part));
        }
        let bound = bind(self);
        self.mentions.part = outer;
        bound
    }
}
