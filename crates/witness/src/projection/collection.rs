//! Gathers the witnesses' copies of one stream, until the longest must have all that was answered.

use std::collections::BTreeMap;

use daybook_format::LogId;
use daybook_format::probe::{planted, reached};
use daybook_format::witness::{Chunk, FromWitness, Life, ToWitness};

use crate::Stream;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Collection {
    stream: Stream,
    /// No other collection's, in any process. An older reply may be of a shorter copy.
    ask: u64,
    fence: bool,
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
    pub fn new(stream: Stream, ask: u64, fence: bool) -> Self {
        let (heard, longest) = Default::default();
        Self { stream, ask, fence, heard, longest, is_sealed: false }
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
            if unheard > 0 {
                return None;
            }
            reached("witness-recovery-heard-all");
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
}
