//! The simulated disk agrees with a real one, and forgets what a real one may.

use std::collections::BTreeSet;
use std::io::ErrorKind;
#[cfg(target_os = "linux")]
use std::{fs, thread, time::Duration, time::Instant};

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

/// Whether this process still holds a file of `folder` whose name began with `name`.
#[cfg(target_os = "linux")]
fn is_held(folder: &tempfile::TempDir, name: &str) -> bool {
    let start = folder.path().canonicalize().unwrap().join(name).display().to_string();
    let links = fs::read_dir("/proc/self/fd").unwrap().flatten();
    links
        .flat_map(|link| fs::read_link(link.path()))
        .any(|to| to.display().to_string().starts_with(&start))
}

#[cfg(target_os = "linux")]
#[test]
fn a_removed_file_is_freed_only_when_no_handle_or_other_name_is_left() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::new(folder.path()).unwrap();
    let contents: Vec<u8> = (0..5_000_000u32).map(|at| (at % 251) as u8).collect();
    for name in ["open", "linked", "unused"] {
        disk.create(name).unwrap().write_at(0, &contents).unwrap();
    }
    let await_freeing = |name| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while is_held(&folder, name) {
            assert!(Instant::now() < deadline, "{name} was never freed");
            thread::sleep(Duration::from_millis(5));
        }
    };
    let handle = disk.open("open").unwrap();
    fs::hard_link(folder.path().join("linked"), folder.path().join("copy")).unwrap();
    ["open", "linked", "unused"].into_iter().for_each(|name| disk.remove(name).unwrap());
    assert_eq!(disk.list().unwrap(), ["copy"]);

    // Files are taken in order, so the other two have had their turn.
    await_freeing("unused");
    let mut read = vec![0; contents.len()];
    handle.read_at(0, &mut read).unwrap();
    assert!(read == contents && disk.read("copy").unwrap().unwrap() == contents);
    drop(handle);
    await_freeing("open");
}

#[cfg(target_os = "linux")]
#[test]
fn only_a_read_that_misses_the_cache_announces_a_wait() {
    use std::os::fd::AsRawFd;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    static WAITS: AtomicU32 = AtomicU32::new(0);
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::new(folder.path()).unwrap().waiting_with(|call| {
        WAITS.fetch_add(1, Relaxed);
        call();
    });
    let file = disk.create("a").unwrap();
    file.write_at(0, &[7; 1 << 16]).unwrap();
    file.sync().unwrap();
    let waits_to_read = || {
        let (before, mut bytes) = (WAITS.load(Relaxed), [0; 1 << 16]);
        file.read_at(0, &mut bytes).unwrap();
        assert_eq!(bytes, [7; 1 << 16]);
        WAITS.load(Relaxed) - before
    };
    // A file system in memory refuses the first attempt, and has no cache to miss.
    let has_cache = waits_to_read() == 0;
    assert_eq!(waits_to_read(), 0);
    let other = fs::File::open(folder.path().join("a")).unwrap();
    // The attempt starts the read, and a quick disk can finish it in time.
    let missed = (0..100).any(|_| {
        // SAFETY: the descriptor is open, and no memory is passed.
        unsafe { libc::posix_fadvise(other.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        waits_to_read() == 1
    });
    assert_eq!(missed, has_cache);
    assert_eq!(file.read_at(1, &mut [0; 1 << 16]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}
