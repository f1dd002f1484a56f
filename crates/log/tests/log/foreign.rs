//! Whole and well-formed files that belong to another history.

use std::sync::Arc;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{ClusterId, Position};
use daybook_log::{LogError, LogReader, Sizes};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::{CLUSTER, Cluster, OTHER_CLUSTER};
use crate::folders::{Files, assert_kept, disk_of, files_of, frame_edges};
use crate::founding::{restore, unpacked};

fn idle(id: ClusterId, replicas: usize, writes: usize) -> Cluster {
    let mut cluster = Cluster::installed(id, replicas, 1, Sizes::tiny()).started().with_clients();
    cluster.write(writes);
    cluster.is_writing = false;
    cluster.run(1000);
    cluster
}

fn sealed(disk: &SimDisk) -> Vec<(String, Vec<u8>)> {
    files_of(disk).into_iter().filter(|(name, _)| name.ends_with(".sealed")).collect()
}

#[test]
fn another_clusters_segment_is_never_read_and_is_replaced() {
    let theirs = sealed(&idle(OTHER_CLUSTER, 3, 600).machines[1].disk);
    for (name, bytes) in [&theirs[0], &theirs[2], theirs.last().unwrap()] {
        let mut cluster = idle(CLUSTER, 3, 600);
        cluster.kill(1);
        cluster.machines[1].disk.replace(name, bytes).unwrap();
        cluster.start(1);
        let first = Position::new(name[..16].parse().unwrap());
        if let Ok(stretch) = cluster.replica(1).entries(first, first) {
            cluster.history.assert_committed(stretch.after);
        }
        assert_eq!(cluster.verified(1), None);
        cluster.heal_and_check();
    }
}

#[test]
fn a_restored_bundle_over_the_old_folder_is_refused() {
    let old = idle(OTHER_CLUSTER, 3, 400);
    let old_disk = &old.machines[0].disk;
    for position in (1..old.history.tip().position.get()).step_by(7) {
        let bundle = restore(old_disk, position, CLUSTER, 3);
        let mixed: Files = files_of(old_disk).into_iter().chain(files_of(&bundle)).collect();
        let mut cluster = unpacked(&bundle, 3, position);
        cluster.machines[0].disk = disk_of(&mixed);
        assert!(matches!(cluster.try_start(0), Err(LogError::ForeignLog)), "at {position}");
        assert_eq!(files_of(&cluster.machines[0].disk), mixed);
    }
}

#[test]
fn another_clusters_open_segment_is_set_aside_even_if_it_lies_past_the_end() {
    let mut theirs = files_of(&idle(OTHER_CLUSTER, 3, 400).machines[0].disk);
    theirs.retain(|name, _| name.ends_with(".open"));
    let mut cluster = idle(CLUSTER, 3, 10);
    cluster.kill(1);
    let own = std::mem::replace(&mut cluster.machines[1].disk, disk_of(&theirs));
    assert!(matches!(cluster.try_start(1), Err(LogError::ForeignLog)));
    cluster.machines[1].disk = own;
    theirs.iter().for_each(|(name, bytes)| cluster.machines[1].disk.replace(name, bytes).unwrap());
    cluster.start(1);
    assert!(cluster.status(1).confirmed);
    cluster.heal_and_check();
    assert_kept(&theirs, &cluster.machines[1].disk);
}

#[test]
fn segments_with_no_vote_to_name_their_cluster_are_not_called_committed() {
    let theirs: Files = sealed(&idle(OTHER_CLUSTER, 3, 400).machines[0].disk).into_iter().collect();
    let reader = LogReader::open(Arc::new(disk_of(&theirs))).unwrap();
    assert!(reader.last().position > Position::ORIGIN);
    assert_eq!(reader.committed(), Position::ORIGIN);
}

/// With footers as 0.3.0 wrote them. A list of one or two early positions ends each of these.
fn without_geneses(files: &Files) -> Files {
    let mut files = files.clone();
    for (_, bytes) in files.iter_mut().filter(|(name, _)| name.ends_with(".sealed")) {
        let pointer = bytes.split_off(bytes.len() - 8);
        let footer = bytes.split_off(u64::from_le_bytes(pointer[..].try_into().unwrap()) as usize);
        let content = footer[12..].strip_suffix(&[2, 1, 81]).or(footer[12..].strip_suffix(&[1, 1]));
        let (content, length) = content.map(|it| (it, it.len() as u32)).unwrap();
        bytes.extend(
            [&xxh3_64(content).to_le_bytes(), &length.to_le_bytes()[..], content, &pointer]
                .concat(),
        );
    }
    files
}

