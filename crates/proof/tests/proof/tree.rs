use std::sync::Arc;

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use ct_merkle::{ConsistencyProof, InclusionProof, RootHash};
use daybook_disk::{Disk, SimDisk};
use daybook_format::protocol::Stretch;
use daybook_format::{Hash, Position, Tip};
use daybook_proof::{Entries, EntriesError, Frontier, Tree, TreeError, TreeFiles};
use sha2_for_ct::Sha256;

use crate::made_log::MadeLog;

const fn at(position: u64) -> Position {
    Position::new(position)
}

fn grown(size: u64, entry_bytes: usize) -> (MadeLog, Tree, Arc<SimDisk>) {
    let (log, disk) = (MadeLog::new(size, entry_bytes, 0), Arc::new(SimDisk::new(1)));
    let mut tree = Tree::open(disk.clone());
    log.fill(&mut tree, size);
    tree.save().unwrap();
    (log, tree, disk)
}

fn bytes(proof: Vec<Hash>) -> Vec<u8> {
    proof.into_iter().flat_map(|hash| hash.0).collect()
}

fn root(tree: &mut Tree, log: &MadeLog, size: u64) -> RootHash<Sha256> {
    RootHash::new(tree.root(log, at(size)).unwrap().0.into(), size)
}

/// The other implementation accepts both proofs for this pair.
fn check_pair(tree: &mut Tree, log: &MadeLog, small: u64, size: u64) {
    let (old, new) = (root(tree, log, small), root(tree, log, size));
    let inclusion = bytes(tree.inclusion_proof(log, at(small), at(size)).unwrap());
    new.verify_inclusion(&log.entry(at(small)), small - 1, &InclusionProof::from_bytes(inclusion))
        .unwrap_or_else(|error| panic!("inclusion of {small} in {size}: {error}"));
    let consistency = bytes(tree.consistency_proof(log, at(small), at(size)).unwrap());
    new.verify_consistency(&old, &ConsistencyProof::try_from_bytes(consistency).unwrap())
        .unwrap_or_else(|error| panic!("consistency of {small} with {size}: {error}"));
}

#[test]
fn every_pair_of_sizes_up_to_70_gives_the_other_implementations_bytes() {
    // The small trees are read from the edge in one, and from the log in the other.
    for length in [70, 1000] {
        let (log, mut tree, _) = grown(length, 20);
        let mut theirs = MemoryBackedTree::<Sha256, Vec<u8>>::new();
        assert_eq!(root(&mut tree, &log, 0), theirs.root());
        for size in 1..=70 {
            theirs.push(log.entry(at(size)));
            assert_eq!(root(&mut tree, &log, size), theirs.root());
            for small in 1..=size {
                check_pair(&mut tree, &log, small, size);
                let inclusion = bytes(tree.inclusion_proof(&log, at(small), at(size)).unwrap());
                assert_eq!(inclusion, theirs.prove_inclusion(small as usize - 1).as_bytes());
                let consistency = bytes(tree.consistency_proof(&log, at(small), at(size)).unwrap());
                assert_eq!(
                    consistency,
                    theirs.prove_consistency((size - small) as usize).as_bytes()
                );
            }
        }
    }
}

struct Trimmed<'a>(&'a MadeLog, Position);

impl Entries for Trimmed<'_> {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        assert!(after >= self.1 || last.since(after) <= 256, "{after} to {last} is read in bulk");
        self.0.read(after, last)
    }

    fn floor(&self) -> Position {
        self.1
    }

    fn edge(&self, size: Position) -> Result<(Tip, Frontier), EntriesError> {
        assert!(size <= self.1, "{size} is not archived");
        let mut edge = Frontier::default();
        (1..=size.get()).for_each(|it| edge.push(Hash::leaf(&self.0.entry(at(it))), |_, _| {}));
        Ok((self.0.read(size, size)?.after, edge))
    }
}

#[test]
fn a_tree_that_starts_at_a_floor_gives_the_same_proofs_without_hashing_what_is_below() {
    const SIZE: Position = at(200_000);
    let (log, mut whole, _) = grown(SIZE.get(), 8);
    for floor in [1, 65_535, 65_536, 140_000, 200_000] {
        let (trimmed, mut tree) = (Trimmed(&log, at(floor)), Tree::open(Arc::new(SimDisk::new(1))));
        while tree.size() < SIZE {
            tree.grow(&trimmed, SIZE).unwrap();
        }
        tree.save().unwrap();
        for old in [1, 257, 65_536, 65_537, 139_999, 199_999].map(at) {
            tree.scrub(&trimmed).unwrap();
            let proofs = |tree: &mut Tree, log: &dyn Entries| {
                [tree.inclusion_proof(log, old, SIZE), tree.consistency_proof(log, old, SIZE)]
                    .map(Result::unwrap)
            };
            assert_eq!(proofs(&mut tree, &trimmed), proofs(&mut whole, &log));
        }
        assert_eq!(tree.mended(), 0);
    }
}

