//! Lending this projection's files to peers that rebuild, and its versions to those that repair a file.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use daybook_fetch::Lender;
use daybook_format::probe::reached;
use daybook_format::pull::{Piece, Pull};
use daybook_format::{ProjectionId, Time};
use daybook_store::{Chunk, Donation, Export, StoreError, WantedVersions};

use crate::{Effect, PeerMessage};

/// A pin that is not renewed for this long ends, so a dead peer cannot hold back cleanup.
pub(super) const PIN_LIFE: Duration = Duration::from_secs(10);

/// A parcel, and what is wanted after it.
type Parcel<W> = (Bytes, Option<W>);

/// A pinned state of the store.
pub(super) trait Stock: Clone {
    type Wanted;

    /// The first parcel of what is wanted, if there is one.
    fn first(&self, wanted: Self::Wanted) -> Option<Result<Parcel<Self::Wanted>, StoreError>>;

    fn message(piece: Piece) -> PeerMessage;
}

/// Each chunk is a parcel.
impl Stock for Export {
    type Wanted = VecDeque<Chunk>;

    fn first(&self, mut chunks: Self::Wanted) -> Option<Result<Parcel<Self::Wanted>, StoreError>> {
        let chunk = chunks.pop_front().filter(|chunk| chunk.length > 0)?;
        Some(self.read(chunk).map(|bytes| (bytes, Some(chunks).filter(|it| !it.is_empty()))))
    }

    fn message(piece: Piece) -> PeerMessage {
        PeerMessage::Chunk(piece)
    }
}

impl Stock for Donation {
    type Wanted = WantedVersions;

    fn first(&self, wanted: Self::Wanted) -> Option<Result<Parcel<Self::Wanted>, StoreError>> {
        Some(self.parcel(&wanted))
    }

    fn message(piece: Piece) -> PeerMessage {
        PeerMessage::Versions(piece)
    }
}

pub(super) struct Donor<S: Stock> {
    pins: BTreeMap<ProjectionId, Pin<S>>,
    /// A receiver is a peer, and its number for the copy.
    lender: Lender<(ProjectionId, u64), S::Wanted>,
}

struct Pin<S> {
    copy: u64,
    stock: S,
    renewed: Time,
}

impl<S: Stock> Donor<S> {
    pub fn new() -> Self {
        Self { pins: BTreeMap::new(), lender: Lender::default() }
    }

    fn find(&mut self, peer: ProjectionId, copy: u64) -> Option<&mut Pin<S>> {
        self.pins.get_mut(&peer).filter(|pin| pin.copy == copy)
    }

    /// Pins a `new` state, unless that is done.
    pub fn pin(&mut self, now: Time, peer: ProjectionId, copy: u64, new: impl FnOnce() -> S) -> S {
        let stock = self.find(peer, copy).map_or_else(new, |pin| pin.stock.clone());
        self.pins.insert(peer, Pin { copy, stock: stock.clone(), renewed: now });
        stock
    }

    /// Returns a refusal if the pin has ended.
    pub fn hear(
        &mut self,
        now: Time,
        peer: ProjectionId,
        copy: u64,
        pull: Pull<S::Wanted>,
    ) -> Option<PeerMessage> {
        let Some(pin) = self.find(peer, copy) else { return Some(PeerMessage::Gone { copy }) };
        pin.renewed = now;
        self.lender.hear(now, (peer, copy), pull);
        None
    }

    pub fn release(&mut self, peer: ProjectionId, copy: u64) {
        self.pins.retain(|holder, pin| (*holder, pin.copy) != (peer, copy));
    }

    /// Reads ahead, and sends what the peers have allowed.
    pub fn serve(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.pins.retain(|_, pin| now.since(pin.renewed) < PIN_LIFE);
        loop {
            self.lender.send(now, |(peer, _), piece| {
                effects.push(Effect::ToPeer(peer, S::message(piece)));
            });
            let Some((loan @ ((peer, copy), _), wanted)) = self.lender.next_read() else {
                return;
            };
            match self.find(peer, copy).and_then(|pin| pin.stock.first(wanted)) {
                Some(Ok((bytes, rest))) => self.lender.supply(loan, bytes, rest),
                Some(Err(_)) => {
                    reached("donor-cannot-read");
                    self.release(peer, copy);
                }
                None => {}
            }
        }
    }
}
