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

/// PgBouncer takes this for `DateStyle`, while drivers, which match its case, leave it alone.
pub const STAMP: &str = "datestyle";
/// Of no labels. Nobody else spells it so, and earlier releases take it for the plain value.
pub const BLANK: &str = "ISO,  MDY";
const PREFIX: &str = "ISO, MDY, daybook-";
const LETTERS: [char; 6] = ['n', 'h', 'u', 'o', 'e', 'l'];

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
        letters_of(date_style).is_some()
    }

    /// Drops the labels, for a client that had this stamp.
    pub fn change_hands(&mut self, stamp: &str, baseline: &Self) {
        let mut letters = letters_of(stamp).unwrap_or_default().into_iter();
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

/// A stamp's letters alone, as counts of spaces, which earlier releases pass over.
pub fn in_spaces(stamp: &str) -> Text {
    let place = |letter| LETTERS.iter().position(|&it| it == letter).unwrap_or_default();
    let places = Vec::from_iter(letters_of(stamp).unwrap_or_default().into_iter().map(place));
    let [id, reason, person] = places[..] else { return Text::new_static(BLANK) };
    let (before, after) = (" ".repeat(id), " ".repeat(reason * LETTERS.len() + person));
    format!("ISO{before},  {after}MDY").into()
}

/// `None` if it is no stamp.
fn letters_of(date_style: &str) -> Option<Vec<char>> {
    if let Some(rest) = date_style.strip_prefix(PREFIX) {
        return Some(rest.chars().take(3).collect());
    }
    let (before, after) = date_style.strip_prefix("ISO")?.strip_suffix("MDY")?.split_once(",  ")?;
    let count = |gap: &str| gap.bytes().all(|it| it == b' ').then_some(gap.len());
    let (id, rest) = (count(before)?, count(after)?);
    let places = [id, rest / LETTERS.len(), rest % LETTERS.len()];
    places.into_iter().map(|place| LETTERS.get(place).copied()).collect()
}

/// Whether a script is spelt exactly as the one with which PgBouncer restores a `DateStyle`.
pub fn announces_client(script: &str) -> bool {
    const SET: &str = ";SET DateStyle='";
    script.ends_with("';")
        && (script.starts_with(&SET[1..])
            || script.starts_with("SET client_encoding='") && script.contains(SET))
}

pub(super) fn left_behind(name: &str) -> SqlError {
    let message = format!("{name} was set on a connection that a pooler has since taken back");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(format!(
        "Behind a pooler, give it inside BEGIN with SET LOCAL. RESET {name} goes on without it."
    ))
}
