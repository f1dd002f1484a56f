//! Replies on their way out. Rows that wait for a slow client are checked again before they leave.

use std::collections::VecDeque;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use daybook_session::{Column, Engine, Layout, Permit, UNCHECKED_BYTES};
use daybook_value::{SqlError, Type, Value};
use tokio::io::AsyncWrite;

use crate::backend::Messages;
use crate::frontend::{Format, Formats};
use crate::stream::{Stall, Stream, unless_stalled};

/// Room for more is given back once a reply is complete.
const KEPT_PERMITS: usize = 64;

#[derive(Default)]
pub struct Output {
    messages: Messages,
    /// Each is for the rows that start at its offset. Invariant: in rising order.
    permits: VecDeque<(usize, Permit)>,
    /// It knows which enums have been dropped. `None` if messages are only copied here.
    engine: Option<Engine>,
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

    /// Call before each row of a result. `last` starts as `None`.
    pub fn guard_row(&mut self, permit: &Permit, last: &mut Option<usize>) {
        let at = self.len_bytes();
        if last.is_none_or(|last| at - last >= UNCHECKED_BYTES / 4) {
            self.permits.push_back((*last.insert(at), permit.clone()));
        }
    }

    /// Moves all from byte `at` onward into `tail`, replacing what it held.
    pub fn split_into(&mut self, at: usize, tail: &mut Self) {
        tail.truncate(0);
        tail.append(self, at..self.len_bytes());
        self.truncate(at);
    }

    /// Copies some of another's bytes, and takes their permits.
    pub fn append(&mut self, other: &mut Self, part: Range<usize>) {
        let [first, end] = [part.start, part.end].map(|at| other.permits_before(at));
        let start = self.len_bytes();
        let moved = other.permits.drain(first..end).map(|(at, it)| (at - part.start + start, it));
        self.permits.extend(moved);
        self.messages.extend(&other.messages.bytes()[part]);
    }

    pub fn truncate(&mut self, len_bytes: usize) {
        self.permits.truncate(self.permits_before(len_bytes));
        self.messages.remove(len_bytes.min(self.len_bytes())..self.len_bytes());
    }

    pub fn shrink(&mut self) {
        self.messages.shrink();
        self.permits.shrink_to(KEPT_PERMITS);
    }

    fn permits_before(&self, at: usize) -> usize {
        self.permits.partition_point(|(start, _)| *start < at)
    }

    /// Gives up on a client that takes nothing for `stall_limit`. The inner error says why the next rows
    /// may not leave. What it has not sent remains, also if it is dropped.
    pub async fn send_within(
        &mut self,
        stream: &mut Stream,
        stall: &mut Stall,
        stall_limit: Duration,
    ) -> io::Result<Result<(), SqlError>> {
        struct Sending<'a> {
            out: &'a mut Output,
            sent: usize,
        }

        impl Drop for Sending<'_> {
            fn drop(&mut self) {
                self.out.messages.remove(0..self.sent);
                self.out.permits.drain(..self.out.permits_before(self.sent));
                self.out.permits.iter_mut().for_each(|(at, _)| *at -= self.sent);
            }
        }

        let (mut next, mut verdict) = (self.permits_before(UNCHECKED_BYTES), Ok(()));
        let Sending { out, sent } = &mut Sending { out: self, sent: 0 };
        while verdict.is_ok() {
            let end = out.permits.get(next).map_or(out.len_bytes(), |(at, _)| *at);
            while let rest @ [_, ..] = &out.bytes()[*sent..end] {
                let write = unless_stalled(stream, stall, stall_limit, |it, task| {
                    it.poll_write(task, rest)
                });
                match write.await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    written => *sent += written,
                }
            }
            let Some((_, permit)) = out.permits.get(next) else { break };
            verdict = Box::pin(permit.check_uncanceled()).await;
            next += 1;
        }
        unless_stalled(stream, stall, stall_limit, AsyncWrite::poll_flush).await.map(|()| verdict)
    }
}
