//! What a run gives to a chain, and what it asks of one.

use daybook_format::{Guess, Op, Space};
use daybook_store::{Reader, Result, View};
use parking_lot::Mutex;

use super::{Pending, Transaction};
use crate::client::guessing::Guessing;
use crate::desk::{Baton, Loser, Proposed};

/// A transaction that reads or writes more would hold up a chain, and takes a place of its own.
const MAX_CHAINED_READS: usize = 128;
const MAX_CHAINED_BYTES: usize = 256 << 10;

impl Transaction {
    pub(in crate::client) fn chained(Baton { snapshot, guesses, .. }: Baton) -> Self {
        Self { guessing: Some(Box::new(Mutex::new(Guessing::new(guesses)))), ..Self::new(snapshot) }
    }

    /// Whether it has read a row that has not committed. If so, all that it gave is true only if
    /// it commits, and then of the position before its own.
    pub fn has_guessed(&self) -> bool {
        self.guessing.as_ref().is_some_and(|guessing| !guessing.lock().taken.is_empty())
    }

    pub(super) fn guesses(&self) -> Vec<Guess> {
        self.guessing.as_ref().map_or_else(Vec::new, |guessing| guessing.lock().taken.clone())
    }

    pub(in crate::client) fn is_spoilt(&self) -> bool {
        self.guessing.as_ref().is_some_and(|guessing| guessing.lock().is_spoilt)
    }

    /// Its writes, for the next in its chain. Only updates in `first` or a later space have images.
    pub(in crate::client) fn hand_on(&self, first: Space) -> Proposed {
        self.guessing.iter().for_each(|guessing| guessing.lock().close());
        let image = |key, own: &Pending| is_guessable(key, own, first).then(|| own.value.clone());
        self.writes.by_key.iter().map(|(key, own)| (key.clone(), image(key, own))).collect()
    }

    /// Whether it is brief enough to run on guesses.
    pub(in crate::client) fn is_small(&self) -> bool {
        self.reads.lock().count() <= MAX_CHAINED_READS
            && self.writes.bytes <= MAX_CHAINED_BYTES
            && !self.writes_cluster_keys()
    }

    /// What it has lost on by the view's tip, unless it has updated none of those rows.
    pub(in crate::client) fn as_loser(&self, view: &View, first: Space) -> Result<Option<Loser>> {
        let (since, floor) = (self.position(), view.tip().position);
        if !(view.horizon()..=floor).contains(&since) {
            return Ok(None);
        }
        let mut loser = Loser { floor, rows: Vec::new() };
        let (guesses, reads) = (self.guesses(), self.reads.lock());
        let mut written: Vec<_> = guesses.iter().map(|guess| (&guess.key[..], since)).collect();
        for key in reads.valued_keys() {
            written.extend(view.written_since(since, key)?.map(|position| (key, position)));
        }
        for (key, position) in written {
            let own = self.writes.by_key.get(key);
            if own.is_some_and(|own| is_guessable(key, own, first)) && !reads.scanned(key) {
                loser.rows.push((key.to_vec(), position));
            }
        }
        Ok(Some(loser).filter(|loser| !loser.rows.is_empty()))
    }
}

fn is_guessable(key: &[u8], write: &Pending, first: Space) -> bool {
    write.op == Op::Update && Space::of(key) >= Some(first)
}
