//! A node's data folder: held by one process, and labelled with whose it is.

use std::io;
use std::path::Path;
use std::sync::Arc;

use daybook_cluster::Peer;
use daybook_disk::{Disk, RealDisk};
use daybook_format::ClusterId;
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::NodeError;

/// Holds one line twice, so that damage is not mistaken for another cluster's label.
const LABEL: &str = "label";

/// Creates the folder if it is missing.
pub fn open(path: &Path, cluster: ClusterId, node: Peer) -> Result<Arc<RealDisk>, NodeError> {
    let failed = |cause: io::Error| match cause.kind() {
        io::ErrorKind::WouldBlock => NodeError::InUse(path.into()),
        _ => NodeError::Folder { path: path.into(), cause },
    };
    let disk = RealDisk::new(path).map_err(failed)?;
    let disk = if node.is_log() { disk } else { disk.waiting_with(step_aside) };
    disk.lock().map_err(failed)?;

    let role = if node.is_log() { "log replica" } else { "projection" };
    let wanted = format!("a {role} of cluster {cluster}, layout 1");
    let label = disk.read(LABEL).map_err(failed)?.unwrap_or_default();
    let label = String::from_utf8_lossy(&label);
    match label.lines().collect::<Vec<_>>()[..] {
        [found, again] if found == again && found == wanted => {}
        [found, again] if found == again => {
            return Err(NodeError::OtherData { path: path.into(), found: found.into(), wanted });
        }
        _ => disk.replace(LABEL, format!("{wanted}\n{wanted}\n").as_bytes()).map_err(failed)?,
    }
    Ok(Arc::new(disk))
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
        let runtime = crate::client_threads::runtime("sql").unwrap();
        let reading = runtime.spawn(async {
            let (sender, receiver) = std::sync::mpsc::channel();
            tokio::spawn(async move { sender.send(()) });
            super::step_aside(&mut || receiver.recv_timeout(Duration::from_secs(60)).unwrap());
        });
        runtime.block_on(reading).unwrap();
    }
}
