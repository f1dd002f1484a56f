//! The operator's commands after which only the archives and the off-site keys hold some records.
//! Each first proves that they do.

use std::path::Path;
use std::time::{Duration, Instant};

use daybook_archive::{ArchiveError, Keyring, Place, ReadBack, Settings, Site, Unsafe};
use daybook_cluster::{Home, KeyFile, Peer};
use daybook_format::Position;
use daybook_node::{Change, Control, wrapped_for};

use crate::archiving::{PATIENCE, ROUND_GAP};
use crate::keys::{archive_keys, backup_keys, writing_keys};
use crate::restorable::restorable;
use crate::{Archiving, BackupError, LiveLog, Restore, operators_keys};

impl Archiving {
    /// Has log replicas keep only about `keep_bytes` of what is archived.
    pub fn trim(&self, keep_bytes: u64, copy: &Home) -> Result<(), BackupError> {
        let (old, commit) = self.settings()?;
        let old = old.filter(|it| it.places.len() >= Settings::COPIES).ok_or(Unsafe::TooFew)?;
        self.check_copy(copy, &old)?;
        Site::check_apart(&old.places)?;
        self.check_outside_parents(&old.places)?;
        self.prove_shared(&old.places, commit)?;
        let mut new = old.clone();
        new.keep_bytes = Some(keep_bytes);
        self.commit(Change { old: Some(old), new, read_back: ReadBack::default() })
    }

    /// Has new files encrypted with a new key. The older keys stay beside it, for the older files.
    pub fn rotate_key(&self, copy: &Home) -> Result<(), BackupError> {
        let (old, _) = self.settings()?;
        let (old, home) = (old.ok_or(BackupError::NoArchive)?, self.operator.home());
        self.check_copy(copy, &old)?;
        let backups = backup_keys(home, self.operator.first_config())?;
        let own = Keyring::generate()
            .and(archive_keys(copy)?.unwrap_or_default())
            .and(writing_keys(home)?);
        // The copy is first, so that no later command can use a key that it lacks.
        for folder in [copy, home] {
            folder.save_key(Peer::Operator, KeyFile::Archive, &own.expose())?;
        }
        let keys = own.and(backups);
        let new = match old.places.is_empty() {
            true => self.stopped(keys.ids().collect()),
            false => wrapped_for(&self.operator, old.places.clone(), old.keep_bytes, &keys),
        };
        self.commit(Change { old: Some(old), new, read_back: ReadBack::default() })
    }

    /// Begins a restore from each archive with nothing but that folder.
    fn check_copy(&self, copy: &Home, settings: &Settings) -> Result<(), BackupError> {
        let unfit = |cause| BackupError::UnfitCopy(copy.folder().into(), Box::new(cause));
        // What cannot be found is refused below, in better words.
        let keys = [KeyFile::Checkpoint, KeyFile::Archive]
            .map(|it| Site::of(&copy.key_path(Peer::Operator, it)));
        let lies_in = |place: &Path| {
            Site::of(place).is_ok_and(|it| keys.iter().flatten().any(|key| key.is_within(&it)))
        };
        if lies_in(self.operator.home().folder()) {
            return Err(BackupError::NoCopy(copy.folder().into()));
        }
        if let Some(url) = settings.places.iter().find(|url| lies_in(Path::new(url))) {
            return Err(BackupError::CopyInArchive(copy.folder().into(), url.clone()));
        }
        if !copy.config_path().exists() {
            return Err(BackupError::NoKeys(copy.config_path().into()));
        }
        let cluster = copy.config().map_err(|cause| unfit(cause.into()))?.cluster;
        if cluster != self.operator.cluster() {
            return Err(unfit(BackupError::CopyOfOther(cluster)));
        }
        let held: Vec<_> = operators_keys(copy).map_err(unfit)?.ids().collect();
        let mut in_use = settings.key_ids.iter().filter(|_| !settings.places.is_empty());
        if let Some(&key) = in_use.find(|key| !held.contains(key)) {
            return Err(unfit(BackupError::LacksKey(key)));
        }
        for url in &settings.places {
            let place = Place::open(Path::new(url))?;
            match Restore::prepare(place, copy.clone(), None, false) {
                Err(BackupError::Archive(cause)) => Err(BackupError::NotWhole(url.clone(), cause))?,
                prepared => prepared.map_err(unfit)?,
            };
        }
        Ok(())
    }

    /// Has every log replica find `commit` in each of these archives.
    fn prove_shared(&self, places: &[String], commit: Position) -> Result<(), BackupError> {
        for name in self.operator.roster().logs().map(Peer::Log) {
            let deadline = Instant::now() + PATIENCE;
            let ask = async || {
                Control::connect(&self.operator, name).await?.prove_archives(places, commit).await
            };
            while let Err(error) = self.runtime.block_on(ask()) {
                if Instant::now() >= deadline {
                    return Err(BackupError::NotShared(name, error.to_string()));
                }
                std::thread::sleep(ROUND_GAP);
            }
        }
        Ok(())
    }

    /// Before an archive is left: reads the whole of those that stay, up to `commit`.
    pub(crate) fn read_back(
        &self,
        (old, commit): (&Settings, Position),
        new: &Settings,
        keys: &Keyring,
    ) -> Result<ReadBack, BackupError> {
        let mut places = old.places.clone();
        places.retain(|url| new.places.contains(url));
        if places.len() < Settings::COPIES {
            return Err(Unsafe::LosesEntries.into());
        }
        self.check_outside_parents(&places)?;
        self.prove_shared(&places, commit)?;
        let log = LiveLog::open(self.operator.home())?;
        let read = |url| match restorable(url, (&log, keys), commit, Duration::MAX)?.upto {
            last if last < commit => Err(ArchiveError::Outside { requested: commit, last }),
            _ => Ok(()),
        };
        for url in &places {
            read(url).map_err(|cause| BackupError::NotWhole(url.clone(), cause))?;
        }
        Ok(ReadBack { places, upto: commit })
    }
}
