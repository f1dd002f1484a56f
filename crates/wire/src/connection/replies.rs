//! The queue that owns a connection's replies, from their statements to the socket. It has no I/O.
//!
//! Each reply passes through these states, and the queue has them in this order:
//!
//! ```text
//!   | sent | cleared | confirmed, with any guards | held, and all that was written after it |
//! ```
//!
//! - *Held.* Until it commits, a transaction may run again and give other results. A lookup is held
//!   too, while it shares a wait for its record with the next. Such a result has only a slot, and the
//!   replies around it are written as usual. If it turns out to have failed, everything after the
//!   slot is forgotten, and the client's later messages are read again in a failed transaction.
//! - *Confirmed.* The result is final and has been written. If it may show rows, it has a guard with
//!   its permit. An error can still take its place.
//! - *Cleared.* Its record is safe and its permit holds. It is now sure to be sent, and nothing cuts
//!   it. Replies are cleared a *span* at a time, so that a long result is checked as it goes.

use std::ops::{Deref, DerefMut};

use daybook_memory::Footprint;
use daybook_session::{
    Engine, Outcome, POSITION, Permit, Reported, Statement, TrueAt, UNCHECKED_BYTES,
};
use daybook_value::SqlError;

use super::Flow;
use super::output::Output;
use super::results::Presentation;
use crate::backend::{Messages, Severity, Signal};
use crate::input::Offset;

/// Room for more is given back once a reply is complete.
const KEPT_GUARDS: usize = 64;
/// How far apart the guards of a long result are, and how long each span after the first is.
const GUARDED_BYTES: usize = UNCHECKED_BYTES / 4;

/// Invariant: `sent <= cleared <= len_bytes()`, and `cleared` is between two messages. Guards and
/// slots are each in rising order, and none is before `cleared`.
pub struct Replies {
    out: Output,
    sent: usize,
    cleared: usize,
    guards: Vec<Guard>,
    /// One for each result that the session has not handed over.
    held: Vec<Slot>,
    /// What each statement name meant before a message after the first slot changed it.
    replaced: Vec<Replaced>,
    has_new_position: bool,
    /// What follows the first slot, while slots are being filled.
    tail: (Messages, Vec<Guard>),
}

type Replaced = (String, Option<Statement>);

/// The place of a held result.
struct Slot {
    at: usize,
    presentation: Presentation,
    /// The end of the message that ran the statement.
    resume: Offset,
    /// How long `Replies::replaced` was then.
    replaced: usize,
    /// A position has been reported since the slot before.
    follows_position: bool,
}

/// The messages from `at` to the end of their result may leave only with this permit.
pub struct Guard {
    at: usize,
    permit: Permit,
    /// It is for an error, which may quote a row.
    is_of_error: bool,
}

impl AsRef<Permit> for Guard {
    fn as_ref(&self) -> &Permit {
        &self.permit
    }
}

/// Where the conversation goes back to, when an error takes the place of a held result.
pub struct Rewind {
    pub flow: Flow,
    pub resume: Offset,
    /// The changes of statements' names to undo, oldest first.
    pub replaced: Vec<Replaced>,
}

/// What had to be dropped with a confirmed result that may not leave.
#[derive(Debug, PartialEq, Eq)]
pub enum Withheld {
    /// Only its rows. Their own error follows them.
    Rows,
    /// The rest of that result, which was the last.
    Result,
    /// That, and the ReadyForQuery after it.
    Request,
    /// The answers to later messages too, or an error. No error of a statement can stand for those.
    More,
}

impl Deref for Replies {
    type Target = Output;

    fn deref(&self) -> &Output {
        &self.out
    }
}

impl DerefMut for Replies {
    fn deref_mut(&mut self) -> &mut Output {
        &mut self.out
    }
}

/// Held results.
impl Replies {
    pub fn new(engine: Engine) -> Self {
        let (guards, held, replaced, tail) = Default::default();
        let out = Output::describing_by(engine);
        Self { out, sent: 0, cleared: 0, guards, held, replaced, has_new_position: false, tail }
    }

    pub fn add_to(&self, of_turn: &mut Footprint, of_request: &mut Footprint) {
        self.out.add_to(of_turn);
        of_request.add_room(&self.held, 1);
        self.tail.0.add_to(of_request);
    }

