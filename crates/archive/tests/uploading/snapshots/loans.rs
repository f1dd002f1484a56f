//! What a caching projection needs of snapshots.

use std::cell::Cell;

use daybook_archive::snapshot::{Excerpts, Loan, Register};
use daybook_archive::{ArchiveError, Settings, blocking};

use super::site::Site;
use crate::with_seeds;
use crate::world::World;

thread_local!(static LATE_READS: Cell<usize> = const { Cell::new(0) });

pub fn tenancy(world: &World) {
    let mut site = Site::new(world, &world.log);
    site.is_reader_a_cache = true;
    let mut processes = site.stir(|| {});
    site.take_snapshot(&mut processes);
    site.check_tidy(&mut processes);
    LATE_READS.set(LATE_READS.get() + site.late_reads.get());
}

#[test]
fn a_snapshot_stays_for_as_long_as_a_cache_holds_it() {
    with_seeds(40, tenancy);
    assert!(LATE_READS.get() > 0, "no lease held anything back");
}

#[test]
fn an_excerpt_is_right_or_fails_and_a_wrong_reply_is_not_damage() {
    with_seeds(10, |world| {
        let site = Site::new(world, &world.log);
        (0..200).for_each(|_| _ = world.log.append(None));
        site.take_snapshot(&mut site.processes());
        let named = site.registry.latest().register.kept().last().unwrap();
        let [sound, faulty] = [false, true].map(|is_faulty| {
            let link = world.bucket.link(false, is_faulty);
            blocking(Excerpts::open(link, world.keys.clone(), &named)).unwrap()
        });
        let (manifest, link) = (sound.manifest(), world.bucket.link(false, false));
        let file = manifest.files.iter().max_by_key(|it| it.bytes).unwrap();
        let piece = |at| blocking(manifest.read_piece(&link, &world.keys, file, at)).unwrap();
        let whole =
            Vec::from_iter((0..file.bytes).step_by(manifest.piece_bytes as usize).flat_map(piece));
        world.bucket.contents.lock().faults = 0.15;
        let mut answers = 0;
        for _ in 0..200 {
            let start = world.below(whole.len());
            let wanted = &whole[start..=start + world.below(whole.len() - start)];
            let range = (start as u64, wanted.len() as u32);
            assert_eq!(blocking(sound.read(&file.name, range, false)).unwrap(), wanted);
            match blocking(faulty.read(&file.name, range, true)) {
                Ok(bytes) => assert_eq!(bytes, wanted),
                Err(error) => assert!(matches!(error, ArchiveError::Storage { .. }), "{error}"),
            }
            // Another piece's sections open too. The store's checksums tell those.
            match blocking(faulty.read(&file.name, range, false)) {
                Ok(bytes) if bytes == wanted => answers += 1,
                Ok(bytes) => assert_eq!(bytes.len(), wanted.len()),
                Err(error) => assert!(matches!(error, ArchiveError::Storage { .. }), "{error}"),
            }
        }
        assert!(answers > 50, "only {answers} were answered");
        assert!(blocking(sound.read(&file.name, (file.bytes - 1, 2), false)).is_err());
    });
}

#[test]
fn a_cache_keeps_to_its_archive_while_that_works_and_never_goes_back() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    let registers: [Register; 4] = std::array::from_fn(|_| {
        site.take_snapshot(&mut processes);
        site.registry.latest().register
    });
    let settings =
        Settings::new(world.log.cluster, vec!["a".into(), "b".into()], &world.keys, (0, []));
    let choose = |loan, is_failing, versions: [usize; 2]| {
        Loan::successors(loan, is_failing, &settings, &versions.map(|it| registers[it].clone()))
    };
    let places = |loans: Vec<Loan>| String::from_iter(loans.into_iter().map(|it| it.place));
    assert_eq!(places(choose(None, false, [0, 1])), "ba");
    let loan = choose(None, false, [1, 0]).remove(0);
    assert_eq!(Loan::decode(&loan.encode()).as_ref(), Some(&loan));
    for (is_failing, versions, wanted) in [
        (false, [1, 2], ""),
        (false, [2, 3], "a"),
        (false, [1, 3], "b"),
        (false, [0, 0], ""),
        (true, [1, 0], ""),
        (true, [1, 2], "b"),
        (true, [2, 3], "ab"),
    ] {
        assert_eq!(places(choose(Some(&loan), is_failing, versions)), wanted, "{versions:?}");
    }
}
