//! Replies on their way out, with the permits that they need in order to leave.
//!
//! They leave a *span* at a time. A span is *cleared* once its records are safe and its permits hold.
//! It is then sure to be sent, and nothing may cut it.

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use daybook_session::{Column, Engine, Layout, Permit, UNCHECKED_BYTES};
use daybook_value::{SqlError, Type, Value};
use tokio::io::AsyncWrite;

use crate::backend::{Messages, Severity};
use crate::frontend::{Format, Formats};
use crate::stream::{Stall, Stream, unless_stalled};

/// Room for more is given back once a reply is complete.
const KEPT_GUARDS: usize = 64;
/// How far apart the guards of a long result are, and how long each span after the first is.
const GUARDED_BYTES: usize = UNCHECKED_BYTES / 4;

/// Invariant: `sent <= cleared <= len_bytes()`, and `cleared` is between two messages.
#[derive(Default)]
pub struct Output {
    messages: Messages,
    /// Invariant: in rising order, and none is before `cleared`.
    guards: Vec<Guard>,
    cleared: usize,
    sent: usize,
    /// It knows which enums have been dropped. `None` if messages are only copied here.
    engine: Option<Engine>,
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

/// What had to be dropped with a result that may not leave.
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

impl Deref for Output {
    type Target = Messages;

    fn deref(&self) -> &Messages {
        &self.messages
    }
}

impl DerefMut for Output {
    fn deref_mut(&mut self) -> &mut Messages {
        &mut self.messages
    }
}

impl Output {
    pub fn describing_by(engine: Engine) -> Self {
        Self { engine: Some(engine), ..Self::default() }
    }

    fn type_to_tell(&self, ty: Type) -> Type {
        self.engine.as_ref().map_or(ty, |engine| engine.type_to_tell(ty))
    }

    /// `None` if each is told with its own type.
    fn columns_to_tell(&self, columns: &[Column]) -> Option<Vec<Column>> {
        let told = |it: &Column| Column { name: it.name.clone(), ty: self.type_to_tell(it.ty) };
        let differs = columns.iter().any(|it| self.type_to_tell(it.ty) != it.ty);
        differs.then(|| columns.iter().map(told).collect())
    }

    pub fn parameter_description(&mut self, types: &[Type]) {
        // A binary array has its element's OID, which must be the plan's.
        let told = |&ty: &Type| if ty.is_array() { ty } else { self.type_to_tell(ty) };
        let types = Vec::from_iter(types.iter().map(told));
        self.messages.parameter_description(&types);
    }

    pub fn description(&mut self, columns: Option<&[Column]>, formats: &Formats) {
        let told = columns.and_then(|columns| self.columns_to_tell(columns));
        self.messages.description(told.as_deref().or(columns), formats);
    }

    pub fn data_row(&mut self, layout: &Layout, formats: &Formats, row: &[Value]) {
        let has_oid = |(place, Column { ty, .. }): (usize, &Column)| {
            ty.enum_id().is_some() && ty.is_array() && matches!(formats.of(place), Format::Binary)
        };
        if layout.columns.iter().enumerate().any(has_oid)
            && let Some(told) = self.columns_to_tell(&layout.columns)
        {
            let layout = Layout { columns: told.into(), context: layout.context.clone() };
            return self.messages.data_row(&layout, formats, row);
        }
        self.messages.data_row(layout, formats, row);
    }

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
        let at = self.len_bytes();
        self.guards.extend(permits.into_iter().map(|it| Guard {
            at,
            permit: it,
            is_of_error: true,
        }));
        self.messages.error(Severity::Error, error);
    }

    pub fn has_guards(&self) -> bool {
        !self.guards.is_empty()
    }

    /// Lets the results with these permits leave unchecked.
    pub fn excuse(&mut self, is_excused: impl Fn(&Permit) -> bool) {
        self.guards.retain(|guard| !is_excused(&guard.permit));
    }

