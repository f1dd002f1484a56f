//! Committed history never changes, and nothing commits before a majority has synced it.

use std::collections::HashMap;
use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::parts::Part;
use daybook_format::poll::Standing;
use daybook_format::protocol::{Answer, FromLog, Stretch};
use daybook_format::{BatchBuilder, Entry, Hash, LogId, Position, Timestamp, Tip};
use daybook_log::{LogReader, Replica};
use sha2::{Digest, Sha256};

use super::{before, count_to};
use crate::witnesses::REASON;

pub struct CommittedLog {
    logs: u8,
    /// The hash at each committed position, from the origin.
    hashes: Vec<Hash>,
    /// Every entry that any replica has held, by its chain hash. Never iterated.
    held: HashMap<Hash, Held>,
    /// The latest time in any of them.
    pub latest_time: Timestamp,
    /// How many of them are the read log's own.
    pub record_entries: u64,
}

struct Held {
    before: Hash,
    bytes: Vec<u8>,
    /// One bit for each replica that has ever synced this very entry.
    synced_by: u16,
}

impl CommittedLog {
    pub fn new(logs: u8) -> Self {
        let hashes = vec![Hash([0; 32])];
        Self {
            logs,
            hashes,
            held: HashMap::new(),
            latest_time: Timestamp::default(),
            record_entries: 0,
        }
    }

    pub fn commit(&self) -> Tip {
        let position = self.hashes.len() - 1;
        Tip { position: Position::ORIGIN.plus(position as u64), hash: self.hashes[position] }
    }

    /// The bytes of every committed entry, in order.
    pub fn entries(&self) -> impl Iterator<Item = &[u8]> {
        self.entries_after(0)
    }

    pub fn entries_after(&self, count: usize) -> impl Iterator<Item = &[u8]> {
        self.hashes.iter().skip(1 + count).map(|hash| &self.held[hash].bytes[..])
    }

    pub fn tip_at(&self, position: Position) -> Tip {
        Tip { position, hash: self.hashes[count_to(position)] }
    }

    pub fn has(&self, tip: Tip) -> bool {
        self.hashes.get(count_to(tip.position)) == Some(&tip.hash)
    }

    /// Asserts that `tip` is a point of the committed history.
    pub fn expect(&self, tip: Tip, whose: impl Fn() -> String) {
        let Tip { position, hash } = tip;
        let Some(committed) = self.hashes.get(count_to(position)) else {
            panic!("{} is {position}, past commit point {}", whose(), self.commit().position)
        };
        assert!(*committed == hash, "{} differs from committed history at {position}", whose());
    }

    /// Asserts that a stretch holds exactly the committed entries between its ends.
    pub fn expect_stretch(&self, stretch: &Stretch, whose: impl Fn() -> String) {
        self.expect(stretch.before, &whose);
        self.expect(stretch.after, &whose);
        let between = count_to(stretch.before.position) + 1..=count_to(stretch.after.position);
        let committed = self.hashes[between].iter().map(|hash| Ok(&self.held[hash].bytes[..]));
        assert!(stretch.entries.entries().eq(committed), "{} has the wrong entries", whose());
    }

    /// Asserts that a replica tells a projection only about what has committed.
    pub fn expect_message(&self, from: LogId, message: &FromLog) {
        match message {
            FromLog::Feed { stretch, .. }
            | FromLog::Answer { answer: Answer::Entries(stretch), .. } => {
                self.expect_stretch(stretch, || format!("what {from} sent a projection"));
            }
            FromLog::Offer { offer, .. } => self.expect(offer.after, || format!("{from}'s offer")),
            FromLog::Part { entry, part: Part::Bytes { offset, bytes } } => {
                let hash = self.hashes.get(count_to(*entry)).expect("a lent entry has committed");
                let mut whole = BatchBuilder::default();
                whole.push(&self.held[hash].bytes);
                let is_right = whole.finish().bytes()[*offset..].starts_with(bytes.bytes());
                assert!(is_right, "{from} lent a wrong part of {entry}");
            }
            FromLog::Polled { standing: Standing { report: Some(report), .. }, .. } => {
                self.expect(report.commit, || format!("{from}'s report"));
            }
            FromLog::Commit { commit, .. } => self.expect(*commit, || format!("{from}'s answer")),
            _ => {}
        }
    }

