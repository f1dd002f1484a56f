//! Where a log replica's marker lives: in memory that outlasts the process but not the machine.
//!
//! The marker is how a restarted replica knows that its disk has forgotten nothing. Losing one
//! is safe, because the replica then has to be confirmed again. Finding an outdated one is not,
//! so it is never kept on a disk, which could be rolled back together with the data.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use daybook_cluster::{Home, Member};
use daybook_disk::{Disk, RealDisk, SimDisk};
use daybook_format::ClusterId;

use crate::NodeError;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// `statfs` types of Linux's memory-backed file systems: tmpfs and ramfs.
const MEMORY_BACKED: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Names this boot of the machine.
pub(crate) fn boot() -> io::Result<u128> {
    let boot = fs::read_to_string(BOOT_ID)?.trim().replace('-', "");
    u128::from_str_radix(&boot, 16).map_err(io::Error::other)
}

/// Where markers go unless the operator names a folder.
pub fn default_root() -> PathBuf {
    format!("/dev/shm/daybook-{}", rustix::process::geteuid().as_raw()).into()
}

/// A replacement has a new key, and so shares no marker with the replica that it replaces.
pub fn folder(root: &Path, cluster: ClusterId, replica: &Member) -> PathBuf {
    let key = hex::encode(&replica.signing_key.0[..8]);
    root.join(format!("{cluster}-{}-{key}", replica.name))
}

/// A lone replica refuses to start behind its marker, and a copy of its cluster may be run on the
/// same machine. So the folder of each configuration has a marker of its own. The data folder
/// would not do: an old copy of it is just what may turn up under another path.
pub(crate) fn for_lone(folder: PathBuf, home: &Home) -> PathBuf {
    let home = home.folder().canonicalize().unwrap_or_else(|_| home.folder().into());
    let hash = daybook_format::KeyHash::of(home.as_os_str().as_encoded_bytes());
    let mut name = folder.into_os_string();
    name.push(format!("-{}", hex::encode(hash.0)));
    name.into()
}

/// Where a projection leaves word that its data folder has failed to keep records of reads.
/// With a number that differs for a folder that has been made anew.
pub(crate) fn for_projection(root: &Path) -> Option<(Arc<dyn Disk>, u32)> {
    let warn = |error: &io::Error| {
        let folder = root.display();
        tracing::warn!(%folder, %error, "each start without a clean stop will leave a gap in the read log");
    };
    let disk = private_memory(root).inspect_err(warn).ok()?;
    let folder = fs::metadata(root).inspect_err(warn).ok()?;
    // A new tmpfs can have the old one's numbers, and before Linux 5.18 it has no times of birth.
    let mount = rustix::fs::statvfs(root).ok().map(|it| it.f_fsid);
    let identity = format!("{:?}", (mount, folder.dev(), folder.ino(), folder.created().ok()));
    let hash = daybook_format::KeyHash::of(identity.as_bytes()).0;
    Some((Arc::new(disk), u32::from_le_bytes(*hash.first_chunk()?)))
}

fn private_memory(folder: &Path) -> io::Result<RealDisk> {
    let disk = RealDisk::new(folder)?;
    if !MEMORY_BACKED.contains(&(rustix::fs::statfs(folder)?.f_type as u32)) {
        return Err(io::Error::other("the folder is not in memory (tmpfs)"));
    }
    let owner = fs::symlink_metadata(folder)?;
    if owner.uid() != rustix::process::geteuid().as_raw() || owner.mode() & 0o022 != 0 {
        return Err(io::Error::other("other users can write to the folder"));
    }
    Ok(disk)
}

pub(crate) struct MarkerPlace {
    pub disk: Arc<dyn Disk>,
    pub boot: u128,
    /// `None` if a marker written here will not outlast this process.
    pub folder: Option<PathBuf>,
}

/// The file that a running replica writes its marker to. Once that is deleted or replaced, the
/// writes still succeed, but the next process will not find them.
pub(crate) struct KeptMarker {
    path: PathBuf,
    inode: u64,
}

impl KeptMarker {
    /// Call it once the replica has opened its marker.
    pub fn find(folder: PathBuf) -> Option<Self> {
        let path = folder.join(daybook_log::MARKER_FILE);
        Some(Self { inode: fs::metadata(&path).ok()?.ino(), path })
    }

    pub fn is_in_place(&self) -> bool {
        fs::metadata(&self.path).is_ok_and(|file| file.ino() == self.inode)
    }
}

impl MarkerPlace {
    /// Where no safe marker can be kept, it falls back to this process's own memory.
    pub fn open(folder: &Path) -> Result<Self, NodeError> {
        match Self::open_lasting(folder) {
            Ok(place) => Ok(place),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                Err(NodeError::InUse(folder.into()))
            }
            Err(error) => {
                tracing::warn!(
                    folder = %folder.display(), %error,
                    "no marker can be kept, so this replica must be confirmed after each restart",
                );
                Ok(Self { disk: Arc::new(SimDisk::new(0)), boot: rand::random(), folder: None })
            }
        }
    }

    fn open_lasting(folder: &Path) -> io::Result<Self> {
        let boot = boot()?;
        let disk = private_memory(folder)?;
        disk.lock()?;
        // Takes the marker's page now, while a full folder can still be done without.
        if disk.read(daybook_log::MARKER_FILE)?.is_none_or(|marker| marker.is_empty()) {
            disk.create(daybook_log::MARKER_FILE)?.write_at(0, &[0])?;
        }
        Ok(Self { disk: Arc::new(disk), boot, folder: Some(folder.into()) })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_lone_marker_is_shared_by_the_names_of_one_cluster_folder_and_not_by_its_copy() {
        let root = tempfile::tempdir().unwrap();
        let [own, link, copy] = ["own", "link", "copy"].map(|name| root.path().join(name));
        [&own, &copy].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        std::os::unix::fs::symlink(&own, &link).unwrap();
        let marker = |folder| for_lone("log1".into(), &Home::in_folder(folder).unwrap());
        assert_eq!(marker(&own), marker(&link));
        assert_ne!(marker(&own), marker(&copy));
    }

    #[test]
    fn a_marker_lasts_only_in_a_private_folder_that_one_process_holds() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = root.path().join("log1");
        let first = MarkerPlace::open(&folder).unwrap();
        assert!(first.folder.is_some());
        assert!(matches!(MarkerPlace::open(&folder), Err(NodeError::InUse(_))));

        let boot = first.boot;
        drop(first);
        // A child that another test is starting shares the lock until it runs its program.
        let again = (0..6000).find_map(|_| {
            let pause = |_: &_| std::thread::sleep(std::time::Duration::from_millis(10));
            MarkerPlace::open(&folder).inspect_err(pause).ok()
        });
        assert_eq!(again.unwrap().boot, boot);

        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(MarkerPlace::open(&folder).unwrap().folder.is_none());
    }
}
