//! Files that are damaged, cut, lost, moved or forged.

use std::fs;

use daybook_archive::{ArchiveError, Damage, Extent, Keyring, PART_BYTES};
use daybook_backup::BackupError::{self, Archive};
use daybook_format::{ClusterId, Position};
use daybook_fuzz::{mangle, with_seeds};
use daybook_proof::Walk;
use rand::seq::IndexedRandom;

use crate::made::{CLUSTER, DAY, MadeLog, SMALL_PART_BYTES, Site, TODAY, part};

/// After the mark and the checksum.
const CONTENT_START: usize = 23;

fn named<T>(outcome: Result<T, BackupError>) -> (String, Damage) {
    match outcome.map(drop) {
        Err(Archive(ArchiveError::Damaged { file, damage })) => (file, damage),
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
fn a_lost_or_cut_file_is_named_by_verify_and_restore_and_the_next_backup_writes_it_again() {
    let (site, log) = Site::filled();
    for (path, bytes) in site.contents() {
        for (kept, damage) in [(None, Damage::Missing), (Some(bytes.len() - 1), Damage::Unreadable)]
        {
            kept.map_or_else(|| fs::remove_file(&path), |kept| fs::write(&path, &bytes[..kept]))
                .unwrap();
            let expected = (path.file_name().unwrap().to_str().unwrap().to_owned(), damage);
            assert_eq!(named(site.checked()), expected);
            assert_eq!(named(site.restore("new", None)), expected);
            assert!(!site.new_home("new").config_path().exists());
            if expected.0 != "head" {
                let shut = site.opened(Keyring::default());
                assert_eq!(named(shut.and_then(|it| Ok(it.check_unopened(None)?))), expected);
            }
            assert_eq!(site.back_up(&log).unwrap().checked.mended, [expected]);
            assert_eq!(fs::read(&path).unwrap(), bytes);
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

/// Changes a file, and leaves its size and time as they were.
fn decay(site: &Site, name: &str, change: impl FnOnce(&mut [u8])) {
    let path = site.file(name);
    let (mut bytes, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified());
    change(&mut bytes);
    fs::write(&path, bytes).unwrap();
    fs::File::open(&path).unwrap().set_modified(time.unwrap()).unwrap();
}

#[test]
fn a_flipped_bit_is_named_by_verify_passed_by_restore_and_mended_without_the_log() {
    let (site, log) = Site::filled();
    let sound = site.contents();
    for name in [part(1), part(21), part(41), "head".into()] {
        decay(&site, &name, |bytes| bytes[100] ^= 1);
        assert_eq!(named(site.checked()), (name.clone(), Damage::Decayed));
        let restored = site.restore(&name, None).unwrap();
        assert_eq!((restored.tip, restored.decayed), (log.tips[50], vec![name.clone()]));
        assert_eq!(site.back_up(&log).unwrap().checked.mended, [(name, Damage::Decayed)]);
        assert_eq!(site.contents(), sound);
    }
}

#[test]
fn any_run_of_lost_parts_is_written_again() {
    let (site, log) = Site::filled();
    for lost in 1..32 {
        let firsts = (0..5).filter(|bit| lost >> bit & 1 == 1).map(|bit| bit * 10 + 1);
        let sound = site.contents();
        firsts.for_each(|first| fs::remove_file(site.file(&part(first))).unwrap());
        site.back_up(&log).unwrap();
        assert!(site.contents() == sound, "{lost:b}");
    }
}

/// With 250 parts, of which a quick run reads 100.
fn large() -> (Site, MadeLog) {
    let site = Site::new();
    let log = site.log(2600);
    log.commit.set(2500);
    site.back_up(&log).unwrap();
    (site, log)
}

fn mended_on(site: &Site, log: &MadeLog, day: u32) -> Vec<String> {
    let now = TODAY + DAY * day;
    let checked =
        site.back_up_reading(Extent::Share, log, SMALL_PART_BYTES, now, |_| {}).unwrap().checked;
    assert!(now - checked.since <= DAY * 30);
    checked.mended.into_iter().map(|(file, _)| file).collect()
}

#[test]
fn a_run_mends_every_part_wherever_quick_runs_have_left_the_round() {
    // More parts than are watched for changes.
    let site = Site::new();
    let log = site.log(1300);
    site.back_up_with(&log, 1, TODAY, |_| {}).unwrap();
    mended_on(&site, &log, 0);
    decay(&site, &part(11), |bytes| bytes.fill(0));
    fs::remove_file(site.file(&part(251))).unwrap();
    decay(&site, &part(1201), |bytes| bytes.fill(0));
    let mended = site.back_up(&log).unwrap().checked.mended;
    assert_eq!(Vec::from_iter(mended.into_iter().map(|it| it.0)), [11, 251, 1201].map(part));
    assert_eq!(site.restore("new", None).unwrap().tip, log.tips[1300]);
}

#[test]
fn damage_past_a_runs_share_is_mended_at_once_if_written_and_in_its_turn_if_silent() {
    let (site, log) = large();
    fs::write(site.file(&part(2401)), "cut").unwrap();
    fs::remove_file(site.file(&part(2301))).unwrap();
    decay(&site, &part(2201), |bytes| bytes.fill(0));
    assert_eq!(mended_on(&site, &log, 0), [part(2301), part(2401)]);
    assert_eq!(mended_on(&site, &log, 0), [""; 0]);
    assert_eq!(mended_on(&site, &log, 0), [part(2201)]);
    site.checked().unwrap();
}

#[test]
fn no_run_succeeds_beside_a_part_that_has_gone_unread_for_too_long() {
    let (site, log) = large();
    mended_on(&site, &log, 0);
    // This round is past it, and the next run is too late for that to count.
    decay(&site, &part(11), |bytes| bytes.fill(0));
    assert_eq!(mended_on(&site, &log, 31), [part(11)]);

    // A round keeps its pace, however seldom it is run.
    mended_on(&site, &log, 31);
    decay(&site, &part(2401), |bytes| bytes.fill(0));
    assert_eq!(mended_on(&site, &log, 38), [part(2401)]);

    // Nothing is vouched for by a note that is torn, or dated in the future.
    decay(&site, &part(2401), |bytes| bytes.fill(0));
    assert_eq!(mended_on(&site, &log, 0), [part(2401)]);
    decay(&site, &part(2401), |bytes| bytes.fill(0));
    fs::write(site.file("sampled"), "torn").unwrap();
    assert_eq!(mended_on(&site, &log, 0), [part(2401)]);
}

#[test]
fn damage_that_is_not_decay_is_kept_and_fails_every_run_after_new_entries_are_saved() {
    let (site, _) = Site::filled();
    fs::copy(site.file(&part(21)), site.file(&part(11))).unwrap();
    for length in [60, 70] {
        let Err(BackupError::Unchecked { reached, cause }) = site.back_up(&site.log(length)) else {
            panic!("it passed");
        };
        let misnamed = (part(11), Damage::Misnamed(Position::new(21)));
        assert_eq!((reached.get(), named::<()>(Err(cause.into()))), (length, misnamed));
    }
}

#[test]
fn a_part_that_is_altered_under_a_new_checksum_is_named() {
    let (site, _) = Site::filled();
    let sound = fs::read(site.file(&part(11))).unwrap();
    // What the parity and the padding leave.
    let content = (sound.len() - 24 - 528) / 132 * 128 - 256;
    for at in 24..24 + content {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        reseal(&mut bytes);
        fs::write(site.file(&part(11)), bytes).unwrap();
        let error = site.checked().map(drop).unwrap_err().to_string();
        assert!(error.contains(&part(11)), "{at}: {error}");
    }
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
        let mut elsewhere = Site::new();
        elsewhere.seed = site.seed;
        elsewhere.back_up(&MadeLog::new(cluster, site.seed, "b", 50)).unwrap();
        fs::copy(elsewhere.file(&part(21)), site.file(&part(21))).unwrap();
        assert_eq!(named(site.checked()), (part(21), damage));
    }
}

#[test]
fn a_whole_backup_that_was_made_with_other_keys_is_refused() {
    let site = Site::new();
    site.back_up(&MadeLog::new(CLUSTER, [9; 32], "b", 50)).unwrap();
    assert!(matches!(site.checked(), Err(Archive(ArchiveError::OtherKeys { .. }))));
    assert!(matches!(site.restore("new", None), Err(Archive(ArchiveError::OtherKeys { .. }))));
}

#[test]
fn a_newer_format_is_refused_by_its_version() {
    let (site, _) = Site::filled();
    let mut bytes = fs::read(site.file("head")).unwrap();
    bytes[CONTENT_START] = 5;
    reseal(&mut bytes);
    fs::write(site.file("head"), bytes).unwrap();
    assert!(matches!(
        site.checked(),
        Err(Archive(ArchiveError::UnknownVersion { version: 5, .. }))
    ));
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

#[test]
fn parts_that_are_lost_or_cut_with_the_head_are_written_again() {
    let (site, log) = Site::filled();
    let sound = site.contents();
    // The first part stays, to show whose backup it is.
    for faults in 0..3_u64.pow(4) {
        fs::remove_file(site.file("head")).unwrap();
        for at in 0..4 {
            let path = site.file(&part(u64::from(at) * 10 + 11));
            match faults / 3_u64.pow(at) % 3 {
                1 => fs::remove_file(path).unwrap(),
                2 => fs::write(path, "cut").unwrap(),
                _ => {}
            }
        }
        site.back_up_with(&log, PART_BYTES, TODAY, |_| {}).unwrap();
        assert_eq!(site.checked().unwrap().tip(), log.tips[50], "{faults}");
        sound.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

#[test]
fn a_damaged_file_inside_the_last_part_is_named_and_stops_no_restore() {
    let (site, log) = Site::filled();
    fs::write(site.file(&part(45)), "cut").unwrap();
    assert_eq!(named(site.checked()), (part(45), Damage::Stray));
    assert_eq!(site.restore("new", None).unwrap().tip, log.tips[50]);
}