    pub fn is_empty(&self) -> bool {
        self.len_bytes() == 0 && !self.has_held()
    }

    pub fn has_held(&self) -> bool {
        !self.held.is_empty()
    }

    /// The input from here on may have to be read again.
    pub fn first_offset(&self) -> Option<Offset> {
        self.held.first().map(|slot| slot.resume)
    }

    /// Leaves a slot for the result of the message that ends at `resume`.
    pub fn hold(&mut self, presentation: Presentation, resume: Offset) {
        let (at, replaced) = (self.len_bytes(), self.replaced.len());
        let follows_position = std::mem::take(&mut self.has_new_position);
        self.held.push(Slot { at, presentation, resume, replaced, follows_position });
    }

    pub fn report(&mut self, name: &str, value: &str) {
        self.has_new_position |= name == POSITION;
        self.parameter_status(name, value);
    }

    pub fn note_replaced(&mut self, name: &str, before: Option<Statement>) {
        if self.has_held() {
            self.replaced.push((name.to_owned(), before));
        }
    }

    /// Fills the first slots. Any that remain are only good for [`Replies::rewind`]. Returns the last
    /// position that it has reported.
    pub fn confirm(
        &mut self,
        outcomes: impl ExactSizeIterator<Item = Outcome>,
    ) -> Option<Reported> {
        // The statement whose own commit has just failed has a result too, but never had a slot.
        let filled = outcomes.len().min(self.held.len());
        if filled == 0 {
            return None;
        }
        let (mut held, mut reported) = (std::mem::take(&mut self.held), None);
        let start = held[0].at;
        self.set_aside(start);
        for (place, outcome) in outcomes.take(filled).enumerate() {
            let (slot, next) = (&held[place], held.get(place + 1));
            reported.take_if(|_| slot.follows_position);
            let position = outcome.at.and_then(TrueAt::reported);
            if let Some(position) = position.filter(|&position| reported != Some(position)) {
                self.parameter_status(POSITION, &position.to_string());
                reported = Some(position);
            }
            slot.presentation.write(&outcome, self);
            self.take_back(start, slot.at, next.map(|next| next.at));
        }
        self.tail.1.clear();
        held.drain(..filled);
        match held.first_mut() {
            Some(failed) => failed.at = self.len_bytes(),
            None => self.replaced.clear(),
        }
        self.held = held;
        reported.filter(|_| !self.has_new_position && !self.has_held())
    }

    /// Moves all from `start` onward into the tail.
    fn set_aside(&mut self, start: usize) {
        assert!(start >= self.cleared, "nothing that has been cleared is moved");
        let first = self.guards_before(start);
        let (bytes, guards) = &mut self.tail;
        bytes.remove(0..bytes.len_bytes());
        bytes.extend(&self.out.bytes()[start..]);
        guards.extend(self.guards.drain(first..).rev());
        let end = self.len_bytes();
        self.out.remove(start..end);
    }

    /// Appends the next part of that tail, which lay between `from` and `to`.
    fn take_back(&mut self, start: usize, from: usize, to: Option<usize>) {
        let ((bytes, guards), at) = (&mut self.tail, self.out.len_bytes());
        let to = to.unwrap_or(start + bytes.len_bytes());
        while let Some(guard) = guards.pop_if(|guard| guard.at < to) {
            self.guards.push(Guard { at: guard.at - from + at, ..guard });
        }
        self.out.extend(&bytes.bytes()[from - start..to - start]);
    }

    /// Forgets all from the first slot onward, if there is one.
    pub fn rewind(&mut self) -> Option<Rewind> {
        let Slot { at, presentation, resume, replaced, .. } = self.held.drain(..).next()?;
        let replaced = self.replaced.drain(..).skip(replaced).collect();
        self.truncate(at);
        Some(Rewind { flow: presentation.flow, resume, replaced })
    }
}

/// Confirmed results.
impl Replies {
    /// Call before a result's first row, or before its tag if it has none.
    pub fn guard_result(&mut self, permit: &Permit) {
        self.guards.push(Guard {
            at: self.len_bytes(),
            permit: permit.clone(),
            is_of_error: false,
        });
    }

