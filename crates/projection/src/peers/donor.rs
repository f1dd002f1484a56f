//! Lending this projection's files to peers that rebuild.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use daybook_fetch::Lender;
use daybook_format::probe::reached;
use daybook_format::pull::Pull;
use daybook_format::{ProjectionId, Time};
use daybook_store::{Chunk, Export, Store};

use crate::{Effect, PeerMessage};

/// A pin that is not renewed for this long ends, so a dead peer cannot hold back cleanup.
pub(super) const PIN_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Donor {
    pins: BTreeMap<ProjectionId, Pin>,
    /// Each chunk is a parcel. A receiver is a peer, and its number for the copy.
    lender: Lender<(ProjectionId, u64), VecDeque<Chunk>>,
}

struct Pin {
    copy: u64,
    export: Export,
    renewed: Time,
}

impl Donor {
    fn find(&mut self, peer: ProjectionId, copy: u64) -> Option<&mut Pin> {
        self.pins.get_mut(&peer).filter(|pin| pin.copy == copy)
    }

    pub fn pin(&mut self, now: Time, peer: ProjectionId, copy: u64, store: &Store) -> PeerMessage {
        let export = self.find(peer, copy).map_or_else(|| store.export(), |pin| pin.export.clone());
        let manifest = export.manifest();
        self.pins.insert(peer, Pin { copy, export, renewed: now });
        PeerMessage::Manifest { copy, manifest }
    }

    /// Returns a refusal if the pin has ended.
    pub fn hear(
        &mut self,
        now: Time,
        peer: ProjectionId,
        copy: u64,
        pull: Pull<VecDeque<Chunk>>,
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
                effects.push(Effect::ToPeer(peer, PeerMessage::Chunk(piece)));
            });
            let Some((loan @ ((peer, copy), _), mut chunks)) = self.lender.next_read() else {
                return;
            };
            let chunk = chunks.pop_front().filter(|chunk| chunk.length > 0);
            match self.find(peer, copy).zip(chunk).map(|(pin, chunk)| pin.export.read(chunk)) {
                Some(Ok(bytes)) => {
                    self.lender.supply(loan, bytes, Some(chunks).filter(|it| !it.is_empty()));
                }
                Some(Err(_)) => {
                    reached("donor-cannot-read");
                    self.release(peer, copy);
                }
                None => {}
            }
        }
    }
}
