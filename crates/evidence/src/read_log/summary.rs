//! What a read used, without anything that its client wrote.

use daybook_format::Space;
use daybook_query::sqlparser::tokenizer::Token;

use super::meaning::ids_in;
use super::{Kind, Record};
use crate::words::{name_in, tokens};

/// Those in the schema `daybook` that can show records, or what people searched for.
const SYSTEM_TABLES: [&str; 7] =
    ["changes", "events", "log", "readers", "reads", "receipt", "schema_changes"];

pub struct Summary {
    /// The tables and views, those behind views too.
    pub relations: Vec<Space>,
    /// The names in the schema `daybook` that its own text has.
    pub system_tables: Vec<&'static str>,
    /// Whether it can have shown rows of `relations` only.
    pub is_complete: bool,
}

impl Record<'_> {
    /// It depends on `kind`, `statement` and `types` alone.
    pub fn summary(&self) -> Summary {
        let mut relations = Vec::from_iter(self.relations().into_iter().flat_map(ids_in));
        relations.sort_unstable();
        relations.dedup();
        let is_complete = self.shows_only_relations() && self.kind != Kind::UnexplainedRead;
        let tokens = (!is_complete).then(|| tokens(self.statement)).flatten().unwrap_or_default();
        let is = |token: &Token, name: &str| name_in(token).is_some_and(|it| it == name);
        let is_named = |name: &&str| {
            let mut dotted = tokens.windows(3).filter(|it| it[1] == Token::Period);
            dotted.any(|it| is(&it[0], "daybook") && is(&it[2], name))
        };
        let system_tables = SYSTEM_TABLES.into_iter().filter(is_named).collect();
        Summary { relations, system_tables, is_complete }
    }
}
