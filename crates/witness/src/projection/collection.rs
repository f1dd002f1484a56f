//! Gathers the witnesses' copies of one stream, until the longest must have all that was answered.

use std::collections::BTreeMap;

use daybook_format::LogId;
use daybook_format::excuse::Excuse;
use daybook_format::probe::{planted, reached};
use daybook_format::witness::{Chunk, FromWitness, Life, ToWitness};

use crate::Stream;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Collection {
    stream: Stream,
    /// No other collection's, in any process. An older reply may be of a shorter copy.
    ask: u64,
    fence: bool,
    /// Only one that was given while the stream was open. It says nothing of later lives' disks.
    excuse: Option<Excuse>,
    heard: BTreeMap<LogId, Life>,
    /// There is one writer, so copies differ only in where they start and end.
    longest: (u64, Vec<Chunk>),
    is_sealed: bool,
}

/// With the log, it has every record that was answered before the collection began. After a
/// fence, it has every one that ever will be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Findings {
    /// Each is a batch's key and header, and a prefix of its records.
    pub batches: Vec<Vec<u8>>,
    /// Unless this is true: a majority of the rings is known to be lost. The log must get a gap.
    pub has_gap: bool,
}

impl Collection {
    /// `excuse` must have committed.
    pub fn new(stream: Stream, ask: u64, fence: bool, excuse: Option<&Excuse>) -> Self {
        let (heard, longest) = Default::default();
        let excuse = excuse.filter(|it| stream.epoch <= it.best.position).cloned();
        Self { stream, ask, fence, excuse, heard, longest, is_sealed: false }
    }

    pub(super) fn begin_again(&mut self, ask: u64, excuse: &Excuse) {
        *self = Self::new(self.stream.clone(), ask, self.fence, Some(excuse));
    }

    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    /// For the witnesses that have not answered.
    pub fn requests(&self) -> impl Iterator<Item = (LogId, ToWitness)> {
        let fence = self.fence && !planted("witness-recovery-without-fence");
        let request = ToWitness::Collect { ask: self.ask, epoch: self.stream.epoch, fence };
        let unheard = self.stream.named().filter(|(log, _)| !self.heard.contains_key(log));
        unheard.map(move |(log, _)| (log, request.clone()))
    }

    pub fn hear(&mut self, from: LogId, message: &FromWitness) {
        match message {
            FromWitness::Copy { ask, life, end, chunks } if *ask == self.ask => {
                let is_first = self.heard.is_empty();
                self.heard.entry(from).or_insert(*life);
                if *end > self.longest.0 && (is_first || !planted("witness-takes-first-copy")) {
                    self.longest = (*end, chunks.clone());
                }
            }
            FromWitness::Sealed { epoch } => self.is_sealed |= *epoch == self.stream.epoch,
            _ => {}
        }
    }

    /// Whether another has recovered the stream, so that there is nothing to commit.
    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// `None` until it is whole.
    ///
    /// A majority acknowledged each record. If too few named lives are unheard to be that majority,
    /// one that was heard was in it. Otherwise every named replica must be heard: only a minority
    /// of disks forgets, so one of that majority has the record, whatever its life is now.
    /// An excuse lets the lives that it vouches for stand for every replica.
    pub fn findings(&self) -> Option<Findings> {
        let count = |is: &dyn Fn(Life, Option<&Life>) -> bool| {
            self.stream.named().filter(|(log, named)| is(*named, self.heard.get(log))).count()
        };
        let unheard = count(&|_, heard| heard.is_none());
        let unvouched = match planted("witness-recovery-trusts-new-life") {
            true => unheard,
            false => count(&|named, heard| heard != Some(&named)),
        };
        let majority = self.stream.majority();
        if unvouched >= majority + usize::from(planted("witness-recovery-hears-too-few")) {
            match unheard {
                0 => reached("witness-recovery-heard-all"),
                _ if self.has_all_vouched() => reached("witness-recovery-excused"),
                _ => return None,
            }
        }
        let mut batches: Vec<Vec<u8>> = Vec::new();
        for chunk in &self.longest.1 {
            match batches.last_mut().filter(|_| !chunk.opens_batch) {
                Some(batch) => batch.extend_from_slice(&chunk.bytes),
                None => batches.push(chunk.bytes.to_vec()),
            }
        }
        let lost = count(&|named, heard| heard.is_some_and(|heard| heard.ring != named.ring));
        Some(Findings { batches, has_gap: lost >= majority })
    }

    /// Whether each named replica is excused, or has answered in a life that is named or vouched for.
    /// The excused count as lost rings. If those are then a majority, the excused may have the only
    /// copies of some records, so it waits for them rather than leave a gap.
    fn has_all_vouched(&self) -> bool {
        let Some(excuse) = &self.excuse else { return false };
        let is_lost =
            |(log, named): (LogId, Life)| match (self.heard.get(&log), excuse.vouched(log)) {
                (Some(heard), _) if *heard == named => Some(false),
                (_, None) => Some(true),
                (Some(heard), Some(vouched))
                    if vouched.life == Some(*heard) || planted("ring-excused-by-seat") =>
                {
                    Some(heard.ring != named.ring)
                }
                _ => planted("excuse-hears-too-few-witnesses").then_some(false),
            };
        let lost: Option<usize> = self.stream.named().map(|it| is_lost(it).map(usize::from)).sum();
        lost.is_some_and(|lost| lost < self.stream.majority())
    }
}
