//! The right roots and proofs, by the definitions of RFC 6962. It shares no code with the tree.

use daybook_format::protocol::Claim;
use daybook_format::{Hash, Position};
use daybook_proof::{Checkpoint, Evidence};
use sha2::{Digest, Sha256};

#[derive(Default)]
pub struct TrueTree {
    /// `levels[h][i]` is the root of the `i`th whole subtree of `2^h` leaves.
    levels: Vec<Vec<Hash>>,
}

fn node(left: Hash, right: Hash) -> Hash {
    Hash(Sha256::digest([&[1][..], &left.0, &right.0].concat()).into())
}

/// The largest power of two below `count`.
fn left_part(count: u64) -> u64 {
    count.next_power_of_two() / 2
}

impl TrueTree {
    pub fn push(&mut self, entry: &[u8]) {
        let mut hash = Hash(Sha256::digest([&[0], entry].concat()).into());
        for level in &mut self.levels {
            level.push(hash);
            match level[..] {
                [.., left, right] if level.len().is_multiple_of(2) => hash = node(left, right),
                _ => return,
            }
        }
        self.levels.push(vec![hash]);
    }

    pub fn root(&self, size: Position) -> Hash {
        assert_ne!(size.get(), 0, "a projection asked about the log as it was before its genesis");
        self.subtree(0, size.get())
    }

    /// Whether `evidence` is exactly what `claim` calls for.
    pub fn has(&self, size: Position, claim: Claim, evidence: &Evidence) -> bool {
        match (claim, evidence) {
            (Claim::Checkpoint, Evidence::Checkpoint(note)) => Checkpoint::unchecked(note)
                .is_ok_and(|signed| (signed.size, signed.root) == (size, self.root(size))),
            (Claim::Inclusion(position), Evidence::Proof(hashes)) => {
                *hashes == self.path(position.get() - 1, 0, size.get())
            }
            (Claim::Consistency(old_size), Evidence::Proof(hashes)) => {
                *hashes == self.subproof(old_size.get(), 0, size.get())
            }
            _ => false,
        }
    }

    fn subtree(&self, start: u64, end: u64) -> Hash {
        let count = end - start;
        if count.is_power_of_two() {
            return self.levels[count.ilog2() as usize][(start / count) as usize];
        }
        let middle = start + left_part(count);
        node(self.subtree(start, middle), self.subtree(middle, end))
    }

    fn path(&self, leaf: u64, start: u64, end: u64) -> Vec<Hash> {
        let middle = start + left_part(end - start);
        match end - start {
            1 => Vec::new(),
            _ if leaf < middle => then(self.path(leaf, start, middle), self.subtree(middle, end)),
            _ => then(self.path(leaf, middle, end), self.subtree(start, middle)),
        }
    }

    fn subproof(&self, old: u64, start: u64, end: u64) -> Vec<Hash> {
        let middle = start + left_part(end - start);
        match old {
            _ if old == end && start == 0 => Vec::new(),
            _ if old == end => vec![self.subtree(start, end)],
            _ if old <= middle => {
                then(self.subproof(old, start, middle), self.subtree(middle, end))
            }
            _ => then(self.subproof(old, middle, end), self.subtree(start, middle)),
        }
    }
}

fn then(mut hashes: Vec<Hash>, last: Hash) -> Vec<Hash> {
    hashes.push(last);
    hashes
}
