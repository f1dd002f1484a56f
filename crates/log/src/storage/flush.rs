//! Decides what the next write takes, and what a finished one has made durable.

use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{Header, Time, Tip};
use rand::Rng;

use super::segment::Segment;
use super::upkeep::Spare;
use super::vote::Vote;
use super::writer::{Target, WriteDone, WriteJob};
use super::{Storage, ceiling};
use crate::LogError;
use crate::storage::{Requests, Work};

/// After this long without a write, an empty frame records the commit point.
const IDLE: Duration = Duration::from_millis(500);
/// How often a disk that has had to go without its ceiling tries again.
const CEILING_RETRY: Duration = Duration::from_secs(2);
/// The most that a sync may add to each of the shortest slices.
const SYNC_ALLOWANCE: Duration = Duration::from_millis(25);

impl Storage {
    /// Ends a step: starts whatever jobs are due, and frees memory.
    /// `is_stopping` records the commit point without waiting to be idle.
    pub fn start_jobs(
        &mut self,
        now: Time,
        vote: Vote,
        is_stopping: bool,
        out: &mut impl Requests,
    ) {
        let rested = now.since(self.written_at);
        if self.writing_since.is_none() && (!self.is_full || rested >= self.config.timing.retry) {
            self.start_write(now, vote, is_stopping || self.is_full || rested >= IDLE, out);
        }
        self.start_chore(now, out);
        self.write_rate.advance(now);
        self.tail.evict(self.commit.min(self.durable.position), self.config.sizes.cache_bytes);
    }

    fn start_write(&mut self, now: Time, vote: Vote, is_idle: bool, out: &mut impl Requests) {
        let mut entries = if self.waits_for_sealing() { Vec::new() } else { self.unwritten() };
        // Only a segment that has ended can be sealed, and so repaired.
        let last_segment = self.catalog.open.back().filter(|it| it.last > it.after);
        let must_end = last_segment.is_some_and(|it| self.upkeep.damaged.contains_key(&it.after));
        let needs_frame = self.catalog.open.len() > 1
            && self.catalog.open.back().is_some_and(|it| it.used_bytes() == 0);
        if must_end {
            self.placement.active = None;
        }
        if entries.is_empty()
            && (must_end || (is_idle && (needs_frame || self.commit > self.commit_on_disk)))
        {
            entries.push(Stretch {
                before: self.durable,
                after: self.durable,
                ..Stretch::default()
            });
        }
        if self.is_installing() {
            entries.clear();
        }
        let unsaved = (!self.has_saved(vote)).then(|| self.ballot(vote));
        let (synced, tried_at) = self.ceiling;
        let is_due = unsaved.is_some() || now.since(tried_at) >= CEILING_RETRY;
        let ceiling =
            ceiling::wanted(synced, vote.term).filter(|_| is_due && self.config.replicas > 1);
        if entries.is_empty() && unsaved.is_none() && ceiling.is_none() {
            self.is_full = false;
            return;
        }
        let last = entries.last().and_then(|last| self.tail.entry(last.after.position));
        let time = last.and_then(|entry| Header::decode(entry).ok()).map(|(it, _)| it.time);
        let frames = (!entries.is_empty()).then(|| (self.place(&entries), entries));
        let disk = self.catalog.disk.clone();
        self.writing_since = Some(now);
        out.run(Work::Write(WriteJob {
            disk,
            ceiling: ceiling.map(|term| (self.config.cluster, term)),
            ballot: unsaved,
            frames,
            slice_bytes: self.slice_bytes(),
            term: vote.term,
            commit: self.commit,
            time,
            lone: (self.config.replicas == 1).then_some(self.config.cluster),
        }));
    }

    /// Every commit waits for all the slices' syncs, so a slower disk gets fewer.
    fn slice_bytes(&self) -> usize {
        let slowness = self.last_write.div_duration_f32(SYNC_ALLOWANCE) as usize;
        4 * self.config.sizes.message_bytes * (1 + slowness)
    }

    /// What the next write takes, in stretches of about a block.
    fn unwritten(&self) -> Vec<Stretch> {
        let (sizes, last) = (&self.config.sizes, self.tail.closed());
        let (mut entries, mut after, mut bytes) = (Vec::new(), self.durable.position, 0);
        while after < last && bytes < sizes.segment_bytes / 8 {
            let stretch = self
                .tail
                .next(after, last, sizes.block_bytes)
                .expect("unwritten entries are in memory");
            (after, bytes) = (stretch.after.position, bytes + stretch.entries.len_bytes());
            entries.push(stretch);
        }
        entries
    }

    fn place(&mut self, entries: &[Stretch]) -> Target {
        let (has_spare, after) = (self.upkeep.spare == Spare::Ready, entries[0].before.position);
        let salt = Segment::marked(after, self.config.cluster, self.rng.random()).salt();
        let target =
            self.placement.choose(&mut self.catalog, entries, has_spare, salt, &self.config.sizes);
        if let Target::Start { segment, .. } = &target {
            self.upkeep.damaged.retain(|_, position| *position <= segment.after);
            if has_spare {
                self.upkeep.spare = Spare::Taken;
            }
        }
        target
    }

    pub fn finish_write(&mut self, now: Time, mut done: WriteDone) -> Result<(), LogError> {
        self.hung_until = self.is_hung(now).then_some(now).or(self.hung_until);
        self.last_write = now.since(self.writing_since.unwrap_or(now));
        (self.writing_since, self.written_at) = (None, now);
        self.placement.record(&mut self.catalog, &mut done, &self.config.sizes);
        self.ballot_on_disk = done.ballot.or(self.ballot_on_disk);
        self.ceiling = done.ceiling.map_or(self.ceiling, |synced| (synced, now));
        self.free_bytes = done.free_bytes.or(self.free_bytes);
        if done.had_spare {
            self.upkeep.spare = Spare::Absent;
        }
        if let Some(stretch) = done.synced.last() {
            self.counters.syncs += 1;
            self.upkeep.is_end_due |= self.config.replicas == 1 && stretch.entries.is_empty();
            self.commit_on_disk = done.commit;
            self.durable = self.agreed_part(&done.synced, stretch.after);
        }
        self.is_full = done.error.is_some();
        match done.error {
            Some(error) if error.is_disk_full() => reached("log-disk-full"),
            Some(error) => return Err(error),
            None => {}
        }
        Ok(())
    }

    /// How far a finished write agrees with the log, whose end may have been replaced meanwhile.
    fn agreed_part(&self, synced: &[Stretch], end: Tip) -> Tip {
        let agrees = |tip: &Tip| self.tail.tip_at(tip.position) == Some(*tip);
        if agrees(&end) {
            return end;
        }
        reached("log-replaced-while-writing");
        let entries = synced.iter().flat_map(|stretch| stretch.entries.entries()).flatten();
        let tips = entries.scan(synced[0].before, |tip, entry| {
            *tip = tip.extend(entry);
            Some(*tip)
        });
        tips.take_while(agrees).last().unwrap_or(self.durable)
    }
}
