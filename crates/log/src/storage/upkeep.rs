//! Chooses the background work: the floor, sealing and repair first, then the spare file, then the scrub.

use std::collections::BTreeMap;

use daybook_fetch::{Demand, EntryFetch, Found, Supply};
use daybook_format::probe::reached;
use daybook_format::pull::{Piece, WantedEntries};
use daybook_format::{Hash, LogId, Position, Time};

use super::Storage;
use super::catalog::{ReadDone, Reader};
use super::chore::{Allocation, Chore, ChoreDone};
use super::sealing::{Obstacle, Sealing};
use super::segment::Segment;
use crate::storage::{Requests, Work};
use crate::{LogError, TICK};

#[derive(Debug)]
pub struct Upkeep {
    state: State,
    /// For the parts of a damaged segment that cannot be read.
    fetch: EntryFetch,
    pub spare: Spare,
    /// Whether a lone replica has fallen idle since its [end](super::end) was synced.
    pub is_end_due: bool,
    /// For each damaged segment, by the position before it, a position that cannot be read.
    pub damaged: BTreeMap<Position, Position>,
    /// For each segment whose last copy was given up, by the position before it.
    obstacles: BTreeMap<Position, Obstacle>,
    /// Whether work has failed for lack of room since a segment was last sealed.
    pub lacks_room: bool,
    /// Rotates the choice of segment, so that one which cannot be repaired blocks no other.
    setbacks: usize,
    /// Rotates the choice of peer, whose entries may be the ones that did not chain.
    postponements: usize,
    resting_until: Time,
    stepped_at: Time,
    /// The last position that the scrub checked.
    scrubbed: Position,
    /// The hash there, if it could be read. What follows must begin with it.
    scrubbed_hash: Option<Hash>,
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
    Fetching(Box<Sealing>),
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
    pub fn new(scrub_due: Time, scrubbed: Position, random: u64) -> Self {
        let (state, spare, damaged, setbacks, resting_until, scrub_last) = Default::default();
        let fetch = EntryFetch::new(random);
        Self {
            state,
            fetch,
            spare,
            is_end_due: false,
            damaged,
            obstacles: BTreeMap::new(),
            lacks_room: false,
            setbacks,
            postponements: 0,
            resting_until,
            stepped_at: Time::default(),
            scrubbed,
            scrubbed_hash: None,
            scrub_last,
            scrub_due,
        }
    }

    /// Forgets the troubles of the segments that have left the log.
    pub fn forget_below(&mut self, floor: Position) {
        self.damaged = self.damaged.split_off(&floor);
        self.obstacles = self.obstacles.split_off(&floor);
    }

    /// Takes a piece of a repair's patch. The copying goes on from this disk after each parcel.
    pub fn take(&mut self, now: Time, from: LogId, piece: Piece) {
        if let Some(Found::Blocks(patch)) = self.fetch.take(now, from, piece).into_iter().next()
            && let State::Fetching(mut sealing) = std::mem::take(&mut self.state)
        {
            self.fetch.stop();
            sealing.patch = patch;
            self.state = State::Ready(Box::new(Chore::Seal(sealing)));
        }
    }
}

impl Storage {
    /// Committed and on disk here, so never to be replaced.
    pub fn settled(&self) -> Position {
        self.commit.min(self.durable.position)
    }

    pub(super) fn start_chore(&mut self, now: Time, out: &mut impl Requests) {
        self.drop_needless_copy();
        self.upkeep.fetch.pulls().for_each(|(to, pull)| out.pull(to, pull));
        if self.is_sealing_ahead() && now.since(self.upkeep.stepped_at) < TICK {
            return;
        }
        let chore = match std::mem::replace(&mut self.upkeep.state, State::Working) {
            State::Working => return,
            State::Ready(chore) => Some(*chore),
            State::Idle => self.choose_chore(now),
            State::Fetching(sealing) => return self.fetch_patch(now, sealing, out),
        };
        match chore {
            Some(chore) => out.run(Work::Chore(chore)),
            None => self.upkeep.state = State::Idle,
        }
    }

    fn drop_needless_copy(&mut self) {
        let sealing = match &self.upkeep.state {
            State::Ready(chore) if let Chore::Seal(sealing) = &**chore => sealing,
            State::Fetching(sealing) => sealing,
            _ => return,
        };
        if self.is_leaving(sealing.source.last) {
            self.upkeep.fetch.finish();
            self.upkeep.state = State::Idle;
        }
    }

