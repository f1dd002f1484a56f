//! Adding to a backup, reading it, and restoring it.

use std::fs;
use std::sync::Arc;

use daybook_archive::ArchiveError::{self, Damaged, Empty, NoKey, Occupied, Outside};
use daybook_archive::{Keyring, Log, PART_BYTES};
use daybook_backup::BackupError::{self, Archive};
use daybook_disk::RealDisk;
use daybook_evidence::LogCopy;
use daybook_format::{ClusterId, Position};
use daybook_log::LogReader;
use daybook_proof::{Entries, Walk};

use crate::made::{CLUSTER, MadeLog, Site, TODAY};

#[test]
fn a_second_run_adds_only_what_is_new() {
    let (site, _) = Site::filled();
    let (before, log) = (site.contents(), site.log(73));
    let added = site.back_up(&log).unwrap();
    assert_eq!((added.after.get(), added.tip), (50, log.tips[73]));
    let after = site.contents();
    assert_eq!((&after[1..6], after.len()), (&before[1..], 9));
    assert_eq!(site.back_up(&log).unwrap().file_bytes, 0);
    assert_eq!(site.contents(), after);
}

#[test]
fn every_range_reads_back() {
    let (site, log) = Site::filled();
    let backup = site.checked().unwrap();
    for (after, last) in (0..=50).flat_map(|after| (after + 1..=50).map(move |last| (after, last)))
    {
        let mut walk = Walk::from_position(&backup, Position::new(after));
        while walk.next(Position::new(last)).unwrap().is_some() {}
        assert_eq!(walk.tip(), log.tips[last as usize]);
    }
    for (position, &tip) in (0..).map(Position::new).zip(&log.tips) {
        assert_eq!(backup.read(position, position).unwrap().after, tip);
    }
    assert!(backup.read(Position::new(50), Position::new(51)).is_err());
}

#[test]
fn entries_larger_than_a_stretch_are_compressed_and_restored() {
    let site = Site::new();
    let log = MadeLog::new(CLUSTER, site.seed, &"long".repeat(300_000), 7);
    assert!(site.back_up_with(&log, PART_BYTES, TODAY, |_| {}).unwrap().file_bytes < 10_000);
    assert_eq!(site.restore("new", Some(4)).unwrap().tip, log.tips[4]);
}

#[test]
fn an_interrupted_run_leaves_a_good_backup_that_the_next_completes() {
    let site = Site::new();
    let log = site.log(50);
    for dies_after in [3, 17, 35] {
        log.dies_after.set(dies_after);
        assert!(matches!(site.back_up(&log), Err(Archive(ArchiveError::Log(_)))));
        // What a kill leaves of the write in progress.
        fs::write(site.file(&(crate::made::part(dies_after / 10 * 10 + 1) + "#1")), "hal").unwrap();
        match site.checked() {
            Ok(backup) => assert_eq!(backup.last().get(), dies_after / 10 * 10),
            Err(error) => assert!(dies_after < 10 && matches!(error, Archive(Empty(_)))),
        }
    }
    log.dies_after.set(50);
    site.back_up(&log).unwrap();
    assert_eq!(site.restore("new", None).unwrap().tip, log.tips[50]);
}

#[test]
fn runs_at_once_with_different_ends_and_part_sizes_make_one_backup() {
    for _ in 0..5 {
        let site = &Site::new();
        std::thread::scope(|scope| {
            for writer in 1..=4 {
                scope.spawn(move || {
                    let log = site.log(200);
                    log.commit.set(200 - 3 * writer);
                    match site.back_up_with(&log, 70 * writer as usize, TODAY, |_| {}) {
                        Ok(added) => assert!(added.tip.position.get() >= log.commit.get()),
                        // Only a made-up cluster's commit point stays behind another writer's.
                        Err(BackupError::ClusterBehind { .. }) if writer > 1 => {}
                        Err(error) => panic!("{error}"),
                    }
                });
            }
        });
        assert_eq!(site.checked().unwrap().last().get(), 197);
    }
}

