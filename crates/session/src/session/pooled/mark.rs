//! What a pooler's client carries from one connection to the next: how old its descriptions may be.
//!
//! A stale client and a fresh one send the same Bind. So the session adds a mark to the stamp that
//! PgBouncer keeps for each client. Whatever a projection has forgotten of a mark only makes that
//! client ask for a description again.

use std::fmt;

use daybook_format::Position;
use daybook_value::Text;

use crate::settings::Settings;

const PREFIX: &str = ", told-";

/// A description was made under one path, with the schema of this position or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Age {
    pub since: Position,
    /// A hash of the path in effect. 0 if that is not known.
    pub path: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Of each description that has not been renewed.
    pub(super) age: Age,
    /// What its renewals are kept under. 0 until it has one, so that most clients share a mark.
    pub client: u64,
    /// A projection that is short of this may not know every type that it was told for a parameter.
    /// `ORIGIN` if it has been told none.
    pub typed_at: Position,
    /// It has had a text described with no types of its own, as asyncpg always does.
    pub leaves_types_open: bool,
}

impl Mark {
    pub(super) fn new(age: Age) -> Self {
        Self { age, client: 0, typed_at: Position::ORIGIN, leaves_types_open: false }
    }

    pub fn identify(&mut self) -> u64 {
        if self.client == 0 {
            self.client = daybook_runtime::random::<u64>().max(1);
        }
        self.client
    }

    fn without_renewals(mut self) -> Self {
        if std::mem::take(&mut self.client) != 0 {
            self.identify();
        }
        self
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { age: Age { since, path }, client, typed_at, leaves_types_open } = *self;
        let open = u8::from(leaves_types_open);
        write!(f, "{PREFIX}{:x}-{path:x}-{client:x}-{:x}-{open}", since.get(), typed_at.get())
    }
}

/// The client that a pooler has given the connection to.
#[derive(Default)]
pub struct Guest {
    pub(super) mark: Option<Mark>,
    /// Counts the moments at which the connection may have changed hands.
    pub(super) turn: u64,
    /// The stamp of its labels and the mark that a pooler would now take it to have, if known.
    pub reported: Option<(Text, Option<Mark>)>,
    /// It came with a stamp in PgBouncer's own spelling, which no direct client sends.
    pub is_behind_pgbouncer: bool,
    /// The script under way is spelt as asyncpg's `copy_records_to_table` spells it.
    pub is_asyncpgs_copy: bool,
}

impl Guest {
    pub fn end_turn(&mut self) {
        self.turn += 1;
    }

    pub fn was_told_types(&self) -> bool {
        self.mark.is_some_and(|it| it.typed_at != Position::ORIGIN)
    }

    /// Whether the client with this number is known to be another.
    pub(super) fn differs_from(&self, client: u64) -> bool {
        self.is_behind_pgbouncer && self.mark.is_none_or(|it| it.client != client)
    }

    /// The stamp with the mark added, unless that is what was last reported.
    pub fn take_report(&mut self, stamp: Text) -> Option<Text> {
        if self.reported.as_ref().is_some_and(|it| it.0 == stamp && it.1 == self.mark) {
            return None;
        }
        self.reported = Some((stamp.clone(), self.mark));
        Some(self.mark.map(|mark| format!("{stamp}{mark}").into()).unwrap_or(stamp))
    }

    /// Takes on the client that a pooler has announced, and gives its `DateStyle` without the mark.
    pub fn arrive<'a>(&mut self, date_style: &'a str) -> &'a str {
        let (rest, mark) = date_style.split_once(PREFIX).unwrap_or((date_style, ""));
        let mut numbers = mark.split('-').map_while(|it| u64::from_str_radix(it, 16).ok());
        self.mark = match [(); 5].map(|()| numbers.next()) {
            [Some(since), Some(path), Some(client), Some(typed_at), Some(open)] => Some(Mark {
                age: Age { since: Position::new(since), path },
                client,
                typed_at: Position::new(typed_at),
                leaves_types_open: open != 0,
            }),
            _ if Settings::is_stamp(rest) => None,
            // The present client may have sent this itself. Its age is safe for a newcomer too.
            // JDBC never does, and each of its new connections would grow as old as the pool.
            _ => self.mark.filter(|it| it.leaves_types_open).map(Mark::without_renewals),
        };
        rest
    }
}
