//! The recoveries and barriers that one projection has under way.

use std::collections::BTreeMap;

use daybook_format::LogId;
use daybook_format::excuse::Excuse;
use daybook_format::probe::{planted, reached};
use daybook_format::witness::{Epoch, FromWitness};

use super::{BarrierId, Collection, Effect, Task};
use crate::{Census, Stream};

#[derive(Debug)]
pub struct Collector {
    last_ask: u64,
    /// Each stays until a census shows its stream sealed. `None` once it has nothing more to ask.
    recoveries: BTreeMap<Epoch, Option<Collection>>,
    barriers: BTreeMap<BarrierId, Vec<Collection>>,
    /// Some collection has not sent its requests yet.
    has_new: bool,
    /// The latest that a census has shown.
    excuse: Option<Excuse>,
}

impl Collector {
    /// `seed` must be drawn at random.
    pub fn new(seed: u64) -> Self {
        Self {
            last_ask: seed,
            recoveries: BTreeMap::new(),
            barriers: BTreeMap::new(),
            has_new: false,
            excuse: None,
        }
    }

    fn collect(&mut self, stream: &Stream, fence: bool) -> Collection {
        (self.last_ask, self.has_new) = (self.last_ask.wrapping_add(1), true);
        Collection::new(stream.clone(), self.last_ask, fence, self.excuse.as_ref())
    }

    pub fn recover(&mut self, stream: &Stream) {
        if !self.recoveries.contains_key(&stream.epoch) {
            let collection = self.collect(stream, true);
            self.recoveries.insert(stream.epoch, Some(collection));
        }
    }

    pub fn begin_barrier(&mut self, fresh: &Census) -> BarrierId {
        let open = fresh.open.iter().skip(usize::from(planted("witness-barrier-skips-stream")));
        let collections = open.map(|stream| self.collect(stream, false)).collect();
        self.last_ask = self.last_ask.wrapping_add(1);
        self.barriers.insert(BarrierId(self.last_ask), collections);
        BarrierId(self.last_ask)
    }

    pub fn end_barrier(&mut self, id: BarrierId) {
        self.barriers.remove(&id);
    }

    pub fn observe(&mut self, census: &Census) {
        self.recoveries.retain(|&epoch, _| !census.has_sealed(epoch));
        for collections in self.barriers.values_mut() {
            collections.retain(|it| !census.has_sealed(it.stream().epoch));
        }
        if let Some(excuse) = census.excuse.as_ref().filter(|&it| Some(it) != self.excuse.as_ref())
        {
            // What they have heard so far may be from earlier lives than it vouches for.
            let mut ask = self.last_ask;
            for collection in self.collections() {
                ask = ask.wrapping_add(1);
                collection.begin_again(ask, excuse);
            }
            (self.last_ask, self.has_new, self.excuse) = (ask, true, Some(excuse.clone()));
        }
    }

    fn collections(&mut self) -> impl Iterator<Item = &mut Collection> {
        self.recoveries.values_mut().flatten().chain(self.barriers.values_mut().flatten())
    }

    pub fn hear(&mut self, from: LogId, message: &FromWitness) {
        self.collections().for_each(|collection| collection.hear(from, message));
    }

    /// With `is_beat`, unanswered requests are sent again.
    pub fn flush(&mut self, is_beat: bool, effects: &mut Vec<Effect>) {
        for recovery in self.recoveries.values_mut() {
            recovery.take_if(|it| it.is_sealed());
            if let Some(findings) = recovery.as_ref().and_then(Collection::findings)
                && let Some(collection) = recovery.take()
            {
                reached("witness-stream-recovered");
                effects.push(Effect::Run(Task::Seal(collection.stream().clone(), findings)));
            }
        }
        self.barriers.retain(|&id, collections| {
            collections.retain(|it| !it.is_sealed());
            // Only a recovery commits a gap, so the barrier waits for that.
            let whole = |it: &Collection| it.findings().filter(|findings| !findings.has_gap);
            let Some(all) = collections.iter().map(whole).collect::<Option<Vec<_>>>() else {
                return true;
            };
            effects.push(Effect::Gathered(id, all.into_iter().flat_map(|it| it.batches).collect()));
            false
        });
        if std::mem::take(&mut self.has_new) || is_beat {
            for collection in self.collections() {
                effects.extend(collection.requests().map(|(to, it)| Effect::Send(to, it)));
            }
        }
    }
}
