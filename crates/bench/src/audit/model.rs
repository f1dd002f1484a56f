//! Every version that the acknowledged writes made, without any of their text.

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

#[derive(Default)]
pub struct Model {
    /// Invariant: sorted by prescription, then by position, with no two alike in both.
    versions: Vec<Version>,
}

impl Model {
    pub fn len(&self) -> usize {
        self.versions.len()
    }

    pub fn versions(&self, rx: Rx) -> &[Version] {
        let from = &self.versions[self.versions.partition_point(|version| version.rx < rx)..];
        // Galloping finds the end of a short chain in a few steps, without leaving the cache.
        let mut bound = 2;
        while bound < from.len() && from[bound].rx == rx {
            bound *= 2;
        }
        &from[..from[..bound.min(from.len())].partition_point(|version| version.rx == rx)]
    }

    /// Applies one round's writes in position order. Reports those that no serial history allows.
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
