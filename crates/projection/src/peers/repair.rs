//! Deciding whether a damaged file can be repaired alone, and finding the peer to repair it from.
//!
//! The projection goes on serving meanwhile. If no peer can help, it is left to a rebuild.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::{ClusterVersion, Position, ProjectionId, Time};
use daybook_store::{FileId, Remedy, StoreError};

use super::mending::{Mending, Step};
use super::{OWN_PAUSE, PeerStatus};
use crate::shared::Shared;
use crate::{Effect, PeerMessage, Projection, Repairs};

const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// It rebuilds after this long in touch with the log, and with no peer to try.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// A donor that falls silent, or withdraws, is tried this often for one file.
const MOST_TRIES: u32 = 3;
/// It is in touch with the log if it has applied a commit point as recent as this.
const IN_TOUCH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Repair {
    case: Option<Case>,
    has_given_up: bool,
    /// Since the process started.
    repaired_files: u64,
    fetched_bytes: u64,
}

/// The repair of one file.
struct Case {
    file: FileId,
    /// No donor is tried that has applied less.
    least_applied: Position,
    tries: BTreeMap<ProjectionId, u32>,
    mending: Option<Mending>,
    /// How long it could have used a donor, and has had none.
    stranded: Duration,
    ticked: Time,
    surveyed: Option<Time>,
}

fn is_in_touch(shared: &Shared) -> bool {
    let (now, desk) = (shared.host.now(), shared.desk.lock());
    desk.is_of_log() && desk.staleness(now).is_some_and(|age| age < IN_TOUCH)
}

impl Projection {
    pub fn repairs(&self) -> Repairs {
        self.0.desk.lock().repairs
    }
}

impl Repair {
    pub fn report(&self) -> Repairs {
        let mending = self.case.as_ref().and_then(|case| case.mending.as_ref());
        Repairs {
            file: self.case.as_ref().map(|case| case.file),
            donor: mending.map(|it| it.donor),
            repaired_files: self.repaired_files,
            fetched_bytes: self.fetched_bytes,
        }
    }

    /// Whether the store has damage that only a rebuild can mend.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    pub fn tick(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<(), StoreError> {
        if self.has_given_up {
            self.has_given_up = shared.store.damage().is_some();
            return Ok(());
        }
        let now = shared.host.now();
        let is_mending = self.case.as_ref().is_some_and(|case| case.mending.is_some());
        match shared.store.remedy() {
            Err(error) => return self.give_up(effects, Err(error)),
            Ok(Some(Remedy::Rebuild)) => return self.give_up(effects, Ok(())),
            // A replacement with the same bytes has the same name, and ends the damage by itself.
            Ok(_) if is_mending => return self.advance(shared, Ok(Step::Going), effects),
            Ok(None) => self.case = None,
            Ok(Some(Remedy::Repair(file))) if self.report().file == Some(file) => {}
            Ok(Some(Remedy::Repair(file))) => {
                let (tries, mending, stranded, surveyed) = Default::default();
                let (least_applied, ticked) = (shared.store.durable().position, now);
                self.case =
                    Some(Case { file, least_applied, tries, mending, stranded, ticked, surveyed });
            }
        }
        let Some(case) = &mut self.case else { return Ok(()) };
        let peers = shared.desk.lock().roll_call().members();
        let gap = now.since(std::mem::replace(&mut case.ticked, now));
        // Damage stops merges, so it can be what keeps a full store from catching up.
        let is_stuck = shared.store.is_full() && shared.desk.lock().has_met_log();
        if gap < OWN_PAUSE && (is_stuck || is_in_touch(shared)) {
            case.stranded += gap;
        }
        if case.stranded >= GIVE_UP_AFTER
            || peers.iter().all(|peer| case.tries.get(peer) >= Some(&MOST_TRIES))
            || shared.host.cluster_version() < ClusterVersion::EIGHTH
            || shared.desk.lock().cannot_compare()
        {
            reached("repair-has-no-donor");
            return self.give_up(effects, Ok(()));
        }
        if case.surveyed.is_none_or(|then| now.since(then) >= SURVEY_EVERY) {
            case.surveyed = Some(now);
            effects.extend(peers.iter().map(|&to| Effect::ToPeer(to, PeerMessage::AskPeerStatus)));
        }
        Ok(())
    }

    /// The first suitable peer to answer is tried, since it is probably near and not busy.
    pub fn heard(&mut self, shared: &Shared, peer: ProjectionId, status: PeerStatus) {
        let Some(case) = self.case.as_mut().filter(|case| case.mending.is_none()) else { return };
        let has_files = status.durable > Position::ORIGIN && status.applied >= case.least_applied;
        if has_files && case.tries.get(&peer) < Some(&MOST_TRIES) && is_in_touch(shared) {
            reached("repair-begun");
            let copy = shared.desk.lock().number();
            case.mending = Some(Mending::new(case.file, (peer, copy), shared.host.now()));
        }
    }

    /// Whether a message is its donor's, and about this repair.
    pub fn awaits(&self, from: ProjectionId, message: &PeerMessage) -> bool {
        let mending = self.case.as_ref().and_then(|case| case.mending.as_ref());
        mending.is_some_and(|it| it.donor == from && it.awaits(message))
    }

    /// Takes a message that it awaits.
    pub fn hear(
        &mut self,
        shared: &Shared,
        message: PeerMessage,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let mending = self.case.as_mut().and_then(|case| case.mending.as_mut());
        let Some(mending) = mending else { return Ok(()) };
        if let PeerMessage::Versions(piece) = &message {
            self.fetched_bytes += piece.bytes.len() as u64;
        }
        let step = mending.hear(shared.host.now(), message);
        self.advance(shared, step, effects)
    }

    /// Goes on with the donor, unless `so_far` ends that.
    fn advance(
        &mut self,
        shared: &Shared,
        so_far: Result<Step, StoreError>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let Some(case) = &mut self.case else { return Ok(()) };
        let Some(mending) = &mut case.mending else { return Ok(()) };
        let step = match so_far {
            Ok(Step::Going) => mending.advance(shared, effects),
            ended => ended,
        };
        let tries = match step {
            Ok(Step::Going) => return Ok(()),
            Ok(Step::Installed) => {
                effects.extend(self.case.take().and_then(|it| it.mending).map(Mending::release));
                self.repaired_files += 1;
                return Ok(());
            }
            // The old files and the new do not fit together, so the old must go first.
            Err(error @ (StoreError::DiskFull { .. } | StoreError::Fatal { .. })) => {
                return self.give_up(effects, Err(error));
            }
            Err(StoreError::BadTransfer { .. }) | Ok(Step::Foreign) => MOST_TRIES,
            // If the log is out of reach too, the fault is probably not the donor's.
            Ok(Step::Lost) => u32::from(is_in_touch(shared) || shared.store.is_full()),
            Err(_) => 1,
        };
        reached("repair-leaves-donor");
        *case.tries.entry(mending.donor).or_default() += tries;
        effects.extend(case.mending.take().map(Mending::release));
        case.ticked = shared.host.now();
        Ok(())
    }

    fn give_up(
        &mut self,
        effects: &mut Vec<Effect>,
        outcome: Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        effects.extend(self.case.take().and_then(|case| case.mending).map(Mending::release));
        self.has_given_up = true;
        outcome
    }
}