/// Long enough to fill a tile of level 2.
#[test]
fn a_log_of_17_million_proves_in_a_few_reads_and_survives_damage_at_each_level() {
    const SIZE: u64 = (1 << 24) + 200_003;
    let (log, _, disk) = grown(SIZE, 8);
    assert!(disk.used_bytes() < SIZE / 7);
    let mut tree = Tree::open(disk.clone());
    let edges = [1, 1 << 8, 1 << 16, 3 << 16, 1 << 24].into_iter().flat_map(|n| [n - 1, n, n + 1]);
    let sizes: Vec<u64> = edges.skip(1).chain([77_777, 5_000_001, 12_345_678, SIZE]).collect();
    for (&small, &size) in sizes.iter().flat_map(|a| sizes.iter().map(move |b| (a, b))) {
        if small <= size {
            check_pair(&mut tree, &log, small, size);
        }
    }

    let before = (disk.reads(), log.reads.get());
    tree.inclusion_proof(&log, at(77_777), at(12_345_678)).unwrap();
    assert_eq!((disk.reads() - before.0, log.reads.get() - before.1), (3, 2));

    for (file, mended) in [("tree-1", 1), ("tree-2", 2)] {
        assert!(disk.flip_bit(file, 100, 0));
        check_pair(&mut tree, &log, 900, SIZE);
        tree.save().unwrap();
        assert_eq!(tree.mended(), mended);
    }
    // Two levels at once cannot be mended from below, so it starts again and signs nothing false.
    assert!(disk.flip_bit("tree-1", 100, 0) && disk.flip_bit("tree-2", 100, 0));
    assert!(matches!(tree.root(&log, at(900)), Err(TreeError::Lost(_))));
    assert_eq!(tree.size(), Position::ORIGIN);
}

#[test]
fn questions_outside_the_tree_are_refused() {
    let (log, mut tree, _) = grown(10, 8);
    assert!(matches!(tree.root(&log, at(11)), Err(TreeError::Behind { .. })));
    for (small, size) in [(0, 5), (6, 5), (0, 0)] {
        let inclusion = tree.inclusion_proof(&log, at(small), at(size));
        assert!(matches!(inclusion, Err(TreeError::Outside { .. })));
        let consistency = tree.consistency_proof(&log, at(small), at(size));
        assert!(matches!(consistency, Err(TreeError::Outside { .. })));
    }
    assert!(matches!(tree.grow(&log, at(11)), Err(TreeError::Log(_))));
    assert_eq!(tree.size(), at(10));
}

#[test]
fn a_power_cut_at_any_step_of_a_save_leaves_a_tree_that_needs_no_mending() {
    const SIZE: u64 = 140_000;
    let log = MadeLog::new(SIZE, 8, 0);
    let saved = Arc::new(SimDisk::new(1));
    let mut tree = Tree::open(saved.clone());
    log.fill(&mut tree, 130_000);
    tree.save().unwrap();
    for steps in 0.. {
        let disk = Arc::new(saved.copy(steps));
        let mut tree = Tree::open(disk.clone());
        log.fill(&mut tree, SIZE);
        disk.crash_after(steps);
        let finished = tree.save().is_ok();
        disk.lose_power();

        let mut tree = Tree::open(disk);
        assert!(tree.size() == at(SIZE) || (!finished && tree.size() == at(130_000)));
        log.fill(&mut tree, SIZE);
        check_pair(&mut tree, &log, 70_000, SIZE);
        assert_eq!(tree.mended(), 0);
        if finished {
            return assert!(steps > 3);
        }
    }
}

#[test]
fn the_scrub_mends_a_lost_file_and_a_damaged_head_starts_it_again() {
    let (log, _, disk) = grown(140_000, 8);
    let sound = disk.read("tree-1").unwrap();
    disk.remove("tree-1").unwrap();
    let mut tree = Tree::open(disk.clone());
    (0..2).for_each(|_| tree.scrub(&log).unwrap());
    tree.save().unwrap();
    assert_eq!(disk.read("tree-1").unwrap(), sound);

    assert!(disk.flip_bit(TreeFiles::HEAD, 60, 3));
    assert_eq!(Tree::open(disk).size(), Position::ORIGIN);
}

#[test]
fn a_saved_tree_is_not_used_until_the_log_has_shown_its_tip() {
    let (_, _, disk) = grown(300, 20);
    let mut tree = Tree::open(disk);
    assert!(matches!(tree.root(&MadeLog::new(299, 20, 0), at(256)), Err(TreeError::Log(_))));

    let other = MadeLog::new(400, 20, 1);
    assert!(matches!(tree.root(&other, at(256)), Err(TreeError::OtherLog(_))));
    other.fill(&mut tree, 400);
    check_pair(&mut tree, &other, 256, 400);
}

#[test]
fn a_proof_among_large_entries_does_not_read_them() {
    let (log, mut tree, _) = grown(300, 40_000);
    let reads = log.reads.get();
    check_pair(&mut tree, &log, 100, 300);
    assert_eq!(log.reads.get(), reads);
}
