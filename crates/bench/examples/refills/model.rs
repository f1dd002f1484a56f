//! What every prescription said at every position.

use std::fs;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::Result;

pub const PRESCRIPTIONS: u64 = 1_000_000;

/// Their ids sort as their numbers do.
#[derive(Clone, Copy, Debug)]
pub struct Rx(pub u64);

impl Rx {
    /// One in a thousand is 88-4410, so that it changes often around any position.
    pub fn random() -> Self {
        let any = rand::random_range(0..PRESCRIPTIONS);
        Self(if rand::random_ratio(1, 1000) { 884_410 } else { any })
    }

    pub fn id(self) -> String {
        format!("{:02}-{:04}", self.0 / 10_000, self.0 % 10_000)
    }
}

/// With the position at which it was acknowledged.
pub type Refill = (Rx, u64);

/// One prescription, or the sums over several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Row {
    pub fills: u64,
    pub position: u64,
}

impl std::iter::Sum for Row {
    fn sum<I: Iterator<Item = Self>>(rows: I) -> Self {
        rows.fold(Self::default(), |sum, row| Self {
            fills: sum.fills + row.fills,
            position: sum.position + row.position,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Model {
    /// These positions refill the prescriptions in turn.
    generated: Range<u64>,
    /// For each prescription, the positions at which later refills were acknowledged, rising.
    live: Vec<Vec<u64>>,
}

impl Model {
    pub fn new(generated: Range<u64>) -> Self {
        Self { generated, live: vec![Vec::new(); PRESCRIPTIONS as usize] }
    }

    pub fn open(path: &Path) -> Result<Self> {
        Ok(postcard::from_bytes(&fs::read(path)?)?)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, postcard::to_stdvec(self)?)?)
    }

    /// From here on, every prescription has been refilled. The model knows nothing earlier.
    pub fn earliest(&self) -> u64 {
        self.generated.start + PRESCRIPTIONS
    }

    pub fn add(&mut self, acknowledged: &[Refill]) {
        acknowledged.iter().for_each(|&(rx, position)| self.live[rx.0 as usize].push(position));
        self.live.iter_mut().for_each(|positions| positions.sort());
    }

    pub fn row(&self, rx: Rx, at: u64) -> Row {
        let first = self.generated.start + rx.0;
        let laps = (at.min(self.generated.end - 1) - first) / PRESCRIPTIONS;
        let live = &self.live[rx.0 as usize];
        let live = &live[..live.partition_point(|&position| position <= at)];
        Row {
            fills: 1 + laps + live.len() as u64,
            position: live.last().copied().unwrap_or(first + laps * PRESCRIPTIONS),
        }
    }
}
