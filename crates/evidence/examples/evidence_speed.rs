//! What the tree and the standing comparison cost, measured on a stopped cluster's folders.
//!
//! `cargo run --release -p daybook-evidence --example evidence_speed -- D/log1 D/proj1`

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use daybook_disk::{Disk, RealDisk};
use daybook_evidence::compare::{Place, Slice};
use daybook_evidence::{LogCopy, LogFolder};
use daybook_format::Position;
use daybook_proof::Tree;
use daybook_store::{Options, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const PROOFS: u32 = 2000;

fn main() -> Result {
    let [log, projection] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("give a log replica's folder and a projection's".into());
    };
    let log = LogFolder::open(Arc::new(RealDisk::read_only(log)?))?.ok_or("that is not a log")?;
    tree(&log, "leaves from the log", |tree| tree)?;
    tree(&log, "leaves stored", Tree::keeping_leaves)?;
    slices(&Store::open(Arc::new(RealDisk::read_only(projection)?), Options::default())?)
}

fn tree(log: &LogFolder, name: &str, choose: fn(Tree) -> Tree) -> Result {
    let scratch = tempfile::tempdir()?;
    let (disk, size) = (Arc::new(RealDisk::new(scratch.path())?), log.last());
    let (mut tree, started) = (choose(Tree::open(disk.clone())), Instant::now());
    while tree.size() < size {
        tree.grow(log, size)?;
    }
    let growing = started.elapsed().as_nanos() / u128::from(size.get());
    tree.save()?;
    let bytes: Result<u64> = disk.list()?.iter().map(|name| Ok(disk.open(name)?.size()?)).sum();

    let (mut rng, started) = (ChaCha8Rng::seed_from_u64(1), Instant::now());
    for _ in 0..PROOFS {
        let size = rng.random_range(1..=size.get());
        tree.inclusion_proof(log, Position::new(rng.random_range(1..=size)), Position::new(size))?;
    }
    let (proof, bytes) = (started.elapsed() / PROOFS, bytes? as f64 / size.get() as f64);
    println!("{name}: {size} entries, {growing} ns and {bytes:.3} bytes each, {proof:?} a proof");
    Ok(())
}

fn slices(store: &Store) -> Result {
    let (view, started) = (store.view(), Instant::now());
    let (position, horizon) = (view.tip().position, view.horizon());
    let (mut next, mut items, mut slices) = (Some(Place::before(Vec::new())), 0, 0);
    while let Some(after) = next {
        let summary = Slice { position, horizon, is_recent: false, after }.summary(&view)?;
        (next, items, slices) = (summary.end, items + summary.items, slices + 1);
    }
    let each = started.elapsed().as_nanos() / u128::from(items.max(1));
    println!("comparison: {items} items in {slices} slices, {each} ns each");

    let (mut whole, started) = (view.digest(position, horizon)?, Instant::now());
    while whole.step()?.is_none() {}
    println!(
        "one digest of it all: {} ns each",
        started.elapsed().as_nanos() / u128::from(items.max(1))
    );
    Ok(())
}