#[test]
fn the_log_of_a_cluster_restored_from_this_one_is_refused() {
    let mut cluster = idle(CLUSTER, 3, 100);
    let bundle = restore(&cluster.machines[0].disk, 80, OTHER_CLUSTER, 3);
    let mut heir = unpacked(&bundle, 3, 5);
    heir.id = OTHER_CLUSTER;
    let mut heir = heir.started().with_clients();
    heir.write(400);
    cluster.cut_power(0);
    let (own, theirs) = (files_of(&cluster.machines[0].disk), &heir.machines[0].disk);
    let own_vote = [("vote".to_owned(), own["vote"].clone())];
    let with_sealed: Files = own.into_iter().chain(sealed(theirs)).collect();
    let with_vote: Files = files_of(theirs).into_iter().chain(own_vote).collect();
    for mixed in [with_sealed, with_vote].into_iter().flat_map(|it| [without_geneses(&it), it]) {
        cluster.machines[0].disk = disk_of(&mixed);
        assert!(matches!(cluster.try_start(0), Err(LogError::ForeignLog)));
        assert_eq!(files_of(&cluster.machines[0].disk), mixed);
    }
}

/// An idle cluster whose whole log is in one open segment. The skew dates its entries.
fn unsealed(replicas: usize, skew_micros: i64) -> Cluster {
    let mut cluster = Cluster::installed(CLUSTER, replicas, 1, Sizes::default());
    cluster.machines.iter_mut().for_each(|machine| machine.skew_micros = skew_micros);
    let mut cluster = cluster.started().with_clients();
    cluster.write(3);
    cluster.is_writing = false;
    cluster.run(1000);
    assert!(sealed(&cluster.machines[0].disk).is_empty());
    cluster
}

/// Such a file has this cluster's own entries, and nothing in it tells of the restore.
#[test]
fn a_restores_copy_of_part_of_an_open_segment_does_not_displace_it() {
    for replicas in [1, 3] {
        let mut cluster = unsealed(replicas, 0);
        let position = cluster.history.tip().position.get() - 1;
        let strays = sealed(&restore(&cluster.machines[0].disk, position, OTHER_CLUSTER, replicas));
        assert!(!strays.is_empty());
        for machine in 0..replicas {
            cluster.cut_power(machine);
            let disk = cluster.machines[machine].disk.clone();
            strays.iter().for_each(|(name, bytes)| disk.replace(name, bytes).unwrap());
            cluster.start(machine);
            assert_eq!(cluster.status(machine).last, cluster.history.tip().position);
            assert_kept(&strays.iter().cloned().collect(), &disk);
        }
        cluster.heal_and_check();
    }
}

#[test]
fn an_open_segment_is_not_removed_for_a_sealed_one_with_other_entries() {
    for short_by in [0, 1] {
        let (mut cluster, twin) = (unsealed(3, 0), unsealed(3, 5000));
        let position = cluster.history.tip().position.get() - short_by;
        let strays = sealed(&restore(&twin.machines[0].disk, position, OTHER_CLUSTER, 3));
        cluster.cut_power(0);
        let disk = cluster.machines[0].disk.clone();
        let own = files_of(&disk);
        strays.iter().for_each(|(name, bytes)| disk.replace(name, bytes).unwrap());
        cluster.start(0);
        assert_kept(&own, &disk);
        assert!(disk.list().unwrap().iter().any(|name| name.ends_with(".open.aside")));
    }
}

#[test]
fn a_stray_segment_past_the_end_costs_a_lone_replica_none_of_its_own() {
    let (name, bytes) = sealed(&idle(OTHER_CLUSTER, 1, 800).machines[0].disk).pop().unwrap();
    let mut cluster = idle(CLUSTER, 1, 200);
    cluster.cut_power(0);
    let disk = cluster.machines[0].disk.clone();
    disk.replace(&name, &bytes).unwrap();
    assert!(matches!(cluster.try_start(0), Err(LogError::ForeignLog)));
    disk.remove(&name).unwrap();
    cluster.heal_and_check();
}

