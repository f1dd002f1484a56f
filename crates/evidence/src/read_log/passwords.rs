//! Keeps roles' passwords out of records, as they are made and again as they are shown.
//!
//! A password is looked for in bytes, since one stray quote turns every later token inside out.
//! These rules change answers at old positions, so the mere word must never be enough for them.

use std::borrow::Cow;
use std::iter::once;

use daybook_query::sqlparser::dialect::PostgreSqlDialect;
use daybook_query::sqlparser::tokenizer::{Location, Token, Tokenizer, Whitespace};
use memchr::memchr2_iter;

use super::role_text::{
    first_unexplained, is_in_name, is_outside_quotes, is_outside_strings, strip,
};
use super::{Kind, Record};

const WORD: &str = "password";
/// Stands for a string.
pub const BLANK: &str = "'...'";
/// Ends a refused text that was cut.
pub const CUT: &str = " ...";
/// Ends a read that has lost something here.
const MARK: &str = " /* withheld */";
/// A role's name and options are taken to fit in this.
const ROLE_BYTES: usize = 256;

impl Record<'_> {
    /// Gives `then` this record, without whatever may be a role's password.
    pub fn without_passwords<T>(&self, then: impl FnOnce(&Record<'_>) -> T) -> T {
        let (sql, parameters) = (self.statement, self.parameters);
        let is_secret = self.sets_password();
        if self.kind == Kind::Refusal {
            let statement = &*cut(sql, is_secret, self.sqlstate.starts_with("23"));
            let parameters = if statement == sql && !is_secret { parameters } else { &[] };
            return then(&Record { statement, parameters, ..*self });
        }
        if !is_secret {
            return then(self);
        }
        if let Some(statement) = &rewrite(sql, false) {
            let record = Record { statement, ..*self };
            if !record.sets_password() {
                return then(&record);
            }
        }
        let statement = &rewrite(sql, true).unwrap_or_else(|| MARK.into());
        then(&Record { kind: Kind::UnexplainedRead, statement, parameters: &[], ..*self })
    }

    fn sets_password(&self) -> bool {
        (mentions_password(self.statement.as_bytes()) || mentions_password(self.parameters))
            && sets_password(self.statement, &self.parameters().unwrap_or_default())
    }
}

/// Every record passes here, so it looks only where the word's rarest letter is.
fn mentions_password(bytes: &[u8]) -> bool {
    let starts = memchr2_iter(b'w', b'W', bytes).filter_map(|it| it.checked_sub("pass".len()));
    starts.filter_map(|start| bytes.get(start..start + WORD.len())).any(|it| is(it, WORD))
}

/// Whether bytes spell a word that is given in lower case.
fn is(bytes: &[u8], word: &str) -> bool {
    bytes[0] | 0x20 == word.as_bytes()[0] | 0x20 && bytes.eq_ignore_ascii_case(word.as_bytes())
}

/// What stands before and after each place where `word` does, in any case.
fn around<'a>(text: &'a str, word: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let places = text.as_bytes().windows(word.len()).enumerate().filter(|(_, it)| is(it, word));
    places.map(|(place, _)| (&text[..place], &text[place + word.len()..]))
}

fn has(text: &str, word: &str) -> bool {
    around(text, word).next().is_some()
}

/// What follows each `password` that is no part of a longer name. A letter before it may end an
/// escape, such as `\n`.
fn after_word(text: &str) -> impl Iterator<Item = &str> {
    let is_whole = |it: &(&str, &str)| !it.0.ends_with('_') && !it.1.starts_with(is_in_name);
    around(text, WORD).filter(is_whole).map(|(_, rest)| rest)
}

/// What stands before and after each `CREATE ROLE`, `ALTER USER` and the like.
fn around_role(text: &str) -> impl Iterator<Item = (&str, &str)> {
    around(text, "create").chain(around(text, "alter")).filter_map(|(before, rest)| {
        let next = rest.strip_prefix(char::is_whitespace)?.trim_start();
        let rest = strip(next, "role").or_else(|| strip(next, "user"))?;
        (!rest.starts_with(is_in_name)).then_some((before, rest))
    })
}

