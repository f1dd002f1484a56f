//! The secrets of a restored cluster: checking those that it keeps, or replacing them.

use std::sync::Arc;

use daybook_archive::{Part, Settings};
use daybook_catalog::{
    CatalogCache, Change, ClusterKey, Role, RoleId, Verifier, is_key_of_genesis,
    is_password_of_genesis,
};
use daybook_cluster::{Home, KeyFile, Peer};
use daybook_disk::Disk;
use daybook_format::{Entry, Op, Position, Write};
use daybook_store::{Options, Reader, Snapshot, Store};

use crate::BackupError;

fn cluster_key(home: &Home) -> Result<ClusterKey, BackupError> {
    Ok(ClusterKey::new(home.secret(Peer::Operator, KeyFile::Cluster)?.expose()))
}

/// Refuses another `cluster.key`. Returns whether `admin.password` is the first entry's.
pub(crate) fn check_first(first: &Part, home: &Home) -> Result<bool, BackupError> {
    let key = cluster_key(home)?;
    let stretch = first.read(Position::ORIGIN, Position::ORIGIN.next());
    let genesis = stretch.entries.entries().next().and_then(|it| it.and_then(Entry::decode).ok());
    let body = genesis.expect("a part's entries have been decoded").body;
    let password = home.key_text(Peer::Operator, KeyFile::AdminPassword)?;
    match is_key_of_genesis(&key, &body) {
        true => Ok(is_password_of_genesis(password.trim_end(), &key, &body)),
        false => Err(BackupError::OtherClusterKey(home.key_path(Peer::Operator, KeyFile::Cluster))),
    }
}

/// Refuses another `cluster.key` for a log whose key has changed since its first entry.
pub(crate) fn check_last(store: Arc<dyn Disk>, home: &Home) -> Result<(), BackupError> {
    let (key, store) = (cluster_key(home)?, Store::open(store, Options::default())?);
    let (rows, path) = (store.view().latest(), home.key_path(Peer::Operator, KeyFile::Cluster));
    let fits = roles(&rows)?.iter().any(|role| role.verifier(&key).is_some());
    fits.then_some(()).ok_or(BackupError::ClusterKeyOfOtherTime(path, rows.position()))
}

/// A genesis that gives the administrator `home`'s password, and clears every other. It also drops
/// the archives' settings, which would demand the old cluster's newest key of each backup.
pub(crate) fn genesis_with_new(
    store: Arc<dyn Disk>,
    home: &Home,
    reason: &str,
) -> Result<Vec<u8>, BackupError> {
    let (key, store) = (cluster_key(home)?, Store::open(store, Options::default())?);
    let password = home.key_text(Peer::Operator, KeyFile::AdminPassword)?;
    let (rows, verifier) = (store.view().latest(), Verifier::new(password.trim_end()));
    let with_password = roles(&rows)?.into_iter().filter(|role| role.sealed_verifier.is_some());
    let changes = with_password.map(|role| {
        let is_administrator = role.id == RoleId::ADMINISTRATOR;
        let sealed_verifier = is_administrator.then(|| key.seal(&role.name, &verifier));
        Role { sealed_verifier, ..role }.password_change()
    });
    let changes =
        Vec::from_iter(changes.chain([Change { key: Settings::KEY.into(), value: None }]));
    let mut writes = Vec::new();
    for Change { key, value } in &changes {
        let op = match (rows.get(key)?, value) {
            (None, None) => continue,
            (None, Some(_)) => Op::Insert,
            (Some(_), Some(_)) => Op::Update,
            (Some(_), None) => Op::Delete,
        };
        writes.push(Write { op, key, value: value.as_deref().unwrap_or_default() });
    }
    Ok(daybook_catalog::genesis_after(rows.position(), reason, &writes))
}

/// Each with its current password.
fn roles(rows: &Snapshot) -> Result<Vec<Role>, BackupError> {
    let read = || {
        let catalog = CatalogCache::default().of(rows)?;
        catalog.roles().map(|role| role.with_current_password(rows)).collect::<Result<_, _>>()
    };
    read().map_err(|error| BackupError::Roles(Box::new(error)))
}
