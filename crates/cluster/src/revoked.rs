//! Every revocation that a node knows, since its `cluster.toml` may lack one, or be replaced.
//!
//! Each is a file beside that one, named for the key. The name alone refuses the key, so neither a
//! disk with no free block nor damage to the contents brings it back. The contents are a signed list
//! that revokes it, to be passed on. Nodes that share a folder share the files, and none is removed.
//! A node that cannot write there keeps them in its data folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use daybook_format::ClusterId;
use ring::digest::{SHA256, digest};

use crate::{ClusterError, Config, Home, Roster};

const PREFIX: &str = "revoked-";

#[derive(Default)]
pub struct Revoked {
    /// The files that were there at the start.
    found: BTreeSet<PathBuf>,
    data: Option<PathBuf>,
}

/// A restored cluster revokes its original's keys, which still count in the original.
fn name_of(cluster: ClusterId, tls_key: &[u8]) -> String {
    format!("{PREFIX}{}", hex::encode(digest(&SHA256, &[&cluster.0, tls_key].concat())))
}

impl Revoked {
    pub fn find(home: &Home, data: &Path) -> Result<Self, ClusterError> {
        let mut found = BTreeSet::new();
        for folder in [home.folder(), data] {
            let files: Vec<_> = match fs::read_dir(folder).and_then(Iterator::collect) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                files => files.map_err(ClusterError::file("list", folder))?,
            };
            let is_one = |it: &&fs::DirEntry| it.file_name().to_string_lossy().starts_with(PREFIX);
            found.extend(files.iter().filter(is_one).map(fs::DirEntry::path));
        }
        Ok(Self { found, data: Some(data.into()) })
    }

    pub fn has(&self, cluster: ClusterId, tls_key: &[u8]) -> bool {
        let name = name_of(cluster, tls_key);
        self.found.iter().any(|path| path.ends_with(&name))
    }

    /// Those that can be read. Their signatures are not checked.
    pub fn lists(&self) -> impl Iterator<Item = Roster> {
        self.found.iter().filter_map(|path| list_in(path))
    }

    /// Keeps each revocation of `lists`, with the first that has it, unless its file is sound.
    pub fn save(
        &self,
        home: &Home,
        config: &Config,
        lists: &[&Roster],
    ) -> Result<(), ClusterError> {
        match (Self::save_in(home.folder(), config, lists), &self.data) {
            (Err(_), Some(data)) => Self::save_in(data, config, lists),
            (outcome, _) => outcome,
        }
    }

    fn save_in(folder: &Path, config: &Config, lists: &[&Roster]) -> Result<(), ClusterError> {
        let mut files = BTreeMap::new();
        for list in lists {
            for member in &list.retired {
                let path = folder.join(name_of(config.cluster, &member.tls_key));
                let is_sound = |kept: Roster| {
                    kept.revokes(&member.tls_key)
                        && kept.is_sealed_by(config.cluster, config.operator_key)
                };
                if files.contains_key(&path) || list_in(&path).is_some_and(is_sound) {
                    continue;
                }
                let created = File::options().create(true).append(true).open(&path);
                created
                    .and_then(|_| File::open(folder)?.sync_all())
                    .map_err(ClusterError::file("write", &path))?;
                files.insert(path, toml::to_string(list).expect("a roster encodes"));
            }
        }
        files.iter().try_for_each(|(path, text)| Home::write(path, text.as_bytes()))
    }
}

fn list_in(path: &Path) -> Option<Roster> {
    toml::from_str(&Home::read(path).ok()?).ok()
}
