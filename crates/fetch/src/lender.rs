//! The source's side: reading ahead a little, and sending what each receiver has allowed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use daybook_format::Time;
use daybook_format::probe::planted;
use daybook_format::pull::{Piece, Pull};

/// Beyond this many streams, the one that has been quiet for longest ends.
const MAX_LOANS: usize = 64;
/// A receiver repeats its pull many times in this while.
pub const EXPIRY: Duration = Duration::from_secs(3);
const PARCELS_AHEAD: usize = 2;
const LEAST_PIECE_BYTES: usize = 1 << 10;

/// A receiver, and its number for the stream.
pub type Loan<R> = (R, u64);

/// Serves streams of what `W` describes, to receivers named by `R`.
#[derive(Debug)]
pub struct Lender<R, W> {
    streams: BTreeMap<Loan<R>, Stream<W>>,
    /// Each is owed an empty piece, which shows that this source is there. It also says whether the
    /// receiver is waiting for a stream that has been forgotten.
    closed: Vec<(Loan<R>, bool)>,
}

#[derive(Debug)]
struct Stream<W> {
    /// What is still to be read. `None` while a read is out, and at the end.
    unread: Option<W>,
    parcels: VecDeque<Bytes>,
    sent: u64,
    until: u64,
    piece_bytes: usize,
    heard_at: Time,
    /// A pull allowed nothing new, so the receiver is asking whether this source is there.
    owes_reply: bool,
}

impl<R, W> Default for Lender<R, W> {
    fn default() -> Self {
        Self { streams: BTreeMap::new(), closed: Vec::new() }
    }
}

impl<R: Copy + Ord, W> Lender<R, W> {
    pub fn hear(&mut self, now: Time, from: R, pull: Pull<W>) {
        let loan = (from, pull.stream);
        if pull.until == 0 {
            self.closed.push((loan, false));
            return drop(self.streams.remove(&loan));
        }
        match pull.want {
            _ if self.streams.contains_key(&loan) => {}
            Some(_) => self.open(now, loan, pull.want),
            None => self.closed.push((loan, true)),
        }
        if let Some(stream) = self.streams.get_mut(&loan) {
            stream.owes_reply |= pull.until == stream.until;
            (stream.until, stream.heard_at) = (stream.until.max(pull.until), now);
            stream.piece_bytes = LEAST_PIECE_BYTES.max(pull.piece_bytes as usize);
        }
    }

    fn open(&mut self, now: Time, loan: Loan<R>, unread: Option<W>) {
        if self.streams.len() >= MAX_LOANS {
            let quietest = self.streams.iter().min_by_key(|(_, stream)| stream.heard_at);
            quietest.map(|(&loan, _)| loan).map(|loan| self.streams.remove(&loan));
        }
        let (parcels, sent, until, piece_bytes, owes_reply) = Default::default();
        let stream =
            Stream { unread, parcels, sent, until, piece_bytes, heard_at: now, owes_reply };
        self.streams.insert(loan, stream);
    }

    /// A read to start: the first parcel of what is wanted. Answer it with [`Lender::supply`].
    pub fn next_read(&mut self) -> Option<(Loan<R>, W)> {
        let mut hungry = self.streams.iter_mut().filter(|(_, it)| it.parcels.len() < PARCELS_AHEAD);
        hungry.find_map(|(&loan, stream)| Some((loan, stream.unread.take()?)))
    }

    /// Takes a parcel, which is never empty, and what is wanted after it, if anything.
    pub fn supply(&mut self, loan: Loan<R>, parcel: Bytes, rest: Option<W>) {
        assert!(!parcel.is_empty(), "an empty piece means something else");
        if let Some(stream) = self.streams.get_mut(&loan) {
            stream.parcels.push_back(parcel);
            stream.unread = rest;
        }
    }

    /// Sends what is allowed and at hand. Pieces go on the bulk lane.
    pub fn send(&mut self, now: Time, mut send: impl FnMut(R, Piece)) {
        self.streams.retain(|_, stream| now.since(stream.heard_at) < EXPIRY);
        for ((to, stream), is_forgotten) in self.closed.drain(..) {
            send(to, Piece { ends_parcel: is_forgotten, ..empty_piece(stream, 0) });
        }
        for (&(to, number), stream) in &mut self.streams {
            while let Some(piece) = stream.next_piece(number) {
                send(to, piece);
            }
        }
    }
}

fn empty_piece(stream: u64, offset: u64) -> Piece {
    Piece { stream, offset, bytes: Bytes::new(), ends_parcel: false }
}

impl<W> Stream<W> {
    fn next_piece(&mut self, stream: u64) -> Option<Piece> {
        let offset = self.sent;
        let until = if planted("fetch-budget-ignored") { u64::MAX } else { self.until };
        let room = (until - offset).min(self.piece_bytes as u64) as usize;
        let owes_reply = std::mem::take(&mut self.owes_reply);
        let Some(parcel) = self.parcels.front_mut().filter(|_| room > 0) else {
            return owes_reply.then(|| empty_piece(stream, offset));
        };
        let bytes = parcel.split_to(room.min(parcel.len()));
        self.sent += bytes.len() as u64;
        let ends_parcel = self.parcels.pop_front_if(|parcel| parcel.is_empty()).is_some();
        Some(Piece { stream, offset, bytes, ends_parcel })
    }
}
