//! What one life of a witness holds, and what it may say. It knows nothing of files.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use daybook_format::Position;
use daybook_format::probe::{planted, reached};
use daybook_format::witness::{Chunk, Epoch, FromWitness, Life, Run};
use serde::{Deserialize, Serialize};

use crate::weight;

/// What a life must remember for as long as it lasts, and no later life needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promises {
    /// The latest census, and the life of this replica that each of its streams names.
    at: Position,
    open: BTreeMap<Epoch, Option<Life>>,
    fenced: BTreeSet<Epoch>,
}

impl Promises {
    fn is_sealed(&self, epoch: Epoch) -> bool {
        epoch <= self.at && !self.open.contains_key(&epoch)
    }

    fn refusal(&self, epoch: Epoch) -> Option<FromWitness> {
        if self.is_sealed(epoch) && !planted("witness-revives-sealed-stream") {
            return Some(FromWitness::Sealed { epoch });
        }
        let is_fenced = self.fenced.contains(&epoch) && !planted("witness-ignores-fence");
        is_fenced.then_some(FromWitness::Fenced { epoch })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    /// The number of the first of `chunks`. All before it have committed.
    floor: u64,
    chunks: VecDeque<Chunk>,
    /// Invariant: `synced <= writing <= end()`. Each is the number of the first chunk that is not.
    synced: u64,
    writing: u64,
}

impl Held {
    fn end(&self) -> u64 {
        self.floor + self.chunks.len() as u64
    }

