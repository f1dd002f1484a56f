//! The bytes that a client has sent, cut into messages.

use std::io;
use std::ops::Range;

use daybook_memory::Footprint;
use daybook_value::SqlError;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Fault;
use crate::frontend::{Fields, violation};

/// The largest message: a statement, one set of its parameters, or a piece of a COPY.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A tag, then a length that counts itself.
const HEADER_BYTES: usize = 5;
const USUAL_REQUEST_BYTES: usize = 256;
const IDLE_CAPACITY_BYTES: usize = 4096;
/// A buffer that grew past this is given back once it is mostly empty.
const KEPT_CAPACITY_BYTES: usize = 256 << 10;

/// A count of the bytes that the connection had received before some point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offset(u64);

/// One whole message. Valid until the next [`Input::fill`].
pub struct Frame {
    pub tag: u8,
    body: Range<usize>,
}

impl Frame {
    /// With its header.
    pub fn len_bytes(&self) -> usize {
        HEADER_BYTES + self.body.len()
    }
}

pub struct Input {
    buffer: Vec<u8>,
    /// Where the next message starts. Invariant: `next <= buffer.len()`.
    next: usize,
    /// How many bytes were dropped from the front of `buffer`.
    dropped: u64,
}

impl Input {
    pub fn new() -> Self {
        Self { buffer: Vec::with_capacity(IDLE_CAPACITY_BYTES), next: 0, dropped: 0 }
    }

    /// One that has received the messages ahead, up to so many bytes of them, and nothing else.
    pub fn copy_ahead(&self, bytes: usize) -> Self {
        Self { buffer: self.buffer[self.next..][..bytes].to_vec(), next: 0, dropped: 0 }
    }

    pub fn add_to(&self, footprint: &mut Footprint) {
        footprint.add_room(&self.buffer, USUAL_REQUEST_BYTES);
    }

    /// Takes the next message, if all of it is here. One that is too long is refused unread.
    pub fn next_within(&mut self, limit_bytes: usize) -> Result<Option<Frame>, Fault> {
        let Some((tag, length)) = self.header(self.next) else { return Ok(None) };
        if length < 4 {
            return Err(Fault::Fatal(violation("invalid message length")));
        }
        if length - 4 > limit_bytes {
            let message = format!("a message of {length} bytes is past the limit of {limit_bytes}");
            return Err(Fault::Fatal(SqlError::limit(message)));
        }
        Ok(self.frame(self.next).map(|frame| {
            self.next = frame.body.end;
            Frame { tag, ..frame }
        }))
    }

    /// How much of the next message has yet to arrive, once its header has.
    pub fn missing_bytes(&self) -> usize {
        let end = self.header(self.next).map_or(0, |(_, length)| self.next + 1 + length);
        end.saturating_sub(self.buffer.len())
    }

    /// Takes whole messages of this length together.
    pub fn skip(&mut self, bytes: usize) {
        self.next += bytes;
        assert!(self.next <= self.buffer.len(), "only what has arrived is skipped");
    }

    /// The whole messages that have not been taken yet.
    pub fn ahead(&self) -> impl Iterator<Item = Frame> {
        std::iter::successors(self.frame(self.next), |frame| self.frame(frame.body.end))
    }

    /// The tag of the message after those, if some of it has come.
    pub fn unfinished_tag(&self) -> Option<u8> {
        self.buffer.get(self.ahead().last().map_or(self.next, |frame| frame.body.end)).copied()
    }

    /// The length that it announces, or 0 until that has come.
    pub fn unfinished_bytes(&self) -> usize {
        let start = self.ahead().last().map_or(self.next, |frame| frame.body.end);
        self.header(start).map_or(0, |(_, length)| length)
    }

    pub fn fields(&self, frame: &Frame) -> Fields<'_> {
        Fields::new(&self.buffer[frame.body.clone()])
    }

    /// The start of the next message.
    pub fn offset(&self) -> Offset {
        Offset(self.dropped + self.next as u64)
    }

    pub fn bytes_since(&self, earlier: Offset) -> usize {
        (self.offset().0 - earlier.0) as usize
    }

    /// Goes back to an offset that every `fill` since was told to keep.
    pub fn rewind(&mut self, to: Offset) {
        self.next -= self.bytes_since(to);
    }

    /// Reads once. Messages already taken are dropped, except from `keep` onward.
    pub async fn fill(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        keep: Option<Offset>,
    ) -> io::Result<()> {
        let done = self.next - keep.map_or(0, |keep| self.bytes_since(keep));
        self.buffer.drain(..done);
        self.next -= done;
        self.dropped += done as u64;
        let capacity = self.buffer.capacity();
        if capacity > KEPT_CAPACITY_BYTES && self.buffer.len() < capacity / 4 {
            self.buffer.shrink_to(IDLE_CAPACITY_BYTES.max(2 * self.buffer.len()));
        }
        // Grows with what arrives, never with what a header announces.
        self.buffer.reserve(IDLE_CAPACITY_BYTES / 2);
        match stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    fn header(&self, at: usize) -> Option<(u8, usize)> {
        let &[tag, length @ ..] = self.buffer[at..].first_chunk::<HEADER_BYTES>()?;
        Some((tag, u32::from_be_bytes(length) as usize))
    }

    fn frame(&self, at: usize) -> Option<Frame> {
        let (tag, length) = self.header(at)?;
        let body = at + HEADER_BYTES..at + 1 + length;
        (body.start <= body.end && body.end <= self.buffer.len()).then_some(Frame { tag, body })
    }
}