/// Whether a query may hold the text of a statement that sets a password, whole or in pieces.
pub fn sets_password(sql: &str, parameters: &[Option<&str>]) -> bool {
    let texts = || once(sql).chain(parameters.iter().flatten().copied());
    if texts().flat_map(after_word).next().is_none() {
        return false;
    }
    let uses = |words: &[&str]| words.iter().any(|word| has(sql, word));
    let formats = uses(&["format"]);
    let joins = formats || uses(&["||", "concat", "replace", "string_agg", "array_to_string"]);
    let quotes = uses(&["quote_literal", "quote_nullable", "concat_ws"]) || joins && uses(&["'''"]);
    let has_literal_slot =
        sql.match_indices('%').any(|(place, _)| slot(&sql[place..]) == Some('L'));
    let makes_literal = uses(&["quote_literal", "quote_nullable", "chr(39)"])
        || formats && has_literal_slot
        || joins && uses(&["''''"]);
    // The pieces may part a role's statement anywhere between its words.
    let has_word = |words: &[&str]| {
        let mut all = texts().flat_map(|text| text.split(|it| !is_in_name(it)));
        all.any(|it| words.iter().any(|word| it.eq_ignore_ascii_case(word)))
    };
    let goes_on = |rest: &str| {
        let near = &rest[..rest.floor_char_boundary(ROLE_BYTES)];
        let mut words = after_word(near.split('\'').next().unwrap_or(near));
        rest.starts_with(char::is_whitespace)
            && (joins
                || words.any(|it| it.starts_with(' '))
                || after_word(near).any(starts_string_after_gap))
    };
    texts().flat_map(after_word).any(|rest| starts_string(rest) || formats && starts_slot(rest))
        || makes_literal && has_word(&["create", "alter"]) && has_word(&["role", "user"])
        || texts().flat_map(around_role).any(|(_, rest)| quotes || goes_on(rest))
        || texts().any(|text| around_role(text).next().is_some() && opens_string_at_word(text))
}

/// Whether a quote that touches the word opens a string, to judge by the quotes before it.
fn opens_string_at_word(text: &str) -> bool {
    let mut end = 0;
    text.split_inclusive('\'').enumerate().any(|(quotes, piece)| {
        end += piece.len();
        let mut places = around(piece, WORD);
        places.any(|(before, rest)| rest == "'" && before.ends_with(char::is_whitespace))
            && (quotes % 2 == 0 || text[end..].starts_with('\''))
    })
}

/// Whether comments or escapes such as `\n` follow a word, and then a string. A comment whose end
/// is out of sight may hide one.
fn starts_string_after_gap(rest: &str) -> bool {
    let mut next = rest.trim_start();
    let start = next.len();
    loop {
        let after = match next.as_bytes() {
            [b'\\', b'n' | b'r' | b't' | b'f', ..] => Some(&next[2..]),
            [b'-', b'-', ..] => {
                let ends = ["\n", "\r", "\\n", "\\r"].into_iter().filter_map(|it| next.find(it));
                ends.min().map(|end| &next[end..])
            }
            [b'/', b'*', ..] => {
                let comment = next[2..].split_once("*/");
                comment.filter(|it| !it.0.contains("/*")).map(|it| it.1)
            }
            _ => return next.len() < start && is_string(next),
        };
        let Some(after) = after else { return true };
        next = after.trim_start();
    }
}

/// Whether a text starts with a string, perhaps one inside another.
fn is_string(text: &str) -> bool {
    let tag = text.strip_prefix('$').filter(|it| !it.starts_with(|it: char| it.is_numeric()));
    tag.is_some_and(|it| it.trim_start_matches(is_in_name).starts_with('$'))
        || ["'", "\\'", "e'", "e\\'", "u&'"].iter().any(|it| strip(text, it).is_some())
}

/// Whether a string follows a word. A quote that touches the word may only end the word's own.
fn starts_string(rest: &str) -> bool {
    let next = rest.trim_start();
    if next.len() < rest.len() {
        return is_string(next);
    }
    let doubled = next.strip_prefix("''").or_else(|| next.strip_prefix("\\'"));
    doubled.is_some_and(|it| it.starts_with(|it: char| !it.is_whitespace() && !"',.)".contains(it)))
        || next.strip_prefix('\'').is_some_and(|it| it.starts_with(is_in_name))
}

