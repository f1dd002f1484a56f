//! A statement as a row of tokens, for questions that must not need it to bind.

use std::collections::BTreeSet;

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

/// Whether a statement, or a view beneath it, may give another role or session other rows.
pub fn asks_about_session(sql: &str, catalog: &Catalog) -> bool {
    const KEYWORDS: &str = "current_user current_role session_user user";
    const NAMES: &str = "current_setting pg_settings pg_backend_pid pg_stat_activity pg_has_role \
        has_table_privilege has_database_privilege information_schema";
    let asks = |tokens: &[Token]| {
        tokens.iter().enumerate().any(|(place, token)| {
            let (Token::Word(word), Some(name)) = (token, name_in(token)) else { return false };
            let is_in = |list: &str| list.split(' ').any(|it| it == name);
            let is_call = tokens.get(place + 1) == Some(&Token::LParen);
            is_in(NAMES) || is_in(KEYWORDS) && (word.quote_style.is_none() || is_call)
        })
    };
    let Some(own) = tokens(sql) else { return false };
    let names: BTreeSet<_> = own.iter().filter_map(name_in).collect();
    let relations = names.iter().filter_map(|name| catalog.relation(name));
    let mut views = relations.flat_map(|relation| views_in(relation, catalog));
    asks(&own) || views.any(|view| tokens(&view.sql).is_some_and(|it| asks(&it)))
}