/// The folder as 0.3.0 would have written it: salts with no mark, and a vote with no flags.
fn unmarked(files: Files) -> Files {
    let convert = |(name, mut bytes): (String, Vec<u8>)| {
        if name == "vote" {
            let length = u32::from_le_bytes(bytes[8..12].try_into().unwrap()) - 2;
            let checksum = xxh3_64(&bytes[12..][..length as usize]);
            bytes[..12]
                .copy_from_slice(&[&checksum.to_le_bytes()[..], &length.to_le_bytes()].concat());
            return (name, bytes[..4096].repeat(2));
        }
        let Some(stem) = name.strip_suffix(".open") else { return (name, bytes) };
        let salt = u64::from_str_radix(&stem[17..], 16).unwrap() ^ 0xfe;
        for edges in frame_edges(&bytes).windows(2) {
            let frame = &mut bytes[edges[0]..edges[1]];
            let checksum = xxh3_64_with_seed(&frame[16..], salt ^ edges[0] as u64);
            frame[..16].copy_from_slice([salt, checksum].map(u64::to_le_bytes).as_flattened());
        }
        (format!("{}-{salt:016x}.open", &stem[..16]), bytes)
    };
    files.into_iter().map(convert).collect()
}

#[test]
fn segments_from_before_marks_stay_in_the_log_through_every_restart() {
    let mut cluster = Cluster::running(1, 1);
    cluster.machines[0].is_upkeep_held = true;
    cluster.write(300);
    cluster.kill(0);
    cluster.swap_disk(0, disk_of(&unmarked(files_of(&cluster.machines[0].disk))));
    for round in 0..40 {
        cluster.machines[0].is_upkeep_held = round < 5;
        cluster.write(5);
        cluster.kill(0);
        cluster.start(0);
    }
    cluster.heal_and_check();
    assert!(cluster.machines[0].disk.list().unwrap().iter().all(|it| !it.ends_with(".aside")));
}

/// Such a folder looks like a refill of a restored cluster, until a leader is heard.
#[test]
fn sealed_segments_without_the_genesis_are_not_elected_and_are_refused_by_the_leaders_word() {
    let theirs: Files = sealed(&idle(OTHER_CLUSTER, 3, 400).machines[0].disk).into_iter().collect();
    for writes in [1, 800] {
        let mut cluster = idle(CLUSTER, 3, writes);
        (0..3).for_each(|machine| cluster.cut_power(machine));
        cluster.refusals = Some(Default::default());
        cluster.swap_disk(0, disk_of(&theirs));
        (1..3).for_each(|machine| cluster.start(machine));
        cluster.until("it stops", 5000, |it| it.machines[0].replica.is_none());
        let refusals = Vec::from_iter(cluster.refusals.take().unwrap());
        assert!(matches!(refusals[..], [(0, LogError::ForeignLog)]));
        assert_kept(&theirs, &cluster.machines[0].disk);
        cluster.swap_disk(0, SimDisk::new(0));
        cluster.heal_and_check();
    }
}

/// Two runs of one cluster that name the same incarnations, and write other entries at the same
/// positions. Only hashes tell their files apart.
fn twins(replicas: usize) -> [Cluster; 2] {
    [0, 5000].map(|skew_micros| {
        let mut cluster = Cluster::running(replicas, 1);
        cluster.machines.iter_mut().for_each(|machine| machine.skew_micros = skew_micros);
        cluster.write(600);
        cluster.is_writing = false;
        cluster.run(1000);
        cluster
    })
}

#[test]
fn the_scrub_replaces_a_segment_that_does_not_join_its_neighbours() {
    let [mut cluster, twin] = twins(3);
    let (name, bytes) = &sealed(&twin.machines[1].disk)[3];
    let disk = &cluster.machines[1].disk;
    assert!(disk.read(name).unwrap().is_some_and(|own| own != *bytes));
    disk.replace(name, bytes).unwrap();
    cluster.heal_and_check();
}

#[test]
fn a_lender_with_other_entries_spoils_no_refill_and_no_repair() {
    for lender in 1..5 {
        for is_refill in [true, false] {
            let [mut cluster, twin] = twins(5);
            let (cast, lender) = (cluster.cast(), cluster.cast()[lender]);
            let borrower = *cast[1..].iter().find(|&&it| it != lender).unwrap();
            cluster.machines[lender].is_upkeep_held = true;
            let (own, theirs) = (&cluster.machines[lender].disk, &twin.machines[lender].disk);
            sealed(theirs).iter().for_each(|(name, bytes)| own.replace(name, bytes).unwrap());
            let disk = cluster.machines[borrower].disk.clone();
            if is_refill {
                cluster.swap_disk(borrower, SimDisk::new(0));
            } else {
                disk.remove(&sealed(&disk)[2].0).unwrap();
            }
            let tip = cluster.history.tip().position;
            cluster.run(8000);
            assert!(cluster.status(borrower).confirmed && cluster.verified(borrower) >= Some(tip));
        }
    }
}
