//! Lending this projection's files to peers that rebuild, at a bounded rate.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::{ProjectionId, Time};
use daybook_store::{Chunk, Export, Store};

use crate::{Config, Effect, PeerMessage, TICK};

/// A pin that is not renewed for this long ends, so a dead peer cannot hold back cleanup.
const PIN_LIFE: Duration = Duration::from_secs(10);
const MAX_QUEUED_CHUNKS: usize = 64;

pub(super) struct Donor {
    bytes_per_second: u64,
    /// When the bytes sent so far will have been paid for at that rate.
    paid_at: Time,
    pins: BTreeMap<ProjectionId, Pin>,
}

struct Pin {
    copy: u64,
    export: Export,
    renewed: Time,
    queue: VecDeque<Chunk>,
}

impl Donor {
    pub fn new(config: &Config) -> Self {
        let bytes_per_second = config.donor_bytes_per_second.max(1);
        Self { bytes_per_second, paid_at: Time::default(), pins: BTreeMap::new() }
    }

    fn find(&mut self, peer: ProjectionId, copy: u64) -> Option<&mut Pin> {
        self.pins.get_mut(&peer).filter(|pin| pin.copy == copy)
    }

    pub fn pin(&mut self, now: Time, peer: ProjectionId, copy: u64, store: &Store) -> PeerMessage {
        let export = self.find(peer, copy).map_or_else(|| store.export(), |pin| pin.export.clone());
        let manifest = export.manifest();
        self.pins.insert(peer, Pin { copy, export, renewed: now, queue: VecDeque::new() });
        PeerMessage::Manifest { copy, manifest }
    }

    /// Queues chunks. Returns a refusal if the pin has ended.
    pub fn request(
        &mut self,
        now: Time,
        peer: ProjectionId,
        copy: u64,
        chunks: Vec<Chunk>,
    ) -> Option<PeerMessage> {
        let Some(pin) = self.find(peer, copy) else { return Some(PeerMessage::Gone { copy }) };
        pin.renewed = now;
        for chunk in chunks {
            if pin.queue.len() < MAX_QUEUED_CHUNKS && !pin.queue.contains(&chunk) {
                pin.queue.push_back(chunk);
            }
        }
        None
    }

    pub fn release(&mut self, peer: ProjectionId, copy: u64) {
        self.pins.retain(|holder, pin| (*holder, pin.copy) != (peer, copy));
    }

    /// Sends what the rate allows, one chunk for each peer in turn.
    pub fn serve(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.pins.retain(|_, pin| now.since(pin.renewed) < PIN_LIFE);
        self.paid_at = self.paid_at.max(now);
        while self.paid_at <= now + TICK && self.pins.values().any(|pin| !pin.queue.is_empty()) {
            self.pins.retain(|&peer, pin| {
                let Some(chunk) = pin.queue.pop_front() else { return true };
                self.paid_at.0 += u64::from(chunk.length) * 1_000_000 / self.bytes_per_second;
                let (copy, read) = (pin.copy, pin.export.read(chunk).ok());
                let keep = read.is_some();
                let message = read.map(|bytes| PeerMessage::Chunk { copy, chunk, bytes });
                effects.push(Effect::ToPeer(peer, message.unwrap_or(PeerMessage::Gone { copy })));
                if !keep {
                    reached("donor-cannot-read");
                }
                keep
            });
        }
    }
}
