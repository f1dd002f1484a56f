//! A statement as a row of tokens, for questions that must not need it to bind.

use daybook_catalog::{Catalog, Relation, View};
use daybook_query::sqlparser::tokenizer::Token;
use daybook_query::{identifier, tokenize};

/// `None` if it is not made of tokens.
pub fn tokens(sql: &str) -> Option<Vec<Token>> {
    Some(tokenize(sql).ok()?.into_iter().flatten().map(|token| token.token).collect())
}

/// The name that a word stands for.
pub fn name_in(token: &Token) -> Option<String> {
    let Token::Word(word) = token else { return None };
    Some(identifier(&word.to_ident(daybook_query::sqlparser::tokenizer::Span::empty())))
}

/// `relation` if it is a view, and every view under it, each once.
pub fn views_in<'a>(relation: &'a Relation, catalog: &'a Catalog) -> Vec<&'a View> {
    let (mut views, mut pending) = (Vec::<&View>::new(), vec![relation]);
    while let Some(relation) = pending.pop() {
        if let Some(view) =
            relation.as_view().filter(|it| views.iter().all(|seen| seen.id != it.id))
        {
            pending.extend(view.sources.iter().filter_map(|it| catalog.relation_by_id(it.id)));
            views.push(view);
        }
    }
    views
}

/// How many times these tokens may name `daybook.log` or `daybook.changes`. The parser takes a
/// string for a name in many places.
pub fn log_mentions(tokens: &[Token]) -> usize {
    let may_be = |token: &Token, names: &[&str]| match name_in(token) {
        Some(name) => names.contains(&name.as_str()),
        None => *token != Token::Mul,
    };
    let is_log = |it: &&[Token]| {
        it[1] == Token::Period
            && may_be(&it[0], &["daybook"])
            && may_be(&it[2], &["log", "changes"])
    };
    tokens.windows(3).filter(is_log).count()
}