    /// Sealing in one burst would take a core and the disk from the appends. So it goes half as
    /// fast again as they do, and frees its file before the next segment needs one.
    fn is_sealing_ahead(&self) -> bool {
        let State::Ready(chore) = &self.upkeep.state else { return false };
        let Chore::Seal(sealing) = &**chore else { return false };
        let sealed = sealing.progress().since(sealing.source.after);
        let appended = self.durable.position.since(sealing.source.last);
        self.catalog.open.len() <= 2 && !sealing.source.is_sealed() && 2 * sealed > 3 * appended
    }

    fn fetch_patch(&mut self, now: Time, sealing: Box<Sealing>, out: &mut impl Requests) {
        let wanted =
            WantedEntries { after: sealing.progress(), last: sealing.source.last, hash: None };
        let mut sources = self.config.sources();
        let turn = self.upkeep.postponements.checked_rem(sources.len()).unwrap_or(0);
        sources.rotate_left(turn);
        let demand = Demand { sources: &sources, least_rate: 0.0, has_room: true };
        if self.upkeep.fetch.advance(now, wanted, demand) == Supply::Exhausted {
            reached("log-repair-postponed");
            self.upkeep.obstacles.insert(sealing.source.after, sealing.give_up());
            self.upkeep.state = State::Idle;
            self.set_back(now);
        } else {
            self.upkeep.state = State::Fetching(sealing);
        }
        self.upkeep.fetch.pulls().for_each(|(to, pull)| out.pull(to, pull));
    }

    fn set_back(&mut self, now: Time) {
        self.upkeep.setbacks += 1;
        self.upkeep.resting_until = now + self.config.timing.retry;
    }

    fn choose_chore(&mut self, now: Time) -> Option<Chore> {
        if std::mem::take(&mut self.upkeep.is_end_due) {
            return Some(Chore::SyncEnd(self.catalog.disk.clone()));
        }
        if now < self.upkeep.resting_until {
            return self.scrub(now);
        }
        if self.raising.is_some() {
            return self.raising_chore();
        }
        // After a setback, each kind of work gets to go first in turn.
        let kinds = [Self::sealing, Self::repair, Self::allocation];
        let turns = kinds.iter().cycle().skip(self.upkeep.setbacks % kinds.len());
        turns.take(kinds.len()).find_map(|kind| kind(self)).or_else(|| self.scrub(now))
    }

    fn seal(&self, source: Segment) -> Chore {
        let (disk, ending) = (self.catalog.disk.clone(), self.catalog.ending(&source));
        let obstacle = self.upkeep.obstacles.get(&source.after).copied();
        Chore::Seal(Box::new(Sealing::new(
            disk,
            (source, ending),
            self.incarnations.clone(),
            self.config.sizes,
            obstacle,
        )))
    }

    /// Waits for a later frame, which can then vouch for this segment's end if its footer is lost.
    pub(super) fn sealable(&self) -> Option<&Segment> {
        let mut open = self.catalog.open.iter();
        let oldest = open.next().filter(|oldest| oldest.last <= self.settled())?;
        open.any(|later| later.used_bytes() > 0).then_some(oldest)
    }

    fn sealing(&self) -> Option<Chore> {
        self.sealable().map(|oldest| self.seal(oldest.clone()))
    }

    fn wants_spare(&self) -> bool {
        self.upkeep.spare == Spare::Absent && !self.saves_room_for_sealing()
    }

    /// The newest goes first, since each is checked against the one after it.
    fn repair(&self) -> Option<Chore> {
        let sealed = self.upkeep.damaged.range(..self.catalog.sealed_end());
        let turn = (self.upkeep.setbacks / 3).checked_rem(sealed.clone().count())?;
        Some(self.seal(self.catalog.find(*sealed.clone().nth_back(turn)?.1)?))
    }

    fn allocation(&self) -> Option<Chore> {
        let allocated = self.placement.active.as_ref()?.allocated_bytes;
        let used = self.catalog.open.back()?.used_bytes();
        let sizes = &self.config.sizes;
        (self.wants_spare() && used >= allocated / 2).then(|| {
            let bytes = (4 * allocated.max(used) as usize).max(sizes.first_segment_bytes);
            let disk = self.catalog.disk.clone();
            // Replicas write the same bytes. With files of one size, all would seal at once.
            let full_bytes =
                sizes.segment_bytes - sizes.segment_bytes / 40 * self.config.id.index();
            Chore::Allocate(Allocation::new(disk, bytes.min(full_bytes), sizes))
        })
    }