    /// Call before each row.
    pub fn guard_row(&mut self, permit: &Permit) {
        if self.guards.last().is_none_or(|last| self.len_bytes() - last.at >= GUARDED_BYTES) {
            self.guard_result(&permit.clone().for_later_rows());
        }
    }

    pub fn guarded_error(&mut self, error: &SqlError, permits: Vec<Permit>) {
        assert!(!self.has_held(), "an error takes the place of the first held result");
        let at = self.len_bytes();
        self.guards.extend(permits.into_iter().map(|permit| Guard {
            at,
            permit,
            is_of_error: true,
        }));
        self.error(Severity::Error, error);
    }

    /// Lets the results with these permits leave unchecked.
    pub fn excuse(&mut self, is_excused: impl Fn(&Permit) -> bool) {
        self.guards.retain(|guard| !is_excused(&guard.permit));
    }

    /// Drops the last reply, if it is this signal.
    pub fn take_back_signal(&mut self, signal: Signal) {
        let at = self.len_bytes().saturating_sub(Signal::BYTES);
        if self.starts_from(self.cleared).last() == Some((at, signal as u8))
            && self.held.last().is_none_or(|slot| slot.at <= at)
        {
            self.truncate(at);
        }
    }

    /// Drops the bytes from `at` onward, unless they have been cleared.
    pub fn truncate(&mut self, at: usize) {
        let dropped = at.clamp(self.cleared, self.len_bytes())..self.len_bytes();
        self.guards.truncate(self.guards_before(dropped.start));
        self.out.remove(dropped);
    }

    fn guards_before(&self, at: usize) -> usize {
        self.guards.partition_point(|guard| guard.at < at)
    }

    /// Drops the result that has the next span's guard at this `place`. Returns its permit.
    pub fn withhold(&mut self, place: usize) -> (Withheld, Permit) {
        let Guard { at, permit, is_of_error } = self.guards.remove(place);
        let is_row = |&(_, tag): &(usize, u8)| matches!(tag, b'D' | b'd' | b'c');
        let end = self.starts_from(at).find(|it| !is_row(it)).map_or(self.len_bytes(), |it| it.0);
        let later = self.starts_from(end).map(|(_, tag)| tag).filter(|&tag| tag != b'S');
        let withheld = match &Vec::from_iter(later.take(3))[..] {
            _ if is_of_error => Withheld::More,
            [b'E', ..] => Withheld::Rows,
            [] | b"C" | b"s" => Withheld::Result,
            b"CZ" | b"sZ" => Withheld::Request,
            _ => Withheld::More,
        };
        self.set_aside(end);
        self.truncate(at);
        match withheld {
            Withheld::Rows => self.take_back(end, end, None),
            _ => self.tail.1.clear(),
        }
        (withheld, permit)
    }
}

/// Clearing and sending.
impl Replies {
    /// The guards of the next span, and whether it follows another.
    pub fn next_span(&self) -> (&[Guard], bool) {
        let follows = self.cleared > 0;
        let bytes = if follows { GUARDED_BYTES } else { UNCHECKED_BYTES };
        (&self.guards[..self.guards_before(self.cleared + bytes)], follows)
    }

    /// Call when the next span may leave.
    pub fn clear_span(&mut self) {
        assert!(!self.has_held(), "no reply leaves while a result is held");
        self.guards.drain(..self.next_span().0.len());
        self.cleared = self.guards.first().map_or(self.len_bytes(), |guard| guard.at);
    }

    pub fn is_all_cleared(&self) -> bool {
        self.cleared == self.len_bytes()
    }

    /// What has been cleared, and has yet to be sent.
    pub fn unsent(&self) -> &[u8] {
        &self.bytes()[self.sent..self.cleared]
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent += bytes;
        assert!(self.sent <= self.cleared, "only what has been cleared is sent");
        if self.sent == self.len_bytes() {
            (self.sent, self.cleared) = (0, 0);
            self.truncate(0);
        }
    }

    pub fn shrink(&mut self) {
        self.out.shrink();
        self.guards.shrink_to(KEPT_GUARDS);
    }
}
