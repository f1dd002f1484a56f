//! Mangled runs, dictionaries and manifests.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::{Disk, SimDisk};
use daybook_format::Time;
use daybook_fuzz::{mangle, mangle_file, with_seeds};
use daybook_store::{Options, Progress, Result, Store, StoreError};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Node, check_all, check_some};
use crate::model::Model;

/// A folder with several runs, some of them still to be merged.
fn filled(seed: u64) -> (SimDisk, Model) {
    let (mut node, mut model) = (Node::new(seed), Model::new(seed));
    model.append_random(200);
    node.catch_up(&mut model).unwrap();
    (node.disk.copy(0), model)
}

/// Reads, merges and reads again. A wrong answer panics.
fn exercise(disk: SimDisk, model: &mut Model) -> Result<()> {
    let store = Store::open(Arc::new(disk), Options::tiny())?;
    let reads: Vec<_> = (0..3).map(|_| check_some(&store.view(), model)).collect();
    while store.merge_step(Time(0) + Duration::from_secs(3600))? == Progress::Worked {}
    check_all(&store.view(), model)?;
    reads.into_iter().collect()
}

#[test]
fn a_mangled_file_is_named_and_never_gives_a_wrong_row() {
    let mut refused = 0;
    for (disk, mut model) in (0..4).map(filled) {
        with_seeds(250, |random| {
            let disk = disk.copy(0);
            let name = mangle_file(random, &disk);
            model.random = random.clone();
            match exercise(disk, &mut model) {
                Ok(()) => assert_ne!(name, "manifest"),
                Err(StoreError::Damaged { file, .. }) if file == name => refused += 1,
                Err(other) => panic!("{name}: {other}"),
            }
        });
    }
    assert!(refused > 0);
}

/// Such a manifest may describe other rows, so only the decoder is tried.
#[test]
fn a_mangled_manifest_under_a_new_checksum_opens_or_is_refused() {
    let (disk, _) = filled(0);
    let sound = disk.read("manifest").unwrap().unwrap();
    with_seeds(3000, |random| {
        let (disk, mut bytes) = (disk.copy(0), mangle(random, &sound[..sound.len() - 8]));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        disk.replace("manifest", &bytes).unwrap();
        if let Err(error) = Store::open(Arc::new(disk), Options::tiny()) {
            assert!(matches!(error, StoreError::Damaged { .. } | StoreError::NewerFormat { .. }));
        }
    });
}