/// Whether a slot of `format()` follows, such as `%s` or `%3$L`.
fn starts_slot(rest: &str) -> bool {
    matches!(slot(rest.trim_start()), Some('L' | 's' | 'I'))
}

fn slot(text: &str) -> Option<char> {
    let is_option = |it: char| it.is_ascii_digit() || "$*-".contains(it);
    text.strip_prefix('%')?.trim_start_matches(is_option).chars().next()
}

/// A query without its comments, and perhaps without its strings. The rest is copied, because a
/// token does not always print as it was written.
fn rewrite(sql: &str, blanks_strings: bool) -> Option<String> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().ok()?;
    let (mut kept, mut rest, mut at) = (String::new(), sql.chars(), Location::new(1, 1));
    for token in tokens {
        let from = rest.as_str();
        while at < token.span.end {
            at = match rest.next()? {
                '\n' => Location::new(at.line + 1, 1),
                _ => Location::new(at.line, at.column + 1),
            };
        }
        let text = &from[..from.len() - rest.as_str().len()];
        kept.push_str(match token.token {
            Token::Whitespace(
                Whitespace::SingleLineComment { .. } | Whitespace::MultiLineComment(_),
            ) => " ",
            Token::DollarQuotedString(_) if blanks_strings => BLANK,
            _ if blanks_strings && text.contains('\'') => BLANK,
            _ => text,
        });
    }
    rest.as_str().is_empty().then(|| format!("{}{MARK}", kept.trim_end()))
}

/// A refused text, up to the first place where a password may stand. One that has broken a
/// constraint was no slip for a statement about a role.
fn cut(sql: &str, sets_password: bool, is_of_rows: bool) -> Cow<'_, str> {
    let mut blanks = sql.match_indices(BLANK).map(|(place, _)| place + BLANK.len());
    let stray = blanks.find(|&end| follows_stray_quote(&sql[end..]));
    let string = sets_password.then(|| first_string_or_comment(sql)).flatten();
    let options = first_unexplained(sql).filter(|_| !is_of_rows).into_iter();
    let curly = after_word(sql).find(|rest| rest.starts_with(['‘', '“']));
    let curly = curly.map(|rest| sql.len() - rest.len());
    match options.chain(stray).chain(string).chain(curly).chain(foreign_password(sql)).min() {
        Some(end) if &sql[end..] != CUT => format!("{}{CUT}", sql[..end].trim_end()).into(),
        _ => sql.into(),
    }
}

/// Where a password may start in a text that is meant for a shell or another database, outside
/// its quotes: in a URL, in `PGPASSWORD=` or after `IDENTIFIED BY`.
fn foreign_password(sql: &str) -> Option<usize> {
    let marks = ["://", "pgpassword", "rolpassword =", "rolpassword=", " password="];
    // A shell puts those in double quotes. These words there are a column's name.
    let phrases = around(sql, "identified by").filter(|(before, _)| is_outside_quotes(before));
    let places = marks.into_iter().flat_map(|it| around(sql, it)).chain(phrases);
    let is_blank = |rest: &str| rest.trim_start_matches([' ', '=']).starts_with(BLANK);
    let open = places.filter(|(before, rest)| is_outside_strings(before) && !is_blank(rest));
    open.map(|(_, rest)| sql.len() - rest.len()).min()
}

/// Where the first one starts that has not been blanked.
fn first_string_or_comment(sql: &str) -> Option<usize> {
    let mut place = 0;
    loop {
        place += match &sql.as_bytes()[place..] {
            [] => return None,
            rest if rest.starts_with(BLANK.as_bytes()) => BLANK.len(),
            [b'$', b'0'..=b'9', ..] => 1,
            [b'\'' | b'$', ..] | [b'-', b'-', ..] | [b'/', b'*', ..] => return Some(place),
            _ => 1,
        };
    }
}

