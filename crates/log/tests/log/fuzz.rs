//! Mangled segments, votes and markers. The projection's tests mangle messages.

use std::sync::Arc;

use daybook_format::Tip;
use daybook_fuzz::{mangle_file, with_seeds};
use daybook_log::{LogError, LogReader};
use rand::Rng;

use crate::cluster::Cluster;

#[test]
fn a_mangled_folder_gives_only_true_entries() {
    let mut cluster = Cluster::running(1, 1);
    cluster.write(200);
    cluster.is_writing = false;
    cluster.run(1000);
    let mut refused = 0;
    with_seeds(3000, |random| {
        let disk = cluster.machines[0].disk.copy(0);
        let name = mangle_file(random, &disk);
        let read = || {
            let (reader, mut tip) = (LogReader::open(Arc::new(disk))?, Tip::ORIGIN);
            let (verdict, last) = (reader.verify(), reader.last().position);
            while tip.position < last {
                tip = reader.entries(tip.position, last)?.entries.chain(tip).unwrap();
                cluster.history.assert_committed(tip);
            }
            verdict
        };
        match read() {
            // A cut end looks like a write that a power cut tore.
            Ok(tip) => assert!(tip == cluster.history.tip() || name.ends_with(".open"), "{name}"),
            Err(LogError::Damaged { .. }) => refused += 1,
            Err(other) => panic!("{name}: {other}"),
        }
    });
    assert!(refused > 0);
}

#[test]
fn a_replica_that_restarts_on_a_mangled_file_is_repaired() {
    with_seeds(60, |random| {
        let mut cluster = Cluster::running(3, random.random());
        cluster.write(60);
        let victim = random.random_range(0..3);
        cluster.kill(victim);
        let machine = &cluster.machines[victim];
        let disk = if random.random_ratio(1, 5) { &machine.marker } else { &machine.disk };
        mangle_file(random, disk);
        cluster.heal_and_check();
    });
}
