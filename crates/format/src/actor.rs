//! Who made an entry or a read.

use std::borrow::Cow;

/// Neither a role's name nor a person's can hold it.
const SEPARATOR: char = '\0';

/// It is stored as one text, so that a role's entries cost nothing for a person never named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Actor<'a> {
    /// Authenticated.
    pub role: &'a str,
    /// Whom the role says that it acts for. Empty if it has not said.
    pub person: &'a str,
}

impl<'a> Actor<'a> {
    pub fn decode(stored: &'a str) -> Self {
        let (role, person) = stored.split_once(SEPARATOR).unwrap_or((stored, ""));
        Self { role, person }
    }

    pub fn encode(self) -> Cow<'a, str> {
        match self.person {
            "" => self.role.into(),
            person => format!("{}{SEPARATOR}{person}", self.role).into(),
        }
    }
}