    fn scrub(&mut self, now: Time) -> Option<Chore> {
        if now < self.upkeep.scrub_due {
            return None;
        }
        let settled = self.settled();
        if self.upkeep.scrubbed < self.floor_tip().position {
            (self.upkeep.scrubbed, self.upkeep.scrubbed_hash) = (self.floor_tip().position, None);
        }
        let (after, last) = (self.upkeep.scrubbed, *self.upkeep.scrub_last.get_or_insert(settled));
        if after >= last {
            self.counters.scrub_passes += 1;
            (self.upkeep.scrubbed, self.upkeep.scrub_last) = (Position::ORIGIN, None);
            self.upkeep.scrubbed_hash = None;
            self.upkeep.scrub_due = now + self.config.timing.scrub_rest;
            return None;
        }
        self.upkeep.scrub_due = now + self.config.timing.scrub_pause;
        let max_bytes = self.config.sizes.message_bytes;
        Some(Chore::Scrub(self.catalog.job(Reader::Scrub, after, last, max_bytes)))
    }

    pub fn finish_chore(&mut self, now: Time, done: ChoreDone) -> Result<(), LogError> {
        (self.upkeep.state, self.upkeep.stepped_at) = (State::Idle, now);
        match done {
            ChoreDone::Unfinished(chore) => self.upkeep.state = State::Ready(Box::new(chore)),
            ChoreDone::Sealed { source, patched } => self.finish_sealing(&source, patched),
            ChoreDone::NeedsPatch(sealing) => {
                self.note_damage(sealing.progress().next());
                self.upkeep.state = State::Fetching(sealing);
            }
            ChoreDone::Postponed(last) => {
                // The next segment may be the one at fault.
                if last < self.catalog.sealed_end() {
                    self.note_damage(last.next());
                }
                self.upkeep.fetch.finish();
                self.upkeep.postponements += 1;
                self.set_back(now);
            }
            ChoreDone::Tidied { has_spare: true } => self.upkeep.spare = Spare::Ready,
            ChoreDone::Tidied { has_spare: false } => {}
            ChoreDone::Raised(floor) => self.finish_raising(floor),
            ChoreDone::Scrubbed(done) => self.finish_scrub(done)?,
            ChoreDone::NotRaised(error) => {
                self.rest_if_full(now, error)?;
                if !self.is_installing() {
                    self.raising = None;
                }
            }
            // An order to trim that waited behind this work stays, since it will make room.
            ChoreDone::Failed(error) => self.rest_if_full(now, error)?,
        }
        Ok(())
    }

    fn rest_if_full(&mut self, now: Time, error: LogError) -> Result<(), LogError> {
        if !error.is_disk_full() {
            return Err(error);
        }
        reached("log-chore-disk-full");
        self.upkeep.lacks_room = true;
        self.set_back(now);
        Ok(())
    }

    fn finish_sealing(&mut self, source: &Segment, patched: bool) {
        self.upkeep.damaged.remove(&source.after);
        self.upkeep.obstacles.remove(&source.after);
        (self.upkeep.setbacks, self.upkeep.lacks_room) = (0, false);
        self.upkeep.fetch.finish();
        if patched {
            reached("log-segment-repaired");
            self.upkeep.scrubbed_hash = None;
            self.counters.segments_repaired += 1;
        }
        if !source.is_sealed() {
            reached("log-segment-sealed");
            self.counters.segments_sealed += 1;
            self.catalog.seal_oldest(self.incarnations.clone());
            self.is_all_marked = self.catalog.is_all_marked(self.config.cluster);
            self.upkeep.state = State::Ready(Box::new(Chore::Retire {
                disk: self.catalog.disk.clone(),
                name: source.name(),
                as_spare: self.wants_spare(),
                sizes: self.config.sizes,
            }));
        }
    }

    fn finish_scrub(&mut self, done: ReadDone) -> Result<(), LogError> {
        let expected = self.upkeep.scrubbed_hash.take();
        self.upkeep.scrubbed = match self.finish_read(done)? {
            Some(stretch) => {
                // Trust runs backward from the newest entries. If the later side is the wrong
                // one, it does not join what follows it either.
                if expected.is_some_and(|hash| hash != stretch.before.hash) {
                    self.note_damage(stretch.before.position);
                }
                self.upkeep.scrubbed_hash = Some(stretch.after.hash);
                stretch.after.position
            }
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
}
