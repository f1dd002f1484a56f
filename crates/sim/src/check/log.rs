//! Committed history never changes, and nothing commits before a majority has synced it.

use std::collections::HashMap;

use daybook_format::{Hash, LogId, Position, Tip};
use daybook_log::Replica;
use sha2::{Digest, Sha256};

pub struct CommittedLog {
    /// The hash at each committed position, from the origin.
    hashes: Vec<Hash>,
    /// Every entry that any replica has held, by its chain hash, with the hash before it.
    /// Never iterated.
    held: HashMap<Hash, (Hash, Vec<u8>)>,
    /// The furthest that each replica has ever synced.
    synced: Vec<Position>,
}

impl CommittedLog {
    pub fn new(logs: u8) -> Self {
        // Every disk is created holding the first entry.
        let synced = vec![Position::new(1); usize::from(logs)];
        Self { hashes: vec![Hash([0; 32])], held: HashMap::new(), synced }
    }

    pub fn commit(&self) -> Tip {
        let position = self.hashes.len() - 1;
        Tip { position: Position::new(position as u64), hash: self.hashes[position] }
    }

    /// Asserts that `tip` is a point of the committed history.
    pub fn expect(&self, tip: Tip, whose: impl Fn() -> String) {
        let Some(hash) = self.hashes.get(tip.position.get() as usize) else {
            panic!("{} is {}, past commit point {}", whose(), tip.position, self.commit().position)
        };
        assert!(
            *hash == tip.hash,
            "{} differs from committed history at {}",
            whose(),
            tip.position
        );
    }

    /// Returns the entries that this replica is the first to call committed.
    pub fn observe(&mut self, id: LogId, replica: &Replica) -> Vec<Vec<u8>> {
        self.learn_entries(replica);
        self.synced[id.index()] = self.synced[id.index()].max(replica.durable().position);
        let (known, mut tip, mut fresh) = (self.commit(), replica.commit(), Vec::new());
        if tip.position > known.position {
            let holders = self.synced.iter().filter(|&&synced| synced >= tip.position).count();
            let enough = holders > self.synced.len() / 2;
            assert!(enough, "{id} committed {} with only {holders} replicas synced", tip.position);
        }
        while tip.position > known.position {
            let (before, bytes) = self.held.get(&tip.hash).expect("a committed entry was held");
            fresh.push((tip.hash, bytes.clone()));
            tip = Tip { position: tip.position.previous(), hash: *before };
        }
        self.expect(tip, || format!("{id}'s committed log"));
        self.hashes.extend(fresh.iter().rev().map(|(hash, _)| *hash));
        fresh.into_iter().rev().map(|(_, bytes)| bytes).collect()
    }

    /// Records the entries that a leader has just made, working back to one already seen.
    fn learn_entries(&mut self, replica: &Replica) {
        let mut tip = replica.last();
        while tip.position > Position::ORIGIN && !self.held.contains_key(&tip.hash) {
            // What a damaged replica cannot read, it did not make just now.
            let Ok(stretch) = replica.entries(tip.position.previous(), tip.position) else {
                return;
            };
            let bytes = stretch.entries.entries().next().and_then(Result::ok).expect("one entry");
            let leaf = Sha256::digest([&[0], bytes].concat());
            let hash = Sha256::digest([&stretch.before.hash.0[..], &leaf].concat());
            assert!(hash[..] == tip.hash.0, "the chain is wrong at {}", tip.position);
            self.held.insert(tip.hash, (stretch.before.hash, bytes.to_vec()));
            tip = stretch.before;
        }
    }
}
