//! Sends one process's chunks to the witnesses of its stream, and counts their acknowledgements.

use std::collections::VecDeque;

use daybook_format::LogId;
use daybook_format::probe::{planted, reached};
use daybook_format::witness::{Chunk, FromWitness, Life, Run, ToWitness};

use crate::{Stream, weight};

/// The most that is sent to one witness and not acknowledged, unless it is one chunk.
const WINDOW_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    /// The number of the first of `chunks`. All before it have committed.
    floor: u64,
    /// Each with the weight of all that came before it.
    chunks: VecDeque<(Chunk, usize)>,
    pushed_bytes: usize,
    /// Invariant: every chunk before this one has committed, or any recovery will find it.
    safe: u64,
    stream: Option<(Stream, Vec<Progress>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Progress {
    log: LogId,
    life: Life,
    /// Invariant: `floor <= synced <= sent`.
    synced: u64,
    sent: u64,
    /// One loss draws a complaint for each message after it, and only the first is heeded.
    has_gone_back: bool,
}

impl Writer {
    pub fn push(&mut self, chunk: Chunk) {
        let before = self.pushed_bytes;
        self.pushed_bytes += weight(&chunk);
        self.chunks.push_back((chunk, before));
    }

    /// The number of the next chunk.
    pub fn end(&self) -> u64 {
        self.floor + self.chunks.len() as u64
    }

    /// What a witness needs for the chunks that have not committed.
    pub fn held_bytes(&self) -> usize {
        self.chunks.front().map_or(0, |(_, before)| self.pushed_bytes - before)
    }

    /// An answer may leave once its record's chunk is before this one.
    pub fn safe(&self) -> u64 {
        self.safe
    }

    /// Every chunk before `floor` has committed, and they end with a whole batch.
    pub fn commit(&mut self, floor: u64) {
        assert!((self.floor..=self.end()).contains(&floor), "chunk {floor} is not held");
        self.chunks.drain(..(floor - self.floor) as usize);
        (self.floor, self.safe) = (floor, self.safe.max(floor));
        for it in self.stream.iter_mut().flat_map(|(_, progress)| progress) {
            (it.synced, it.sent) = (it.synced.max(floor), it.sent.max(floor));
        }
    }

    pub fn stream(&self) -> Option<&Stream> {
        self.stream.as_ref().map(|(stream, _)| stream)
    }

    /// Sends all that has not committed on this stream, which must be one that it has never used.
    /// What the last one made safe stays so, since that is sealed only by a recovery.
    pub fn use_stream(&mut self, stream: Option<Stream>) {
        let (synced, sent, has_gone_back) = (self.floor, self.floor, false);
        self.stream = stream.map(|stream| {
            let start = |(log, life)| Progress { log, life, synced, sent, has_gone_back };
            let progress = stream.named().map(start).collect();
            (stream, progress)
        });
    }

    pub fn hear(&mut self, from: LogId, message: &FromWitness) {
        let Some((stream, progress)) = &mut self.stream else { return };
        let Some(it) = progress.iter_mut().find(|it| it.log == from) else { return };
        let pushed = self.floor + self.chunks.len() as u64;
        match *message {
            FromWitness::Synced { epoch, end } if epoch == stream.epoch && end <= pushed => {
                (it.synced, it.sent) = (it.synced.max(end), it.sent.max(end));
                let needed = stream.majority() - usize::from(planted("witness-minority-is-enough"));
                let holders = |end: u64| progress.iter().filter(|it| it.synced >= end).count();
                let ends = progress.iter().map(|it| it.synced);
                self.safe = ends.filter(|&end| holders(end) >= needed).fold(self.safe, u64::max);
            }
            FromWitness::Lacks { epoch, from } if epoch == stream.epoch && !it.has_gone_back => {
                reached("witness-sent-again");
                (it.sent, it.has_gone_back) = (from.clamp(it.synced, it.sent), true);
            }
            FromWitness::Fenced { epoch } | FromWitness::Sealed { epoch }
                if epoch == stream.epoch =>
            {
                reached("witness-live-writer-fenced");
                self.stream = None;
            }
            _ => {}
        }
    }

    /// The witnesses that have yet to acknowledge some chunk that is safe.
    pub fn laggards(&self) -> impl Iterator<Item = LogId> {
        let progress = self.stream.iter().flat_map(|(_, progress)| progress);
        progress.filter(|it| it.synced < self.safe).map(|it| it.log)
    }

    /// Sends what each window allows. With `is_beat`, every witness hears something.
    pub fn flush(&mut self, is_beat: bool, send: impl FnMut(LogId, ToWitness)) {
        self.flush_past(|_| true, is_beat, send);
    }

    /// The same, but between beats `gate` may hold back the chunks that a witness is due.
    pub fn flush_past(
        &mut self,
        mut gate: impl FnMut(LogId) -> bool,
        is_beat: bool,
        mut send: impl FnMut(LogId, ToWitness),
    ) {
        let Some((stream, progress)) = &mut self.stream else { return };
        let (epoch, floor) = (stream.epoch, self.floor);
        for it in progress {
            let start = self.chunks.get((it.synced - floor) as usize).map_or(0, |it| it.1);
            let unsent = self.chunks.range((it.sent - floor) as usize..);
            let mut in_window =
                unsent.take_while(|(_, before)| before - start < WINDOW_BYTES).peekable();
            it.has_gone_back &= !is_beat;
            if is_beat || (in_window.peek().is_some() && gate(it.log)) {
                let chunks = Vec::from_iter(in_window.map(|(chunk, _)| chunk.clone()));
                let first = it.sent;
                it.sent += chunks.len() as u64;
                let run = Run { epoch, floor, first, chunks };
                send(it.log, ToWitness::Append { life: it.life, run });
            }
        }
    }
}
