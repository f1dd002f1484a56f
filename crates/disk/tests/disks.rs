//! The simulated disk agrees with a real one, and forgets what a real one may.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use daybook_disk::{Disk, RealDisk, SimDisk};

#[test]
fn both_disks_keep_the_trait_s_contract() {
    let folder = tempfile::tempdir().unwrap();
    let disks: [&dyn Disk; 2] = [&RealDisk::new(folder.path()).unwrap(), &SimDisk::new(1)];
    for disk in disks {
        let old = disk.create("a").unwrap();
        old.write_at(2, b"xy").unwrap();
        assert_eq!(disk.read("a").unwrap().unwrap(), b"\0\0xy");
        assert_eq!(old.read_at(3, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        disk.create("a").unwrap();
        assert_eq!(old.size().unwrap(), 4);
        disk.rename("a", "b").unwrap();
        assert_eq!(disk.list().unwrap(), ["b"]);
        assert_eq!(disk.open("a").unwrap_err().kind(), ErrorKind::NotFound);
    }
}

#[test]
fn a_folder_has_one_lock_holder() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| RealDisk::new(folder.path()).unwrap());
    first.lock().unwrap();
    assert_eq!(second.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn replace_leaves_old_or_new_at_every_crash_point() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let disk = SimDisk::new(seed);
        disk.replace("state", b"old").unwrap();
        disk.crash_after(seed % 6);
        let finished = disk.replace("state", b"new").is_ok();
        disk.lose_power();
        let contents = disk.read("state").unwrap().unwrap();
        assert!(contents == b"new" || (contents == b"old" && !finished));
        seen.insert(contents);
    }
    assert_eq!(seen.len(), 2);
}

#[test]
fn a_retried_sync_does_not_bring_back_what_a_failed_one_dropped() {
    let lost = (0..50).filter(|&seed| {
        let disk = SimDisk::new(seed);
        let file = disk.create("log").unwrap();
        disk.sync().unwrap();
        file.write_at(0, &[7; 2048]).unwrap();
        disk.fail_next_sync();
        file.sync().unwrap_err();
        file.sync().unwrap();
        assert_eq!(disk.read("log").unwrap().unwrap(), [7; 2048]);
        disk.lose_power();
        disk.read("log").unwrap().unwrap() != [7; 2048]
    });
    assert!(lost.count() > 0);
}
