//! Files that are damaged, cut, lost, moved or forged.

use std::fs;
use std::time::{Duration, SystemTime};

use daybook_backup::{BackupError, Damage};
use daybook_format::{ClusterId, Position};
use daybook_fuzz::{mangle, with_seeds};
use daybook_proof::Walk;
use rand::seq::IndexedRandom;

use crate::made::{CLUSTER, MadeLog, Site, part};

/// After the mark and the checksum.
const CONTENT_START: usize = 23;

fn named<T>(outcome: Result<T, BackupError>) -> (String, Damage) {
    match outcome.map(drop) {
        Err(BackupError::Damaged { file, damage }) => (file, damage),
        Err(error @ BackupError::Headless { damage, .. }) => {
            assert!(error.to_string().contains("file head "), "{error}");
            ("head".into(), damage)
        }
        other => panic!("no file was named: {other:?}"),
    }
}

fn reseal(bytes: &mut [u8]) {
    if let Some((start, content)) = bytes.split_at_mut_checked(CONTENT_START) {
        let checksum = xxhash_rust::xxh3::xxh3_64(content).to_le_bytes();
        start[CONTENT_START - 8..].copy_from_slice(&checksum);
    }
}

#[test]
fn a_lost_or_cut_file_is_named_by_verify_restore_and_the_next_backup() {
    let (site, log) = Site::filled();
    for (path, bytes) in site.contents() {
        for (kept, damage) in [(None, Damage::Missing), (Some(bytes.len() - 1), Damage::Unreadable)]
        {
            kept.map_or_else(|| fs::remove_file(&path), |kept| fs::write(&path, &bytes[..kept]))
                .unwrap();
            let expected = (path.file_name().unwrap().to_str().unwrap().to_owned(), damage);
            assert_eq!(named(site.checked()), expected);
            assert_eq!(named(site.back_up(&log)), expected);
            assert_eq!(named(site.restore("new", None)), expected);
            assert!(!site.new_home("new").config_path().exists());
            fs::write(&path, &bytes).unwrap();
        }
    }
    assert_eq!(site.restore("new", None).unwrap().tip, log.tips[50]);
}

#[test]
fn what_comes_before_the_damage_still_restores() {
    let (site, log) = Site::filled();
    for first in [31, 41] {
        fs::write(site.file(&part(first)), "").unwrap();
    }
    assert_eq!(named(site.restore("new", Some(31))), (part(31), Damage::Unreadable));
    assert_eq!(site.restore("new", Some(30)).unwrap().tip, log.tips[30]);
}

#[test]
fn without_its_head_a_backup_restores_to_a_position_that_is_named() {
    let (site, log) = Site::filled();
    fs::write(site.file("head"), "").unwrap();
    for name in ["damaged", "missing"] {
        assert!(site.restore(name, None).unwrap_err().to_string().ends_with("--position 50"));
        assert_eq!(site.restore(name, Some(50)).unwrap().tip, log.tips[50]);
        _ = fs::remove_file(site.file("head"));
    }
}

#[test]
fn the_next_backup_names_an_older_part_with_a_flipped_bit() {
    let (site, _) = Site::filled();
    for first in [1, 11, 21, 31] {
        let (path, log) = (site.file(&part(first)), site.log(60));
        let sound = fs::read(&path).unwrap();
        let mut bytes = sound.clone();
        bytes[sound.len() / 2] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(named(site.back_up(&log)), (part(first), Damage::Unreadable));
        fs::write(&path, sound).unwrap();
    }
    assert_eq!(site.back_up(&site.log(1500)).unwrap().unchecked_bytes, 0);
    assert!(site.back_up(&site.log(1500)).unwrap().unchecked_bytes > 0);
}

