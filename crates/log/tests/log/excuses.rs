//! The operator's excuse: what it allows, what ends it, and when it is refused.

use daybook_disk::{Disk, SimDisk};
use daybook_format::excuse::{Excuse, ExcuseId};
use daybook_format::{LogId, Tip};
use daybook_log::{ExcuseRefused, Sighting, Sizes, UnsafeExcuse, draw_up_excuse};

use crate::cluster::{CLUSTER, Cluster};
use crate::old_disks::stays_leaderless;

const FRAME_HEADER_BYTES: usize = 125;

fn id(machine: usize) -> LogId {
    LogId(machine as u8)
}

fn draw_up(cluster: &Cluster, absent: &[usize], seen: &[Tip]) -> Result<Excuse, UnsafeExcuse> {
    draw_up_accepting(cluster, absent, &[], seen)
}

fn draw_up_accepting(
    cluster: &Cluster,
    absent: &[usize],
    torn: &[LogId],
    seen: &[Tip],
) -> Result<Excuse, UnsafeExcuse> {
    let positions: Vec<_> = seen.iter().map(|tip| tip.position).collect();
    let account = |machine: usize| {
        Some((id(machine), cluster.machines[machine].replica.as_ref()?.account(&positions)?))
    };
    let accounts = (0..cluster.replicas).filter_map(account).collect();
    let sighting =
        |tip: &Tip| Sighting { by: "proj1".into(), position: tip.position, hash: Some(tip.hash) };
    let (absent, seen) = (absent.iter().copied().map(id), seen.iter().map(sighting));
    let (absent, seen) = (Vec::from_iter(absent), Vec::from_iter(seen));
    draw_up_excuse(ExcuseId(cluster.now_ms), cluster.replicas, &absent, torn, &accounts, &seen)
}

fn give(cluster: &mut Cluster, excuse: &Excuse, machine: usize) -> Result<(), ExcuseRefused> {
    let replica = cluster.machines[machine].replica.as_mut().unwrap();
    replica.accept_excuse(excuse.clone(), "no power".into())
}

fn reboot(cluster: &mut Cluster, machine: usize) {
    cluster.cut_power(machine);
    cluster.start(machine);
}

/// The first two have lost power. The third alone of the rest has the last writes, and this is a
/// copy of its disk from before them.
fn lose_a_site() -> (Cluster, [usize; 5], SimDisk) {
    let mut cluster = Cluster::running(5, 1);
    let cast @ [a, b, c, d, e] = cluster.cast();
    let earlier = cluster.machines[c].disk.copy(0);
    cluster.split(&[d, e]);
    cluster.write(30);
    [a, b].into_iter().for_each(|machine| cluster.cut_power(machine));
    cluster.kill(c);
    cluster.split(&[]);
    // Until its last pings are old, the site still seems to count, and an excuse would end at once.
    cluster.run(1000);
    (cluster, cast, earlier)
}

#[test]
fn the_rest_go_on_once_all_of_them_have_the_excuse() {
    let (mut cluster, [a, b, c, d, e], _) = lose_a_site();
    reboot(&mut cluster, c);
    let excuse = draw_up(&cluster, &[a, b], &[cluster.history.tip()]).unwrap();
    [c, d].into_iter().for_each(|machine| give(&mut cluster, &excuse, machine).unwrap());
    stays_leaderless(&mut cluster, &[c, d, e]);
    give(&mut cluster, &excuse, e).unwrap();
    cluster.write(20);
    cluster.heal_and_check();
}

#[test]
fn an_excuse_does_not_cover_a_later_reboot() {
    let (mut cluster, [a, b, c, d, e], earlier) = lose_a_site();
    reboot(&mut cluster, c);
    let excuse = draw_up(&cluster, &[a, b], &[]).unwrap();
    [c, d, e].into_iter().for_each(|machine| give(&mut cluster, &excuse, machine).unwrap());
    cluster.cut_power(c);
    cluster.swap_disk(c, earlier);
    assert_eq!(give(&mut cluster, &excuse, c), Err(ExcuseRefused::Restarted));
    stays_leaderless(&mut cluster, &[c, d, e]);
    cluster.heal_and_check();
}

#[test]
fn a_disk_that_is_known_to_be_old_or_empty_is_not_vouched_for_even_after_a_restart() {
    for is_empty in [false, true] {
        let (mut cluster, [a, b, c, ..], earlier) = lose_a_site();
        if is_empty {
            cluster.cut_power(c);
        }
        cluster.swap_disk(c, if is_empty { SimDisk::new(0) } else { earlier });
        for _ in 0..2 {
            cluster.run(100);
            assert_eq!(draw_up(&cluster, &[a, b], &[]), Err(UnsafeExcuse::Forgotten(id(c))));
            cluster.kill(c);
            cluster.start(c);
        }
        // With only one replica excused, there is room in the minority for that disk.
        cluster.start(b);
        let excuse = draw_up(&cluster, &[a], &[cluster.history.tip()]).unwrap();
        (0..5).filter(|&it| it != a).for_each(|it| give(&mut cluster, &excuse, it).unwrap());
        cluster.write(20);
        cluster.heal_and_check();
    }
}

