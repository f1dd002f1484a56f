//! Every revocation that a node knows, since its `cluster.toml` may lack one, or be replaced.
//!
//! Each is a file beside that one, named for the key. The name alone refuses the key, so neither a
//! disk with no free block nor damage to the contents brings it back. The contents are a signed list
//! that revokes it, to be passed on. Nodes that share a folder share the files, and none is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;

use daybook_format::ClusterId;
use ring::digest::{SHA256, digest};

use crate::{ClusterError, Config, Home, Roster};

const PREFIX: &str = "revoked-";

/// The files that were there at the start.
#[derive(Default)]
pub struct Revoked(BTreeSet<String>);

/// A restored cluster revokes its original's keys, which still count in the original.
fn name_of(cluster: ClusterId, tls_key: &[u8]) -> String {
    format!("{PREFIX}{}", hex::encode(digest(&SHA256, &[&cluster.0, tls_key].concat())))
}

impl Revoked {
    pub fn find(home: &Home) -> Result<Self, ClusterError> {
        let list = || fs::read_dir(home.folder())?.map(|file| Ok(file?.file_name())).collect();
        let names: std::io::Result<Vec<_>> = list();
        let names = names.map_err(ClusterError::file("list", home.folder()))?.into_iter();
        let names = names.filter_map(|name| name.into_string().ok());
        Ok(Self(names.filter(|name| name.starts_with(PREFIX)).collect()))
    }

    pub fn has(&self, cluster: ClusterId, tls_key: &[u8]) -> bool {
        self.0.contains(&name_of(cluster, tls_key))
    }

    /// Those that can be read. Their signatures are not checked.
    pub fn lists(&self, home: &Home) -> impl Iterator<Item = Roster> {
        self.0.iter().filter_map(|name| list_in(&home.folder().join(name)))
    }

    /// Keeps each revocation of `lists`, with the first that has it, unless its file is sound.
    pub fn save(home: &Home, config: &Config, lists: &[&Roster]) -> Result<(), ClusterError> {
        let mut files = BTreeMap::new();
        for list in lists {
            for member in &list.retired {
                let path = home.folder().join(name_of(config.cluster, &member.tls_key));
                let is_sound = |kept: Roster| {
                    kept.revokes(&member.tls_key)
                        && kept.is_sealed_by(config.cluster, config.operator_key)
                };
                if files.contains_key(&path) || list_in(&path).is_some_and(is_sound) {
                    continue;
                }
                let created = File::options().create(true).append(true).open(&path);
                created
                    .and_then(|_| File::open(home.folder())?.sync_all())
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
