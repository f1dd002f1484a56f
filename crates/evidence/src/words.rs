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
