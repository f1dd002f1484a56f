//! Keeps roles' passwords out of records, as they are made and again as they are shown.
//!
//! A password is looked for in bytes, since one stray quote turns every later token inside out.

use std::borrow::Cow;

use daybook_query::sqlparser::dialect::PostgreSqlDialect;
use daybook_query::sqlparser::tokenizer::{Token, Tokenizer, Whitespace};

use super::{Kind, Record};

const WORD: &str = "password";
/// Stands for a string.
pub const BLANK: &str = "'...'";
/// Ends a text that has lost something here.
const MARK: &str = " /* withheld */";

impl Record<'_> {
    /// Gives `then` this record, without whatever may be a role's password.
    pub fn without_passwords<T>(&self, then: impl FnOnce(&Record<'_>) -> T) -> T {
        let (sql, parameters) = (self.statement, self.parameters);
        if self.kind == Kind::Refusal {
            let statement = &*cut(sql);
            let is_clean = statement == sql && !sets_password(sql, parameters);
            let parameters = if is_clean { parameters } else { &[] };
            return then(&Record { statement, parameters, ..*self });
        }
        if !sets_password(sql, parameters) {
            return then(self);
        }
        let statement = &rewrite(sql, false);
        if !sets_password(statement, parameters) {
            return then(&Record { statement, ..*self });
        }
        let statement = &rewrite(sql, true);
        then(&Record { kind: Kind::UnexplainedRead, statement, parameters: &[], ..*self })
    }
}

/// Where the first `password` ends, in any case and wherever it stands.
pub fn end_of_password_word(sql: &str) -> Option<usize> {
    rests_after(sql.as_bytes(), WORD).next().map(|rest| sql.len() - rest.len())
}

/// What follows each place where `word` stands, in any case.
fn rests_after<'a>(text: &'a [u8], word: &'a str) -> impl Iterator<Item = &'a [u8]> {
    let (word, places) = (word.as_bytes(), text.windows(word.len()).enumerate());
    let found =
        places.filter(move |(_, it)| it[0] | 0x20 == word[0] && it.eq_ignore_ascii_case(word));
    found.map(move |(place, _)| &text[place + word.len()..])
}

/// Whether a query may hold the text of a statement that sets a password, whole or in pieces.
fn sets_password(sql: &str, parameters: &[u8]) -> bool {
    let texts = [sql.as_bytes(), parameters];
    let is_followed = |word: &str, by: &[&str]| {
        let mut rests = texts.iter().flat_map(|text| rests_after(text, word));
        rests.any(|rest| {
            let next = rest.trim_ascii_start();
            let starts = |it: &&str| {
                next.get(..it.len()).is_some_and(|next| next.eq_ignore_ascii_case(it.as_bytes()))
            };
            next.len() < rest.len() && by.iter().any(starts)
        })
    };
    let changes_role =
        || ["create", "alter"].iter().any(|verb| is_followed(verb, &["role", "user"]));
    texts.iter().any(|text| rests_after(text, WORD).next().is_some())
        && (changes_role() || is_followed(WORD, &["'", "e'", "$$", "%L"]))
}

/// A query without its comments, and perhaps without its strings.
fn rewrite(sql: &str, blanks_strings: bool) -> String {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).with_unescape(false).tokenize();
    let text = |token: Token| match (token.to_string(), token) {
        (
            _,
            Token::Whitespace(
                Whitespace::SingleLineComment { .. } | Whitespace::MultiLineComment(_),
            ),
        ) => " ".into(),
        (_, Token::DollarQuotedString(_)) if blanks_strings => BLANK.into(),
        (text, _) if blanks_strings && text.contains('\'') => BLANK.into(),
        (text, _) => text,
    };
    tokens.unwrap_or_default().into_iter().map(text).collect::<String>() + MARK
}

/// A refused text, up to the word `password` or to where its quotes turn inside out.
fn cut(sql: &str) -> Cow<'_, str> {
    let mut blanks = sql.match_indices(BLANK).map(|(place, _)| place + BLANK.len());
    let stray = blanks.find(|&end| follows_stray_quote(&sql[end..]));
    match end_of_password_word(sql).into_iter().chain(stray).min() {
        Some(end) if &sql[end..] != " ..." => format!("{} ...", &sql[..end]).into(),
        _ => sql.into(),
    }
}

/// Whether what follows a blanked string looks like the inside of one: it touches that string with
/// what no statement would, or touches the next string too.
fn follows_stray_quote(rest: &str) -> bool {
    let touches = |it: char| !it.is_whitespace();
    let between = rest.split_once(BLANK).map_or("", |(between, _)| between);
    let is_punctuation = between.chars().all(|it| " ,()".contains(it));
    rest.starts_with(|it| touches(it) && !",);:]".contains(it))
        || (between.starts_with(touches) && between.ends_with(touches) && !is_punctuation)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_log::put_parameter;

    fn shown(kind: Kind, statement: &str, parameter: &str) -> (Kind, String, bool) {
        let parameters = &mut Vec::new();
        put_parameter(parameters, Some(parameter.as_bytes()));
        let (actor, address, sqlstate) = ("", "", "");
        let record = Record {
            kind,
            actor,
            address,
            session: 0,
            statement,
            parameters,
            position: None,
            sqlstate,
        };
        record.without_passwords(|once| {
            once.without_passwords(|twice| assert_eq!(once, twice));
            (once.kind, once.statement.into(), !once.parameters.is_empty())
        })
    }

    #[test]
    fn refusals_that_older_releases_stored_are_cut() {
        for (stored, kept) in [
            (
                "INSERT INTO t VALUES ('O'Brien'); CREATE ROLE a PassWord 'x'",
                "INSERT INTO t VALUES ('O'Brien'); CREATE ROLE a PassWord ...",
            ),
            ("DROP TABLE t; SELECT '...'Brien'...'hunter2'...'", "DROP TABLE t; SELECT '...' ..."),
            ("DROP TABLE t; SELECT '...';hunter2'...'", "DROP TABLE t; SELECT '...' ..."),
        ] {
            assert_eq!(shown(Kind::Refusal, stored, "x"), (Kind::Refusal, kept.into(), false));
        }
        let sound = "BEGIN; INSERT INTO t VALUES ('...','...'), ('...', 1)";
        assert_eq!(shown(Kind::Refusal, sound, "x"), (Kind::Refusal, sound.into(), true));
    }

    #[test]
    fn a_read_loses_only_what_may_set_a_password() {
        for sql in ["SELECT 1 FROM t WHERE password = $1", "SELECT 'password', 'forgot password'"] {
            assert_eq!(shown(Kind::Read, sql, "my password"), (Kind::Read, sql.into(), true));
        }
        let commented = shown(Kind::Read, "SELECT 'it''s'/* ALTER USER a PASSWORD 'x' */", "y");
        assert_eq!(commented, (Kind::Read, format!("SELECT 'it''s' {MARK}"), true));
        let built = shown(Kind::Read, "SELECT format($1, $q$x$q$, E'y') FROM t", "PASSWORD %L");
        let blanked = format!("SELECT format($1, '...', '...') FROM t{MARK}");
        assert_eq!(built, (Kind::UnexplainedRead, blanked, false));
    }
}