#[test]
fn a_projection_exposes_an_old_disk_that_a_reboot_has_hidden() {
    let (mut cluster, [a, b, c, ..], earlier) = lose_a_site();
    cluster.cut_power(c);
    cluster.swap_disk(c, earlier);
    let refusal = draw_up(&cluster, &[a, b], &[cluster.history.tip()]);
    assert!(matches!(refusal, Err(UnsafeExcuse::Beyond { .. })), "{refusal:?}");
    let best = draw_up(&cluster, &[a, b], &[]).unwrap().best;
    let refusal = draw_up(&cluster, &[a, b], &[Tip { hash: Tip::ORIGIN.hash, ..best }]);
    assert!(matches!(refusal, Err(UnsafeExcuse::Contradicted { .. })), "{refusal:?}");
}

/// The newest open segment, and the offset in it of the frame that ends the log at `last`.
fn last_frame(disk: &SimDisk, last: Tip) -> (String, u64) {
    let open = disk.list().unwrap().into_iter().rev().filter(|name| name.ends_with(".open"));
    let find = |name: String| {
        let bytes = disk.read(&name).unwrap()?;
        let hash_at = bytes.windows(32).position(|it| it == last.hash.0)?;
        Some((name, (hash_at + 32 - FRAME_HEADER_BYTES) as u64))
    };
    open.into_iter().find_map(find).expect("the last entry is in an open segment")
}

#[test]
fn a_flip_anywhere_in_the_last_write_is_not_vouched_for_unawares() {
    let (mut cluster, [a, b, c, ..], _) = lose_a_site();
    reboot(&mut cluster, c);
    let (last, whole) = (cluster.replica(c).last(), cluster.machines[c].disk.copy(0));
    let (name, frame) = last_frame(&whole, last);
    for offset in frame..frame + FRAME_HEADER_BYTES as u64 + 8 {
        let damaged = whole.copy(0);
        assert!(damaged.flip_bit(&name, offset, (offset % 8) as u8));
        cluster.cut_power(c);
        cluster.swap_disk(c, damaged);
        assert!(cluster.replica(c).last().position < last.position);
        let refusal = Err(UnsafeExcuse::DroppedEnd(vec![id(c)]));
        assert_eq!(draw_up(&cluster, &[a, b], &[]), refusal, "at {offset}");
        assert_eq!(draw_up_accepting(&cluster, &[a, b], &[id(a)], &[]), refusal);
    }
    assert_eq!(draw_up_accepting(&cluster, &[a, b], &[id(c)], &[]).unwrap().torn, [id(c)]);
}

#[test]
fn a_dropped_write_is_remembered_until_the_replica_has_caught_up() {
    let (mut cluster, [a, b, c, ..], _) = lose_a_site();
    reboot(&mut cluster, c);
    let disk = cluster.machines[c].disk.copy(0);
    let (name, frame) = last_frame(&disk, cluster.replica(c).last());
    disk.flip_bit(&name, frame + FRAME_HEADER_BYTES as u64, 0);
    cluster.cut_power(c);
    cluster.swap_disk(c, disk);
    // As the first append of a catch-up would, this leaves no trace of the bad frame.
    let file = cluster.machines[c].disk.open(&name).unwrap();
    file.write_at(frame, &[0; FRAME_HEADER_BYTES]).and_then(|()| file.sync()).unwrap();
    for stop in [Cluster::kill, Cluster::cut_power, Cluster::kill] {
        stop(&mut cluster, c);
        cluster.start(c);
        cluster.run(100);
        assert_eq!(draw_up(&cluster, &[a, b], &[]), Err(UnsafeExcuse::DroppedEnd(vec![id(c)])));
    }
    // With only one replica excused, there is room in the minority for that disk.
    cluster.start(b);
    assert_eq!(draw_up(&cluster, &[a], &[]).unwrap().torn, []);
    cluster.heal_and_check();
    assert!(!cluster.status(c).has_dropped_end);
    reboot(&mut cluster, c);
    assert!(!cluster.status(c).has_dropped_end);
}

#[test]
fn a_new_cluster_needs_every_replica() {
    let mut cluster = Cluster::installed(CLUSTER, 3, 1, Sizes::tiny());
    (0..2).for_each(|machine| cluster.start(machine));
    assert_eq!(draw_up(&cluster, &[2], &[]), Err(UnsafeExcuse::NeverLed));
}

#[test]
fn only_a_minority_is_excused_and_all_the_rest_must_answer() {
    let (mut cluster, [a, b, c, d, _], _) = lose_a_site();
    assert_eq!(draw_up(&cluster, &[a, b], &[]), Err(UnsafeExcuse::Silent(id(c))));
    let refusal = draw_up(&cluster, &[a, b, c], &[]);
    assert_eq!(refusal, Err(UnsafeExcuse::TooMany { most: 2, replicas: 5 }));
    cluster.start(c);
    let mut excuse = draw_up(&cluster, &[a, b], &[]).unwrap();
    excuse.replicas[c] = None;
    assert_eq!(give(&mut cluster, &excuse, d), Err(ExcuseRefused::Malformed));
}
