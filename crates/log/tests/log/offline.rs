//! Creating, restoring and verifying folders.

use std::sync::Arc;

use daybook_disk::{Disk, RealDisk, SimDisk};
use daybook_format::{Body, ClusterId, LogId, Now, Position, Tip};
use daybook_log::{Config, Genesis, LogBuilder, LogError, LogReader, Replica, Sizes, create};

use crate::cluster::{CLUSTER, Cluster, OTHER_CLUSTER};

const GENESIS: Genesis = Genesis { cluster: CLUSTER, replicas: 3, body: Body::EMPTY };

/// An idle replica's folder with some sealed segments, and its tip.
fn stopped_folder() -> (SimDisk, Tip) {
    let mut cluster = Cluster::running(1, 1);
    cluster.write(200);
    cluster.is_writing = false;
    cluster.run(1000);
    (cluster.machines[0].disk.copy(0), cluster.history.tip())
}

fn verify(disk: &SimDisk) -> Result<Tip, LogError> {
    LogReader::open(Arc::new(disk.clone()))?.verify()
}

#[test]
fn a_folder_is_created_once_and_for_one_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::new(folder.path()).unwrap());
    assert!(!LogReader::recognises(&*disk).unwrap());
    let tip = create(disk.clone(), GENESIS, Sizes::default()).unwrap();
    assert_eq!(LogReader::open(disk.clone()).unwrap().verify().unwrap(), tip);
    assert!(matches!(
        create(disk.clone(), GENESIS, Sizes::default()),
        Err(LogError::NotEmpty { .. })
    ));

    let config = Config::new(ClusterId([8; 16]), LogId(0), 3, 0, 0);
    let opened = Replica::open(config, disk, Arc::new(SimDisk::new(0)), Now::default());
    assert!(matches!(opened, Err(LogError::WrongCluster { .. })));
}

#[test]
fn a_restored_log_keeps_its_history_and_runs_as_a_new_cluster() {
    let old = LogReader::open(Arc::new(stopped_folder().0)).unwrap();
    let point = Position::new(150);
    let mut cluster = Cluster::quiet(3, 1, Sizes::tiny());
    cluster.id = OTHER_CLUSTER;
    cluster.history = Default::default();
    (0..3).for_each(|machine| cluster.cut_power(machine));
    for machine in 0..3 {
        let disk = SimDisk::new(0);
        let mut builder = LogBuilder::new(Arc::new(disk.clone()), Sizes::tiny()).unwrap();
        let mut after = Position::ORIGIN;
        while after < point {
            after = builder.append(&old.entries(after, point).unwrap().entries).unwrap().position;
        }
        assert_eq!(
            builder.finish(Genesis { cluster: OTHER_CLUSTER, ..GENESIS }).unwrap().position,
            point.next()
        );
        cluster.swap_disk(machine, disk);
    }
    cluster.clients.push(crate::client::Client::new(77));
    cluster.heal_and_check();
    cluster.history.assert_committed(old.entries(point, point).unwrap().after);
}

#[test]
fn no_flipped_bit_passes_verification_with_a_wrong_log() {
    let (disk, tip) = stopped_folder();
    let changes = disk.changes();
    assert_eq!((verify(&disk).unwrap(), disk.changes()), (tip, changes));
    for name in disk.list().unwrap() {
        for offset in (0..disk.open(&name).unwrap().size().unwrap()).step_by(13) {
            disk.flip_bit(&name, offset, offset as u8);
            match verify(&disk) {
                // Unused space, an empty frame, or one of the vote's two copies.
                Ok(verified) => assert!(verified == tip && !name.ends_with(".sealed")),
                Err(LogError::Damaged { file, .. }) => assert_eq!(file, name),
                Err(other) => panic!("{other}"),
            }
            disk.flip_bit(&name, offset, offset as u8);
        }
    }
}