#[test]
fn damage_past_the_sample_is_found_at_once_if_written_and_in_its_turn_if_silent() {
    let site = Site::new();
    let log = site.log(2600);
    log.commit.set(2500);
    site.back_up(&log).unwrap();
    let (path, damaged) = (site.file(&part(11)), (part(11), Damage::Unreadable));
    let sound = fs::read(&path).unwrap();
    let mut bytes = sound.clone();
    bytes[sound.len() / 2] ^= 1;
    fs::write(&path, bytes).unwrap();
    let date = |time| fs::File::open(&path).unwrap().set_modified(time).unwrap();
    date(SystemTime::now() + Duration::from_secs(3600));
    for _ in 0..5 {
        assert_eq!(named(site.back_up(&log)), damaged);
    }
    date(SystemTime::UNIX_EPOCH);
    for commit in [2550, 2600] {
        log.commit.set(commit);
        site.back_up(&log).unwrap();
    }
    for _ in 0..5 {
        assert_eq!(named(site.back_up(&log)), damaged);
    }
    fs::write(&path, sound).unwrap();
    fs::write(site.file("sampled"), "torn").unwrap();
    site.back_up(&log).unwrap();
    site.checked().unwrap();
}

#[test]
fn swapped_and_stray_parts_are_named() {
    let (site, _) = Site::filled();
    let rename = |from, to| fs::rename(site.file(&part(from)), site.file(&part(to))).unwrap();
    let swap = || [(11, 12), (21, 11), (12, 21)].map(|(from, to)| rename(from, to));
    swap();
    assert_eq!(named(site.checked()), (part(11), Damage::Misnamed(Position::new(21))));
    swap();
    fs::copy(site.file(&part(1)), site.file(&part(15))).unwrap();
    assert_eq!(named(site.checked()), (part(15), Damage::Stray));
}

#[test]
fn a_part_from_another_backup_is_named() {
    let (site, _) = Site::filled();
    let other = ClusterId([2; 16]);
    for (cluster, damage) in [(other, Damage::OtherCluster(other)), (CLUSTER, Damage::Unjoined)] {
        let elsewhere = Site::new();
        elsewhere.back_up(&MadeLog::new(cluster, site.seed, "b", 50)).unwrap();
        fs::copy(elsewhere.file(&part(21)), site.file(&part(21))).unwrap();
        assert_eq!(named(site.checked()), (part(21), damage));
    }
}

#[test]
fn a_whole_backup_that_was_made_with_other_keys_is_refused() {
    let site = Site::new();
    site.back_up(&MadeLog::new(CLUSTER, [9; 32], "b", 50)).unwrap();
    assert!(matches!(site.checked(), Err(BackupError::OtherKeys { .. })));
    assert!(matches!(site.restore("new", None), Err(BackupError::OtherKeys { .. })));
}

#[test]
fn a_newer_format_is_refused_by_its_version() {
    let (site, _) = Site::filled();
    let mut bytes = fs::read(site.file("head")).unwrap();
    bytes[CONTENT_START] = 3;
    reseal(&mut bytes);
    fs::write(site.file("head"), bytes).unwrap();
    assert!(matches!(site.checked(), Err(BackupError::UnknownVersion { version: 3, .. })));
}

#[test]
fn mangled_files_are_named_and_under_a_new_checksum_give_no_wrong_entry() {
    let (site, log) = Site::filled();
    let files = site.contents();
    with_seeds(1500, |random| {
        let (path, sound) = files.choose(random).unwrap();
        let mut bytes = mangle(random, sound);
        fs::write(path, &bytes).unwrap();
        assert_eq!(*named(site.checked()).0, *path.file_name().unwrap());

        reseal(&mut bytes);
        fs::write(path, &bytes).unwrap();
        if let Ok(backup) = site.checked() {
            let mut walk = Walk::new(&backup, log.tips[0]);
            while walk.next(Position::new(50)).unwrap().is_some() {}
            assert_eq!(walk.tip(), log.tips[50]);
        }
        fs::write(path, sound).unwrap();
    });
}
