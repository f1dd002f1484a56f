//! A label from a plain `SET` never passes to a pooler's next client.
//!
//! PgBouncer does not say when a connection changes hands. But it remembers the `DateStyle` that was
//! last reported to each client, and sets that on whichever connection the client gets next. So the
//! session reports a *stamp* of its labels as part of that value. Whoever comes with another stamp
//! is another client: the labels go, and any that the newcomer had are missing until it sets them.

use daybook_value::{SqlError, SqlState, Text};
use xxhash_rust::xxh3::Xxh3;

use super::Settings;
use super::known::PERSON;
use super::label::Spent;

/// PgBouncer takes this for `DateStyle`, while drivers, which match its case, leave it alone.
pub const STAMP: &str = "datestyle";
const BLANK: &str = "ISO, MDY";
const PREFIX: &str = "ISO, MDY, daybook-";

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
        date_style.starts_with(PREFIX)
    }

    /// Whether the client that a pooler has announced with this `DateStyle` has these labels.
    pub fn has_stamp(&self, date_style: &str, baseline: &Self) -> bool {
        self.stamp(baseline).as_str() == if Self::is_stamp(date_style) { date_style } else { BLANK }
    }

    /// Drops the labels, for a client that has others.
    pub fn change_hands(&mut self, date_style: &str, baseline: &Self) {
        let mut letters = date_style.strip_prefix(PREFIX).unwrap_or_default().chars();
        (self.request_id, self.reason) = Default::default();
        self.person = baseline.person.clone();
        self.fix(PERSON, &baseline.person);
        for spent in [&mut self.spent_id, &mut self.spent_reason, &mut self.spent_person] {
            *spent = match letters.next() {
                None | Some('n') => Spent::No,
                Some('o') => Spent::OutsideBlocks,
                Some('e') => Spent::Everywhere,
                Some(_) => Spent::LeftBehind,
            };
        }
    }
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
