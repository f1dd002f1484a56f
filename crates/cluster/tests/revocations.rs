//! What a node knows of revoked keys after it has restarted.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use daybook_cluster::{
    Authority, ClusterError, Config, Credentials, Home, Layout, Membership, Peer, Roster,
};
use daybook_format::{LogId, ProjectionId};
use tempfile::TempDir;

const LOG: Peer = Peer::Log(LogId(0));
const FIRST: Peer = Peer::Projection(ProjectionId(0));
const SECOND: Peer = Peer::Projection(ProjectionId(1));

struct Site {
    home: Home,
    /// Each is a rival of the other.
    without_first: Roster,
    without_second: Roster,
    second: Arc<Credentials>,
    _folder: TempDir,
}

impl Site {
    fn new() -> Self {
        let _folder = tempfile::tempdir().unwrap();
        let home = Home::in_folder(_folder.path()).unwrap();
        let config = Authority::found(&home, &Layout::loopback(1, 3, 7400).unwrap(), None).unwrap();
        home.save_config(&config).unwrap();
        let [without_first, without_second] = [FIRST, SECOND].map(|name| {
            let mut roster = config.roster.clone();
            roster.retire(name);
            Authority::open(&home, config.cluster).unwrap().seal(&mut roster).unwrap();
            roster
        });
        let second = Membership::load(&home, SECOND).unwrap().credentials();
        Self { home, without_first, without_second, second, _folder }
    }

    fn start(&self) -> Arc<Membership> {
        Membership::load(&self.home, LOG).unwrap()
    }

    fn refuses_second(&self, log: &Membership) -> bool {
        matches!(log.vouch(SECOND, &self.second.certificate), Err(ClusterError::Revoked(_)))
    }

    fn revocations(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.home.folder()).unwrap().map(Result::unwrap);
        let named = files.filter(|it| it.file_name().to_str().unwrap().starts_with("revoked-"));
        named.map(|it| it.path()).collect()
    }

    fn copy_in(&self, roster: &Roster) {
        let config = Config { roster: roster.clone(), ..self.home.config().unwrap() };
        self.home.save_config(&config).unwrap();
    }

    /// `cluster.toml` cannot be saved meanwhile.
    fn with_failing_disk(&self, work: impl FnOnce()) {
        let (path, aside) = (self.home.config_path(), self.home.folder().join("aside"));
        fs::rename(path, &aside).unwrap();
        work();
        fs::rename(aside, path).unwrap();
    }
}

#[test]
fn a_rivals_revocation_outlives_a_restart_and_damage() {
    let site = Site::new();
    let log = site.start();
    log.adopt(site.without_first.clone()).unwrap();
    let [of_first] = &site.revocations()[..] else { panic!("one key is revoked") };
    assert!(!site.refuses_second(&site.start()));
    log.hear(site.without_second.clone()).unwrap_err();
    let log = site.start();
    assert!(site.refuses_second(&log));
    assert_eq!(log.rivals(), std::slice::from_ref(&site.without_second));
    assert!(matches!(Membership::load(&site.home, SECOND), Err(ClusterError::Revoked(_))));

    let others: Vec<_> = site.revocations().into_iter().filter(|it| it != of_first).collect();
    let [file] = &others[..] else { panic!("one more key is revoked") };
    let sound = fs::read_to_string(file).unwrap();
    for damaged in ["", "\0\0", &sound.replace("generation = 2", "generation = 3")] {
        fs::write(file, damaged).unwrap();
        let log = site.start();
        assert!(site.refuses_second(&log) && log.rivals().is_empty(), "{damaged}");
    }
    site.start().hear(site.without_second.clone()).unwrap_err();
    assert_eq!(fs::read_to_string(file).unwrap(), sound);

    let mut joined = site.without_first.clone();
    joined.join(&site.without_second);
    Authority::open(&site.home, log.cluster()).unwrap().seal(&mut joined).unwrap();
    log.adopt(joined).unwrap();
    assert!(site.start().rivals().is_empty());
}

#[test]
fn a_copied_list_brings_no_key_back_however_the_revocation_came() {
    for way in ["sent", "copied", "there at the start"] {
        for is_running in [true, false] {
            let site = Site::new();
            let mut log = site.start();
            match way {
                "sent" => log.adopt(site.without_second.clone()).unwrap(),
                _ => site.copy_in(&site.without_second),
            }
            match way {
                "there at the start" => log = site.start(),
                _ => log.reload().unwrap(),
            }
            let mut later = site.without_first.clone();
            Authority::open(&site.home, log.cluster()).unwrap().seal(&mut later).unwrap();
            site.copy_in(&later);
            if is_running {
                log.reload().unwrap();
                assert!(site.refuses_second(&log), "{way}");
                assert_eq!(log.rivals(), std::slice::from_ref(&site.without_second));
            }
            let log = site.start();
            assert!(site.refuses_second(&log), "{way}, {is_running}");
            assert_eq!(log.rivals(), std::slice::from_ref(&site.without_second));
        }
    }
}

#[test]
fn a_list_that_could_not_be_saved_is_saved_later() {
    let site = Site::new();
    let log = site.start();
    site.with_failing_disk(|| drop(log.adopt(site.without_second.clone()).unwrap_err()));
    log.reload().unwrap();
    assert_eq!(site.home.config().unwrap().roster, site.without_second);
}

#[test]
fn its_revocation_outlives_a_restart_even_if_only_an_empty_file_fitted() {
    let site = Site::new();
    let log = site.start();
    site.with_failing_disk(|| drop(log.adopt(site.without_second.clone()).unwrap_err()));
    site.revocations().iter().for_each(|file| fs::write(file, "").unwrap());
    assert!(site.refuses_second(&site.start()));
}
