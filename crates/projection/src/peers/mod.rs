//! Dealings with other projections: rebuilding or repairing from one, and being a donor.

mod base_load;
mod donor;
mod jam;
mod mending;
mod rebuild;
mod repair;
mod tip_check;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use daybook_format::{Position, ProjectionId, Time};
use daybook_lock::Mutex;
use daybook_store::{Donation, Export, Published, StoreError};

use crate::feed::Feed;
use crate::shared::Shared;
use crate::{Effect, Failure, PeerMessage, PeerStatus, State};
use donor::Donor;
use rebuild::Rebuild;
use repair::Repair;

/// A gap this long between steps is a pause of the process.
const OWN_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub enum PeerInput {
    /// Every [`crate::TICK`].
    Tick,
    FromPeer(ProjectionId, PeerMessage),
    /// The cluster's projections are now these.
    Members(Vec<ProjectionId>),
    /// A flush, merge or scrub step failed.
    StoreFailed(StoreError),
}

pub(crate) struct Peers {
    files: Donor<Export>,
    versions: Donor<Donation>,
    rebuild: Rebuild,
    repair: Repair,
}

/// Its data is then kept as evidence.
fn has_failed(shared: &Shared) -> bool {
    matches!(shared.desk.lock().state(), State::Failed(_))
}

impl Peers {
    pub fn new(now: Time, is_empty: bool, feed: Arc<Mutex<Feed>>) -> Self {
        let rebuild = Rebuild::new(now, is_empty, feed);
        Self { files: Donor::new(), versions: Donor::new(), rebuild, repair: Repair::default() }
    }

    pub fn step(&mut self, shared: &Shared, input: PeerInput, effects: &mut Vec<Effect>) {
        if has_failed(shared) {
            return;
        }
        let is_piece = matches!(&input, PeerInput::FromPeer(_, message) if message.is_bulk());
        let outcome = match input {
            PeerInput::Tick => {
                let repaired = self.repair.tick(shared, effects);
                self.rebuild.tick(shared, self.repair.has_given_up(), effects).and(repaired)
            }
            PeerInput::FromPeer(from, message) => self.hear(shared, from, message, effects),
            PeerInput::Members(members) => {
                shared.desk.lock().roll_call().set_members(shared.config.id, &members);
                self.rebuild.keep_to_members(shared, &members, effects);
                Ok(())
            }
            PeerInput::StoreFailed(error @ StoreError::BadTransfer { .. }) => {
                self.rebuild.advance(shared, Err(error), effects)
            }
            PeerInput::StoreFailed(error) => Err(error),
        };
        let outcome = match outcome {
            Err(StoreError::DiskFull { .. }) => self.rebuild.make_room(shared, effects),
            other => other,
        };
        // Damage is found through `Store::damage`. Other errors pass, or the step is repeated.
        if let Err(error @ (StoreError::Fatal { .. } | StoreError::NewerFormat { .. })) = outcome {
            shared.desk.lock().fail(Failure::Store(error.to_string()));
        }
        self.files.serve(shared.host.now(), effects);
        self.versions.serve(shared.host.now(), effects);
        if !is_piece {
            shared.gauges.lock().rebuild = self.rebuild.progress();
            shared.desk.lock().repairs = self.repair.report();
        }
    }

    pub fn adopt(
        &mut self,
        shared: &Shared,
        published: Published,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        if has_failed(shared) { Ok(()) } else { self.rebuild.adopt(shared, published, effects) }
    }

    pub fn start_again(
        &mut self,
        shared: &Shared,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        if has_failed(shared) { Ok(()) } else { self.rebuild.empty(shared, effects).map(drop) }
    }

    fn hear(
        &mut self,
        shared: &Shared,
        from: ProjectionId,
        message: PeerMessage,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let now = shared.host.now();
        let serving = shared.desk.lock().serving(Position::ORIGIN).map(|view| view.tip().position);
        // A cache has nothing to copy, but its peers' roll calls need its answer.
        let donates = !shared.store.is_caching();
        let mut reply = |message| effects.push(Effect::ToPeer(from, message));
        match (message, serving) {
            (PeerMessage::AskPeerStatus, Some(applied)) => {
                reply(PeerMessage::PeerStatus(PeerStatus {
                    applied,
                    durable: if donates {
                        shared.store.durable().position
                    } else {
                        Position::ORIGIN
                    },
                    disk_bytes: shared.store.stats().disk_bytes,
                }))
            }
            (PeerMessage::AskPeerStatus, None) => {}
            (PeerMessage::PeerStatus(status), _) => {
                shared.desk.lock().roll_call().heard(from, status.applied);
                self.rebuild.heard(now, from, status);
                self.repair.heard(shared, from, status);
            }
            (PeerMessage::AskManifest { copy }, Some(_)) if donates => {
                let manifest = self.files.pin(now, from, copy, || shared.store.export()).manifest();
                reply(PeerMessage::Manifest { copy, manifest });
            }
            (PeerMessage::AskTerms { copy }, Some(_)) if donates => {
                let number = shared.desk.lock().number();
                let donation = self.versions.pin(now, from, copy, || shared.store.donate(number));
                reply(PeerMessage::Terms { copy, terms: donation.terms() });
            }
            (PeerMessage::AskManifest { copy } | PeerMessage::AskTerms { copy }, _) => {
                reply(PeerMessage::Gone { copy })
            }
            (PeerMessage::Pull { copy, pull }, _) => {
                self.files.hear(now, from, copy, pull).into_iter().for_each(reply);
            }
            (PeerMessage::PullVersions { copy, pull }, _) => {
                self.versions.hear(now, from, copy, pull).into_iter().for_each(reply);
            }
            (PeerMessage::Release { copy }, _) => {
                self.files.release(from, copy);
                self.versions.release(from, copy);
            }
            (message, _) if self.repair.awaits(from, &message) => {
                return self.repair.hear(shared, message, effects);
            }
            (message, _) => return self.rebuild.hear(shared, from, message, effects),
        }
        Ok(())
    }
}
