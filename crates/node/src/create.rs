//! Founding a cluster. Nothing else ever writes a first entry.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use daybook_catalog::ClusterKey;
use daybook_cluster::{
    ADMIN_ROLE, Ancestor, Authority, ClusterError, Config, Home, KeyFile, Layout, Peer, Settings,
};
use daybook_disk::{Disk, RealDisk};
use daybook_format::{Body, ClusterId, ClusterVersion};
use daybook_log::{Genesis, Sizes};

use crate::{NodeError, bundle, contents, folder};

/// Present from the first write until the cluster is whole. It names the command that left it, and
/// lists what may be cleared away.
const UNFINISHED: &str = "unfinished";

/// At the end the flag gets the configuration, and is renamed to `cluster.toml`. What it said is
/// then a comment that starts so.
const MADE_BY: &str = "# Made by ";

/// Comes before the id of the cluster that the flag's node folders are labelled with, once it has one.
/// Releases before 0.6.0 leave it out.
const OWNER: &str = "cluster:";

const KEYS: &str = "keys";
/// Comes before a digest of the keys as they were written, since their folder has no label.
const DIGEST: &str = "digest:";

/// The commands that make a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Founder {
    Init,
    Up,
    Restore,
}

impl Founder {
    fn command(self) -> &'static str {
        match self {
            Self::Init => "daybook init",
            Self::Up => "daybook up",
            Self::Restore => "daybook restore",
        }
    }
}

/// A cluster's folder, which no other [`Founder`] can use until this is dropped.
pub struct HeldHome {
    pub home: Home,
    founder: Founder,
    has_bundles: bool,
    _lock: RealDisk,
}

impl HeldHome {
    /// Creates the folder if it is missing. Only `up` takes one that has a cluster.
    pub fn take(home: &Home, founder: Founder) -> Result<Self, NodeError> {
        let (path, is_whole) = (home.folder(), || home.config_path().exists());
        let lock = RealDisk::new(path).and_then(|folder| folder.lock().map(|()| folder));
        if founder != Founder::Up && is_whole() {
            return Err(NodeError::Occupied(home.config_path().into()));
        }
        let _lock = lock.map_err(|cause| match cause.kind() {
            io::ErrorKind::WouldBlock => NodeError::Held(path.into()),
            _ => ClusterError::file("use", path)(cause).into(),
        })?;
        let held = Self { home: home.clone(), founder, has_bundles: false, _lock };
        // A restore may fail before it has written anything, and `up` is the next command.
        if founder == Founder::Restore {
            held.set_flag(&held.remains()?)?;
        }
        Ok(held)
    }

    /// The new cluster is for separate machines, so it is not whole until each has its bundle.
    pub fn with_bundles(self) -> Self {
        Self { has_bundles: true, ..self }
    }

    fn flag(&self) -> PathBuf {
        self.home.folder().join(UNFINISHED)
    }

    fn set_flag(&self, names: &[String]) -> Result<(), ClusterError> {
        let text = format!("{}\n{}", self.founder.command(), names.join("\n"));
        Home::write(&self.flag(), text.as_bytes())
    }

    /// The command that left it, and what may be cleared away.
    fn read_flag(&self) -> Result<Option<(String, Vec<String>)>, ClusterError> {
        let text = match fs::read_to_string(self.flag()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.map_err(ClusterError::file("read", &self.flag()))?,
        };
        let first = text.lines().next().unwrap_or_default();
        let (command, names) = first
            .strip_prefix(MADE_BY)
            .and_then(|it| it.split_once(": "))
            .unwrap_or((first, &text));
        let is_ours = |name: &&str| {
            [KEYS, bundle::FOLDER].contains(name)
                || name.parse::<Peer>().is_ok()
                || name.starts_with(OWNER)
                || name.starts_with(DIGEST)
        };
        Ok(Some((
            command.into(),
            names.split_whitespace().filter(is_ours).map(Into::into).collect(),
        )))
    }

    fn remains(&self) -> Result<Vec<String>, ClusterError> {
        Ok(self.read_flag()?.unwrap_or_default().1)
    }

    /// Call it before anything is written in a node's folder.
    fn name_owner(&self, cluster: ClusterId) -> Result<(), ClusterError> {
        let mut names = self.remains()?;
        names.retain(|it| it != OWNER);
        self.set_flag(&[names, vec![format!("{OWNER}{cluster}")]].concat())
    }

    /// Even if `write` fails, the flag then shows that the keys are this run's. Only a link or a
    /// mount point needs that.
    fn write_keys(
        &self,
        write: impl FnOnce() -> Result<Config, ClusterError>,
    ) -> Result<Config, ClusterError> {
        let (outcome, path) = (write(), self.home.folder().join(KEYS));
        let Some(digest) = digest_of(&path).filter(|_| is_elsewhere(&path).is_ok_and(|it| it))
        else {
            return outcome;
        };
        let noted = self.remains().and_then(|it| self.set_flag(&[it, vec![digest]].concat()));
        outcome.and_then(|config| noted.map(|()| config))
    }

