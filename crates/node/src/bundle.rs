//! The archive that sets one node up on its own machine.

use std::io;
use std::path::{Path, PathBuf};

use daybook_cluster::{ClusterError, Home, Peer};
use flate2::Compression;
use flate2::write::GzEncoder;

/// Writes `bundles/NAME.tar.gz`: the configuration, the authority's certificate, this node's
/// keys and no other's, and, if `with_data`, its data folder.
pub fn write(home: &Home, node: Peer, with_data: bool) -> Result<PathBuf, ClusterError> {
    let path = home.folder().join(format!("bundles/{node}.tar.gz"));
    let archive = pack(home, node, with_data).map_err(ClusterError::file("make", &path))?;
    Home::write(&path, &archive)?;
    Ok(path)
}

fn pack(home: &Home, node: Peer, with_data: bool) -> io::Result<Vec<u8>> {
    let inside = |path: &Path| path.strip_prefix(home.folder()).expect("it is at home").to_owned();
    let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
    archive.append_path_with_name(home.config_path(), "cluster.toml")?;
    archive.append_path_with_name(home.ca_path(), inside(&home.ca_path()))?;
    for folder in
        [home.keys_folder(node)].into_iter().chain(with_data.then(|| home.data_folder(node)))
    {
        archive.append_dir_all(inside(&folder), &folder)?;
    }
    archive.into_inner()?.finish()
}
