//! Chooses the background work: sealing and repair first, then the spare file, then the scrub.

use std::collections::BTreeMap;

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{Position, Time};
use rand::Rng;

use super::Storage;
use super::catalog::{ReadDone, Reader};
use super::chore::{Allocation, Chore, ChoreDone, Sealing};
use super::segment::Segment;
use crate::LogError;
use crate::driver::Outbox;
use crate::fetch::Fetcher;
use crate::job::Work;
use crate::message::Fetch;

#[derive(Debug, Default)]
pub struct Upkeep {
    state: State,
    pub spare: Spare,
    /// For each damaged segment, by the position before it, a position that cannot be read.
    pub damaged: BTreeMap<Position, Position>,
    /// Rotates the choice of segment, so that one which cannot be repaired blocks no other.
    setbacks: usize,
    resting_until: Time,
    /// The last position that the scrub checked.
    scrubbed: Position,
    /// Fixed when a pass begins, since the log may grow faster than the scrub reads.
    scrub_last: Option<Position>,
    scrub_due: Time,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Idle,
    Ready(Box<Chore>),
    Working,
    Fetching(Box<Sealing>, Fetcher),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Spare {
    #[default]
    Absent,
    Ready,
    /// A write job is renaming it.
    Taken,
}

impl Upkeep {
    pub fn new(scrub_due: Time, scrub_from: Position) -> Self {
        Self { scrub_due, scrubbed: scrub_from, ..Self::default() }
    }
}

impl Storage {
    /// Committed and on disk here, so never to be replaced.
    fn settled(&self) -> Position {
        self.commit.min(self.durable.position)
    }

    pub(super) fn start_chore(&mut self, now: Time, out: &mut Outbox) {
        let chore = match std::mem::replace(&mut self.upkeep.state, State::Working) {
            State::Working => return,
            State::Ready(chore) => Some(*chore),
            State::Idle => self.choose_chore(now),
            State::Fetching(_, fetcher) if fetcher.is_overdue(now) => {
                reached("log-repair-postponed");
                self.set_back(now);
                None
            }
            State::Fetching(sealing, mut fetcher) => {
                fetcher.ask_if_due(now, &self.config, out);
                self.upkeep.state = State::Fetching(sealing, fetcher);
                return;
            }
        };
        match chore {
            Some(chore) => out.run(Work::Chore(chore)),
            None => self.upkeep.state = State::Idle,
        }
    }

    fn set_back(&mut self, now: Time) {
        self.upkeep.setbacks += 1;
        self.upkeep.resting_until = now + self.config.timing.retry;
    }

    fn choose_chore(&mut self, now: Time) -> Option<Chore> {
        if now < self.upkeep.resting_until {
            return None;
        }
        // After a setback, each kind of work gets to go first in turn.
        let kinds = [Self::sealing, Self::repair, Self::allocation];
        let turns = kinds.iter().cycle().skip(self.upkeep.setbacks % kinds.len());
        turns.take(kinds.len()).find_map(|kind| kind(self)).or_else(|| self.scrub(now))
    }

    fn seal(&self, source: Segment) -> Chore {
        let disk = self.catalog.disk.clone();
        Chore::Seal(Box::new(Sealing::new(disk, source, self.roster.clone(), self.config.sizes)))
    }

    /// Waits for a later frame, which can then vouch for this segment's end if its footer is lost.
    fn sealing(&self) -> Option<Chore> {
        let mut open = self.catalog.open.iter();
        let oldest = open.next().filter(|oldest| oldest.last <= self.settled())?;
        open.any(|later| later.used_bytes() > 0).then(|| self.seal(oldest.clone()))
    }

    fn repair(&self) -> Option<Chore> {
        let sealed = self.upkeep.damaged.range(..self.catalog.sealed_end());
        let turn = (self.upkeep.setbacks / 3).checked_rem(sealed.clone().count())?;
        Some(self.seal(self.catalog.find(*sealed.clone().nth(turn)?.1)?))
    }

