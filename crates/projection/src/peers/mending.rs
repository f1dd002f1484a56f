//! One try at a repair, from one donor: get its terms, check them against the log, fetch its versions.

use std::time::Duration;

use daybook_fetch::{Demand, Fetch, Supply};
use daybook_format::{ProjectionId, Time};
use daybook_store::{FileId, Repair, StoreError, Terms, WantedVersions};

use super::OWN_PAUSE;
use super::tip_check::TipCheck;
use crate::shared::Shared;
use crate::{Effect, PeerMessage};

const RESEND_AFTER: Duration = Duration::from_millis(250);
/// For the fetch to begin, and for each pause in it.
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) enum Step {
    Going,
    Installed,
    /// The donor is silent or has withdrawn, or the log did not answer in time.
    Lost,
    /// The donor has another history.
    Foreign,
}

pub(super) struct Mending {
    file: FileId,
    pub donor: ProjectionId,
    copy: u64,
    /// The time since it began, less this process's own pauses.
    spent: Duration,
    advanced_at: Time,
    /// When the terms were last asked for.
    asked: Option<Time>,
    /// With when they came.
    terms: Option<(Terms, Time)>,
    check: TipCheck,
    repair: Option<Repair>,
    fetch: Fetch<ProjectionId, WantedVersions>,
}

impl Mending {
    pub fn new(file: FileId, (donor, copy): (ProjectionId, u64), now: Time) -> Self {
        let (spent, asked, terms, check, repair) = Default::default();
        let fetch = Fetch::new(copy << 24, PATIENCE);
        Self { file, donor, copy, spent, advanced_at: now, asked, terms, check, repair, fetch }
    }

    pub fn awaits(&self, message: &PeerMessage) -> bool {
        match message {
            PeerMessage::Gone { copy } | PeerMessage::Terms { copy, .. } => *copy == self.copy,
            message => matches!(message, PeerMessage::Versions(_)),
        }
    }

    pub fn hear(&mut self, now: Time, message: PeerMessage) -> Result<Step, StoreError> {
        match (message, &mut self.repair) {
            (PeerMessage::Gone { .. }, _) => return Ok(Step::Lost),
            (PeerMessage::Terms { terms, .. }, _) => _ = self.terms.get_or_insert((terms, now)),
            (PeerMessage::Versions(piece), Some(repair)) => {
                let parcels = self.fetch.take(now, self.donor, piece);
                parcels.iter().try_for_each(|parcel| repair.take(parcel))?;
                if repair.wanted().is_none() {
                    self.fetch.stop();
                }
            }
            _ => {}
        }
        Ok(Step::Going)
    }

    pub fn advance(
        &mut self,
        shared: &Shared,
        effects: &mut Vec<Effect>,
    ) -> Result<Step, StoreError> {
        let (now, copy) = (shared.host.now(), self.copy);
        let Some(repair) = &mut self.repair else { return self.prepare(shared, effects) };
        repair.step()?;
        let Some(wanted) = repair.wanted() else {
            if let Some(repair) = self.repair.take_if(|it| it.is_complete()) {
                return repair.install().map(|()| Step::Installed);
            }
            // No pull renews the pin meanwhile.
            self.ask_for_terms(now, effects);
            return Ok(Step::Going);
        };
        let demand = Demand { sources: &[self.donor], least_rate: 0.0, has_room: true };
        let supply = self.fetch.advance(now, demand, || wanted.clone());
        let send = |(to, pull)| Effect::ToPeer(to, PeerMessage::PullVersions { copy, pull });
        effects.extend(self.fetch.pulls().map(send));
        Ok(if supply == Supply::Going { Step::Going } else { Step::Lost })
    }

    /// Begins once the log has vouched for the donor's history, and since then for this store's.
    fn prepare(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<Step, StoreError> {
        let now = shared.host.now();
        let gap = now.since(std::mem::replace(&mut self.advanced_at, now));
        self.spent += if gap < OWN_PAUSE { gap } else { Duration::ZERO };
        let Some((terms, heard)) = self.terms else {
            self.ask_for_terms(now, effects);
            return Ok(self.going_if_in_time());
        };
        if !self.check.advance(shared, terms.tip) {
            return Ok(Step::Foreign);
        }
        let staleness = shared.desk.lock().staleness(now);
        if self.check.has_passed() && staleness.is_some_and(|age| age <= now.since(heard)) {
            self.repair = shared.store.begin_repair(self.file, terms)?;
        }
        Ok(self.going_if_in_time())
    }

    fn ask_for_terms(&mut self, now: Time, effects: &mut Vec<Effect>) {
        if self.asked.is_none_or(|asked| now.since(asked) >= RESEND_AFTER) {
            self.asked = Some(now);
            effects.push(Effect::ToPeer(self.donor, PeerMessage::AskTerms { copy: self.copy }));
        }
    }

    fn going_if_in_time(&self) -> Step {
        if self.repair.is_some() || self.spent < PATIENCE { Step::Going } else { Step::Lost }
    }

    pub fn release(self) -> Effect {
        Effect::ToPeer(self.donor, PeerMessage::Release { copy: self.copy })
    }
}
