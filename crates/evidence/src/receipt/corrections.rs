//! The kinds of answer that a release has corrected, so that an honest older receipt can differ
//! from today's replay. `CHANGELOG.md` has each in full.

use std::collections::BTreeSet;
use std::fmt;

use daybook_catalog::{Catalog, Relation};
use daybook_query::sqlparser::tokenizer::Token;
use daybook_query::tokenize;

#[derive(Debug, PartialEq, Eq)]
pub struct Correction {
    /// The first release to answer as this one does.
    pub release: &'static str,
    pub kind: &'static str,
    /// A statement may be of this kind if it, or a view that it reads, has one of these runs of
    /// tokens.
    signs: &'static [&'static [&'static str]],
}

/// Stands among a statement's tokens if it reads a view.
const A_VIEW: &str = "a view";

#[rustfmt::skip]
static CORRECTIONS: &[Correction] = &[
    Correction { release: "0.2.0", kind: "diff() of a row written again after its table's columns changed", signs: &[&["diff", "("]] },
    Correction { release: "0.3.0", kind: "diff() of a table that was replaced, or whose columns or primary key changed", signs: &[&["diff", "("]] },
    Correction { release: "0.3.0", kind: "history() of a column added with a default, or of a span below the horizon", signs: &[&["history", "("]] },
    Correction { release: "0.3.0", kind: "to_date, to_timestamp and to_char with a template", signs: &[&["to_date"], &["to_timestamp"], &["to_char"]] },
    Correction { release: "0.3.0", kind: "a set-returning function under DISTINCT ON", signs: &[&["distinct", "on"]] },
    Correction { release: "0.3.0", kind: "an interval with a precision", signs: &[&["interval", "("], &["second", "("]] },
    Correction { release: "0.3.0", kind: "a cast to \"char\"", signs: &[&["\"char\""]] },
    Correction { release: "0.3.0", kind: "character classes in a regular expression, on text beyond ASCII",
        signs: &[&["~"], &["~*"], &["!~"], &["!~*"], &["similar"], &["substring"], &["regexp_"]] },
    Correction { release: "0.3.0", kind: "a view with times in its query, made in a zone other than UTC", signs: &[&[A_VIEW]] },
];

impl fmt::Display for Correction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} corrected {}", self.release, self.kind)
    }
}

/// Those that could have changed this statement's answer.
pub(super) fn touching(statement: &str, catalog: &Catalog) -> Vec<&'static Correction> {
    let (mut words, mut seen) = (Vec::new(), BTreeSet::new());
    let mut texts = vec![statement];
    let mut relations: Vec<_> =
        named_in(statement).filter_map(|it| catalog.relation(&it)).collect();
    while let Some(relation) = relations.pop() {
        if let Relation::View(view) = relation
            && seen.insert(view.id)
        {
            words.push(A_VIEW.to_owned());
            texts.push(&view.sql);
            relations.extend(view.sources.iter().filter_map(|it| catalog.relation_by_id(it.id)));
        }
    }
    words.extend(texts.into_iter().flat_map(tokens).map(|token| token.to_string().to_lowercase()));
    // A sign that ends in `_` stands for every name that starts so.
    let fits = |(word, sign): (&String, &&str)| {
        word == sign || sign.ends_with('_') && word.starts_with(sign)
    };
    let has = |sign: &&[&str]| words.windows(sign.len()).any(|run| run.iter().zip(*sign).all(fits));
    CORRECTIONS.iter().filter(|correction| correction.signs.iter().any(has)).collect()
}

fn tokens(sql: &str) -> impl Iterator<Item = Token> {
    tokenize(sql).unwrap_or_default().into_iter().flatten().map(|token| token.token)
}

fn named_in(sql: &str) -> impl Iterator<Item = String> {
    tokens(sql).filter_map(|token| match token {
        Token::Word(word) if word.quote_style.is_some() => Some(word.value),
        Token::Word(word) => Some(word.value.to_ascii_lowercase()),
        _ => None,
    })
}
