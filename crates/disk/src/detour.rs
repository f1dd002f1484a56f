//! Gives a name a new place when the file system can neither replace nor remove its file.
//!
//! That is so of a corrupt inode, until the file system has been checked. An empty file
//! `NAME.stuck` then says that the file `NAME` no longer counts, and that `NAME.again` stands for
//! it, or nothing if that is absent. Making that mark is the one step that changes what a name holds.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{Disk, File, is_damage};

const MARK: &str = ".stuck";
const AGAIN: &str = ".again";

#[derive(Debug)]
pub struct Detouring<D> {
    pub plain: D,
    /// The places that are marked, and whether each still had its file when last seen.
    marked: Mutex<BTreeMap<String, bool>>,
    /// A sync that the caller did not ask for has failed, so no later one can be believed.
    has_failed_sync: AtomicBool,
}

impl<D: Disk> Detouring<D> {
    pub fn new(plain: D) -> io::Result<Self> {
        let disk = Self { plain, marked: Mutex::default(), has_failed_sync: false.into() };
        disk.list().map(|_| disk)
    }

    /// Where the file of this name is, or would be.
    fn place(&self, name: &str) -> String {
        let (marked, mut place) = (self.marked.lock(), name.to_owned());
        while marked.contains_key(&place) {
            place += AGAIN;
        }
        place
    }

    /// What stands for `place` must be durable before the mark can be.
    fn mark(&self, place: &str) -> io::Result<()> {
        self.plain.sync().inspect_err(|_| self.has_failed_sync.store(true, Relaxed))?;
        self.plain.create(&format!("{place}{MARK}"))?;
        self.marked.lock().insert(place.to_owned(), true);
        Ok(())
    }

    fn is_present(&self, place: &str) -> bool {
        !self.plain.open(place).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }
}

impl<D: Disk> Disk for Detouring<D> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.plain.create(&self.place(name)) {
            Err(error) if is_damage(&error) && self.is_present(&self.place(name)) => {
                self.abandon(name)?;
                self.plain.create(&self.place(name))
            }
            file => file,
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.plain.open(&self.place(name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match self.plain.remove(&self.place(name)) {
            Err(error) if is_damage(&error) => self.abandon(name).map_err(|_| error),
            outcome => outcome,
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (self.place(from), self.place(to));
        match self.plain.rename(&from, &to) {
            Err(error) if is_damage(&error) && self.is_present(&to) => {
                // This fails too if `from` is at fault, or was moved after all.
                let again = format!("{to}{AGAIN}");
                self.plain.rename(&from, &again).map_err(|_| error)?;
                self.mark(&to).or_else(|error| self.plain.rename(&again, &from).and(Err(error)))
            }
            outcome => outcome,
        }
    }

    fn abandon(&self, name: &str) -> io::Result<()> {
        let place = self.place(name);
        // A crash may have left one that no mark made count.
        match self.plain.remove(&format!("{place}{AGAIN}")) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.mark(&place),
        }
    }

    fn abandoned(&self) -> Vec<String> {
        let marked = self.marked.lock().clone();
        marked.into_iter().filter_map(|(place, is_present)| is_present.then_some(place)).collect()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let places = self.plain.list()?;
        let marks = places.iter().filter_map(|place| place.strip_suffix(MARK));
        let marks = marks.map(|place| (place.to_owned(), places.iter().any(|it| it == place)));
        self.marked.lock().extend(marks);
        let name = |place: &String| {
            let name = place.trim_end_matches(AGAIN);
            (!name.ends_with(MARK) && self.place(name) == *place).then(|| name.to_owned())
        };
        let mut names: Vec<_> = places.iter().filter_map(name).collect();
        names.sort();
        Ok(names)
    }

    fn sync(&self) -> io::Result<()> {
        match self.has_failed_sync.load(Relaxed) {
            true => Err(io::Error::other("an earlier sync of the folder failed")),
            false => self.plain.sync(),
        }
    }

    fn free_bytes(&self) -> Option<u64> {
        self.plain.free_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::SimDisk;

    /// Its file `bad` has a corrupt inode.
    #[derive(Debug)]
    struct Corrupt(SimDisk);

    fn check(name: &str) -> io::Result<&str> {
        if name == "bad" { Err(io::Error::from_raw_os_error(libc::EUCLEAN)) } else { Ok(name) }
    }

    impl Disk for Corrupt {
        fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.create(check(name)?)
        }
        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.open(check(name)?)
        }
        fn remove(&self, name: &str) -> io::Result<()> {
            self.0.remove(check(name)?)
        }
        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.rename(check(from)?, check(to)?)
        }
        fn list(&self) -> io::Result<Vec<String>> {
            self.0.list()
        }
        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }
    }

    fn open(sim: &SimDisk) -> Detouring<Corrupt> {
        Detouring::new(Corrupt(sim.clone())).unwrap()
    }

    fn with_bad_file(seed: u64) -> SimDisk {
        let sim = SimDisk::new(seed);
        sim.replace("bad", b"old").unwrap();
        sim
    }

    #[test]
    fn a_stuck_name_can_be_replaced_removed_and_made_again() {
        let sim = with_bad_file(0);
        open(&sim).replace("bad", b"new").unwrap();
        let disk = open(&sim);
        assert_eq!(disk.read("bad").unwrap().unwrap(), b"new");
        assert_eq!(
            (disk.list().unwrap(), disk.abandoned()),
            (vec!["bad".into()], vec!["bad".into()])
        );
        disk.remove("bad").unwrap();
        assert_eq!((open(&sim).list().unwrap(), open(&sim).read("bad").unwrap()), (vec![], None));

        let disk = open(&with_bad_file(0));
        disk.create("bad").unwrap().write_at(0, b"made").unwrap();
        assert_eq!(disk.read("bad").unwrap().unwrap(), b"made");
    }

    #[test]
    fn a_stuck_file_is_never_said_to_have_moved() {
        let disk = open(&with_bad_file(0));
        disk.replace("good", b"kept").unwrap();
        assert!(is_damage(&disk.rename("bad", "good").unwrap_err()));
        assert_eq!(
            (disk.read("good").unwrap().unwrap(), disk.abandoned()),
            (b"kept".into(), vec![])
        );
    }

    #[test]
    fn a_crash_leaves_the_damage_or_the_new_contents_and_a_removal_leaves_neither() {
        let mut seen = BTreeSet::new();
        for seed in 0..400 {
            let sim = with_bad_file(seed);
            sim.crash_after(seed % 10);
            let is_saved = Detouring::new(Corrupt(sim.clone()))
                .and_then(|disk| disk.replace("bad", b"new"))
                .is_ok();
            sim.lose_power();
            sim.disarm();
            let disk = open(&sim);
            match disk.read("bad") {
                Ok(bytes) => assert_eq!(bytes.unwrap(), b"new"),
                Err(error) => assert!(is_damage(&error) && !is_saved),
            }
            seen.insert(disk.read("bad").is_ok());
            disk.remove("bad").unwrap();
            assert_eq!(open(&sim).read("bad").unwrap(), None);
        }
        assert_eq!(seen.len(), 2);
    }
}
