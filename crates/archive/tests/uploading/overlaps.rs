//! A replica that trims and a restore agree on what an archive holds, however its parts overlap.

mod forks;

use daybook_archive::bucket::Bucket;
use daybook_archive::tail::Shelf;
use daybook_archive::{Archive, End, Keyring, Writer, claim};
use daybook_format::Position;
use daybook_proof::Entries;
use futures_util::FutureExt;

use crate::log::{CLUSTER, LENGTH, MadeLog};

fn keys() -> Keyring {
    Keyring::of_backups([7; 32])
}

fn name(first: u64) -> String {
    format!("part-{first:020}")
}

/// An archive whose parts end at these positions.
fn cut_at(log: &MadeLog, ends: impl IntoIterator<Item = u64>) -> Bucket {
    let (objects, keys) = (&Bucket::new(0), &keys());
    let mut work = std::pin::pin!(async {
        let writer = Writer { objects, log, keys, part_bytes: 1 << 20 };
        let mut end = End::default();
        claim(objects, CLUSTER).await.unwrap();
        for goal in ends {
            writer.add(&mut end, Position::new(goal)).await.unwrap();
        }
        writer.publish(&mut end).await.unwrap();
    });
    while work.as_mut().now_or_never().is_none() {}
    objects.link(false, false)
}

#[test]
fn both_readers_find_an_entry_just_if_some_part_has_it() {
    let log = MadeLog::new("a");
    log.commit.set(LENGTH);
    // Parts of two entries, but that from 11 has been written again, up to `long`.
    for long in [12, 15, 22, 61, 100] {
        for lost in [5, 13, 15, 21, 23, 59, 61, 99, 101] {
            let bucket = cut_at(&log, (2..=LENGTH).step_by(2));
            let again = cut_at(&log, [10, long]).contents.lock().files[&name(11)].clone();
            bucket.contents.lock().files.insert(name(11), again);
            bucket.contents.lock().files.remove(&name(lost));
            let objects = bucket.link(false, false);
            let shelf = Shelf::new(objects, CLUSTER, keys(), None);
            for at in lost - 1..=lost + 2 {
                let is_held = (11..=long).contains(&at) || ![lost, lost + 1].contains(&at);
                let (after, tip) = (Position::new(at - 1), log.tip(at));
                let archive = Archive::open(bucket.link(false, false), keys()).unwrap();
                let is_restored = archive.read(after, tip.position).is_ok_and(|it| it.after == tip);
                assert_eq!(
                    (is_restored, shelf.read_back(after, tip).is_ok()),
                    (is_held, is_held),
                    "entry {at}, with a part up to {long} and without that from {lost}"
                );
            }
        }
    }
}

#[test]
fn single_blocks_share_one_listing_and_a_lost_part_gives_none() {
    let log = MadeLog::new("a");
    log.commit.set(LENGTH);
    let bucket = cut_at(&log, (2..=LENGTH).step_by(2));
    bucket.contents.lock().listed_names = 0;
    let shelf = Shelf::new(bucket.link(false, false), CLUSTER, keys(), None);
    let end_of_block = |at| {
        let found = shelf.block(Position::new(at)).unwrap();
        found.map(|it| it.block.after)
    };
    for at in 1..=100 {
        assert_eq!(end_of_block(at), Some(log.tip(at.next_multiple_of(2))));
    }
    assert_eq!(bucket.contents.lock().listed_names as u64, LENGTH / 2);
    bucket.contents.lock().files.remove(&name(11));
    assert_eq!([10, 11, 13].map(end_of_block), [Some(log.tip(10)), None, Some(log.tip(14))]);
}
