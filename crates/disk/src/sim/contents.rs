//! One simulated file: what a reader sees, and what would survive a power cut.

use std::collections::BTreeSet;

use rand::Rng;

/// The unit that a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct Contents {
    pub cached: Vec<u8>,
    pub durable: Vec<u8>,
    /// Sectors that the next sync will write. A failed sync forgets them, as Linux does, so
    /// `cached` may differ from `durable` elsewhere too.
    dirty: BTreeSet<usize>,
}

impl Contents {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        if end > self.cached.len() {
            self.resize(end);
        }
        self.cached[offset..end].copy_from_slice(bytes);
        self.soil(offset, end);
    }

    pub fn resize(&mut self, size: usize) {
        // Growing again after a cut must write zeros over what the disk still holds.
        self.soil(self.cached.len(), size.min(self.durable.len()));
        self.cached.resize(size, 0);
    }

    fn soil(&mut self, start: usize, end: usize) {
        if start < end {
            self.dirty.extend(start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
        }
    }

    pub fn sync(&mut self) {
        self.durable.resize(self.cached.len(), 0);
        self.write_back(|| true);
    }

    /// Writes some dirty sectors and drops the others, leaving all of them marked clean.
    pub fn sync_partly(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            self.durable.resize(self.cached.len(), 0);
        }
        let share = [0.0, 0.2, 0.5, 0.9, 1.0][rng.random_range(0..5)];
        self.write_back(|| rng.random_bool(share));
    }

    fn write_back(&mut self, mut keep: impl FnMut() -> bool) {
        let size = self.cached.len().min(self.durable.len());
        for sector in std::mem::take(&mut self.dirty) {
            let range = (sector * SECTOR_BYTES).min(size)..((sector + 1) * SECTOR_BYTES).min(size);
            if keep() {
                self.durable[range.clone()].copy_from_slice(&self.cached[range]);
            }
        }
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        self.sync_partly(rng);
        self.cached.clone_from(&self.durable);
    }
}
