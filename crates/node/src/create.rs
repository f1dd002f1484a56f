//! Founding a cluster. Nothing else ever writes a first entry.

use std::sync::Arc;
use std::{fs, io};

use daybook_catalog::ClusterKey;
use daybook_cluster::{
    ADMIN_ROLE, Authority, ClusterError, Config, Home, KeyFile, Layout, Peer, Settings,
};
use daybook_disk::Disk;
use daybook_format::Body;
use daybook_log::{Genesis, Sizes};

use crate::{NodeError, folder};

/// Present from the first write until the cluster is whole. It lists what may be cleared away.
const UNFINISHED: &str = "unfinished";

/// Writes a new cluster's keys, first data folders, `admin.url` and `cluster.toml`.
/// It overwrites nothing but the remains of an earlier call that was interrupted.
pub fn create(home: &Home, layout: &Layout, settings: Settings) -> Result<Config, NodeError> {
    found(home, layout, settings, None, |disks, genesis| {
        let key = ClusterKey::new(home.secret(Peer::Operator, KeyFile::Cluster)?.expose());
        let password = home.key_text(Peer::Operator, KeyFile::AdminPassword)?;
        let body = &daybook_catalog::genesis(ADMIN_ROLE, password.trim_end(), &key);
        for disk in disks {
            daybook_log::create(disk, Genesis { body, ..genesis }, Sizes::default())
                .map_err(NodeError::Log)?;
        }
        Ok(())
    })
}

/// As [`create`], with the shared keys of `heir_of`. `write_logs` gets the log replicas' empty
/// folders, and the genesis to end each log with, less its body.
pub fn found<E: From<NodeError> + From<ClusterError>>(
    home: &Home,
    layout: &Layout,
    settings: Settings,
    heir_of: Option<&Home>,
    write_logs: impl FnOnce(Vec<Arc<dyn Disk>>, Genesis<'_>) -> Result<(), E>,
) -> Result<Config, E> {
    layout.check()?;
    claim(home, layout)?;
    let config = Config { settings, ..Authority::found(home, layout, heir_of)? };

    let mut disks: Vec<Arc<dyn Disk>> = Vec::new();
    for member in &config.roster.node {
        let (disk, _) = folder::open(&home.data_folder(member.name), config.cluster, member.name)?;
        if member.name.is_log() {
            disks.push(disk);
        }
    }
    let (cluster, replicas) = (config.cluster, disks.len());
    write_logs(disks, Genesis { cluster, replicas, body: Body::EMPTY })?;

    home.save_admin_url(&config)?;
    // In this order, a crash can leave a folder that is refused, but never one that is cleared
    // after it has been used.
    let flag = home.folder().join(UNFINISHED);
    fs::remove_file(&flag).map_err(ClusterError::file("remove", &flag))?;
    home.save_config(&config)?;
    Ok(config)
}

fn claim(home: &Home, layout: &Layout) -> Result<(), NodeError> {
    if home.config_path().exists() {
        return Err(NodeError::Occupied(home.config_path().into()));
    }
    let flag = home.folder().join(UNFINISHED);
    let remains = fs::read_to_string(&flag).unwrap_or_default();
    for name in remains.lines().filter(|name| *name == "keys" || name.parse::<Peer>().is_ok()) {
        let path = home.folder().join(name);
        match fs::remove_dir_all(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            outcome => outcome.map_err(ClusterError::file("remove", &path))?,
        }
    }

    let nodes = layout.nodes().map(|(name, _)| name.to_string());
    let names: Vec<_> = nodes.chain(["keys".into()]).collect();
    for path in names.iter().map(|name| home.folder().join(name)) {
        if fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(NodeError::Occupied(path));
        }
    }
    Ok(Home::write(&flag, names.join("\n").as_bytes())?)
}