    /// In one step, so that a folder is always either whole or one that may be cleared.
    fn finish(&self, config: &Config) -> Result<(), ClusterError> {
        config.check()?;
        let names = self.remains()?.join(" ");
        let text = format!("{MADE_BY}{}: {names}\n{}", self.founder.command(), config.to_text());
        Home::write(&self.flag(), text.as_bytes())?;
        let path = self.home.config_path();
        fs::rename(self.flag(), path)
            .and_then(|()| fs::File::open(self.home.folder())?.sync_all())
            .map_err(ClusterError::file("write", path))
    }

    /// Removes what an interrupted run left, unless it may have been a restore and this is not.
    fn clear(&self) -> Result<(), NodeError> {
        let Some((first, names)) = self.read_flag()? else { return Ok(()) };
        if self.founder != Founder::Restore && first != self.founder.command() {
            // Releases before 0.4.0 did not name the command.
            let command = if first.starts_with("daybook ") { &first } else { "a command" };
            let (path, command) = (self.home.folder().into(), command.into());
            return Err(NodeError::Unfinished { path, command });
        }
        let owner = names.iter().find_map(|it| it.strip_prefix(OWNER));
        for name in names.iter().filter(|it| !it.starts_with(OWNER) && !it.starts_with(DIGEST)) {
            let path = self.home.folder().join(name);
            let removal = match owner.zip(name.parse().ok()) {
                Some((cluster, node)) => folder::empty_if_of(&path, cluster, node),
                None if name == KEYS && digest_of(&path).is_some_and(|it| names.contains(&it)) => {
                    contents::remove(&path)
                }
                None if name == bundle::FOLDER && is_elsewhere(&path).is_ok_and(|it| it) => {
                    owner.map_or(Ok(()), |cluster| bundle::remove_those_of(&path, cluster))
                }
                None => remove_unless_elsewhere(&path),
            };
            match removal {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                outcome => outcome.map_err(ClusterError::file("remove", &path))?,
            }
            // It fails for a link, a mount point and a folder that is not empty, which all stay.
            _ = fs::remove_dir(&path);
        }
        Ok(())
    }

    fn claim(&self, layout: &Layout) -> Result<(), NodeError> {
        if self.home.config_path().exists() {
            return Err(NodeError::Occupied(self.home.config_path().into()));
        }
        self.clear()?;
        let nodes = layout.nodes().map(|(name, _)| name.to_string());
        let bundles = self.has_bundles.then(|| bundle::FOLDER.into());
        let names: Vec<_> = nodes.chain([KEYS.into()]).chain(bundles).collect();
        for path in names.iter().map(|name| self.home.folder().join(name)) {
            if contents::list(&path).is_ok_and(|it| !it.is_empty()) {
                return Err(NodeError::Occupied(path));
            }
        }
        Ok(self.set_flag(&[names, vec![OWNER.into()]].concat())?)
    }
}

/// Nothing shows whose the files behind a link or a mount point are, so those stay.
fn remove_unless_elsewhere(path: &Path) -> io::Result<()> {
    if is_elsewhere(path)? { Ok(()) } else { fs::remove_dir_all(path) }
}

fn is_elsewhere(path: &Path) -> io::Result<bool> {
    let found = fs::symlink_metadata(path)?;
    Ok(found.is_symlink() || found.dev() != fs::metadata(path.join(".."))?.dev())
}

fn digest_of(path: &Path) -> Option<String> {
    contents::digest(path).ok().map(|it| format!("{DIGEST}{it}"))
}

/// Writes a new cluster's keys, first data folders, `admin.url` and `cluster.toml`.
/// It overwrites nothing but the remains of an earlier call that was interrupted.
pub fn create(held: &HeldHome, layout: &Layout, settings: Settings) -> Result<Config, NodeError> {
    let home = &held.home;
    found(held, layout, settings, None, |disks, genesis| {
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
    held: &HeldHome,
    layout: &Layout,
    settings: Settings,
    heir_of: Option<Ancestor<'_>>,
    write_logs: impl FnOnce(Vec<Arc<dyn Disk>>, Genesis<'_>) -> Result<(), E>,
) -> Result<Config, E> {
    layout.check()?;
    held.claim(layout)?;
    let home = &held.home;
    let config =
        Config { settings, ..held.write_keys(|| Authority::found(home, layout, heir_of))? };
    held.name_owner(config.cluster)?;

    let mut disks: Vec<Arc<dyn Disk>> = Vec::new();
    for member in &config.roster.node {
        let path = home.data_folder(member.name);
        let (disk, _) = folder::open(&path, config.cluster, member.name)?;
        // Whatever the log's version, this build writes the files, so no older one may open them.
        folder::label(&*disk, (config.cluster, member.name), ClusterVersion::NEWEST)
            .map_err(|cause| NodeError::Folder { path, cause })?;
        if member.name.is_log() {
            disks.push(disk);
        }
    }
    let (cluster, replicas) = (config.cluster, disks.len());
    write_logs(disks, Genesis { cluster, replicas, body: Body::EMPTY })?;

    for member in config.roster.node.iter().filter(|_| held.has_bundles) {
        bundle::write_of(home, &config, member.name, true)?;
    }
    home.save_first_admin_url(&config)?;
    held.finish(&config)?;
    Ok(config)
}
