//! A replica gives no entry of another history from below its floor, whichever parts are that one's.

use daybook_archive::bucket::Bucket;
use daybook_archive::tail::{Access, Shelves, Watch};
use daybook_archive::{ArchiveError, Keyring, Settings};
use daybook_format::Position;
use daybook_log::ArchivedLog;
use daybook_proof::Kept;

use super::{cut_at, keys, name};
use crate::log::{CLUSTER, MadeLog};

/// Several tiles of the tree.
const LENGTH: u64 = 900;
const PART: u64 = 30;
const FLOOR: u64 = 880;

struct Places([Bucket; 2]);

impl Access for Places {
    type Objects = Bucket;

    fn open(&self, url: &str) -> Result<Bucket, ArchiveError> {
        Ok(self.0[url.parse::<usize>().unwrap()].link(false, false))
    }

    fn keys(&self, _: &Settings) -> Option<Keyring> {
        Some(keys())
    }
}

fn long_log(reason: &'static str) -> MadeLog {
    let log = MadeLog::new(reason);
    (1..LENGTH).for_each(|_| _ = log.append(None));
    log
}

fn archive(log: &MadeLog) -> Bucket {
    cut_at(log, (PART..=LENGTH).step_by(PART as usize))
}

fn shelves(places: [&Bucket; 2]) -> Shelves<Places> {
    let shelves = Shelves::new(Places(places.map(|it| it.link(false, false))), CLUSTER, None, 0);
    let mut watch = Watch::load(&daybook_disk::SimDisk::new(0), CLUSTER, None);
    watch.settings = Some(Settings::new(CLUSTER, vec!["0".into(), "1".into()], &keys(), (0, [])));
    shelves.follow(&watch);
    shelves
}

/// Whether the entry at `position` is given, alone and with the one before it. It must be the log's.
fn gives(places: [&Bucket; 2], log: &MadeLog, position: u64) -> [bool; 2] {
    [1, 2].map(|count| {
        let (after, last) = (Position::new(position - count), Position::new(position));
        let answer = shelves(places).read(log.tip(FLOOR), after, last);
        let stretch = answer.map(|it| Kept::in_answer(it).unwrap().into_entries().unwrap());
        stretch.inspect(|it| assert_eq!(it.after, log.tip(position))).is_ok()
    })
}

/// How far one reader gets, from the first entry towards the floor. All that it gets must be the log's.
fn reads_on_to(places: [&Bucket; 2], log: &MadeLog) -> u64 {
    let (shelves, floor, mut tip) = (shelves(places), log.tip(FLOOR), log.tip(0));
    while tip != floor
        && let Ok(answer) = shelves.read(floor, tip.position, floor.position)
    {
        let kept = Kept::in_answer(answer).unwrap();
        assert_eq!([kept.before(), kept.after()], [tip, log.tip(kept.after().position.get())]);
        tip = kept.after();
    }
    tip.position.get()
}

#[test]
fn parts_of_one_entry_are_proved_a_run_at_a_time() {
    let log = long_log("a");
    let bucket = cut_at(&log, 1..=LENGTH);
    let before = bucket.contents.lock().requests;
    assert_eq!(reads_on_to([&bucket; 2], &log), FLOOR);
    let requests = bucket.contents.lock().requests - before;
    assert!(requests < FLOOR as usize * 5 / 4, "it made {requests} requests");
}

#[test]
fn parts_of_a_fork_are_passed_over_for_the_other_archives() {
    let log = long_log("a");
    let (sound, fork) = (archive(&log), archive(&long_log("b")));
    let starts = Vec::from_iter((1..FLOOR).step_by(PART as usize));
    for (number, &first) in starts.iter().enumerate() {
        // That part, or all up to it, or all from it but the last.
        for forked in
            [number..number + 1, 0..number + 1, number..(starts.len() - 1).max(number + 1)]
        {
            let mixed = archive(&log);
            for name in starts[forked].iter().copied().map(name) {
                let part = fork.contents.lock().files[&name].clone();
                mixed.contents.lock().files.insert(name, part);
            }
            assert_eq!(gives([&mixed, &mixed], &log, first + 1), [false; 2], "part {first}");
            assert_eq!(gives([&mixed, &sound], &log, first + 1), [true; 2], "part {first}");
            assert!(reads_on_to([&mixed, &mixed], &log) <= first, "part {first}");
            assert_eq!(reads_on_to([&mixed, &sound], &log), FLOOR, "part {first}");
        }
    }
}

#[test]
fn two_archives_that_each_lack_half_the_parts_prove_every_entry() {
    let log = long_log("a");
    let places = [archive(&log), archive(&log)];
    for (number, first) in (1..LENGTH).step_by(PART as usize).enumerate() {
        places[number % 2].contents.lock().files.remove(&name(first));
    }
    assert_eq!(reads_on_to(places.each_ref(), &log), FLOOR);
    for position in (2..=FLOOR).step_by(2) {
        assert_eq!(gives(places.each_ref(), &log, position), [true; 2], "entry {position}");
    }
}

#[test]
fn parts_that_overlap_prove_every_entry() {
    let log = long_log("a");
    for (first, long) in [(241, 600), (31, 256), (481, 890)] {
        let bucket = archive(&log);
        let again = cut_at(&log, [first - 1, long]).contents.lock().files[&name(first)].clone();
        bucket.contents.lock().files.insert(name(first), again);
        bucket.contents.lock().files.remove(&name(first + 2 * PART));
        assert_eq!(reads_on_to([&bucket; 2], &log), FLOOR, "{long}");
        for position in (2..=FLOOR).step_by(2) {
            assert_eq!(gives([&bucket; 2], &log, position), [true; 2], "{position}, {long}");
        }
    }
}