#[test]
fn a_run_that_writes_the_head_leaves_it_at_a_later_runs_end() {
    let site = Site::new();
    let overtake = |_: &_| {
        let head = fs::read(site.file("head")).unwrap();
        site.back_up(&site.log(30)).unwrap();
        // What the first run read before it stalled.
        fs::write(site.file("head"), head).unwrap();
    };
    site.back_up_with(&site.log(10), PART_BYTES, TODAY, overtake).unwrap();
    fs::remove_file(site.file(&crate::made::part(21))).unwrap();
    assert!(matches!(site.checked().map(drop), Err(Archive(Damaged { .. }))));
}

#[test]
fn another_cluster_or_history_is_refused_and_changes_nothing() {
    let (site, _) = Site::filled();
    let before = site.contents();
    let refusal = |cluster, seed, reason, length| {
        site.back_up(&MadeLog::new(cluster, seed, reason, length)).unwrap_err()
    };
    let other = ClusterId([2; 16]);
    assert!(matches!(
        refusal(other, site.seed, "a", 60),
        Archive(ArchiveError::OtherCluster { .. })
    ));
    assert!(matches!(refusal(CLUSTER, site.seed, "b", 60), Archive(ArchiveError::OtherHistory(_))));
    assert!(matches!(refusal(CLUSTER, site.seed, "b", 50), Archive(ArchiveError::OtherHistory(_))));
    assert!(matches!(refusal(CLUSTER, site.seed, "a", 40), BackupError::ClusterBehind { .. }));
    assert!(matches!(refusal(CLUSTER, [9; 32], "a", 60), Archive(ArchiveError::OtherKeys { .. })));

    let mut altered = site.log(60);
    *altered.entries[52].last_mut().unwrap() = b'b';
    assert!(matches!(site.back_up(&altered), Err(Archive(ArchiveError::Log(_)))));
    assert_eq!(site.contents(), before);
}

#[test]
fn a_folder_with_other_files_is_refused() {
    let site = Site::new();
    site.place();
    fs::write(site.file("notes.txt"), "mine").unwrap();
    assert!(matches!(site.back_up(&site.log(5)), Err(Archive(Occupied { .. }))));
    assert_eq!(site.contents().len(), 1);
}

#[test]
fn any_position_restores_to_the_same_log_on_every_replica() {
    let (site, log) = Site::filled();
    for position in [1, 10, 11, 37, 50] {
        let name = format!("new{position}");
        let restored = site.restore(&name, Some(position)).unwrap();
        assert_ne!(restored.config.cluster, CLUSTER);
        let tips = ["log1", "log2", "log3"].map(|replica| {
            let disk = RealDisk::read_only(site.new_home(&name).folder().join(replica)).unwrap();
            let (reader, at) = (LogReader::open(Arc::new(disk)).unwrap(), Position::new(position));
            assert_eq!(reader.entries(at, at).unwrap().after, log.tips[position as usize]);
            reader.verify().unwrap()
        });
        assert_eq!((tips, tips[0].position.get()), ([tips[0]; 3], position + 1));
    }
    for outside in [0, 51] {
        assert!(matches!(site.restore("none", Some(outside)), Err(Archive(Outside { .. }))));
    }
    for occupied in ["new1", "old"] {
        assert!(site.restore(occupied, None).unwrap_err().to_string().contains("already exists"));
    }
}

#[test]
fn entries_are_encrypted_and_their_files_can_be_checked_without_the_key() {
    let site = Site::new();
    // Too short and too random for compression to hide it.
    let log = MadeLog::new(CLUSTER, site.seed, "Zq8#warfarin", 1);
    site.back_up(&log).unwrap();
    let has_it = |bytes: &[u8]| bytes.windows(8).any(|it| it == b"warfarin");
    assert!(has_it(&log.entries[0]) && !site.contents().iter().any(|(_, bytes)| has_it(bytes)));
    for keys in [Keyring::default(), Keyring::generate()] {
        let shut = site.opened(keys).unwrap();
        shut.check_unopened(Some(log.keys())).unwrap();
        assert!(!shut.is_open().unwrap() && matches!(shut.check(), Err(NoKey { .. })));
    }
    let rotated = Keyring::generate().and(Keyring::of_backups(site.seed));
    site.opened(Keyring::parse(&rotated.expose()).unwrap()).unwrap().check().unwrap();
}