    fn run_from(&self, epoch: Epoch, first: u64) -> Run {
        let chunks = self.chunks.range((first - self.floor) as usize..).cloned().collect();
        Run { epoch, floor: self.floor, first, chunks }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Keeper {
    life: Life,
    promises: Promises,
    held: BTreeMap<Epoch, Held>,
    /// The weight of every chunk in `held`. No chunk is taken that would put it past the limit.
    bytes: usize,
    limit_bytes: usize,
}

impl Keeper {
    /// `synced` is all that has been written, in order.
    pub fn new(life: Life, mut promises: Promises, synced: Vec<Run>, limit_bytes: usize) -> Self {
        if planted("ring-forgets-fence") {
            promises.fenced.clear();
        }
        let mut keeper =
            Self { life, promises, held: BTreeMap::new(), bytes: 0, limit_bytes: usize::MAX };
        synced.into_iter().for_each(|run| _ = keeper.take(run));
        keeper.drop_sealed();
        keeper.held.values_mut().for_each(|it| (it.synced, it.writing) = (it.end(), it.end()));
        Self { limit_bytes, ..keeper }
    }

    pub fn life(&self) -> Life {
        self.life
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }

    /// They must outlast this process before any reply leaves.
    pub fn promises(&self) -> &Promises {
        &self.promises
    }

    /// New chunks are answered only by [`Keeper::end_write`].
    pub fn append(&mut self, life: Life, run: Run) -> Option<FromWitness> {
        let epoch = run.epoch;
        if life != self.life && !planted("witness-answers-for-earlier-life") {
            reached("witness-has-another-life");
            return None;
        }
        if let refusal @ Some(_) = self.promises.refusal(epoch) {
            return refusal;
        }
        let is_probe = run.chunks.is_empty();
        let is_whole = self.take(run);
        let held = &self.held[&epoch];
        if !is_whole && self.bytes <= self.limit_bytes / 2 {
            return Some(FromWitness::Lacks { epoch, from: held.end() });
        }
        if planted("witness-acknowledges-from-memory") {
            return Some(FromWitness::Synced { epoch, end: held.end() });
        }
        is_probe.then_some(FromWitness::Synced { epoch, end: held.synced })
    }

    /// Returns whether it now has all that the writer had sent.
    fn take(&mut self, run: Run) -> bool {
        let held = self.held.entry(run.epoch).or_default();
        if run.floor > held.floor {
            let committed = held.chunks.len().min((run.floor - held.floor) as usize);
            self.bytes -= held.chunks.drain(..committed).map(|it| weight(&it)).sum::<usize>();
            (held.floor, held.synced) = (run.floor, held.synced.max(run.floor));
            held.writing = held.writing.max(run.floor);
        }
        let Some(known) = held.end().checked_sub(run.first) else { return false };
        for chunk in run.chunks.into_iter().skip(known as usize) {
            if self.bytes + weight(&chunk) > self.limit_bytes {
                reached("witness-ring-full");
                return false;
            }
            self.bytes += weight(&chunk);
            held.chunks.push_back(chunk);
        }
        true
    }

    /// It needs no disk, so a full or hung one delays no recovery.
    pub fn collect(&mut self, ask: u64, epoch: Epoch, fence: bool) -> FromWitness {
        if self.promises.is_sealed(epoch) {
            return FromWitness::Sealed { epoch };
        }
        self.promises.fenced.extend(fence.then_some(epoch));
        let held = self.held.get(&epoch);
        let chunks = held.map(|it| it.chunks.iter().cloned().collect()).unwrap_or_default();
        FromWitness::Copy { ask, life: self.life, end: held.map_or(0, Held::end), chunks }
    }

    pub fn count(&mut self, at: Position, open: Vec<(Epoch, Option<Life>)>) {
        if at > self.promises.at {
            (self.promises.at, self.promises.open) = (at, open.into_iter().collect());
            self.drop_sealed();
        }
    }

    fn drop_sealed(&mut self) {
        let Promises { at, open, fenced } = &mut self.promises;
        let is_open = |epoch: &Epoch| epoch > at || open.contains_key(epoch);
        fenced.retain(is_open);
        for (_, held) in self.held.extract_if(.., |epoch, _| !is_open(epoch)) {
            self.bytes -= held.chunks.iter().map(weight).sum::<usize>();
        }
    }

    pub(super) fn open_streams(&self) -> impl Iterator<Item = Epoch> {
        self.promises.open.keys().copied()
    }

    pub(super) fn accepts(&self, life: Life, epoch: Epoch) -> bool {
        life == self.life && self.promises.refusal(epoch).is_none()
    }

    /// Whether it is known, from `since` or later, that no open stream relies on an earlier life.
    pub fn is_sound(&self, since: Position) -> bool {
        self.promises.at >= since
            && self.promises.open.values().flatten().all(|it| *it == self.life)
    }

    /// Whether an open stream is known to rely on a ring of this replica's that is gone.
    pub fn has_lost_ring(&self) -> bool {
        self.promises.open.values().flatten().any(|it| it.ring != self.life.ring)
    }

    /// What has come since the last write began. Only one write may be under way.
    pub fn begin_write(&mut self) -> Vec<Run> {
        let unwritten = self.held.iter_mut().filter(|(_, held)| held.writing < held.end());
        let begin = |(&epoch, held): (&Epoch, &mut Held)| {
            let run = held.run_from(epoch, held.writing);
            held.writing = held.end();
            run
        };
        unwritten.map(begin).collect()
    }

    /// All that it holds, to be written in place of what [`Keeper::begin_write`] has just given.
    pub(super) fn everything(&self) -> Vec<Run> {
        self.held.iter().map(|(&epoch, held)| held.run_from(epoch, held.floor)).collect()
    }

    /// Call once everything from every write so far is synced. Returns the acknowledgements.
    pub fn end_write(&mut self) -> Vec<(Epoch, FromWitness)> {
        let mut acknowledgements = Vec::new();
        for (&epoch, held) in self.held.iter_mut().filter(|(_, it)| it.synced < it.writing) {
            held.synced = held.writing;
            let synced = FromWitness::Synced { epoch, end: held.synced };
            acknowledgements.push((epoch, self.promises.refusal(epoch).unwrap_or(synced)));
        }
        acknowledgements
    }
}