    fn allocation(&self) -> Option<Chore> {
        let allocated = self.placement.active.as_ref()?.allocated_bytes;
        let used = self.catalog.open.back()?.used_bytes();
        let sizes = &self.config.sizes;
        (self.upkeep.spare == Spare::Absent && used >= allocated / 2).then(|| {
            let bytes = (4 * allocated.max(used) as usize).max(sizes.first_segment_bytes);
            let disk = self.catalog.disk.clone();
            Chore::Allocate(Allocation::new(disk, bytes.min(sizes.segment_bytes), sizes))
        })
    }

    fn scrub(&mut self, now: Time) -> Option<Chore> {
        if now < self.upkeep.scrub_due {
            return None;
        }
        let settled = self.settled();
        let (after, last) = (self.upkeep.scrubbed, *self.upkeep.scrub_last.get_or_insert(settled));
        if after >= last {
            self.counters.scrub_passes += 1;
            (self.upkeep.scrubbed, self.upkeep.scrub_last) = (Position::ORIGIN, None);
            self.upkeep.scrub_due = now + self.config.timing.scrub_rest;
            return None;
        }
        self.upkeep.scrub_due = now + self.config.timing.scrub_pause;
        let max_bytes = self.config.sizes.message_bytes;
        Some(Chore::Scrub(self.catalog.job(Reader::Scrub, after, last, max_bytes)))
    }

    pub fn finish_chore(&mut self, now: Time, done: ChoreDone) -> Result<(), LogError> {
        self.upkeep.state = State::Idle;
        match done {
            ChoreDone::Unfinished(chore) => self.upkeep.state = State::Ready(Box::new(chore)),
            ChoreDone::Sealed { source, patched } => self.finish_sealing(&source, patched),
            ChoreDone::NeedsPatch(sealing) => {
                let (after, last) = (sealing.progress(), sealing.source.last);
                self.note_damage(after.next());
                let fetch = Fetch { ask: self.rng.random(), after, last, hash: None };
                self.upkeep.state = State::Fetching(sealing, Fetcher::new(fetch));
            }
            ChoreDone::Tidied { has_spare: true } => self.upkeep.spare = Spare::Ready,
            ChoreDone::Tidied { has_spare: false } => {}
            ChoreDone::Scrubbed(done) => self.finish_scrub(done)?,
            ChoreDone::Failed(error) if error.is_disk_full() => {
                reached("log-chore-disk-full");
                self.set_back(now);
            }
            ChoreDone::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn finish_sealing(&mut self, source: &Segment, patched: bool) {
        self.upkeep.damaged.remove(&source.after);
        self.upkeep.setbacks = 0;
        if patched {
            reached("log-segment-repaired");
            self.counters.segments_repaired += 1;
        }
        if !source.is_sealed() {
            reached("log-segment-sealed");
            self.counters.segments_sealed += 1;
            self.catalog.seal_oldest();
            self.upkeep.state = State::Ready(Box::new(Chore::Retire {
                disk: self.catalog.disk.clone(),
                name: source.name(),
                as_spare: self.upkeep.spare == Spare::Absent,
                sizes: self.config.sizes,
            }));
        }
    }

    fn finish_scrub(&mut self, done: ReadDone) -> Result<(), LogError> {
        self.upkeep.scrubbed = match self.finish_read(done)? {
            Some(stretch) => stretch.after.position,
            None => {
                reached("log-scrub-found-damage");
                let failed = self.upkeep.scrubbed.next();
                self.catalog.find(failed).map_or(failed, |segment| segment.last)
            }
        };
        Ok(())
    }

    /// Marks the segment that holds `position` for repair.
    pub(super) fn note_damage(&mut self, position: Position) {
        if let Some(segment) = self.catalog.find(position) {
            self.upkeep.damaged.entry(segment.after).or_insert(position);
        }
    }

    /// Takes a peer's answer to a repair's question.
    pub fn take_patch(&mut self, ask: u64, patch: Stretch) {
        self.upkeep.state = match std::mem::take(&mut self.upkeep.state) {
            State::Fetching(mut sealing, Fetcher { fetch, .. })
                if fetch.ask == ask
                    && patch.before.position == fetch.after
                    && patch.after.position <= fetch.last =>
            {
                sealing.patch = Some(patch);
                State::Ready(Box::new(Chore::Seal(sealing)))
            }
            state => state,
        };
    }
}