/// Whether what follows a blanked string looks like the inside of one: it touches that string, or
/// that and the next, as no statement would.
fn follows_stray_quote(rest: &str) -> bool {
    let touches = |it: char| !it.is_whitespace();
    let between = rest.split_once(BLANK).map_or("", |(between, _)| between);
    let is_sql = !between.contains(char::is_alphanumeric)
        || between.starts_with(|it| ",);:]|".contains(it))
            && between.ends_with(|it| ",([|=<>".contains(it));
    rest.starts_with(|it| touches(it) && !",);:]|=<>+-*/~!".contains(it))
        || (between.starts_with(touches) && between.ends_with(touches) && !is_sql)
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
            time_zone: "",
            types: "",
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
                "INSERT INTO t VALUES ( ...",
            ),
            (
                "WITH v AS (VALUES ('x')) SELECT format('ALTER ROLE a PASSWORD %L', v) FROM v",
                "WITH v AS (VALUES ( ...",
            ),
            (
                "INSERT INTO t VALUES ('O'Brien'); CREATE USER a LOGIN IDENTIFIED BY 'x'",
                "INSERT INTO t VALUES ('O'Brien'); CREATE USER a LOGIN IDENTIFIED ...",
            ),
            ("CREATE ROLE a PASWORD \"x\"", "CREATE ROLE a PASWORD ..."),
            ("DROP TABLE t; SELECT '...'Brien'...'hunter2'...'", "DROP TABLE t; SELECT '...' ..."),
            ("DROP TABLE t; SELECT '...';hunter2'...'", "DROP TABLE t; SELECT '...' ..."),
        ] {
            assert_eq!(shown(Kind::Refusal, stored, "x"), (Kind::Refusal, kept.into(), false));
        }
        let sound = "BEGIN; INSERT INTO t VALUES ('...','...'), ('...', 1)";
        assert_eq!(shown(Kind::Refusal, sound, "x"), (Kind::Refusal, sound.into(), true));
    }

    #[test]
    fn a_password_is_withheld_whatever_parts_it_from_the_word() {
        for sql in [
            r"SELECT E'ALTER ROLE a PASSWORD\n''hunter2'''",
            r"SELECT E'ALTER ROLE a VALID UNTIL ''2030-01-01'' PASSWORD\t\'hunter2\''",
            r"SELECT E'ALTER ROLE a PASSWORD-- new\n''hunter2'''",
            "SELECT $$ALTER ROLE a PASSWORD\n-- new\n'hunter2'$$",
            "SELECT $$ALTER ROLE a PASSWORD/* a /* b */ */'hunter2'$$",
            "SELECT $$ALTER ROLE a PASSWORD'!hunter2'$$",
            "SELECT $$ALTER ROLE a PASSWORD', hunter2'$$",
            "SELECT 'ALTER ROLE a PASSWORD'', hunter2'''",
        ] {
            let blanked = (Kind::UnexplainedRead, format!("SELECT '...'{MARK}"), false);
            assert_eq!(shown(Kind::Read, sql, "x"), blanked, "{sql}");
            assert!(!shown(Kind::Refusal, sql, "x").1.contains("hunter2"), "{sql}");
        }
        assert!(!shown(Kind::Read, "SELECT $1", "ALTER ROLE a PASSWORD'!hunter2'").2);
    }

    #[test]
    fn a_refusal_ends_before_a_value_that_is_no_string() {
        for (kept, value) in [
            ("CREATE ROLE a LOGIN PASSWORD", "‘hunter2’"),
            ("CRATE ROLE a LOGIN PASSWORD", "“hunter2”"),
            ("CREATE ROLE a LOGIN PASSWORD", "hunter2"),
            ("CREATE ROLE a PASWORD", "=hunter2"),
            ("CREATE USER a", " hunter2"),
            ("CREATE USER a", " 1234"),
            ("CREATE USER a", " correct horse"),
            ("ALTER USER a WITH CONNECTION LIMIT 5", " hunter2! LOGIN"),
            ("CREATE ROLE a IN ROLE b PASWORD", " \"hunter2\""),
            ("CREATE ROLE a IN ROLE b, \"c d\" , e ADMIN f LOGIN PASWORD", " hunter2"),
        ] {
            let refusal = shown(Kind::Refusal, &format!("{kept}{value}"), "x");
            assert_eq!(refusal, (Kind::Refusal, format!("{kept}{CUT}"), false));
        }
    }

    #[test]
    fn no_word_is_kept_that_the_grammar_of_roles_does_not_explain() {
        let heads = "CREATE USER c|CREATE GROUP c|alter group \"c d\"|CRATE USER c|CREATE USR c|\
            CREATE LOGIN c|createuser c|CREATE c|ADD USER c|SELECT 1; ALTER ROLE c";
        let options = "| WITH| LOGIN| CONNECTION LIMIT -1| IN ROLE a LOGIN| RENAME TO d| SET| \
            SET pwd| SET a.b = 1 LOGIN| PASS| PASWORD| IDENTIFIED WITH x| VALID UNTIL '...'";
        for (head, option) in
            heads.split('|').flat_map(|it| options.split('|').map(move |o| (it, o)))
        {
            for sign in [" ", ", ", ",", ":", "/", " = ", " TO ", " (", " -P ", " \"", "\n"] {
                for secret in ["hunter2", "secret", "sword", "9876", "é!x"] {
                    let sql = format!("{head}{option}{sign}{secret} LOGIN");
                    let kept = shown(Kind::Refusal, &sql, "x").1;
                    assert!(kept.starts_with(head) && !kept.contains(secret), "{sql}: {kept}");
                }
            }
        }
    }

    #[test]
    fn records_without_a_password_stay_as_they_were() {
        let queries = [
            "SELECT password_changed_at, old_password, \"password\" FROM staff WHERE id = $1",
            "SELECT a || b FROM t WHERE id = $1 AND action IN ('create user', 'reset password')",
            "SELECT 1 FROM t WHERE action IN ('create user account', 'password reset')",
            "SELECT 1 FROM t WHERE a LIKE '%password %' OR a = 'the ''password'' field'",
            "SELECT 1 FROM t -- never the password\nWHERE id = $1",
            "SELECT 1 FROM t WHERE action IN ('create user with password', 'reset password')",
            "SELECT 'create user account', password -- hashed\nFROM t",
            r"SELECT E'Enter your password\n'",
        ];
        let refusals = [
            "SELECT 1 FROM t WHERE name = 'O'Brien'",
            "UPDATE staff SET password ...",
            "ALTER TABLE staff ADD password_hash text DEFAULT '...'",
            "BEGIN; UPDATE t SET a='...',b='...'||c||'...';INSERT INTO t VALUES('...'::date,'...')",
            "CREATE USER \"a b\" WITH NOLOGIN CONNECTION LIMIT 5 IDENTIFIED BY '...'; DROP TABLE t",
            "ALTER ROLE a SET daybook.read_log = off",
            "ALTER ROLE a IN DATABASE d SET daybook.read_log = off",
            "CREATE ROLE password_admin IN ROLE password_readers, \"b c\" , d ADMIN e LOGIN",
        ];
        let reads = queries.map(|sql| (Kind::Read, sql));
        let refusals = queries.into_iter().chain(refusals).map(|sql| (Kind::Refusal, sql));
        for (kind, sql) in refusals.chain(reads) {
            assert_eq!(shown(kind, sql, "T-7"), (kind, sql.into(), true));
        }
    }

    #[test]
    fn a_read_that_loses_a_comment_keeps_every_other_byte() {
        let rest = "'é', E'\\' --',\r\n U&'\\0027 --', E'a\\\\b', $q$\n$q$, \"a\"\"b\" FROM rx";
        let kept = shown(Kind::Read, &format!("SELECT/* é\npassword '' */{rest}"), "x");
        assert_eq!(kept, (Kind::Read, format!("SELECT {rest}{MARK}"), true));
        let unreadable = shown(Kind::Read, "SELECT /* password '' */ 'open", "x");
        assert_eq!(unreadable, (Kind::UnexplainedRead, MARK.into(), false));
    }

    #[test]
    fn a_read_loses_only_what_may_set_a_password() {
        for sql in ["SELECT 1 FROM t WHERE password = $1", "SELECT 'password', 'forgot password'"] {
            assert_eq!(shown(Kind::Read, sql, "my password"), (Kind::Read, sql.into(), true));
        }
        let commented = shown(Kind::Read, "SELECT 'it''s'/* ALTER USER a PASSWORD 'x' */", "y");
        assert_eq!(commented, (Kind::Read, format!("SELECT 'it''s'{MARK}"), true));
        let built = shown(Kind::Read, "SELECT format($1, $q$x$q$, E'y') FROM t", "PASSWORD %L");
        let blanked = format!("SELECT format($1, '...', '...') FROM t{MARK}");
        assert_eq!(built, (Kind::UnexplainedRead, blanked, false));
    }
}
