//! The kinds of answer that a release has corrected, so that an honest older receipt can differ
//! from today's replay. `CHANGELOG.md` has each in full.

use std::fmt;

use daybook_catalog::Catalog;

use crate::words::{name_in, tokens, views_in};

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
    Correction { release: "0.3.0", kind: "a view whose query depends on the time zone", signs: &[&[A_VIEW]] },
];

impl fmt::Display for Correction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} corrected {}", self.release, self.kind)
    }
}

/// Those that could have changed this statement's answer.
pub(super) fn touching(statement: &str, catalog: &Catalog) -> Vec<&'static Correction> {
    let own = tokens(statement).unwrap_or_default();
    let relations = own.iter().filter_map(|token| catalog.relation(&name_in(token)?));
    let views: Vec<_> = relations.flat_map(|relation| views_in(relation, catalog)).collect();
    let all =
        own.iter().cloned().chain(views.iter().filter_map(|view| tokens(&view.sql)).flatten());
    let mut words: Vec<_> = all.map(|token| token.to_string().to_lowercase()).collect();
    words.extend((!views.is_empty()).then(|| A_VIEW.into()));
    // A sign that ends in `_` stands for every name that starts so.
    let fits = |(word, sign): (&String, &&str)| {
        word == sign || sign.ends_with('_') && word.starts_with(sign)
    };
    let has = |sign: &&[&str]| words.windows(sign.len()).any(|run| run.iter().zip(*sign).all(fits));
    CORRECTIONS.iter().filter(|correction| correction.signs.iter().any(has)).collect()
}
