//! A node's data folder: held by one process, and labelled with whose it is.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use daybook_cluster::Peer;
use daybook_disk::{Disk, RealDisk};
use daybook_format::{ClusterId, ClusterVersion};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::NodeError;

/// Holds one line twice, so that damage is not mistaken for another cluster's label.
const LABEL: &str = "label";
/// Comes before the cluster version, which ends the line.
const LAYOUT: &str = ", layout ";

/// Creates the folder if it is missing. Also gives the cluster version that its files may be of.
pub fn open(
    path: &Path,
    cluster: ClusterId,
    node: Peer,
) -> Result<(Arc<RealDisk>, ClusterVersion), NodeError> {
    let failed = |cause: io::Error| match cause.kind() {
        io::ErrorKind::WouldBlock => NodeError::InUse(path.into()),
        _ => NodeError::Folder { path: path.into(), cause },
    };
    let disk = RealDisk::new(path).map_err(failed)?;
    let disk = if node.is_log() { disk } else { disk.waiting_with(step_aside) };
    disk.lock().map_err(failed)?;
    let disk = Arc::new(disk);

    let (wanted, mut found_version) = (owner_of(cluster, node), None);
    if let Some(line) = read_label(&*disk).map_err(failed)? {
        let (found, version) = parse_label(&line);
        if found != wanted {
            return Err(NodeError::OtherData { path: path.into(), found: found.into(), wanted });
        }
        found_version = version;
        if !node.is_log() && found_version < Some(ClusterVersion::CORRECTED) {
            daybook_read_log::adopt_folder(disk.clone());
        }
    }
    let version = found_version.unwrap_or(ClusterVersion::OLDEST).max(ClusterVersion::OLDEST);
    check_version(path, version)?;
    if found_version != Some(version) {
        label(&*disk, (cluster, node), version).map_err(failed)?;
    }
    Ok((disk, version))
}

/// Refuses a folder whose label names a later release's version. Its files would look damaged.
pub fn refuse_newer(disk: &dyn Disk, path: &Path) -> Result<(), NodeError> {
    let line = read_label(disk).map_err(|cause| NodeError::Folder { path: path.into(), cause })?;
    line.and_then(|line| parse_label(&line).1).map_or(Ok(()), |it| check_version(path, it))
}

pub fn check_version(path: &Path, version: ClusterVersion) -> Result<(), NodeError> {
    let newer = || NodeError::NewerData { path: path.into(), version };
    (version <= ClusterVersion::NEWEST).then_some(()).ok_or_else(newer)
}

/// The owner and the version.
fn parse_label(line: &str) -> (&str, Option<ClusterVersion>) {
    let (owner, layout) = line.rsplit_once(LAYOUT).unwrap_or((line, ""));
    (owner, layout.parse().ok().map(ClusterVersion))
}

/// `None` if it is missing or damaged.
pub fn read_label(disk: &dyn Disk) -> io::Result<Option<String>> {
    let text = disk.read_unless_damaged(LABEL)?;
    Ok(match String::from_utf8_lossy(&text).lines().collect::<Vec<_>>()[..] {
        [line, again] if line == again => Some(line.into()),
        _ => None,
    })
}

pub fn label(
    disk: &dyn Disk,
    (cluster, node): (ClusterId, Peer),
    version: ClusterVersion,
) -> io::Result<()> {
    let line = format!("{}{LAYOUT}{version}\n", owner_of(cluster, node));
    disk.replace(LABEL, line.repeat(2).as_bytes())
}

/// Deletes the files of a folder that no process holds, if its label shows that they are of this
/// cluster. The label goes last, so that it may be interrupted.
pub fn empty_if_of(path: &Path, cluster: &str, node: Peer) -> io::Result<()> {
    fs::metadata(path)?;
    let disk = RealDisk::new(path)?;
    disk.lock()?;
    let is_own = |line: String| parse_label(&line).0 == owner_of(cluster, node);
    let mut names = disk.list()?;
    // The label's draft is the first file of all.
    if read_label(&disk)?.is_some_and(is_own) || names == [format!("{LABEL}.new")] {
        names.sort_by_key(|it| it == LABEL);
        for name in names {
            if name == LABEL {
                disk.sync()?;
            }
            disk.remove(&name)?;
        }
    }
    disk.sync()
}

fn owner_of(cluster: impl Display, node: Peer) -> String {
    let role = if node.is_log() { "log replica" } else { "projection" };
    format!("a {role} of cluster {cluster}")
}

/// Lookups and writes read the store on the threads that serve connections. Before one waits for
/// the disk, another thread takes over its other connections.
pub(crate) fn step_aside(wait: &mut dyn FnMut()) {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(wait),
        _ => wait(),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    #[test]
    fn a_thread_s_other_tasks_go_on_while_one_waits_for_the_disk() {
        let runtime = crate::client_threads::runtime("sql", crate::slice::Slice::Usual).unwrap();
        let reading = runtime.spawn(async {
            let (sender, receiver) = std::sync::mpsc::channel();
            tokio::spawn(async move { sender.send(()) });
            super::step_aside(&mut || receiver.recv_timeout(Duration::from_secs(60)).unwrap());
        });
        runtime.block_on(reading).unwrap();
    }
}
