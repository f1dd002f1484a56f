//! Catching up from far behind, by fetching committed entries from a peer.
//!
//! Blocks are checked on several threads. While the log here is all sealed and the leader has
//! sealed more, they go straight into sealed segments: that is a refill. Otherwise they join the
//! tail, as appends do. The leader's appends take over once this replica is near.

mod checking;
mod offers;
mod refill;
mod vouching;

use std::collections::VecDeque;

use daybook_fetch::{Block, Demand, EntryFetch, Found};
use daybook_format::probe::reached;
use daybook_format::pull::{Piece, WantedEntries};
use daybook_format::{Hash, LogId, Position, Time, Tip};

pub use checking::{Check, Checked};
pub use refill::{REFILL_DRAFT, Writing, Written};

use super::Storage;
use super::floor::Raising;
use super::sealed::Summary;
use super::tail::Tail;
use crate::message::Far;
use crate::storage::{Requests, Work};
use crate::{Floor, LogError, Sizes};
use checking::CheckedBlock;
use offers::Offers;
use refill::Writer;
use vouching::Vouching;

/// Parcels that may be waiting to be checked or written.
const MAX_QUEUED: usize = 16;

#[derive(Debug)]
pub struct CatchUp {
    fetch: EntryFetch,
    /// The leader's commit point, while it finds this replica far behind. Nothing later is
    /// fetched, so what comes is what that leader would have sent.
    goal: Option<(Tip, Far)>,
    vouching: Vouching,
    offers: Offers,
    /// Invariant: each begins where the one before it ends.
    queue: VecDeque<Parcel>,
    last_number: u64,
    /// The most that is unpacked ahead of the log's end. A larger parcel is taken in parts.
    unpacked_bytes: usize,
    /// Invariant: while there is one, every entry is in a sealed segment, and none is appended.
    refill: Option<Refill>,
    /// The disk was full, and no refill has written since. It may try again at this time.
    pub full_until: Option<Time>,
}

#[derive(Debug)]
struct Parcel {
    number: u64,
    source: LogId,
    before: Tip,
    after: Tip,
    plain_bytes: usize,
    /// Its blocks, until there is room to unpack and check them.
    packed: Option<Vec<Block>>,
    checked: Option<Vec<CheckedBlock>>,
}

#[derive(Debug)]
struct Refill {
    /// The end of what the writer has been given.
    tip: Tip,
    /// `None` while a job has it.
    writer: Option<Box<Writer>>,
}

impl CatchUp {
    pub fn new(random: u64, sizes: &Sizes) -> Self {
        let (goal, vouching, offers, queue, last_number, refill, full_until) = Default::default();
        let fetch = EntryFetch::new(random);
        let unpacked_bytes = sizes.unwritten_bytes / 4;
        Self {
            fetch,
            goal,
            vouching,
            offers,
            queue,
            last_number,
            unpacked_bytes,
            refill,
            full_until,
        }
    }

    /// Takes what each append says: whether this replica is far behind, and if so, the commit tip.
    pub fn aim(&mut self, goal: Option<(Tip, Far)>) {
        if self.goal.is_some() && goal.is_none() {
            self.fetch.finish();
            (self.queue, self.vouching, self.offers, self.full_until) = Default::default();
        }
        self.goal = goal;
    }

    pub fn is_far(&self) -> bool {
        self.goal.is_some()
    }

    /// Whether a job is writing a refill.
    pub(super) fn is_writing(&self) -> bool {
        self.refill.as_ref().is_some_and(|refill| refill.writer.is_none())
    }

    /// The log has moved past all that was fetched.
    pub(super) fn start_again(&mut self) {
        self.fetch.finish();
        (self.queue, self.vouching, self.refill, self.full_until) = Default::default();
    }

    /// Whether this peer, as leader, has told it to fetch.
    pub fn is_leader(&self, peer: LogId) -> bool {
        self.goal.is_some_and(|(_, far)| far.leader == peer)
    }

    /// Takes a peer's hash at a committed position, or its word that it cannot read it.
    pub fn hear_tip(&mut self, from: LogId, position: Position, hash: Option<Hash>) {
        if self.is_leader(from) {
            self.vouching.hear(position, hash);
            hash.into_iter().for_each(|hash| self.offers.hear_tip(position, hash));
        }
    }

    /// Notes the floor of a peer that does not lead.
    pub fn hear_offer(&mut self, from: LogId, floor: &Floor) {
        if self.is_far() && !self.is_leader(from) {
            self.offers.hear(from, floor);
        }
    }

    fn send(&mut self, now: Time, out: &mut impl Requests) {
        for (to, pull) in self.fetch.pulls() {
            // So the last parcel of a stream need not wait for the leader.
            let last = pull.want.as_ref().map(|wanted| wanted.last);
            if let Some((tip, _)) = self.goal.filter(|(tip, _)| Some(tip.position) == last) {
                self.vouching.name(tip);
            }
            out.pull(to, pull);
        }
        let Some((_, Far { leader, .. })) = self.goal else { return };
        for parcel in self.queue.iter().filter(|it| it.source != leader && it.packed.is_none()) {
            if self.vouching.take_due(now, parcel.after.position) {
                out.ask_tip(leader, parcel.after.position);
            }
        }
    }

