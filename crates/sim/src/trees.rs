//! The replicas' Merkle trees: hashes that go wrong under good checksums, and auditors who ask
//! for evidence.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::{Disk, SimDisk};
use daybook_format::protocol::{Answer, Claim, FromLog, Stretch, ToLog};
use daybook_format::{ClusterId, Position, Tip};
use daybook_log::{Effect, Input, Replica};
use daybook_proof::{
    Checkpoint, Entries, EntriesError, Frontier, Keeper, Name, NoteKey, TileId, TreeFiles,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::archives::TrimNode;
use crate::profile::pick;
use crate::workload::{Outcome, Receipt};
use crate::world::World;

/// Ticks between a tree's steps, between its saves, and on average between faults in its hashes.
const GROW_EVERY: u32 = 8;
const SAVE_EVERY: u32 = 100;
const SPOIL_EVERY: u32 = 400;
const HEALED_LIMIT: Duration = Duration::from_secs(10);
/// A tree needs a leaf for every position from 1.
const HAS_TREES: bool = Position::ORIGIN.get() == 0;

/// One machine's tree. Its files have a disk of their own, which is never swapped, so that a tree
/// also meets a log that is older than itself.
pub struct TreeNode {
    disk: SimDisk,
    keeper: Option<Keeper>,
    rng: ChaCha8Rng,
    was_damaged: bool,
}

/// Committed entries, by the rule that a replica has for any client.
pub struct OwnLog<'a>(pub &'a Replica, pub &'a Option<TrimNode>);

impl Entries for OwnLog<'_> {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let may = self.0.status().confirmed && last <= self.0.commit().position;
        let stretch = may.then(|| self.0.entries(after, last).ok()).flatten();
        stretch.ok_or_else(|| EntriesError::Unreadable(format!("entry {last} cannot be read")))
    }

    fn floor(&self) -> Position {
        self.0.floor().map_or(Position::ORIGIN, |floor| floor.tip().position)
    }

    fn edge(&self, size: Position) -> Result<(Tip, Frontier), EntriesError> {
        let (node, floor) = self.1.as_ref().zip(self.0.floor()).expect("it has a floor");
        node.shelves.edge(floor.tip(), size).map_err(EntriesError::Unreadable)
    }
}

impl TreeNode {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { disk: SimDisk::new(seed), keeper: None, rng, was_damaged: false }
    }

    pub fn stop(&mut self, power_lost: bool) {
        self.keeper = None;
        if power_lost { self.disk.lose_power() } else { self.disk.restart() }
    }

    pub fn spared(&self) -> Position {
        self.keeper.as_ref().map_or(Position::ORIGIN, Keeper::spared)
    }

    fn keeper(&mut self, replicas: u8) -> &mut Keeper {
        self.keeper.get_or_insert_with(|| {
            let key = NoteKey::new(Name::of_log(ClusterId([0; 16])), [7; 32]);
            Keeper::open(Arc::new(self.disk.clone()), key, replicas.into())
        })
    }

    /// Changes one hash of a saved head, gives that a good checksum, and has it loaded. Two trees
    /// that went wrong in the same way would agree, so the change is eight random bytes.
    fn spoil_a_hash(&mut self) -> bool {
        let disk = Arc::new(self.disk.clone());
        let files = [TreeFiles::new(disk.clone()), TreeFiles::of_twin(disk)];
        let files = &files[usize::from(self.rng.random_bool(0.3))];
        let (Ok(Some((tip, edge))), name) = (files.head(), files.head_name()) else { return false };
        let tiles = (0..3).filter_map(|level| edge.tile(TileId::open_at(level, tip.position)));
        let hashes: Vec<_> = tiles.flat_map(|tile| tile.to_vec()).chain([tip.hash]).collect();
        let victim = pick(&mut self.rng, &hashes);
        let mut head = self.disk.read(&name).ok().flatten().expect("it has just been read");
        let at = head.windows(32).position(|bytes| bytes == victim.0).expect("it is in the head");
        head[at..at + 8].copy_from_slice(&self.rng.random::<[u8; 8]>());
        let (content, checksum) = head.split_last_chunk_mut().expect("a head has a checksum");
        *checksum = xxh3_64(content).to_le_bytes();
        self.disk.replace(&name, &head).expect("this disk does not fail");
        (self.keeper, self.was_damaged) = (None, true);
        true
    }
}