    /// Moves all from byte `at` onward into `tail`, replacing what it held.
    pub fn split_into(&mut self, at: usize, tail: &mut Self) {
        tail.truncate(0);
        tail.append(self, at..self.len_bytes());
        self.truncate(at);
    }

    /// Copies some of another's bytes, and their guards.
    pub fn append(&mut self, other: &mut Self, part: Range<usize>) {
        let [first, end] = [part.start, part.end].map(|at| other.guards_before(at));
        let start = self.len_bytes();
        let moved = other.guards.drain(first..end);
        self.guards.extend(moved.map(|it| Guard { at: it.at - part.start + start, ..it }));
        self.messages.extend(&other.messages.bytes()[part]);
    }

    /// Drops the bytes from `at` onward, unless they have been cleared.
    pub fn truncate(&mut self, at: usize) {
        let at = at.clamp(self.cleared, self.len_bytes());
        self.guards.truncate(self.guards_before(at));
        self.messages.remove(at..self.len_bytes());
    }

    pub fn shrink(&mut self) {
        self.messages.shrink();
        self.guards.shrink_to(KEPT_GUARDS);
    }

    fn guards_before(&self, at: usize) -> usize {
        self.guards.partition_point(|guard| guard.at < at)
    }

    /// The guards of the next span, and whether it follows another.
    pub fn next_span(&self) -> (&[Guard], bool) {
        let follows = self.cleared > 0;
        let bytes = if follows { GUARDED_BYTES } else { UNCHECKED_BYTES };
        (&self.guards[..self.guards_before(self.cleared + bytes)], follows)
    }

    /// Call when the next span may leave.
    pub fn clear_span(&mut self) {
        self.guards.drain(..self.next_span().0.len());
        self.cleared = self.guards.first().map_or(self.len_bytes(), |guard| guard.at);
    }

    pub fn is_all_cleared(&self) -> bool {
        self.cleared == self.len_bytes()
    }

    /// Whether some of a cleared span has yet to be sent.
    pub fn is_amid_span(&self) -> bool {
        self.sent < self.cleared
    }

    /// Drops the result that has the next span's guard at this `place`. Returns its permit.
    pub fn withhold(&mut self, place: usize) -> (Withheld, Permit) {
        let Guard { at, ref permit, is_of_error } = self.guards[place];
        let (permit, mut later) = (permit.clone(), self.messages.starts_from(at).peekable());
        while later.next_if(|(_, tag)| matches!(tag, b'D' | b'd' | b'c')).is_some() {}
        let end = later.peek().map_or(self.len_bytes(), |(start, _)| *start);
        let tags = later.map(|(_, tag)| tag).filter(|&tag| tag != b'S');
        let withheld = match &Vec::from_iter(tags.take(3))[..] {
            _ if is_of_error => Withheld::More,
            [b'E', ..] => Withheld::Rows,
            [] | b"C" | b"s" => Withheld::Result,
            b"CZ" | b"sZ" => Withheld::Request,
            _ => Withheld::More,
        };
        let mut kept = Self::default();
        if withheld == Withheld::Rows {
            self.guards.remove(place);
            self.split_into(end, &mut kept);
        }
        self.truncate(at);
        let all = 0..kept.len_bytes();
        self.append(&mut kept, all);
        (withheld, permit)
    }

    /// Sends what has been cleared, and gives up on a client that takes nothing for `stall_limit`.
    /// If this is dropped, the next call goes on from there.
    pub async fn send_span(
        &mut self,
        stream: &mut Stream,
        stall: &mut Stall,
        stall_limit: Duration,
    ) -> io::Result<()> {
        while let rest @ [_, ..] = &self.messages.bytes()[self.sent..self.cleared] {
            let write =
                unless_stalled(stream, stall, stall_limit, |it, task| it.poll_write(task, rest));
            match write.await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.sent += written,
            }
        }
        unless_stalled(stream, stall, stall_limit, AsyncWrite::poll_flush).await?;
        if self.is_all_cleared() {
            (self.sent, self.cleared) = (0, 0);
            self.truncate(0);
        }
        Ok(())
    }
}