    pub fn take(&mut self, now: Time, source: LogId, piece: Piece) {
        for found in self.fetch.take(now, source, piece) {
            if let Found::Blocks(blocks) = found {
                self.enqueue(source, blocks);
            }
        }
    }

    fn enqueue(&mut self, source: LogId, blocks: Vec<Block>) {
        for (blocks, plain_bytes) in checking::portions(blocks, self.unpacked_bytes / 4) {
            self.last_number += 1;
            let (before, after) = (blocks[0].before, blocks[blocks.len() - 1].after);
            let (number, packed, checked) = (self.last_number, Some(blocks), None);
            let parcel = Parcel { number, source, before, after, plain_bytes, packed, checked };
            self.queue.push_back(parcel);
        }
    }

    /// The fetch's budget counts compressed bytes, so it alone would not bound memory.
    fn start_checks(&mut self, out: &mut impl Requests) {
        let mut ahead = 0;
        for parcel in &mut self.queue {
            if ahead >= self.unpacked_bytes {
                return;
            }
            ahead += parcel.plain_bytes;
            if let Some(blocks) = parcel.packed.take() {
                out.run(Work::Check(Check { number: parcel.number, blocks }));
            }
        }
    }

    pub fn finish_check(&mut self, Checked { number, blocks }: Checked) {
        let Some(place) = self.queue.iter().position(|it| it.number == number) else { return };
        match blocks {
            Some(blocks) => self.queue[place].checked = Some(blocks),
            None => self.reject(place),
        }
    }

    fn reject(&mut self, place: usize) {
        reached("log-fetched-unsound");
        self.fetch.pass_over(self.queue[place].source);
        self.queue.truncate(place);
    }

    /// The next parcel's blocks, if they have been checked and vouched for, and follow `tip`.
    fn next_after(&mut self, tip: Tip) -> Result<Option<Vec<CheckedBlock>>, LogError> {
        let Some(first) = self.queue.front().filter(|it| it.checked.is_some()) else {
            return Ok(None);
        };
        let is_leaders = self.is_leader(first.source);
        if first.before == tip {
            self.vouching.forget_to(tip.position);
            match if is_leaders { Some(true) } else { self.vouching.judge(first.after) } {
                Some(true) => return Ok(self.queue.pop_front().and_then(|parcel| parcel.checked)),
                Some(false) => self.reject(0),
                None => {}
            }
        } else if first.before.position != tip.position {
            self.queue.clear();
        } else if is_leaders {
            return Err(LogError::Forked { position: tip.position });
        } else {
            self.reject(0);
        }
        Ok(None)
    }
}

impl Storage {
    pub fn is_refilling(&self) -> bool {
        self.catch_up.refill.is_some() || self.is_installing()
    }

    pub fn sealed_end(&self) -> Position {
        self.catalog.sealed_end()
    }

    /// Adds what has been checked to the log, and asks for more.
    pub fn advance_catch_up(&mut self, now: Time, out: &mut impl Requests) -> Result<(), LogError> {
        if let Some(floor) = self.catch_up.offers.take_vouched() {
            self.hear_floor(floor);
        }
        if self.is_installing() {
            return Ok(());
        }
        let sealed_goal = self.catch_up.goal.map(|(_, far)| far.sealed).unwrap_or_default();
        let is_all_sealed = self.catalog.open.is_empty()
            && self.last().position == self.sealed_end()
            && !self.placement.has_doomed();
        if is_all_sealed && sealed_goal > self.sealed_end() && !self.is_refilling() {
            self.catch_up.refill = Some(self.new_refill());
        }
        if !self.is_refilling() {
            self.append_checked()?;
        } else if self.catch_up.full_until.is_none_or(|until| now >= until) {
            self.refill_with_checked(sealed_goal, out)?;
        }
        if self.unwritten_bytes() < self.config.sizes.unwritten_bytes / 2 {
            self.catch_up.start_checks(out);
        }
        self.ask_for_more(now, out);
        self.catch_up.send(now, out);
        Ok(())
    }

