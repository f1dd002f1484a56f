//! Where a statement's own text leads to each thing that it reads.

use daybook_format::Space;
use sqlparser::ast;
use sqlparser::tokenizer::Location;

use super::Binder;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mention {
    /// The last part of a name in FROM.
    pub at: Location,
    pub read: Read,
    /// `None` if it is read through a view.
    pub name: Option<String>,
    /// The WITH query whose text has it.
    pub within: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Read {
    Relation(Space),
    WithQuery(String),
}

impl Binder<'_> {
    /// What is read from now on is due to this name, unless a view's query has it.
    pub(super) fn start_mention(&mut self, name: Option<&ast::ObjectName>) {
        if self.views.is_empty() {
            self.mentioned_at = name.and_then(|name| Some(name.0.last()?.as_ident()?.span.start));
        }
    }

    pub(super) fn note_mention(&mut self, read: Read, name: &str) {
        let name = self.views.is_empty().then(|| name.to_owned());
        let within = self.mentioned_within.clone();
        self.mentions.extend(self.mentioned_at.map(|at| Mention { at, read, name, within }));
    }

    pub(super) fn mentioning_within<T>(
        &mut self,
        name: String,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = self.mentioned_within.clone();
        if self.views.is_empty() {
            self.mentioned_within = Some(name);
        }
        let bound = bind(self);
        self.mentioned_within = outer;
        bound
    }
}
