//! A label from a plain `SET` never passes to a pooler's next client.
//!
//! PgBouncer does not say when a connection changes hands. But it remembers the `DateStyle` that was
//! last reported to each client, and sets that on whichever connection the client gets next. So the
//! session reports a *stamp* of its labels as part of that value. Whoever comes with another stamp
//! is another client: the labels go, and any that the newcomer had are missing until it sets them.
//!
//! A client that logs in with a `DateStyle` of its own, as JDBC does, first comes with no stamp.

use daybook_value::{SqlError, SqlState, Text};
use xxhash_rust::xxh3::Xxh3;

use super::Settings;
use super::known::PERSON;
use super::label::Spent;
use crate::syntax::{self, Command};

/// PgBouncer takes this for `DateStyle`, while drivers, which match its case, leave it alone.
pub const STAMP: &str = "datestyle";
/// Of no labels. Nobody else spells it so.
const BLANK: &str = "ISO,  MDY";
const PREFIX: &str = "ISO, MDY, daybook-";

/// Whether a client that is announced with no stamp surely has no labels.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Pooling {
    #[default]
    BeforeFirstScript,
    /// A direct client may have sent the same words.
    Unproved,
    /// A stamp has come back.
    Proved,
    /// The first script, which may be the pooler's `connect_query`, named a person for everyone.
    MayBePreset,
}

impl Pooling {
    pub fn note_script(&mut self, script: &str) {
        if *self == Self::BeforeFirstScript {
            let mut words = script.as_bytes().windows(PERSON.len());
            let names_person = words.any(|it| it.eq_ignore_ascii_case(PERSON.as_bytes()));
            *self = if names_person { Self::MayBePreset } else { Self::Unproved };
        }
    }

    /// The stamp of a client that is announced with this `DateStyle`, if that is known.
    pub fn stamp_of<'a>(&mut self, date_style: &'a str) -> Option<&'a str> {
        if !Settings::is_stamp(date_style) {
            return (*self == Self::Proved).then_some(BLANK);
        }
        if *self == Self::Unproved {
            *self = Self::Proved;
        }
        Some(date_style)
    }
}

impl Settings {
    /// A letter for the state of each label, and a hash of their values.
    pub fn stamp(&self, baseline: &Self) -> Text {
        let letters = [
            (!self.request_id.is_empty(), self.spent_id),
            (!self.reason.is_empty(), self.spent_reason),
            (self.person != baseline.person, self.spent_person),
        ]
        .map(|state| match state {
            (true, _) => 'h',
            (_, Spent::No) => 'n',
            (_, Spent::UntilBlock) => 'u',
            (_, Spent::OutsideBlocks) => 'o',
            (_, Spent::Everywhere) => 'e',
            (_, Spent::LeftBehind) => 'l',
        });
        if letters == ['n'; 3] {
            return Text::new_static(BLANK);
        }
        let mut hash = Xxh3::new();
        for label in [&self.request_id, &self.reason, &self.person] {
            hash.update(label.as_bytes());
            hash.update(&[0]);
        }
        format!("{PREFIX}{}-{:032x}", String::from_iter(letters), hash.digest128()).into()
    }

    pub fn is_stamp(date_style: &str) -> bool {
        date_style == BLANK || date_style.starts_with(PREFIX)
    }

    /// Drops the labels, for a client that had this stamp.
    pub fn change_hands(&mut self, stamp: &str, baseline: &Self) {
        let mut letters = stamp.strip_prefix(PREFIX).unwrap_or_default().chars();
        (self.request_id, self.reason) = Default::default();
        self.person = baseline.person.clone();
        self.fix(PERSON, &baseline.person);
        for spent in self.spent_mut() {
            *spent = match letters.next() {
                None | Some('n') => Spent::No,
                Some('u') => Spent::UntilBlock,
                Some('o') => Spent::OutsideBlocks,
                Some('e') => Spent::Everywhere,
                Some(_) => Spent::LeftBehind,
            };
        }
    }
}

/// Whether a script is one with which PgBouncer restores a client's settings, `DateStyle` among them.
///
/// Which settings it follows, their order and the quoting of their values all depend on its version
/// and its configuration. But each statement is `SET name=value;` or `RESET name;`, with no gap.
pub fn announces_client(script: &str) -> bool {
    if !script.starts_with("SET ") {
        return false;
    }
    let (mut rest, mut sets_date_style) = (script, false);
    for sql in syntax::split(script) {
        let after = rest.strip_prefix(sql).and_then(|after| after.strip_prefix(';'));
        let restores = || matches!(Command::parse(sql), Ok(Some(Command::Set { .. })));
        let Some(after) = after.filter(|_| restores()) else { return false };
        sets_date_style |= sql.starts_with("SET DateStyle='");
        rest = after;
    }
    sets_date_style && rest.is_empty()
}

pub(super) fn left_behind(name: &str) -> SqlError {
    let message = format!("{name} was set on a connection that a pooler has since taken back");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(format!(
        "Behind a pooler, give it inside BEGIN with SET LOCAL. RESET {name} goes on without it."
    ))
}

#[cfg(test)]
mod tests {
    use super::announces_client;

    #[test]
    fn a_poolers_script_is_known_whatever_else_it_restores() {
        for script in [
            "SET DateStyle='ISO';",
            "SET client_encoding='UTF8';SET DateStyle='ISO';SET TimeZone='UTC';",
            "SET DateStyle='ISO';SET application_name='a;b';SET search_path=north;",
            "SET DateStyle='ISO';SET search_path=\"$user\", \"a;b\";",
            "SET DateStyle='ISO';RESET search_path;RESET jit;",
        ] {
            assert!(announces_client(script), "{script}");
        }
        for script in [
            "SET DateStyle='ISO'",
            "SET DateStyle = 'ISO';",
            "SET DateStyle='ISO'; SET TimeZone='UTC';",
            "SET DateStyle='ISO';SELECT 'a';",
            "SET application_name=';SET DateStyle=''ISO'';';",
            "SET search_path=north;",
        ] {
            assert!(!announces_client(script), "{script}");
        }
    }
}