    fn ask_for_more(&mut self, now: Time, out: &mut impl Requests) {
        let Some((Tip { position: last, .. }, far)) = self.catch_up.goal else { return };
        let is_disk_behind = self.is_full
            || self.unwritten_bytes() >= self.config.sizes.unwritten_bytes / 4
            || self.waits_for_sealing();
        let CatchUp { fetch, offers, queue, refill, .. } = &mut self.catch_up;
        let taken = queue.back().map(|it| it.after).or(refill.as_ref().map(|it| it.tip));
        let after = taken.map_or(self.commit, |tip| tip.position);
        offers.take_due(now, after).into_iter().for_each(|it| out.ask_tip(far.leader, it));
        let mut sources = self.config.sources();
        // While commits wait for this replica, the leader is idle, and the one peer known to be up.
        sources.sort_by_key(|&peer| (peer == far.leader) != far.is_needed);
        let demand = Demand {
            sources: &sources,
            least_rate: if far.is_needed {
                f64::INFINITY
            } else {
                EntryFetch::outrunning(far.write_rate)
            },
            has_room: queue.len() < MAX_QUEUED && !is_disk_behind,
        };
        fetch.advance(now, WantedEntries { after, last, hash: None }, demand);
    }

    fn append_checked(&mut self) -> Result<(), LogError> {
        while let Some(blocks) = self.catch_up.next_after(self.commit_tip())? {
            reached("log-caught-up-by-fetch");
            for CheckedBlock { stretch, parsed, .. } in blocks {
                self.accept_parsed(&stretch, parsed)?;
                self.commit_to(stretch.after.position);
            }
        }
        Ok(())
    }

    fn new_refill(&self) -> Refill {
        let (tip, incarnations) = (self.last(), self.incarnations.clone());
        let summary = Summary { tip, term: self.last_term, time: self.last_time, incarnations };
        let writer = Writer::new(self.catalog.disk.clone(), summary, &self.config.sizes);
        Refill { tip, writer: Some(Box::new(writer)) }
    }

    /// Gives the writer its next job, if it is free. Ends the refill once all is sealed.
    fn refill_with_checked(
        &mut self,
        goal: Position,
        out: &mut impl Requests,
    ) -> Result<(), LogError> {
        let refill = self.catch_up.refill.take_if(|it| it.writer.is_some());
        let Some(Refill { mut tip, mut writer }) = refill else { return Ok(()) };
        let mut checked = Vec::new();
        while tip.position < goal
            && let Some(blocks) = self.catch_up.next_after(tip)?
        {
            tip = blocks.last().map_or(tip, |last| last.block.after);
            checked.extend(blocks);
        }
        let is_last = tip.position >= goal;
        if let Some(writer) =
            writer.take_if(|it| !checked.is_empty() || (is_last && it.has_draft()))
        {
            out.run(Work::Refill(Writing { writer, checked, is_last }));
        } else if is_last {
            return Ok(());
        }
        self.catch_up.refill = Some(Refill { tip, writer });
        Ok(())
    }

    pub fn finish_refill_write(&mut self, now: Time, written: Written) -> Result<(), LogError> {
        written.sealed.into_iter().for_each(|summary| self.adopt_sealed(summary));
        match written.writer {
            Ok(writer) => {
                self.catch_up.full_until = None;
                self.catch_up.refill.as_mut().expect("it waits for its writer").writer =
                    Some(writer);
            }
            Err(error) if error.is_disk_full() => {
                reached("log-refill-disk-full");
                self.catch_up.full_until = Some(now + self.config.timing.retry);
                self.catch_up.refill = Some(self.new_refill());
                self.catch_up.queue.clear();
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// The log now ends with a sealed segment that the writer has made durable.
    fn adopt_sealed(&mut self, summary: Summary) {
        reached("log-segment-refilled");
        assert!(
            self.catalog.open.is_empty() && self.durable == self.last(),
            "a refill met appends"
        );
        self.raising.take_if(|it| {
            matches!(it, Raising::Install(_)) && it.position() <= summary.tip.position
        });
        self.end_with(summary);
    }

    /// The log now ends as this says, durably, and has no open segment.
    pub(super) fn end_with(&mut self, summary: Summary) {
        self.catalog.seal_to(&summary);
        let Summary { tip, term, time, incarnations } = summary;
        (self.tail, self.durable) = (Tail::new(tip), tip);
        (self.commit, self.commit_on_disk) = (tip.position, tip.position);
        (self.last_term, self.last_time, self.incarnations) = (term, time, incarnations);
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::packable::compress;

    use super::*;
    use crate::driver::Outbox;

    #[test]
    fn a_parcel_that_compresses_well_is_unpacked_a_part_at_a_time() {
        let tip = |at| Tip { position: Position::new(at), ..Tip::ORIGIN };
        let bytes = compress(&[0; 1 << 20]);
        let block = |at| Block { before: tip(at), bytes: bytes.clone(), after: tip(at + 1) };
        let (mut catch_up, mut out) = (CatchUp::new(0, &Sizes::default()), Outbox::default());
        catch_up.enqueue(LogId(1), (0..1000).map(block).collect());
        let unpacked = |it: &CatchUp| -> usize {
            it.queue.iter().filter(|it| it.packed.is_none()).map(|it| it.plain_bytes).sum()
        };
        for jobs in [4, 5] {
            catch_up.start_checks(&mut out);
            assert_eq!((out.0.len(), unpacked(&catch_up)), (jobs, 64 << 20));
            catch_up.queue.pop_front();
        }
    }
}
