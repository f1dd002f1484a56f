//! The archive that sets one node up on its own machine.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use daybook_cluster::{ClusterError, Config, Home, Peer};
use flate2::Compression;
use flate2::write::GzEncoder;

use crate::contents;

pub(crate) const FOLDER: &str = "bundles";

/// Writes `bundles/NAME.tar.gz`: the configuration, the authority's certificate, this node's
/// keys and no other's, and, if `with_data`, its data folder.
pub fn write(home: &Home, node: Peer, with_data: bool) -> Result<PathBuf, ClusterError> {
    write_of(home, &home.config()?, node, with_data)
}

/// The same, with a configuration that need not have been saved.
pub(crate) fn write_of(
    home: &Home,
    config: &Config,
    node: Peer,
    with_data: bool,
) -> Result<PathBuf, ClusterError> {
    let path = path(home, node);
    Home::write_with(&path, |file| pack(home, &config.to_text(), node, with_data, file))?;
    Ok(path)
}

/// Deletes this cluster's bundles, and their drafts. It goes by their names, and by the configuration
/// with which each starts.
pub(crate) fn remove_those_of(folder: &Path, cluster: &str) -> io::Result<()> {
    for path in contents::list(folder)?.into_iter().filter(|it| it.is_file()) {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let is_draft = name.strip_prefix(".tmp").is_some_and(|it| it.len() == 6);
        if is_draft || name.strip_suffix(".tar.gz").is_some_and(|it| it.parse::<Peer>().is_ok()) {
            let mut start = Vec::new();
            File::open(&path)?.take(4 << 10).read_to_end(&mut start)?;
            let is_own = String::from_utf8_lossy(&start).contains(&format!("\"{cluster}\""));
            if is_own || is_draft && start.is_empty() {
                fs::remove_file(&path)?;
            }
        }
    }
    Ok(())
}

pub fn path(home: &Home, node: Peer) -> PathBuf {
    home.folder().join(FOLDER).join(format!("{node}.tar.gz"))
}

fn pack(home: &Home, config: &str, node: Peer, with_data: bool, file: &mut File) -> io::Result<()> {
    let inside = |path: &Path| path.strip_prefix(home.folder()).expect("it is at home").to_owned();
    // A restored node's files may be terabytes, and are compressed already.
    let stored = GzEncoder::new(BufWriter::with_capacity(1 << 20, file), Compression::none());
    let mut archive = tar::Builder::new(stored);
    let mut header = tar::Header::new_gnu();
    header.set_metadata(&home.ca_path().metadata()?);
    header.set_size(config.len() as u64);
    archive.append_data(&mut header, "cluster.toml", config.as_bytes())?;
    archive.append_path_with_name(home.ca_path(), inside(&home.ca_path()))?;
    for folder in
        [home.keys_folder(node)].into_iter().chain(with_data.then(|| home.data_folder(node)))
    {
        archive.append_dir(inside(&folder), &folder)?;
        for path in contents::list(&folder)? {
            match path.is_dir() {
                true => archive.append_dir_all(inside(&path), &path)?,
                false => archive.append_path_with_name(&path, inside(&path))?,
            }
        }
    }
    archive.into_inner()?.finish()?.flush()
}