impl World {
    pub(crate) fn tick_tree(&mut self, index: usize) {
        let (log, replicas) = (&mut self.logs[index], self.profile.logs);
        let (Some(replica), tree) = (log.replica.as_ref().filter(|_| HAS_TREES), &mut log.tree)
        else {
            return;
        };
        let settled = replica.commit().position.min(replica.durable().position);
        if tree.rng.random_ratio(1, GROW_EVERY) {
            _ = tree.keeper(replicas).grow(&OwnLog(replica, &log.trim), settled);
        }
        let spoils = !self.profile.faults.is_empty() && tree.rng.random_ratio(1, SPOIL_EVERY);
        if spoils || tree.rng.random_ratio(1, SAVE_EVERY) {
            tree.keeper(replicas).save(settled).expect("this disk does not fail");
        }
        let is_accused = tree.keeper(replicas).status().wrong_size.is_some();
        assert!(tree.was_damaged || !is_accused, "{}'s tree is sound, yet called wrong", log.id);
        if spoils && tree.spoil_a_hash() {
            *self.tally.faults.entry("wrong-tree-hash").or_default() += 1;
        }
    }

    /// The tree's reply, if this is a question for the tree.
    pub(crate) fn ask_tree(&mut self, index: usize, input: &Input) -> Option<Effect> {
        let Input::Client { from, message: ToLog::Query { ask, query } } = input else {
            return None;
        };
        let log = &mut self.logs[index];
        let replica = log.replica.as_ref().filter(|_| query.is_for_tree())?;
        let answer = log.tree.keeper(self.profile.logs).answer(&OwnLog(replica, &log.trim), query);
        let mut answer = answer.unwrap_or(Answer::Unavailable);
        match &mut answer {
            Answer::Checkpoint(note) => {
                let Checkpoint { size, root, .. } = Checkpoint::unchecked(note).expect("a note");
                let is_true = root == self.checker.borrow().tree.root(size);
                assert!(is_true, "{} signed a false root at size {size}", log.id);
            }
            Answer::Proof { hashes, .. } if log.tree.was_damaged => {
                let spoiled = hashes.first_mut().filter(|_| log.tree.rng.random_bool(0.3));
                spoiled.into_iter().for_each(|hash| hash.0[0] ^= 1);
            }
            _ => {}
        }
        Some(Effect::SendClient { to: *from, message: FromLog::Answer { ask: *ask, answer } })
    }

    pub(crate) fn ask_for_random_evidence(&mut self, index: usize) {
        if !HAS_TREES {
            return;
        }
        let commit = self.checker.borrow().commit().get().max(1);
        let size = if self.rng.random() { commit } else { self.rng.random_range(1..=commit) };
        let inner = Position::new(self.rng.random_range(1..=size));
        let claims = [Claim::Checkpoint, Claim::Inclusion(inner), Claim::Consistency(inner)];
        let claim = pick(&mut self.rng, &claims);
        self.ask_for_evidence(index, Position::new(size), claim, self.profile.wait_limit);
    }

    /// Whatever has happened to the trees, a healed cluster signs again.
    pub(crate) fn check_signs(&mut self, index: usize) {
        if !HAS_TREES {
            return;
        }
        let size = self.checker.borrow().commit();
        let receipt = self.ask_for_evidence(index, size, Claim::Checkpoint, HEALED_LIMIT);
        self.run_until(HEALED_LIMIT * 2, |_| receipt.outcome().is_some());
        let is_signed = receipt.outcome() == Some(Outcome::Answered(None));
        assert!(is_signed, "no checkpoint of size {size} is signed after healing");
    }

    fn ask_for_evidence(
        &mut self,
        index: usize,
        size: Position,
        claim: Claim,
        limit: Duration,
    ) -> Receipt {
        let (checker, receipt) = (self.checker.clone(), Receipt::default());
        let own = receipt.clone();
        self.spawn(index, |projection, around| async move {
            let stopwatch = around.stopwatch();
            let evidence = projection.prove(size, claim, limit).await;
            stopwatch.expect_at_most(limit);
            let checker = &mut *checker.borrow_mut();
            let outcome = match evidence {
                Ok(evidence) => {
                    let is_true = checker.tree.has(size, claim, &evidence);
                    assert!(is_true, "false evidence left for {claim:?} at size {size}");
                    Outcome::Answered(None)
                }
                Err(refusal) => Outcome::refused(&projection, &refusal, checker),
            };
            own.settle(outcome, checker);
        });
        receipt
    }
}
