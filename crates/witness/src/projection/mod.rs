//! The projection's side: when to open a stream, when to recover one, and the barrier.

mod collection;
mod collector;
mod roll;
mod spares;
mod writer;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use daybook_format::witness::{Chunk, FromWitness, ToWitness};
use daybook_format::{LogId, Now, Position, Time};

pub use collection::{Collection, Findings};
use collector::Collector;
use roll::Roll;
use spares::Spares;
pub use writer::Writer;

use crate::{Census, Opening, Stream};

/// They affect progress only.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Between signs of life, censuses, and requests that are sent again.
    pub beat: Duration,
    /// How long a reader waits for witnesses before it asks for the commit as well.
    pub patience: Duration,
    /// A stream is replaced at this age, or closed if it has been idle for so long. That bounds a
    /// gap, which must begin where the stream did.
    pub stream_age: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        let [beat, patience, stream_age] = [100, 10, 30_000].map(Duration::from_millis);
        Self { beat, patience, stream_age }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BarrierId(u64);

#[derive(Debug)]
pub enum Effect {
    Send(LogId, ToWitness),
    /// Run it from a fresh commit point, again and again until it has committed and been applied.
    Run(Task),
    /// Once the log has all of these batches, any fresh read is past this barrier.
    Gathered(BarrierId, Vec<Vec<u8>>),
}

#[derive(Clone, Debug)]
pub enum Task {
    /// Call [`Opening::write`] with that position. Then give a census to [`Agent::opened`].
    Open(Opening, Position),
    /// If its key is there and of its epoch: commit the findings and delete the key, in one entry.
    Seal(Stream, Findings),
}

#[derive(Debug)]
pub struct Agent {
    projection: String,
    process: u64,
    logs: u8,
    timing: Timing,
    writer: Writer,
    spares: Spares,
    collector: Collector,
    roll: Roll,
    /// The latest. Without one, the cluster may be too old for witnesses, and nothing is sent.
    census: Option<Census>,
    /// How many streams it has begun to open, and when it began the last.
    openings: (u64, Time),
    is_opening: bool,
    /// When each chunk that is not safe was pushed.
    unsafe_since: VecDeque<Time>,
    last_push: Option<Time>,
    next_beat: Time,
    is_closed: bool,
}

impl Agent {
    /// `process` must be drawn at random.
    pub fn new(projection: String, process: u64, logs: u8, timing: Timing) -> Self {
        Self {
            projection,
            process,
            logs,
            timing,
            writer: Writer::default(),
            spares: Spares::default(),
            collector: Collector::new(process),
            roll: Roll::default(),
            census: None,
            openings: (0, Time::default()),
            is_opening: false,
            unsafe_since: VecDeque::new(),
            last_push: None,
            next_beat: Time::default(),
            is_closed: false,
        }
    }

    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    /// How many projections have a stream, and so share the witnesses' rings.
    pub fn projections(&self) -> usize {
        let open = self.census.iter().flat_map(|census| &census.open);
        BTreeSet::from_iter(open.map(|stream| &stream.opening.projection)).len()
    }

    pub fn push(&mut self, now: Time, chunk: Chunk) {
        self.spares.note_chunk(chunk.bytes.len());
        self.writer.push(chunk);
        self.unsafe_since.push_back(now);
        self.last_push = Some(now);
    }

    /// As [`Writer::commit`].
    pub fn commit(&mut self, floor: u64) {
        self.writer.commit(floor);
    }

    /// When to ask for the commit of the chunks that are not safe, if there are any.
    pub fn patience_ends(&self) -> Option<Time> {
        let waiting = (self.writer.end() - self.writer.safe()) as usize;
        let since = *self.unsafe_since.get(self.unsafe_since.len() - waiting)?;
        Some(if self.writer.stream().is_some() { since + self.timing.patience } else { since })
    }

    /// Call [`Agent::observe`] and [`Agent::flush`] by then.
    pub fn next_beat(&self) -> Time {
        self.next_beat
    }

    /// Call [`Agent::flush`] by then.
    pub fn next_flush(&self) -> Time {
        self.spares.due().map_or(self.next_beat, |due| due.min(self.next_beat))
    }