    /// Returns the entries that this replica is the first to call committed.
    pub fn observe(&mut self, id: LogId, replica: &Replica) -> Vec<Vec<u8>> {
        self.learn_entries(replica);
        let (mut synced, bit) = (replica.durable().hash, 1 << id.0);
        while let Some(held) = self.held.get_mut(&synced).filter(|held| held.synced_by & bit == 0) {
            held.synced_by |= bit;
            synced = held.before;
        }
        let (known, mut tip, mut fresh) = (self.commit(), replica.commit(), Vec::new());
        while tip.position > known.position {
            let held = self.held.get(&tip.hash).expect("a committed entry was held");
            let (holders, position) = (held.synced_by.count_ones(), tip.position);
            // Every disk is created holding the first entry.
            let enough = holders > u32::from(self.logs) / 2 || count_to(position) == 1;
            assert!(enough, "{id} committed {position} with only {holders} replicas synced");
            fresh.push((tip.hash, held.bytes.clone()));
            tip = Tip { position: position.previous(), hash: held.before };
        }
        self.expect(tip, || format!("{id}'s committed log"));
        self.hashes.extend(fresh.iter().rev().map(|(hash, _)| *hash));
        fresh.into_iter().rev().map(|(_, bytes)| bytes).collect()
    }

    /// Records the entries that a leader has just made, and recomputes their chain.
    fn learn_entries(&mut self, replica: &Replica) -> Option<()> {
        let (last, mut stride) = (replica.last(), 1);
        let mut tip = last;
        while tip.position > Position::ORIGIN && !self.held.contains_key(&tip.hash) {
            let earlier = before(tip.position, stride);
            // What a damaged replica cannot read, it did not make just now.
            tip = replica.entries(earlier, earlier).ok()?.after;
            stride = if tip.position > self.commit().position { stride * 2 } else { 1 };
            stride = stride.min(tip.position.since(self.commit().position)).max(1);
        }
        while tip.position < last.position {
            for bytes in replica.entries(tip.position, last.position).ok()?.entries.entries() {
                let bytes = bytes.expect("a replica's own entries decode");
                let leaf = Sha256::digest([&[0], bytes].concat());
                let hash = Hash(Sha256::digest([&tip.hash.0[..], &leaf].concat()).into());
                let Entry { header, body } = Entry::decode(bytes).expect("an entry decodes");
                let is_new_record = body.label.reason == REASON && !self.held.contains_key(&hash);
                self.record_entries += u64::from(is_new_record);
                self.latest_time = self.latest_time.max(header.time);
                let held = || Held { before: tip.hash, bytes: bytes.to_vec(), synced_by: 0 };
                self.held.entry(hash).or_insert_with(held);
                tip = Tip { position: tip.position.next(), hash };
            }
        }
        assert!(tip == last, "the chain is wrong at or before {}", last.position);
        Some(())
    }
}

/// Asserts that what a replica calls synced would survive the worst power cut, now.
pub fn expect_on_disk(id: LogId, claimed: Tip, disk: &SimDisk) {
    let position = claimed.position;
    let found = LogReader::open(Arc::new(disk.copy_synced(0))).and_then(|survivor| match survivor
        .floor()
        .map(|floor| floor.tip())
    {
        Some(floor) if floor.position > position => Ok(claimed),
        Some(floor) if floor.position == position => Ok(floor),
        _ => survivor.entries(position.previous(), position).map(|stretch| stretch.after),
    });
    assert!(
        found.as_ref().is_ok_and(|&found| found == claimed),
        "{id} calls entry {position} synced, but a power cut would leave {found:?}"
    );
}
