//! Every version that acknowledged writes made of some prescriptions, without any of their text.

use rayon::prelude::*;

use crate::engine::{Ack, Wrong};
use crate::load::{Position, Rx, Serial, WriteKind};

/// With the seed, this determines every byte of a row.
#[derive(Clone, Copy, Debug)]
pub struct Version {
    pub rx: Rx,
    pub position: Position,
    pub fills: u32,
    pub change: Serial,
    /// The write that made this version if it was a dispensing, or else [`Serial::ORIGINAL`].
    pub dispensing: Serial,
}

/// A set of prescriptions, at a bit for each that there is.
#[derive(Default)]
pub struct RxSet(Vec<u64>);

impl RxSet {
    pub fn contains(&self, rx: Rx) -> bool {
        self.0.get(rx.0 as usize / 64).is_some_and(|word| word >> (rx.0 % 64) & 1 == 1)
    }
}

impl Extend<Rx> for RxSet {
    fn extend<I: IntoIterator<Item = Rx>>(&mut self, members: I) {
        for rx in members {
            let word = rx.0 as usize / 64;
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] |= 1 << (rx.0 % 64);
        }
    }
}

#[derive(Default)]
pub struct Model {
    /// Invariant: sorted by prescription, then by position, with no two alike in both.
    versions: Vec<Version>,
}

impl Model {
    pub fn versions(&self, rx: Rx) -> &[Version] {
        let from = &self.versions[self.versions.partition_point(|version| version.rx < rx)..];
        // Galloping finds the end of a short chain in a few steps, without leaving the cache.
        let mut bound = 2;
        while bound < from.len() && from[bound].rx == rx {
            bound *= 2;
        }
        &from[..from[..bound.min(from.len())].partition_point(|version| version.rx == rx)]
    }

    /// Applies writes in position order. Reports those that no serial history allows.
    pub fn add(&mut self, acks: &mut [Ack]) -> Wrong {
        acks.par_sort_unstable_by_key(|ack| (ack.write.rx, ack.position));
        let mut wrong = Wrong::default();
        let mut added = Vec::with_capacity(acks.len());
        for chain in acks.chunk_by(|a, b| a.write.rx == b.write.rx) {
            let mut current = self.versions(chain[0].write.rx).last().copied();
            for ack in chain {
                match next_version(current, ack) {
                    Some(version) => added.push(*current.insert(version)),
                    None => wrong.add(format!("{ack:?} cannot follow {current:?}")),
                }
            }
        }
        self.versions.append(&mut added);
        self.versions.par_sort_by_key(|version| version.rx);
        wrong
    }
}

fn next_version(current: Option<Version>, &Ack { write, position }: &Ack) -> Option<Version> {
    let dispensing =
        if write.kind == WriteKind::Dispense { write.serial } else { Serial::ORIGINAL };
    match (current, write.kind) {
        (None, WriteKind::Prescribe) => {
            Some(Version { rx: write.rx, position, fills: 0, change: Serial::ORIGINAL, dispensing })
        }
        (None, _) | (Some(_), WriteKind::Prescribe) => None,
        (Some(old), _) if position <= old.position => None,
        (Some(old), WriteKind::Change) => {
            Some(Version { position, change: write.serial, dispensing, ..old })
        }
        (Some(old), WriteKind::Dispense | WriteKind::Bump) => {
            Some(Version { position, fills: old.fills + 1, dispensing, ..old })
        }
    }
}