    pub fn hear(&mut self, now: Time, from: LogId, message: FromWitness) {
        if from.0 >= self.logs {
            return;
        }
        let safe = self.writer.safe();
        self.writer.hear(from, &message);
        if self.writer.safe() > safe {
            self.spares.replace(self.writer.laggards());
        }
        self.collector.hear(from, &message);
        if let FromWitness::Present { life, silent } = message {
            self.roll.hear(now, from, life, silent);
        }
    }

    /// It may be of any position that has committed.
    pub fn observe(&mut self, census: Census) {
        if self.census.as_ref().is_none_or(|known| known.at < census.at) {
            self.collector.observe(&census);
            if self.writer.stream().is_some_and(|own| census.has_sealed(own.epoch)) {
                self.writer.use_stream(None);
            }
            self.census = Some(census);
        }
    }

    /// Ends a [`Task::Open`]. Without its stream in the census, another is opened.
    pub fn opened(&mut self, census: Census) {
        let name = (self.process, self.openings.0);
        let own = census.open.iter().find(|it| (it.opening.process, it.opening.count) == name);
        if own.is_some() && !self.is_closed {
            self.writer.use_stream(own.cloned());
        }
        self.is_opening = false;
        self.observe(census);
    }

    /// `fresh` must be from a commit point that was asked for after the reader arrived.
    pub fn begin_barrier(&mut self, fresh: &Census) -> BarrierId {
        self.collector.begin_barrier(fresh)
    }

    /// For a reader that has given up.
    pub fn end_barrier(&mut self, id: BarrierId) {
        self.collector.end_barrier(id);
    }

    /// Seals its streams, and opens no more.
    pub fn close(&mut self) {
        (self.is_closed, self.next_beat) = (true, Time::default());
        self.writer.use_stream(None);
    }

    pub fn has_open_stream(&self) -> bool {
        let mut open = self.census.iter().flat_map(|census| &census.open);
        self.is_opening || open.any(|stream| stream.opening.process == self.process)
    }

    /// Call after any of the others.
    pub fn flush(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let waiting = (self.writer.end() - self.writer.safe()) as usize;
        self.unsafe_since.drain(..self.unsafe_since.len() - waiting);
        let is_beat = now.time >= self.next_beat;
        if is_beat {
            self.next_beat = now.time + self.timing.beat;
            self.roll.forget_old(now.time);
            self.start_recoveries();
            for (census, log) in self.census.iter().cycle().zip((0..self.logs).map(LogId)) {
                effects.push(Effect::Send(log, census.message_for(log)));
            }
        }
        if is_beat || self.writer.stream().is_none() {
            self.renew_stream(now, effects);
        }
        let send = |to, message| effects.push(Effect::Send(to, message));
        self.writer.flush_past(self.spares.gate(now.time), is_beat, send);
        self.collector.flush(is_beat, effects);
    }

    fn start_recoveries(&mut self) {
        let in_use = self.writer.stream().map(|stream| stream.epoch);
        for stream in self.census.iter().flat_map(|census| &census.open) {
            let is_abandoned = match stream.opening.process == self.process {
                true => !self.is_opening || stream.opening.count < self.openings.0,
                false => self.roll.has_lost_writer_of(stream),
            };
            if is_abandoned && Some(stream.epoch) != in_use {
                self.collector.recover(stream);
            }
        }
    }

    /// The old stream stays in use until the new one is open, so readers go on while the log is away.
    fn renew_stream(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let (count, began) = self.openings;
        if self.last_push.is_none_or(|last| now.time.since(last) >= self.timing.stream_age) {
            return self.writer.use_stream(None);
        }
        let age = now.time.since(began);
        let is_due = match self.writer.stream() {
            Some(stream) => age >= self.timing.stream_age || self.roll.has_stranger_to(stream),
            None => count == 0 || age >= self.timing.beat,
        };
        if is_due
            && !self.is_opening
            && !self.is_closed
            && let Some(lives) = self.roll.lives(self.logs)
        {
            (self.openings, self.is_opening) = ((count + 1, now.time), true);
            let (process, projection) = (self.process, self.projection.clone());
            let opening = Opening { process, count: count + 1, projection, since: now.wall, lives };
            let drawn = self.census.as_ref().map(|census| census.at).unwrap_or_default();
            effects.push(Effect::Run(Task::Open(opening, drawn)));
        }
    }
}
