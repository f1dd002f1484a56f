//! Founding a cluster. Nothing else ever writes a first entry.

use std::{fs, io};

use daybook_catalog::ClusterKey;
use daybook_cluster::{
    ADMIN_ROLE, Authority, ClusterError, Config, Home, KeyFile, Layout, Peer, Settings,
};
use daybook_log::{Genesis, Sizes};

use crate::{NodeError, clock, folder};

/// Present from the first write until the cluster is whole. It lists what may be cleared away.
const UNFINISHED: &str = "unfinished";

/// Writes a new cluster's keys, first data folders, `admin.url` and `cluster.toml`.
/// It overwrites nothing but the remains of an earlier call that was interrupted.
pub fn create(home: &Home, layout: &Layout, settings: Settings) -> Result<Config, NodeError> {
    layout.check()?;
    claim(home, layout)?;
    let config = Config { settings, ..Authority::found(home, layout, None)? };

    let key = ClusterKey::new(home.secret(Peer::Operator, KeyFile::Cluster)?.expose());
    let password = home.key_text(Peer::Operator, KeyFile::AdminPassword)?;
    let genesis = Genesis {
        cluster: config.cluster,
        replicas: layout.logs.len(),
        time: clock::now().wall,
        body: &daybook_catalog::genesis(ADMIN_ROLE, password.trim_end(), &key),
    };
    for member in &config.roster.node {
        let disk = folder::open(&home.data_folder(member.name), config.cluster, member.name)?;
        if member.name.is_log() {
            daybook_log::create(disk, genesis, Sizes::default()).map_err(NodeError::Log)?;
        }
    }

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
