//! What may be kept of a refused statement that is, or may have been meant as, one about a role.
//!
//! A password can be any word, in any place. So nothing here looks for one: the text is kept only
//! for as long as the grammar of roles accounts for each of its tokens.

use super::{BLANK, CUT};

/// What else can be made or altered, and the words that can come first.
const OTHER_OBJECTS: &str = "table index unique view materialized recursive sequence schema type \
    domain policy default temp temporary unlogged global local function procedure routine aggregate \
    trigger constraint event rule extension database tablespace system collation cast operator \
    statistics text foreign server publication subscription language large access";
/// After these, a word such as `user` does not lead to a password.
const OTHER_VERBS: &str = "select table values with update drop set reset show grant revoke \
    truncate copy lock analyze vacuum prepare execute deallocate declare fetch close savepoint release";
const ROLES: &str = "role user group login";
const FLAGS: &str = "login superuser createdb createrole inherit replication bypassrls";
const FILLERS: &str = "with encrypted unencrypted valid until connection by in add drop";
const BEFORE_NAMES: &str = "role group admin user database";

/// Where the first token starts that may be a password.
pub fn first_unexplained(sql: &str) -> Option<usize> {
    let starts = [0].into_iter().chain(sql.match_indices([';', '\n']).map(|(at, _)| at + 1));
    let rests = starts.filter_map(|start| {
        let (before, mut tokens) = (&sql[..start], Tokens(&sql[start..]));
        while tokens.take_any("\u{feff} begin commit rollback") {}
        let (verb, rest) = (tokens.next().filter(|it| is_word(it))?, tokens);
        _ = tokens.take_any("or") && tokens.take_any("replace alter");
        let object = tokens.next()?;
        let is_statement = || !before.ends_with('\n') && is_outside_quotes(before);
        match (is_among(verb, "create alter"), is_among(object, ROLES)) {
            (true, true) => {}
            (true, false) if !is_among(object, OTHER_OBJECTS) && is_statement() => {
                // The object may be missing, or joined to the name.
                if !ROLES.split(' ').any(|role| is_misspelt(object, role)) {
                    OTHER_OBJECTS.split(' ').all(|it| !is_misspelt(object, it)).then_some(())?;
                    tokens = rest;
                }
            }
            (false, true) if !is_among(verb, OTHER_VERBS) && is_statement() => {}
            // `user` is reserved, so it names no table.
            _ if is_among(verb, "update") && is_among(object, "user") && is_statement() => {}
            // The second line of a statement, sent alone.
            (_, true)
                if is_among(verb, "with") && !{ tokens }.take_any("as (") && is_statement() =>
            {
                tokens = rest;
            }
            _ if is_joined(verb) && is_statement() => tokens = rest,
            _ => return None,
        }
        tokens.after_role()
    });
    rests.map(|rest| sql.len() - rest.len()).min()
}

pub fn is_outside_quotes(before: &str) -> bool {
    let is_closed = |quote| before.matches(quote).count().is_multiple_of(2);
    is_outside_strings(before) && is_closed("\"") && is_closed("$$")
}

/// Whether no plain string or comment can be open after this.
pub fn is_outside_strings(before: &str) -> bool {
    before.matches('\'').count().is_multiple_of(2)
        && !before.contains("--")
        && !before.contains("/*")
}

pub fn is_in_name(it: char) -> bool {
    it.is_alphanumeric() || it == '_'
}

pub fn strip<'a>(text: &'a str, word: &str) -> Option<&'a str> {
    text.split_at_checked(word.len()).filter(|it| it.0.eq_ignore_ascii_case(word)).map(|it| it.1)
}

fn is_word(token: &str) -> bool {
    token.starts_with(is_in_name)
}

fn is_among(word: &str, all: &str) -> bool {
    all.split(' ').any(|it| word.eq_ignore_ascii_case(it))
}

/// As `createuser` is.
fn is_joined(word: &str) -> bool {
    strip(word, "create").or_else(|| strip(word, "alter")).is_some_and(|it| is_among(it, ROLES))
}

/// Whether a word has only a keyword's letters, and three quarters of them.
fn is_misspelt(word: &str, keyword: &str) -> bool {
    let word = word.to_ascii_lowercase();
    let fits = |letter: char| word.matches(letter).count() <= keyword.matches(letter).count();
    word.len() * 4 >= keyword.len() * 3 && word.chars().all(fits)
}

/// Words, quoted names, blanked strings and single signs. The text need not be SQL.
#[derive(Clone, Copy)]
struct Tokens<'a>(&'a str);

impl<'a> Tokens<'a> {
    fn next(&mut self) -> Option<&'a str> {
        let text = self.0.trim_start();
        let length = match text.chars().next()? {
            _ if text.starts_with(BLANK) => BLANK.len(),
            '"' if let Some(length) = text[1..].find('"') => length + 2,
            first if is_in_name(first) => text.find(|it| !is_in_name(it)).unwrap_or(text.len()),
            sign => sign.len_utf8(),
        };
        self.0 = &text[length..];
        Some(&text[..length])
    }

    fn take(&mut self, is: impl Fn(&str) -> bool) -> bool {
        let mut ahead = *self;
        let is_next = ahead.next().is_some_and(is);
        *self = if is_next { ahead } else { *self };
        is_next
    }

    fn take_any(&mut self, words: &str) -> bool {
        self.take(|it| is_among(it, words))
    }

    fn take_name(&mut self) -> bool {
        self.take(|it| is_word(it) || it.len() > 1 && it.starts_with('"') || it == BLANK)
    }

    /// What is left after a role's name and options, unless the statement ends there.
    fn after_role(mut self) -> Option<&'a str> {
        _ = self.take_any("if") && self.take_any("not") && self.take_any("exists");
        self.take_name();
        loop {
            let rest = self.0;
            let word = self.next().filter(|it| *it != ";" && rest != CUT)?;
            match word.to_ascii_lowercase().as_str() {
                BLANK => {}
                it if is_among(it, FILLERS) || is_among(strip(it, "no").unwrap_or(it), FLAGS) => {}
                it if is_among(it, BEFORE_NAMES) => while self.take_name() && self.take_any(",") {},
                "limit" => {
                    self.take_any("-");
                    self.take(|it| it.parse::<i16>().is_ok());
                }
                "set" | "reset" => return self.after_setting(),
                "rename" if self.take_any("to") && self.take_name() => {}
                it if it.starts_with("password") && it != "password" => {
                    return strip(rest.trim_start(), "password");
                }
                // Alone at the end, it would be the password itself.
                it if (it == "identified" || is_misspelt(it, "password")) && { self }
                    .next()
                    .is_some_and(|next| next != ";") =>
                {
                    let value = self.0;
                    self.take_any("by");
                    if !self.take_any(BLANK) {
                        return Some(value);
                    }
                }
                _ => return Some(rest),
            }
        }
    }

    /// Only a name with a dot or an underscore is surely a setting's.
    fn after_setting(mut self) -> Option<&'a str> {
        let rest = self.0;
        let mut is_setting =
            self.take(|it| it.contains('_') || is_among(it, "all timezone datestyle"));
        _ = is_setting || self.take_name();
        while self.0 != CUT && self.take_any(".") && self.take_name() {
            is_setting = true;
        }
        let name = rest[..rest.len() - self.0.len()].to_ascii_lowercase();
        if !is_setting || name.contains("passw") {
            return Some(rest);
        }
        if self.take_any("= to from") {
            while self.take_name() && self.take_any(",") {}
        }
        { self }.next().filter(|it| *it != ";").map(|_| self.0)
    }
}
