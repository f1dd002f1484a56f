//! What a pooler's client carries from one connection to the next: how old its descriptions may be.
//!
//! A stale client and a fresh one send the same Bind. So the session adds a mark to the stamp that
//! PgBouncer keeps for each client. Whatever a projection has forgotten of a mark only makes that
//! client ask for a description again.

use std::fmt;

use daybook_format::Position;
use daybook_value::Text;

use super::ledger::SharedLedger;
use crate::settings::Settings;

const PREFIX: &str = ", told-";
/// More tellings than a mark has room to count, or a number that is not known. PgBouncer silently
/// skips a value of more than 125 bytes, which a stamp and a mark nearly fill.
const UNCOUNTED: u16 = u16::MAX >> 2;

/// A description was made under one path, with the schema of this position or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Age {
    pub since: Position,
    /// A hash of the path in effect. 0 if that is not known.
    pub path: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Of each description that has not been renewed.
    pub(super) age: Age,
    /// That age may not be its own, but that of a past position which it read, or of another client.
    pub(super) is_backdated: bool,
    /// What its ledger is kept under. 0 until it needs one, so that other clients share a mark.
    pub client: u64,
    /// How often any projection has added to the forms in its ledger.
    tellings: u16,
    /// If not, it has been told only the first shape that each text has had from its age on.
    pub(super) has_renewals: bool,
    /// A projection that is short of this may not know every type that it was told for a parameter.
    /// `ORIGIN` if it has been told none.
    pub typed_at: Position,
    /// It has had a text described with no types of its own, as asyncpg always does.
    pub leaves_types_open: bool,
}

impl Mark {
    pub(super) fn new(age: Age, is_backdated: bool) -> Self {
        Self {
            age,
            is_backdated,
            client: 0,
            tellings: 0,
            has_renewals: false,
            typed_at: Position::ORIGIN,
            leaves_types_open: false,
        }
    }

    /// Whether a ledger with so many has every form that the client has been told.
    pub(super) fn has_tellings(&self, count: u16) -> bool {
        self.tellings == count && count != UNCOUNTED
    }

    pub(super) fn count_telling(&mut self) {
        self.tellings = UNCOUNTED.min(self.tellings + 1);
    }

    pub fn identify(&mut self) -> u64 {
        if self.client == 0 {
            self.client = daybook_runtime::random::<u64>().max(1);
        }
        self.client
    }

    /// For a client that may be the one with this mark, or a pooler's newcomer.
    fn inherited(mut self, is_pooled: bool) -> Self {
        // Otherwise an old age could pass down a line of newcomers, and end each one's connection.
        if is_pooled {
            (self.tellings, self.is_backdated) = (0, true);
        }
        if std::mem::take(&mut self.client) != 0 {
            self.identify();
        }
        self
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { age: Age { since, path }, client, typed_at, .. } = *self;
        let (since, typed_at, open) =
            (since.get(), typed_at.get(), u8::from(self.leaves_types_open));
        let rest =
            self.tellings << 2 | u16::from(self.is_backdated) << 1 | u16::from(self.has_renewals);
        write!(f, "{PREFIX}{since:x}-{path:x}-{client:x}-{typed_at:x}-{open}-{rest:x}")
    }
}

/// The client that a pooler has given the connection to.
#[derive(Default)]
pub struct Guest {
    pub(super) mark: Option<Mark>,
    /// The ledger that it last wrote to, and whose that is. A direct client's is thus never evicted.
    pub(super) ledger: Option<(u64, SharedLedger)>,
    /// Counts the moments at which the connection may have changed hands.
    pub(super) turn: u64,
    /// The stamp of its labels and the mark that a pooler would now take it to have, if known.
    pub reported: Option<(Text, Option<Mark>)>,
    /// It came with a stamp in PgBouncer's own spelling, which no direct client sends.
    pub is_behind_pgbouncer: bool,
    /// Some client has come to this connection with a stamp.
    has_had_stamp: bool,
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
        self.has_had_stamp |= Settings::is_stamp(rest);
        let mut numbers = mark.split('-').map_while(|it| u64::from_str_radix(it, 16).ok());
        self.mark = match [(); 5].map(|()| numbers.next()) {
            [Some(since), Some(path), Some(client), Some(typed_at), Some(open)] => {
                // A projection of 0.6.0 leaves the last number out.
                let unknown = UNCOUNTED << 2 | u16::from(client != 0);
                let rest = numbers.next().and_then(|it| it.try_into().ok()).unwrap_or(unknown);
                Some(Mark {
                    age: Age { since: Position::new(since), path },
                    is_backdated: rest & 2 != 0,
                    client,
                    tellings: rest >> 2,
                    has_renewals: rest & 1 != 0,
                    typed_at: Position::new(typed_at),
                    leaves_types_open: open != 0,
                })
            }
            _ if Settings::is_stamp(rest) => None,
            // The present client may have sent this itself. Its age is safe for a newcomer too.
            // JDBC never does, and each of its new connections would grow as old as the pool.
            _ => self
                .mark
                .filter(|it| it.leaves_types_open)
                .map(|it| it.inherited(self.has_had_stamp)),
        };
        rest
    }
}
